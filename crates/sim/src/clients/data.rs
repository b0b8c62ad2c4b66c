//! Guests that use key-value data. Each makes one operation after another for as long as it lives,
//! and the history records what it was told, key by key.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use torpor_check::Rule;
use torpor_check::history::{Access, Effect, Record};
use torpor_core::wire::Lane;
use torpor_model::activation::Activation;
use torpor_model::host_call::{HostCall, HostCallId, HostFailure, HostReply, HostResult};
use torpor_model::key_value::{
    Batch, BatchResult, Condition, Expiry, Item, KeyValueCall, KeyValueOp, KeyValueReply, Listing,
    Write,
};
use torpor_model::{CallKey, Code, Executed, Instant, ServiceId};
use torpor_state as state;
use torpor_state::map::NodeId;

use super::CallDraft;
use crate::dice::{ms, secs, us};
use crate::faults::Fault;
use crate::guests::{goes_on, sleep_of};
use crate::network::Barrier;
use crate::observer::{Actor, Purpose, node_index};
use crate::rare::Rare;
use crate::world::{Script, World};

pub const STORE: &str = "default";
/// Ends the path of a sleeper that uses data while it waits.
const PATH_END: &str = "/data";
/// The same for one that only reads, and reads all of it.
const READER_PATH: &str = "/sleep/300/all/data";
/// Comes before the one key that a guest writes.
const SIGNS: &str = "signs-";
/// Comes before the length of the one value that a guest writes.
const FILLS: &str = "fills-";
/// The same for a guest that writes one byte, and then such a value under one new key after another.
const HOARDS: &str = "hoards-";
pub(super) const TEXTS: [&str; 2] = ["a", "b"];
const COUNTER: &str = "n";
pub const KEYS: [&str; 3] = [TEXTS[0], TEXTS[1], COUNTER];
const OPERATIONS_MAX: u32 = 6;

#[derive(Default)]
pub struct Data {
    /// By the order of their starts, so that a node's next boot cannot reuse a place.
    open: BTreeMap<u64, Operation>,
    /// What anybody last read, for the next swap to expect.
    last_read: BTreeMap<(ServiceId, String), Option<Bytes>>,
    /// The history up to a loss, and what guests did among old replicas that had not heard of the recovery.
    stranded: Vec<Record>,
    /// For each key, when its guest or a callee was last told that a write to each service was done.
    writers: BTreeMap<(ServiceId, CallKey), BTreeMap<ServiceId, Instant>>,
    /// When each pause of a cluster of one began.
    lone_pauses: Vec<Instant>,
}

#[derive(Clone)]
struct Guest {
    node: NodeId,
    id: HostCallId,
    service: ServiceId,
    began: Instant,
    /// In true time, unless its machine's clock stands still before then.
    deadline: Instant,
    /// By its machine's clock, so a guest whose clock stood still goes on past its deadline.
    ends: Instant,
    /// The only operation that it makes.
    only: Option<KeyValueOp>,
    hoards: Option<usize>,
    /// It runs among old replicas. If a write of it shows after the recovery, nothing explains that.
    is_stranded: bool,
    actor: Actor,
}

struct Operation {
    guest: Guest,
    op: KeyValueOp,
    start: Instant,
    /// When its guest was told that the result is unknown.
    unknown_at: Instant,
    /// Its call had been given up by then.
    is_late: bool,
    /// Its node had not yet followed the recovery.
    is_unaware: bool,
}

/// The target of a call whose guest writes `key` into its service's data.
pub fn signer(key: &CallKey, life: Duration) -> String {
    format!("/sleep/{}/{SIGNS}{}{PATH_END}", life.as_millis(), key.as_str())
}

impl World {
    pub(super) fn plan_data(&mut self, end: Instant) {
        self.plan_expiry(end);
        if let Some(gap) = self.dice.pick(&[None, Some(ms(60)), Some(ms(250))]) {
            self.recur(gap, end, World::call_for_data);
            self.recur(ms(500), end, World::call_for_long_data_use);
            self.recur(4 * gap, end, World::use_store);
        }
    }

