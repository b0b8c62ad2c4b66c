//! Reading a request's body whole, within a size, a time and its tenant's share of the memory budget.
//!
//! Anybody can announce a large body. So memory is claimed as bytes come, but only while there is room for all that
//! was announced: otherwise many bodies would each hold a part, and none could end. A client with a token gets all
//! of it [beforehand](Body::await_room).
//! A call's body can be [lent](Body::lend) to an [`Upload`] instead.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use http::Version;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::task::JoinHandle;
use torpor_cell::now;
use torpor_fair::{Budget, Permit, Tenant};
use torpor_model::call::Headers;
use torpor_model::overload::Overload;
use torpor_model::stream::WHOLE_BYTES_MAX;
use torpor_model::{Code, Executed, Instant, Name, Problem, Size, Span};

use super::activity::{Exchange, Shared, Stage};
use super::arrival::ArrivalTime;
use super::backlog::claim_window;
use super::http2::spawn_unless_done;
use super::incoming::Incoming;
use super::transfer::Transfer;
use super::upload::{Unread, Upload};
use crate::budget::{no_room_for, tie};
use crate::driver::poll_gather;
use crate::responses::UNCOUNTED_BYTES_MAX;

const RESET_WAIT_MAX: Duration = Duration::from_millis(500);

pub(crate) struct Body {
    /// None while an upload has it, and once that has used it up.
    unread: Option<Unread>,
    upload: Option<JoinHandle<Result<Option<Unread>, Problem>>>,
    read: bool,
    /// Once it has been read whole.
    pub(super) trailers: Headers,
    exchange: Exchange,
    /// When its head arrived. Its time counts from then.
    pub(super) arrival: ArrivalTime,
}

impl Body {
    /// Begins a request, for which its connection holds `bytes`.
    pub(super) fn new(incoming: Incoming, activity: &Shared, bytes: usize) -> Body {
        let read = incoming.is_end_stream();
        let stage = if read { Stage::Running } else { Stage::Unattended };
        let (exchange, arrival) = activity.begin(stage, bytes);
        let unread = Some(Unread { start: Default::default(), rest: incoming });
        Body { unread, upload: None, read, trailers: Headers::default(), exchange, arrival }
    }

    pub(super) fn declared_length(&self) -> Option<u64> {
        self.unread.as_ref()?.rest.size_hint().exact()
    }

    /// Whether it is small, by its length or because all of it came with its head.
    pub(super) async fn travels_whole(&mut self) -> bool {
        if self.read || self.declared_length().is_some() {
            return self.declared_length() <= Some(WHOLE_BYTES_MAX as u64);
        }
        let Some(Unread { start: (start, end), rest }) = &mut self.unread else { return false };
        // Hyper needs a poll for a chunk, and another for the end.
        for _ in 0..3 {
            if let Poll::Ready(more) = poll_fn(|it| Poll::Ready(poll_gather(rest, it))).await {
                (*start, *end) = ([&start[..], &more.0].concat().into(), more.1);
            }
            if end.is_some() || start.len() > WHOLE_BYTES_MAX {
                break;
            }
            poll_again().await;
        }
        let is_whole = |trailers: &Headers| trailers.is_empty() && start.len() <= WHOLE_BYTES_MAX;
        end.as_ref().is_some_and(|end| end.as_ref().map_or(true, is_whole))
    }

    pub(super) fn lend(&mut self, upload: Upload) {
        self.exchange.enter(Stage::Running);
        self.upload = self.unread.take().map(|unread| tokio::spawn(upload.run(unread)));
    }

    /// For when the upload's end is closed.
    pub(super) async fn take_back(&mut self) -> Result<(), Problem> {
        if let Some(upload) = self.upload.take() {
            self.unread = upload.await.expect("a panic ends the process")?;
            self.read = self.unread.is_none();
        }
        Ok(())
    }

