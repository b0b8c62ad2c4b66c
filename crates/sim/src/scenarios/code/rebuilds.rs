//! A node loses uploads in each way that it can. They come back slowly, and its peers are away at first.

use std::time::Duration;

use torpor_core::code::repair::CodeEvent;
use torpor_core::event::Event;
use torpor_state::map::NodeId;

use crate::audit::RECOVERY;
use crate::dice::{ms, secs};
use crate::disk::Code;
use crate::faults::Fault;
use crate::scenarios::prepare;
use crate::world::{Script, World};

/// Longer than anybody would let a node stay unready, if time decided that.
const FETCH_TIME: Duration = secs(70);

#[derive(Clone, Copy)]
enum Loss {
    OldMachine,
    OldCodeFolder,
    DeletedPacks,
    /// The peers have changed their engine, so they have no native code to give.
    FolderAmidUpgrade,
}

pub fn play(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    for loss in [Loss::OldMachine, Loss::OldCodeFolder, Loss::DeletedPacks, Loss::FolderAmidUpgrade]
    {
        let victim = world.dice.pick(world.map.replicas(world.shard_of(&service)));
        let old_code = world.machines[victim].disk.contents().code.clone();
        world.copy_disk(victim);
        (0..3).try_for_each(|_| world.deploy(&service, None))?;
        world.run_for(secs(1));
        world.setup.code_time = FETCH_TIME;
        let away = world.dice.pick(&[secs(1), secs(12)]);
        world.nodes().filter(|it| *it != victim).for_each(|peer| world.stop(peer, away));
        lose(world, victim, loss, old_code);
        // A count is part of finding damage.
        world.run_for(ms(300));
        let all_fetched = world.now + FETCH_TIME * 2;
        world.after(FETCH_TIME, |world| world.setup.code_time = Duration::ZERO);
        let bound = FETCH_TIME * 2 + RECOVERY;
        world.wait_for("the rebuild", bound, |world| world.is_ready(victim).then_some(()))?;
        world.observe_readiness(victim);
        world.run_for(all_fetched.max(world.now) - world.now);
        world.wait_until_ready()?;
    }
    Ok(())
}

fn lose(world: &mut World, victim: NodeId, loss: Loss, old_code: Code) {
    match loss {
        Loss::OldMachine => world.strike(Fault::OldMachine, victim, ms(10)),
        Loss::OldCodeFolder => {
            world.stop(victim, ms(10));
            world.machines[victim].disk.contents().code = old_code;
        }
        Loss::DeletedPacks => {
            world.machines[victim].disk.contents().code.present.clear();
            world.tell(victim, Event::Code(CodeEvent::Damaged));
        }
        Loss::FolderAmidUpgrade => {
            world.stop(victim, ms(10));
            world.machines[victim].disk.contents().code = Code::default();
            world.nodes().for_each(|node| world.machines[node].next_engine ^= 1);
        }
    }
}
