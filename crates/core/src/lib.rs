//! Torpor's protocols, as state machines with no I/O: events and time in, effects out.
//!
//! The server and the simulator both drive a [`Node`], and nothing here can tell which one does.
//! Start at [`event`] for the boundary, and at `node.rs` for how the protocols fit together.

mod accounts;
mod activity;
mod arrears;
mod asks;
pub mod backup;
mod call;
mod census;
mod collector;
pub mod config;
mod consensus;
pub mod control;
pub mod disk;
pub mod event;
mod group;
mod io;
mod leader;
mod lease;
mod logs;
pub mod map;
mod node;
pub mod note;
mod peers;
mod placement;
pub mod planted;
pub mod recovery;
pub mod repair;
pub mod room;
mod schedule;
mod shares;
pub mod state;
mod timed;
pub mod wire;

pub use call::refuse_by;
pub use node::Node;
pub use shares::may_take;
