//! Streams of every kind run through a rollout, which they must survive, and then through a
//! fault of their holder or their entry. The observer judges each piece that is read.

use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_core::wire::Lane;
use torpor_model::{Code, ServiceId};
use torpor_state::map::NodeId;

use super::load::add_tenant;
use crate::audit::RECOVERY;
use crate::dice::{Dice, ms, secs};
use crate::faults::Fault;
use crate::machine::Lag;
use crate::setup::Setup;
use crate::streams::{Behaviour, StreamDraft, StreamEnding, Writing};
use crate::world::{Script, World, failure};

const TIMEOUT: Duration = secs(5);
const STREAM_TIME: Duration = secs(40);
pub(super) const EVENTS: Writing = Writing {
    pieces: 40,
    piece_bytes: 100,
    pause: ms(200),
    declares_length: false,
    disowns: false,
};
/// All of it soon lies at its connection, where only the end of a fence holds it back.
pub(super) const BACKLOG: Writing = Writing { pause: ms(1), ..EVENTS };

pub fn setup(mut setup: Setup) -> Setup {
    setup.bounds.iter_mut().for_each(|bounds| bounds.stream_time = STREAM_TIME);
    setup.workload.timeout = TIMEOUT;
    setup.workload.streaming_percent = 100;
    setup
}

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    world.clients.errands.granted_percent = 100;
    let services = [add_tenant(world, "app", 1)?.remove(0), add_tenant(world, "app", 1)?.remove(0)];
    for (entry, service) in world.nodes().flat_map(|node| services.iter().map(move |it| (node, it)))
    {
        world.call_until_success(entry, service)?;
    }
    outlast_a_rollout(world, &services)?;
    end_in_time(world, &services[0])?;
    give_uploads_up(world, &services[0], Behaviour::Uploads(EVENTS))?;
    give_uploads_up(world, &services[0], Behaviour::Uploads(BACKLOG))?;
    let others = [
        Fault::Crash,
        Fault::KillHost,
        Fault::FreezeHost,
        Fault::SlowLane,
        Fault::CutLane,
        Fault::Stop,
    ];
    for fault in [Fault::Freeze, Fault::Isolate, Fault::HiddenPause, world.dice.pick(&others)] {
        meet(world, &services, fault)?;
    }
    in_bad_weather(world, &services)
}

pub(super) fn draft(service: &ServiceId, behaviour: Behaviour) -> StreamDraft {
    let (upload_bytes, read_pause) = Default::default();
    StreamDraft {
        service: service.clone(),
        behaviour,
        upload_bytes,
        read_pause,
        room_bytes: usize::MAX,
    }
}

/// Each lasts for longer than its service's timeout.
fn drafts(dice: &mut Dice, [callee, caller]: &[ServiceId; 2]) -> [StreamDraft; 8] {
    let events = Writing { declares_length: dice.percent(50), ..EVENTS };
    let burst = Writing { pause: ms(1), ..events };
    let bulk = Writing { piece_bytes: dice.number(2000..=9000), ..events };
    [
        draft(callee, Behaviour::Writes(events)),
        // All of it lies at the entry, and needs later fences.
        StreamDraft { read_pause: ms(200), ..draft(callee, Behaviour::Writes(burst)) },
        StreamDraft {
            room_bytes: dice.pick(&[0, 20_000]),
            ..draft(callee, Behaviour::Writes(bulk))
        },
        StreamDraft {
            upload_bytes: 400_000,
            read_pause: ms(150),
            room_bytes: 1 << 14,
            ..draft(callee, Behaviour::Echoes)
        },
        draft(callee, Behaviour::Uploads(events)),
        draft(callee, Behaviour::Uploads(bulk)),
        draft(callee, Behaviour::Connects(bulk)),
        draft(caller, Behaviour::Relays(callee.service.clone(), bulk)),
    ]
}

