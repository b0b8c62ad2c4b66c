//! A node is frozen in the middle of its part in a call, once for each part, while a rollout moves
//! on and clients keep calling it. The checkers judge what comes of the thaw.

use torpor_core::config::LEASE;
use torpor_state::map::GroupId;

use super::{calls, measure_ms, prepare};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::clock::longest;
use crate::dice::{ms, secs};
use crate::faults::{Ambush, Fault, Moment, SPAN_MAX, Topic};
use crate::world::{Script, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Entry,
    Holder,
    Leader,
    LedgerLeader,
    CellHost,
}

pub fn play(world: &mut World) -> Script {
    let workload = &mut world.setup.workload;
    (workload.services, workload.slow_percent, workload.keyed_percent) = (1, 30, 40);
    (workload.call_gap, workload.change_gap, workload.timeout) = (ms(50), secs(5), secs(30));
    let service = prepare(world)?.remove(0);
    let mut roles = [Role::Entry, Role::Holder, Role::Leader, Role::LedgerLeader, Role::CellHost];
    world.dice.shuffle(&mut roles);
    for role in roles {
        world.start_workload(world.now + SPAN_MAX + secs(3));
        // The core itself confirms the success of a guest that goes on, so no edge or host checks that fence again.
        let going_on = world.stream(std::slice::from_ref(&service), "/sleep/50/after", 300);
        world.start_stream(going_on, ms(1500));
        world.run_for(secs(1));
        let leader = world.leader_of(world.shard_of(&service));
        let ambush =
            Ambush { node: leader.filter(|_| role == Role::Leader), ..ambush(world, role) };
        world.faults.lay(ambush);
        let sprung = |world: &mut World| (!world.faults.lie_in_wait()).then_some(world.now);
        let frozen_at = world.wait_for(format_args!("{ambush:?}"), RECOVERY, sprung)?;

        let entry = world.nodes().find(|node| world.machines[*node].is_awake());
        world.deploy(&service, entry)?;
        let name = format!("to acknowledge past a frozen {role:?}");
        measure_ms(world, &name, world.now - frozen_at, LEASE * 2)?;
        world.probe(&service);

        world.run_for(frozen_at + SPAN_MAX + secs(2) - world.now);
        world.wait_until_ready()?;
    }
    Ok(())
}

/// The holder freezes before or after it has taken a call whose client set no timeout.
pub fn timeout(world: &mut World) -> Script {
    const GRACE: std::time::Duration = ms(50);
    let timeout = world.dice.pick(&[ms(5), ms(40), ms(300), ms(1200)]);
    world.setup.workload.timeout = timeout;
    let services = prepare(world)?;
    for (service, delay) in services.iter().zip([ms(0), ms(1), ms(3), ms(20)]) {
        let replicas = world.map.replicas(world.shard_of(service)).to_vec();
        let entry = world.nodes().find(|node| !replicas.contains(node)).expect("there are ten");
        let draft = CallDraft { target: "/sleep/2000".into(), ..CallDraft::plain(service) };
        let (dispatched, start) = (world.observer.dispatches.len(), world.now);
        world.call(entry, draft, Box::new(|_, _| {}));
        let holder = world.wait_for("a dispatch", RECOVERY, |world| {
            Some(world.observer.dispatches.get(dispatched)?.holder)
        })?;
        world.run_for(delay);
        world.strike(Fault::Freeze, holder, secs(3));
        world.run_for(secs(4));
        let end = calls(world).find(|call| call.start == start).map_or(world.now, |call| call.end);
        let name = format!("to answer, with the holder frozen after {delay:?}");
        measure_ms(world, &name, end - start, longest(timeout) + GRACE)?;
        world.wait_until_ready()?;
    }
    // The audit's calls must be able to succeed.
    world.setup.workload.timeout = secs(30);
    services.iter().try_for_each(|service| world.deploy(service, None))
}

/// A moment at which a node plays `role`.
pub fn draw_moment(world: &mut World, role: Role) -> Moment {
    use Moment::{GuestEnded, Receives, Replies, Runs, Sends, TakesCall};
    use Topic::{Dispatch, Grant, Ledger, Result, Rpc};
    let (local, forwarded): (&[Moment], &[Moment]) = match role {
        Role::Entry => (&[TakesCall, Replies], &[Sends(Dispatch), Receives(Result)]),
        Role::Holder => (&[Runs, GuestEnded], &[Receives(Dispatch), Sends(Result)]),
        Role::Leader => (&[Sends(Grant), Moment::Other], &[]),
        Role::LedgerLeader => (&[Sends(Ledger), Receives(Rpc)], &[]),
        Role::CellHost => (&[Runs], &[]),
    };
    let forwards = world.map.replicas(GroupId::ROOT).len() < world.machines.0.len();
    world.dice.pick(&[local, if forwards { forwarded } else { &[] }].concat())
}

fn ambush(world: &mut World, role: Role) -> Ambush {
    let moment = draw_moment(world, role);
    let (fault, after) = match role {
        Role::CellHost => (Fault::FreezeHost, true),
        _ => (world.dice.pick(&[Fault::Freeze, Fault::FreezeMachine]), world.dice.percent(50)),
    };
    Ambush { fault, span: SPAN_MAX, moment, after, node: None }
}
