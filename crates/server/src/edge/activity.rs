//! What one connection is doing: whose turn it is, and how much memory it makes the node hold.
//!
//! Hyper does not say what it holds, so the bytes are estimates from above, by what went in and what
//! has not come out. `journal/client-memory.md` compares them with measurements.

use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use http::HeaderMap;
use http::request::Parts;
use tokio::time::Instant;
use torpor_fair::Tenant;

use super::arrival::{ArrivalTime, ArrivalTimes, StallDetector};
use super::connection_table::Charge;
use super::delivery::Delivery;
use super::eviction::{Candidate, Pace, STALLED_AFTER};
use super::headers;
use super::headway::Headway;
use super::resets::Resets;
use super::transfer::Transfer;

/// The task, the socket and hyper's first buffers.
pub(super) const CONNECTION_BYTES: usize = 20 << 10;
/// Each of hyper's two buffers for HTTP/1 begins at this. They double as needed, and stay so.
pub(super) const BUFFER_BYTES: usize = 8 << 10;
/// What is left of a request once its answer's head is in hyper's queue, or its body is discarded.
const STREAM_BYTES: usize = 1 << 10;
/// What the kernel and TLS hold for a client that does not read.
const BLOCKED_BYTES: usize = 96 << 10;
/// Beyond this, what waits for a client is more than a passing batch.
const BACKLOG_BYTES: usize = 64 << 10;
/// Only answers over this size are each given a time in which to be taken.
const TIMED_BYTES_MIN: usize = 2 << 10;
/// Between two steps in which the kernel takes a slow download.
const PAUSE_MAX: Duration = Duration::from_secs(4);
/// A client that pauses for less is still at work, and its next request could cross a close.
const UNUSED_AFTER: Duration = Duration::from_secs(5);
/// A parsed header, beside its text.
const FIELD_BYTES: usize = 128;

/// The memory that headers take.
pub(super) fn weight(fields: &HeaderMap) -> usize {
    headers::size(fields) + FIELD_BYTES * fields.len()
}

pub(super) fn request_weight(head: &Parts) -> usize {
    let target = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
    head.method.as_str().len() + target + weight(&head.headers)
}

#[derive(Clone)]
pub(super) struct Shared(Arc<Mutex<Activity>>);

pub(super) struct Activity {
    /// The requests at each stage.
    stages: [usize; 5],
    idle_since: Instant,
    /// A request has begun on it.
    was_used: bool,
    /// When the head that is not complete began.
    head_since: Option<Instant>,
    /// When its client last helped an upload or an answer along.
    moved_at: Option<Instant>,
    headway: Headway,
    /// Their `Exchange`s keep them alive.
    transfers: Vec<Weak<Transfer>>,

    /// That of its latest request.
    pub tenant: Tenant,
    /// Its client is a proxy, which counts on the time for which an idle connection is kept.
    pub is_shared: bool,
    pub is_http2: bool,
    /// It is HTTP/1, and its last request was answered before the end of its body.
    pub is_draining: bool,
    /// Its request is a WebSocket's handshake, which the core has.
    pub has_handshake: bool,
    /// Its last byte has been written.
    pub is_shut: bool,
    /// It has sent a body beyond its tenant's pace. No unread body is discarded before this.
    pub discard_from: Option<Instant>,
    /// This is not HTTP/2, and all requests had their answers at the last flush.
    pub is_quiet: bool,
    pub output: Output,
    was_clogged: bool,
    /// None until its protocol has begun.
    pub socket: Option<RawFd>,
    delivery: Delivery,
    pub arrival_times: ArrivalTimes,
    /// Hyper has had all that arrived before this.
    passed_until: torpor_model::Instant,
    /// They wait for that to move on.
    late_requests: Vec<Waker>,

    /// For its protocols. It does not depend on what the client does next.
    pub fixed_bytes: usize,
    /// A head that is not complete.
    pub unfinished_bytes: usize,
    /// The heads of answers since hyper last wrote all that it had.
    unsent_bytes: usize,
    exchange_bytes: usize,
    resets: Resets,
    pub small_frame_bytes: usize,
    pub gathered_bytes: usize,
    /// What HTTP/1's two buffers have grown by.
    input_growth: usize,
    output_growth: usize,
    backlog_since: Option<Instant>,
    /// What its listener has counted for it.
    pub charged_bytes: usize,
    pub charge: Charge,