    /// Over HTTP/2, waits until `h2` has had all that came with a request that lay unread. If its
    /// client has given it up, the reset is there, and this future is dropped.
    pub(super) async fn await_reset(
        &mut self,
        version: Version,
        by: Instant,
        budget: &Budget,
    ) -> Result<(), Problem> {
        let Some(read) = self.arrival.read_late.filter(|_| version == Version::HTTP_2) else {
            return Ok(());
        };
        let _unread = self.set_aside(version, self.exchange.tenant.clone(), budget)?;
        let passed = poll_fn(|context| self.exchange.activity().poll_passed(read, context));
        let waited = Box::pin(tokio::time::timeout((by - now()).min(RESET_WAIT_MAX), passed)).await;
        waited.map_err(|_| Overload::Unread.into())
    }

    /// For a wait in which nobody reads it. What `h2` buffers meanwhile counts as the tenant's, so that
    /// its HTTP/2 connection is read on.
    pub(super) fn set_aside(
        &mut self,
        version: Version,
        tenant: Tenant,
        budget: &Budget,
    ) -> Result<Option<Permit>, Problem> {
        if self.read || version != Version::HTTP_2 {
            return Ok(None);
        }
        let permit = claim_window(self.declared_length(), tenant, budget)?;
        self.exchange.enter(Stage::Running);
        Ok(Some(permit))
    }

    /// Its body and its answer take that tenant's memory.
    pub(super) fn count_for(&mut self, tenant: &Name) {
        self.exchange.tenant = Some(tenant.clone());
    }

    pub(super) fn tenant(&self) -> Tenant {
        self.exchange.tenant.clone()
    }

    pub(super) fn is_read(&self) -> bool {
        self.read
    }

    /// Over HTTP/2 it [discards](Unread::discard) the rest for a while.
    pub(super) fn end(self, version: Version) -> Exchange {
        let Body { mut unread, upload, read, exchange, .. } = self;
        if !read && version != Version::HTTP_2 {
            exchange.activity().is_draining = upload.is_none();
        } else if !read {
            unread.iter_mut().for_each(|it| it.rest.withdraw_invitation());
            let lingering = exchange.linger();
            let discard_from = exchange.activity().discard_from.take();
            spawn_unless_done(Box::pin(async move {
                let mut _counted = Some(lingering);
                if let Some(upload) = upload {
                    _counted = None;
                    unread = upload.await.expect("a panic ends the process").ok()?;
                }
                let unread = unread?;
                if let Some(from) = discard_from {
                    tokio::time::sleep_until(from).await;
                }
                unread.discard().await;
                Some(())
            }));
        }
        exchange
    }

    /// Waits for the `room` in which it will be read. Over HTTP/2 an unread body would hold up its connection's
    /// other streams, so there the room must be free at once.
    pub(super) async fn await_room(
        &mut self,
        wait_max: Duration,
        room: impl Future<Output = ()>,
    ) -> Result<(), Problem> {
        let wait_max = if self.exchange.activity().is_http2 { Duration::ZERO } else { wait_max };
        self.exchange.enter(Stage::Running);
        tokio::time::timeout(wait_max, room).await.map_err(|_| no_room_for("bodies"))
    }

    /// The bytes fill `claim`, which grows if need be. They hold it for as long as they live.
    pub(super) async fn read(
        &mut self,
        bytes_max: usize,
        time_max: Duration,
        claim: Permit,
    ) -> Result<Bytes, Problem> {
        self.read_with(bytes_max, time_max, Some((claim, 0)), |_| Ok(())).await
    }

    pub(super) fn is_small(&self) -> bool {
        self.declared_length().is_some_and(|it| it <= UNCOUNTED_BYTES_MAX as u64)
    }

