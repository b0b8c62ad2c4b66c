//! The process sandbox: what a child can still do if a tenant breaks out of Wasmtime.
//!
//! Seccomp leaves it no way to make a socket, start a program, touch another process or change a
//! file. Landlock leaves it no file but those it is given to read. Both last for the life of the process.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::Context;
use landlock::{
    ABI, Access, AccessFs, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetStatus,
    path_beneath_rules,
};
use libc::c_long;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

/// A host asks it which pages a guest has dirtied.
const PAGE_MAP: &str = "/proc/self/pagemap";
/// `_IOWR('f', 16, struct pm_scan_arg)`.
const PAGEMAP_SCAN: u64 = 0xc060_6610;
/// Says how much of a file is in the page cache. It has this number on all architectures.
pub(crate) const CACHESTAT: c_long = 451;

#[rustfmt::skip]
const ALLOWED: &[c_long] = {
    use libc::*;
    &[
        // Its own memory.
        SYS_brk, SYS_mmap, SYS_mprotect, SYS_mremap, SYS_munmap, SYS_madvise, SYS_process_madvise,
        SYS_mincore, SYS_membarrier, SYS_memfd_create, SYS_ftruncate,
        // The descriptors that it has.
        SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_write, SYS_writev,
        SYS_pwrite64, SYS_lseek, SYS_close, SYS_recvfrom, SYS_recvmsg, SYS_sendto,
        SYS_fstat, SYS_statx, SYS_newfstatat, SYS_fadvise64, SYS_readahead, CACHESTAT,
        // Only on the ring that it made beforehand, which is restricted to reading.
        SYS_io_uring_enter,
        // Waiting, and time.
        SYS_futex, SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_ppoll, SYS_eventfd2,
        SYS_sched_yield, SYS_nanosleep, SYS_clock_nanosleep, SYS_clock_gettime, SYS_getrusage,
        SYS_setitimer, SYS_timerfd_create, SYS_timerfd_settime, SYS_restart_syscall,
        #[cfg(target_arch = "x86_64")] SYS_epoll_wait,
        #[cfg(target_arch = "x86_64")] SYS_poll,
        // Its own threads and signals.
        SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_rseq,
        SYS_set_robust_list, SYS_getpid, SYS_gettid, SYS_sched_getaffinity, SYS_getrandom,
        SYS_getcpu, SYS_exit, SYS_exit_group,
    ]
};

/// Set for the children of a process that has found no Landlock, and may do without it.
pub(crate) const NO_LANDLOCK_VARIABLE: &str = "TORPOR_NO_LANDLOCK";

/// Whether a thread can confine itself as a child will. The answer never changes.
pub fn has_landlock() -> bool {
    static FOUND: OnceLock<bool> = OnceLock::new();
    *FOUND.get_or_init(|| {
        let trial = std::thread::spawn(|| confine_thread(None).is_ok());
        trial.join().expect("a panic ends the process")
    })
}

/// Leaves this process only the files under `readable`, to read. Call it before the process has a
/// second thread: only new threads inherit it.
pub fn confine_files(readable: Option<&Path>) -> anyhow::Result<()> {
    if std::env::var_os(NO_LANDLOCK_VARIABLE).is_none() {
        return confine_thread(readable).context("cannot confine the process with Landlock");
    }
    if readable.is_some() {
        tracing::warn!(event = "NoLandlock", "this kernel cannot keep a cell host from files");
    }
    Ok(())
}

fn confine_thread(readable: Option<&Path>) -> anyhow::Result<()> {
    let paths = readable.into_iter().chain([Path::new(PAGE_MAP)]);
    let status = Ruleset::default()
        .handle_access(AccessFs::from_all(ABI::V3))?
        .create()?
        .add_rules(path_beneath_rules(paths, AccessFs::ReadFile))?
        .restrict_self()?;
    anyhow::ensure!(status.ruleset != RulesetStatus::NotEnforced, "the kernel has none");
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Threads {
    Fixed,
    MayStart,
}

/// Other calls fail as if the kernel lacked them, which is what libraries are prepared for.
/// It binds every thread, so it can wait until the process has set itself up.
pub fn confine_system_calls(threads: Threads) -> anyhow::Result<()> {
    let mut rules: BTreeMap<_, _> = ALLOWED.iter().map(|call| (*call, Vec::new())).collect();
    let mut allow = |call: c_long, argument: u8, test: SeccompCmpOp, values: &[u64]| {
        for &value in values {
            let condition =
                SeccompCondition::new(argument, SeccompCmpArgLen::Dword, test.clone(), value)?;
            rules.entry(call).or_default().push(SeccompRule::new(vec![condition])?);
        }
        anyhow::Ok(())
    };
    use SeccompCmpOp::{Eq, MaskedEq};
    let (own_pid, thread) = (std::process::id().into(), libc::CLONE_THREAD as u64);
    let writing = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u64;
    // Not `F_SETFL`: an eventfd's flags are shared with the node, which must never wait to signal one.
    let commands =
        [libc::F_GETFD, libc::F_SETFD, libc::F_GETFL, libc::F_DUPFD_CLOEXEC, libc::F_ADD_SEALS];
    // Not `openat2`, whose flags a filter cannot see. Before Linux 6.2, Landlock lets a file that may
    // be read be truncated as it is opened.
    allow(libc::SYS_openat, 2, MaskedEq(writing), &[0])?;
    #[cfg(target_arch = "x86_64")]
    allow(libc::SYS_open, 1, MaskedEq(writing), &[0])?;
    if threads == Threads::MayStart {
        allow(libc::SYS_clone, 0, MaskedEq(thread), &[thread])?;
    }
    allow(libc::SYS_tgkill, 0, Eq, &[own_pid])?;
    allow(libc::SYS_pidfd_open, 0, Eq, &[own_pid])?;
    allow(libc::SYS_prlimit64, 0, Eq, &[0])?;
    allow(libc::SYS_prctl, 0, Eq, &[libc::PR_SET_NAME as u64])?;
    allow(libc::SYS_fcntl, 1, Eq, &commands.map(|command| command as u64))?;
    allow(libc::SYS_ioctl, 1, Eq, &[PAGEMAP_SCAN])?;

    let (otherwise, architecture) =
        (SeccompAction::Errno(libc::ENOSYS as u32), std::env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(rules, otherwise, SeccompAction::Allow, architecture)?;
    seccompiler::apply_filter_all_threads(&BpfProgram::try_from(filter)?)
        .context("cannot confine the process with seccomp")
}
