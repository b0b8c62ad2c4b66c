//! The bounded queues into the core, for all but calls and the reports of cell hosts.
//!
//! Each source has its own queue, and each turn takes a bounded batch from every one, so calls can
//! starve nothing. When a queue is full, clients are refused, and all other senders wait.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{mpsc, oneshot};
use torpor_cell::HostEvent;
use torpor_core::config::Bounds;
use torpor_core::control::{ControlReply, ControlRequest, GREETING_WAIT};
use torpor_core::event::{Event, RequestId};
use torpor_core::names::LOOKUPS_MAX;
use torpor_core::wire::Lane;
use torpor_fair::{Budget, Permit};
use torpor_model::api::{ClusterStatus, NodeStatus};
use torpor_model::call::Call;
use torpor_model::{MachineTime, Problem};

use super::call_thread::{CallThread, control_id};
use super::executor::Executor;
use super::reads::Reads;
use crate::code::Bundle;
use crate::metrics::Level;
use crate::names::NameCopies;
use crate::responses::Room;

/// From one source in one turn, except for completions.
const BATCH_INPUTS_MAX: usize = 256;
/// From one lane in one turn, as an envelope may hold thousands. More than of new calls, because a
/// call that is under way has cost something already.
const BATCH_MESSAGES_MAX: usize = 4 * BATCH_INPUTS_MAX;
/// A turn takes them all. If it began more reads than it ended, they would wait here ever longer.
const COMPLETIONS_MAX: usize = 2048;

pub(super) type ControlResult = Result<ControlReply, Problem>;

pub(crate) struct Inspection {
    pub status: NodeStatus,
    pub cluster: ClusterStatus,
    pub has_left: bool,
    /// The size of each of the core's tables.
    pub tables: Vec<(&'static str, usize)>,
    /// How many jobs are due, and how long the oldest has been.
    pub job_backlog: (u64, std::time::Duration),
    pub levels: Vec<Level>,
}

pub(crate) enum Input {
    Event { event: Box<Event>, _claim: Option<Permit> },
    Host(HostEvent),
    Frame(torpor_core::event::Port, torpor_model::stream::Frame),
    Call { id: RequestId, call: Box<Call>, arrived: MachineTime },
    HungUp { id: RequestId },
    Control { id: RequestId, request: Box<ControlRequest>, client: Box<ControlClient> },
    AlarmRang,
    Inspect(oneshot::Sender<Inspection>),
    Greet(oneshot::Sender<bool>),
}

pub(crate) struct ControlClient {
    pub answer: oneshot::Sender<ControlResult>,
    /// The code of an upload.
    pub bundle: Option<Bundle>,
    /// Kept while the core works, even if the client hangs up.
    pub _seat: Permit,
}

#[derive(Clone)]
pub(crate) struct Inputs {
    /// In the order of `Lane::ALL`.
    lanes: [LaneInput; Lane::ALL.len()],
    completions: mpsc::Sender<Input>,
    inspections: mpsc::Sender<Input>,
    /// Has a place for each seat.
    pub(super) controls: mpsc::Sender<Input>,
    pub(super) control_seats: Budget,
    /// For the operator, once those are taken. Any number of tenants can take them all.
    pub(super) reserved_seats: Budget,
    /// For `LookUp`s. There are more than the core lets wait, so a shard that is down cannot take all.
    pub(super) lookup_seats: Budget,
    pub reads: Reads,
    pub name_copies: NameCopies,
    pub(super) executor: Arc<Executor>,
    pub(super) ports: super::ports::Ports,
    next_id: Arc<AtomicU64>,
}

#[derive(Clone)]
pub(crate) struct LaneInput {
    sender: mpsc::Sender<Input>,
    /// Its queue's place in the `Inbox`.
    place: usize,
    executor: Arc<Executor>,
    /// For the envelopes in the queue.
    pub budget: Budget,
}

pub(crate) struct Inbox {
    /// Completions come first, and then the lanes.
    queues: Vec<mpsc::Receiver<Input>>,
}

/// `call_threads` is the number of call threads, and `peer_bytes` is for the envelopes of all lanes.
pub(crate) fn inputs(
    bounds: &Bounds,
    call_threads: usize,
    room: &Room,
    peer_bytes: usize,
) -> (Inputs, Inbox) {
    let mut queues = Vec::new();
    let mut queue = |capacity| {
        let (sender, receiver) = mpsc::channel(capacity);
        queues.push(receiver);
        sender
    };
    let call_thread = |index| CallThread::new(index, call_threads, bounds, room.clone());
    let executor = Arc::new(Executor::new((0..call_threads).map(call_thread).collect()));
    let reserved_seats = bounds.control_requests / 32;
    let inputs = Inputs {
        completions: queue(COMPLETIONS_MAX),
        lanes: Lane::ALL.map(|lane| LaneInput {
            place: 1 + lane as usize,
            sender: queue(BATCH_INPUTS_MAX),
            executor: executor.clone(),
            budget: Budget::unshared(peer_bytes / Lane::ALL.len()),
        }),
        controls: queue(bounds.control_requests + 2 * LOOKUPS_MAX),
        inspections: queue(1),
        control_seats: Budget::new(bounds.control_requests - reserved_seats),
        reserved_seats: Budget::new(reserved_seats),
        lookup_seats: Budget::new(2 * LOOKUPS_MAX),
        reads: Reads::default(),
        name_copies: NameCopies::default(),
        executor,
        ports: Default::default(),
        next_id: Arc::default(),
    };
    (inputs, Inbox { queues })
}

impl Inbox {
    /// Adds one turn's inputs to `batch`, from the queues whose bits are `filled`. Returns the bits of
    /// those in which more may be left.
    pub fn take(&mut self, filled: u8, batch: &mut Vec<Input>) -> u8 {
        let queues =
            self.queues.iter_mut().enumerate().filter(|(place, _)| filled >> place & 1 == 1);
        queues.fold(0, |left, (place, queue)| {
            let most = if place == 0 { COMPLETIONS_MAX } else { BATCH_INPUTS_MAX };
            left | u8::from(take_batch(queue, most, batch)) << place
        })
    }
}

fn take_batch(queue: &mut mpsc::Receiver<Input>, most: usize, batch: &mut Vec<Input>) -> bool {
    let (first, mut messages) = (batch.len(), 0);
    while batch.len() - first < most && messages < BATCH_MESSAGES_MAX {
        let Ok(input) = queue.try_recv() else { return false };
        if let Input::Event { event, .. } = &input
            && let Event::Envelope { envelope, .. } = &**event
        {
            messages += envelope.messages.len();
        }
        batch.push(input);
    }
    true
}

impl LaneInput {
    pub async fn deliver(&self, event: Event, claim: Option<Permit>) {
        self.feed(pin!(self.queue(event, claim))).await;
    }

