//! The observer's one clock: monotonic, and zero when it is first read.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::unix::AsyncFd;
use torpor_model::Instant;

static ORIGIN: LazyLock<(std::time::Instant, Duration)> = LazyLock::new(|| {
    (std::time::Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
});

pub fn now() -> Instant {
    Instant(0) + ORIGIN.0.elapsed()
}

/// Converts a reading of this machine's wall clock.
pub fn from_unix_ns(nanos: u64) -> Instant {
    Instant(nanos) - ORIGIN.1
}

/// Differs between any two runs, so that a cluster can tell their keys apart.
pub fn run_id() -> u128 {
    ORIGIN.1.as_micros()
}

/// Good to a millisecond or two.
pub async fn sleep_until(time: Instant) {
    tokio::time::sleep(time - now()).await;
}

/// A kernel timer, because Tokio's rounds up to whole milliseconds.
pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    #[expect(deprecated, reason = "the unsafe replacement adds nothing for an owned descriptor")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(PreciseTimer(AsyncFd::new(timerfd_create(TimerfdClockId::Monotonic, flags)?)?))
    }

    pub async fn sleep_until(&self, time: Instant) -> io::Result<()> {
        // Setting the timer also clears its last expiry, so it is never read.
        while let left @ 1.. = time.0.saturating_sub(now().0) {
            let it_value =
                Timespec::try_from(Duration::from_nanos(left)).map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_timer_is_never_early_and_can_be_reused() {
        let timer = PreciseTimer::new().unwrap();
        for micros in [0, 1, 300, 2000, 50] {
            let due = now() + Duration::from_micros(micros);
            timer.sleep_until(due).await.unwrap();
            assert!(now() >= due);
        }
    }
}
