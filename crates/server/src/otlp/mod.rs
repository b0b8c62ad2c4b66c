//! Export of call records as spans, and of guests' lines as logs, by OTLP over HTTP.
//!
//! Nobody waits for it. What finds no room in its tenant's share, or is not taken in time, is dropped and counted.

mod encode;
mod paths;
mod receiver;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;
use torpor_cell::{Heap, now};
use torpor_core::telemetry::calls::{Batch, Record};
use torpor_fair::{Budget, Permit};
use torpor_model::logs::CallOutput;
use torpor_model::{Instant, Name, ServiceId};

use self::encode::Signal;
pub(crate) use self::paths::Paths;
pub use self::receiver::OtlpConfig;
use self::receiver::Receiver;
use crate::log::Throttle;
use crate::metrics::{Level, Reading};

/// Of the items in one request. That is about a thousand spans.
const REQUEST_BYTES: usize = 256 << 10;
/// How long a request that is not full waits for more.
const LINGER: Duration = Duration::from_millis(200);
/// So a deleted tenant's records and lines last no longer either.
const AGE_MAX: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(8);
const DRAIN_TIME_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Exporter {
    spans: Queue<(ServiceId, Record)>,
    logs: Queue<CallOutput>,
    quick_span_bytes: Budget,
    /// Of slow and failed calls, which quick ones must not crowd out.
    notable_span_bytes: Budget,
    log_bytes: Budget,
}

/// Its items' permits bound it.
struct Queue<T> {
    sender: UnboundedSender<Queued<T>>,
    counts: Arc<Counts>,
}

struct Queued<T> {
    item: T,
    since: Instant,
    permit: Permit,
}

/// Of spans, or of lines.
#[derive(Default)]
struct Counts {
    sent: AtomicU64,
    lost: AtomicU64,
}

impl Exporter {
    /// Its thread lasts as long as the process, which thus never waits for a receiver's name to resolve.
    pub fn start(
        config: &OtlpConfig,
        node: &Name,
        bytes: usize,
        mut paths: Paths,
    ) -> anyhow::Result<Exporter> {
        let (receiver, node) = (Receiver::new(config)?, node.clone());
        let ((spans, span_items), (logs, log_items)) = (Queue::new(), Queue::new());
        let counts = (spans.counts.clone(), logs.counts.clone());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("otlp".into()).spawn(move || {
            Heap::enable_thread_cache();
            runtime.block_on(futures_util::future::join(
                export(
                    span_items,
                    async |items| paths.hide(items).await,
                    &counts.0,
                    &receiver,
                    &node,
                ),
                export(log_items, async |_| (), &counts.1, &receiver, &node),
            ));
        })?;
        Ok(Exporter {
            spans,
            logs,
            quick_span_bytes: Budget::new(bytes / 2),
            notable_span_bytes: Budget::new(bytes / 4),
            log_bytes: Budget::new(bytes / 4),
        })
    }

    pub fn add_calls(&self, batch: &Batch) {
        self.spans.counts.lost.fetch_add(batch.unrecorded(), Relaxed);
        for (service, record) in batch.records() {
            let room = match record.is_notable() {
                true => &self.notable_span_bytes,
                false => &self.quick_span_bytes,
            };
            self.spans.offer((service.clone(), record.clone()), room);
        }
    }

    pub fn add_output(&self, output: CallOutput) {
        self.logs.offer(output, &self.log_bytes);
    }

    /// Waits briefly for what is queued to be sent.
    pub fn drain(&self) {
        let give_up = now() + DRAIN_TIME_MAX;
        while self.levels().iter().any(|it| it.depth > 0) && now() < give_up {
            std::thread::sleep(LINGER / 10);
        }
    }

    pub fn levels(&self) -> [Level; 3] {
        [
            Level::of("otlp_quick_span_bytes", &self.quick_span_bytes),
            Level::of("otlp_notable_span_bytes", &self.notable_span_bytes),
            Level::of("otlp_log_bytes", &self.log_bytes),
        ]
    }

