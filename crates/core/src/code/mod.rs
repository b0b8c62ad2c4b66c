//! The code on a node's disk: what to fetch, what to check, and what may go.

pub mod audit;
pub(crate) mod backlog;
pub(crate) mod collector;
pub mod in_use;
pub mod repair;