    /// A node waits 5 s for a shard before it calls a write's outcome unknown. Only a guest that
    /// lives longer is told so, and only if its leases last meanwhile, as when just the lane of logs is cut.
    fn call_for_long_data_use(&mut self) {
        let Some(entry) = self.workload_entry() else { return };
        let life = self.dice.between(secs(6), secs(8)).as_millis();
        let target = format!("/sleep/{life}{PATH_END}");
        let draft = CallDraft { target, ..CallDraft::plain(&self.any_service()) };
        self.call(entry, draft, Box::new(|_, _| {}));
        if self.setup.faults.contains(&Fault::CutLane) && self.dice.percent(5) {
            let delay = self.dice.between(ms(100), ms(500));
            self.after(delay, move |world| {
                let (from, to) = world.nodes().partition(|node| *node == entry);
                let (lane, holds) = (Some(Lane::Log), world.dice.percent(50));
                if !world.winding_down {
                    world.raise(Barrier { from, to, both_ways: false, lane, holds }, secs(7));
                }
            });
        }
    }

    pub fn call_for_data(&mut self) {
        let Some(entry) = self.workload_entry() else { return };
        let draft = CallDraft {
            target: self.draft_data_use(),
            key: self.dice.percent(self.setup.workload.keyed_percent).then(|| self.new_key()),
            timeout: self.dice.percent(50).then(|| self.dice.scale(ms(20), secs(1))),
            ..CallDraft::plain(&self.dice.pick(&self.clients.services))
        };
        self.call(entry, draft.clone(), Box::new(|_, _| {}));
        // Only a second request makes a ledger close a claim whose holder it has lost.
        if draft.key.is_some() {
            let pause = self.dice.scale(ms(10), secs(3));
            self.after(pause, move |world| {
                if let Some(entry) = world.workload_entry() {
                    world.call(entry, CallDraft { timeout: None, ..draft }, Box::new(|_, _| {}));
                }
            });
        }
    }

    /// Some guests outlive a lease, and some go on after their response.
    pub(super) fn draft_data_use(&mut self) -> String {
        let lives = [self.dice.scale(ms(20), secs(4)), self.dice.between(secs(2), secs(5))];
        let life = self.dice.weighted(&[(3, lives[0]), (1, lives[1])]).as_millis();
        let after = self.dice.weighted(&[(8, ""), (1, "/after"), (1, "/after/large")]);
        format!("/sleep/{life}{after}{PATH_END}")
    }

    /// Has a guest read all data of a service, unless it is deleted, for the checkers to judge.
    pub fn audit_data(&mut self, service: &ServiceId) -> Script {
        self.persist(|world| {
            let (entry, from) = (world.any_entry().expect("a node is up"), world.history.len());
            let draft = CallDraft { target: READER_PATH.into(), ..CallDraft::plain(service) };
            let answer = world.wait_on(world.setup.workload.timeout + secs(1), |world, then| {
                world.call(entry, draft, then);
            })?;
            let has_read = world.history[from..].iter().any(|record| {
                matches!(record, Record::Access(it) if it.service == *service && it.end.is_some())
            });
            let is_gone = answer.as_ref().is_some_and(|it| it.code == Some(Code::ServiceNotFound));
            Ok((has_read || is_gone)
                .then_some(())
                .ok_or(format!("{service} read nothing: {answer:?}")))
        })
    }

    /// A guest has started.
    pub fn start_data_use(&mut self, node: NodeId, activation: &Activation, actor: &Actor) {
        let target = &activation.request.target;
        if target.ends_with(PATH_END) && !target.contains("/call/") {
            let id = HostCallId { activation: activation.lease.id, number: 0 };
            let own_limit = self.clock(node) + activation.limits.timeout.0;
            let limit =
                if goes_on(&activation.request) { own_limit } else { activation.lease.deadline.0 };
            let (deadline, actor) = (self.machines[node].clock.when(limit), actor.clone());
            let (service, ends) = (
                activation.service.clone(),
                limit.min(self.clock(node) + sleep_of(&activation.request)),
            );
            let is_stranded = self.observer.stranded_since.is_some()
                && self.clients.resumed_at.get(&service) > Some(&activation.lease.generation);
            let after = |prefix| target.split('/').find_map(|part| part.strip_prefix(prefix));
            let set = |key: &str, value: String| KeyValueOp::Set(vec![(key.into(), value.into())]);
            let hoards = after(HOARDS).map(|len| len.parse().expect("a length"));
            let only = match (after(SIGNS).or(hoards.and(Some("h"))), after(FILLS)) {
                (Some(key), _) => Some(set(key, key.into())),
                (_, Some(len)) => Some(set(TEXTS[0], "x".repeat(len.parse().expect("a length")))),
                _ => (target == READER_PATH).then(|| KeyValueOp::Get(KEYS.map(Into::into).into())),
            };
            self.plan_operation(Guest {
                node,
                id,
                service,
                began: self.now,
                deadline,
                ends,
                only,
                hoards,
                is_stranded,
                actor,
            });
        }
    }

