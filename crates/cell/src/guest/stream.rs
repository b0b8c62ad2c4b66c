//! A guest's end of [streams](torpor_model::stream): of its own call, a request that it has made, or a connection.
//!
//! The guest writes without waiting, and is told that there is no room while much is unsent. The host's
//! loop sends the frames after the turn, so small writes leave together. Buffers here count toward the
//! host's budget by their size, and not at the allocator, because the loop makes and frees them too.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use torpor_http::trailers::Trailers;
use torpor_http::{Answer, headers, reply};
use torpor_model::call::Headers;
use torpor_model::host_call::HostCallId;
use torpor_model::stream::{Duplex, Frame, GuestEnd, PIECE_BYTES_MAX, Piece, Reader, Writer};
use torpor_model::{Code, Instant, Problem};
use wasmtime_wasi::runtime::AbortOnDropJoinHandle;
use wasmtime_wasi_http::p2::bindings::http::types::ErrorCode;

use super::host_link::HostLink;
use super::memory::Holding;
use super::pause_limit::PauseLimit;
use super::sending::deadlock::{self, Prospect};
use crate::heap;

const UNSENT_BYTES_MAX: usize = 2 * PIECE_BYTES_MAX;

/// How a guest ends a body that it writes, or finds one ended that it reads: with its trailers, or broken.
pub(super) type Ending = Result<Headers, ErrorCode>;

pub(crate) struct Stream {
    link: Arc<HostLink>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    duplex: Duplex,
    /// Set once frames can come for it.
    end: Option<GuestEnd>,
    /// In the order of [`Waiter`].
    wakers: [Option<Waker>; 4],
    unsent_bytes_max: usize,
    /// What it has of the budget, for each body.
    written_bytes: usize,
    window_bytes: usize,
    /// The guest's own error, with which it broke off its body.
    failure: Option<ErrorCode>,
    /// It is a request's, and that was answered with a head.
    has_head: bool,
    /// It is the call's own, and the response has begun.
    has_sent_head: bool,
    /// The response has cut the request short, and the log has yet to say so.
    is_cut_untold: bool,
    pause_limit: Option<Box<PauseLimit>>,
    /// The last read found nothing.
    is_awaited: bool,
    /// From when its server has half-closed.
    deadlock_watch: Option<AbortOnDropJoinHandle<()>>,
    is_closed: bool,
    /// It is a TCP connection's, whose directions end apart.
    is_connection: bool,
    has_stopped_reading: bool,
    /// A task moves the guest's writes here, so they may come after the guest has returned.
    is_pumped: bool,
    /// The guest has returned, or has closed the connection.
    is_left: bool,
}

/// A guest that runs directly is none of these. It is woken for all that happens.
#[derive(Clone, Copy)]
pub(super) enum Waiter {
    Reader,
    Writer,
    /// The call or the request that it belongs to.
    Owner,
    /// The maker of a 0.3 request.
    Maker,
}

impl Stream {
    pub(super) fn new(link: &Arc<HostLink>) -> Arc<Stream> {
        let state = State { unsent_bytes_max: UNSENT_BYTES_MAX, ..State::default() };
        Arc::new(Stream { link: link.clone(), state: Mutex::new(state) })
    }

    /// From now on, frames pass.
    pub(super) fn connect(self: &Arc<Self>, end: GuestEnd) {
        let (router, earlier) = (self.link.router(), self.with(|it| it.end.replace(end)));
        if let Some(router) = router.filter(|_| earlier != Some(end)) {
            earlier.into_iter().for_each(|it| router.streams.remove(it));
            router.streams.insert(end, self);
        }
    }

