//! How tenants share anything that is bounded, with no weights to set and nothing kept for idle ones.
//!
//! | Item | Answers |
//! |---|---|
//! | [`may_take`], [`Tally`] | How much may a tenant hold? |
//! | [`FairQueue`] | Who goes next? |
//! | [`Budget`], [`Permit`] | Both, for units that return when their owner is dropped |
//! | [`Backlog`], [`Pace`] | May a call wait, or is it refused? |
//! | [`Stalls`] | Did a thread just not run? |
//!
//! Time is an argument, and no order depends on a hash. So the core, the server and the simulator use the same code.

mod backlog;
mod budget;
mod queue;
mod share;
mod stalls;

pub use backlog::{Backlog, HURRIED_WAIT, Pace, SHORT_WAIT, WAIT_MAX, longest_wait};
pub use budget::{Budget, Limit, Permit, Turn};
pub use queue::{FairQueue, Head, Ticket};
pub use share::{Tally, may_take};
pub use stalls::Stalls;

/// None stands for the operator and for the node's own work.
pub type Tenant = Option<torpor_model::Name>;

/// Tenants choose their names, so nobody may know the hash. Only insertions and removals order it.
pub type Table<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
