//! The bounded queues into the core's thread.
//!
//! Each source has its own queue, and each turn takes a bounded batch from every one, so calls can
//! starve nothing. When a queue is full, clients are refused, and all other senders wait.

use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::task::coop::unconstrained;
use torpor_cell::HostEvent;
use torpor_core::config::Bounds;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::event::{Event, FencedReply, RequestId};
use torpor_core::wire::{ENVELOPE_BYTES_MAX, Lane};
use torpor_model::api::NodeStatus;
use torpor_model::call::Call;
use torpor_model::{Instant, Name, Problem};

use super::lines::Lines;
use crate::budget::{Budget, Claim};
use crate::code::Bundle;
use crate::metrics::Level;
use crate::responses::Place;
use crate::shares::{self, Shares};

/// From one source in one turn.
const BATCH_INPUTS_MAX: usize = 256;
/// From one lane in one turn, as an envelope may hold thousands. More than of new calls, because a
/// call that is under way has cost something already.
const BATCH_MESSAGES_MAX: usize = 4 * BATCH_INPUTS_MAX;
/// Some tens of milliseconds of the core's work. A longer queue would hide overload.
const QUEUE_INPUTS_MAX: usize = 8192;
const LANE_BYTES_MAX: usize = 2 * ENVELOPE_BYTES_MAX;
/// A line of calls stands once its first has waited this part of the longest wait.
const STANDING_PARTS: u32 = 4;

pub(super) type ControlResult = Result<ControlReply, Problem>;

pub(crate) struct Inspection {
    pub status: NodeStatus,
    /// The size of each of the core's tables.
    pub tables: Vec<(&'static str, usize)>,
    pub levels: Vec<Level>,
}

pub(crate) enum Input {
    Event { event: Event, _claim: Option<Claim> },
    Host(HostEvent),
    Call { id: RequestId, call: Call, arrived: Instant, client: Client },
    HungUp { id: RequestId, _seat: shares::Claim },
    Control { id: RequestId, request: ControlRequest, client: ControlClient },
    Inspect(oneshot::Sender<Inspection>),
}

pub(crate) struct Client {
    pub tenant: Name,
    pub answer: oneshot::Sender<(FencedReply, Place)>,
}

pub(crate) struct ControlClient {
    pub answer: oneshot::Sender<ControlResult>,
    /// The code of an upload.
    pub bundle: Option<Bundle>,
    /// Kept while the core works, even if the client hangs up.
    pub _seat: shares::Claim,
}

#[derive(Clone)]
pub(crate) struct Inputs {
    /// In the order of `Lane::ALL`.
    lanes: [LaneInput; Lane::ALL.len()],
    completions: mpsc::Sender<Input>,
    pub hosts: mpsc::Sender<HostEvent>,
    inspections: mpsc::Sender<Input>,
    /// These two have a place for each seat.
    pub(super) hangups: mpsc::Sender<Input>,
    pub(super) controls: mpsc::Sender<Input>,
    pub(super) seats: Shares,
    pub(super) control_seats: Shares,
    pub(super) calls: Calls,
    /// The longest that a call waits for the core.
    pub(super) call_wait: Duration,
    next_id: Arc<AtomicU64>,
}

#[derive(Clone)]
pub(super) struct Calls(Arc<Mutex<Lines<Input>>>);

#[derive(Clone)]
pub(crate) struct LaneInput {
    sender: mpsc::Sender<Input>,
    /// For the envelopes in the queue.
    pub budget: Budget,
}

pub(crate) struct Inbox {
    hosts: mpsc::Receiver<HostEvent>,
    host_events: Vec<HostEvent>,
    queues: Vec<mpsc::Receiver<Input>>,
    calls: Calls,
}

pub(crate) fn inputs(bounds: &Bounds) -> (Inputs, Inbox) {
    let mut queues = Vec::new();
    let mut queue = |capacity| {
        let (sender, receiver) = mpsc::channel(capacity);
        queues.push(receiver);
        sender
    };
    let (hosts, host_receiver) = mpsc::channel(QUEUE_INPUTS_MAX);
    let lines = Lines::new(QUEUE_INPUTS_MAX, bounds.queue_wait / STANDING_PARTS);
    let calls = Calls(Arc::new(Mutex::new(lines)));
    // A turn goes in this order: what renews leases and frees cells comes before new calls.
    let inputs = Inputs {
        hosts,
        completions: queue(QUEUE_INPUTS_MAX),
        lanes: Lane::ALL.map(|_| LaneInput {
            sender: queue(BATCH_INPUTS_MAX),
            budget: Budget::new(LANE_BYTES_MAX),
        }),
        hangups: queue(bounds.calls),
        controls: queue(bounds.control_requests),
        inspections: queue(1),
        calls: calls.clone(),
        seats: Shares::new(bounds.calls),
        control_seats: Shares::new(bounds.control_requests),
        call_wait: bounds.queue_wait,
        next_id: Arc::default(),
    };
    (inputs, Inbox { hosts: host_receiver, host_events: Vec::new(), queues, calls })
}

impl Inbox {
    /// Waits until there is something, and adds one turn's inputs to the empty `batch`.
    pub async fn take(&mut self, batch: &mut Vec<Input>) {
        // Under Tokio's own budget, channels would look empty while new calls kept this task going.
        unconstrained(poll_fn(|context| {
            let _ = self.hosts.poll_recv_many(context, &mut self.host_events, BATCH_INPUTS_MAX);
            batch.extend(self.host_events.drain(..).map(Input::Host));
            self.queues.iter_mut().for_each(|queue| take_batch(queue, context, batch));
            self.calls.lock().take(context, BATCH_INPUTS_MAX, |call| batch.push(call));
            if batch.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        }))
        .await
    }
}

fn take_batch(queue: &mut mpsc::Receiver<Input>, context: &mut Context, batch: &mut Vec<Input>) {
    let (first, mut messages) = (batch.len(), 0);
    while batch.len() - first < BATCH_INPUTS_MAX
        && messages < BATCH_MESSAGES_MAX
        && let Poll::Ready(Some(input)) = queue.poll_recv(context)
    {
        if let Input::Event { event: Event::Envelope { envelope, .. }, .. } = &input {
            messages += envelope.messages.len();
        }
        batch.push(input);
    }
}

impl Calls {
    pub fn lock(&self) -> MutexGuard<'_, Lines<Input>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl LaneInput {
    pub async fn deliver(&self, event: Event, _claim: Option<Claim>) {
        let _node_stops = self.sender.send(Input::Event { event, _claim }).await;
    }
}

impl Inputs {
    pub fn lane(&self, lane: Lane) -> &LaneInput {
        &self.lanes[lane as usize]
    }

