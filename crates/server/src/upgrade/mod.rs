//! Changing this node's program, as the cluster has ordered (`core/upgrade.rs`).
//!
//! Three things pass between releases, and may only gain parts that are optional: the commands `internal describe`
//! and `internal prepare`, the order as JSON, and what `handover.rs` leaves to the next program.

pub(crate) mod ahead;
mod follow;
mod handover;
mod orders;
mod places;
mod prepare;
mod program;

pub(crate) use self::follow::Follower;
pub(crate) use self::handover::Sockets;
pub(crate) use self::orders::Orders;
pub(crate) use self::places::{Found, Places};
pub use self::prepare::prepare;
pub use self::program::this_program;
