//! Snapshots at build time: a component answers its warm-up requests, and then starts with the memory
//! that they have left.

mod memory;
mod probe;
mod reads;
mod rehearsal;
mod request;
mod stack_guard;

pub use crate::memory::{main_module, with_memory};
pub use crate::reads::add_top_level_reads;
pub use crate::rehearsal::Rehearsal;
pub use crate::request::WarmUp;
pub use crate::stack_guard::with_stack_guard;