    /// Only for what runs within [`LaneInput::feed`].
    pub async fn queue(&self, event: Event, _claim: Option<Permit>) {
        let _node_stops = self.sender.send(Input::Event { event: event.into(), _claim }).await;
    }

    /// Runs `reader`, and gives the core one turn for all that it has queued whenever it pauses.
    pub fn feed<F: Future>(&self, mut reader: Pin<&mut F>) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let progress = reader.as_mut().poll(context);
            if self.sender.capacity() < self.sender.max_capacity() {
                self.executor.nudge_for(1 << self.place);
            }
            progress
        })
    }
}

impl Inputs {
    pub fn lane(&self, lane: Lane) -> &LaneInput {
        &self.lanes[lane as usize]
    }

    /// Reports the end of an effect.
    pub async fn complete(&self, event: Event) {
        let input = Input::Event { event: event.into(), _claim: None };
        let _node_stops = self.completions.send(input).await;
        self.executor.nudge();
    }

    pub fn complete_blocking(&self, event: Event) {
        let input = Input::Event { event: event.into(), _claim: None };
        let _node_stops = self.completions.blocking_send(input);
        self.executor.nudge();
    }

    /// Waits its turn, so that an overloaded node can still be watched.
    pub async fn inspect(&self) -> Inspection {
        self.watch(Input::Inspect).await
    }

    /// Gives the members that are merely idle the time to be heard.
    pub async fn greet_members(&self) {
        if self.watch(Input::Greet).await {
            tokio::time::sleep(GREETING_WAIT).await;
        }
    }

    async fn watch<T>(&self, input: fn(oneshot::Sender<T>) -> Input) -> T {
        let (reply, answer) = oneshot::channel();
        let _node_stops = self.inspections.send(input(reply)).await;
        self.executor.nudge();
        answer.await.expect("the core outlives the edge")
    }

    pub fn levels(&self) -> [Level; 12] {
        let call_threads = || self.executor.call_threads.iter();
        [
            Level::sum(
                call_threads().map(|call_thread| Level::of("open_calls", &call_thread.seats)),
            ),
            Level::of("open_control_requests", &self.control_seats),
            Level::sum(call_threads().map(|call_thread| call_thread.level("core_calls"))),
            Level::of("open_name_lookups", &self.lookup_seats),
            self.reads.level(),
            self.executor.level(),
            level("core_control_requests", &self.controls),
            level("core_completions", &self.completions),
            level("core_peer_control", &self.lane(Lane::Control).sender),
            level("core_peer_calls", &self.lane(Lane::Calls).sender),
            level("core_peer_log", &self.lane(Lane::Log).sender),
            level("core_peer_bodies", &self.lane(Lane::Bodies).sender),
        ]
    }

    pub(super) fn next_id(&self) -> RequestId {
        control_id(self.next_id.fetch_add(1, Ordering::Relaxed))
    }
}

fn level<T>(queue: &'static str, sender: &mpsc::Sender<T>) -> Level {
    Level::new(queue, sender.max_capacity() - sender.capacity(), sender.max_capacity())
}
