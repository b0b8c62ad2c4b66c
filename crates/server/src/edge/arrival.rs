//! When the bytes that are read from a socket arrived in it. A deadline counts from then.
//!
//! Nearly always that is just now, and finding so costs one reading of the clock. After a freeze, a
//! backlog or a wait in the accept queue, the kernel knows only when the *last* byte came. The others
//! are taken to have come as early as they can, with an uncertainty that reaches to that byte.
//! No wall clock is involved. See `journal/unread-time.md`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use torpor_cell::{TcpSilence, now};
use torpor_model::Instant;
use torpor_model::call::UNCOUNTED_WAIT_MAX;

use crate::workers;

/// How often a thread that has connections shows that it is running.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// What TLS may have taken from the socket, and not yet given out.
const TLS_BUFFER_BYTES: u64 = 32 << 10;

/// When this thread last served all its ready sockets. An idle thread and a frozen one both sleep
/// in `epoll_wait`, and only a timer that is late tells them apart.
pub(super) struct StallDetector {
    looked: AtomicU64,
    /// The last two. A connection that is away may not have run yet when its home has looked.
    stalls: Mutex<[Range<Instant>; 2]>,
}

thread_local!(static CURRENT: RefCell<Weak<StallDetector>> = const { RefCell::new(Weak::new()) });

impl StallDetector {
    fn new(looked: Instant) -> StallDetector {
        StallDetector { looked: looked.0.into(), stalls: Mutex::default() }
    }

    pub fn of_this_thread() -> Arc<StallDetector> {
        StallDetector::of_this_thread_since(now())
    }

    /// A thread that has none yet is taken to have last `looked` then.
    pub fn of_this_thread_since(looked: Instant) -> Arc<StallDetector> {
        CURRENT.with_borrow(Weak::upgrade).unwrap_or_else(|| {
            let stall_detector = Arc::new(StallDetector::new(looked));
            CURRENT.set(Arc::downgrade(&stall_detector));
            tokio::spawn(stall_detector.clone().keep());
            stall_detector
        })
    }

    async fn keep(self: Arc<Self>) {
        while Arc::strong_count(&self) > 1 {
            let (began, next) = (now(), tokio::time::sleep(LOOK_INTERVAL));
            // Each yield polls the kernel, and serves what it reports. One poll can be cut short.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
            self.look(began..now());
            next.await;
        }
    }

    /// The thread has served all sockets that were ready at the start of that time.
    fn look(&self, during: Range<Instant>) {
        let looked = self.last_look();
        if during.end - looked > UNCOUNTED_WAIT_MAX {
            let mut stalls = self.stalls();
            *stalls = [stalls[1].clone(), looked..during.end];
        }
        self.looked.store(during.start.0, SeqCst);
    }

    /// For how long the thread may have left its sockets unread.
    pub fn lag(&self) -> Duration {
        let now = now();
        now - self.looked(now)
    }

    /// The earliest that bytes can have come to a socket that was being waited for. The thread
    /// that asks counts too, as a connection may be [away](super::roaming) from that of its socket.
    pub fn earliest(&self, now: Instant) -> Instant {
        match CURRENT.with_borrow(Weak::upgrade).filter(|it| !std::ptr::eq(&**it, self)) {
            Some(here) => self.earliest_at(&here, now),
            None => self.looked(now),
        }
    }

    /// A stall of this thread counts until the `other` has had time for what this one then woke there.
    fn earliest_at(&self, other: &StallDetector, now: Instant) -> Instant {
        let (looked, served) = (self.looked(now).min(other.looked(now)), other.last_look());
        let stalls = self.stalls();
        let unserved = stalls.iter().find(|it| !it.is_empty() && served < it.end + LOOK_INTERVAL);
        unserved.map_or(looked, |it| it.start.min(looked))
    }

    fn last_look(&self) -> Instant {
        Instant(self.looked.load(SeqCst))
    }

    fn stalls(&self) -> MutexGuard<'_, [Range<Instant>; 2]> {
        self.stalls.lock().expect("a panic ends the process")
    }

    fn looked(&self, now: Instant) -> Instant {
        let looked = self.last_look();
        if now - looked > UNCOUNTED_WAIT_MAX { looked } else { now }
    }
}

/// When a request's head arrived.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ArrivalTime {
    pub earliest: Instant,
    /// How much later it may have been.
    pub uncertainty: Duration,
    /// When it was read, if it had lain unread.
    pub read_late: Option<Instant>,
}

/// The arrival times of the requests that hyper has read.
#[derive(Clone, Copy, Default)]
pub(super) struct ArrivalTimes {
    pub all: ArrivalTime,
    /// How many are left, if the last one's head ends with the socket's last byte.
    pub left: Option<usize>,
}

