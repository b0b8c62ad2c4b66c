//! The state of one call thread, which shares no memory with that of the others.
//!
//! Calls join the thread's queues as their connections are read. Its task is scheduled behind
//! those connections, so it finds a batch: it posts the calls and the hosts' reports, and takes a
//! turn of the core. How long the task had to wait shows how far the thread is behind with its sockets.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::oneshot;
use torpor_cell::{EVENT_FDS_MAX, EventFdListener, now};
use torpor_core::config::Bounds;
use torpor_core::event::{Event, FencedReply, RequestId};
use torpor_core::gate::Door;
use torpor_fair::Budget;
use torpor_model::call::Call;
use torpor_model::overload::Overload;
use torpor_model::{Instant, MachineTime, Name, Problem, ServiceId};

use super::Input;
use super::executor::Executor;
use super::lines::Lines;
use crate::metrics::Level;
use crate::responses::{Place, Room};

/// Posted at once, between looks at the capacity that the core has left.
const BATCH_CALLS_MAX: usize = 256;
/// Some tens of milliseconds of a thread's work. Longer queues would hide overload.
const QUEUED_CALLS_MAX: usize = 8192;
/// One thread may have this many, however many others there are: its connections may be the busy ones.
const SEATS_MIN: usize = 16_384;
/// How soon the task looks again when the core was full.
const RETRY_AFTER: Duration = Duration::from_millis(1);
/// A request's ID names its call thread, and the last place is for control requests.
const ID_PLACES: u64 = EVENT_FDS_MAX as u64 + 1;

pub(super) fn call_thread_of(id: RequestId) -> usize {
    (id.0 % ID_PLACES) as usize
}

pub(super) fn control_id(number: u64) -> RequestId {
    RequestId(number * ID_PLACES + EVENT_FDS_MAX as u64)
}

pub(super) fn behind() -> Problem {
    Overload::CoreQueue.into()
}

#[repr(align(128))]
pub(super) struct CallThread {
    pub seats: Budget,
    room: Room,
    state: Mutex<State>,
    /// Replies from turns on other threads.
    mail: Mutex<Vec<(RequestId, FencedReply)>>,
}

struct State {
    next_id: u64,
    /// Each call whose client still waits.
    clients: HashMap<RequestId, Client>,
    lines: Lines,
    door: Door,
    hangups: Vec<RequestId>,
    task: Option<Waker>,
}

struct Client {
    service: ServiceId,
    joined: Instant,
    /// Dropping it refuses the call.
    answer: oneshot::Sender<(FencedReply, Place)>,
    /// None once the core has it.
    unposted: Option<(Box<Call>, Instant)>,
}

impl CallThread {
    pub fn new(index: usize, call_threads: usize, bounds: &Bounds, room: Room) -> CallThread {
        let lines = Lines::new(QUEUED_CALLS_MAX);
        let (clients, door, hangups, task) = Default::default();
        CallThread {
            seats: Budget::new(
                (bounds.calls / call_threads).max(SEATS_MIN).min(room.seats / call_threads),
            ),
            room,
            state: Mutex::new(State { next_id: index as u64, clients, lines, door, hangups, task }),
            mail: Mutex::default(),
        }
    }

    pub fn may_join(&self, call: &Call, now: Instant) -> bool {
        let (State { lines, door, .. }, tenant) = (&mut *self.state(), &call.service.tenant);
        door.admits(call, || self.open_calls(tenant), now)
            && lines.may_join(tenant, (now - call.uncertainty, time(call.timeout)), now)
    }

    pub fn turns_away(
        &self,
        call: (&ServiceId, bool),
        (arrived, timeout): (Instant, Option<Duration>),
        now: Instant,
    ) -> bool {
        let (State { lines, door, .. }, tenant) = (&mut *self.state(), &call.0.tenant);
        lines.turns_away(tenant, (arrived, time(timeout)), now)
            || !door.expects(call, || self.open_calls(tenant), now)
    }

    fn open_calls(&self, tenant: &Name) -> usize {
        self.seats.held(&Some(tenant.clone()))
    }

