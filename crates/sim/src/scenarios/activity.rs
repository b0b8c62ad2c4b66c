//! Any node sums up the traffic of all, also of those that it never talks to, and names the silent.
//!
//! The script plays the edges, which refuse calls before the core hears of them.

use std::collections::BTreeSet;

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::telemetry::calls::{Answer, Begun, Question};
use torpor_model::activity::{Activity, SLOT_SECONDS, Window};
use torpor_model::call::Reply;
use torpor_model::{Code, Name, ServiceId};
use torpor_state::map::NodeId;

use super::placement::change_members;
use super::{measure, prepare};
use crate::churn;
use crate::dice::secs;
use crate::setup::Weather;
use crate::world::{Script, World, failure};

const TENANTS: [&str; 2] = ["busy", "calm"];

fn name(text: &str) -> Name {
    text.parse().expect("it is a name")
}

/// In each slot. No two nodes have the same, so that none can stand in for another.
fn calls_at(node: NodeId, tenant: &str) -> u64 {
    if tenant == "busy" { 2 + u64::from(node.0) } else { 1 }
}

pub fn play(world: &mut World) -> Script {
    let services = prepare(world)?;
    let nodes: Vec<_> = world.nodes().collect();
    // Long enough for the pairs that share nothing to fall silent.
    world.run_for(secs(35));
    for _ in 0..2 {
        nodes.iter().for_each(|node| refuse_calls(world, *node));
        world.run_for(secs(SLOT_SECONDS));
    }
    world.run_for(secs(2 * SLOT_SECONDS));
    let (reader, frozen) = (world.dice.pick(&nodes[1..]), nodes[0]);
    world.setup.weather = Weather { duplicate_percent: 30, ..world.setup.weather };
    read(world, reader, None)?;

    let window = Window::new(60, 60);
    let answered =
        (0..20).filter(|_| activity(world, reader, Some("busy"), window).is_ok()).count();
    measure(world, "of 20 quick reads of an hour answered", answered as u64, 8)?;
    read(world, reader, None)?;

    let logs = ControlRequest::Logs {
        service: services[0].clone(),
        after: None,
        times: torpor_logs::Span::ALL,
        limit: 1,
        for_operator: true,
    };
    world.run_for(secs(5));
    let ControlReply::Logs(page) = ask(world, reader, logs)? else { unreachable!("it was logs") };
    measure(world, "nodes silent to a reader of logs", page.silent.len() as u64, 0)?;

    world.freeze(frozen, secs(6), true);
    // It is waited for at first, and later known to be absent.
    for _ in 0..2 {
        read(world, reader, Some(frozen))?;
        world.run_for(secs(3));
    }

    world.run_for(secs(3));
    ask(world, reader, ControlRequest::Cluster)?;
    world.freeze(frozen, secs(2), true);
    // Each of these waits for the frozen node.
    let logs = |tenant| {
        let service = ServiceId { tenant: name(tenant), service: name("s") };
        ControlRequest::Logs {
            service,
            after: None,
            times: torpor_logs::Span::ALL,
            limit: 1,
            for_operator: true,
        }
    };
    (0..100).for_each(|_| world.control(reader, logs("busy"), Box::new(|_, _| {})));
    ask(world, reader, logs("calm"))?;
    lose_member(world, reader, frozen)
}

/// Its tallies go with it.
fn lose_member(world: &mut World, reader: NodeId, member: NodeId) -> Script {
    world.run_for(secs(5));
    let began_ms = world.machines[reader].clock.unix_ms(world.now);
    let whole_steps = |world: &mut World| -> Script<u64> {
        let window = Window::new(2 * SLOT_SECONDS, 60);
        let got = activity(world, reader, None, window)?;
        Ok(got.points.iter().filter(|it| it.unix_ms < began_ms && !it.partial).count() as u64)
    };
    let none_whole = whole_steps(world)? == 0;
    measure(world, "readings with no whole step before a removal", none_whole.into(), 0)?;
    change_members(world, churn::remove(member))?;
    world.wait_for("the removal", secs(600), |it| it.map.member(member).is_none().then_some(()))?;
    world.run_for(secs(5));
    let whole = whole_steps(world)?;
    measure(world, "steps that pass for whole without a removed member", whole, 0)
}