impl ArrivalTimes {
    pub fn take(&mut self) -> ArrivalTime {
        let ArrivalTime { earliest, uncertainty, .. } = self.all;
        match self.left.take() {
            Some(1) => {
                return ArrivalTime {
                    earliest: earliest + uncertainty,
                    uncertainty: Duration::ZERO,
                    ..self.all
                };
            }
            Some(left @ 2..) => self.left = Some(left - 1),
            _ => {}
        }
        self.all
    }
}

/// What a lobby has seen of a socket's unread bytes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Dates {
    /// From the first byte on: the length of each run, and when the heads that end in it arrived.
    runs: VecDeque<(usize, ArrivalTime)>,
    /// No head beyond those came before this.
    earliest: Instant,
}

/// Follows one connection's reads.
pub(super) struct Arrivals {
    stall_detector: Arc<StallDetector>,
    /// No unread byte came before this.
    earliest: Instant,
    /// The socket was empty, and its next byte wakes the connection.
    is_awaited: bool,
    /// Just before the latest read that was timed.
    last_read: Instant,
    is_tls: bool,
    bytes_read: u64,
    /// For a socket that never runs empty: the bytes beyond this count came after that time.
    mark: Option<(u64, Instant)>,
    /// The unread part of [`Dates::runs`].
    dated: VecDeque<(usize, ArrivalTime)>,
}

/// When the bytes of a read arrived.
pub(super) enum Arrived {
    Now(Instant),
    Earlier(ArrivalTime),
    /// As a lobby saw.
    Dated(ArrivalTime),
}

impl Arrivals {
    /// For a socket that has just been accepted, and may have waited for that.
    pub fn new(socket: &TcpStream) -> Arrivals {
        let (stall_detector, now) = (StallDetector::of_this_thread(), now());
        let is_empty = rustix::io::ioctl_fionread(socket) == Ok(0);
        let earliest = if is_empty { now } else { now - TcpSilence::of(socket.as_fd()).outgoing };
        Arrivals {
            stall_detector,
            earliest,
            is_awaited: is_empty,
            last_read: now,
            is_tls: false,
            bytes_read: 0,
            mark: None,
            dated: VecDeque::new(),
        }
    }

    /// For a socket that may have waited for a change of program. One that `was_used` was passed on between two
    /// requests, and holds at most one.
    pub fn resumed(socket: &TcpStream, was_used: bool, dates: Dates) -> Arrivals {
        let arrivals = Arrivals::new(socket);
        let mut earliest = arrivals.earliest.max(dates.earliest);
        if was_used && dates.runs.is_empty() {
            earliest = earliest.max(now() - TcpSilence::of(socket.as_fd()).incoming);
        }
        Arrivals { earliest, dated: dates.runs, ..arrivals }
    }

    /// For a lobby, which `began` to look then, and found further heads within the first `bytes`.
    pub fn date(&mut self, socket: &TcpStream, began: Instant, bytes: usize) -> ArrivalTime {
        let earliest = self.earliest;
        let uncertainty = now() - TcpSilence::of(socket.as_fd()).incoming - earliest;
        let arrival = match uncertainty > UNCOUNTED_WAIT_MAX {
            true => ArrivalTime { earliest, uncertainty, read_late: None },
            false => {
                ArrivalTime { earliest: began.min(earliest + uncertainty), ..Default::default() }
            }
        };
        let dated: usize = self.dated.iter().map(|(length, _)| length).sum();
        self.dated.extend((bytes > dated).then(|| (bytes - dated, arrival)));
        arrival
    }

    /// A lobby has seen every head that came before `time`.
    pub fn seen_until(&mut self, time: Instant) {
        self.earliest = self.earliest.max(time);
    }

    pub fn into_dates(mut self) -> Dates {
        self.pause();
        Dates { runs: self.dated, earliest: self.earliest }
    }

    /// The most that the next read may take, for all of it to have one date.
    pub fn run_bytes(&self) -> usize {
        self.dated.front().map_or(usize::MAX, |(length, _)| *length)
    }

    /// For after a proxy's header, which is taken off the socket untimed.
    pub fn await_if_empty(&mut self, socket: &TcpStream) {
        let now = now();
        if rustix::io::ioctl_fionread(socket) == Ok(0) {
            (self.earliest, self.is_awaited) = (now, true);
        }
    }

    /// The first request is next. It was not there before the end of a TLS handshake.
    pub fn opened(&mut self, is_tls: bool) {
        self.is_tls = is_tls;
        self.is_awaited |= is_tls;
    }

    /// A read found nothing.
    pub fn ran_empty(&mut self) {
        // Without a budget, Tokio did not even look.
        if tokio::task::coop::has_budget_remaining() {
            (self.earliest, self.is_awaited) = (self.earliest.max(self.last_read), true);
        } else {
            self.pause();
        }
    }

