//! A claim that is given up costs its key nothing, whatever held it up.

mod replays;

use std::time::Duration;

use torpor_check::history::Answer;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::wire::Lane;
use torpor_model::Executed;
use torpor_state::map::Hash;

use super::*;
use crate::clients::Stream;
use crate::dice::Dice;
use crate::faults::Fault;
use crate::network::{Barrier, Narrows};
use crate::observer::EnvelopeKind;
use crate::setup::Setup;
use crate::{Plan, Scenario};

const STALL: Duration = Duration::from_secs(45);

fn run(nodes: u16, script: impl Fn(&mut World) -> Script) {
    run_with(&Setup::calm(nodes), script);
}

fn run_with(setup: &Setup, script: impl Fn(&mut World) -> Script) {
    for seed in 0..3 {
        let (scenario, nodes) = (Scenario::SlowClaims, setup.bounds.len() as u16);
        let plan = Plan { seed, scenario, nodes: Some(nodes), ..Plan::default() };
        let mut world = World::new(plan, setup.clone(), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        script(&mut world).and_then(|()| world.audit()).unwrap();
        assert_eq!(world.report.failures, []);
    }
}

#[test]
fn a_claim_that_was_turned_away_records_nothing_when_the_network_repeats_it() {
    let mut setup = Setup::calm(3);
    setup.bounds.iter_mut().for_each(|bounds| bounds.leader_requests = 2);
    (setup.weather.delay_max, setup.weather.duplicate_percent) = (ms(5), 100);
    run_with(&setup, |world| {
        let services = prepare(world)?;
        world.start_stream(
            Stream { keyed: true, ..world.stream(&services, "/echo", 1000) },
            ms(200),
        );
        world.run_for(secs(3));
        let is_turned_away = |it: &Answer| it.executed == Some(Executed::No);
        let turned_away = calls(world).filter(|it| it.answer().is_some_and(is_turned_away));
        let keys: Vec<_> = turned_away.map(|it| (it.service.clone(), it.key.clone())).collect();
        assert!(keys.len() > 5, "{keys:?}");
        for (service, key) in keys {
            let draft = CallDraft { key, ..CallDraft::plain(&service) };
            let again = answer(world, NodeId(1), &draft)?;
            assert!(again.code != Some(Code::KeyReused) && !again.replayed, "{again:?}");
        }
        Ok(())
    });
}

#[test]
fn a_holder_whose_link_keeps_breaking_disowns_a_keyed_call_at_most_once_a_tick() {
    run(10, |world| {
        let service = prepare(world)?.remove(0);
        let holders = world.map.replicas(world.shard_of(&service)).to_vec();
        let entry = world.nodes().find(|it| !holders.contains(it)).expect("the cluster is large");
        let (key, target) = (Some(world.new_key()), "/sleep/1500".into());
        world.call(
            entry,
            CallDraft { key, target, ..CallDraft::plain(&service) },
            Box::new(|_, _| {}),
        );
        world.run_for(ms(200));
        let (from, to) = (holders.iter().copied().collect(), [entry].into());
        let lane = Some(Lane::Calls);
        world.raise(Barrier { from, to, both_ways: false, lane, holds: false }, secs(1));
        holders.iter().for_each(|holder| world.break_link(*holder, entry));
        world.observer.sent_kinds.clear();
        world.run_for(secs(1));
        let sent = world.observer.sent_kinds[&EnvelopeKind::Calls];
        assert!(sent <= 12, "{sent} envelopes");
        Ok(())
    });
}

#[test]
fn a_duplicate_gets_the_outcome_a_round_trip_after_the_first_request() {
    run(10, |world| {
        let (service, holder, ledger) = far_ledger(world)?;
        let other = world.map.replicas(world.shard_of(&service))[1];
        for node in [holder, other] {
            let draft = writer(world, &service, ledger);
            answer(world, node, &draft)?;
        }
        for sleep_ms in [130, 560, 1190] {
            let target = format!("/sleep/{sleep_ms}");
            let draft = CallDraft { target, ..writer(world, &service, ledger) };
            let first = world.call(holder, draft.clone(), Box::new(|_, _| {}));
            world.run_for(ms(50));
            assert!(answer(world, other, &draft)?.replayed);
            let end_of = |id| calls(world).find(|it| it.id == id).expect("it has ended").end;
            let last = calls(world).last().expect("there are two").id;
            let later = end_of(last) - end_of(first.0);
            assert!(later < ms(10), "{later:?} after a guest of {sleep_ms} ms");
        }
        Ok(())
    });
}

/// The entries that a ledger commits for so many calls with new keys, which are all sent at once.
fn entries_for(world: &mut World, calls: u64, target: &str, earlier: &str) -> Script<u64> {
    let (service, holder, ledger) = far_ledger(world)?;
    let applied = |world: &World| {
        let status = world.leader_of(ledger).and_then(|it| world.status(it)).expect("it is led");
        status.replicas.iter().find(|it| it.group == ledger.number()).expect("it leads").applied
    };
    let first = CallDraft { target: earlier.into(), ..writer(world, &service, ledger) };
    answer(world, holder, &first)?;
    let (before, since) = (applied(world), world.now);
    for _ in 0..calls {
        let draft = CallDraft { target: target.into(), ..writer(world, &service, ledger) };
        world.call(holder, draft, Box::new(|_, _| {}));
    }
    world.wait_for_answers()?;
    forbid(world, "a call failed", |call| call.start >= since && !succeeded(call))?;
    Ok(applied(world) - before)
}

#[test]
fn a_brief_run_takes_one_entry_although_it_waits_for_its_turn() {
    run(10, |world| {
        let entries = entries_for(world, 60, "/work/1500", "/echo")?;
        assert!((60..66).contains(&entries), "{entries}");
        Ok(())
    });
}

#[test]
fn after_a_long_run_the_next_key_is_claimed_as_its_guest_starts() {
    run(10, |world| {
        assert!(entries_for(world, 10, "/sleep/5", "/sleep/30")? >= 20);
        Ok(())
    });
}

fn answer(world: &mut World, entry: NodeId, draft: &CallDraft) -> Script<Answer> {
    let answer = world.wait_on(secs(35), |it, then| _ = it.call(entry, draft.clone(), then))?;
    Ok(answer.expect("its entry is up"))
}

/// The call and a duplicate of it are undecided in good time. Once the trouble is over, the key runs.
fn expect_key_stays_new(world: &mut World, holder: NodeId, draft: &CallDraft) -> Script {
    for _ in 0..2 {
        let start = world.now;
        assert_eq!(answer(world, holder, draft)?.outcome, OutcomeKind::Undecided);
        assert!(world.now - start < secs(4), "it waited {:?}", world.now - start);
    }
    world.run_for(STALL * 2);
    let again = answer(world, holder, draft)?;
    assert_eq!((again.outcome, again.replayed), (OutcomeKind::Success, false), "{again:?}");
    Ok(())
}

/// A key of a service on a single node, whose disk stalls from now on.
fn stall_alone(world: &mut World) -> Script<CallDraft> {
    let service = prepare(world)?.remove(0);
    world.call_until_success(NodeId(1), &service)?;
    world.machines[NodeId(1)].disk_lag = Lag { by: STALL, until: world.now + STALL };
    Ok(writer(world, &service, world.shard_of(&service)))
}

#[test]
fn a_key_waits_for_no_leader_that_is_heard_and_does_not_commit() {
    run(10, |world| {
        let (service, holder, ledger) = far_ledger(world)?;
        let from: BTreeSet<_> = world.map.replicas(ledger).iter().copied().collect();
        let (to, lane) = (from.clone(), Some(Lane::Log));
        world.raise(Barrier { from, to, both_ways: true, lane, holds: true }, STALL);
        let draft = writer(world, &service, ledger);
        expect_key_stays_new(world, holder, &draft)
    });
}

#[test]
fn a_key_that_never_ran_is_new_after_a_long_stall() {
    run(1, |world| {
        let draft = stall_alone(world)?;
        expect_key_stays_new(world, NodeId(1), &draft)
    });
}

#[test]
fn known_issue_a_key_is_turned_away_just_after_full_disks_were_freed() {
    run(3, |world| {
        let service = prepare(world)?.remove(0);
        world.call_until_success(NodeId(1), &service)?;
        world.nodes().for_each(|node| world.machines[node].disk.contents().fill());
        world.run_for(secs(2));
        world.nodes().for_each(|node| world.machines[node].disk.contents().filled_bytes = 0);
        let draft = writer(world, &service, world.shard_of(&service));
        let code = answer(world, NodeId(1), &draft)?.code;
        torpor_check::expect_failure("their room is measured once a tick", || {
            assert_ne!(code, Some(Code::QuotaExceeded))
        });
        Ok(())
    });
}

#[test]
fn a_key_whose_deadline_passed_in_a_long_stall_says_that_it_never_ran() {
    run(10, |world| {
        let (service, holder, ledger) = far_ledger(world)?;
        // A holder sends no claim until it has heard who leads.
        let first = CallDraft { target: "/echo".into(), ..writer(world, &service, ledger) };
        answer(world, holder, &first)?;
        let draft = CallDraft { timeout: Some(secs(1)), ..writer(world, &service, ledger) };
        let from: BTreeSet<_> = world.map.replicas(ledger).iter().copied().collect();
        let deaf =
            Barrier { from, to: [holder].into(), both_ways: false, lane: None, holds: false };
        world.raise(deaf.clone(), STALL);
        world.after(ms(500), move |world| {
            _ = world.raise(Barrier { both_ways: true, ..deaf }, STALL)
        });
        assert_eq!(answer(world, holder, &draft)?.outcome, OutcomeKind::Undecided);
        world.run_for(STALL + secs(10));
        let again = answer(world, holder, &draft)?;
        assert_eq!(
            (again.code, again.executed),
            (Some(Code::DeadlineExceeded), Some(Executed::No))
        );
        Ok(())
    });
}

#[test]
fn a_claim_is_withdrawn_if_a_new_leader_refuses_its_repeat() {
    fn restart(world: &mut World, nodes: &[NodeId], leader_requests: usize) -> Script {
        world.setup.bounds.iter_mut().for_each(|it| it.leader_requests = leader_requests);
        for node in nodes {
            world.stop(*node, ms(10));
            world.run_for(secs(3));
        }
        Ok(())
    }
    run(10, |world| {
        let (service, holder, ledger) = far_ledger(world)?;
        let (replicas, room) =
            (world.map.replicas(ledger).to_vec(), world.setup.bounds[0].leader_requests);
        let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(ledger))?;
        let followers: Vec<_> = replicas.iter().copied().filter(|it| *it != leader).collect();
        restart(world, &followers, 0)?;
        assert_eq!(world.leader_of(ledger), Some(leader));

        let (from, to, lane) = ([leader].into(), [holder].into(), Some(Lane::Log));
        world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(5));
        world.after(ms(200), move |world| world.strike(Fault::Stop, leader, secs(1)));
        let draft = writer(world, &service, ledger);
        assert_eq!(answer(world, holder, &draft)?.code, Some(Code::Overloaded));
        world.run_for(secs(5));
        restart(world, &replicas, room)?;
        assert_eq!(answer(world, holder, &draft)?.outcome, OutcomeKind::Success);
        Ok(())
    });
}

