//! This machine's clocks.

use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use torpor_model::Instant;

/// `CLOCK_BOOTTIME`, which all processes share and which runs on while the machine is suspended.
///
/// It goes through the C library, where a test can stop it as a hypervisor does.
pub fn now() -> Instant {
    Instant(0) + read_by_id(libc::CLOCK_BOOTTIME).expect("Linux has this clock")
}

fn read_by_id(clock: libc::clockid_t) -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to the value that it is given.
    let known = unsafe { libc::clock_gettime(clock, &mut time) == 0 };
    known.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

pub(crate) fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Of all the threads of another process. None under a kernel that does not tell.
pub(crate) fn cpu_time_of(pid: u32) -> Option<Duration> {
    let mut clock = 0;
    // SAFETY: it writes only to the value that it is given.
    let known = unsafe { libc::clock_getcpuclockid(pid as i32, &mut clock) == 0 };
    known.then(|| read_by_id(clock))?
}

/// Times a step of one thread in CPU time, so that a busy or paused machine costs them nothing.
///
/// The CPU clock takes a system call, so short steps are timed by the wall, as are the short gaps between them.
/// A step that is charged too much costs its service that time again for each rival: see `journal/one-gate.md`.
pub(crate) struct Stopwatch {
    start: Instant,
    cpu: Duration,
}

const SHORT_STEP: Duration = Duration::from_micros(60);
const SHORT_GAP: Duration = Duration::from_micros(20);
const STALE: Duration = Duration::from_micros(500);

thread_local! {
    /// When the CPU clock was last read, and what it said. A step inside a step shares the reading.
    static READING: Cell<(Instant, Duration)> = const { Cell::new((Instant(0), Duration::ZERO)) };
    static STOPPED_AT: Cell<Instant> = const { Cell::new(Instant(0)) };
}

impl Stopwatch {
    pub fn start(now: Instant) -> Stopwatch {
        let (read_at, cpu) = READING.get();
        let has_run_since =
            now - read_at <= STALE && now - read_at.max(STOPPED_AT.get()) < SHORT_GAP;
        Stopwatch {
            start: now,
            cpu: if has_run_since { cpu + (now - read_at) } else { read_cpu(now) },
        }
    }

    /// On the thread that started it.
    pub fn stop(self, now: Instant) -> Duration {
        STOPPED_AT.set(now);
        let wall = now - self.start;
        if wall < SHORT_STEP {
            return wall;
        }
        // A step inside this one may have just read the clock.
        let (read_at, cpu) = READING.get();
        let cpu = if now - read_at < SHORT_STEP { cpu + (now - read_at) } else { read_cpu(now) };
        wall.min(cpu.saturating_sub(self.cpu))
    }
}

fn read_cpu(now: Instant) -> Duration {
    let cpu = read(ClockId::ThreadCPUTime);
    READING.set((now, cpu));
    cpu
}
