//! Torpor's protocols, as state machines with no I/O: events and time in, effects out.
//!
//! The server and the simulator both drive a [`Node`], and nothing here can tell which one does.
//! Start at [`event`] for the boundary, and at `node/` for how the protocols fit together.

mod call;
pub mod channels;
pub mod code;
pub mod config;
pub mod control;
pub mod event;
pub mod gate;
mod io;
mod jobs;
mod membership;
pub mod names;
mod node;
mod placement;
mod raft;
pub mod recovery;
mod schedule;
mod shard;
mod shares;
pub mod telemetry;
mod tenancy;
mod timed;
pub mod upgrade;
pub mod wire;

pub use call::{refuse_by, refuse_unaddressed_by};
pub use node::Node;
pub use tenancy::UsageSteps;
