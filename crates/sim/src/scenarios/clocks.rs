//! One wrong clock where too few others are up to outvote it, and faults at the moment of a tick.

#[cfg(test)]
mod drained;
#[cfg(test)]
mod inherited;
#[cfg(test)]
mod set_back;
#[cfg(test)]
mod tests;
mod waits;

use std::time::Duration;

use torpor_core::control::ControlRequest;
use torpor_core::event::Event;
use torpor_model::activation::HostId;
use torpor_model::api::Change;
use torpor_model::schedule::ScheduleEvent;
use torpor_model::{OutcomeKind, Revision, Schedule, ServiceId, Span};
use torpor_state::backup::Walk;
use torpor_state::map::NodeId;

use super::prepare;
use crate::clock::true_unix_ms;
use crate::dice::{ms, secs};
use crate::machine::Lag;
use crate::schedules::add_schedule;
use crate::world::{Script, World, failure};

const PERIOD_MS: u64 = 10_000;
const RARELY: &str = "*/10 * * * * *";
const OFTEN: &str = "* * * * * *";

pub fn wrong_clock(world: &mut World) -> Script {
    let services = prepare(world)?;
    world.call_until_success(NodeId(1), &services[0])?;
    waits::one_wrong_clock(world)?;
    for error_ms in [-600_000, 600_000] {
        after_a_pause(world, error_ms)?;
        beside_a_dead_node(world, error_ms)?;
    }
    Ok(())
}

/// A change waits for a leader whose readings have all run out.
fn after_a_pause(world: &mut World, error_ms: i64) -> Script {
    let (service, leader) = new_service(world)?;
    let change = uploaded(world, &service, (OFTEN, "/echo"), |_| {})?;
    world.machines[leader].clock.set_wall_error(error_ms);
    for node in world.nodes() {
        world.freeze(node, ms(if node == leader { 2100 } else { 2130 }), true);
    }
    world.run_for(ms(2050));
    let before_ms = true_unix_ms(world.now);
    made(world, leader, &change)?;
    world.machines[leader].clock.put_right();
    expect_start(world, &service, before_ms)
}

fn beside_a_dead_node(world: &mut World, error_ms: i64) -> Script {
    let (service, leader) = new_service(world)?;
    let change = uploaded(world, &service, (OFTEN, "/echo"), |_| {})?;
    // The last reading of the node that dies must be right, or two clocks would be wrong.
    world.run_for(secs(1));
    let nodes: Vec<_> = world.nodes().collect();
    let dead = *nodes.iter().find(|node| **node != leader).expect("there are three");
    world.stop(dead, secs(60));
    world.machines[leader].clock.set_wall_error(error_ms);
    world.run_for(secs(5));

    let before_ms = true_unix_ms(world.now);
    made(world, leader, &change)?;
    world.machines[leader].clock.put_right();
    expect_start(world, &service, before_ms)?;

    // After a restart, nobody remembers the third clock.
    let change = uploaded(world, &service, (OFTEN, "/echo"), |_| {})?;
    world.machines[leader].clock.set_wall_error(error_ms);
    nodes.iter().filter(|node| **node != dead).for_each(|node| world.stop(*node, ms(10)));
    world.run_for(secs(10));
    let cursor = Walk::new(world.next_id(), world.plan.planted).cursor().cloned();
    for request in [change.clone(), ControlRequest::Backup(cursor.expect("it has begun"))] {
        let reply = world.wait_on(secs(30), |it, then| it.control(leader, request, then))?;
        if !reply.as_ref().is_err_and(|it| it.detail.contains("s apart")) {
            return Err(failure("WrongTime", format_args!("with no time known: {reply:?}")));
        }
    }
    // Whoever does as the refusal says may try again at once.
    world.machines[leader].clock.put_right();
    let before_ms = true_unix_ms(world.now);
    let reply = world.wait_on(secs(30), |it, then| it.control(leader, change, then))?;
    reply.map_err(|it| failure("WrongTime", format_args!("with all clocks right: {it:?}")))?;
    world.start(dead);
    world.wait_until_ready()?;
    expect_start(world, &service, before_ms)
}

/// Its schedule must have started since `before_ms`, and by now.
fn expect_start(world: &mut World, service: &ServiceId, before_ms: u64) -> Script {
    let starts = before_ms - 1000..true_unix_ms(world.now) + 2000;
    let status = world.read_schedules(service)?.remove(0);
    let first_ms = status.next_tick_unix_ms - (status.fired + status.missed) * 1000;
    if !starts.contains(&first_ms) {
        return Err(failure("WrongTime", format_args!("{status:?} starts outside {starts:?}")));
    }
    world.deploy(service, None)
}

