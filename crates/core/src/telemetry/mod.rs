//! What a node shows of its work. No decision depends on it.

pub mod calls;
pub mod logs;
pub mod note;
pub mod stored;