#[test]
fn outcomes_that_queue_on_their_way_to_the_ledger_are_recorded() {
    const BYTES: u64 = 32 << 10;
    run(10, |world| {
        let (service, holder, ledger) = far_ledger(world)?;
        let since = world.now;
        world.network.outlets.insert(holder, Narrows::new(8 * BYTES));
        let mut drafts = Vec::new();
        for _ in 0..64 {
            let body: Vec<u8> =
                (0..BYTES / 8).flat_map(|_| world.dice.any().to_le_bytes()).collect();
            let key = Some(key_in(world, &service, ledger));
            drafts.push(CallDraft { key, body: body.into(), ..CallDraft::plain(&service) });
        }
        drafts.iter().for_each(|it| _ = world.call(holder, it.clone(), Box::new(|_, _| {})));
        world.run_for(secs(15));
        let sent = world.network.outlets.remove(&holder).expect("it was narrow").bytes;
        for draft in &drafts {
            let again = answer(world, holder, draft)?;
            assert_eq!((again.outcome, again.replayed), (OutcomeKind::Success, true), "{again:?}");
        }
        measure(world, "bytes sent for 100 of outcomes", sent * 100 / (64 * BYTES), 110)?;
        let has_failed = |it: &Answer| it.outcome == OutcomeKind::Failure;
        forbid(world, "a call failed", |it| {
            it.start >= since && it.answer().is_some_and(has_failed)
        })
    });
}

