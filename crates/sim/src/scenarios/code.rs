//! Code that comes and goes: collection under faults, and a disk that has no room for it.

pub mod rebuilds;

use std::collections::BTreeSet;

use torpor_core::code::repair::CodeEvent;
use torpor_core::config::Collection;
use torpor_core::event::Event;
use torpor_model::ServiceId;
use torpor_model::api::Change;
use torpor_state::Retention;
use torpor_state::map::NodeId;

use super::{forbid, measure, prepare, random, succeeded};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{Dice, ms, secs, us};
use crate::machine::Lag;
use crate::setup::Setup;
use crate::world::{Script, World};

/// Rounds that follow each other so closely that uploads race with them.
pub fn hasty(dice: &mut Dice) -> Collection {
    let retention = Retention { unused: dice.pick(&[secs(1), secs(3)]), deleted: secs(2) };
    Collection {
        pause: dice.pick(&[ms(200), secs(1)]),
        wait: dice.pick(&[ms(600), secs(3)]),
        retention,
    }
}

pub fn setup(mut setup: Setup, dice: &mut Dice) -> Setup {
    for bounds in &mut setup.bounds {
        (bounds.collection, bounds.history_generations) = (hasty(dice), dice.pick(&[1, 2, 3]));
    }
    setup.workload.change_gap = ms(200);
    Setup { duration: secs(12), noises: 0, ..setup }
}

/// After the faults, every service but one is deleted, and only what is still named may be left.
pub fn collection(world: &mut World) -> Script {
    random(world);
    world.audit()?;
    let services = world.clients.services.clone();
    for service in services.iter().skip(1).cloned() {
        let delete = world.keyed_change(service, Change::Delete);
        let _deleted_before = world.ask(None, &delete)?;
    }
    let kept = world.setup.bounds.iter().map(|bounds| bounds.history_generations).max();
    // A generation with a canary has two revisions. Each names a component, and may have an image, and a listing with three parts.
    let workload = world.setup.workload;
    let of_revision =
        if workload.site_percent > 0 { 5 } else { 1 } + usize::from(workload.prepares);
    let named_max = 2 * of_revision * kept.expect("there is a node") as usize;
    let map = world.map.clone();
    for _ in 0..120 {
        world.run_for(secs(1));
        let mut all = BTreeSet::new();
        let mut holds_only_named = |node| {
            let named: BTreeSet<_> =
                map.groups_of(node).flat_map(|it| world.recorded_code(it)).collect();
            all.extend(named.iter().copied());
            world.machines[node].disk.contents().code.present.is_subset(&named)
        };
        if map.members.iter().all(|member| holds_only_named(member.id)) && all.len() <= named_max {
            return Ok(());
        }
    }
    measure(world, "minutes until unused code was gone", 2, 1)
}

/// One disk takes no more code while every service is rolled out, and no call notices.
pub fn no_room(world: &mut World) -> Script {
    let (services, full) = (prepare(world)?, NodeId(1));
    world.machines[full].disk.contents().code.no_room = true;
    services.iter().try_for_each(|service| world.deploy(service, None))?;
    world.run_for(secs(3));
    let lacks = world.status(full).is_some_and(|status| status.wanted_components > 0);
    let ready = world.status(full).is_some_and(|status| status.ready);
    measure(world, "nodes that are ready without their code", u64::from(lacks && ready), 0)?;
    for service in services.iter().cycle().take(20) {
        for entry in world.nodes() {
            world.call(entry, CallDraft::plain(service), Box::new(|_, _| {}));
        }
        world.run_for(ms(50));
    }
    world.wait_for("the answers", RECOVERY, |world| world.clients.are_idle().then_some(()))?;
    forbid(world, "a call went to the node without room", |call| !succeeded(call))?;
    world.machines[full].disk.contents().code.no_room = false;
    world.wait_until_ready()?;

    // Only a count knows of damaged code, and nothing else will try the disk again.
    world.machines[full].disk.contents().code.no_room = true;
    world.machines[full].disk.contents().code.present.clear();
    world.tell(full, Event::Code(CodeEvent::Damaged));
    world.run_for(secs(2));
    world.machines[full].disk.contents().code.no_room = false;
    world.wait_until_ready()
}

pub fn slow_setup(mut setup: Setup) -> Setup {
    let quick = Collection { pause: ms(200), wait: ms(600), ..Collection::default() };
    setup.bounds.iter_mut().for_each(|bounds| bounds.collection = quick);
    setup
}

/// An upload counts on a replica whose disk then takes seconds to write the entry that names it.
pub fn slow_collector(world: &mut World) -> Script {
    let (services, full, slow) = (prepare(world)?, NodeId(1), NodeId(2));
    world.machines[full].disk.contents().code.no_room = true;
    let stored = |world: &World| world.machines[slow].disk.contents().code.present.clone();
    // The disk slows down while the code is on its way, or just as it has come.
    for (service, awaits_code) in services.iter().flat_map(|it| [(it, false), (it, true)]) {
        let ((upload, _), before) = (world.draft_deploy(service, 100), stored(world));
        world.control(full, upload, Box::new(|_, _| {}));
        world.run_for(us(500));
        let end = world.now + secs(1);
        while awaits_code && stored(world).is_subset(&before) && world.now < end {
            world.run_for(us(100));
        }
        world.machines[slow].disk_lag = Lag { by: secs(4), until: world.now + secs(4) };
        world.run_for(secs(12));
    }
    world.machines[full].disk.contents().code.no_room = false;
    world.wait_until_ready()?;
    freeze_an_upload(world, &services[0])
}

/// Its entry freezes once the code is stored, and asks for the row only when the others have collected that.
fn freeze_an_upload(world: &mut World, service: &ServiceId) -> Script {
    let stored = |world: &World, node| world.machines[node].disk.contents().code.present.clone();
    for entry in world.nodes() {
        let others: Vec<_> =
            world.nodes().filter(|it| *it != entry).map(|it| (it, stored(world, it))).collect();
        let ((upload, _), end) = (world.draft_deploy(service, 100), world.now + secs(1));
        world.control(entry, upload, Box::new(|_, _| {}));
        while others.iter().all(|(it, before)| stored(world, *it).is_subset(before))
            && world.now < end
        {
            world.run_for(us(20));
        }
        world.freeze(entry, secs(5), false);
        world.run_for(secs(8));
    }
    world.wait_until_ready()
}
