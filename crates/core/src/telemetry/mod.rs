//! What a node shows of its work. No decision depends on it.

pub mod calls;
pub(crate) mod logs;
pub mod note;
