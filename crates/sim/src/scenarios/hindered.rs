//! A recovery goes on from a survivor that lacks code, and cannot fetch it from the other just then.

use torpor_model::recovery::Refill;

use super::recovery::{FOR_GOOD, recover};
use super::{forbid, prepare, succeeded};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::world::{Script, World};

pub fn play(world: &mut World) -> Script {
    let services = prepare(world)?;
    let nodes: Vec<_> = world.nodes().collect();
    // Of equal logs, that of the last member is chosen.
    let (victims, &[other, chosen]) = nodes.split_last_chunk().expect("there are five");
    world.machines[chosen].disk.contents().code.no_room = true;
    world.deploy(&services[0], None)?;
    world.run_for(secs(1));
    victims.iter().for_each(|node| world.cut_power(*node, FOR_GOOD));
    world.shunned.extend(victims);
    world.run_for(secs(3));

    // The survey takes three seconds for the plan, and again for its confirmation.
    let crashes = world.dice.percent(50);
    let hindered = if crashes { world.dice.between(ms(6000), ms(7000)) } else { secs(20) };
    world.after(hindered, move |world| {
        world.machines[chosen].disk.contents().code.no_room = false;
        if crashes {
            world.stop(other, secs(5));
        }
    });
    recover(world, Refill::Empty, None)?;

    world.check_history();
    world.history.clear();
    for entry in [other, chosen] {
        world.wait_on(secs(5), |it, then| {
            _ = it.call(entry, CallDraft::plain(&services[0]), then);
        })?;
    }
    forbid(world, "code that a survivor had was given up", |call| !succeeded(call))?;
    world.history.clear();
    Ok(())
}
