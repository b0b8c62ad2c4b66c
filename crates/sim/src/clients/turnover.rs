//! A tenant that is suspended, resumed and deleted under calls, and whose name then goes to another owner.
//!
//! Its operator takes one step after another, and repeats each with its key until it has an answer.

use torpor_check::history::{self, Action, Answer, ChangeResult};
use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_model::api::Change;
use torpor_model::tenant::TenantState;
use torpor_model::{CallKey, Code, Generation, Instant, ServiceId};
use torpor_state::map::{Hash, NodeId};

use super::register::Register;
use super::{CallDraft, ControlResult};
use crate::dice::ms;
use crate::rare::Rare;
use crate::world::{Then, World};

pub struct Turnover {
    state: Register<TenantState>,
    /// The keys that have succeeded for the present owner, and those of earlier ones that are free again.
    own_keys: Vec<CallKey>,
    freed_keys: Vec<CallKey>,
    /// The highest that an earlier owner had.
    pub floor: Generation,
    has_operator: bool,
}

impl Default for Turnover {
    fn default() -> Turnover {
        let (own_keys, freed_keys, floor, has_operator) = Default::default();
        let state = Register::new(TenantState::Active);
        Turnover { state, own_keys, freed_keys, floor, has_operator }
    }
}

pub(super) fn service() -> ServiceId {
    let [tenant, service] = ["passing", "shop"].map(|it| it.parse().expect("it is a name"));
    ServiceId { tenant, service }
}

impl World {
    /// A later workload only calls, as the first one's operator may have stopped in the middle of a step.
    pub(super) fn plan_turnover(&mut self, end: Instant) {
        if !std::mem::replace(&mut self.clients.turnover.has_operator, true) {
            self.move_in();
        }
        self.recur(ms(80), end, |world| {
            world.workload_entry().into_iter().for_each(|entry| world.call_passing_tenant(entry));
        });
        if self.clients.jobs.settings.is_some() {
            self.recur(ms(500), end, |world| world.make_jobs(&service()));
        }
    }

    /// Repeats a request until its answer is final, or the run winds down.
    pub(super) fn keep_asking(&mut self, request: ControlRequest, then: Then<ControlResult>) {
        let pause = self.dice.scale(ms(20), ms(400));
        self.after(pause, move |world| match world.any_entry() {
            _ if world.winding_down => {}
            None => world.keep_asking(request, then),
            Some(entry) => world.control(
                entry,
                request.clone(),
                Box::new(|world, result| match result {
                    Err(problem) if problem.code.is_transient() => world.keep_asking(request, then),
                    result => then(world, result),
                }),
            ),
        });
    }

    fn move_in(&mut self) {
        let (upload, mut change) = self.draft_deploy(&service(), 100);
        if let Change::Deploy { revision, .. } = &mut change {
            revision.schedules.clear();
        }
        let deploy = self.keyed_change(service(), change);
        let deployed = |world: &mut World, result: ControlResult| match result {
            Ok(_) => world.after(ms(300), World::give_next_order),
            Err(_) => world.move_in(),
        };
        self.keep_asking(
            upload,
            Box::new(move |world, _| world.keep_asking(deploy, Box::new(deployed))),
        );
    }

    fn give_next_order(&mut self) {
        use TenantState::{Active, Deleting, Suspended};
        let state = self.dice.pick(&[Suspended, Suspended, Active, Deleting, Deleting]);
        let (tenant, key) = (service().tenant, Some(self.new_key()));
        let order = ControlRequest::Tenant(TenantRequest::Order { tenant, state, unix_ms: 0, key });
        let place = self.clients.turnover.state.begin(state, self.now);
        let keys = if state == Deleting { self.begin_deletion() } else { Vec::new() };
        let then = move |world: &mut World, result: ControlResult| {
            // An earlier attempt may yet take effect, so nothing could be expected of another order.
            let Ok(_) = result else { return };
            world.clients.turnover.state.acknowledge(place, world.now);
            world.hardest_entries().into_iter().for_each(|it| world.call_passing_tenant(it));
            match state {
                Deleting => world.await_free_name(keys),
                _ => world.after(ms(300), World::give_next_order),
            }
        };
        self.keep_asking(order, Box::new(then));
    }