    pub fn receive(self: &Arc<Self>, frame: Frame) {
        self.with(|it| {
            if let (Frame::HalfClosed, Some(GuestEnd { activation, .. })) = (&frame, it.end) {
                let watch = || deadlock::watch(self.link.clone(), activation, Arc::downgrade(self));
                it.deadlock_watch.get_or_insert_with(watch);
            }
            it.is_closed |=
                it.is_connection && matches!(frame, Frame::Reset(_) | Frame::Success(_));
            if let Some(limit) = &mut it.pause_limit
                && !matches!(frame, Frame::Credit(_) | Frame::Taken)
            {
                limit.set_waiting(&self.link, false);
            }
            it.duplex.receive_for_guest(frame, self.link.now())
        });
        self.read_on();
        self.stir();
        self.wake();
    }

    pub fn transmit(&self) -> Vec<Frame> {
        let (frames, was_full) = self.with(|it| {
            let was_full = !it.has_room();
            (Vec::from_iter(std::iter::from_fn(|| it.duplex.transmit())), was_full)
        });
        if was_full && !frames.is_empty() {
            self.wake();
        }
        frames
    }

    /// `waker` is woken at the next change.
    pub(super) fn watch(&self, waiter: Waiter, waker: &Waker) {
        self.with(|it| it.wakers[waiter as usize] = Some(waker.clone()));
    }

    /// Waits until `check` finds something in the body that is written.
    pub(super) async fn until<T>(&self, mut check: impl FnMut(&mut Writer) -> Option<T>) -> T {
        self.until_state(|it| check(&mut it.duplex.writer)).await
    }

    async fn until_state<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        std::future::poll_fn(|context| {
            self.watch(Waiter::Owner, context.waker());
            self.with(&mut check).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    fn wake(&self) {
        self.with(|it| std::mem::take(&mut it.wakers)).into_iter().flatten().for_each(Waker::wake);
        self.link.answered.notify_one();
    }

    fn call_off(&self, GuestEnd { activation, host_call }: GuestEnd) {
        if let Some((number, router)) = host_call.zip(self.link.router()) {
            router.abandon(HostCallId { activation, number });
        }
    }

    fn stir(&self) {
        if let Some((end, router)) = self.with(|it| it.end).zip(self.link.router()) {
            router.stir(end);
        }
    }

    fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        heap::weigh(|| work(&mut self.state.lock().expect("a panic ends the host"))).0
    }
}

/// The body that the guest writes.
impl Stream {
    pub(super) fn writer<T>(&self, work: impl FnOnce(&mut Writer) -> T) -> T {
        self.with(|it| work(&mut it.duplex.writer))
    }

    /// None once nobody reads.
    pub(super) fn has_room(&self) -> Option<bool> {
        self.with(|it| {
            let is_over = match it.is_connection {
                true => it.duplex.writer.has_ended(),
                false => it.has_head && it.duplex.reader.outcome().is_some(),
            };
            (!is_over && !it.is_closed).then(|| it.has_room())
        })
    }

    pub(super) fn poll_room(&self, context: &Context) -> Poll<Option<()>> {
        self.watch(Waiter::Writer, context.waker());
        match self.has_room() {
            Some(false) => Poll::Pending,
            room => Poll::Ready(room.map(drop)),
        }
    }

    pub(super) fn write(&self, bytes: &[u8]) -> Result<(), Problem> {
        let is_full = self.with(|it| {
            let unsent_bytes = it.duplex.writer.unsent_bytes() + bytes.len();
            self.link.holding.lend(unsent_bytes.saturating_sub(it.written_bytes), true)?;
            it.written_bytes = it.written_bytes.max(unsent_bytes);
            it.duplex.writer.write(bytes);
            Ok::<_, Problem>(!it.has_room() && !it.duplex.writer.is_heard())
        })?;
        if is_full {
            self.wake();
        }
        self.stir();
        Ok(())
    }

    pub(super) fn end(&self, ending: Ending) {
        self.with(|it| {
            if !it.duplex.writer.has_ended() {
                it.failure = ending.clone().err();
            }
            let broken = |_| Code::InvalidRequest.because("the guest broke off its body");
            it.duplex.writer.end(ending.map_err(broken));
        });
        self.stir();
        self.wake();
    }

