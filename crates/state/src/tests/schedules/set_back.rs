//! Rewinds beside open claims, to before a schedule was added, and after a restore.

use super::*;

const ADDED_MS: u64 = 2 * DAY_MS + 10_000;

impl Group {
    /// Fires a schedule's whole backlog.
    fn catch_up(&mut self, now_ms: u64) -> Vec<u64> {
        (now_ms..now_ms + 10_000).step_by(100).flat_map(|now_ms| self.fire(now_ms)).collect()
    }

    /// Gives `s` a schedule for each minute with a grace of an hour, by a change of that date.
    fn add_at(&mut self, unix_ms: u64) {
        self.upload("s", "code", 0);
        let schedules =
            vec![Schedule { grace: Span(Duration::from_secs(3600)), ..every_minute("/") }];
        let revision = Revision { schedules, ..Revision::of(Digest::of(b"code")) };
        let deploy = command("s", Change::Deploy { revision, percent: 100 }, self.index);
        self.run(Command::Change(ChangeCommand { unix_ms, ..deploy }));
    }
}

#[test]
fn an_open_claim_outlasts_a_rewind_and_its_schedule_follows_however_it_ends() {
    for ending in 0..4 {
        let mut group = Group::with_schedule();
        group.schedule("other", &[every_minute("/")], 100);
        group.claim(YEAR_MS + 1);
        let (id, Outlook { claimed, .. }) = group.claim_as(1, YEAR_MS + 1);
        let (long, short): (Vec<_>, _) =
            claimed.into_iter().partition(|it| it.service == service("s"));
        group.record(&short);
        let Due { service, place, tick_ms, .. } = long[0].clone();
        assert_eq!(group.step(ScheduleCommand::Rewind { to_ms: 0 }).first_claim, Some(place));
        assert_eq!(group.fire(MINUTE_MS), [MINUTE_MS]);

        match ending {
            0 => group.record(&long),
            1 => _ = group.step(ScheduleCommand::Expire { up_to: place, except: [].into() }),
            2 => _ = group.step(ScheduleCommand::GiveBack { service, place, tick_ms }),
            _ => _ = group.step(ScheduleCommand::GiveBackAll(id)),
        }
        assert_eq!(group.fire(MINUTE_MS + 1000), [MINUTE_MS]);
        let status = group.statuses().remove(0);
        assert_eq!(
            (status.fired, status.missed, status.rewinds),
            (1 + u64::from(ending < 2), 0, 1)
        );
        // Only a tick that was given back has never run.
        assert_eq!(group.fire(YEAR_MS + 1), Vec::from_iter((ending >= 2).then_some(YEAR_MS)));
    }
}

#[test]
fn a_schedule_added_just_before_a_rewind_has_every_tick_since() {
    let mut group = Group::default();
    group.schedule("other", &[every_minute("/")], 100);
    group.fire(YEAR_MS + 1);
    group.schedule("other", &[], 100);
    group.add_at(MINUTE_MS - 500);
    group.step(ScheduleCommand::Rewind { to_ms: MINUTE_MS + 500 });
    assert_eq!(group.fire(MINUTE_MS + 500), [MINUTE_MS]);
}

#[test]
fn clocks_that_were_behind_for_a_while_leave_no_ticks_from_before_a_schedule_was_added() {
    // Further deploys push the one that added it out of the history.
    for (deploys, minutes_behind) in [(1, 0), (1, 1), (5, 0), (5, 1)] {
        let mut group = Group::default();
        (0..deploys).for_each(|_| group.add_at(ADDED_MS));
        assert_eq!(group.catch_up(ADDED_MS + 2 * MINUTE_MS).len(), 2);
        group.step(ScheduleCommand::Rewind { to_ms: DAY_MS });
        group.catch_up(DAY_MS + minutes_behind * MINUTE_MS);
        let from_ms = DAY_MS + minutes_behind * MINUTE_MS + 10_000;
        group.step(ScheduleCommand::Leap { from_ms, to_ms: ADDED_MS + 3 * MINUTE_MS });
        assert_eq!(group.catch_up(ADDED_MS + 3 * MINUTE_MS), [2 * DAY_MS + 3 * MINUTE_MS]);
        let status = group.statuses().remove(0);
        assert_eq!(status.fired, 3 + minutes_behind);
        // The two that had fired were passed over.
        assert_eq!(status.missed, 2);
    }
}

