//! What hyper or `h2` reads from a client, and when.
//!
//! Either takes all that a socket has before any of it is worked on. Over HTTP/2 one read can be a
//! thousand requests or pieces of bodies. So each poll gets an allowance, and what was read beyond it
//! is kept here. Nothing is read while it could only add to what the connection holds: TCP then makes
//! the client wait.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Sleep;
use torpor_cell::now;
use torpor_model::Name;

use super::activity::{Activity, BUFFER_BYTES, Output, Stage};
use super::arrival::{ArrivalTime, ArrivalTimes, Arrivals, Arrived};
use super::connection_table::ConnectionSlot;
use super::frames::{Allowance, Frames, Header};
use super::screen::Screen;
use super::turns::{self, Turn};
use super::{Edge, Summary};
use crate::workers;

/// Hyper refuses a larger HTTP/1 head unread. Below this, we can say exactly what is wrong.
pub(super) const HEAD_BYTES_PARSED_MAX: usize = 8 * torpor_model::limits::HEADER_BYTES_MAX;
/// `h2` ends a connection that has 2,048 small frames of bodies waiting.
const ALLOWANCE: Allowance = Allowance { frames: 256, heads: 32, head_bytes: 16 << 10 };
/// While the listener's memory is used up.
const ALLOWANCE_WHEN_FULL: Allowance = Allowance { frames: 4, heads: 1, ..ALLOWANCE };
/// Just short of filling a buffer, which would double it again.
const HTTP1_READ_BYTES_MAX: usize = 8 * BUFFER_BYTES - 1;
/// For HTTP/2, and for what a late read takes ahead.
const KEPT_BYTES_MAX: usize = 16 << 10;
/// The buffers and tables of `h2`, and what is kept here.
const HTTP2_BYTES: usize = 40 << 10;
/// How much may pass while a body waits for its reader, counting each frame's bookkeeping.
const UNATTENDED_BYTES_MAX: usize = 64 << 10;
/// What `h2` holds for a frame, or for its answer to one.
const FRAME_BYTES: usize = 256;
/// A balancer's connection often has one tenant twice in a row, and must not make the others wait for that one's turn.
const MIXED_READS: u8 = 128;
const SMALL_FRAMES_HELD_MAX: Duration = Duration::from_millis(20);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);
const HANG_UP_SEEN_WITHIN: Duration = Duration::from_millis(20);

pub(super) trait Socket: AsyncRead + Unpin {
    fn tcp(&self) -> &TcpStream;

    /// Whether its client has asked for that in the handshake of TLS.
    fn has_chosen_http2(&self) -> bool {
        false
    }
}

pub(super) struct ConnectionReader {
    arrivals: Arrivals,
    frames: Frames,
    /// What passes over HTTP/2 reaches `h2` through it.
    screen: Screen,
    /// Read from the socket, and not yet given out.
    kept: Bytes,
    /// The poll of the connection that the next two are for.
    poll: u64,
    allowance: Allowance,
    source: Source,
    unattended_bytes: usize,
    small_frames_due: Option<Pin<Box<Sleep>>>,
    /// The frames since it last had something to read, and the tenant that it served then.
    lately: (usize, Option<Name>),
    /// For so many more reads it counts as shared by several tenants.
    mixed_reads: u8,
    turn: Option<Turn>,
    pause: Option<Pin<Box<Sleep>>>,
    watch: Option<Pin<Box<Sleep>>>,
}

/// Where a poll has got its bytes. It has one arrival time, so it takes them from one place.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Neither,
    Socket,
    Kept,
}

impl ConnectionReader {
    pub fn new(arrivals: Arrivals) -> ConnectionReader {
        ConnectionReader {
            arrivals,
            frames: Frames::default(),
            screen: Screen::default(),
            kept: Bytes::new(),
            poll: 0,
            allowance: Allowance::default(),
            source: Source::Neither,
            unattended_bytes: 0,
            small_frames_due: None,
            lately: (0, None),
            mixed_reads: 0,
            turn: None,
            pause: None,
            watch: None,
        }
    }

