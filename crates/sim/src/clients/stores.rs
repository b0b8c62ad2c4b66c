//! A service's owner, who reads and writes its data through the control API, as `torpor kv` does.
//!
//! The accesses enter the history beside those of guests. All attempts at a write with a key are one access.

use std::ops::Range;

use torpor_check::history::{Access, Record};
use torpor_core::config::CONTROL_TIMEOUT;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::{CallKey, Executed, Instant, ServiceId};
use torpor_state as state;
use torpor_state::map::NodeId;

use super::data::{STORE, TEXTS, effects};
use super::{ControlResult, KEYS};
use crate::dice::{ms, secs};
use crate::rare::Rare;
use crate::world::{Then, World};

const REPEATS_MAX: u32 = 3;
/// More would make the checker's search too large.
const OPEN_MAX: usize = 3;

#[derive(Clone)]
struct Operation {
    service: ServiceId,
    op: KeyValueOp,
    key: Option<CallKey>,
    /// Of its latest read or write.
    start: Instant,
    /// The places of its accesses in the history, once it may have had an effect.
    places: Option<Range<usize>>,
    repeats: u32,
}

impl World {
    pub fn use_store(&mut self) {
        let (service, text) = (self.any_service(), self.dice.pick(&TEXTS).to_owned());
        let value = bytes::Bytes::from(format!("o{}", self.next_id()));
        let op = match self.dice.number(0..=9) {
            0..=3 => KeyValueOp::Get(KEYS.map(Into::into).into()),
            4 => KeyValueOp::Keys { cursor: None },
            5..=6 => KeyValueOp::Set(vec![(text, value)]),
            7..=8 => KeyValueOp::Set(TEXTS.map(|key| (key.into(), value.clone())).into()),
            _ => KeyValueOp::Delete(vec![text]),
        };
        let key = (writes(&op) && self.dice.percent(70)).then(|| self.new_key());
        self.attempt(Operation { service, op, key, start: self.now, places: None, repeats: 0 });
    }

    /// The steps of the server's edge.
    fn attempt(&mut self, operation: Operation) {
        let Some(entry) = self.workload_entry() else { return };
        let service = operation.service.clone();
        let then = move |world: &mut World, result| {
            let Ok(ControlReply::Generation(record)) = result else { return };
            let call = KeyValueCall { store: STORE.into(), op: operation.op.clone() };
            let (service, generation) = (operation.service.clone(), record.generation);
            let access = state::Access { service, generation, call };
            match writes(&operation.op) {
                true => world.write_keys(entry, access, operation),
                false => world.read_keys(entry, access, operation),
            }
        };
        self.control(entry, ControlRequest::Service { service }, Box::new(then));
    }

    fn go_on_at(&mut self, entry: NodeId, request: ControlRequest, then: Then<ControlResult>) {
        let open = self.clients.requests.values().filter(|it| {
            matches!(it.request, ControlRequest::ReadKeys(_) | ControlRequest::WriteKeys { .. })
        });
        if open.count() < OPEN_MAX && !self.winding_down && self.up_nodes().contains(&entry) {
            self.control(entry, request, then);
        }
    }

    fn read_keys(&mut self, entry: NodeId, access: state::Access, mut operation: Operation) {
        operation.start = self.now;
        let then = move |world: &mut World, result| {
            if let Ok(ControlReply::KeyValue(reply)) = result {
                world.count_ending("owner's read: answered".into());
                world.record_accesses(&operation, Some(reply));
            }
        };
        self.go_on_at(entry, ControlRequest::ReadKeys(access), Box::new(then));
    }

    fn write_keys(&mut self, entry: NodeId, access: state::Access, mut operation: Operation) {
        let tenant = access.service.tenant.clone();
        let then = move |world: &mut World, result| {
            let Ok(ControlReply::KeyValueQuota { bytes }) = result else { return };
            let key = operation.key.clone();
            operation.start = world.now;
            let write = ControlRequest::WriteKeys { access, quota_bytes: bytes, key };
            world.go_on_at(entry, write, Box::new(|it, result| it.end_write(operation, result)));
        };
        self.go_on_at(entry, ControlRequest::KeyValueQuota { tenant }, Box::new(then));
    }

    /// One with a key is often repeated, also when it was confirmed.
    fn end_write(&mut self, mut operation: Operation, result: ControlResult) {
        if result.as_ref().is_err_and(|it| it.executed == Executed::No) {
            return;
        }
        let places =
            operation.places.take().unwrap_or_else(|| self.record_accesses(&operation, None));
        for record in self.history[places.clone()].iter_mut().filter(|_| result.is_ok()) {
            if let Record::Access(access) = record {
                access.end.get_or_insert(self.now);
            }
        }
        if result.is_ok() && operation.repeats > 0 {
            self.reach(Rare::OwnersWriteRepeated);
        }
        let is_repeated = self.dice.percent(if result.is_ok() { 30 } else { 80 });
        if operation.key.is_some() && operation.repeats < REPEATS_MAX && is_repeated {
            let again =
                Operation { places: Some(places), repeats: operation.repeats + 1, ..operation };
            // A client may wait for longer than any node tries.
            let delays = [self.dice.scale(ms(1), secs(2)), CONTROL_TIMEOUT + secs(3)];
            let delay = self.dice.weighted(&[(3, delays[0]), (1, delays[1])]);
            self.after(delay, |world| world.attempt(again));
        }
    }

    /// No lease fences the owner, so a write with no reply may take effect at any later time.
    fn record_accesses(
        &mut self,
        Operation { service, op, start, .. }: &Operation,
        reply: Option<KeyValueReply>,
    ) -> Range<usize> {
        let (first, start, end) = (self.history.len(), *start, reply.is_some().then_some(self.now));
        for (key, effect) in effects(op.clone(), reply) {
            let (service, holder, deadline) = (service.clone(), u32::MAX, Instant::NEVER);
            self.history.push(Access { service, key, effect, holder, start, end, deadline }.into());
        }
        first..self.history.len()
    }
}

fn writes(op: &KeyValueOp) -> bool {
    matches!(op, KeyValueOp::Set(_) | KeyValueOp::Delete(_))
}