    fn plan_operation(&mut self, guest: Guest) {
        // A failure comes between two operations only if they lie far apart.
        let pause = match guest.only.is_none() && self.dice.percent(30) {
            true => self.dice.between(Duration::ZERO, guest.ends - self.clock(guest.node)),
            false => self.dice.scale(us(100), ms(100)),
        };
        self.after_on_clock(guest.node, pause, move |world| {
            let runs = world.host_of(guest.node, guest.id.activation).is_some();
            if runs && world.clock(guest.node) < guest.ends {
                world.start_operation(guest);
            }
        });
    }

    fn start_operation(&mut self, guest: Guest) {
        let op = guest.only.clone().unwrap_or_else(|| self.draft_operation(&guest.service));
        let place = self.next_id();
        let op = match guest.hoards.filter(|_| guest.id.number > 0) {
            Some(len) => KeyValueOp::Set(vec![(format!("h{place}"), "x".repeat(len).into())]),
            None => op,
        };
        let call = HostCall::KeyValue(KeyValueCall { store: STORE.into(), op: op.clone() });
        self.tell_as_guest(guest.node, guest.id, call);
        let is_late = self.observer.effects.is_given_up(&guest.actor, self.now);
        let is_unaware = guest.is_stranded && self.has_old_replicas(guest.node);
        let unknown_at = Instant::NEVER;
        let operation = Operation { guest, op, start: self.now, unknown_at, is_late, is_unaware };
        self.clients.data.open.insert(place, operation);
    }

    fn has_old_replicas(&self, node: NodeId) -> bool {
        let replicas = self.status(node).map(|it| it.replicas).unwrap_or_default();
        let is_sealed = |number| self.observer.sealed.iter().any(|it| it.number() == number);
        replicas.iter().any(|replica| is_sealed(replica.group))
    }

    /// Old replicas that come back go on from what has been done so far.
    pub fn fork_data(&mut self) {
        let bears_on_data = |it: &&Record| matches!(it, Record::Access(_) | Record::Change(_));
        self.clients.data.stranded = self.history.iter().filter(bears_on_data).cloned().collect();
    }

    pub fn last_writes(&self, service: &ServiceId, key: &CallKey) -> BTreeMap<ServiceId, Instant> {
        self.clients.data.writers.get(&(service.clone(), key.clone())).cloned().unwrap_or_default()
    }

    /// When each value that `service` was given before the loss was first sent, after its key.
    pub fn values_before_loss(&self, service: &ServiceId) -> BTreeMap<(String, String), Instant> {
        let mut sent = BTreeMap::new();
        for record in &self.clients.data.stranded {
            if let Record::Access(it @ Access { end: Some(_), .. }) = record
                && let Effect::Set(Some(value)) | Effect::Swap { new: value, .. } = &it.effect
                && it.service == *service
            {
                sent.entry((it.key.clone(), value.clone())).or_insert(it.start);
            }
        }
        sent
    }

    pub fn check_stranded_data(&mut self) {
        let accesses = std::mem::take(&mut self.clients.data.stranded);
        for violation in torpor_check::check(&accesses, &self.rules()).examples {
            if violation.rule == Rule::NotLinearizable {
                self.fail("NotLinearizable", format_args!("among old replicas: {violation}"));
            }
        }
    }

    /// A write has reached a node that would take it, if it led. Only a value tells whose it is.
    pub fn observe_write_offered(&mut self, access: &state::Access) {
        let op = &access.call.op;
        let has_value =
            matches!(op, KeyValueOp::Set(_) | KeyValueOp::Swap { .. } | KeyValueOp::Batch(_));
        if let Some(open) = self.clients.data.open.values().find(|it| has_value && it.op == *op) {
            self.observe_act(&open.guest.actor.clone(), access);
        }
    }