    /// Reports the end of an effect.
    pub async fn complete(&self, event: Event) {
        let _node_stops = self.completions.send(Input::Event { event, _claim: None }).await;
    }

    pub fn complete_blocking(&self, event: Event) {
        let _node_stops = self.completions.blocking_send(Input::Event { event, _claim: None });
    }

    /// Waits its turn, so that an overloaded node can still be watched.
    pub async fn inspect(&self) -> Inspection {
        let (reply, answer) = oneshot::channel();
        let _node_stops = self.inspections.send(Input::Inspect(reply)).await;
        answer.await.expect("the core outlives the edge")
    }

    pub fn levels(&self) -> [Level; 9] {
        [
            self.seats.level("open_calls"),
            self.control_seats.level("open_control_requests"),
            self.calls.lock().level("core_calls"),
            level("core_control_requests", &self.controls),
            level("core_host_events", &self.hosts),
            level("core_completions", &self.completions),
            level("core_peer_control", &self.lane(Lane::Control).sender),
            level("core_peer_calls", &self.lane(Lane::Calls).sender),
            level("core_peer_log", &self.lane(Lane::Log).sender),
        ]
    }

    pub(super) fn next_id(&self) -> RequestId {
        RequestId(self.next_id.fetch_add(1, Ordering::Relaxed))
    }
}

fn level<T>(queue: &'static str, sender: &mpsc::Sender<T>) -> Level {
    Level::new(queue, sender.max_capacity() - sender.capacity(), sender.max_capacity())
}