    /// A read found less than it had room for. With TLS that says nothing of the socket.
    pub fn ran_short(&mut self) {
        if !self.is_tls {
            self.earliest = self.earliest.max(self.last_read);
        }
    }

    /// All that came before this has been read.
    pub fn read_until(&self) -> Instant {
        self.earliest
    }

    /// Bytes that come from now on may be left unread.
    pub fn pause(&mut self) {
        if self.is_awaited {
            self.stop_awaiting(now());
        }
    }

    fn stop_awaiting(&mut self, now: Instant) {
        if std::mem::take(&mut self.is_awaited) {
            self.earliest = self.earliest.max(self.stall_detector.earliest(now));
        }
    }

    pub fn count(&mut self, bytes: usize) {
        self.bytes_read += bytes as u64;
        if let Some((length, _)) = self.dated.front_mut() {
            *length -= bytes;
            self.dated.pop_front_if(|(length, _)| *length == 0);
        }
    }

    /// Finds the arrival time of a read that is not yet counted. A freeze may lie between when it
    /// `began` and now.
    pub fn time_read(&mut self, socket: &TcpStream, began: Instant) -> Arrived {
        let now = now();
        self.stop_awaiting(now);
        self.last_read = began;
        if let Some((_, marked)) = self.mark.take_if(|(bytes, _)| self.bytes_read >= *bytes) {
            self.earliest = self.earliest.max(marked);
        }
        if let Some(&(_, arrival)) = self.dated.front() {
            return Arrived::Dated(ArrivalTime { read_late: Some(began), ..arrival });
        }
        if now - self.earliest <= UNCOUNTED_WAIT_MAX {
            return Arrived::Now(now);
        }
        workers::note_late_read(now);
        let last = now - TcpSilence::of(socket.as_fd()).incoming;
        let earliest = self.earliest.min(last);
        Arrived::Earlier(ArrivalTime {
            earliest,
            uncertainty: last - earliest,
            read_late: Some(began),
        })
    }

    /// After a late read has been counted, with what was `queued` behind it.
    pub fn mark(&mut self, queued: u64) {
        let buffered = if self.is_tls { TLS_BUFFER_BYTES } else { 0 };
        self.mark.get_or_insert((self.bytes_read + queued + buffered, self.last_read));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::edge::client::Proxies;
    use crate::edge::proxy_protocol;

    fn earliest(arrived: Arrived) -> Instant {
        match arrived {
            Arrived::Now(time) => time,
            Arrived::Earlier(it) | Arrived::Dated(it) => it.earliest,
        }
    }

    #[test]
    fn a_freeze_counts_for_a_connection_that_is_away_though_both_threads_have_looked_since() {
        let at = |ms| Instant(1 << 40) + Duration::from_millis(ms);
        let [home, spare] = [(); 2].map(|()| StallDetector::new(at(0)));
        assert_eq!(home.earliest_at(&spare, at(10)), at(10));
        spare.look(at(2000)..at(2000));
        home.look(at(2001)..at(2002));
        assert_eq!(home.earliest_at(&spare, at(2003)), at(0));
        spare.look(at(2025)..at(2026));
        assert_eq!(home.earliest_at(&spare, at(2027)), at(2027));
    }

    #[tokio::test]
    async fn a_request_does_not_count_as_arrived_when_its_socket_was_still_empty() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        // The second wait is far longer than a tick of the kernel's clock.
        tokio::time::sleep(2 * UNCOUNTED_WAIT_MAX).await;
        let still_empty = now();
        tokio::time::sleep(2 * UNCOUNTED_WAIT_MAX).await;

        let mut arrivals = Arrivals::new(&socket);
        client.write_all(b"GET").await.unwrap();
        socket.readable().await.unwrap();
        arrivals.opened(false);
        let earliest = earliest(arrivals.time_read(&socket, now()));
        assert!(earliest > still_empty);
    }

    #[tokio::test]
    async fn nor_when_it_held_only_a_proxys_header() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut socket, peer) = listener.accept().await.unwrap();
        client.write_all(b"PROXY UNKNOWN\r\n").await.unwrap();
        socket.readable().await.unwrap();
        let only_header = now();
        tokio::time::sleep(2 * UNCOUNTED_WAIT_MAX).await;

        let (mut arrivals, proxies) = (Arrivals::new(&socket), Proxies::default());
        {
            let mut opening = pin!(async {
                proxy_protocol::open(&mut socket, peer.ip(), &proxies, &mut arrivals).await?;
                proxy_protocol::first_byte(&socket).await
            });
            assert!(opening.as_mut().now_or_never().is_none());
            client.write_all(b"GET").await.unwrap();
            opening.await.unwrap();
        }
        arrivals.opened(false);
        let earliest = earliest(arrivals.time_read(&socket, now()));
        assert!(earliest > only_header + UNCOUNTED_WAIT_MAX);
    }
}
