//! Compilers and cell hosts, tested as real child processes, and the deterministic runner.

mod after;
mod answers;
mod archives;
mod code;
mod compiler;
mod deterministic;
mod differential;
mod direct;
mod direct_p3;
mod endings;
mod fixture;
mod images;
mod lifecycle;
mod limits;
mod memory;
mod partial;
mod preemption;
mod purges;
mod sandbox;
mod sharing;
mod split;

#[global_allocator]
static HEAP: torpor_cell::Heap = torpor_cell::Heap;
