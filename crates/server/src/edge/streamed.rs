//! The body of a streamed answer, as its connection takes it.
//!
//! A failure is an error here, which resets the HTTP/2 stream or closes without a last chunk. But
//! nothing is asked for while its client does not read. So once the call is over, that client has only
//! a short time to take the rest, unless the call has succeeded and the client reads on.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hyper::body::Frame;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::timeout;
use torpor_model::Problem;
use torpor_model::stream::{PROGRESS_INTERVAL, Piece};

use super::activity::{Exchange, Stage};
use super::call::Download;
use super::connection::CLIENT_TIMEOUT;
use super::payload::{Keeper, Unwritten};
use super::transfer::Transfer;
use crate::driver::End;

const GRACE_AFTER_FAILURE: Duration = Duration::from_secs(1);
const REST_TIME_MAX: Duration = Duration::from_secs(15 * 60);

pub(super) struct Streamed {
    flow: Arc<Flow>,
    has_ended: bool,
}

/// It lasts until the last byte is written.
pub(super) struct Flow {
    download: Arc<Download>,
    exchange: Exchange,
    transfer: Arc<Transfer>,
    /// Its client has taken some bytes.
    pub moved: Arc<Notify>,
    _watch: JoinSet<Option<()>>,
}

impl Streamed {
    pub fn new(download: Arc<Download>, mut exchange: Exchange) -> Streamed {
        exchange.enter(Stage::Running);
        let transfer = Transfer::new(exchange.tenant.clone(), true, 0);
        let flow = Arc::new_cyclic(|flow: &Weak<Flow>| {
            let (mut _watch, end, flow) = (JoinSet::new(), download.end(), flow.clone());
            let moved = Arc::new(Notify::new());
            let (progress, reads) = (tell_progress(end.clone(), moved.clone()), moved.clone());
            _watch.spawn(async move {
                let has_succeeded = tokio::select! {
                    outcome = end.outcome() => outcome?,
                    never = progress => match never {},
                };
                match has_succeeded {
                    true => until_client_stops(&reads).await,
                    false => tokio::time::sleep(GRACE_AFTER_FAILURE).await,
                }
                loop {
                    let cut = |it: Arc<Flow>| {
                        it.exchange.activity().give_up(&it.transfer, tokio::time::Instant::now())
                    };
                    flow.upgrade().map(cut)?;
                    tokio::time::sleep(CLIENT_TIMEOUT).await;
                }
            });
            Flow { download, exchange, transfer, moved, _watch }
        });
        Streamed { flow, has_ended: false }
    }

    pub fn transfer(&self) -> Weak<Transfer> {
        Arc::downgrade(&self.flow.transfer)
    }

    pub fn poll_frame(
        &mut self,
        context: &Context,
    ) -> Poll<Option<Result<Frame<Unwritten>, Problem>>> {
        let read = ready!(self.flow.download.poll_read(context));
        let had_ended = std::mem::replace(&mut self.has_ended, !matches!(read, Ok(Piece::Data(_))));
        Poll::Ready(match read {
            Ok(Piece::Data(bytes)) => {
                Some(Ok(Frame::data(Unwritten { bytes, keeper: Keeper::Flow(self.flow.clone()) })))
            }
            Ok(Piece::End(_)) if had_ended => None,
            Ok(Piece::End(trailers)) => {
                self.flow.download.trailers(&trailers).map(|it| Ok(Frame::trailers(it)))
            }
            Err(problem) if had_ended => Some(Err(problem)),
            // What is not written yet would be dropped.
            Err(_) => {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
        })
    }
}

/// Its connection may hold half a megabyte of a stream that has succeeded.
async fn until_client_stops(moved: &Notify) {
    let reading = async { while timeout(CLIENT_TIMEOUT, moved.notified()).await.is_ok() {} };
    let _it_only_trickles = timeout(REST_TIME_MAX, reading).await;
}

/// Only a frame renews the call's timeout, and a slow client can read for longer than that before credit is due.
async fn tell_progress(end: Arc<End>, moved: Arc<Notify>) -> Infallible {
    loop {
        moved.notified().await;
        if end.reader(|it| it.has_unread()) {
            end.greet();
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_rest_of_a_stream_waits_for_a_client_that_reads_on_but_not_for_ever() {
        for (reads, expected_s) in [(0, 60), (5, 5 * 50 + 60), (100, 15 * 60)] {
            let (moved, began) = (Notify::new(), tokio::time::Instant::now());
            let read = async {
                for _ in 0..reads {
                    tokio::time::sleep(Duration::from_secs(50)).await;
                    moved.notify_one();
                }
                std::future::pending().await
            };
            tokio::select! {
                () = until_client_stops(&moved) => {}
                () = read => {}
            }
            assert_eq!(began.elapsed().as_secs(), expected_s);
        }
    }
}
