//! All nodes switch to a program with another protocol, and back, under load and while one of them fails.

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::upgrade::{Program, Slot, Step, Version};
use torpor_model::{Instant, Problem};
use torpor_state::map::NodeId;

use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::programs::FIRST;
use crate::scenarios::{forbid, measure, prepare, succeeded};
use crate::world::{Script, World, failure};

const NEXT: Program = Program { release: Version([9, 0, 0]), protocol: 9, ..FIRST };
/// There is no way back from it.
const LATER: Program = Program { release: Version([10, 0, 0]), protocol: 10, store_format: 10 };
const PAUSE_FIGURE: &str = "ms that a call waited for a switch";
/// The node that the operator asks, and the one that is last to get the program.
const ENTRY: NodeId = NodeId(1);
const LAST: NodeId = NodeId(2);

pub fn script(world: &mut World) -> Script {
    prepare(world)?;
    world.keep_inquiring_for_orders();
    world.recur(ms(20), world.now + secs(3600), |world| {
        let entry = world.dice.pick(&Vec::from_iter(world.nodes()));
        call_when_accepted(world, entry, world.now);
    });

    let installed = world.nodes().filter(|node| *node != LAST);
    installed.for_each(|node| world.machines[node].programs.next = Some(NEXT));
    is_refused(world, Slot::Next, "n2 failed its check")?;
    world.machines[LAST].programs.next = Some(NEXT);
    for (slot, program) in [(Slot::Next, NEXT), (Slot::Installed, FIRST)] {
        switch(world, slot)?.map_err(|problem| failure("Scenario", problem))?;
        all_run(world, program)?;
    }
    let longest = world.report.figures.get(PAUSE_FIGURE).copied().unwrap_or(u64::MAX);
    measure(world, "ms of the longest pause", longest, 3000)?;
    forbid(world, "a call failed", |call| !succeeded(call))?;

    // It is away from any moment of the switch on. The switch also cuts calls that are too long for it.
    world.recur(ms(200), world.now + secs(6), |world| {
        let (entry, service) = (ENTRY, world.dice.pick(&world.clients.services));
        let key = world.dice.percent(50).then(|| world.new_key());
        if !world.machines[entry].programs.is_paused() {
            let call =
                CallDraft { key, target: "/sleep/5000".into(), ..CallDraft::plain(&service) };
            world.call(entry, call, Box::new(|_, _| {}));
        }
    });
    world.nodes().for_each(|node| world.machines[node].programs.next = Some(LATER));
    switch(world, Slot::Next)?.map_err(|problem| failure("Scenario", problem))?;
    let (delay, absence) = (world.dice.scale(ms(1), secs(2)), world.dice.scale(ms(10), secs(10)));
    world.run_for(delay);
    let victim = world.dice.pick(&Vec::from_iter(world.nodes()));
    match world.dice.percent(50) {
        true => world.stop(victim, absence),
        false => world.freeze(victim, absence, true),
    }
    all_run(world, LATER)?;
    step(world, Step::Confirm {})?.map_err(|problem| failure("Scenario", problem))?;
    world.run_for(secs(1));

    // Its store has the later format, and only that tells of the switch.
    world.stop(victim, ms(100));
    world.machines[victim].programs.order = Default::default();
    all_run(world, LATER)?;

    // As with a new disk: it starts the installed program, and only later orders can tell it of the switch.
    world.stop(victim, ms(100));
    let programs = &mut world.machines[victim].programs;
    (programs.order, programs.store_format) = Default::default();
    all_run(world, LATER)?;
    is_refused(world, Slot::Installed, "cannot read the stores")
}

fn call_when_accepted(world: &mut World, entry: NodeId, since: Instant) {
    let machine = &world.machines[entry];
    if machine.programs.is_paused() {
        world.after(ms(10), move |world| call_when_accepted(world, entry, since));
    } else if machine.process.is_some() && !world.winding_down {
        let longest = world.report.figures.entry(PAUSE_FIGURE.into()).or_default();
        *longest = (*longest).max((world.now - since).as_millis() as u64);
        let service = world.dice.pick(&world.clients.services);
        let key = world.dice.percent(30).then(|| world.new_key());
        let target = format!("/sleep/{}", world.dice.scale(ms(1), ms(800)).as_millis());
        let call = CallDraft { key, target, ..CallDraft::plain(&service) };
        world.call(entry, call, Box::new(|_, _| {}));
    }
}

fn step(world: &mut World, step: Step) -> Script<Result<(), Problem>> {
    let mut ask =
        |request| world.wait_on(RECOVERY, |world, then| world.control(ENTRY, request, then));
    Ok(match ask(ControlRequest::DraftOrder(step, None, None))? {
        Ok(ControlReply::Order(order)) => ask(ControlRequest::GiveOrder(order, None))?.map(drop),
        refusal => refusal.map(drop),
    })
}

/// Unlike the command, it asks for the switch whatever the members say.
fn switch(world: &mut World, program: Slot) -> Script<Result<(), Problem>> {
    step(world, Step::Prepare { program })?.map_err(|problem| failure("Scenario", problem))?;
    world.run_for(secs(4));
    step(world, Step::Switch {})
}

fn is_refused(world: &mut World, slot: Slot, cause: &str) -> Script {
    let answer = switch(world, slot)?;
    world.run_for(secs(3));
    match answer {
        Err(problem) if problem.detail.contains(cause) => Ok(()),
        other => Err(failure("Scenario", format_args!("{other:?} does not say {cause:?}"))),
    }
}

fn all_run(world: &mut World, program: Program) -> Script {
    let all = world.wait_for("all to switch", secs(10) + RECOVERY, |world| {
        let runs = |node| {
            world.machines[node].programs.running == program && world.machines[node].is_awake()
        };
        world.nodes().all(|node| runs(node) && world.is_ready(node)).then_some(())
    });
    all.map_err(|_| failure("LeftBehind", format_args!("not all nodes serve as {program}")))?;
    world.run_for(secs(3));
    Ok(())
}
