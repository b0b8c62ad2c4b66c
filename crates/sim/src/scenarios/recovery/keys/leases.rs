//! A call that began among old replicas, whose node hears of a recovery while it runs.

use super::*;
use crate::churn;
use crate::scenarios::placement::change_members;

fn outlasts_recovery(world: &mut World) -> Script {
    world.setup.workload.timeout = secs(300);
    let service = prepare(world)?.remove(0);
    let (holder, survivor, shard) = (NodeId(1), NodeId(3), world.shard_of(&service));
    let draft = CallDraft { target: "/sleep/200000".into(), ..CallDraft::plain(&service) };
    let call = world.call(holder, draft, Box::new(|_, _| {}));
    world.run_for(secs(1));
    change_members(world, churn::drain(NodeId(5)))?;
    world.wait_until_placed()?;
    assert_ne!(world.shard_of(&service), shard);

    let old: BTreeSet<_> = world.nodes().filter(|node| *node != survivor).collect();
    let (from, to) = (old.clone(), [survivor].into());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(90));
    let healed = world.now + secs(90);
    world.shunned.clone_from(&old);
    (world.observer.stranded, world.observer.stranded_since) = (old, Some(world.now));
    world.observer.uploads.clear();
    world.run_for(secs(5));
    recover_amid(0, world, Refill::Empty, None)?;
    world.run_for(healed - world.now - secs(1));
    let answer = |world: &World| calls(world).find(|it| it.id == call.0)?.answer().cloned();
    assert_eq!(answer(world), None);
    world.run_for(secs(10));
    assert_eq!(answer(world).and_then(|it| it.code), Some(Code::LeaseLost));
    Ok(())
}

#[test]
fn a_recovery_ends_a_call_under_the_lease_of_a_shard_that_had_moved() {
    (0..4).for_each(|seed| run(seed, 5, outlasts_recovery));
}