fn refuse_calls(world: &mut World, node: NodeId) {
    let (refusal, now) =
        (Reply::unrecorded(Code::Overloaded.because(""), false), world.clock(node));
    let record =
        Begun::by_client(Default::default(), ("GET", "/"), None, now).answered(&refusal, now);
    for tenant in TENANTS {
        let service = ServiceId { tenant: name(tenant), service: name("s") };
        (0..calls_at(node, tenant))
            .for_each(|_| world.record_call(node, service.clone(), record.clone()));
    }
}

fn activity(
    world: &mut World,
    node: NodeId,
    tenant: Option<&str>,
    window: Window,
) -> Script<Activity> {
    let question = Question::Activity(tenant.map(name), window);
    if let ControlReply::Calls(answer) =
        ask(world, node, ControlRequest::Calls { question, for_operator: true })?
        && let Answer::Activity(activity) = *answer
    {
        return Ok(activity);
    }
    unreachable!("it was activity")
}

fn ask(world: &mut World, node: NodeId, request: ControlRequest) -> Script<ControlReply> {
    let reply = world.wait_on(secs(2), |it, then| it.control(node, request, then))?;
    reply.map_err(|problem| failure("Scenario", problem))
}

fn read(world: &mut World, reader: NodeId, frozen: Option<NodeId>) -> Script {
    let heard: Vec<_> = world.nodes().filter(|node| Some(*node) != frozen).collect();
    let calls = |tenant| heard.iter().map(|node| 2 * calls_at(*node, tenant)).sum::<u64>();
    let silent = frozen.and_then(|node| world.map.member(node)).map(|it| it.name.clone());
    for tenant in [None, Some("calm")] {
        let window = Window::new(2 * SLOT_SECONDS, 12);
        let got = activity(world, reader, tenant, window)?;
        let refused = got.points.iter().filter_map(|it| it.problems.get(&Code::Overloaded)).sum();
        let busiest: Vec<_> = got.busiest.iter().map(|it| (it.tenant.as_str(), it.calls)).collect();
        let nodes = got.nodes.iter().map(|node| &node.name).collect::<BTreeSet<_>>().len();
        let expected = match tenant {
            Some(tenant) => (calls(tenant), Vec::new(), 0),
            None => {
                let each = TENANTS.map(|tenant| (tenant, calls(tenant)));
                (each[0].1 + each[1].1, each.into(), heard.len())
            }
        };
        if (refused, busiest, nodes) != expected || got.silent != silent.as_slice() {
            return Err(failure("Scenario", format_args!("expected {expected:?}, not {got:?}")));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use torpor_core::wire::Lane;

    use super::*;
    use crate::dice::{Dice, ms};
    use crate::machine::Lag;
    use crate::network::Barrier;
    use crate::setup::Setup;

    /// Each reading comes about when the members that answered the last are taken for quiet again.
    #[test]
    fn a_member_that_falls_quiet_while_others_are_greeted_is_not_named_as_silent() {
        let world = &mut World::new(Default::default(), Setup::calm(25), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        for node in world.nodes() {
            let lag = Lag { by: ms(3) * node.0.into(), until: world.now + secs(600) };
            world.network.lags.insert((node, Lane::Control), lag);
        }
        for gap_ms in (4000..4600).step_by(25) {
            world.run_for(ms(gap_ms));
            assert_eq!(silent(world), [], "after {gap_ms} ms");
        }
    }

    /// Its status is then fresh, but its echo grows too old while the reader waits for another.
    #[test]
    fn a_member_that_has_just_answered_an_old_greeting_is_not_named_as_silent() {
        let world = &mut World::new(Default::default(), Setup::calm(25), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        world.run_for(secs(35));
        let hold = |world: &mut World, to: NodeId, span| {
            let (from, to) = ([NodeId(1)].into(), [to].into());
            world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, span);
        };
        for span in (3500..4600).step_by(100).map(ms) {
            let end = world.now + span;
            hold(world, NodeId(13), span + secs(2));
            hold(world, NodeId(14), span);
            assert_eq!(silent(world), [name("n13"), name("n14")]);
            world.run_for(end + ms(20) - world.now);
            assert_eq!(silent(world), [name("n13")], "after {span:?}");
            world.run_for(secs(8));
        }
    }

    /// To a reader of logs at the first node.
    fn silent(world: &mut World) -> Vec<Name> {
        let service = ServiceId { tenant: name("t"), service: name("s") };
        let logs = ControlRequest::Logs {
            service,
            after: None,
            times: torpor_logs::Span::ALL,
            limit: 1,
            for_operator: true,
        };
        let Ok(ControlReply::Logs(page)) = ask(world, NodeId(1), logs) else { panic!() };
        page.silent
    }
}