    pub(super) fn failure(&self) -> Option<ErrorCode> {
        self.with(|it| it.failure.clone())
    }

    /// For a body that has to leave whole.
    pub(super) fn allow_unsent(&self, bytes: usize) {
        self.with(|it| it.unsent_bytes_max = bytes);
        self.wake();
    }

    /// Takes all that is unsent. From here on it counts as the guest's.
    pub(super) fn take_all(&self) -> Bytes {
        Lent::bytes(self.writer(Writer::take_all), &self.link.holding)
    }

    pub(super) fn has_unsent(&self) -> bool {
        self.writer(|it| !it.has_ended() || it.unsent_end().is_some())
    }

    /// The copy counts as the guest's.
    pub(super) fn unsent_trailers(&self) -> Headers {
        match self.state.lock().expect("a panic ends the host").duplex.writer.unsent_end() {
            Some(Frame::End(trailers)) => trailers.iter().collect(),
            _ => Headers::default(),
        }
    }

    /// Its request has been answered whole, or has failed.
    pub(super) fn close(&self) {
        self.with(|it| it.is_closed = true);
        self.wake();
    }
}

/// The body that the guest reads.
impl Stream {
    pub(super) fn begin_request(&self, declared: Option<u64>) {
        self.with(|it| it.duplex.reader.begin(Bytes::new(), declared, None));
    }

    /// What follows the bytes of a whole body that has trailers.
    pub(super) fn of_trailers(link: &Arc<HostLink>, trailers: &Trailers) -> Arc<Stream> {
        let stream = Stream::new(link);
        stream.with(|it| it.duplex.receive(Frame::End(headers::flatten(&trailers.0))));
        stream
    }

    /// The head of the call's own response has left. Its client may not read that before it has sent all.
    pub(super) fn note_head_sent(&self) {
        self.with(|it| it.has_sent_head = true);
        self.read_on();
    }

    /// The call's own response is complete, so no more of its request will come.
    pub(super) fn cut_request(&self) {
        self.with(|it| {
            it.is_cut_untold |= it.duplex.reader.outcome().is_none();
            it.duplex.receive(Frame::Reset(Code::InvalidRequest.because("it has been answered")));
        });
        self.wake();
    }

    /// Returns once the guest may see the `head` of an answer. Only a service's has a `fence`.
    pub(super) async fn begin_answer(
        &self,
        head: &mut Answer,
        fence: Option<Instant>,
    ) -> Result<(), Problem> {
        // The original was counted as it came, so it is freed out here.
        let first = std::mem::take(head.body_mut());
        self.with(|it| {
            (*head.body_mut(), it.has_head) = (Bytes::copy_from_slice(&first), true);
            it.is_awaited = fence.is_some();
            reply::begin_reading(head, fence, &mut it.duplex.reader)
        });
        std::future::poll_fn(|context| {
            self.watch(Waiter::Owner, context.waker());
            self.reader(|reader, now, reserve| {
                reader.open(now, reserve);
                reader.admit(now);
                reader.check_fence(now)
            })
        })
        .await
    }

    /// For a callee's answer. That of a server is timed where it is read from its socket.
    pub(super) fn limit_pauses(self: &Arc<Self>, span: Duration) {
        self.with(|it| it.pause_limit = Some(PauseLimit::new(self, span).into()));
    }

    /// Breaks the answer, and calls its request off.
    pub(super) fn time_out(self: &Arc<Self>) {
        let end = self.with(|it| it.end.filter(|_| it.is_under_way()));
        self.receive(Frame::Reset(
            Code::DeadlineExceeded.because("the callee sent no more in time"),
        ));
        end.into_iter().for_each(|end| self.call_off(end));
    }