    /// None if the call is refused.
    pub fn join(
        &self,
        mut call: Box<Call>,
        arrived: Instant,
    ) -> Option<(RequestId, oneshot::Receiver<(FencedReply, Place)>)> {
        let (service, now, mut state) = (call.service.clone(), now(), self.state());
        let id = RequestId(state.next_id);
        let give_up = torpor_core::refuse_by(&call, arrived);
        if !state.lines.join(&service.tenant, id, now, give_up) {
            return None;
        }
        call.is_hurried = state.door.hurries(&service.tenant, now);
        let (answer, reply) = oneshot::channel();
        state.next_id += ID_PLACES;
        state
            .clients
            .insert(id, Client { service, joined: now, answer, unposted: Some((call, arrived)) });
        wake_task(state);
        Some((id, reply))
    }

    pub fn hang_up(&self, id: RequestId) {
        let mut state = self.state();
        if state.clients.remove(&id).is_none_or(|client| client.unposted.is_none()) {
            state.hangups.push(id);
            wake_task(state);
        }
    }

    /// For this thread itself.
    pub fn answer(&self, id: RequestId, reply: FencedReply) {
        // The client may have hung up while its reply was made.
        let mut state = self.state();
        let Some(Client { service, joined, answer, .. }) = state.clients.remove(&id) else {
            return;
        };
        let now = now();
        state.door.observe(
            &service,
            (&reply, now - joined),
            || self.open_calls(&service.tenant),
            now,
        );
        drop(state);
        let place = self.room.place(service, reply.body_bytes());
        let _client_left = answer.send((reply, place));
    }

    /// For other threads. Says whether this thread's eventfd must be signalled.
    pub fn mail(&self, id: RequestId, reply: FencedReply) -> bool {
        let mut mail = lock(&self.mail);
        mail.push((id, reply));
        mail.len() == 1
    }

    /// Adds hang-ups and up to `calls_max` calls to `batch`, and says whether any call is left.
    pub fn gather(&self, context: &Context, calls_max: usize, batch: &mut Vec<Input>) -> bool {
        let State { clients, lines, hangups, task, .. } = &mut *self.state();
        task.get_or_insert_with(|| context.waker().clone());
        batch.extend(hangups.drain(..).map(|id| Input::HungUp { id }));
        if let calls @ 1.. = std::mem::take(&mut lines.refused) {
            batch.push(Input::Event { event: Event::Unread { calls }.into(), _claim: None });
        }
        lines.take(calls_max, now(), |id, in_time| {
            if !in_time {
                clients.remove(&id);
            } else if let Some(client) = clients.get_mut(&id) {
                let (call, arrived) = client.unposted.take().expect("a call is queued once");
                batch.push(Input::Call { id, call, arrived: MachineTime(arrived) });
            }
        })
    }

    /// The thread's task, which runs for as long as the node does.
    pub async fn run(executor: Arc<Executor>, index: usize, listener: EventFdListener) {
        let (call_thread, channels) = (&executor.call_threads[index], executor.channels());
        let (mut batch, mut events, mut mail) = (Vec::new(), Vec::new(), Vec::new());
        let mut retry = Box::pin(tokio::time::sleep(RETRY_AFTER));
        let task = poll_fn(|context| {
            listener.take_signal(context);
            // What frees cells comes before new calls.
            channels
                .receive(&mut events, |events| executor.post(events.drain(..).map(Input::Host)));
            let mut calls_max = BATCH_CALLS_MAX;
            let is_blocked = loop {
                calls_max = calls_max.min(executor.capacity());
                let is_left = call_thread.gather(context, calls_max, &mut batch);
                if !batch.is_empty() {
                    executor.post(batch.drain(..));
                }
                executor.work();
                if !is_left || calls_max == 0 {
                    break is_left;
                }
            };
            std::mem::swap(&mut *lock(&call_thread.mail), &mut mail);
            mail.drain(..).for_each(|(id, reply)| call_thread.answer(id, reply));
            if is_blocked {
                retry.as_mut().reset(tokio::time::Instant::now() + RETRY_AFTER);
                if retry.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        });
        tokio::task::coop::unconstrained(task).await
    }

    pub fn level(&self, queue: &'static str) -> Level {
        self.state().lines.level(queue)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

/// The service's own `timeout` is not known here.
fn time(timeout: Option<Duration>) -> Duration {
    timeout.unwrap_or(Duration::MAX)
}

fn wake_task(mut state: MutexGuard<'_, State>) {
    let task = state.task.take();
    drop(state);
    task.into_iter().for_each(Waker::wake);
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
