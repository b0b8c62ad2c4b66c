mod attempts;
mod backlogs;
mod set_back;

use torpor_model::schedule::{MissCause, Missed, ScheduleEvent};
use torpor_model::{Schedule, Span};

use super::*;
use crate::schedules::{BATCH_MAX, ClaimId, Ended};

const MINUTE_MS: u64 = 60_000;
const YEAR_MS: u64 = 365 * 24 * 60 * MINUTE_MS;

fn every_minute(path: &str) -> Schedule {
    Schedule::new("* * * * *".parse().unwrap(), path)
}

fn missed(first_unix_ms: u64, last_unix_ms: u64, cause: MissCause) -> ScheduleEvent {
    let count = (last_unix_ms - first_unix_ms) / MINUTE_MS + 1;
    ScheduleEvent::Missed(Missed { count, first_unix_ms, last_unix_ms, cause })
}

impl Group {
    fn schedule(&mut self, name: &str, schedules: &[Schedule], percent: u8) {
        self.upload(name, "code", 0);
        let revision =
            Revision { schedules: schedules.to_vec(), ..Revision::of(Digest::of(b"code")) };
        self.try_change(name, Change::Deploy { revision, percent }, self.index, None).unwrap();
    }

    fn step(&mut self, command: ScheduleCommand) -> Outlook {
        *self.apply(Command::Schedules(command)).schedules.unwrap()
    }

    fn claim(&mut self, now_ms: u64) -> Vec<Due> {
        self.claim_as(0, now_ms).1.claimed
    }

    fn claim_as(&mut self, claimer: u64, now_ms: u64) -> (ClaimId, Outlook) {
        let id = ClaimId {
            claimer: Token { incarnation: Incarnation(1), number: claimer },
            number: self.index,
        };
        let claim = ScheduleCommand::ClaimDue { id, now_ms, limit: BATCH_MAX, sated: [].into() };
        (id, self.step(claim))
    }

    fn record(&mut self, claimed: &[Due]) {
        let ended = |due: &Due| {
            let firing = Some(due.failed(Code::GuestTrapped.because("")));
            Ended {
                service: due.service.clone(),
                place: due.place,
                firing,
                verdict: None,
                recorded_ms: None,
            }
        };
        self.step(ScheduleCommand::Record(claimed.iter().map(ended).collect()));
    }

    /// Claims and records until nothing is due, and returns the ticks that fired.
    fn fire(&mut self, now_ms: u64) -> Vec<u64> {
        let (mut ticks, mut now_ms, end_ms) = (Vec::new(), now_ms, now_ms + 99);
        loop {
            let (_, outlook) = self.claim_as(0, now_ms);
            self.record(&outlook.claimed);
            ticks.extend(outlook.claimed.iter().map(|due| due.tick_ms));
            match outlook.next_ms().filter(|next_ms| *next_ms <= end_ms) {
                Some(next_ms) => now_ms = now_ms.max(next_ms),
                None => return ticks,
            }
        }
    }

    fn statuses(&self) -> Vec<ScheduleStatus> {
        match query(self, &Query::Schedules { service: service("s") }).unwrap() {
            ShardResponse::Schedules(items) => items.unwrap_or_default(),
            other => panic!("{other:?}"),
        }
    }

    fn with_schedule() -> Group {
        let mut group = Group::default();
        group.schedule("s", &[every_minute("/")], 100);
        group
    }
}

#[test]
fn a_claimed_tick_is_not_claimed_again_and_a_new_leader_records_it_as_lost() {
    let mut group = Group::with_schedule();
    assert_eq!(group.claim(MINUTE_MS - 1), []);
    let claimed = group.claim(MINUTE_MS);
    assert_eq!((claimed.len(), group.claim(2 * MINUTE_MS)), (1, vec![]));

    let (up_to, renewed) = (claimed[0].place, [claimed[0].place].into());
    let spared = group.step(ScheduleCommand::Expire { up_to, except: renewed });
    assert_eq!(spared.first_claim, Some(up_to));
    assert_eq!(group.step(ScheduleCommand::Expire { up_to, except: [].into() }).first_claim, None);
    group.record(&claimed);
    let [ScheduleEvent::Fired(firing)] = &group.statuses()[0].recent[..] else { panic!() };
    assert_eq!(firing.problem.as_ref().unwrap().code, Code::LeaseLost);
    assert_eq!(group.fire(2 * MINUTE_MS), [2 * MINUTE_MS]);
}

