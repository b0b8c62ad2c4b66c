//! A request's body that follows its call, for as long as its guest gives credit.
//!
//! Nothing is sent before the first credit. So if the service turns out not to stream, the body can still be read whole.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use http_body_util::BodyExt;
use tokio::sync::watch;
use torpor_fair::Budget;
use torpor_model::stream::Writer;
use torpor_model::{Name, Problem};

use super::backlog::Backlog;
use super::incoming::Incoming;
use super::linger::LINGER_MAX;
use crate::driver::{End, Gathered, poll_gather};

/// What is left of a request's body.
pub(super) struct Unread {
    /// Taken from its connection already.
    pub start: Gathered<Problem>,
    pub rest: Incoming,
}

impl Unread {
    /// For HTTP/2. Dropping it would reset the stream, and some clients then throw away the answer.
    pub async fn discard(self) {
        let Unread { start, mut rest } = self;
        drop(start);
        let discard = async { while let Some(Ok(_)) = rest.frame().await {} };
        let _it_goes_on = tokio::time::timeout(LINGER_MAX, discard).await;
    }

    async fn ask(&mut self) {
        if matches!(&self.start, (bytes, None) if bytes.is_empty())
            && let Poll::Ready(start) =
                poll_fn(|it| Poll::Ready(poll_gather(&mut self.rest, it))).await
        {
            self.start = start;
        }
    }
}

pub(super) struct Upload {
    pub end: Arc<End>,
    pub tenant: Name,
    pub budget: Budget,
    /// Over HTTP/1 the socket holds that.
    pub backlog: Option<Backlog>,
    /// For a client that waits for `100 Continue`.
    pub invited: Option<watch::Receiver<()>>,
}

/// `100 Continue` is sent when a body is first polled, but no longer after the answer's head.
pub(super) struct Invitation(pub watch::Sender<()>);

impl Invitation {
    /// Returns once the upload has asked for its body.
    pub async fn give(self) {
        self.0.send_replace(());
        self.0.closed().await;
    }
}

impl Upload {
    /// Returns what is left once the end is closed, or None if it has all been read.
    pub async fn run(mut self, mut unread: Unread) -> Result<Option<Unread>, Problem> {
        if let Some(mut invited) = self.invited.take() {
            tokio::select! {
                _ = self.end.writer_is(Writer::has_credit) => {}
                Ok(()) = invited.changed() => unread.ask().await,
            }
        }
        let left = match self.send(&mut unread).await {
            Ok(sent) => Ok(sent.is_none().then_some(unread)),
            Err(problem) => {
                self.end.finish(Err(problem.clone()));
                if self.backlog.take().is_some() {
                    tokio::spawn(unread.discard());
                }
                Err(problem)
            }
        };
        // The last piece may still lack credit, and nobody else would send it when that comes.
        self.end.writer_is(|it| it.unsent_end().is_none()).await;
        left
    }

    async fn send(&mut self, unread: &mut Unread) -> Result<Option<()>, Problem> {
        while let Some(credit) = self.credit(unread).await? {
            let (Upload { end: to, tenant, budget, backlog, .. }, Unread { start, rest }) =
                (&mut *self, &mut *unread);
            let write = async {
                if matches!(start, (bytes, None) if bytes.is_empty()) {
                    *start = match backlog {
                        Some(backlog) => backlog.gather(rest).await,
                        None => poll_fn(|it| poll_gather(rest, it)).await,
                    };
                }
                let (bytes, end) = &mut *start;
                to.write_piece((bytes, credit), tenant, budget).await;
                end.take_if(|_| bytes.is_empty())
            };
            tokio::select! {
                biased;
                end = write => if let Some(trailers) = end.transpose()? {
                    to.finish(Ok(trailers));
                    return Ok(Some(()));
                },
                _closed = to.writer_is(|_| false) => break,
            }
        }
        Ok(None)
    }

    async fn credit(&mut self, unread: &mut Unread) -> Result<Option<usize>, Problem> {
        let Some(backlog) = &mut self.backlog else { return Ok(self.end.credit().await) };
        tokio::select! {
            biased;
            credit = self.end.credit() => Ok(credit),
            problem = backlog.hold(unread) => Err(problem),
        }
    }
}
