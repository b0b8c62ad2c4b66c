//! Pushes to one node that come close together travel and are synced together.
//!
//! Nothing waits for company: a batch is whatever gathered while the last ones were under way.

use std::sync::{Arc, Weak};

use futures_util::future::join_all;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use torpor_packs::Record;

/// Beyond it, a push waits for a place.
const WAITING_MAX: usize = 1024;
/// One is sent while another is synced.
const UNDER_WAY_MAX: usize = 2;
/// A record of this size goes alone and at once, so that small ones do not wait for it.
const BATCH_BYTES: usize = 2 << 20;

/// Only the push holds its record, so one that is dropped leaves nothing behind.
type Waiting = (Weak<Record>, oneshot::Sender<bool>);

/// Its task ends with its last clone.
#[derive(Clone)]
pub(super) struct Batches(mpsc::Sender<Waiting>);

impl Batches {
    /// `deliver` says whether all the records are durable. It is dropped once no push waits for it.
    pub fn start<Done: Future<Output = bool> + Send + 'static>(
        runtime: &Handle,
        deliver: impl Fn(Vec<Record>) -> Done + Send + 'static,
    ) -> Batches {
        let (sender, mut waiting) = mpsc::channel::<Waiting>(WAITING_MAX);
        let places = Arc::new(Semaphore::new(UNDER_WAY_MAX));
        let launch = move |batch: Vec<(Record, oneshot::Sender<bool>)>, place| {
            let (records, mut answers): (_, Vec<_>) = batch.into_iter().unzip();
            let delivery = deliver(records);
            tokio::spawn(async move {
                let durable = tokio::select! {
                    durable = delivery => durable,
                    _ = join_all(answers.iter_mut().map(|answer| answer.closed())) => false,
                };
                answers.into_iter().for_each(|answer| _ = answer.send(durable));
                drop(place);
            });
        };
        runtime.spawn(async move {
            while let Ok(place) = places.clone().acquire_owned().await
                && let Some(first) = waiting.recv().await
            {
                let (mut batch, mut bytes, mut next) = (Vec::new(), 0, Some(first));
                while let Some((record, answer)) = next {
                    match record.upgrade().map(Arc::unwrap_or_clone) {
                        Some(it) if it.bytes().len() >= BATCH_BYTES => {
                            launch(vec![(it, answer)], None)
                        }
                        Some(record) => {
                            bytes += record.bytes().len();
                            batch.push((record, answer));
                        }
                        None => {}
                    }
                    next = (bytes < BATCH_BYTES).then(|| waiting.try_recv().ok()).flatten();
                }
                if !batch.is_empty() {
                    launch(batch, Some(place));
                }
            }
        });
        Batches(sender)
    }

    pub async fn push(&self, record: Record) -> bool {
        let (record, (answer, answered)) = (Arc::new(record), oneshot::channel());
        let is_sent = self.0.send((Arc::downgrade(&record), answer)).await.is_ok();
        is_sent && answered.await.unwrap_or(false)
    }
}