#[test]
fn a_deploy_keeps_the_place_of_an_unchanged_schedule_and_a_canary_changes_none() {
    let mut group = Group::with_schedule();
    let claimed = group.claim(MINUTE_MS);
    group.schedule("s", &[every_minute("/new"), every_minute("/")], 100);
    group.schedule("s", &[], 50);
    assert_eq!(group.claim(MINUTE_MS), []);
    group.record(&claimed);
    let progress =
        |status: &ScheduleStatus| (status.since.0, status.fired, status.next_tick_unix_ms);
    let statuses: Vec<_> = group.statuses().iter().map(progress).collect();
    assert_eq!(statuses, [(2, 0, 2 * MINUTE_MS), (1, 1, 2 * MINUTE_MS)]);

    group.change(Change::Rollout { percent: 100 }).unwrap();
    assert_eq!(group.fire(2 * MINUTE_MS), []);
}

#[test]
fn a_delete_leaves_no_row_and_a_rollback_repeats_no_tick() {
    let mut group = Group::with_schedule();
    let claimed = group.claim(MINUTE_MS);
    group.change(Change::Delete).unwrap();
    let spaces = [Space::Schedule as u8, Space::Due as u8];
    assert!(!group.rows.keys().any(|key| spaces.contains(&key[0])));

    group.change(Change::Rollback { to: Generation(1) }).unwrap();
    group.record(&claimed);
    assert_eq!((group.fire(MINUTE_MS), group.fire(2 * MINUTE_MS)), (vec![], vec![2 * MINUTE_MS]));
}

#[test]
fn an_outage_is_one_event_and_the_history_is_bounded() {
    let mut group = Group::with_schedule();
    assert_eq!(group.fire(YEAR_MS + 1), [YEAR_MS]);
    assert_eq!(
        group.statuses()[0].recent[1..],
        [missed(MINUTE_MS, YEAR_MS - MINUTE_MS, MissCause::TooLate)]
    );

    (1..100).for_each(|minute| _ = group.fire(YEAR_MS + minute * MINUTE_MS));
    assert_eq!((group.statuses()[0].recent.len(), group.statuses()[0].fired), (16, 100));
}

#[test]
fn jitter_spreads_services_evenly_and_stays_before_the_next_tick() {
    let mut group = Group::default();
    let schedule = Schedule { jitter: Span(Duration::from_secs(3600)), ..every_minute("/") };
    (0..1000).for_each(|n| group.schedule(&format!("s{n}"), std::slice::from_ref(&schedule), 100));
    for quarter in 1..=4 {
        let count = group.claim(MINUTE_MS + quarter * MINUTE_MS / 4 - 1).len();
        assert!((200..300).contains(&count), "{count}");
    }
    assert_eq!(group.claim(YEAR_MS), []);
}

#[test]
fn schedules_come_back_from_a_wrong_future_and_pass_over_what_fired_there() {
    let mut group = Group::with_schedule();
    (0..BATCH_MAX).for_each(|n| group.schedule(&format!("s{n}"), &[every_minute("/")], 100));
    group.fire(MINUTE_MS);
    (0..20).for_each(|minute| _ = group.fire(YEAR_MS + minute * MINUTE_MS + 1));

    assert!(group.step(ScheduleCommand::Rewind { to_ms: MINUTE_MS }).rewinding);
    assert!(!group.step(ScheduleCommand::Rewind { to_ms: 0 }).rewinding);
    assert_eq!(group.fire(2 * MINUTE_MS), [2 * MINUTE_MS; BATCH_MAX + 1]);

    (0..20).for_each(|minute| assert_eq!(group.fire(YEAR_MS + minute * MINUTE_MS + 1), []));
    let passed_over = missed(YEAR_MS, YEAR_MS + 19 * MINUTE_MS, MissCause::ClockSetBack);
    assert_eq!(group.statuses()[0].recent[0], passed_over);
    assert_eq!(group.fire(YEAR_MS + 20 * MINUTE_MS).len(), BATCH_MAX + 1);
}

#[test]
fn a_wrong_future_is_remembered_even_if_nothing_fired_there() {
    let (_, outlook) = Group::with_schedule().claim_as(0, YEAR_MS);
    assert_eq!((outlook.claimed, outlook.reached_ms), (vec![], YEAR_MS));
}

#[test]
fn a_schedule_that_was_behind_when_the_clocks_jumped_comes_back_with_them() {
    let mut group = Group::with_schedule();
    let slow = group.claim(MINUTE_MS);
    group.schedule("other", &[every_minute("/")], 100);
    group.fire(YEAR_MS);
    group.record(&slow);
    group.step(ScheduleCommand::Rewind { to_ms: 2 * MINUTE_MS });
    group.fire(2 * MINUTE_MS);
    assert_eq!(group.statuses()[0].fired, 2);
}

