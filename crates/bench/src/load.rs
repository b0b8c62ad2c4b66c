//! Sends a trace's calls, open-loop: each leaves at its time, whatever became of the others.
//!
//! One thread reads ahead and deals the calls out in turn. Each sender is a thread with its own
//! timer and connections, so nothing on a call's path is shared.

use std::cmp::Reverse;
use std::fs::File;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use rustix::process::{Resource, getrlimit};
use serde::Serialize;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use torpor_check::history::{Call, Ending, Record};
use torpor_check::{Delay, Delays};
use torpor_model::{Instant, Limits, ServiceId};

use crate::by_map::{Rates, Router};
use crate::call::{Dialect, Order, ServerTiming};
use crate::clock::{self, PreciseTimer};
use crate::entries::Entries;
use crate::floor;
use crate::plan::Plan;
use crate::pool::Pool;
use crate::stalls::Stalls;
use crate::trace::{self, Line};

const BATCH_CALLS: usize = 256;
const BATCHES_AHEAD: usize = 32;
/// How long a client waits past its deadline: enough to see what a thawed entry still says.
const PATIENCE: Duration = Duration::from_secs(20);
/// For control requests, relays and files.
const DESCRIPTORS_SPARED_SHARE: u64 = 4;
/// Stays within the ports that one address can dial from.
const CONNECTIONS_PER_NODE_MAX: u64 = 20_000;

/// What the figures need to know about a call, beyond its record.
#[derive(Clone, Copy, Serialize)]
pub struct Sample {
    pub scheduled: Instant,
    /// Whether this is its service's first call since the restart.
    pub wake: bool,
    pub server_timing_ms: ServerTiming,
    /// How long after `scheduled` the generator got to it.
    #[serde(skip)]
    pub lateness: Duration,
    #[serde(skip)]
    pub work: Duration,
}

pub struct Load {
    pub trace: File,
    pub plan: Arc<Plan>,
    pub entries: Arc<Entries>,
    pub dialect: Dialect,
    pub senders: usize,
    pub start: Instant,
    /// How long each sender stays connected after its last call has ended.
    pub linger: Duration,
    /// Takes the calls in place of the cluster.
    pub floor: Option<floor::Route>,
    /// Without it, each call goes to a random node.
    pub router: Option<Router>,
}

pub struct Calls {
    /// In the trace's order, as the samples are.
    pub records: Vec<Record>,
    pub samples: Vec<Sample>,
    pub delays: Delays,
}

/// Each call has its position in the map, if it is routed by that.
type Batch = Vec<(Order, Sample, Option<u32>)>;

impl Load {
    /// The same calls at the same times, to the floor.
    pub fn to_floor(&self, route: floor::Route) -> Result<Load> {
        Ok(Load {
            trace: self.trace.try_clone()?,
            plan: self.plan.clone(),
            entries: self.entries.clone(),
            dialect: self.dialect.clone(),
            floor: Some(route),
            router: None,
            ..*self
        })
    }

    /// Blocks until every call has ended.
    pub fn run(self) -> Result<Calls> {
        let load = Arc::new(self);
        let start_sender = |_| {
            let (to, from) = mpsc::channel(BATCHES_AHEAD);
            let load = load.clone();
            let sender = thread::spawn(move || {
                // A sender stands for clients on other machines, which wait for no core here.
                torpor_cell::ask_for_slices(torpor_cell::Role::Front);
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                // As a task, the pacer takes its turn among the calls' tasks.
                runtime.block_on(runtime.spawn(load.send_all(from)))?
            });
            (to, sender)
        };
        let (queues, senders): (Vec<_>, Vec<_>) = (0..load.senders).map(start_sender).unzip();
        let dealt = load.deal(queues);
        let join = |sender: thread::JoinHandle<_>| sender.join().expect("a sender does not panic");
        let (mut hands, delays): (Vec<_>, Vec<_>) =
            senders.into_iter().map(join).collect::<Result<_>>()?;
        dealt?;
        hands.iter_mut().for_each(|hand| hand.sort_unstable_by_key(|(call, _)| Reverse(call.id)));
        let calls = (0..).map_while(|id| hands[id % load.senders].pop());
        let (records, samples) = calls.map(|(call, sample)| (Record::Call(call), sample)).unzip();
        Ok(Calls { records, samples, delays: delays.into_iter().flatten().collect() })
    }