    /// For an answer that was announced. It counts toward the guest's memory, as a whole one does.
    pub(super) async fn collect(&self, length: usize) -> Result<Result<Bytes, Problem>, Problem> {
        self.with(|it| (it.has_head, it.is_awaited) = (true, true));
        let mut body = self.reader(|it, _, _| it.begin_collecting(length));
        self.link.holding.count(length as i64);
        if let Err(no_room) = self.link.holding.check() {
            drop(body);
            // The callee succeeds, and may go on, only once its answer is taken.
            self.stop_reading();
            let outcome = self.until_state(|it| Some(it.duplex.reader.outcome()?.err().cloned()));
            return outcome.await.map_or(Err(no_room), |failure| Ok(Err(failure)));
        }
        let collected = std::future::poll_fn(|context| {
            self.watch(Waiter::Owner, context.waker());
            self.reader(|it, now, _| it.collect(&mut body, now))
        });
        Ok(collected.await.map(|()| body.into()))
    }

    /// From now on the body is discarded as it comes, so that its writer goes on reading.
    pub(super) fn stop_reading(&self) {
        self.with(|it| it.has_stopped_reading = true);
        self.read_on();
    }

    /// Does what needs no read by the guest.
    fn read_on(&self) {
        let (is_answer, is_unwanted) = self.with(|it| {
            let is_answer = it.has_head || it.is_connection;
            (is_answer, it.has_stopped_reading && (is_answer || it.has_sent_head))
        });
        self.reader(|reader, now, _| {
            if is_unwanted {
                // Such pieces are freed at once, so their window needs no memory.
                while let Poll::Ready(Ok(Piece::Data(_))) = reader.read(now, |_| true) {}
            }
            if !is_answer && reader.is_exhausted() {
                reader.confirm_end();
            }
        })
    }

    pub(super) fn read(&self) -> Poll<Result<Piece, ErrorCode>> {
        if self.with(|it| it.has_stopped_reading) {
            return Poll::Ready(Ok(Piece::End(Headers::default())));
        }
        let piece = self.reader(|reader, now, reserve| reader.read(now, reserve));
        self.with(|it| {
            it.is_awaited = piece.is_pending();
            it.pause_limit.as_mut().map(|it| it.set_waiting(&self.link, piece.is_pending()))
        });
        let piece = ready!(piece);
        self.read_on();
        if piece.is_err() && self.with(|it| std::mem::take(&mut it.is_cut_untold)) {
            self.link.remark("lost the rest of the request: the guest read it after its response");
        }
        Poll::Ready(match piece {
            Ok(Piece::Data(bytes)) => Ok(Piece::Data(Lent::bytes(bytes, &self.link.holding))),
            Ok(end) => Ok(end),
            Err(problem) => Err(self.with(|it| match (it.has_head, { problem }.code) {
                _ if it.is_connection => ErrorCode::ConnectionTerminated,
                (false, _) => ErrorCode::HttpProtocolError,
                (true, Code::DeadlineExceeded) => ErrorCode::ConnectionReadTimeout,
                (true, _) => ErrorCode::HttpResponseIncomplete,
            })),
        })
    }

    fn reader<T>(
        &self,
        work: impl FnOnce(&mut Reader, Instant, &mut dyn FnMut(usize) -> bool) -> T,
    ) -> T {
        let (result, has_news) = self.with(|State { duplex, window_bytes, .. }| {
            let mut reserve = |bytes| {
                let lent = self.link.holding.lend(bytes - *window_bytes, false);
                lent.map(|()| *window_bytes = bytes).is_ok()
            };
            (work(&mut duplex.reader, self.link.now(), &mut reserve), duplex.reader.has_news())
        });
        if has_news {
            self.stir();
        }
        result
    }
}

/// A TCP connection.
impl Stream {
    pub(super) fn for_connection(link: &Arc<HostLink>) -> Arc<Stream> {
        let stream = Stream::new(link);
        stream.with(|it| it.is_connection = true);
        stream
    }

    /// Gives the first credit, as a server may speak first.
    pub(super) fn open_window(&self) {
        self.reader(|reader, now, reserve| reader.open(now, reserve));
    }
}

/// The end of a connection or an upload.
impl Stream {
    pub(super) fn set_pumped(&self) {
        self.with(|it| it.is_pumped = true);
    }

