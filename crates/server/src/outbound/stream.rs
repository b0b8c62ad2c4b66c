//! The bodies of an outbound request, and how the two directions of a request or a connection end.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use hyper::body::{Body, Frame, Incoming};
use tokio::sync::watch;
use tokio::time::Instant as Deadline;
use torpor_cell::now;
use torpor_fair::{Budget, Limit, Permit};
use torpor_http::reply;
use torpor_model::Name;
use torpor_model::call::Headers;
use torpor_model::host_call::{HostFailure, NetworkFailure};
use torpor_model::stream::{Piece, Writer};

use super::client::{after, by};
use super::half_close::HalfClose;
use crate::driver::{End, poll_gather};

/// An error here makes hyper close the connection, so a server never takes a cut upload for a whole one.
pub(super) struct Upload {
    /// None once hyper has all of it.
    rest: Option<Rest>,
    /// The [flag](super::written::Written::has_ended) of the connection that takes it.
    pub has_ended: Option<Arc<AtomicBool>>,
    /// It changes as the body moves.
    pub progress: watch::Sender<()>,
}

enum Rest {
    /// With its trailers.
    Whole(Bytes, Option<HeaderMap>),
    /// With what is missing of a declared length. Hyper asks for nothing after that.
    Stream(Arc<End>, Permit, Option<u64>),
}

impl Upload {
    pub fn whole(body: Bytes, trailers: Option<HeaderMap>) -> Upload {
        Upload::of((!body.is_empty() || trailers.is_some()).then_some(Rest::Whole(body, trailers)))
    }

    pub fn streamed(end: Arc<End>, permit: Permit, declared: Option<u64>) -> Upload {
        Upload::of((declared != Some(0)).then_some(Rest::Stream(end, permit, declared)))
    }

    fn of(rest: Option<Rest>) -> Upload {
        Upload { rest, has_ended: None, progress: Default::default() }
    }
}

impl Body for Upload {
    type Data = Bytes;
    type Error = &'static str;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let (frame, is_last) = match &mut self.rest {
            None => (None, true),
            Some(Rest::Whole(bytes, trailers)) if bytes.is_empty() => {
                (trailers.take().map(Frame::trailers), true)
            }
            Some(Rest::Whole(bytes, trailers)) => {
                (Some(Frame::data(std::mem::take(bytes))), trailers.is_none())
            }
            Some(Rest::Stream(end, permit, missing_bytes)) => {
                let reserve = |bytes| permit.try_grow_to(bytes, Limit::Spare);
                let read = ready!(end.poll_reader(context, |it| it.read(now(), reserve)));
                match read.and_then(Result::ok).ok_or("the guest's body is cut short")? {
                    Piece::Data(bytes) => {
                        *missing_bytes = missing_bytes.map(|it| it - bytes.len() as u64);
                        (Some(Frame::data(bytes)), *missing_bytes == Some(0))
                    }
                    Piece::End(trailers) => (reply::trailers(&trailers).map(Frame::trailers), true),
                }
            }
        };
        self.rest.take_if(|_| is_last);
        self.progress.send_replace(());
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_none()
    }
}

/// Hyper drops a body as it buffers the end of its request, also an empty one that it never polls.
impl Drop for Upload {
    fn drop(&mut self) {
        if let (None, Some(has_ended)) = (&self.rest, &self.has_ended) {
            has_ended.store(true, Relaxed);
        }
    }
}

/// What the end of a download has to do with its upload.
pub(super) enum Coupling<'a> {
    Apart,
    AwaitsUpload(HalfClose<'a>),
    EndsUpload,
}

/// Runs both directions, and gives the guest the end of the download unless the upload has failed before.
///
/// Linux reports a reset once. If a write has taken that report, the read finds what looks like a clean end.
pub(super) async fn both_ways<E>(
    end: &End,
    upload: impl Future<Output = Result<(), E>>,
    download: impl Future<Output = Result<Headers, E>>,
    coupling: Coupling<'_>,
) -> Result<(), E> {
    let (mut upload, mut download) = (pin!(upload), pin!(download));
    let uploaded = tokio::select! {
        biased;
        uploaded = &mut upload => if matches!(coupling, Coupling::EndsUpload) { Ok(()) } else { uploaded },
        trailers = &mut download => {
            let trailers = trailers?;
            if let Coupling::AwaitsUpload(mut half_close) = coupling {
                return half_close.await_upload(upload).await.map(|()| end.finish(Ok(trailers)));
            }
            end.finish(Ok(trailers));
            return if matches!(coupling, Coupling::Apart) { upload.await } else { Ok(()) };
        }
    };
    // A server often says why it hangs up. But a guest that only writes must hear of the failure too.
    tokio::select! {
        biased;
        trailers = download => uploaded.and(trailers).map(|it| end.finish(Ok(it))),
        _ = end.writer_is(|it| !it.has_credit()), if uploaded.is_err() => uploaded,
    }
}

pub(super) struct Download<'a> {
    pub end: &'a End,
    pub tenant: &'a Name,
    pub budget: &'a Budget,
    pub first_byte_by: Option<Deadline>,
    pub pause_max: Option<Duration>,
    pub half_close: HalfClose<'a>,
}

impl Download<'_> {
    /// Reads from the server only what the guest has given credit for. Returns the trailers.
    pub async fn run(mut self, mut body: Incoming) -> Result<Headers, HostFailure> {
        loop {
            self.end.writer_is(Writer::has_credit).await;
            let limit = self.first_byte_by.take().or_else(|| after(self.pause_max));
            let gathered = self.half_close.read(poll_fn(|context| poll_gather(&mut body, context)));
            let (bytes, end) = by(limit, NetworkFailure::ResponseTimeout, gathered).await??;
            self.end.write(bytes, self.tenant, self.budget).await;
            if let Some(end) = end {
                self.end.writer_is(|it| it.unsent_bytes() == 0).await;
                return end.map_err(|error| NetworkFailure::ResponseIncomplete.because(&error));
            }
        }
    }
}
