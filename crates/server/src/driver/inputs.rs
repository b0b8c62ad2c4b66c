//! The bounded queues into the core's thread.
//!
//! Each source has its own queue, and each turn takes a bounded batch from every one, so calls can
//! starve nothing. When a queue is full, clients are refused, and all other senders wait.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;

use tokio::sync::{mpsc, oneshot};
use torpor_cell::HostEvent;
use torpor_core::config::Bounds;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::event::{Event, FencedReply, RequestId};
use torpor_core::wire::{ENVELOPE_BYTES_MAX, Lane};
use torpor_model::api::NodeStatus;
use torpor_model::call::Call;
use torpor_model::{Code, Instant, Problem};

use crate::budget::{Budget, Claim};
use crate::code::Bundle;

/// From one source in one turn.
const BATCH_INPUTS_MAX: usize = 256;
/// Some tens of milliseconds of the core's work. A longer queue would hide overload.
const QUEUE_INPUTS_MAX: usize = 8192;
const LANE_BYTES_MAX: usize = 2 * ENVELOPE_BYTES_MAX;

pub(super) type ControlResult = Result<ControlReply, Problem>;

/// The core's status, and the size of each of its tables.
pub(crate) type Inspection = (NodeStatus, Vec<(&'static str, usize)>);

pub(crate) enum Input {
    Event {
        event: Event,
        _claim: Option<Claim>,
    },
    Host(HostEvent),
    Call {
        id: RequestId,
        call: Call,
        arrived: Instant,
        reply: oneshot::Sender<FencedReply>,
    },
    HungUp(RequestId),
    Control {
        id: RequestId,
        request: ControlRequest,
        bundle: Option<Bundle>,
        reply: oneshot::Sender<ControlResult>,
    },
    Inspect(oneshot::Sender<Inspection>),
}

#[derive(Clone)]
pub(crate) struct Inputs {
    /// In the order of `Lane::ALL`.
    lanes: [LaneInput; Lane::ALL.len()],
    completions: mpsc::Sender<Input>,
    pub hosts: mpsc::Sender<HostEvent>,
    hangups: mpsc::Sender<Input>,
    controls: mpsc::Sender<Input>,
    calls: mpsc::Sender<Input>,
    next_id: Arc<AtomicU64>,
}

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
}

pub(crate) fn inputs(bounds: &Bounds) -> (Inputs, Inbox) {
    let mut queues = Vec::new();
    let mut queue = |capacity| {
        let (sender, receiver) = mpsc::channel(capacity);
        queues.push(receiver);
        sender
    };
    let (hosts, host_receiver) = mpsc::channel(QUEUE_INPUTS_MAX);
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
        calls: queue(QUEUE_INPUTS_MAX),
        next_id: Arc::default(),
    };
    (inputs, Inbox { hosts: host_receiver, host_events: Vec::new(), queues })
}

impl Inbox {
    /// Waits until there is something, and adds one turn's inputs to the empty `batch`.
    pub async fn take(&mut self, batch: &mut Vec<Input>) {
        poll_fn(|context| {
            let _ = self.hosts.poll_recv_many(context, &mut self.host_events, BATCH_INPUTS_MAX);
            batch.extend(self.host_events.drain(..).map(Input::Host));
            for queue in &mut self.queues {
                let _ = queue.poll_recv_many(context, batch, BATCH_INPUTS_MAX);
            }
            if batch.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await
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

    /// Takes one of the node's places for a call, which is also the room for its hang-up.
    pub fn seat(&self) -> Result<Seat<'_>, Problem> {
        Ok(Seat { inputs: self, hangup: self.hangups.try_reserve().map_err(|_| busy("calls"))? })
    }

    pub fn calls_seated(&self) -> usize {
        self.hangups.max_capacity() - self.hangups.capacity()
    }

    /// `bundle` is the code of an upload.
    pub async fn control(&self, request: ControlRequest, bundle: Option<Bundle>) -> ControlResult {
        let (reply, answer) = oneshot::channel();
        let input = Input::Control { id: self.next_id(), request, bundle, reply };
        self.controls.try_send(input).map_err(|_| busy("control requests"))?;
        answer.await.expect("the core answers every request, and outlives the edge")
    }

    /// Waits its turn, so that an overloaded node can still be watched.
    pub async fn inspect(&self) -> Inspection {
        let (reply, answer) = oneshot::channel();
        let _node_stops = self.controls.send(Input::Inspect(reply)).await;
        answer.await.expect("the core outlives the edge")
    }

    fn next_id(&self) -> RequestId {
        RequestId(self.next_id.fetch_add(1, Ordering::Relaxed))
    }
}

fn busy(what: &str) -> Problem {
    Code::Overloaded.because(format!("this node has too many {what} in progress"))
}

pub(crate) struct Seat<'a> {
    inputs: &'a Inputs,
    hangup: mpsc::Permit<'a, Input>,
}

impl Seat<'_> {
    /// Dropping the future hangs up.
    pub async fn call(self, call: Call, arrived: Instant) -> Result<FencedReply, Problem> {
        let (id, (reply, answer)) = (self.inputs.next_id(), oneshot::channel());
        let input = Input::Call { id, call, arrived, reply };
        self.inputs.calls.try_send(input).map_err(|_| busy("calls"))?;
        let mut waiting = Waiting { id, answer, hangup: Some(self.hangup) };
        let reply = (&mut waiting.answer).await;
        waiting.hangup = None;
        Ok(reply.expect("the core answers every call, and outlives the edge"))
    }
}

struct Waiting<'a> {
    id: RequestId,
    answer: oneshot::Receiver<FencedReply>,
    hangup: Option<mpsc::Permit<'a, Input>>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(hangup) = self.hangup.take() {
            // First, so that a call which its hang-up overtakes is seen to be abandoned.
            self.answer.close();
            hangup.send(Input::HungUp(self.id));
        }
    }
}
