//! Where guests are compiled and run. It knows nothing of the cluster.
//!
//! A node holds a [`Compiler`] and [`Hosts`], each a fixed set of child processes. The compiler
//! turns a component into an [`artifact`], the node stores it, and a host loads it and gives each
//! call a fresh instance in one of its cells. The simulator uses a [`DeterministicRunner`] instead.

#![allow(
    unsafe_code,
    reason = "for CPU features, shared memory, loading native code, trimming the heap, TCP_INFO, signals and inherited descriptors"
)]

mod appender;
pub mod artifact;
mod baseline;
mod child;
mod clock;
mod combining_lock;
mod compiler;
pub mod descriptors;
mod detail;
mod deterministic;
mod engine;
mod guest;
mod heap;
mod host;
pub mod parts;
pub mod sandbox;
mod slices;
pub mod stop_signals;
mod tcp;
mod text;
mod thread_cache;
mod wire;

pub use appender::Appender;
pub use baseline::CpuBaseline;
pub use child::ChildCommand;
pub use clock::now;
pub use combining_lock::CombiningLock;
pub use compiler::{
    Allowance, Compiled, Compiler, CompilerConfig, Preparation, Source, check_nesting,
    check_new_upload, compiler_main,
};
pub use deterministic::DeterministicRunner;
pub use engine::{CELLS_MAX, NARROW_CELLS_PER_WIDE, cells_within, guest_bytes_within};
pub use guest::{Mask, check_warnings_show, upload_warnings};
pub use heap::Heap;
pub use host::{
    BEAT_INTERVAL, HostChannels, HostEvent, Hosts, HostsConfig, Link, Missed, cell_host_main,
};
pub use slices::{Role, ask_for_slices};
pub use tcp::{TcpSilence, unacknowledged_bytes};
pub use wire::{EVENT_FDS_MAX, EventFdListener};