#[test]
fn a_jump_stays_open_however_long_the_pauses_before_it_were() {
    const DAY_MS: u64 = 24 * 60 * MINUTE_MS;
    let mut group = Group::with_schedule();
    (1..=40).for_each(|day| _ = group.fire(day * DAY_MS + 1));
    let (present_ms, wrong_ms) = (40 * DAY_MS, 40 * DAY_MS + DAY_MS / 4);
    (0..100).for_each(|minute| _ = group.fire(wrong_ms + minute * MINUTE_MS + 1));
    group.step(ScheduleCommand::Rewind { to_ms: present_ms });
    assert_eq!(group.fire(present_ms + MINUTE_MS), [present_ms + MINUTE_MS]);
    assert_eq!(group.fire(wrong_ms + 1), []);
}

#[test]
fn a_tick_that_is_given_back_is_claimed_once_more() {
    let mut group = Group::with_schedule();
    let Due { service, place, tick_ms, .. } = group.claim(MINUTE_MS).remove(0);
    let give_back = ScheduleCommand::GiveBack { service, place, tick_ms };
    assert_eq!(group.step(give_back.clone()).first_claim, None);
    let again = group.claim(MINUTE_MS + 1);
    assert_eq!(again[0].tick_ms, MINUTE_MS);
    group.step(give_back);
    assert_eq!(group.claim(MINUTE_MS + 2), []);
    group.record(&again);
    assert_eq!((group.statuses()[0].fired, group.statuses()[0].missed), (1, 0));
}

#[test]
fn a_claim_is_given_back_whole_and_once_and_takes_no_other_leaders_tick_with_it() {
    let mut group = Group::with_schedule();
    let earlier = group.claim_as(1, MINUTE_MS).1.claimed;
    let lenient = |path| Schedule { grace: Span(Duration::from_secs(600)), ..every_minute(path) };
    group.schedule("unapplied", &[lenient("/a"), lenient("/b")], 100);
    let (id, unapplied) = group.claim_as(1, 2 * MINUTE_MS);
    group.schedule("successors", &[every_minute("/")], 100);
    let later = group.claim_as(2, 3 * MINUTE_MS).1.claimed;
    assert_eq!([earlier.len(), unapplied.claimed.len(), later.len()], [1, 2, 1]);

    group.step(ScheduleCommand::GiveBackAll(ClaimId { number: u64::MAX, ..id }));
    assert_eq!(group.claim_as(3, 3 * MINUTE_MS + 1).1.claimed, []);
    let again = [(); 2].map(|()| {
        group.step(ScheduleCommand::GiveBackAll(id));
        let claimed = group.claim_as(3, 3 * MINUTE_MS + 1).1.claimed;
        claimed.into_iter().map(|due| due.service).collect::<Vec<_>>()
    });
    assert_eq!(again, [vec![service("unapplied"); 2], vec![]]);
}

/// They claimed ahead of time, and of more than 16 spent stretches they joined the two closest.
#[test]
fn stored_claims_of_build_5cd6a74_apply_as_they_did() {
    const DAY_MS: u64 = 24 * 60 * MINUTE_MS;
    let ticks: Vec<u64> = (1..=20).map(|n| n * (n + 3) / 2 * DAY_MS).collect();
    // The positions of `Claim` and of `ClaimExcept`, which ends in an empty set of tenants.
    for (variant, end) in [(1_u8, &[][..]), (4, &[0])] {
        let (mut group, mut cursor) = (Group::default(), Place::default());
        group.schedule("s", &[Schedule::new("0 0 * * *".parse().unwrap(), "/")], 100);
        let keys_before = group.rows.len();
        for &tick_ms in &ticks {
            let fields = rows::encode(&(group.time, 9_u8, variant, tick_ms - 100, tick_ms, 1_u8));
            let data = Bytes::from([&fields[..], end].concat());
            let entry = LogEntry { position: LogPosition { term: 1, index: group.index }, data };
            // The first passes over the days in between.
            let [missed, claimed] = [(); 2].map(|()| {
                apply(&mut group, &entry, Default::default()).unwrap().schedules.unwrap().claimed
            });
            let [due] = &claimed[..] else { panic!("{claimed:?}") };
            assert_eq!((missed, due.tick_ms), (vec![], tick_ms));
            cursor = due.place;
            group.record(&claimed);
        }
        let mut spent = vec![(ticks[0], ticks[4])];
        spent.extend(ticks[5..].iter().map(|it| (*it, *it)));
        let (barred, rewind) = (Vec::<u8>::new(), None::<u8>);
        let timeline = rows::encode(&(cursor, ticks[19], spent, barred, rewind));
        assert_eq!(group.rows[&Key::new(Space::Timeline).0], timeline);
        assert_eq!((group.rows.len(), group.statuses()[0].fired), (keys_before, 20));
    }
}