    /// The guest will neither read nor write again. That ends a connection well, and breaks an unfinished
    /// upload. False if there is nothing to wait for.
    pub(super) fn leave(&self) -> bool {
        self.stop_reading();
        let (is_connection, is_pumped, has_more) = self.with(|it| {
            it.is_left = true;
            let is_connected = it.duplex.writer.is_heard() || it.written_bytes > 0;
            (it.is_connection, it.is_pumped, it.has_head || (it.is_connection && is_connected))
        });
        match (is_connection, is_pumped) {
            (true, _) => self.end(Ok(Headers::default())),
            (_, true) => self.wake(),
            _ => self.end(Err(ErrorCode::HttpProtocolError)),
        }
        has_more
    }

    pub(super) fn is_left(&self) -> bool {
        self.with(|it| it.is_left)
    }

    /// If in doubt, it may wake the guest.
    pub(super) fn prospect(&self) -> Prospect {
        self.with(|it| {
            let Duplex { reader, writer } = &it.duplex;
            let is_leaving = writer.has_ended() && writer.is_heard() && !writer.is_taken();
            match (it.deadlock_watch.is_some(), reader.outcome()) {
                _ if it.is_closed => Prospect::Nothing,
                (_, Some(_)) if it.has_head => Prospect::Nothing,
                _ if is_leaving || !it.has_room() => Prospect::MayWake,
                (true, _) if !writer.has_ended() => Prospect::AwaitsGuest { has_head: it.has_head },
                (_, None) if it.is_awaited && !it.has_stopped_reading => Prospect::MayWake,
                _ => Prospect::Nothing,
            }
        })
    }

    /// Whether the reader has all up to the end. None while it may yet.
    pub(super) fn transmission(&self) -> Option<Result<(), ErrorCode>> {
        let (is_taken, goes_on) = self.with(|it| (it.duplex.writer.is_taken(), it.is_under_way()));
        let cut = (!goes_on).then_some(ErrorCode::HttpProtocolError);
        if is_taken { Some(Ok(())) } else { self.failure().or(cut).map(Err) }
    }

    pub(super) async fn transmitted(&self, waiter: Waiter) -> Result<(), ErrorCode> {
        std::future::poll_fn(|context| {
            self.watch(waiter, context.waker());
            self.transmission().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Waits until the reader has all up to the end, or never will. False if that cuts what the guest
    /// has begun to send.
    pub(super) async fn delivered(&self) -> bool {
        self.transmitted(Waiter::Owner).await.is_ok() || self.with(|it| it.written_bytes == 0)
    }
}

impl State {
    /// Whether its host call has been answered, or may have been, and still goes on.
    fn is_under_way(&self) -> bool {
        match self.is_connection {
            true => !self.is_closed,
            false => self.has_head && self.duplex.reader.outcome().is_none(),
        }
    }

    fn has_room(&self) -> bool {
        self.duplex.writer.unsent_bytes() < self.unsent_bytes_max
    }
}

/// Calls off a request whose answer is still coming, or a connection.
impl Drop for Stream {
    fn drop(&mut self) {
        self.with(|state| {
            let is_under_way = state.is_under_way();
            let State { end, written_bytes, window_bytes, .. } = std::mem::take(state);
            self.link.holding.take_back(written_bytes + window_bytes);
            let Some((end, router)) = end.zip(self.link.router()) else { return };
            router.streams.remove(end);
            if is_under_way {
                self.call_off(end);
            }
        });
    }
}

/// Bytes from a buffer here, which count toward a guest's memory for as long as it keeps any of them.
struct Lent(Bytes, Arc<Holding>);

impl Lent {
    fn bytes(bytes: Bytes, holding: &Arc<Holding>) -> Bytes {
        holding.count(bytes.len() as i64);
        Bytes::from_owner(Lent(bytes, holding.clone()))
    }
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.1.count(-(self.0.len() as i64));
        heap::weigh(|| self.0 = Bytes::new());
    }
}