/// Returns each call with its entry.
fn open_all(world: &mut World, services: &[ServiceId; 2]) -> Vec<(u64, NodeId)> {
    let nodes: Vec<_> = world.nodes().collect();
    let drafts = [(); 2].map(|()| drafts(&mut world.dice, services));
    let open = |draft| {
        let entry = world.dice.pick(&nodes);
        (world.open_stream(entry, draft), entry)
    };
    drafts.into_iter().flatten().map(open).collect()
}

pub(super) fn ending(world: &mut World, call: u64, within: Duration) -> Script<StreamEnding> {
    world.wait_for(format_args!("the end of stream {call}"), within, |it| {
        it.streaming.endings.remove(&call)
    })
}

pub(super) fn expect(
    world: &mut World,
    call: u64,
    expected: StreamEnding,
    within: Duration,
) -> Script {
    match ending(world, call, within)? {
        ending if ending == expected => Ok(()),
        other => {
            Err(failure("Scenario", format_args!("stream {call} is {other:?}, not {expected:?}")))
        }
    }
}

/// Each ends somehow, and leaves no cell busy.
pub(super) fn settle(world: &mut World, open: Vec<(u64, NodeId)>) -> Script {
    open.into_iter()
        .try_for_each(|(call, _)| ending(world, call, STREAM_TIME + RECOVERY).map(drop))?;
    world.wait_until_ready()?;
    world.wait_for("free cells", 2 * TIMEOUT, |it| it.busy_node().is_none().then_some(()))?;
    world.forget_streams();
    Ok(())
}

fn outlast_a_rollout(world: &mut World, services: &[ServiceId; 2]) -> Script {
    let open = open_all(world, services);
    world.run_for(secs(1));
    services.iter().try_for_each(|service| world.deploy(service, None))?;
    open.into_iter()
        .try_for_each(|(call, _)| expect(world, call, StreamEnding::Complete, STREAM_TIME))
}

fn end_in_time(world: &mut World, service: &ServiceId) -> Script {
    let entry = world.dice.pick(&world.nodes().collect::<Vec<_>>());
    let endless = Writing { pieces: 10_000, ..EVENTS };
    let [disowned, declared, quiet, left, endless] = [
        Writing { pieces: 2, disowns: true, ..EVENTS },
        Writing { pieces: 2, disowns: true, declares_length: true, ..EVENTS },
        Writing { pause: 2 * TIMEOUT, ..EVENTS },
        endless,
        endless,
    ]
    .map(|writing| draft(service, Behaviour::Writes(writing)));
    for (draft, code, within) in [
        (disowned, Code::GuestTrapped, secs(1)),
        (declared, Code::GuestTrapped, secs(1)),
        (quiet, Code::DeadlineExceeded, TIMEOUT + ms(200)),
        (endless, Code::DeadlineExceeded, STREAM_TIME + secs(1)),
    ] {
        let call = world.open_stream(entry, draft);
        expect(world, call, StreamEnding::Broken(code), within)?;
    }
    let call = world.open_stream(entry, left);
    world.run_for(secs(1));
    world.leave_stream(call);
    world.wait_for("its cell", ms(100), |it| it.busy_node().is_none().then_some(()))
}

/// Only the entry hears that its links broke, and its word to the holders is slow.
pub(super) fn lose_holders(world: &mut World, entry: NodeId, holders: &[NodeId]) {
    let lag = Lag { by: 2 * LEASE, until: world.now + LEASE };
    world.network.lags.insert((entry, Lane::Calls), lag);
    holders.iter().for_each(|holder| world.break_link(entry, *holder));
}

/// A client leaves, and then an entry loses its holders.
pub(super) fn give_uploads_up(world: &mut World, service: &ServiceId, upload: Behaviour) -> Script {
    let replicas = world.map.replicas(world.shard_of(service)).to_vec();
    let Some(entry) = world.nodes().find(|it| !replicas.contains(it)) else { return Ok(()) };
    let [left, lost] = [(); 2].map(|()| world.open_stream(entry, draft(service, upload.clone())));
    world.run_for(secs(1));
    world.leave_stream(left);
    world.run_for(secs(1));
    lose_holders(world, entry, &replicas);
    expect(world, lost, StreamEnding::Broken(Code::LeaseLost), 2 * LEASE)?;
    world.run_for(2 * LEASE);
    settle(world, vec![(left, entry)])
}