/// Sends a call, and holds up for `span` what its holder tells the ledger after the claim.
fn hold_outcome(world: &mut World, target: &str, span: Duration) -> Script<(NodeId, CallDraft)> {
    let (service, holder, ledger) = far_ledger(world)?;
    let draft = CallDraft { target: target.into(), ..writer(world, &service, ledger) };
    let (from, to) = ([holder].into(), world.map.replicas(ledger).iter().copied().collect());
    let barrier = Barrier { from, to, both_ways: false, lane: Some(Lane::Log), holds: true };
    // The claim is sent at once, and its answer comes late.
    world.raise(Barrier { from: barrier.to.clone(), to: [holder].into(), ..barrier }, ms(300));
    world.call(holder, draft.clone(), Box::new(|_, _| {}));
    world.run_for(ms(200));
    world.raise(barrier, span);
    Ok((holder, draft))
}

/// A claim carries the first one's response, and the second one's is too large for that.
const GOING_ON: [&str; 2] = ["/sleep/10000/after", "/sleep/10000/after/large/data"];

#[test]
fn work_after_the_response_goes_on_while_its_outcome_is_on_its_way() {
    GOING_ON.into_iter().for_each(goes_on_while_outcome_is_held);
}

fn goes_on_while_outcome_is_held(target: &str) {
    run(10, |world| {
        world.setup.workload.timeout = secs(20);
        let (holder, draft) = hold_outcome(world, target, secs(7))?;
        world.run_for(secs(9));
        assert!(world.hosts(holder).any(|host| world.host(holder, host).is_busy()));
        assert_eq!(answer(world, holder, &draft)?.outcome, OutcomeKind::Success);
        Ok(())
    });
}

