//! Faults that need one state of a store, which random faults seldom meet.
//!
//! These stores hold as much in memory as a server's. Tiny ones save a checkpoint every few writes,
//! and so never stay in the state that follows one.

use std::ops::RangeInclusive;

use torpor_model::api::ReplicaStatus;

use super::{placement, prepare};
use crate::audit::RECOVERY;
use crate::churn;
use crate::clients::CallDraft;
use crate::dice::ms;
use crate::disk::Trouble;
use crate::world::{Script, World, failure};

/// The two roots, and less often the label and the verdict.
const PAGES: [usize; 6] = [1, 2, 1, 2, 0, 3];
/// A record of such an outcome mostly has two frames.
const OUTCOME_WORDS: RangeInclusive<u64> = 2048..=4096;
const KILLS: usize = 8;

/// The rows of a split reach the disk only in a checkpoint. Directly after it, one bit flips.
pub fn after_split(world: &mut World) -> Script {
    prepare(world)?;
    let victim = world.dice.pick(&world.nodes().collect::<Vec<_>>());
    placement::change_members(world, churn::join(world.map.members.len() + 1))?;
    let shards = world.map.shards.len();
    world.wait_for("the victim to have a shard that was split", 6 * RECOVERY, |world| {
        let held = world.status(victim)?.replicas;
        let is_in_force =
            |it: &ReplicaStatus| world.map.groups().any(|group| group.number() == it.group);
        (world.map.shards.len() > shards && held.iter().all(is_in_force)).then_some(())
    })?;
    let groups: Vec<_> = world.map.groups_of(victim).collect();
    let before: Vec<_> = groups.iter().map(|group| world.state_of(victim, *group)).collect();
    let mut kept = world.machines[victim].disk.contents().clone();
    kept.database.flip(world.dice.pick(&PAGES), &mut world.dice);
    world.destroy(victim, false);
    *world.machines[victim].disk.contents() = kept;
    world.wait_for("the victim to start", RECOVERY, |world| world.status(victim))?;
    for (group, before) in groups.into_iter().zip(before) {
        let after = world.state_of(victim, group);
        if before.zip(after).is_some_and(|(old, new)| old.position == new.position && old != new) {
            let detail = format_args!("n{} has other rows of {group} after a start", victim.0);
            return Err(failure("StatesDiverged", detail));
        }
    }
    Ok(())
}

/// A node dies some way into a commit of several frames, and starts on a disk with no free block.
pub fn torn_on_full_disk(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    for _ in 0..KILLS {
        let victim = world.dice.pick(&world.nodes().collect::<Vec<_>>());
        let words = world.dice.number(OUTCOME_WORDS);
        let body: Vec<_> = (0..words).flat_map(|_| world.dice.any().to_le_bytes()).collect();
        let (key, writes) = (Some(world.new_key()), world.dice.number(2..=4));
        world.machines[victim].disk.contents().trouble = Some((Trouble::Full, writes));
        let draft = CallDraft { key, body: body.into(), ..CallDraft::plain(&service) };
        world.call(victim, draft, Box::new(|_, _| {}));
        world.run_for(ms(50));

        world.machines[victim].disk.contents().trouble = None;
        world.stop(victim, ms(10));
        world.machines[victim].disk.contents().fill();
        world.run_for(ms(100));
        world.machines[victim].disk.contents().filled_bytes = 0;
        world.wait_until_ready()?;
    }
    Ok(())
}