fn meet(world: &mut World, services: &[ServiceId; 2], fault: Fault) -> Script {
    let open = open_all(world, services);
    let (slowly_read, entry) = open[1];
    let (delay, span) =
        (world.dice.between(ms(100), secs(2)), world.dice.pick(&[ms(300), secs(4), secs(4)]));
    world.run_for(delay);
    let holder = world.holder_of_stream(slowly_read).filter(|_| world.dice.percent(75));
    let victim = holder.unwrap_or(entry);
    world.strike(fault, victim, span);
    world.deploy(&services[0], world.nodes().find(|node| *node != victim))?;
    world.run_for(span);
    settle(world, open)
}

/// Frames overtake each other, come twice, and are lost.
fn in_bad_weather(world: &mut World, services: &[ServiceId; 2]) -> Script {
    let (calm, open) = (world.setup.weather, open_all(world, services));
    let weather = &mut world.setup.weather;
    (weather.straggler_percent, weather.duplicate_percent) = (2, 5);
    world.run_for(secs(4));
    world.setup.weather.loss_percent = world.dice.pick(&[0, 1]);
    world.run_for(secs(1));
    world.setup.weather = calm;
    settle(world, open)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::CallDraft;
    use crate::faults::{Ambush, Moment};
    use crate::{Plan, Scenario};

    #[test]
    fn a_stream_of_a_lone_node_outlasts_a_hidden_pause() {
        let mut world = World::new(Plan::default(), setup(Setup::calm(1)), Dice::new(0), None);
        let node = NodeId(1);
        world.start(node);
        world.wait_until_ready().unwrap();
        let service = add_tenant(&mut world, "app", 1).unwrap().remove(0);
        let call = world.open_stream(node, draft(&service, Behaviour::Writes(EVENTS)));
        world.run_for(secs(1));
        assert!(world.pause(node, 2 * LEASE));
        expect(&mut world, call, StreamEnding::Complete, STREAM_TIME).unwrap();
        assert_eq!(world.report.failures, []);
    }

    #[test]
    fn a_stream_of_a_lone_node_may_start_as_a_hidden_pause_ends() {
        for seed in 0..8 {
            let mut world =
                World::new(Plan::default(), setup(Setup::calm(1)), Dice::new(seed), None);
            let node = NodeId(1);
            world.start(node);
            world.wait_until_ready().unwrap();
            let service = add_tenant(&mut world, "app", 1).unwrap().remove(0);
            let (fault, moment, span) = (Fault::HiddenPause, Moment::Runs, 2 * LEASE);
            world.faults.lay(Ambush { fault, span, moment, after: true, node: None });
            let call = world.open_stream(node, draft(&service, Behaviour::Writes(EVENTS)));
            expect(&mut world, call, StreamEnding::Complete, STREAM_TIME).unwrap();
            assert_eq!(world.report.failures, [], "seed {seed}");
        }
    }

    #[test]
    fn streams_leave_cells_for_their_tenants_other_services_and_for_other_streams() {
        let plan = Plan { scenario: Scenario::Streams, ..Plan::default() };
        let mut world = World::new(plan, setup(Setup::calm(1)), Dice::new(0), None);
        let node = NodeId(1);
        world.start(node);
        world.wait_until_ready().unwrap();
        let [chat, orders, other] =
            ["app", "app", "other"].map(|it| add_tenant(&mut world, it, 1).unwrap().remove(0));
        let mut open = |service| {
            let call = world.open_stream(node, draft(service, Behaviour::Writes(EVENTS)));
            world.run_for(ms(5));
            world.holder_of_stream(call).is_some()
        };
        // Eight ninths of seven eighths of 128 cells.
        assert_eq!((0..128).filter(|_| open(&chat)).count(), 100);
        assert!((0..3).all(|_| open(&other)));
        let plain = CallDraft::plain(&orders);
        let answer = world.wait_on(secs(1), |it, then| _ = it.call(node, plain, then));
        assert_eq!(answer.unwrap().unwrap().code, None);
    }
}
