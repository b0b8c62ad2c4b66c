//! An HTTP/2 connection on the crate `h2`, and the task of each of its streams.
//!
//! A stream's task lasts until its answer is written. If it ends earlier, `h2` resets the stream.

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{SystemTime, UNIX_EPOCH};

use h2::server::{Builder, SendResponse};
use h2::{Reason, RecvStream, SendStream};
use http::header::{CONTENT_LENGTH, DATE, EXPECT};
use http::{HeaderValue, Request, Response, StatusCode};
use hyper::body::Body;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;

use super::incoming::Incoming;
use super::payload::{Keeper, Payload, Unwritten};
use super::screen::HEADER_LIST_BYTES_MAX;
use super::transfer::Transfer;

pub(super) const STREAMS_MAX: u32 = 4096;
/// What a client can send of one body that nobody reads. So many of those stop a connection's uploads.
pub(super) const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const STALLED_UPLOADS_MAX: u32 = 16;
/// With so much of an answer unwritten, no more of it is taken.
const UNWRITTEN_BYTES_MAX: usize = 400 << 10;

/// `must_leave` is asked in each poll, and begins a graceful end. `respond` is called within that poll too.
pub(super) async fn serve<F: Future<Output = Response<Payload>> + Send + 'static>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    must_leave: impl Fn() -> bool,
    respond: impl Fn(Request<Incoming>) -> F,
) {
    let handshake = Builder::new()
        .max_header_list_size(HEADER_LIST_BYTES_MAX as u32)
        .max_concurrent_streams(STREAMS_MAX)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(STALLED_UPLOADS_MAX * STREAM_WINDOW_BYTES)
        .max_send_buffer_size(UNWRITTEN_BYTES_MAX)
        // That count never falls, so a proxy would reach any limit. `Activity` counts their memory.
        .max_local_error_reset_streams(None)
        // A proxy whose own clients leave cancels many streams at once.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        .handshake(socket);
    let Ok(mut connection) = handshake.await else { return };
    poll_fn(|context| {
        if must_leave() {
            connection.graceful_shutdown();
        }
        while let Some(Ok((request, reply))) = std::task::ready!(connection.poll_accept(context)) {
            let (request, invited) = take(request);
            spawn_unless_done(Box::pin(run(respond(request), reply, invited)));
        }
        Poll::Ready(())
    })
    .await
}

/// Starts `work` within its connection's task, so that a refusal needs no task of its own.
pub(super) fn spawn_unless_done(mut work: impl Future<Output: Send> + Send + Unpin + 'static) {
    // The connection's budget is for its socket.
    let first_poll = pin!(tokio::task::coop::unconstrained(&mut work));
    if first_poll.poll(&mut Context::from_waker(Waker::noop())).is_pending() {
        tokio::spawn(work);
    }
}

/// For a client that waits for `100 Continue`, it also returns what ends once that is due.
fn take(request: Request<RecvStream>) -> (Request<Incoming>, Option<oneshot::Receiver<()>>) {
    let (head, stream) = request.into_parts();
    let expectation = head.headers.get(EXPECT).filter(|_| !stream.is_end_stream());
    let waits = expectation.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"));
    let (invitation, invited) = waits.then(oneshot::channel).unzip();
    let body = Incoming::of_http2(stream, &head.headers, invitation);
    (Request::from_parts(head, body), invited)
}

fn run(
    answer: impl Future<Output = Response<Payload>> + Send,
    mut reply: SendResponse<Unwritten>,
    mut invited: Option<oneshot::Receiver<()>>,
) -> impl Future<Output = Option<()>> + Send {
    let mut answer = Box::pin(answer);
    async move {
        let answered = poll_fn(|context| {
            let answered = answer.as_mut().poll(context);
            if let Some(asked) = invited.as_mut().map(|it| Pin::new(it).poll(context))
                && let Poll::Ready(asked) = asked
            {
                invited = None;
                asked.into_iter().for_each(|()| invite(&mut reply));
            }
            match answered {
                Poll::Ready(answer) => Poll::Ready(Some(answer)),
                Poll::Pending => reply.poll_reset(context).map(|_| None),
            }
        });
        let (mut head, mut body) = answered.await?.into_parts();
        drop(answer);
        head.headers.entry(DATE).or_insert_with(date);
        if let Some(length) = body.size_hint().exact().filter(|_| !body.is_end_stream()) {
            head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
        }
        let head = Response::from_parts(head, ());
        let Ok(stream) = reply.send_response(head, body.is_end_stream()) else {
            reply.send_reset(Reason::INTERNAL_ERROR);
            return None;
        };
        if body.is_end_stream() {
            return Some(());
        }
        if let Some(held) = body.held.take() {
            Box::pin(held.0.serve_http2(stream, held.1)).await;
            return Some(());
        }
        let transfer = body.transfer();
        tokio::select! {
            biased;
            written = write(body, stream) => written,
            () = cut(transfer) => None,
        }
    }
}

fn invite(reply: &mut SendResponse<Unwritten>) {
    let mut interim = Response::new(());
    *interim.status_mut() = StatusCode::CONTINUE;
    let _it_may_be_reset = reply.send_informational(interim);
}

async fn cut(transfer: Option<Weak<Transfer>>) {
    let Some(transfer) = transfer else { return pending().await };
    let poll = |it: Arc<Transfer>, context: &mut Context| it.poll_cut(context);
    poll_fn(|context| transfer.upgrade().map_or(Poll::Pending, |it| poll(it, context))).await
}

/// None if the stream was reset.
async fn write(mut body: Payload, mut stream: SendStream<Unwritten>) -> Option<()> {
    loop {
        let next = poll_fn(|context| match stream.poll_reset(context) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => Pin::new(&mut body).poll_frame(context).map(Some),
        });
        let data = match next.await?.map(|it| it.map(|frame| frame.into_data())) {
            Some(Ok(Ok(data))) => data,
            Some(Ok(Err(last))) => return stream.send_trailers(last.into_trailers().ok()?).ok(),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return None;
            }
            None => {
                let nothing = Unwritten { bytes: Default::default(), keeper: Keeper::Nobody };
                return stream.send_data(nothing, true).ok();
            }
        };
        // Only now, as an idle stream would keep that byte of the connection's window from the others.
        stream.reserve_capacity(1);
        while stream.capacity() == 0 && !data.bytes.is_empty() {
            poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
        }
        stream.send_data(data, body.is_end_stream()).ok()?;
        if body.is_end_stream() {
            return Some(());
        }
    }
}

fn date() -> HeaderValue {
    thread_local!(static LAST: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) });
    let now = SystemTime::now();
    let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let render = || (second, httpdate::fmt_http_date(now).try_into().expect("it is ASCII"));
    LAST.with_borrow_mut(|last| {
        last.take_if(|(rendered, _)| *rendered != second);
        last.get_or_insert_with(render).1.clone()
    })
}
