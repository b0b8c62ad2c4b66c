//! Deadlines that move, and timeouts that change, while a call is under way.

use std::time::Duration;

use torpor_model::{Code, ServiceId};
use torpor_state::map::NodeId;

use super::{calls, forbid, measure, measure_ms, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::world::{Script, World};

/// Guests call a service, respond, and wait for it far beyond their client's deadline.
pub fn callees(world: &mut World) -> Script {
    world.clients.errands.granted_percent = 100;
    world.setup.workload.keyed_percent = 50;
    world.wait_until_ready()?;
    let services = world.name_services_of("app", 3);
    services.iter().try_for_each(|service| world.deploy(service, None))?;
    let [front, middle, back] = [0, 1, 2].map(|it| &services[it].service);
    let (since, mut sent) = (world.now, 0);
    for entry in world.nodes() {
        for (path, depth) in [
            (format!("{middle}/sleep/2500/data"), 1),
            (format!("{middle}/sleep/3500/call/{back}/sleep/2500/data"), 2),
            (format!("{front}/sleep/3500/after/call/{back}/sleep/2500/data"), 2),
        ] {
            let (key, timeout) = (world.dice.percent(50).then(|| world.new_key()), Some(secs(1)));
            let target = format!("/sleep/5000/after/call/{path}");
            let draft = CallDraft { key, timeout, target, ..CallDraft::plain(&services[0]) };
            world.call(entry, draft, Box::new(|_, _| {}));
            sent += 1 + depth;
        }
        world.run_for(ms(500));
    }
    world.run_for(secs(6));
    forbid(world, "a call failed", |call| !succeeded(call))?;
    let ended = calls(world).filter(|call| call.start >= since).count() as u64;
    measure(world, "calls that were never made", sent - ended, 0)
}

/// A holder freezes with calls that its entry has not asked about, and their timeout is lowered. Then
/// the entry hears no replica at all.
pub fn changed_timeout(world: &mut World) -> Script {
    const SHORT: Duration = ms(200);
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
    let entry = world.nodes().find(|node| !replicas.contains(node)).expect("there are ten");
    world.call_until_success(entry, &service)?;
    let usual = std::mem::replace(&mut world.setup.workload.timeout, SHORT);
    let lowered = world.draft_deploy(&service, 100);
    world.setup.workload.timeout = usual;

    let holder = send_sleepers(world, entry, &service, 60)?;
    world.strike(Fault::Freeze, holder, ms(900));
    world.deploy_draft(&service, Some(entry), lowered)?;
    world.wait_for_answers()?;
    forbid(world, "a call of the earlier generation failed", |call| !succeeded(call))?;

    world.run_for(secs(5));
    world.call_until_success(entry, &service)?;
    replicas.iter().for_each(|replica| world.strike(Fault::Freeze, *replica, secs(3)));
    let start = world.now;
    let draft = CallDraft::plain(&service);
    let answer = world.wait_on(RECOVERY, |world, then| _ = world.call(entry, draft, then))?;
    measure_ms(world, "to answer with no replica heard", world.now - start, SHORT + ms(700))?;
    let is_lost = answer.is_some_and(|answer| answer.code == Some(Code::LeaseLost));
    measure(world, "answers that claim to know the timeout", u64::from(!is_lost), 0)?;
    world.wait_until_ready()?;
    world.deploy(&service, None)?;

    // A call that comes after the timeout was lowered does not wait as an older one would.
    world.run_for(secs(5));
    let holder = send_sleepers(world, entry, &service, 1)?;
    world.wait_for_answers()?;
    world.setup.workload.timeout = SHORT;
    let lowered = world.draft_deploy(&service, 100);
    world.setup.workload.timeout = usual;
    world.deploy_draft(&service, Some(entry), lowered)?;
    // Clocks differ in rate, so a call of the first moments counts as an older one.
    world.run_for(ms(20));
    world.strike(Fault::Freeze, holder, secs(3));
    let (start, draft) = (world.now, CallDraft::plain(&service));
    world.wait_on(RECOVERY, |world, then| _ = world.call(entry, draft, then))?;
    measure_ms(world, "to answer just after a deploy", world.now - start, SHORT + ms(700))?;
    world.wait_until_ready()?;
    world.deploy(&service, None)
}

/// Returns their holder, once they run there.
fn send_sleepers(
    world: &mut World,
    entry: NodeId,
    service: &ServiceId,
    count: usize,
) -> Script<NodeId> {
    let dispatched = world.observer.dispatches.len();
    let draft = CallDraft { target: "/sleep/2000".into(), ..CallDraft::plain(service) };
    (0..count).for_each(|_| _ = world.call(entry, draft.clone(), Box::new(|_, _| {})));
    world.run_for(ms(100));
    world.wait_for("a dispatch", RECOVERY, |world| {
        Some(world.observer.dispatches.get(dispatched)?.holder)
    })
}

#[cfg(test)]
mod tests {
    use torpor_check::history::{Answer, Record};
    use torpor_core::event::Event;
    use torpor_core::wire::Lane;
    use torpor_model::{MachineTime, OutcomeKind};

    use super::*;
    use crate::Plan;
    use crate::clients::Stream;
    use crate::dice::Dice;
    use crate::machine::Lag;
    use crate::network::Barrier;
    use crate::scenarios::hot;
    use crate::setup::Setup;

    const TIMEOUT: Duration = ms(200);

    fn first_answer_with_no_replica_heard() -> Script<Duration> {
        let mut world = World::new(Plan::default(), Setup::calm(10), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        (world.setup.workload.services, world.setup.workload.timeout) = (1, TIMEOUT);
        let known = prepare(&mut world)?.remove(0);
        let shard = world.shard_of(&known);
        let mut others = world.name_services_of("other", 30).into_iter();
        let service = others.find(|it| world.shard_of(it) == shard).expect("there are few shards");
        world.deploy(&service, None)?;
        let replicas = world.map.replicas(shard).to_vec();
        let entry = world.nodes().find(|node| !replicas.contains(node)).expect("there are ten");
        world.call_until_success(entry, &known)?;
        replicas.iter().for_each(|replica| world.strike(Fault::Freeze, *replica, secs(3)));
        let (start, draft) = (world.now, CallDraft::plain(&service));
        world.wait_on(RECOVERY, |world, then| _ = world.call(entry, draft, then))?;
        Ok(world.now - start)
    }

    /// With an entry that is no replica of the service, and has just called it.
    fn forwarding(setup: Setup, seed: u64, timeout: Duration) -> (World, NodeId, ServiceId) {
        let mut world = World::new(Plan::default(), setup, Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        (world.setup.workload.services, world.setup.workload.timeout) = (1, timeout);
        let service = prepare(&mut world).unwrap().remove(0);
        let replicas = world.map.replicas(world.shard_of(&service));
        let entry = world.nodes().find(|node| !replicas.contains(node)).unwrap();
        world.call_until_success(entry, &service).unwrap();
        (world, entry, service)
    }

    /// Every call must wake its service, and its entry is far from the holders.
    fn after_far_wakes(own: Duration, asked: Duration) -> World {
        let (mut world, entry, service) = forwarding(hot::without(Setup::calm(10)), 0, own);
        let span = secs(20);
        world.setup.evicted_percent = 100;
        let lag = Lag { by: ms(80), until: world.now + span };
        world.network.lags.extend(Lane::ALL.map(|lane| ((entry, lane), lag)));
        let stream = world.stream(&[service], "/echo", 200);
        world.start_stream(Stream { entries: vec![entry], timeout: asked, ..stream }, span);
        world.run_for(span + secs(2));
        assert!(world.history.iter().filter(|it| matches!(it, Record::Run(_))).count() > 1000);
        world
    }

    #[test]
    fn no_slow_wake_starts_a_guest_after_its_entry_has_answered_that_the_time_is_up() {
        for (own, asked) in [(TIMEOUT, secs(30)), (secs(30), TIMEOUT)] {
            let mut world = after_far_wakes(own, asked);
            world.check_history();
            assert_eq!(world.report.failures, []);
        }
    }

    #[test]
    fn no_call_is_refused_once_its_guest_is_awake() {
        let world = after_far_wakes(TIMEOUT, secs(30));
        let is_refused =
            |it: &Answer| it.outcome == OutcomeKind::Refusal && it.generation.is_some();
        let refused = calls(&world).filter(|call| call.answer().is_some_and(is_refused)).count();
        torpor_check::expect_failure("its holder cannot be sure that it is still awaited", || {
            assert_eq!(refused, 0);
        });
    }

    /// Its entry reads the call late.
    #[test]
    fn a_holder_that_has_booted_since_a_call_came_starts_it_only_within_its_timeout() {
        let cases = [(secs(7), true), (secs(15), false)];
        for ((age, runs), is_keyed) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (mut world, entry, service) = forwarding(Setup::calm(10), 0, secs(8));
            let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
            let arrived = MachineTime(world.clock(entry));
            world.run_for(age - secs(5));
            replicas.iter().for_each(|node| world.cut_power(*node, ms(10)));
            world.run_for(secs(5));
            let key = is_keyed.then(|| world.new_key());
            let draft = CallDraft { key, ..CallDraft::plain(&service) };
            let (id, call) = world.open_call(entry, draft, Box::new(|_, _| {}));
            world.tell(entry, Event::Call { id, call, arrived });
            world.wait_for_answers().unwrap();
            world.run_for(secs(1));
            let is_run = |it: &Record| matches!(it, Record::Run(run) if run.call == id.0);
            assert_eq!(world.history.iter().any(is_run), runs, "after {age:?}, keyed: {is_keyed}");
        }
    }

    /// The call comes with a pause of its entry, `lead` after its home was cut off from the other replicas.
    /// Says whether it was sent back.
    fn succeeds_after_a_pause(lead: Duration) -> bool {
        let (mut world, entry, service) = forwarding(Setup::calm(10), 0, secs(8));
        let home = world.observer.dispatches.last().unwrap().holder;
        let replicas = world.map.replicas(world.shard_of(&service));
        let (from, to) =
            ([home].into(), replicas.iter().copied().filter(|it| *it != home).collect());
        world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(5));
        world.run_for(lead);
        let (arrived, span) = (MachineTime(world.clock(entry)), ms(250));
        world.pause(entry, span);
        world
            .wait_for("a leap", secs(1), |it| (it.leaps()[&entry] > span / 2).then_some(()))
            .unwrap();
        world
            .network
            .lags
            .insert((entry, Lane::Calls), Lag { by: ms(400), until: world.now + ms(500) });
        let dispatched = world.observer.dispatches.len();
        let answer = world.wait_on(RECOVERY, |world, then| {
            let (id, call) = world.open_call(entry, CallDraft::plain(&service), then);
            world.tell(entry, Event::Call { id, call, arrived });
        });
        let is_sent_back = world.observer.dispatches.len() > dispatched + 1;
        assert!(!is_sent_back || answer.unwrap().unwrap().code.is_none(), "after {lead:?}");
        is_sent_back
    }

    #[test]
    fn a_pause_of_its_entry_counts_once_for_a_call_that_is_sent_back() {
        assert!((10..18).filter(|it| succeeds_after_a_pause(ms(100) * *it)).count() > 0);
    }

    /// Earlier calls have drawn on the entry's budget of questions, and its next body takes `lag`.
    fn with_slow_bodies(seed: u64, timeout: Duration, lag: Duration) -> (World, NodeId, ServiceId) {
        let (mut world, entry, service) = forwarding(Setup::calm(10), seed, timeout);
        for _ in 0..40 {
            let slow = CallDraft { target: "/sleep/50".into(), ..CallDraft::plain(&service) };
            world.wait_on(RECOVERY, |world, then| _ = world.call(entry, slow, then)).unwrap();
        }
        world.network.lags.insert((entry, Lane::Bodies), Lag { by: lag, until: world.now + lag });
        (world, entry, service)
    }

    /// A large request is dated `age` ago, but may have come up to `uncertainty` later.
    fn send_dated(
        (world, entry, service): &mut (World, NodeId, ServiceId),
        target: &str,
        (age, uncertainty): (Duration, Duration),
    ) -> Answer {
        let body = vec![0; 100_000].into();
        let draft = CallDraft { target: target.into(), body, ..CallDraft::plain(service) };
        let answer = world.wait_on(RECOVERY, |world, then| {
            let (id, mut call) = world.open_call(*entry, draft, then);
            call.uncertainty = uncertainty;
            world.tell(
                *entry,
                Event::Call { id, call, arrived: MachineTime(world.clock(*entry) - age) },
            );
        });
        answer.unwrap().unwrap()
    }

    #[test]
    fn a_timeout_holds_while_a_request_that_was_uploaded_slowly_is_on_its_way() {
        let mut cast = with_slow_bodies(0, secs(3), secs(6));
        let arrived = cast.0.now - ms(2200);
        let answer = send_dated(&mut cast, "/echo", (ms(2200), Duration::ZERO));
        let took = cast.0.now - arrived;
        assert!((secs(3)..=ms(3700)).contains(&took), "{took:?}");
        assert_eq!(answer.code, Some(Code::DeadlineExceeded));
    }

    #[test]
    fn a_large_request_that_lay_unread_has_all_of_its_timeout() {
        let mut cast = with_slow_bodies(0, secs(8), ms(500));
        let answer = send_dated(&mut cast, "/sleep/7300", (ms(350), ms(350)));
        assert_eq!(answer.code, None);
    }

    #[test]
    fn a_large_request_has_the_timeout_that_was_deployed_while_it_was_on_its_way() {
        let (mut world, entry, service) = with_slow_bodies(0, secs(7), secs(6));
        let (target, body) = ("/sleep/2000".into(), vec![0; 100_000].into());
        let draft = CallDraft { target, body, ..CallDraft::plain(&service) };
        let holder = world.map.replicas(world.shard_of(&service))[0];
        let answer = world.wait_on(RECOVERY, |world, then| {
            world.call(entry, draft, then);
            world.run_for(ms(700));
            world.setup.workload.timeout = secs(30);
            world.deploy(&service, Some(holder)).unwrap();
        });
        assert_eq!(answer.unwrap().unwrap().code, None);
    }

    fn holds_despite_a_slow_body(draft: fn(&mut World, CallDraft, usize) -> CallDraft) {
        for (seed, timeout) in (0..).zip([TIMEOUT, secs(1), secs(3)]) {
            let (mut world, entry, service) = with_slow_bodies(seed, timeout, secs(6));
            let draft = draft(&mut world, CallDraft::plain(&service), 100_000);
            let code =
                if draft.key.is_some() { Code::OutcomeUnavailable } else { Code::DeadlineExceeded };
            let start = world.now;
            let answer = world.wait_on(RECOVERY, |world, then| _ = world.call(entry, draft, then));
            let took = world.now - start;
            assert!((timeout..=timeout + ms(700)).contains(&took), "{took:?} for {timeout:?}");
            assert_eq!(answer.unwrap().unwrap().code, Some(code));
            world.run_for(secs(10));
            world.check_history();
            assert_eq!(world.report.failures, []);
        }
    }

    #[test]
    fn a_timeout_holds_while_a_request_is_on_its_way() {
        holds_despite_a_slow_body(|_, it, bytes| CallDraft { body: vec![0; bytes].into(), ..it });
    }

    #[test]
    fn a_timeout_holds_while_a_response_is_on_its_way() {
        holds_despite_a_slow_body(|_, it, bytes| CallDraft {
            target: format!("/bytes/{bytes}"),
            ..it
        });
    }

    #[test]
    fn a_timeout_holds_while_a_recorded_outcome_is_on_its_way() {
        holds_despite_a_slow_body(|world, it, bytes| CallDraft {
            key: Some(world.new_key()),
            target: format!("/bytes/{bytes}"),
            ..it
        });
    }

    #[test]
    fn a_short_timeout_holds_at_an_entry_that_has_had_no_result_and_hears_no_replica() {
        let took = first_answer_with_no_replica_heard().unwrap();
        assert!(took < ms(2500), "it took {took:?}");
        torpor_check::expect_failure("nobody can tell it the timeout", || {
            assert!(took <= TIMEOUT + ms(700));
        });
    }
}
