//! A service's owner and its guests use the same keys, while its shard loses leaders and moves, and while the
//! service is deleted, rolled back and purged. The checker of key-value data judges it all.

use torpor_model::api::Change;

use super::load::add_tenant;
use super::measure;
use super::placement::change_members;
use crate::audit::RECOVERY;
use crate::churn;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::world::{Script, World, failure};

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "shop", 1)?.remove(0);
    let end = world.now + secs(3600);
    world.recur(ms(40), end, World::use_store);
    world.recur(ms(200), end, World::call_for_data);
    for fault in [Fault::Freeze, Fault::Isolate, Fault::PowerLossInCommit] {
        world.run_for(secs(1));
        let leader =
            world.wait_for("a leader", RECOVERY, |it| it.leader_of(it.shard_of(&service)))?;
        let span = world.dice.between(ms(300), secs(3));
        world.strike(fault, leader, span);
        world.run_for(span);
    }
    // The slowest repeats of the first writes come now.
    world.run_for(secs(8));
    let to = world.clients.acknowledged[&service];
    for change in [Change::Delete, Change::Rollback { to }, Change::Purge] {
        let request = world.keyed_change(service.clone(), change);
        world.ask(None, &request)?.map_err(|it| failure("NoProgress", it))?;
        world.run_for(ms(300));
    }
    world.deploy(&service, None)?;
    let (leaver, count) = (world.map.replicas(world.shard_of(&service))[0], world.nodes().count());
    change_members(world, churn::join(count + 1))?;
    change_members(world, churn::drain(leaver))?;
    world.wait_until_placed()?;
    let reads = world.report.endings.get("owner's read: answered").copied().unwrap_or(0);
    measure(world, "runs with under 20 reads by the owner", (reads < 20).into(), 0)
}