/// A shard that fired its first tick is restored when all clocks read `restored_ms`. Then they go back.
fn set_back_after_a_restore(restored_ms: u64) -> Group {
    let mut group = Group::with_schedule();
    group.fire(MINUTE_MS);
    let reopen = RecoveryCommand::Reopen { operator_ms: restored_ms, suspend_tokens: false };
    group.run(Command::Recovery(reopen));
    group.step(ScheduleCommand::Resume {
        reached_ms: restored_ms,
        latest_ms: restored_ms,
        is_alone: true,
    });
    assert_eq!(group.fire(restored_ms), []);
    group.step(ScheduleCommand::Rewind { to_ms: 2 * MINUTE_MS });
    group
}

#[test]
fn clocks_that_are_wrongly_set_back_after_a_restore_repeat_no_lost_tick() {
    let mut group = set_back_after_a_restore(10 * MINUTE_MS);
    assert_eq!(group.fire(3 * MINUTE_MS), []);
    let passed_over = missed(3 * MINUTE_MS, 10 * MINUTE_MS, MissCause::ClockSetBack);
    assert_eq!(group.statuses()[0].recent[0], passed_over);
    assert_eq!(group.fire(11 * MINUTE_MS), [11 * MINUTE_MS]);
}

/// Nothing tells them from clocks that were right then, and are wrong now.
#[test]
fn clocks_that_were_all_ahead_at_a_restore_bar_the_ticks_up_to_their_time() {
    let mut group = set_back_after_a_restore(YEAR_MS);
    assert_eq!(group.fire(3 * MINUTE_MS), []);
    let passed_over = missed(3 * MINUTE_MS, YEAR_MS, MissCause::ClockSetBack);
    assert_eq!(group.statuses()[0].recent[0], passed_over);
}

/// Nothing tells this from a restore right after the backup.
#[test]
fn clocks_that_were_all_behind_at_a_restore_fire_the_ticks_after_their_time() {
    let [mut old, mut restored] = [(); 2].map(|()| Group::with_schedule());
    assert_eq!([1, 2].map(|it| old.fire(it * MINUTE_MS)), [[MINUTE_MS], [2 * MINUTE_MS]]);
    restored.fire(MINUTE_MS);
    let behind_ms = MINUTE_MS + 10_000;
    let reopen = RecoveryCommand::Reopen { operator_ms: behind_ms, suspend_tokens: false };
    restored.run(Command::Recovery(reopen));
    restored.step(ScheduleCommand::Resume {
        reached_ms: behind_ms,
        latest_ms: behind_ms,
        is_alone: true,
    });
    assert_eq!(restored.fire(2 * MINUTE_MS), [2 * MINUTE_MS]);
}

#[test]
fn a_tick_that_fires_after_all_is_no_longer_reported_as_missed() {
    let mut group = Group::with_schedule();
    let too_late = |group: &Group| {
        let status = group.statuses().remove(0);
        let ranges = status.recent.iter().filter_map(|event| match event {
            ScheduleEvent::Missed(it) => {
                Some((it.first_unix_ms / MINUTE_MS, it.last_unix_ms / MINUTE_MS, it.count))
            }
            _ => None,
        });
        (ranges.collect::<Vec<_>>(), status.missed)
    };
    [30, 60].into_iter().for_each(|minute| _ = group.fire(minute * MINUTE_MS + 1));
    assert_eq!(too_late(&group), (vec![(31, 59, 29), (1, 29, 29)], 58));
    group.step(ScheduleCommand::Rewind { to_ms: 40 * MINUTE_MS });
    assert_eq!(group.fire(41 * MINUTE_MS + 1), [41 * MINUTE_MS]);
    assert_eq!(too_late(&group), (vec![(31, 40, 10), (1, 29, 29)], 39));
    group.step(ScheduleCommand::Rewind { to_ms: MINUTE_MS });
    assert_eq!(too_late(&group), (vec![(1, 1, 1)], 1));
    group.step(ScheduleCommand::Rewind { to_ms: 0 });
    assert_eq!(group.fire(MINUTE_MS + 1), [MINUTE_MS]);
    assert_eq!(too_late(&group), (vec![], 0));
}

