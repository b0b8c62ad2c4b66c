//! What the end of a server's input means for an upload that it has accepted, while [that end is held back](super::written).

use std::pin::pin;

use futures_util::FutureExt;
use http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use tokio::sync::watch;
use torpor_model::call::Response;
use torpor_model::host_call::NetworkFailure;

use crate::driver::End;

#[derive(Clone)]
pub(super) struct HalfClose<'a> {
    has_come: watch::Receiver<bool>,
    end: &'a End,
    /// The answer marks its own end. Otherwise it lasts until its server's input ends.
    is_framed: bool,
}

impl<'a> HalfClose<'a> {
    pub fn new(has_come: watch::Receiver<bool>, end: &'a End, head: &Response) -> HalfClose<'a> {
        let has = |name: http::HeaderName| head.headers.get(name.as_str()).is_some();
        HalfClose { has_come, end, is_framed: has(CONTENT_LENGTH) || has(TRANSFER_ENCODING) }
    }

    /// Waits for the `next` of the answer's body. An answer that is cut short fails at once, and so does its upload.
    pub async fn read<T>(&mut self, next: impl Future<Output = T>) -> Result<T, NetworkFailure> {
        match self.is_framed {
            true => self.unless_come(next).await.ok_or(NetworkFailure::ResponseIncomplete),
            false => Ok(self.await_upload(next).await),
        }
    }

    /// For `work` that ends only with the upload, once the server has no more to say. The guest's host is told of that.
    pub async fn await_upload<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        if let Some(done) = self.unless_come(&mut work).await {
            return done;
        }
        self.end.tell_of_half_close();
        work.await
    }

    /// Hyper has passed on all that came before the end, so the last look at `work` finds that.
    async fn unless_come<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        tokio::select! {
            biased;
            done = &mut work => Some(done),
            true = self.has_come.wait_for(|it| *it).map(|it| it.is_ok()) => work.now_or_never(),
        }
    }
}
