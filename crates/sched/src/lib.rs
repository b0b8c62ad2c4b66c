//! How one cell host shares what it has between tenants: its CPU ([`Scheduler`]), its [`Memory`],
//! its [`Cache`] of code, and its [`LfuCache`] of images.
//!
//! Times and costs go in, and decisions come out. Equal inputs give equal decisions, so real hosts
//! and simulated ones can use the same code.

mod cache;
mod cpu_estimate;
mod fair;
mod lfu;
mod memory;
mod scheduler;

pub use cache::Cache;
pub use cpu_estimate::CPU_BOUND_AFTER;
pub use lfu::{LfuBound, LfuCache};
pub use memory::{Growth, Memory};
pub use scheduler::{Decision, Scheduler};