#[test]
fn ticks_that_are_due_again_after_a_rewind_no_longer_count_as_missed() {
    let mut group = Group::with_schedule();
    let totals = |group: &Group| group.statuses().first().map(|it| (it.fired, it.missed)).unwrap();
    // An outage, and then two jumps ahead.
    [10, 40, 60].into_iter().for_each(|minute| _ = group.fire(minute * MINUTE_MS + 1));
    assert_eq!(totals(&group), (3, 57));
    for (to, missed) in [(50, 48), (10, 9), (10, 9)] {
        group.step(ScheduleCommand::Rewind { to_ms: to * MINUTE_MS + 1 });
        assert_eq!(totals(&group), (3, missed));
    }
    (11..=39).for_each(|minute| _ = group.fire(minute * MINUTE_MS + 1));
    assert_eq!(totals(&group), (32, 9));
}

#[test]
fn a_rewind_to_before_a_schedule_began_leaves_it_no_missed_tick() {
    let mut group = Group::default();
    group.schedule("other", &[every_minute("/")], 100);
    group.fire(30 * MINUTE_MS + 1);
    group.schedule("s", &[every_minute("/")], 100);
    group.fire(40 * MINUTE_MS + 1);
    assert_eq!(group.statuses()[0].missed, 9);
    group.step(ScheduleCommand::Rewind { to_ms: 0 });
    assert_eq!(group.statuses()[0].missed, 0);
}

#[test]
fn a_stored_rewind_of_build_5cd6a74_leaves_the_count_of_missed_ticks() {
    let mut group = Group::with_schedule();
    group.fire(60 * MINUTE_MS + 1);
    // The positions of `Schedules` and of the rewind, and the time that it goes back to.
    let data = Bytes::from(rows::encode(&(group.time, 9_u8, 3_u8, 0_u64)));
    let entry = LogEntry { position: LogPosition { term: 1, index: group.index }, data };
    apply(&mut group, &entry, Default::default()).unwrap();
    assert_eq!((group.statuses()[0].rewinds, group.statuses()[0].missed), (1, 59));
}

#[test]
fn ticks_that_fired_are_not_too_late_once_clocks_that_went_back_are_right() {
    let mut group = Group::with_schedule();
    assert_eq!([10, 11].map(|it| group.fire(it * MINUTE_MS + 1).len()), [1, 1]);
    group.step(ScheduleCommand::Rewind { to_ms: 0 });
    assert_eq!(group.fire(20 * MINUTE_MS + 1), [20 * MINUTE_MS]);
    let events = [
        missed(12 * MINUTE_MS, 19 * MINUTE_MS, MissCause::TooLate),
        missed(10 * MINUTE_MS, 11 * MINUTE_MS, MissCause::ClockSetBack),
        missed(MINUTE_MS, 9 * MINUTE_MS, MissCause::TooLate),
    ];
    assert_eq!(group.statuses()[0].recent[1..4], events);
}

#[test]
fn a_rewind_to_before_a_schedule_began_keeps_its_misses_that_are_barred() {
    let mut group = Group::default();
    group.schedule("other", &[every_minute("/")], 100);
    group.fire(30 * MINUTE_MS + 1);
    group.schedule("s", &[every_minute("/")], 100);
    // The shard remembers only so many pauses, and forgets the narrowest.
    let minutes = [31, 34].into_iter().chain((1..=20).map(|hour| hour * 60));
    minutes.for_each(|minute| _ = group.fire(minute * MINUTE_MS + 1));
    group.schedule("s", &[every_minute("/")], 100);
    let mut missed_after = |to_ms| {
        group.step(ScheduleCommand::Rewind { to_ms });
        group.statuses()[0].missed
    };
    let barred = missed_after(31 * MINUTE_MS + 1);
    assert!(barred > 0);
    assert_eq!(missed_after(0), barred);
}

#[test]
fn a_stored_claim_of_build_5cd6a74_passes_over_barred_stretches_as_too_late() {
    let mut group = Group::with_schedule();
    group.fire(10 * MINUTE_MS + 1);
    group.step(ScheduleCommand::Rewind0_4 { to_ms: 0 });
    let now_ms = 20 * MINUTE_MS + 1;
    group.step(ScheduleCommand::ClaimExcept {
        now_ms,
        until_ms: now_ms,
        limit: 1,
        sated: [].into(),
    });
    assert_eq!(
        group.statuses()[0].recent[0],
        missed(MINUTE_MS, 19 * MINUTE_MS, MissCause::TooLate)
    );
}