    fn draft_operation(&mut self, service: &ServiceId) -> KeyValueOp {
        let (key, value) = (self.dice.pick(&TEXTS).to_owned(), format!("v{}", self.next_id()));
        let read = self.clients.data.last_read.get(&(service.clone(), key.clone())).cloned();
        match self.dice.number(0..=11) {
            0..=1 => KeyValueOp::Get(TEXTS.into_iter().chain([COUNTER]).map(Into::into).collect()),
            2 => KeyValueOp::Get(vec![key]),
            3 => {
                let listing = Listing { prefix: key.clone(), has_values: true, ..Listing::all() };
                let all = KeyValueOp::Keys { cursor: None };
                self.dice.pick(&[KeyValueOp::Exists(key), all, KeyValueOp::List(listing)])
            }
            4 => KeyValueOp::Set(vec![(key, value.into())]),
            5 => KeyValueOp::Set(TEXTS.map(|key| (key.into(), value.clone().into())).into()),
            6 => KeyValueOp::Delete(vec![key]),
            7 => KeyValueOp::Swap { key, expected: read.flatten(), value: value.into() },
            8 => KeyValueOp::Batch(Batch {
                conditions: vec![(
                    key,
                    read.flatten().map_or(Condition::Absent, Condition::Equals),
                )],
                writes: TEXTS
                    .map(|key| (key.into(), Write::Set(value.clone().into(), Expiry::Never)))
                    .into(),
            }),
            _ => KeyValueOp::Increment { key: COUNTER.into(), delta: 1 },
        }
    }

    /// Gives the result back if it is for no such guest.
    pub fn answer_data_use(
        &mut self,
        node: NodeId,
        id: HostCallId,
        result: HostResult,
    ) -> Option<HostResult> {
        let mut open = self.clients.data.open.iter().rev();
        let is_asker = |it: &Guest| (it.node, it.id) == (node, id);
        let Some((&place, _)) = open.find(|(_, it)| is_asker(&it.guest)) else {
            return Some(result);
        };
        let mut operation = self.clients.data.open.remove(&place).expect("just found");
        let next =
            Guest { id: HostCallId { number: id.number + 1, ..id }, ..operation.guest.clone() };
        match result {
            Ok(HostReply::KeyValue(reply)) => self.record_operation(operation, Some(reply)),
            Err(HostFailure::Problem(problem)) if problem.executed != Executed::No => {
                self.reach(Rare::WriteUnknown);
                operation.unknown_at = self.now;
                self.record_operation(operation, None);
            }
            Err(HostFailure::Problem(problem)) if problem.code == Code::QuotaExceeded => {
                self.reach(Rare::DataOverQuota);
            }
            Err(HostFailure::Problem(_)) => {}
            other => self.fail("WrongReply", format_args!("{:?} got {other:?}", operation.op)),
        }
        if next.id.number < OPERATIONS_MAX {
            self.plan_operation(next);
        }
        None
    }

    /// Its operations may still take effect, so they stay open, under an ID that nothing answers.
    pub fn disconnect_data_use(&mut self, node: NodeId) {
        let guests = self.clients.data.open.values_mut().map(|operation| &mut operation.guest);
        guests.filter(|guest| guest.node == node).for_each(|guest| guest.id.number = u32::MAX);
    }

    /// Records the operations whose guests ended before their answers came.
    pub fn close_data_use(&mut self) {
        for operation in std::mem::take(&mut self.clients.data.open).into_values() {
            self.record_operation(operation, None);
        }
    }

    pub fn note_lone_pause(&mut self) {
        self.clients.data.lone_pauses.push(self.now);
    }

    fn true_deadline(&self, guest: &Guest) -> Instant {
        self.past_lone_pauses(guest.node, guest.began, guest.deadline)
    }

    /// In a cluster of one, no peer makes a node's clock catch up with a pause.
    pub fn past_lone_pauses(&self, node: NodeId, since: Instant, deadline: Instant) -> Instant {
        let unseen = self.machines[node].pauses.iter().filter(|pause| {
            pause.start >= since && self.clients.data.lone_pauses.contains(&pause.start)
        });
        unseen.fold(deadline, |deadline, pause| match pause.start < deadline {
            true => deadline + (pause.end - pause.start),
            false => deadline,
        })
    }

