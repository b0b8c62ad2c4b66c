//! Calls, from their sending to their record in the history.

use std::time::Duration;

use bytes::Bytes;
use torpor_check::history::{self, Answer, Ending};
use torpor_core::event::{Event, FencedReply, RequestId};
use torpor_core::telemetry::calls::Begun;
use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, CallIds, Kind, LedgerStatus, Reply, Request, Scheme};
use torpor_model::overload::Overload;
use torpor_model::stream::Streams;
use torpor_model::{CallKey, Code, Instant, Outcome, OutcomeKind, ServiceId, limits};
use torpor_state::map::NodeId;

use crate::clock::{longest, shortest};
use crate::files::{PAGE, is_for_a_file};
use crate::guests;
use crate::observer::node_index;
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::{Then, World};

/// Or a client that repeats each refused call would keep time from passing.
const DOOR_REFUSAL_TIME: Duration = Duration::from_micros(200);

/// All of a call but its entry.
#[derive(Clone, Debug)]
pub struct CallDraft {
    pub service: ServiceId,
    pub key: Option<CallKey>,
    pub timeout: Option<Duration>,
    pub target: String,
    pub body: Bytes,
    /// Whose credentials it bears.
    pub user: Option<&'static str>,
    /// A custom domain, which the entry's edge takes to lead to `service`.
    pub host: Option<&'static str>,
    /// With `Both`, it leaves ahead of its body.
    pub streams: Streams,
}

impl CallDraft {
    pub fn plain(service: &ServiceId) -> CallDraft {
        let service = service.clone();
        CallDraft {
            service,
            key: None,
            timeout: None,
            target: "/echo".into(),
            body: Bytes::new(),
            user: None,
            host: None,
            streams: Streams::Response,
        }
    }
}

pub struct OpenCall {
    record: history::Call,
    /// None for a guest's call, which its node records.
    begun: Option<Begun>,
    /// The client's own timeout.
    asked: Duration,
    deployed: bool,
    then: Then<Option<Answer>>,
}

fn true_ms(timeout: Duration) -> u32 {
    longest(timeout).as_micros().div_ceil(1000) as u32
}

pub fn answer_of(reply: &Reply) -> Answer {
    let (status, problem, guest) = match &reply.outcome {
        Outcome::Success(response) => (response.status, None, guests::reply_of(response)),
        Outcome::Problem(problem) => (problem.code.status(), Some(problem), None),
    };
    Answer {
        outcome: reply.kind(),
        status,
        code: problem.map(|problem| problem.code),
        executed: problem.map(|problem| problem.executed),
        generation: reply.generation,
        replayed: reply.ledger_status == LedgerStatus::Replayed,
        guest,
    }
}

impl World {
    /// Sends a call to a node that is up. `then` gets no answer if the connection ends first.
    pub fn call(
        &mut self,
        entry: NodeId,
        draft: CallDraft,
        then: Then<Option<Answer>>,
    ) -> RequestId {
        let (id, mut call) = self.open_call(entry, draft, then);
        let (arrived, is_awake) = (self.clock(entry), self.machines[entry].is_awake());
        self.clients.calls.get_mut(&id).expect("it is open").begun =
            Some(Begun::of(&call, Origin::Client, arrived));
        if !is_awake || self.clients.doors.admits(entry, id, &mut call, arrived) {
            self.pass_to_core(entry, id, call);
        } else {
            self.reach(Rare::RefusedAtDoor);
            let refusal = Reply::unrecorded(Overload::CoreQueue.into(), call.key.is_some());
            self.after(DOOR_REFUSAL_TIME, move |world| {
                if world.clients.calls.contains_key(&id) {
                    world.take_reply(id, refusal, None);
                }
            });
        }
        id
    }

    pub fn open_call(
        &mut self,
        entry: NodeId,
        draft: CallDraft,
        then: Then<Option<Answer>>,
    ) -> (RequestId, Call) {
        let CallDraft { service, key, timeout, target, body, user, host, streams } = draft;
        let credentials = user.map(|user| (guests::USER_HEADER, user.to_string()));
        let id = RequestId(self.next_id());
        let (method, body) = if is_for_a_file(&target) || target == PAGE {
            ("GET", Bytes::new())
        } else {
            ("POST", body)
        };
        let own_host = || format!("{}.{}.localhost", service.service, service.tenant).into();
        let request = Request {
            method: method.into(),
            scheme: Scheme::Http,
            authority: host.map_or_else(own_host, Into::into),
            target: target.into(),
            headers: [(guests::CALL_HEADER, id.0.to_string())]
                .into_iter()
                .chain(credentials)
                .collect(),
            body,
            streams,
        };
        let asked = timeout.unwrap_or(limits::TIMEOUT_MAX.0);
        let deployed = self.clients.acknowledged.contains_key(&service);
        let record = history::Call {
            id: id.0,
            service: service.clone(),
            key: key.clone(),
            request: guests::hash_of(&request),
            entry: node_index(entry),
            timeout_ms: true_ms(asked.min(self.setup.workload.timeout)),
            start: self.now,
            end: self.now,
            ending: Ending::Unanswered,
        };
        if let Some(key) = &key {
            self.clients.keys.entry((service.clone(), key.clone())).or_default();
            self.observer.effects.keys.insert(id.0, (service.clone(), key.clone()));
        }
        trace!(self, "client sends call {} to n{}", id.0, entry.0);
        self.clients.calls.insert(id, OpenCall { record, begun: None, asked, deployed, then });
        let ids = CallIds::new(id.0);
        (id, Call { ids, key, timeout, ..Call::new(Kind::Client, service, request) })
    }