    fn deal(&self, queues: Vec<mpsc::Sender<Batch>>) -> Result<()> {
        let mut batches = vec![Batch::new(); queues.len()];
        let flush = |batches: &mut Vec<Batch>| -> Result<()> {
            for (queue, batch) in queues.iter().zip(batches) {
                let batch = std::mem::replace(batch, Batch::with_capacity(BATCH_CALLS));
                queue.blocking_send(batch).map_err(|_| anyhow!("a sender has stopped"))?;
            }
            Ok(())
        };
        let mut dormant: Vec<_> = self.plan.services.values().map(|it| it.initial).collect();
        let (mut id, mut rates) = (0, self.router.as_ref().map(|_| Rates::default()));
        trace::read(&self.trace, |line| {
            let Line::Call(call) = line else { return Ok(()) };
            let service = ServiceId { tenant: call.tenant, service: call.service };
            let known = self.plan.services.get_full(&service);
            let order = Order {
                id,
                service: known.map_or(service, |(_, shared, _)| shared.clone()),
                kind: known.map(|(.., planned)| planned.kind),
                key: call.call_id,
                body_bytes: call.body_bytes,
                work_us: call.work_us,
                deadline_ms: call.deadline_ms,
            };
            let sample = Sample {
                scheduled: self.start + Duration::from_micros(call.at_us),
                wake: known.is_some_and(|(index, ..)| std::mem::take(&mut dormant[index])),
                server_timing_ms: ServerTiming::default(),
                lateness: Duration::ZERO,
                work: if self.floor.is_some() { Duration::ZERO } else { order.work() },
            };
            let nodes = self.entries.nodes.len();
            let position =
                rates.as_mut().map(|it| it.position(&order.service, id, call.at_us, nodes));
            batches[id as usize % queues.len()].push((order, sample, position));
            id += 1;
            if batches[queues.len() - 1].len() == BATCH_CALLS {
                flush(&mut batches)
            } else {
                Ok(())
            }
        })?;
        flush(&mut batches)
    }