    fn record_operation(&mut self, operation: Operation, reply: Option<KeyValueReply>) {
        let Operation { guest, op, start, unknown_at, is_late, is_unaware } = operation;
        let deadline = self.true_deadline(&guest).min(unknown_at);
        let Guest { node, service, actor, is_stranded, .. } = guest;
        let is_read = op.is_read();
        if !is_read && reply.is_some() {
            self.observe_trace_of(&actor);
        }
        let (observed, mut writer) = (&self.observer.effects, Some(&actor));
        while let (Some(Purpose::Call(call)), Some(_), false) =
            (writer.map(|it| &it.purpose), &reply, is_read)
        {
            if let Some(key) = observed.keys.get(call) {
                let writes = self.clients.data.writers.entry(key.clone()).or_default();
                writes.insert(service.clone(), self.now);
            }
            writer = observed.callers.get(call);
        }
        let (holder, end) = (node_index(node), reply.is_some().then_some(self.now));
        let deadline = deadline.min(self.observer.effects.failed_at(&actor).unwrap_or(deadline));
        for (key, effect) in effects(op, reply) {
            if is_late && end.is_some() && effect.writes() {
                self.fail("ActedAfterFailure", format_args!("{actor:?} caused {effect:?}"));
            }
            if let Effect::Get(value) = &effect {
                let value = value.clone().map(Bytes::from);
                self.clients.data.last_read.insert((service.clone(), key.clone()), value);
            }
            let (service, writes) = (service.clone(), effect.writes());
            let access = Access { service, key, effect, holder, start, end, deadline };
            match (is_stranded && writes, end) {
                _ if is_unaware => self.clients.data.stranded.push(access.into()),
                (true, Some(_)) => self.fail("StrandedWrite", format_args!("{access:?}")),
                // If it shows all the same, nothing explains that.
                (true, None) => {}
                (false, _) => self.history.push(access.into()),
            }
        }
    }
}

/// What an operation did to each key, or with no reply may have done.
pub(super) fn effects(op: KeyValueOp, reply: Option<KeyValueReply>) -> Vec<(String, Effect)> {
    use {KeyValueOp as Op, KeyValueReply as Reply};
    let text = |value: Bytes| String::from_utf8_lossy(&value).into_owned();
    match (op, reply) {
        (op, None) if op.is_read() => Vec::new(),
        (Op::List(Listing { prefix, .. }), Some(Reply::Listed { items, cursor: None })) => {
            // Any other key shows as a value that nobody has written.
            let shown = |it: Item| if it.key == prefix { text(it.value) } else { it.key };
            vec![(prefix.clone(), Effect::Get(items.into_iter().map(shown).next_back()))]
        }
        (Op::Batch(Batch { mut conditions, writes }), reply) => {
            let (guarded, condition) = conditions.pop().expect("it has one");
            let expected =
                if let Condition::Equals(it) = condition { Some(text(it)) } else { None };
            if let Some(Reply::Batch(BatchResult::Failed(_))) = reply {
                return vec![(guarded, Effect::Mismatch { expected })];
            }
            let effect = |(key, write): (String, Write)| match write {
                Write::Set(new, _) if key == guarded => {
                    (key, Effect::Swap { expected: expected.clone(), new: text(new) })
                }
                Write::Set(new, _) => (key, Effect::Set(Some(text(new)))),
                other => unreachable!("no guest makes {other:?}"),
            };
            writes.into_iter().map(effect).collect()
        }
        (Op::Get(keys), Some(Reply::Values(values))) => {
            keys.into_iter().zip(values.into_iter().map(|it| Effect::Get(it.map(text)))).collect()
        }
        (Op::Exists(key), Some(Reply::Flag(exists))) => vec![(key, Effect::Exists(exists))],
        (Op::Keys { .. }, Some(Reply::Keys { keys, cursor: None })) => {
            let listed = |key: &str| (key.into(), Effect::Exists(keys.iter().any(|it| it == key)));
            TEXTS.into_iter().chain([COUNTER]).map(listed).collect()
        }
        (Op::Set(pairs), None | Some(Reply::Done)) => {
            pairs.into_iter().map(|(key, value)| (key, Effect::Set(Some(text(value))))).collect()
        }
        (Op::Delete(keys), None | Some(Reply::Done)) => {
            keys.into_iter().map(|key| (key, Effect::Set(None))).collect()
        }
        (Op::Increment { key, delta }, None) => vec![(key, Effect::Increment { delta, sum: None })],
        (Op::Increment { key, delta }, Some(Reply::Counter(sum))) => {
            vec![(key, Effect::Increment { delta, sum: Some(sum) })]
        }
        (Op::Swap { key, expected, .. }, Some(Reply::Flag(false))) => {
            vec![(key, Effect::Mismatch { expected: expected.map(text) })]
        }
        (Op::Swap { key, expected, value }, None | Some(Reply::Flag(true))) => {
            vec![(key, Effect::Swap { expected: expected.map(text), new: text(value) })]
        }
        (op, reply) => unreachable!("{op:?} got {reply:?}"),
    }
}
