//! Pushes to one node that come close together travel and are synced together.
//!
//! Nothing waits for company: a batch is whatever gathered while the last ones were under way.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};
use torpor_packs::Record;

/// Beyond it, a push waits for a place.
const WAITING_MAX: usize = 1024;
/// One is sent while another is synced.
const UNDER_WAY_MAX: usize = 2;
/// A record of this size goes alone and at once, so that small ones do not wait for it.
const BATCH_BYTES: usize = 2 << 20;

type Waiting = (Record, oneshot::Sender<bool>);

/// Its task ends with its last clone.
#[derive(Clone)]
pub(super) struct Batches(mpsc::Sender<Waiting>);

impl Batches {
    /// `deliver` says whether all the records are durable.
    pub fn start<Done: Future<Output = bool> + Send + 'static>(
        runtime: &Handle,
        deliver: impl Fn(Vec<Record>) -> Done + Send + 'static,
    ) -> Batches {
        let (sender, mut waiting) = mpsc::channel::<Waiting>(WAITING_MAX);
        let places = Arc::new(Semaphore::new(UNDER_WAY_MAX));
        let launch = move |batch: Vec<Waiting>, place| {
            let (records, answers): (_, Vec<_>) = batch.into_iter().unzip();
            let delivery = deliver(records);
            tokio::spawn(async move {
                let durable = delivery.await;
                answers.into_iter().for_each(|answer| _ = answer.send(durable));
                drop(place);
            });
        };
        runtime.spawn(async move {
            while let Ok(place) = places.clone().acquire_owned().await
                && let Some(first) = waiting.recv().await
            {
                let (mut batch, mut bytes, mut next) = (Vec::new(), 0, Some(first));
                while let Some(push) = next {
                    match push.0.bytes().len() {
                        BATCH_BYTES.. => launch(vec![push], None),
                        size => {
                            bytes += size;
                            batch.push(push);
                        }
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
        let (answer, answered) = oneshot::channel();
        self.0.send((record, answer)).await.is_ok() && answered.await.unwrap_or(false)
    }
}