    pub fn poll_read(
        &mut self,
        socket: &mut impl Socket,
        (slot, edge): (&ConnectionSlot, Option<&impl Edge>),
        context: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (activity, is_full) = (&mut *slot.activity.lock(), slot.is_memory_full());
        if std::mem::replace(&mut self.poll, activity.polls) != activity.polls {
            self.allowance = if is_full { ALLOWANCE_WHEN_FULL } else { ALLOWANCE };
            self.source = Source::Neither;
            self.line_up(socket.tcp(), activity, context);
            self.release_small_frames(activity);
        }
        if self.may_lend_window() {
            self.screen.lend_window();
        }
        if self.screen.has_output() {
            self.give_screened(activity, buf);
            return Poll::Ready(Ok(()));
        }
        if self.kept.is_empty() {
            activity.pass_until(self.arrivals.read_until());
        }
        if self.poll_may_read(activity, is_full, context).is_pending() {
            self.arrivals.pause();
            return Poll::Pending;
        }
        let (start, frames) = (buf.filled().len(), self.allowance.frames);
        let passed = ready!(if self.frames.is_http2() {
            // Early refusals never use up what is left of `h2`'s buffer, however little that is.
            let mut space = [MaybeUninit::uninit(); KEPT_BYTES_MAX];
            let own = &mut ReadBuf::uninit(&mut space);
            self.poll_pass(socket, (activity, edge), KEPT_BYTES_MAX, context, own)
        } else {
            let most = if slot.is_memory_short() { BUFFER_BYTES - 1 } else { HTTP1_READ_BYTES_MAX };
            self.poll_pass(socket, (activity, edge), most, context, buf)
        })?;
        if !self.frames.is_http2() {
            activity.read_http1(passed);
            return Poll::Ready(Ok(()));
        }
        self.weigh_http2(activity, passed, frames - self.allowance.frames);
        buf.set_filled(start);
        self.give_screened(activity, buf);
        if passed > 0 && buf.filled().len() == start {
            // `h2` would take an empty read for the end of the connection.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    /// Adds to `buf` what this poll takes of the kept bytes, or else of the socket's, and says how much that is.
    fn poll_pass(
        &mut self,
        socket: &mut impl Socket,
        (activity, edge): (&mut Activity, Option<&impl Edge>),
        most: usize,
        context: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<usize>> {
        let start = buf.filled().len();
        if self.kept.is_empty() {
            let polled = self.poll_socket(socket, activity, most, context, buf)?;
            if polled.is_pending() {
                activity.pass_until(self.arrivals.read_until());
                return Poll::Pending;
            }
        }
        if let read @ [_, ..] = &buf.filled()[start..] {
            let passed = self.pass(read, edge, activity.arrival_times.all);
            self.kept = Bytes::copy_from_slice(&read[passed..]);
            buf.set_filled(start + passed);
        }
        if buf.filled().len() == start && !self.kept.is_empty() {
            let kept = std::mem::take(&mut self.kept);
            let passed = self.pass(
                &kept[..kept.len().min(buf.remaining())],
                edge,
                activity.arrival_times.all,
            );
            buf.put_slice(&kept[..passed]);
            self.kept = kept.slice(passed..);
            self.source = Source::Kept;
        }
        Poll::Ready(Ok(buf.filled().len() - start))
    }

    /// An HTTP/2 connection that goes on serving one tenant reads in that tenant's turn.
    fn line_up(&mut self, socket: &TcpStream, activity: &Activity, context: &mut Context) {
        if self.lately.0 > 0
            && (!self.kept.is_empty() || socket.poll_read_ready(context).is_ready())
        {
            let (frames, tenant) =
                std::mem::replace(&mut self.lately, (0, activity.tenant.clone()));
            self.mixed_reads = match tenant.is_some() && tenant != activity.tenant {
                true => MIXED_READS,
                false => self.mixed_reads.saturating_sub(1),
            };
            let tenant = tenant.filter(|_| self.mixed_reads == 0);
            self.turn = tenant.and_then(|it| turns::of_read(it, frames));
        }
    }

    /// How many of `bytes` this poll takes.
    fn pass(&mut self, bytes: &[u8], edge: Option<&impl Edge>, arrival: ArrivalTime) -> usize {
        let ConnectionReader { frames, screen, allowance, .. } = self;
        let refusing = edge.zip(workers::refusing_at());
        let judge =
            refusing.map(|(edge, now)| move |head: &Summary| edge.refuse_early(head, arrival, now));
        let judge = judge.as_ref().map(|it| it as _);
        let passed =
            frames.pass_to(bytes, allowance, |piece, left| screen.take(piece, left, judge));
        screen.end_batch();
        passed
    }

    fn give_screened(&mut self, activity: &mut Activity, buf: &mut ReadBuf) {
        self.screen.give(buf);
        activity.unfinished_bytes = self.screen.held_bytes();
        activity.small_frame_bytes = self.screen.stream_bytes();
    }

    fn release_small_frames(&mut self, activity: &Activity) {
        let is_overdue = self.small_frames_due.as_ref().is_some_and(|it| it.is_elapsed());
        if !self.screen.has_small_frames() {
            self.small_frames_due = None;
        } else if (activity.output == Output::Flushed || is_overdue) && !self.screen.has_output() {
            self.screen.release_small_frames(self.frames.is_between_frames());
            self.small_frames_due = None;
        }
    }

    /// For when the socket is full. A download can keep `h2` from ever writing all that it has.
    pub fn limit_wait_of_small_frames(&mut self, context: &mut Context) {
        let timer = || Box::pin(tokio::time::sleep(SMALL_FRAMES_HELD_MAX));
        while self.screen.has_small_frames()
            && self.small_frames_due.get_or_insert_with(timer).as_mut().poll(context).is_ready()
        {
            self.small_frames_due = None;
        }
    }

    fn may_release_small_frames(&self) -> bool {
        self.frames.is_between_frames()
            && !self.screen.has_output()
            && self.screen.has_small_frames()
    }

    /// Whether the connection needs another poll, once `h2` has written all that it has.
    pub fn waits_for_flush(&self, activity: &Activity) -> bool {
        self.poll == activity.polls && (self.may_release_small_frames() || self.may_lend_window())
    }

    fn may_lend_window(&self) -> bool {
        self.frames.is_between_frames() && self.screen.has_window_to_lend()
    }

    /// The HTTP/2 frames that the screen has for the client.
    pub fn own_frames(&mut self) -> &mut BytesMut {
        &mut self.screen.to_client
    }

    pub fn has_unacknowledged_settings(&self) -> bool {
        self.screen.has_unacknowledged_settings()
    }

    pub fn h2_wrote(&mut self, frame: Header) {
        self.screen.h2_wrote(frame);
    }

    /// For while an HTTP/1 call runs. Hyper does not read while it holds bytes that follow a request.
    pub fn watch_for_hang_up(
        &mut self,
        socket: &TcpStream,
        context: &mut Context,
    ) -> io::Result<()> {
        // Otherwise a hang-up wakes the connection.
        if socket.poll_read_ready(context).is_ready() {
            refuse_if_hung_up(socket)?;
            let watch = self.watch.insert(Box::pin(tokio::time::sleep(HANG_UP_SEEN_WITHIN)));
            if watch.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        Ok(())
    }

    fn poll_may_read(
        &mut self,
        activity: &mut Activity,
        is_full: bool,
        context: &mut Context,
    ) -> Poll<()> {
        if activity.waits_for_output() {
            return Poll::Pending;
        }
        if let Some(turn) = &mut self.turn {
            let _released = ready!(Pin::new(turn).poll(context));
            self.turn = None;
        }
        if activity.count(Stage::Unattended) == 0 {
            self.unattended_bytes = 0;
        }
        let holds_too_much = is_full && activity.backlog_bytes() > BUFFER_BYTES;
        let must_pause = holds_too_much || self.unattended_bytes > UNATTENDED_BYTES_MAX;
        // Answers wait for that window, which has to wait for the end of the frame.
        if must_pause && !self.screen.has_window_to_lend() {
            let pause = self.pause.insert(Box::pin(tokio::time::sleep(LOOK_AGAIN_AFTER)));
            ready!(pause.as_mut().poll(context));
        }
        let is_spent = self.allowance.is_spent() && self.frames.is_between_frames();
        if is_spent || (self.source == Source::Kept && self.kept.is_empty()) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Leaves what it reads in `buf`, or in `kept`.
    fn poll_socket(
        &mut self,
        socket: &mut impl Socket,
        activity: &mut Activity,
        most: usize,
        context: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let most = most.min(self.arrivals.run_bytes());
        let (start, room) = (buf.filled().len(), most.min(buf.remaining()));
        let began = (self.source == Source::Neither).then(now);
        if Pin::new(&mut socket.take(most as u64)).poll_read(context, buf)?.is_pending() {
            self.arrivals.ran_empty();
            return Poll::Pending;
        }
        self.source = Source::Socket;
        let read = &buf.filled()[start..];
        let arrived =
            began.filter(|_| !read.is_empty()).map(|it| self.arrivals.time_read(socket.tcp(), it));
        self.arrivals.count(read.len());
        if read.len() < room {
            self.arrivals.ran_short();
        }
        match arrived {
            Some(Arrived::Now(earliest)) => {
                activity.arrival_times = ArrivalTimes {
                    all: ArrivalTime { earliest, ..ArrivalTime::default() },
                    left: None,
                };
            }
            Some(Arrived::Earlier(all)) => {
                // These calls would start before the end of the stream was read.
                refuse_if_hung_up(socket.tcp())?;
                self.arrivals.mark(queued(socket.tcp()));
                let is_all = self.read_ahead(socket, read, context)? && queued(socket.tcp()) == 0;
                let left = self.frames.heads_ending(&self.kept).filter(|_| is_all);
                activity.arrival_times = ArrivalTimes { all, left };
                buf.set_filled(start);
            }
            Some(Arrived::Dated(all)) => {
                refuse_if_hung_up(socket.tcp())?;
                self.arrivals.mark(queued(socket.tcp()));
                (self.kept, activity.arrival_times) =
                    (Bytes::copy_from_slice(read), ArrivalTimes { all, left: None });
                buf.set_filled(start);
            }
            None => {}
        }
        Poll::Ready(Ok(()))
    }

    /// Keeps `read` and what follows, to see whose the last byte is. Says whether it got that far.
    fn read_ahead(
        &mut self,
        socket: &mut impl Socket,
        read: &[u8],
        context: &mut Context,
    ) -> io::Result<bool> {
        let (mut kept, mut space) = (read.to_vec(), [0; KEPT_BYTES_MAX]);
        let is_all = loop {
            let mut more = ReadBuf::new(&mut space[kept.len().min(KEPT_BYTES_MAX)..]);
            if more.remaining() == 0 {
                break false;
            }
            if Pin::new(&mut *socket).poll_read(context, &mut more)?.is_pending() {
                self.arrivals.ran_empty();
                break true;
            }
            if more.filled().is_empty() {
                break false;
            }
            self.arrivals.count(more.filled().len());
            kept.extend_from_slice(more.filled());
        };
        self.kept = kept.into();
        Ok(is_all)
    }

    /// Counts what `h2` holds, now that it has been given `bytes` more, in which `frames` begin.
    fn weigh_http2(&mut self, activity: &mut Activity, bytes: usize, frames: usize) {
        if !std::mem::replace(&mut activity.is_http2, true) {
            activity.fixed_bytes += HTTP2_BYTES;
        }
        self.lately.0 += frames;
        activity.may_queue(FRAME_BYTES * frames);
        self.unattended_bytes += bytes + FRAME_BYTES * frames;
    }
}

/// How many bytes the kernel holds unread.
fn queued(socket: &TcpStream) -> u64 {
    rustix::io::ioctl_fionread(socket).unwrap_or(0)
}

/// The kernel knows of the end of the stream, whatever is unread before it.
fn refuse_if_hung_up(socket: &TcpStream) -> io::Result<()> {
    let mut watched = [PollFd::new(socket, PollFlags::RDHUP)];
    match rustix::io::retry_on_intr(|| {
        rustix::event::poll(&mut watched, Some(&Timespec::default()))
    })? {
        0 => Ok(()),
        _ => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}
