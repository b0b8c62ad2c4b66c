//! How long the kernel lets each of a node's processes keep a core that another wants.
//!
//! Nobody's share changes. But a thread with a shorter slice goes first when it wakes, so on a busy
//! machine a call does not wait some milliseconds for a core at each of its hops. Kernels before
//! 6.12 ignore the request.

use std::time::Duration;

#[derive(Clone, Copy)]
pub enum Role {
    Front,
    CellHost,
    Compiler,
}

/// For this thread, and those that it starts later.
pub fn ask_for_slices(role: Role) {
    let slice = Duration::from_micros(match role {
        Role::Front => 150,
        Role::CellHost => 600,
        Role::Compiler => 3000,
    });
    // SAFETY: zeros are a valid `sched_attr`, and both calls stay within the size that they are given.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(
            libc::SYS_sched_getattr,
            0,
            &mut attributes,
            size_of::<libc::sched_attr>(),
            0,
        ) == 0
        {
            attributes.sched_runtime = slice.as_nanos() as u64;
            // A refusal costs only time.
            libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0);
        }
    }
}