#[test]
fn work_after_the_response_goes_on_while_word_of_its_success_is_on_its_way() {
    GOING_ON.into_iter().for_each(goes_on_while_success_is_held);
}

fn goes_on_while_success_is_held(target: &str) {
    run(10, |world| {
        world.setup.workload.timeout = secs(20);
        // A new leader renews any claim.
        world.wait_until_ready()?;
        world.run_for(LEASE * 2);
        let (holder, draft) = hold_outcome(world, target, ms(500))?;
        world.run_for(ms(300));
        let ledger = world.map.shard_of(Hash::of_call(&draft.service, draft.key.as_ref().unwrap()));
        let (from, to) = (world.map.replicas(ledger).iter().copied().collect(), [holder].into());
        let lane = Some(Lane::Log);
        world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(7));
        // A duplicate finds the success long before the holder hears of it.
        let other = world.map.replicas(world.shard_of(&draft.service))[1];
        assert_eq!(answer(world, other, &draft)?.outcome, OutcomeKind::Success);
        world.run_for(secs(8));
        assert!(world.hosts(holder).any(|host| world.host(holder, host).is_busy()));
        Ok(())
    });
}

#[test]
fn a_claim_is_kept_while_its_outcome_is_on_its_way_however_short_its_retention() {
    run(10, |world| {
        (world.setup.workload.timeout, world.setup.workload.key_retention) = (secs(2), secs(2));
        let (_, draft) = hold_outcome(world, "/sleep/150", secs(25))?;
        world.run_for(secs(24));
        let other = world.map.replicas(world.shard_of(&draft.service))[1];
        let again = answer(world, other, &draft)?;
        assert_eq!((again.outcome, again.replayed), (OutcomeKind::Success, true), "{again:?}");
        Ok(())
    });
}

#[test]
fn an_outcome_is_recorded_however_long_it_is_on_its_way() {
    run(10, |world| {
        let (holder, draft) = hold_outcome(world, "/sleep/150", STALL)?;
        world.run_for(STALL + secs(1));
        let again = answer(world, holder, &draft)?;
        assert!(again.replayed, "{again:?}");
        assert_eq!(again.outcome, OutcomeKind::Success);
        Ok(())
    });
}

#[test]
fn an_outcome_is_still_offered_while_its_entry_is_down() {
    run(10, |world| {
        let (service, other, ledger) = far_ledger(world)?;
        let (replicas, leader) = (world.map.replicas(ledger).to_vec(), world.leader_of(ledger));
        let entry = *replicas.iter().find(|node| Some(**node) != leader).expect("there are five");
        world.call_until_success(entry, &service)?;
        let draft = writer(world, &service, ledger);
        world.call(entry, draft.clone(), Box::new(|_, _| {}));
        world.run_for(ms(500));
        let holder = world.observer.dispatches.last().expect("it was forwarded").holder;
        world.stop(entry, secs(17));
        let (from, to, lane) = ([holder].into(), replicas.into_iter().collect(), Some(Lane::Log));
        world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(7));
        // A driver reports each beat that it drops, so no tick passes without such word.
        let end = world.now + secs(12);
        while world.now < end {
            world.break_link(holder, entry);
            world.run_for(ms(50));
        }
        let again = answer(world, other, &draft)?;
        assert_eq!((again.outcome, again.replayed), (OutcomeKind::Success, true), "{again:?}");
        Ok(())
    });
}

