//! An operator who switches the cluster to another program amid the faults.

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::Instant;
use torpor_model::upgrade::{Program, Slot, Step, Version};

use super::ControlResult;
use crate::audit::RECOVERY;
use crate::programs::FIRST;
use crate::rare::Rare;
use crate::world::{Script, World, failure};

const NEXT: Program = Program { release: Version([9, 0, 0]), protocol: 9, ..FIRST };

impl World {
    pub(super) fn plan_switch(&mut self, end: Instant) {
        self.machines.0.iter_mut().for_each(|machine| machine.programs.next = Some(NEXT));
        self.keep_inquiring_for_orders();
        let delay = self.dice.between(Default::default(), (end - self.now) / 3);
        self.after(delay, |world| world.take_step(Step::Prepare { program: Slot::Next }));
    }

    fn take_step(&mut self, step: Step) {
        let then = move |world: &mut World, result: ControlResult| match (result, step) {
            (Err(_), _) => world.take_step(step),
            (Ok(_), Step::Prepare { .. }) => world.take_step(Step::Switch {}),
            (Ok(_), _) => world.reach(Rare::SwitchOrdered),
        };
        let drafted = move |world: &mut World, result| match (result, world.workload_entry()) {
            (Ok(ControlReply::Order(order)), Some(entry)) => {
                world.control(entry, ControlRequest::GiveOrder(order, None), Box::new(then))
            }
            _ => world.take_step(step),
        };
        self.keep_asking(ControlRequest::DraftOrder(step, None, None), Box::new(drafted));
    }

    /// Once the faults have healed, all members come to follow the latest order.
    pub fn audit_switch(&mut self) -> Script {
        if !self.setup.workload.switches {
            return Ok(());
        }
        self.wait_for_answers()?;
        self.run_for(RECOVERY / 4);
        let settled = self.wait_for("the switch", 2 * RECOVERY, |world| {
            let all = || world.nodes().map(|node| &world.machines[node].programs);
            let latest = all().map(|it| it.order).max_by_key(|order| order.number)?;
            all()
                .all(|it| !it.is_paused() && latest.replacement(it.running).is_none())
                .then_some(())
        });
        settled.map_err(|_| failure("LeftBehind", "not all members have followed the switch"))
    }
}