    async fn send_all(
        self: Arc<Self>,
        mut batches: mpsc::Receiver<Batch>,
    ) -> Result<(Vec<(Call, Sample)>, Delays)> {
        let timer = PreciseTimer::new()?;
        let caller = Caller::new(self.entries.clone(), self.dialect.clone(), self.senders);
        let caller =
            Arc::new(Caller { floor: self.floor.clone().map(floor::Client::new), ..caller });
        let mut ended = Vec::with_capacity(self.plan.calls as usize / self.senders + 1);
        let mut in_flight = JoinSet::new();
        while let Some(batch) = batches.recv().await {
            for (order, sample, position) in batch {
                timer.sleep_until(sample.scheduled).await?;
                let entry = match self.router.as_ref().zip(position) {
                    Some((router, position)) => router.pick(position, &self.entries),
                    None => self.entries.pick(order.id),
                };
                let caller = caller.clone();
                in_flight.spawn(async move {
                    let lateness = clock::now() - sample.scheduled;
                    caller.stalls.behind_since(sample.scheduled);
                    let (call, server_timing_ms) = caller.call_at(entry, order).await;
                    (call, Sample { server_timing_ms, lateness, ..sample })
                });
                while let Some(call) = in_flight.try_join_next() {
                    ended.push(call?);
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        ended.extend(in_flight.join_all().await);
        tokio::time::sleep(self.linger).await;
        Ok((ended, caller.take_delays()))
    }
}

/// One thread's connections to every node.
pub struct Caller {
    entries: Arc<Entries>,
    dialect: Dialect,
    /// Each node has its own bound, so that a frozen one cannot take the others' descriptors.
    nodes: Vec<(Arc<Pool>, Semaphore)>,
    floor: Option<floor::Client>,
    stalls: Arc<Stalls>,
    delays: Mutex<Delays>,
}

impl Caller {
    pub fn new(entries: Arc<Entries>, dialect: Dialect, callers: usize) -> Caller {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let usable = descriptors - descriptors / DESCRIPTORS_SPARED_SHARE;
        let per_node = (usable / entries.nodes.len() as u64).min(CONNECTIONS_PER_NODE_MAX);
        let slots = (per_node as usize).div_ceil(callers) * dialect.protocol.streams();
        let nodes = entries.nodes.iter().map(|it| {
            (
                Pool::verifying(it.calls, dialect.protocol, it.calls_tls.as_ref()),
                Semaphore::new(slots),
            )
        });
        let (stalls, delays) = (Stalls::watch(), Mutex::default());
        Caller { nodes: nodes.collect(), entries, dialect, floor: None, stalls, delays }
    }

    /// How long this thread held up each call that has ended.
    pub fn take_delays(&self) -> Delays {
        std::mem::take(&mut self.delays.lock().expect("no holder panics"))
    }

    pub async fn call(&self, order: Order) -> (Call, ServerTiming) {
        self.call_at(self.entries.pick(order.id), order).await
    }

    /// A call that finds every connection in use is not sent, and ends as `HungUp`.
    async fn call_at(&self, entry: usize, order: Order) -> (Call, ServerTiming) {
        let (pool, slots) = &self.nodes[entry];
        let timeout =
            Limits::default().timeout.0.min(Duration::from_millis(order.deadline_ms.into()));
        let (request, hash) = self.dialect.request(&order);
        let (mut start, mut timing) = (clock::now(), ServerTiming::default());
        let exchange = async {
            if let Some(floor) = &self.floor {
                return floor.call(entry, &order).await.ok();
            }
            let Ok(_slot) = slots.try_acquire() else { return Some(Ending::HungUp) };
            let connection = pool.connect().await.ok()?;
            start = clock::now();
            let response = connection.send(request).await.ok()?;
            timing = ServerTiming::of(response.headers());
            Some(match self.dialect.answer(&order, &response) {
                Ok(answer) => Ending::Answered(answer),
                Err(error) => Ending::Garbled(format!("{error:#}")),
            })
        };
        let ending = tokio::time::timeout(timeout + PATIENCE, exchange).await;
        let call = Call {
            id: order.id,
            service: order.service,
            key: order.key,
            request: hash,
            entry: entry as u32,
            timeout_ms: timeout.as_millis() as u32,
            start,
            end: clock::now(),
            ending: ending.ok().flatten().unwrap_or(Ending::Unanswered),
        };
        let delay = self.stalls.delay(call.start, call.end);
        if delay != Delay::default() {
            self.delays.lock().expect("no holder panics").insert(call.id, delay);
        }
        (call, timing)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use torpor_check::{Rule, Rules, Verdict};

    use super::*;
    use crate::cluster::Description;
    use crate::mock;
    use crate::pool::Protocol;

    const HOLD: Duration = Duration::from_millis(300);

    /// A caller, and the one node that it calls.
    fn caller() -> (Caller, mock::Listener) {
        let listener = mock::Listener::bind();
        let address = listener.address();
        let node = serde_json::json!({"name": "n", "calls": address, "control": address});
        let cluster = serde_json::json!({"token": "", "nodes": [node]});
        let entries = serde_json::from_value::<Description>(cluster).unwrap().entries().unwrap();
        (Caller::new(entries, Dialect::local(Protocol::Http1), 1), listener)
    }

    /// Makes a call, and `answer` ends it once the node has the request. The deadline is set to
    /// that moment, so how quick this machine is does not matter.
    async fn judge(
        (caller, listener): (Caller, mock::Listener),
        answer: impl AsyncFnOnce(mock::Client),
    ) -> Verdict {
        let service = ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() };
        let (kind, key) = (None, None);
        let order =
            Order { id: 0, service, kind, key, body_bytes: 0, work_us: 0, deadline_ms: 30_000 };
        let (tell, asked) = oneshot::channel();
        thread::spawn(move || {
            let mut client = listener.accept();
            client.read_request();
            tell.send(client).ok()
        });
        let node = async {
            let (client, deadline) = (asked.await.unwrap(), clock::now());
            answer(client).await;
            deadline
        };
        let ((call, _), deadline) = tokio::join!(caller.call(order), node);
        let call = Call { timeout_ms: (deadline - call.start).as_millis() as u32, ..call };
        let rules = Rules { allowance: Duration::from_millis(10), ..Rules::default() };
        torpor_check::check_delayed(&[call.into()], &caller.take_delays(), &rules)
    }

    #[tokio::test]
    async fn an_answer_that_a_stalled_sender_left_unread_is_not_late() {
        let verdict = judge(caller(), async |mut client| {
            client.refuse();
            thread::sleep(HOLD);
        });
        let verdict = verdict.await;
        assert!(verdict.held(), "{verdict}");
        assert_eq!(verdict.excused.observer, 1);
    }

    #[tokio::test]
    async fn a_late_answer_is_caught_in_spite_of_a_longer_stall_before_it() {
        let give_up = clock::now() + Duration::from_secs(120);
        // A busy machine may really stall the sender for the whole of a call.
        loop {
            let stalled = caller();
            thread::sleep(2 * HOLD);
            let verdict = judge(stalled, async |mut client| {
                tokio::time::sleep(HOLD).await;
                client.refuse();
            });
            let verdict = verdict.await;
            if verdict.excused.observer == 0 || clock::now() > give_up {
                return assert_eq!(verdict.counts, [(Rule::LateAnswer, 1)].into());
            }
        }
    }
}