    /// Only a small body may do without a claim, which comes with the bytes of it that are for the head.
    /// `waits` is called whenever the client owes more.
    pub(super) async fn read_with(
        &mut self,
        bytes_max: usize,
        time_max: Duration,
        claim: Option<(Permit, usize)>,
        mut waits: impl FnMut(&Arc<Transfer>) -> Result<(), Problem>,
    ) -> Result<Bytes, Problem> {
        if self.read {
            return Ok(held(Vec::new(), claim));
        }
        let late = |_| {
            let detail = format!("the body was not complete after {}", Span(time_max));
            Problem { executed: Executed::No, ..Code::DeadlineExceeded.because(detail) }
        };
        let Body { unread, read, trailers, exchange, arrival, .. } = self;
        let incoming = unread.as_mut().expect("it is not read");
        let claimed = claim.as_ref().map_or(0, |it| it.0.units()).into();
        let counts = Counts { claimed, fresh: 0.into() };
        let mut collect = pin!(async {
            collect(incoming, trailers, bytes_max, claim, &counts).await.inspect(|_| *read = true)
        });
        exchange.enter(Stage::Running);
        // Most bodies came with their heads, and are not worth a timer. Hyper may need a poll more.
        for _ in 0..2 {
            if let Poll::Ready(body) = poll_fn(|cx| Poll::Ready(collect.as_mut().poll(cx))).await {
                return body;
            }
            poll_again().await;
        }
        exchange.enter(Stage::Uploading);
        exchange.begin_transfer(false, 0);
        let mut was_polled = false;
        let collect = poll_fn(|context| {
            let transfer = exchange.transfer().expect("it has begun");
            if transfer.poll_cut(context).is_ready() {
                return Poll::Ready(Err(no_room_for("bodies")));
            }
            // Only more of the body wakes it, and its deadline.
            if std::mem::replace(&mut was_polled, true) {
                exchange.note_progress(counts.fresh.swap(0, Relaxed));
            }
            let polled = collect.as_mut().poll(context);
            transfer.progress().bytes = counts.claimed.load(Relaxed);
            if polled.is_pending() {
                waits(transfer)?;
            }
            polled
        });
        let body = tokio::time::timeout(
            arrival.earliest + arrival.uncertainty + time_max - now(),
            collect,
        )
        .await;
        exchange.enter(Stage::Running);
        body.map_err(late)?
    }
}

/// Bytes of a body that is being collected.
struct Counts {
    claimed: AtomicUsize,
    /// Those that have come since its progress was last noted.
    fresh: AtomicUsize,
}

async fn collect(
    Unread { start, rest: incoming }: &mut Unread,
    trailers: &mut Headers,
    bytes_max: usize,
    mut claim: Option<(Permit, usize)>,
    counts: &Counts,
) -> Result<Bytes, Problem> {
    let too_large = || {
        let limit = Size(bytes_max as u64);
        Code::BodyTooLarge.because(format!("the body is over the limit of {limit}"))
    };
    if incoming.size_hint().lower() > bytes_max as u64 {
        return Err(too_large());
    }
    let declared = incoming.size_hint().exact().map(|rest| start.0.len() + rest as usize);
    let mut bytes = Vec::new();
    let (mut start, end) = std::mem::take(start);
    let has_ended = end.transpose()?.map(|it| *trailers = it).is_some();
    loop {
        let data = match std::mem::take(&mut start) {
            start if !start.is_empty() => start,
            _ if has_ended => break,
            _ => match incoming.frame().await {
                Some(frame) => {
                    let frame = frame?;
                    *trailers =
                        frame.trailers_ref().map(super::headers::flatten).unwrap_or_default();
                    frame.into_data().unwrap_or_default()
                }
                None => break,
            },
        };
        let length = bytes.len() + data.len();
        if length > bytes_max {
            return Err(too_large());
        }
        if length > bytes.capacity() {
            let capacity = (2 * bytes.capacity()).min(declared.unwrap_or(bytes_max)).max(length);
            if let Some((permit, head_bytes)) = &mut claim {
                let whole = declared.unwrap_or(0).max(capacity);
                if !permit.try_grow_toward(*head_bytes + capacity, *head_bytes + whole) {
                    return Err(no_room_for("bodies"));
                }
                counts.claimed.store(permit.units(), Relaxed);
            }
            bytes.reserve_exact(capacity - bytes.len());
        }
        bytes.extend_from_slice(&data);
        counts.fresh.fetch_add(data.len(), Relaxed);
    }
    Ok(held(bytes, claim))
}

fn held(bytes: Vec<u8>, claim: Option<(Permit, usize)>) -> Bytes {
    match claim {
        Some((claim, _)) => tie(bytes, claim),
        None => bytes.into(),
    }
}

/// Unlike Tokio's yield, it does not wait for a look at every socket.
async fn poll_again() {
    let mut has_yielded = false;
    poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await
}