    /// An entry that forwards a call knows only its client's timeout. The service's own is then for
    /// the holder to enforce, and the observer checks that there.
    pub fn observe_forwarding(&mut self, id: RequestId) {
        if let Some(open) = self.clients.calls.get_mut(&id) {
            open.record.timeout_ms = true_ms(open.asked);
        }
    }

    /// When a call was sent, if it is still open.
    pub fn has_client_at(&self, entry: NodeId) -> bool {
        self.clients.calls.values().any(|it| it.record.entry == node_index(entry))
    }

    pub fn start_of_call(&self, id: u64) -> Option<Instant> {
        Some(self.clients.calls.get(&RequestId(id))?.record.start)
    }

    pub(super) fn time_left(&self, id: RequestId) -> Duration {
        let OpenCall { record, asked, .. } = &self.clients.calls[&id];
        (record.start + shortest(self.setup.workload.timeout.min(*asked))) - self.now
    }

    pub(super) fn time_left_of_client(&self, id: u64) -> Duration {
        let open = self.clients.calls.get(&RequestId(id));
        open.map_or(Duration::ZERO, |it| (it.record.start + it.asked) - self.now)
    }

    pub fn hang_up(&mut self, entry: NodeId, id: RequestId) {
        if self.clients.calls.contains_key(&id) {
            let in_core = self.clients.edge.close(id);
            self.end_call(id, Ending::HungUp);
            self.clients.hung_up.insert(id);
            in_core.into_iter().for_each(|id| self.tell(entry, Event::HungUp { id }));
        }
    }

    pub fn answer_call(&mut self, entry: NodeId, id: RequestId, fenced: FencedReply) {
        let Some(fenced) = self.answer_job(id, fenced) else { return };
        let id = self.clients.edge.call_of(id);
        if let Some(open) = self.clients.calls.get(&id) {
            let now = self.clock(entry);
            self.clients.doors.observe(
                entry,
                &open.record.service,
                (&fenced, self.now - open.record.start),
                now,
            );
            self.take_first_reply(entry, id, fenced);
        } else if !self.clients.hung_up.remove(&id) {
            self.fail("AnsweredTwice", format_args!("n{} answered call {}", entry.0, id.0));
        }
    }

    pub(super) fn take_reply(&mut self, id: RequestId, reply: Reply, confirmed: Option<NodeId>) {
        let open = &self.clients.calls[&id];
        let (service, key) = (open.record.service.clone(), open.record.key.clone());
        let (entry, answer) = (NodeId(open.record.entry as u16 + 1), answer_of(&reply));
        if let Some(begun) = open.begun.clone() {
            self.record_call(entry, service.clone(), begun.answered(&reply, self.clock(entry)));
        }
        if answer.code == Some(Code::LeaseLost) {
            self.observer.abandoned.give_up(id.0, entry);
        }
        if let Some(guest) = &answer.guest {
            self.observe_result(&service, key.as_ref(), guest.nonce, entry, confirmed.is_some());
        }
        for (reached, rare) in [
            (answer.replayed, Rare::OutcomeReplayed),
            (key.is_some() && answer.outcome == OutcomeKind::Refusal, Rare::RefusalRecorded),
            (answer.code == Some(Code::KeyReused), Rare::KeyReused),
        ] {
            if reached {
                self.reach(rare);
            }
        }
        self.end_call(id, Ending::Answered(answer));
    }

    pub(super) fn disconnect_calls(&mut self, node: NodeId) {
        self.disconnect_streams(node);
        let open = self.clients.calls.iter();
        let on_node = open.filter(|(_, open)| open.record.entry == node_index(node));
        for id in on_node.map(|(id, _)| *id).collect::<Vec<_>>() {
            // A guest ends with its node, if it has not ended before.
            let is_guests = self.clients.calls[&id].begun.is_none();
            self.end_call(id, if is_guests { Ending::HungUp } else { Ending::Unanswered });
        }
        self.clients.doors.end_process(node);
    }

    pub(super) fn end_call(&mut self, id: RequestId, ending: Ending) {
        let OpenCall { mut record, asked, deployed, then, .. } =
            self.clients.calls.remove(&id).expect("it is open");
        self.clients.doors.end_call(NodeId(record.entry as u16 + 1), id, &record.service);
        self.clients.edge.close(id);
        self.forget_stream(id.0);
        // A key is looked up even while there is no service, and so no timeout of a service.
        if record.key.is_some() && (!deployed || self.clients.deleted.contains_key(&record.service))
        {
            record.timeout_ms = true_ms(asked);
        }
        trace!(self, "client ends call {}: {ending:?}", id.0);
        let record = history::Call { end: self.now, ending, ..record };
        let answer = record.answer().cloned();
        self.count_ending(match (&answer, &record.ending) {
            (Some(Answer { code: None, .. }), _) => "call: success".into(),
            (Some(Answer { code: Some(code), outcome, .. }), _) => {
                format!("call: {}, {code}", outcome.as_str())
            }
            (None, Ending::HungUp) => "call: hung up".into(),
            (None, _) => "call: its entry stopped".into(),
        });
        if let (Some(key), Some(answer)) = (&record.key, &answer)
            && answer.outcome != OutcomeKind::Undecided
        {
            self.clients.keys.insert((record.service.clone(), key.clone()), true);
        }
        self.observer.effects.call_ended(&record);
        let key = record.key.map(|key| match self.clients.reused_keys.contains(&key) {
            true => format!("{key}-again").parse().expect("it is a key"),
            false => key,
        });
        self.history.push(history::Call { key, ..record }.into());
        self.after(super::REACTION, move |world| then(world, answer));
    }
}