    pub fn readings(&self) -> [Reading; 4] {
        let (spans, lines) = (&self.spans.counts, &self.logs.counts);
        [
            ("otlp_spans_sent", "Spans that the receiver took", spans.sent.load(Relaxed)),
            ("otlp_spans_lost", "Spans that were dropped", spans.lost.load(Relaxed)),
            ("otlp_lines_sent", "Guests' lines that the receiver took", lines.sent.load(Relaxed)),
            ("otlp_lines_lost", "Guests' lines that were dropped", lines.lost.load(Relaxed)),
        ]
    }
}

impl<T: Signal> Queue<T> {
    fn new() -> (Queue<T>, UnboundedReceiver<Queued<T>>) {
        let (sender, items) = unbounded_channel();
        (Queue { sender, counts: Arc::default() }, items)
    }

    fn offer(&self, item: T, room: &Budget) {
        let bytes = size_of::<Queued<T>>() + item.heap_bytes();
        let tenant = item.service_exists().then(|| item.service().tenant.clone());
        match room.try_acquire(tenant, bytes) {
            Some(permit) => _ = self.sender.send(Queued { item, since: now(), permit }),
            None => _ = self.counts.lost.fetch_add(item.count(), Relaxed),
        }
    }
}

/// Has one request under way at a time, and the oldest items go first.
async fn export<T: Signal>(
    mut queue: UnboundedReceiver<Queued<T>>,
    mut prepare: impl AsyncFnMut(&mut [Queued<T>]),
    counts: &Counts,
    receiver: &Receiver,
    node: &Name,
) {
    let mut is_behind = false;
    while let Some(first) = queue.recv().await {
        if !is_behind {
            sleep(first.since + LINGER - now()).await;
        }
        let (mut bytes, mut items) = (first.permit.units(), vec![first]);
        while bytes < REQUEST_BYTES
            && let Ok(next) = queue.try_recv()
        {
            bytes += next.permit.units();
            items.push(next);
        }
        prepare(&mut items).await;
        is_behind = !queue.is_empty();
        deliver(items, counts, receiver, node).await;
    }
}

async fn deliver<T: Signal>(
    mut items: Vec<Queued<T>>,
    counts: &Counts,
    receiver: &Receiver,
    node: &Name,
) {
    let count = |items: &[Queued<T>]| items.iter().map(|it| it.item.count()).sum::<u64>();
    let (all, mut taken, mut pause) = (count(&items), 0, FIRST_PAUSE);
    loop {
        items.retain(|it| now() - it.since < AGE_MAX);
        let Some(last) = items.last() else { break };
        let body = encode::request(items.iter().map(|it| (&it.item, it.since)), node);
        let failure = match receiver.post(T::PATH, body).await {
            Ok(answer) => {
                taken = count(&items);
                if let Some((rejected @ 1.., reason)) = T::rejected(&answer) {
                    warn(&format!(
                        "the receiver rejects {rejected} items at {}: {reason:.200}",
                        T::PATH
                    ));
                    taken = taken.saturating_sub(rejected as u64);
                }
                break;
            }
            Err(failure) => failure,
        };
        warn(&failure.cause);
        let Some(asked) = failure.again_after else { break };
        let jittered = pause.mul_f64(0.5 + fastrand::f64() / 2.0);
        sleep(jittered.max(asked).min(last.since + AGE_MAX - now())).await;
        pause = PAUSE_MAX.min(pause * 2);
    }
    counts.sent.fetch_add(taken, Relaxed);
    counts.lost.fetch_add(all - taken, Relaxed);
}

fn warn(cause: &str) {
    static FAILURES: Throttle = Throttle::new();
    if FAILURES.passes() {
        tracing::warn!(event = "ExportFailed", cause, "cannot export by OTLP");
    }
}