    /// Returns the keys whose outcomes will go with the tenant.
    fn begin_deletion(&mut self) -> Vec<CallKey> {
        let (service, start, result) = (service(), self.now, ChangeResult::Unknown);
        self.clients.deleted.entry(service.clone()).or_insert(start);
        self.observer.erased.insert(Hash::of_service(&service));
        let (key, action) = (None, Action::Purge);
        self.history
            .push(history::Change { service, key, action, start, end: start, result }.into());
        std::mem::take(&mut self.clients.turnover.own_keys)
    }

    fn await_free_name(&mut self, keys: Vec<CallKey>) {
        let status = ControlRequest::Tenant(TenantRequest::Status { tenant: service().tenant });
        let then = |world: &mut World, result: ControlResult| {
            if !result.is_err_and(|problem| problem.code == Code::NotFound) {
                return world.await_free_name(keys);
            }
            let turnover = &mut world.clients.turnover;
            let place = turnover.state.begin(TenantState::Active, world.now);
            turnover.state.acknowledge(place, world.now);
            (turnover.freed_keys, turnover.floor) = (keys, world.clients.acknowledged[&service()]);
            world.clients.jobs.hand_over(&service(), turnover.floor);
            world.move_in();
        };
        self.keep_asking(status, Box::new(then));
    }

    fn call_passing_tenant(&mut self, entry: NodeId) {
        let (start, floor) = (self.now, self.clients.turnover.floor);
        let has_moved_in = self.clients.acknowledged.get(&service()).is_some_and(|it| *it > floor);
        let reused = self.clients.turnover.freed_keys.pop_if(|_| has_moved_in);
        self.clients.reused_keys.extend(reused.clone());
        let new = (reused.is_none() && self.dice.percent(50)).then(|| self.new_key());
        let key = reused.or(new.clone());
        let then = move |world: &mut World, answer: Option<Answer>| {
            // The audit is to expect no outcome.
            world.clients.keys.retain(|(it, _), _| *it != service());
            let Some(answer) = answer else { return };
            world.clients.turnover.own_keys.extend(new.filter(|_| answer.guest.is_some()));
            world.judge_standing(start, floor, &answer);
        };
        self.call(entry, CallDraft { key, ..CallDraft::plain(&service()) }, Box::new(then));
    }

    /// Each owner sends each key once.
    fn judge_standing(&mut self, start: Instant, floor: Generation, answer: &Answer) {
        let has_run = answer.guest.is_some();
        if has_run && answer.generation <= Some(floor) {
            self.fail("HandedOver", format_args!("the owner after {floor} got {answer:?}"));
        } else if has_run && floor > Generation(0) {
            self.reach(Rare::NextOwnerCalled);
        }
        let orders = &self.clients.turnover.state;
        let mut states = orders.in_force(start, self.now).map(|it| it.value);
        let is_explained = states.any(|state| has_run == (state == TenantState::Active));
        drop(states);
        if (has_run || answer.code == Some(Code::TenantSuspended)) && !is_explained {
            self.fail(
                "StaleStanding",
                format!("a call at {start:?} got {answer:?} after {orders:?}"),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::{Dice, secs};
    use crate::setup::Setup;

    #[test]
    fn a_second_workload_moves_nobody_in_behind_a_deletion() {
        let mut world = World::new(Default::default(), Setup::calm(3), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        world.plan_turnover(world.now);
        let is_deleting = |it: &mut World| it.clients.deleted.get(&service()).map(drop);
        world.wait_for("a deletion", secs(60), is_deleting).unwrap();
        world.run_for(secs(3));
        world.winding_down = true;
        world.run_for(secs(20));
        world.winding_down = false;
        world.plan_turnover(world.now + secs(3));
        world.run_for(secs(4));
        assert_eq!(world.report.failures, []);
    }
}
