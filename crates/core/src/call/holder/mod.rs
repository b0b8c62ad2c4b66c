//! The holder: the node that pins a call to a generation, and runs its guest on a cell.

mod callers;
pub(super) mod cells;
mod hosts;
pub(super) mod lease;
pub(super) mod lookups;
mod open_streams;
pub(super) mod resolver;
mod route_cache;