#[test]
fn a_guest_with_a_key_has_all_of_its_time() {
    for (nodes, timeout_ms) in [(1, 200), (1, 3000), (7, 200), (7, 3000)] {
        run_with(&Setup { drifts: false, evicted_percent: 0, ..Setup::calm(nodes) }, |world| {
            (world.setup.workload.services, world.setup.workload.timeout) = (1, ms(timeout_ms));
            let service = prepare(world)?.remove(0);
            for entry in world.nodes() {
                world.call_until_success(entry, &service)?;
                for (sleep_ms, code) in
                    [(timeout_ms - 10, None), (timeout_ms + 10, Some(Code::DeadlineExceeded))]
                {
                    let (key, target) = (Some(world.new_key()), format!("/sleep/{sleep_ms}"));
                    let draft = CallDraft { key, target, ..CallDraft::plain(&service) };
                    assert_eq!(answer(world, entry, &draft)?.code, code);
                }
            }
            Ok(())
        });
    }
}

#[test]
fn a_timeout_is_recorded_in_time_on_slow_disks_and_drifting_clocks() {
    for (lag_ms, timeout_ms) in [(20, 500), (0, 2500)] {
        run_with(&Setup { evicted_percent: 0, ..Setup::calm(7) }, |world| {
            (world.setup.workload.services, world.setup.workload.timeout) = (1, ms(timeout_ms));
            let service = prepare(world)?.remove(0);
            let lag = Lag { by: ms(lag_ms), until: world.now + secs(40) };
            world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
            world.start_stream(
                Stream {
                    keyed: true,
                    ..world.stream(std::slice::from_ref(&service), "/echo", 100)
                },
                secs(3),
            );
            world.run_for(secs(4));
            for entry in world.nodes() {
                let (key, target) = (Some(world.new_key()), "/sleep/9000".into());
                let draft = CallDraft { key, target, ..CallDraft::plain(&service) };
                assert_eq!(answer(world, entry, &draft)?.code, Some(Code::DeadlineExceeded));
            }
            Ok(())
        });
    }
}

#[test]
fn an_idle_cluster_is_not_overloaded_because_a_route_is_slow_to_read() {
    run(1, |world| {
        world.setup.workload.services = 12;
        let services = prepare(world)?;
        world.stop(NodeId(1), ms(10));
        world.run_for(secs(1));
        world.wait_until_ready()?;
        world.machines[NodeId(1)].disk_lag = Lag { by: ms(100), until: world.now + secs(10) };
        let mut codes = Vec::new();
        for service in &services {
            let (key, timeout) = (Some(world.new_key()), Some(ms(20)));
            let draft = CallDraft { key, timeout, ..CallDraft::plain(service) };
            codes.push(answer(world, NodeId(1), &draft)?.code);
            world.run_for(ms(500));
        }
        assert!(!codes.contains(&Some(Code::Overloaded)));
        world.run_for(secs(10));
        Ok(())
    });
}

#[test]
fn a_run_is_logged_if_its_claim_recorded_it_and_the_answer_was_lost() {
    for (bytes, cut) in [4000, 12_000].into_iter().flat_map(|it| [(it, secs(4)), (it, STALL)]) {
        run(10, |world| {
            let (service, holder, ledger) = far_ledger(world)?;
            let first = CallDraft { target: "/echo".into(), ..writer(world, &service, ledger) };
            answer(world, holder, &first)?;
            let (from, to) =
                (world.map.replicas(ledger).iter().copied().collect(), [holder].into());
            world.raise(Barrier { from, to, both_ways: false, lane: None, holds: false }, cut);
            let target = format!("/bytes/{bytes}/logs");
            let draft = CallDraft { target, ..writer(world, &service, ledger) };
            assert_eq!(answer(world, holder, &draft)?.outcome, OutcomeKind::Undecided);
            world.run_for(cut + secs(10));
            assert!(answer(world, holder, &draft)?.replayed);
            let logs = ControlRequest::Logs {
                service,
                after: None,
                times: torpor_logs::Span::ALL,
                limit: 9,
                for_operator: true,
            };
            let Ok(ControlReply::Logs(page)) = world.ask(Some(holder), &logs)? else {
                panic!("no logs")
            };
            assert_eq!(page.items.len(), 1, "{bytes} bytes, after {cut:?}");
            Ok(())
        });
    }
}