pub fn troubled_ticks(world: &mut World) -> Script {
    let services = prepare(world)?;
    world.call_until_success(NodeId(1), &services[0])?;
    let (service, leader) = new_service(world)?;
    let change = uploaded(world, &service, (RARELY, "/echo"), |_| {})?;
    made(world, leader, &change)?;

    let (tick_ms, leader) = before_tick(world, &service, ms(60))?;
    world.stop(leader, secs(1));
    expect_success(world, &service, tick_ms, "its leader died before it was due")?;

    for (ahead, stall) in [(ms(500), ms(4500)), (ms(20), secs(7))] {
        let (tick_ms, leader) = before_tick(world, &service, ahead)?;
        world.machines[leader].disk_lag = Lag { by: stall, until: world.now + stall };
        world.run_for(stall);
        expect_success(world, &service, tick_ms, "its leader's disk stalled")?;
    }

    let change = uploaded(world, &service, (RARELY, "/sleep/900/after/data"), |_| {})?;
    made(world, leader, &change)?;
    let (tick_ms, _) = before_tick(world, &service, ms(0))?;
    world.run_for(ms(500));
    each_host(world, World::kill_host);
    expect_success(world, &service, tick_ms, "its cell host died after its response")?;

    // The firing is refused for lack of cells, until a change has raised its timeout.
    let slow = (RARELY, "/sleep/500");
    let change = uploaded(world, &service, slow, |it| it.limits.timeout = Span(ms(200)))?;
    made(world, leader, &change)?;
    let change = uploaded(world, &service, slow, |it| it.limits.timeout = Span(secs(2)))?;
    let (tick_ms, leader) = before_tick(world, &service, ms(50))?;
    each_host(world, |world, node, host| world.tell(node, Event::HostDown(host)));
    world.run_for(ms(100));
    made(world, leader, &change)?;
    world.run_for(ms(500));
    each_host(world, World::kill_host);
    expect_success(world, &service, tick_ms, "its timeout was raised")?;
    world.deploy(&service, None)
}

fn each_host(world: &mut World, act: impl Fn(&mut World, NodeId, HostId)) {
    for node in world.nodes() {
        world.hosts(node).for_each(|host| act(world, node, host));
    }
}

/// Runs until a tick is only `ahead` away. Returns it, and the leader of its shard.
fn before_tick(world: &mut World, service: &ServiceId, ahead: Duration) -> Script<(u64, NodeId)> {
    let now_ms = true_unix_ms(world.now);
    let tick_ms = (now_ms + 3000).next_multiple_of(PERIOD_MS);
    world.run_for(ms(tick_ms - now_ms) - ahead);
    let leader = world.leader_of(world.shard_of(service));
    Ok((tick_ms, leader.ok_or_else(|| failure("Scenario", "the shard has no leader"))?))
}

fn expect_success(world: &mut World, service: &ServiceId, tick_ms: u64, trouble: &str) -> Script {
    world.run_for(secs(7));
    let recent = world.read_schedules(service)?.remove(0).recent;
    let succeeded = |event: &ScheduleEvent| {
        matches!(event, ScheduleEvent::Fired(it)
            if (it.tick_unix_ms, it.outcome) == (tick_ms, OutcomeKind::Success))
    };
    match recent.iter().any(succeeded) {
        true => Ok(()),
        false => Err(failure("TickLost", format_args!("{tick_ms}, as {trouble}: {recent:?}"))),
    }
}

fn new_service(world: &mut World) -> Script<(ServiceId, NodeId)> {
    let service = world.name_services(1).remove(0);
    world.deploy(&service, None)?;
    let shard = world.shard_of(&service);
    Ok((service, world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?))
}

/// A deploy with one schedule, whose code is in place.
fn uploaded(
    world: &mut World,
    service: &ServiceId,
    (cron, path): (&str, &str),
    adjust: impl FnOnce(&mut Revision),
) -> Script<ControlRequest> {
    let (upload, mut change) = world.draft_deploy(service, 100);
    let Change::Deploy { revision, .. } = &mut change else { unreachable!("it is a deploy") };
    add_schedule(Schedule::new(cron.parse().expect("it is valid"), path), revision);
    adjust(revision);
    world.ask(None, &upload)?.map_err(|it| failure("NoProgress", it))?;
    Ok(world.keyed_change(service.clone(), change))
}

fn made(world: &mut World, entry: NodeId, change: &ControlRequest) -> Script {
    world.ask(Some(entry), change)?.map(drop).map_err(|it| failure("NoProgress", it))
}