#[test]
fn an_outage_after_a_rewind_misses_no_tick_within_its_grace() {
    let mut group = Group::default();
    group.add_at(ADDED_MS);
    group.step(ScheduleCommand::Rewind { to_ms: ADDED_MS - 30 * MINUTE_MS });
    group.catch_up(ADDED_MS + 5 * MINUTE_MS);
    let status = group.statuses().remove(0);
    assert_eq!((status.fired, status.missed), (35, 0));
}

#[test]
fn ticks_that_wait_outlast_two_rewinds_beside_a_schedule_that_has_fired_theirs() {
    let mut group = Group::default();
    group.add_at(100);
    group.schedule("other", &[every_minute("/")], 100);
    let mut long = Vec::new();
    for minute in 1..=10 {
        let mut claimed = group.claim_as(minute, minute * MINUTE_MS).1.claimed;
        long.extend(claimed.extract_if(.., |it| it.service == service("s")));
        group.record(&claimed);
    }
    for minute in [8, 6] {
        group.step(ScheduleCommand::Rewind { to_ms: minute * MINUTE_MS });
    }
    group.record(&long);
    group.catch_up(10 * MINUTE_MS);
    let status = group.statuses().remove(0);
    assert_eq!((status.fired, status.missed), (10, 0));
    group.step(ScheduleCommand::Rewind { to_ms: 0 });
    assert_eq!(group.catch_up(10 * MINUTE_MS), []);
}

#[test]
fn a_schedule_added_by_clocks_that_were_ahead_loses_no_tick_as_they_pass_that_time() {
    let mut group = Group::default();
    group.add_at(ADDED_MS);
    group.step(ScheduleCommand::Rewind { to_ms: ADDED_MS - 30 * MINUTE_MS });
    assert_eq!(group.catch_up(ADDED_MS - 5 * MINUTE_MS).len(), 25);
    assert_eq!(group.catch_up(ADDED_MS + 5 * MINUTE_MS).len(), 10);
}

#[test]
fn a_command_whose_clock_was_behind_at_a_restore_leaves_no_lost_tick_open() {
    for (is_alone, operator_ms) in [(true, 10 * MINUTE_MS - 15_000), (false, 2 * MINUTE_MS)] {
        let (mut group, latest_ms) = (Group::with_schedule(), 10 * MINUTE_MS);
        group
            .run(Command::Recovery(RecoveryCommand::Reopen { operator_ms, suspend_tokens: false }));
        group.step(ScheduleCommand::Resume { reached_ms: latest_ms, latest_ms, is_alone });
        group.step(ScheduleCommand::Rewind { to_ms: 0 });
        assert_eq!([10, 11].map(|minute| group.fire(minute * MINUTE_MS + 1).len()), [0, 1]);
    }
}

/// The digest is of the rows that release 0.4.0 makes of these entries.
#[test]
fn entries_of_format_5_apply_as_they_did() {
    let mut group = Group::default();
    let jitter = Span(Duration::from_secs(3600));
    group.schedule("other", &[Schedule { jitter, ..every_minute("/") }, every_minute("/2")], 100);
    group.add_at(ADDED_MS);
    let reopen = RecoveryCommand::Reopen { operator_ms: ADDED_MS, suspend_tokens: false };
    group.run(Command::Recovery(reopen));
    let (mut seen, mut open) = (Vec::new(), Vec::new());
    let mut step = |group: &mut Group, command: ScheduleCommand| {
        let claimed = group.step(command).claimed;
        let spaces = vec![Space::Schedule as u8]..vec![Space::Timeline as u8 + 1];
        group.rows.range(spaces).for_each(|(key, value)| seen.extend([key, &value[..]].concat()));
        claimed
    };
    let latest_ms = ADDED_MS + 5000;
    step(&mut group, ScheduleCommand::Resume5 { reached_ms: latest_ms, latest_ms });
    for number in 0..200 {
        let now_ms = ADDED_MS - 20 * MINUTE_MS + number % 45 / 3 * 271_000 + number;
        let id = ClaimId { claimer: Token { incarnation: Incarnation(1), number: 0 }, number };
        let sated = (number % 7 == 0).then(|| service("s").tenant).into_iter().collect();
        if number % 45 < 2 {
            step(&mut group, ScheduleCommand::Rewind5 { to_ms: now_ms });
        }
        open.extend(step(&mut group, ScheduleCommand::ClaimDue5 { id, now_ms, limit: 3, sated }));
        if number % 2 == 0 {
            group.record(&std::mem::take(&mut open));
        }
    }
    assert_eq!(
        Digest::of(&seen).to_string(),
        "sha256:0770f053eb9b5133735c008caaca6ee880de727ac0d7a135c33dcfad12fb0e0e"
    );
}