    pub polls: u64,
    /// Its task and that task's thread. None until its first poll.
    task: Option<(Waker, Arc<StallDetector>)>,
    /// It is to close, to make room.
    is_evicted: bool,
    /// The same, unless its next poll finds it in use after all.
    gives_way: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Output {
    Flushed,
    Blocked,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// It has a body, which nobody reads yet.
    Unattended,
    /// Its body is awaited.
    Uploading,
    Running,
    /// Its answer is not yet written.
    Answered,
    /// Its answer is on its way, and the rest of its body is discarded.
    Lingering,
}

impl Shared {
    pub fn new() -> Shared {
        Shared(Arc::new(Mutex::new(Activity {
            stages: Default::default(),
            idle_since: Instant::now(),
            was_used: false,
            head_since: None,
            moved_at: None,
            headway: Headway::until(Instant::now()),
            transfers: Vec::new(),
            tenant: None,
            is_shared: false,
            is_http2: false,
            is_draining: false,
            has_handshake: false,
            is_shut: false,
            discard_from: None,
            is_quiet: true,
            output: Output::Flushed,
            was_clogged: false,
            socket: None,
            delivery: Delivery::Unknown,
            arrival_times: ArrivalTimes::default(),
            passed_until: Default::default(),
            late_requests: Vec::new(),
            fixed_bytes: CONNECTION_BYTES,
            unfinished_bytes: 0,
            unsent_bytes: 0,
            exchange_bytes: 0,
            resets: Resets::default(),
            small_frame_bytes: 0,
            gathered_bytes: 0,
            backlog_since: None,
            input_growth: 0,
            output_growth: 0,
            charged_bytes: 0,
            charge: Charge::Nobody,
            polls: 0,
            task: None,
            is_evicted: false,
            gives_way: false,
        })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Activity> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Counts a request that holds `bytes`, and says when it arrived.
    pub fn begin(&self, stage: Stage, bytes: usize) -> (Exchange, ArrivalTime) {
        let mut activity = self.lock();
        activity.is_quiet = false;
        (activity.was_used, activity.head_since) = (true, None);
        if !activity.is_http2 {
            activity.unfinished_bytes = 0;
        }
        // It was idle when it was chosen, and is no longer.
        activity.is_evicted &= !activity.is_idle() || activity.backlog_since.is_some();
        (self.count(&mut activity, stage, bytes), activity.arrival_times.take())
    }

    fn count(&self, activity: &mut Activity, stage: Stage, bytes: usize) -> Exchange {
        activity.stages[stage as usize] += 1;
        activity.exchange_bytes += bytes;
        Exchange { activity: self.clone(), stage, bytes, tenant: None, transfer: None }
    }
}

impl Activity {
    pub fn count(&self, stage: Stage) -> usize {
        self.stages[stage as usize]
    }

    /// Whether every request's answer is written.
    pub fn is_idle(&self) -> bool {
        self.stages[..Stage::Lingering as usize].iter().all(|count| *count == 0)
    }

    fn is_working(&self) -> bool {
        self.count(Stage::Unattended) + self.count(Stage::Running) > 0
    }

    fn has_unanswered(&self) -> bool {
        self.is_working() || self.count(Stage::Uploading) > 0
    }

    /// What its client could make the node let go of.
    pub fn backlog_bytes(&self) -> usize {
        self.unfinished_bytes + self.unsent_bytes + self.exchange_bytes
    }

    /// More requests would only add to the answers that the client does not read.
    fn is_clogged(&self) -> bool {
        self.is_http2 && self.output == Output::Blocked && self.unsent_bytes > BACKLOG_BYTES
    }

    /// If so, the connection is woken once it may read again.
    pub fn waits_for_output(&mut self) -> bool {
        self.was_clogged = self.is_clogged();
        self.was_clogged
    }

    /// HTTP/2 streams take turns, so heads leave even while a long download keeps the socket full.
    pub fn wrote_http2(&mut self, bytes: usize, resets: usize) {
        self.unsent_bytes = self.unsent_bytes.saturating_sub(bytes);
        if resets > 0 {
            self.resets.add(resets, Instant::now());
        }
    }

    /// Hyper may answer frames by itself, as with resets. Those pile up while the socket is full.
    pub fn may_queue(&mut self, bytes: usize) {
        if self.output == Output::Blocked {
            self.unsent_bytes += bytes;
        }
    }

    pub fn bytes(&self) -> usize {
        let blocked =
            if self.output == Output::Blocked { BLOCKED_BYTES + self.gathered_bytes } else { 0 };
        let buffers = self.input_growth + self.output_growth + self.small_frame_bytes;
        self.fixed_bytes + buffers + self.resets.bytes() + self.backlog_bytes() + blocked
    }

    /// Hyper has been given `bytes` more of HTTP/1.
    pub fn read_http1(&mut self, bytes: usize) {
        if !self.has_unanswered() {
            self.unfinished_bytes += bytes;
        }
        // The buffer is up to twice what it holds, and a head keeps an earlier one alive.
        let needed = 3 * bytes.max(self.unfinished_bytes);
        self.input_growth = self.input_growth.max(needed.saturating_sub(BUFFER_BYTES));
    }

    pub fn pass_until(&mut self, until: torpor_model::Instant) {
        if std::mem::replace(&mut self.passed_until, until) < until {
            self.late_requests.drain(..).for_each(Waker::wake);
        }
    }

    pub fn poll_passed(&mut self, until: torpor_model::Instant, context: &Context) -> Poll<()> {
        if self.passed_until >= until {
            return Poll::Ready(());
        }
        self.late_requests.push(context.waker().clone());
        Poll::Pending
    }

    /// What a socket or stream of `bytes` counts as, with its TLS. Over HTTP/2 that is a plain connection.
    pub fn bytes_if_held(&self, bytes: usize) -> usize {
        if self.is_http2 { CONNECTION_BYTES } else { self.fixed_bytes - CONNECTION_BYTES + bytes }
    }

    /// It has left hyper, and holds `bytes` in place of that one's buffers and task.
    pub fn leave_hyper(&mut self, bytes: usize) {
        self.fixed_bytes = self.bytes_if_held(bytes);
        (self.input_growth, self.output_growth, self.unfinished_bytes, self.task) = (0, 0, 0, None);
    }

    /// Only closing it frees these.
    pub fn has_large_buffers(&self) -> bool {
        self.input_growth + self.output_growth > BACKLOG_BYTES / 2
    }

    /// Call it when the bytes may have changed.
    pub fn note_backlog(&mut self) {
        let since = || self.backlog_since.unwrap_or_else(Instant::now);
        self.backlog_since = (self.backlog_bytes() > BACKLOG_BYTES).then(since);
        let since = || self.head_since.unwrap_or_else(Instant::now);
        self.head_since = (self.unfinished_bytes > 0).then(since);
    }

    /// Its client has sent some of a body, or taken some of an answer.
    pub fn note_progress(&mut self) {
        self.moved_at = Some(Instant::now());
    }

    /// The connection has a new task each time that it [moves](super::roaming).
    pub fn begin_poll(&mut self, waker: &Waker) {
        if self.task.is_none() {
            self.idle_since = Instant::now();
        }
        if self.task.as_ref().is_none_or(|(known, _)| !known.will_wake(waker)) {
            self.task = Some((waker.clone(), StallDetector::of_this_thread()));
        }
        self.polls += 1;
    }

    /// Says whether the connection is to close.
    pub fn end_poll(&mut self) -> bool {
        if !self.is_http2 && self.unsent_bytes > BUFFER_BYTES {
            self.output_growth = self.output_growth.max(2 * self.unsent_bytes);
        }
        if self.output == Output::Flushed {
            self.unsent_bytes = 0;
        }
        if self.was_clogged && !self.is_clogged() {
            self.was_clogged = false;
            self.wake();
        }
        self.is_evicted
    }

    pub fn evict(&mut self) {
        self.is_evicted = true;
        self.wake();
    }

    /// For one that was chosen as a [`Candidate`]. If it only seemed idle, it stays until the next choice.
    pub fn evict_as_chosen(&mut self) {
        let seemed_idle = self.has_been_idle_for(Duration::ZERO) && !self.delivery.is_pending();
        if !seemed_idle || self.is_delivered() {
            self.evict();
        }
    }

    /// Whether its client has every answer. It may ask the kernel.
    pub fn is_delivered(&mut self) -> bool {
        if !self.has_been_idle_for(Duration::ZERO) {
            return false;
        }
        if self.delivery != Delivery::Done {
            let before = self.delivery;
            self.delivery = self.socket.map_or(Delivery::Done, Delivery::of);
            if let (Delivery::Pending(before), Delivery::Pending(left)) = (before, self.delivery)
                && left < before
            {
                self.note_progress();
                self.headway.add(before - left, PAUSE_MAX, Instant::now());
            }
        }
        self.delivery == Delivery::Done
    }

    /// None unless it may give way.
    pub fn unused_since(&self) -> Option<Instant> {
        let may_go =
            !self.is_shared && self.count(Stage::Lingering) == 0 && self.head_since.is_none();
        (may_go && self.has_been_idle_for(UNUSED_AFTER)).then_some(self.idle_since)
    }

    /// If it stays open, its next request needs a new place.
    pub fn give_way(&mut self) {
        (self.charge, self.gives_way) = (Charge::Nobody, true);
        self.wake();
    }

    pub fn close_if_giving_way(&mut self) {
        if std::mem::take(&mut self.gives_way)
            && self.unused_since().is_some()
            && self.is_delivered()
        {
            self.evict();
        }
    }

    pub fn is_evicted(&self) -> bool {
        self.is_evicted
    }

    fn wake(&self) {
        self.task.iter().for_each(|(waker, _)| waker.wake_by_ref());
    }

    /// Its calls are running, and nothing but its full socket or its past resets tells against it.
    pub fn is_streaming(&self) -> bool {
        self.is_working() && self.backlog_since.is_none()
    }

    /// None if it must stay. One whose calls are running may go only for what its client makes it hold.
    pub fn candidate(&mut self, now: Instant) -> Option<Candidate> {
        let holds_little = self.output == Output::Flushed && self.resets.bytes() <= BACKLOG_BYTES;
        if self.is_streaming() && holds_little {
            return None;
        }
        let is_delivering = self.delivery.is_pending() && !self.is_delivered();
        let since = |then| self.waited(then, now);
        let is_idle =
            self.is_idle() && self.unsent_bytes == 0 && !self.is_draining && !is_delivering;
        let waited = match self.backlog_since {
            Some(backlog) if is_idle => since(backlog.min(self.idle_since)),
            backlog => since(backlog.unwrap_or(self.idle_since)),
        };
        let unmoved = self.moved_at.filter(|_| !is_idle).map_or(Duration::MAX, since);
        let stalled_for = waited.min(unmoved);
        // A transfer counts as moving from its start. A backlog has to show that it moves.
        let quiet_for = if self.backlog_since.is_some() { unmoved } else { stalled_for };
        let pace = match quiet_for < STALLED_AFTER {
            _ if is_idle => Pace::Idle,
            true => Pace::Moving,
            false => Pace::Stalled,
        };
        let tenant = self.tenant.clone().filter(|_| !is_idle);
        let (bytes, is_young) = (self.charged_bytes, waited < STALLED_AFTER);
        let makes_headway = !is_idle && self.headway.lasts(now);
        Some(Candidate { tenant, bytes, pace, stalled_for, makes_headway, is_young })
    }

    /// When the connection is to close, if its client still owes a request or the taking of an answer.
    /// Over HTTP/2 the answer is cut first, which frees it within `grace` unless the socket takes nothing.
    pub fn deadline(&self, timeout: Duration, keep_alive: Duration, grace: Duration) -> Instant {
        let now = Instant::now();
        let ends = |answer: Arc<Transfer>| {
            let due = answer.began + timeout;
            if self.is_http2 && due <= now {
                answer.cut();
            }
            answer.progress().cut_at.map_or(due, |cut| cut + grace)
        };
        // An upload has its own limit.
        let first = self.transfers().filter(|it| it.is_answer).map(ends).min();
        first.unwrap_or(match self.head_since {
            _ if self.has_unanswered() => now + timeout,
            _ if !self.was_used || !self.is_idle() || self.unsent_bytes > 0 => {
                self.idle_since + timeout
            }
            Some(since) => since.max(self.idle_since) + timeout,
            None => self.idle_since + keep_alive,
        })
    }

    fn transfers(&self) -> impl Iterator<Item = Arc<Transfer>> {
        self.transfers.iter().filter_map(Weak::upgrade)
    }

    /// Its transfers, and for how long each has not moved.
    pub fn stalls(&self, now: Instant) -> impl Iterator<Item = (Duration, Arc<Transfer>)> {
        self.transfers().map(move |transfer| {
            let moved_at = transfer.progress().moved_at;
            (self.waited(moved_at, now), transfer)
        })
    }

    /// Its transfers that made no headway when its thread last looked at the sockets.
    pub fn laggards(&self, now: Instant) -> impl Iterator<Item = Arc<Transfer>> {
        self.transfers()
            .filter(move |it| !it.progress().headway.lasts(it.began + self.waited(it.began, now)))
    }

    /// Frees the bytes of one of its transfers. The connection closes only if nothing else does that.
    pub fn give_up(&mut self, transfer: &Transfer, now: Instant) {
        let cut_at = transfer.progress().cut_at;
        let is_stuck = self.output == Output::Blocked
            && cut_at.is_some_and(|cut| self.waited(cut, now) >= STALLED_AFTER);
        if transfer.is_answer && (!self.is_http2 || is_stuck) {
            self.evict()
        } else {
            transfer.cut()
        }
    }

    /// What its client did since its thread last looked at the sockets is not known yet.
    fn waited(&self, since: Instant, now: Instant) -> Duration {
        let lag =
            self.task.as_ref().map_or(Duration::MAX, |(_, stall_detector)| stall_detector.lag());
        (now - since).saturating_sub(lag)
    }

    pub fn has_been_idle_for(&self, span: Duration) -> bool {
        let is_flushed = self.output == Output::Flushed && self.gathered_bytes == 0;
        self.is_idle() && is_flushed && self.idle_since.elapsed() >= span
    }
}

/// Counts a request and its bytes, until it is abandoned or its answer is written.
pub(super) struct Exchange {
    activity: Shared,
    stage: Stage,
    bytes: usize,
    /// Whose memory its transfers take.
    pub tenant: Tenant,
    transfer: Option<Arc<Transfer>>,
}

impl Exchange {
    /// For the rest of its body, which outlasts it.
    pub fn linger(&self) -> Exchange {
        self.activity.count(&mut self.activity.lock(), Stage::Lingering, 2 * STREAM_BYTES)
    }

    pub fn activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock()
    }

    pub fn enter(&mut self, stage: Stage) {
        let mut activity = self.activity.lock();
        activity.stages[self.stage as usize] -= 1;
        activity.stages[stage as usize] += 1;
        (self.stage, self.transfer) = (stage, None);
        if stage != Stage::Running {
            activity.idle_since = Instant::now();
        }
    }

    /// Its answer has a body of `body_bytes`, and until that is written it holds `bytes`.
    pub fn answer(&mut self, head_bytes: usize, body_bytes: usize, bytes: usize) {
        self.enter(Stage::Answered);
        let mut activity = self.activity.lock();
        activity.exchange_bytes += bytes;
        activity.exchange_bytes -= std::mem::replace(&mut self.bytes, bytes);
        activity.unsent_bytes += STREAM_BYTES + head_bytes;
        drop(activity);
        if body_bytes > TIMED_BYTES_MIN {
            self.begin_transfer(true, body_bytes);
        }
    }

    /// It lasts until the next stage.
    pub fn begin_transfer(&mut self, is_answer: bool, bytes: usize) {
        let transfer = self.transfer.insert(Transfer::new(self.tenant.clone(), is_answer, bytes));
        let transfers = &mut self.activity.lock().transfers;
        transfers.retain(|it| it.strong_count() > 0);
        transfers.push(Arc::downgrade(transfer));
    }

    pub fn transfer(&self) -> Option<&Arc<Transfer>> {
        self.transfer.as_ref()
    }

    pub fn note_progress(&self, bytes: usize) {
        let (mut activity, now) = (self.activity(), Instant::now());
        activity.moved_at = Some(now);
        if let Some(transfer) = &self.transfer {
            activity.headway.add(bytes, PAUSE_MAX, now);
            transfer.note_progress(bytes, now);
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let mut activity = self.activity.lock();
        activity.stages[self.stage as usize] -= 1;
        activity.exchange_bytes -= self.bytes;
        (activity.idle_since, activity.delivery) = (Instant::now(), Delivery::Unknown);
    }
}
