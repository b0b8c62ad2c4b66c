//! One of two sets of replicas goes back to an earlier moment, so each key's fate is known.

use super::*;
use crate::Plan;
use crate::clock::true_unix_ms;
use torpor_check::history::Answer;
use torpor_core::config::Bounds;
use torpor_model::Executed;
use torpor_model::api::Change;
use torpor_state::backup::{Pass, Walk};

/// What the harmed shards go on from.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    Survivor,
    Backup,
    Nothing,
}

/// Two services of one tenant, of which the first lies in a shard that is spared, and the second is harmed.
struct Cast {
    services: [ServiceId; 2],
    harmed: Vec<NodeId>,
    backup: Option<Backup>,
}

/// Those of a key, of its service, and of the callee that writes in its place.
type Sides = (usize, usize, Option<usize>);

const SPARED: usize = 0;
const HARMED: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Replayed,
    Lost,
    RanAgain,
}

fn play<T>(
    change: impl FnOnce(&mut Setup),
    script: impl FnOnce(&mut World, Cast) -> Script<T>,
) -> T {
    let (plan, mut setup) = (Plan { nodes: Some(10), ..Plan::default() }, Setup::calm(10));
    change(&mut setup);
    let mut world = World::new(plan, setup, Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    let result = Cast::deploy(&mut world).and_then(|cast| script(&mut world, cast)).unwrap();
    assert_eq!(world.report.failures, []);
    result
}

impl Cast {
    fn deploy(world: &mut World) -> Script<Cast> {
        world.wait_until_ready()?;
        let harmed = world.map.shards.last().expect("there are ten").replicas.clone();
        let names = world.name_services_of("acme", 16);
        let services = [SPARED, HARMED].map(|side| {
            let lies_there =
                |it: &&ServiceId| side_of(world, &harmed, Hash::of_service(it)) == side;
            names.iter().find(lies_there).expect("each side has some").clone()
        });
        (world.clients.services, world.clients.errands.granted_percent) = (services.to_vec(), 100);
        services.iter().try_for_each(|service| world.deploy(service, None))?;
        Ok(Cast { services, harmed, backup: None })
    }

    /// A call with a key that lies on the `ledger`'s side. Its guest writes, or else its callee.
    fn draft(&self, world: &mut World, (ledger, service, callee): Sides) -> CallDraft {
        let service = &self.services[service];
        let key = loop {
            let key = world.new_key();
            if side_of(world, &self.harmed, Hash::of_call(service, &key)) == ledger {
                break key;
            }
        };
        let errand = callee.map(|it| format!("/sleep/2000/call/{}", self.services[it].service));
        let target = errand.unwrap_or_default() + &signer(&key, ms(200));
        CallDraft { target, key: Some(key), ..CallDraft::plain(service) }
    }

    fn write(&self, world: &mut World, sides: Sides) -> Script<CallDraft> {
        let draft = self.draft(world, sides);
        assert_eq!(send(world, &draft)?.outcome, OutcomeKind::Success);
        Ok(draft)
    }

    /// The harmed shards will go on from this moment.
    fn mark(&mut self, world: &mut World, source: Source) -> Script {
        world.run_for(secs(1));
        match source {
            Source::Survivor => {
                let (from, to) =
                    ([self.harmed[0]].into(), self.harmed[1..].iter().copied().collect());
                world.raise(
                    Barrier { from, to, both_ways: true, lane: None, holds: false },
                    FOR_GOOD,
                );
                world.shunned.insert(self.harmed[0]);
                world.run_for(secs(4));
            }
            Source::Backup => self.backup = Some(back_up(world)?),
            Source::Nothing => {}
        }
        Ok(())
    }

    fn harm(&self, world: &mut World, source: Source, down_for: Duration) -> Script {
        world.wait_for_answers()?;
        begin(world);
        let lost = &self.harmed[(source == Source::Survivor).into()..];
        lost.iter().for_each(|node| world.stop(*node, FOR_GOOD));
        world.shunned = lost.iter().copied().collect();
        world.run_for(down_for);
        let refill = if source == Source::Backup { Refill::Backup } else { Refill::Empty };
        recover_amid(0, world, refill, self.backup.as_ref())?;
        world.deploy(&self.services[HARMED], None)
    }
}

fn side_of(world: &World, harmed: &[NodeId], hash: Hash) -> usize {
    harmed.contains(&world.map.shard_at(hash).replicas[0]).into()
}

fn back_up(world: &mut World) -> Script<Backup> {
    let taking = backup::plan(world, ms(100));
    backup::finish(world, &taking)
}

fn send(world: &mut World, draft: &CallDraft) -> Script<Answer> {
    let entry = world.any_entry().expect("a node is up");
    let answer = world.wait_on(RECOVERY, |it, then| _ = it.call(entry, draft.clone(), then))?;
    Ok(answer.expect("its node stays up"))
}

fn fate(world: &mut World, draft: &CallDraft) -> Script<Fate> {
    Ok(match send(world, draft)? {
        Answer { outcome: OutcomeKind::Success, replayed: true, .. } => Fate::Replayed,
        Answer { outcome: OutcomeKind::Success, .. } => Fate::RanAgain,
        Answer { code: Some(Code::LeaseLost), .. } => Fate::Lost,
        other => panic!("{draft:?} got {other:?}"),
    })
}

/// A restored cluster's observer does not know the runs that would be replayed, so those are looked up.
fn restored_fate(world: &mut World, draft: &CallDraft) -> Script<Fate> {
    let (service, key) = (draft.service.clone(), draft.key.clone().expect("it has one"));
    match world.ask(None, &ControlRequest::Outcome { service, key })? {
        Ok(ControlReply::Outcome(it)) if it.kind() == OutcomeKind::Success => Ok(Fate::Replayed),
        _ => fate(world, draft),
    }
}

/// Has each of `kinds` write before the moment that is kept, and after it. Keys of the former must replay.
fn check_fates(source: Source, is_restored: bool, keyed_percent: u32, kinds: &[(Sides, Fate)]) {
    let setup = |setup: &mut Setup| setup.workload.keyed_percent = keyed_percent;
    play(setup, |world, mut cast| {
        let mut keys = Vec::new();
        for (kind, _) in kinds.iter().filter(|_| source != Source::Nothing) {
            keys.push((cast.write(world, *kind)?, Fate::Replayed));
        }
        cast.mark(world, source)?;
        for (kind, fate) in kinds {
            keys.push((cast.write(world, *kind)?, *fate));
        }
        cast.harm(world, source, secs(5))?;
        let judge = |world: &mut World| {
            let fate = if is_restored { restored_fate } else { fate };
            let found: Script<Vec<_>> = keys.iter().map(|(it, _)| fate(world, it)).collect();
            let expected: Vec<_> = keys.iter().map(|(_, fate)| *fate).collect();
            assert_eq!(found?, expected, "from {source:?}");
            Ok(())
        };
        if !is_restored {
            return judge(world);
        }
        let backup = back_up(world)?;
        backup::with_restored(world, &backup, Setup::calm(3), |new, _| {
            backup.found(new, true_unix_ms(new.now));
            new.wait_until_ready()?;
            judge(new)
        })
    });
}

const SOURCES: [Source; 3] = [Source::Survivor, Source::Backup, Source::Nothing];

const OWN_WRITES: [(Sides, Fate); 4] = [
    ((SPARED, SPARED, None), Fate::Replayed),
    ((SPARED, HARMED, None), Fate::Lost),
    ((HARMED, SPARED, None), Fate::Lost),
    ((HARMED, HARMED, None), Fate::RanAgain),
];

#[test]
fn a_key_is_lost_exactly_if_half_of_it_is_whatever_its_shards_go_on_from() {
    SOURCES.into_iter().for_each(|source| check_fates(source, false, 0, &OWN_WRITES));
}

#[test]
fn keys_still_fit_their_writes_in_a_cluster_that_is_restored_from_a_recovered_one() {
    SOURCES.into_iter().for_each(|source| check_fates(source, true, 0, &OWN_WRITES));
}

#[test]
fn a_success_is_lost_with_the_write_of_its_callee() {
    let kinds = [
        ((SPARED, SPARED, Some(SPARED)), Fate::Replayed),
        ((SPARED, SPARED, Some(HARMED)), Fate::Lost),
        ((SPARED, HARMED, Some(SPARED)), Fate::Replayed),
    ];
    for keyed_percent in [0, 100] {
        check_fates(Source::Survivor, false, keyed_percent, &kinds);
        check_fates(Source::Backup, true, keyed_percent, &kinds);
    }
}

#[test]
fn a_callee_without_a_key_does_not_write_again_for_a_key_whose_record_was_lost() {
    let kinds = [
        ((HARMED, SPARED, Some(SPARED)), Fate::Lost),
        ((HARMED, HARMED, Some(SPARED)), Fate::Lost),
        ((HARMED, SPARED, Some(HARMED)), Fate::RanAgain),
    ];
    SOURCES.into_iter().for_each(|source| check_fates(source, false, 0, &kinds));
}

#[test]
fn nor_does_the_callee_of_such_a_callee() {
    play(
        |setup| setup.workload.keyed_percent = 0,
        |world, cast| {
            let mut draft = cast.draft(world, (HARMED, SPARED, Some(SPARED)));
            draft
                .target
                .insert_str(0, &format!("/sleep/2500/call/{}", cast.services[HARMED].service));
            let key = draft.key.clone().expect("it has one");
            let writes = |world: &World| {
                let is_its =
                    |it: &&Record| matches!(it, Record::Access(it) if it.key == key.as_str());
                world.history.iter().filter(is_its).count()
            };
            let (first, before) = (fate(world, &draft)?, writes(world));
            assert!(first == Fate::RanAgain && before > 0);
            cast.harm(world, Source::Nothing, secs(5))?;
            fate(world, &draft)?;
            assert_eq!(writes(world), before);
            Ok(())
        },
    );
}

#[test]
fn nor_does_a_callee_that_gets_a_new_key_in_each_run() {
    let fate = play(
        |setup| setup.workload.keyed_percent = 100,
        |world, cast| {
            let draft = cast.write(world, (HARMED, SPARED, Some(SPARED)))?;
            cast.harm(world, Source::Nothing, secs(5))?;
            fate(world, &draft)
        },
    );
    assert_eq!(fate, Fate::Lost);
}

#[test]
fn a_callee_whose_shard_cannot_vouch_for_it_is_not_said_never_to_have_run() {
    play(
        |_| {},
        |world, cast| {
            let (backup, mut setup) = (back_up(world)?, Setup::calm(10));
            setup.workload.keyed_percent = 0;
            backup::with_restored(world, &backup, setup, |new, _| {
                backup.found(new, true_unix_ms(new.now));
                new.wait_until_ready()?;
                cast.harmed.iter().for_each(|node| new.stop(*node, FOR_GOOD));
                new.shunned.extend(&cast.harmed);
                new.run_for(secs(3));
                let mut draft = cast.draft(new, (SPARED, SPARED, Some(HARMED)));
                draft.target = draft.target.replacen("/2000/", "/2500/", 1);
                send(new, &draft)?;
                let callee = calls(new).find(|it| it.service == cast.services[HARMED]);
                assert_eq!(callee.and_then(|it| it.answer()?.code), Some(Code::LeaseLost));
                Ok(())
            })
        },
    );
}

/// Sends keys that have written, and whose records were lost, first as `hinder` does and then as they were.
fn hindered(hinder: fn(&mut World, &[CallDraft])) {
    play(
        |setup| setup.bounds.fill(Bounds { queue_calls: 0, ..Bounds::new(1, 1) }),
        |world, cast| {
            let write = |_| cast.write(world, (HARMED, SPARED, None));
            let drafts = (0..16).map(write).collect::<Script<Vec<_>>>()?;
            cast.harm(world, Source::Nothing, secs(5))?;
            hinder(world, &drafts);
            world.run_for(secs(10));
            for draft in drafts {
                assert_eq!(fate(world, &draft)?, Fate::Lost);
            }
            Ok(())
        },
    );
}

fn start(world: &mut World, draft: CallDraft) {
    let entry = world.any_entry().expect("a node is up");
    world.call(entry, draft, Box::new(|_, _| {}));
}

#[test]
fn a_key_that_has_written_is_not_refused_for_busy_cells() {
    hindered(|world, drafts| {
        let sleeper =
            CallDraft { target: "/sleep/3000".into(), ..CallDraft::plain(&drafts[0].service) };
        (0..40).for_each(|_| start(world, sleeper.clone()));
        world.run_for(secs(1));
        drafts.iter().for_each(|draft| start(world, draft.clone()));
        let new = CallDraft { key: Some(world.new_key()), ..sleeper };
        assert_eq!(send(world, &new).unwrap().code, Some(Code::Overloaded));
    });
}

#[test]
fn a_key_that_has_written_is_not_recorded_as_never_started() {
    hindered(|world, drafts| {
        for (draft, step) in drafts.iter().zip(1..) {
            start(world, CallDraft { timeout: Some(ms(step) / 2), ..draft.clone() });
            world.run_for(ms(100));
        }
    });
}

fn few_cells(setup: &mut Setup) {
    setup.bounds.fill(Bounds { queue_calls: 0, ..Bounds::new(1, 8) });
    (setup.workload.keyed_percent, setup.workload.key_retention) = (0, secs(60));
}

fn send_in_vain(world: &mut World, draft: &CallDraft) -> Script<OutcomeKind> {
    let sleeper = CallDraft { target: "/sleep/3000".into(), ..CallDraft::plain(&draft.service) };
    (0..200).for_each(|_| start(world, sleeper.clone()));
    world.run_for(secs(1));
    let answer = send(world, draft)?;
    assert_eq!(answer.code, Some(Code::Overloaded));
    world.run_for(secs(10));
    Ok(answer.outcome)
}

#[test]
fn a_key_whose_callee_has_written_is_not_refused_until_its_retention_has_passed() {
    play(few_cells, |world, cast| {
        let draft = cast.write(world, (HARMED, SPARED, Some(SPARED)))?;
        cast.harm(world, Source::Nothing, secs(5))?;
        let key = draft.key.as_ref().expect("it has one").as_str();
        assert!(backup::values(world, &draft.service, &[key])[0].is_some());
        assert_eq!(send_in_vain(world, &draft)?, OutcomeKind::Undecided);
        assert_eq!(fate(world, &draft)?, Fate::Lost);
        world.run_for(secs(120));
        let new = CallDraft { key: Some(world.new_key()), ..draft };
        assert_eq!(send_in_vain(world, &new)?, OutcomeKind::Refusal);
        Ok(())
    });
}

#[test]
fn nor_is_one_whose_holder_is_frozen_during_the_recovery() {
    let setup = |setup: &mut Setup| {
        (setup.workload.keyed_percent, setup.workload.timeout) = (0, secs(60));
    };
    play(setup, |world, cast| {
        let write = |_| cast.write(world, (HARMED, SPARED, Some(SPARED)));
        let drafts = (0..8).map(write).collect::<Script<Vec<_>>>()?;
        begin(world);
        cast.harmed.iter().for_each(|node| world.stop(*node, FOR_GOOD));
        world.shunned.extend(&cast.harmed);
        world.run_for(secs(5));
        let replicas = world.map.replicas(world.shard_of(&drafts[0].service)).to_vec();
        let body = RecoverBody { without_survivor: Some(Refill::Empty), ..Default::default() };
        let Ok(ControlReply::Recovery(plan)) = ask(world, body.clone())? else { panic!("no plan") };
        let body = confirmation(body, &plan);
        let recover = ControlRequest::Recover { body, unix_ms: true_unix_ms(world.now) };
        world.control(replicas[0], recover, Box::new(|_, answer| _ = answer.unwrap()));
        // The holder has the calls just before it learns of the recovery, and loses its lease.
        world.run_for(secs(3));
        for draft in &drafts {
            world.call(
                replicas[4],
                draft.clone(),
                Box::new(|_, answer| {
                    assert_eq!(answer.unwrap().code, Some(Code::RouteUnavailable))
                }),
            );
        }
        world.run_for(ms(300));
        world.strike(Fault::Freeze, replicas[4], secs(3));
        world.run_for(secs(40));
        for draft in drafts {
            assert_eq!(fate(world, &draft)?, Fate::Lost);
        }
        Ok(())
    });
}

/// A key's callee has written, its record is lost, and `percent` of calls go to a revision without callees.
fn refused_by_another_revision(percent: u8) -> OutcomeKind {
    play(few_cells, |world, cast| {
        let draft = cast.write(world, (HARMED, SPARED, Some(SPARED)))?;
        cast.harm(world, Source::Nothing, secs(5))?;
        world.clients.errands.granted_percent = 0;
        let other = world.draft_deploy(&draft.service, percent);
        world.deploy_draft(&draft.service, None, other)?;
        send_in_vain(world, &draft)
    })
}

#[test]
fn nor_is_one_that_meets_a_canary_without_callees() {
    assert_eq!(refused_by_another_revision(99), OutcomeKind::Undecided);
}

#[test]
fn nor_is_one_whose_service_has_given_up_its_callees() {
    assert_eq!(refused_by_another_revision(100), OutcomeKind::Undecided);
}

#[test]
fn a_refused_callee_whose_own_callee_wrote_in_a_lost_run_is_not_said_never_to_have_run() {
    let answer = play(
        |setup| setup.workload.keyed_percent = 0,
        |world, cast| {
            let between = cast.services[HARMED].clone();
            let mut draft = cast.draft(world, (HARMED, SPARED, Some(SPARED)));
            draft.target.insert_str(0, &format!("/sleep/2500/call/{}", between.service));
            assert_eq!(fate(world, &draft)?, Fate::RanAgain);
            cast.harm(world, Source::Nothing, secs(5))?;
            let delete = world.keyed_change(between.clone(), Change::Delete);
            world.ask(None, &delete)?.expect("its shard serves");
            world.run_for(secs(3));
            send(world, &draft)?;
            let callee = calls(world).filter(|it| it.service == between).last();
            Ok(callee.and_then(|it| it.answer()).map(|it| (it.code, it.executed)))
        },
    );
    assert_eq!(answer, Some((Some(Code::ServiceNotFound), Some(Executed::Maybe))));
}

#[test]
fn a_key_that_had_expired_before_a_recovery_is_new() {
    let setup = |setup: &mut Setup| {
        (setup.workload.key_retention, setup.workload.timeout) = (secs(2), secs(300));
        setup.workload.keyed_percent = 0;
    };
    play(setup, |world, mut cast| {
        let kinds = [None, Some(SPARED)].map(|it| [(SPARED, SPARED, it), (HARMED, SPARED, it)]);
        let drafts: Vec<_> = kinds.concat().into_iter().map(|it| cast.write(world, it)).collect();
        world.run_for(secs(5));
        cast.mark(world, Source::Survivor)?;
        cast.harm(world, Source::Survivor, secs(5))?;
        for draft in drafts {
            assert_eq!(fate(world, &draft?)?, Fate::RanAgain);
        }
        Ok(())
    });
}

#[test]
fn a_key_that_began_during_a_backup_is_new_after_its_retention() {
    let setup = |setup: &mut Setup| {
        (setup.workload.key_retention, setup.workload.timeout) = (secs(2), secs(300));
        setup.bounds.iter_mut().for_each(|bounds| bounds.chunk_bytes = 1);
    };
    play(setup, |world, cast| {
        let (taking, mut drafts) = (backup::plan(world, ms(100)), Vec::new());
        for _ in 0..200 {
            let (key, service) = (world.new_key(), &cast.services[HARMED]);
            let target = signer(&key, ms(10));
            drafts.push(CallDraft { target, key: Some(key), ..CallDraft::plain(service) });
            start(world, drafts.last().expect("it was just added").clone());
            world.run_for(ms(5));
        }
        let backup = backup::finish(world, &taking)?;
        let mut restored = Setup::calm(3);
        setup(&mut restored);
        backup::with_restored(world, &backup, restored, |new, _| {
            backup.found(new, true_unix_ms(new.now));
            new.wait_until_ready()?;
            new.run_for(secs(15));
            for draft in drafts {
                let (service, key) =
                    (draft.service.clone(), draft.key.clone().expect("it has one"));
                // The record of a call that was under way lasts for its timeout.
                if new.ask(None, &ControlRequest::Outcome { service, key })?.is_err() {
                    assert_eq!(fate(new, &draft)?, Fate::RanAgain);
                }
            }
            Ok(())
        })
    });
}

#[test]
fn a_key_whose_claim_was_lost_is_new_after_its_retention() {
    let setup = |setup: &mut Setup| {
        (setup.workload.key_retention, setup.workload.timeout) = (secs(2), secs(300));
    };
    let fate = play(setup, |world, cast| {
        let draft = cast.write(world, (HARMED, SPARED, None))?;
        cast.harm(world, Source::Nothing, secs(5))?;
        fate(world, &draft)
    });
    expect_failure("its write bars it for longer", || assert_eq!(fate, Fate::RanAgain));
}

#[test]
fn a_key_keeps_its_success_if_its_ledger_was_down_for_longer_than_its_retention() {
    let setup = |setup: &mut Setup| {
        (setup.workload.key_retention, setup.workload.timeout) = (secs(60), secs(3));
    };
    play(setup, |world, mut cast| {
        let draft = cast.write(world, (HARMED, SPARED, None))?;
        cast.mark(world, Source::Survivor)?;
        cast.harm(world, Source::Survivor, secs(120))?;
        assert_eq!(fate(world, &draft)?, Fate::Replayed);
        Ok(())
    });
}

/// Returns whether the walk got as far as a pass that `is_goal`.
fn walk_to(world: &mut World, walk: &mut Walk, is_goal: fn(Pass) -> bool) -> Script<bool> {
    while let Some(cursor) = walk.cursor().filter(|it| !is_goal(it.pass)).cloned() {
        let reply = world.ask(None, &ControlRequest::Backup(cursor))?;
        let Ok(ControlReply::Page(page)) = reply else { panic!("{reply:?}") };
        if walk.take(page).is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}

#[test]
fn a_backup_fails_if_a_shard_is_recovered_between_its_passes() {
    let [rows, keys, end]: [fn(Pass) -> bool; 3] =
        [|pass| pass == Pass::Rows, |pass| matches!(pass, Pass::Keys { .. }), |_| false];
    for source in [Source::Survivor, Source::Nothing] {
        play(
            |_| {},
            |world, cast| {
                let [mut marked, mut read, mut later] =
                    [1, 2, 3].map(|id| Walk::new(id, Default::default()));
                assert!(walk_to(world, &mut marked, rows)? && walk_to(world, &mut read, keys)?);
                cast.harm(world, source, secs(5))?;
                assert!(!walk_to(world, &mut read, end)?);
                assert!(!walk_to(world, &mut marked, keys)?);
                assert!(walk_to(world, &mut later, end)?);
                Ok(())
            },
        );
    }
}
