//! Ticks that are late, as after an outage.

use super::*;

const HOUR: Span = Span(Duration::from_secs(3600));

#[test]
fn a_late_tick_that_is_put_off_comes_up_again_within_its_grace() {
    let (mut group, mut now_ms) = (Group::with_schedule(), MINUTE_MS + 31_000);
    let (id, _) = group.claim_as(0, 0);
    for _ in 0..12 {
        let sated = [service("s").tenant].into();
        let outlook = group.step(ScheduleCommand::ClaimDue { id, now_ms, limit: 1, sated });
        assert!(outlook.claimed.is_empty() && outlook.next_ms() > Some(now_ms));
        now_ms = outlook.next_ms().unwrap();
    }
    assert_eq!(group.fire(now_ms), [MINUTE_MS]);
}

#[test]
fn one_claim_misses_exactly_the_ticks_whose_grace_is_over_whatever_the_jitter() {
    let jittered = || {
        let mut group = Group::default();
        group.schedule("s", &[Schedule { jitter: HOUR, ..every_minute("/") }], 100);
        group
    };
    let (mut punctual, mut all) = (jittered(), Vec::new());
    for minute in 2..40 {
        let claimed = punctual.claim(minute * MINUTE_MS - 1);
        punctual.record(&claimed);
        all.extend(claimed);
    }
    for now_ms in all[20..30].iter().flat_map(|due| [due.expires_ms, due.expires_ms + 1]) {
        let mut late = jittered();
        late.claim(now_ms);
        let first_alive = all.iter().find(|due| now_ms <= due.expires_ms).unwrap();
        assert_eq!(late.statuses()[0].next_tick_unix_ms, first_alive.tick_ms);
    }
}

#[test]
fn a_backlog_within_its_grace_takes_turns_with_ticks_that_are_due_now() {
    let mut group = Group::default();
    group.schedule("backlog", &[Schedule { grace: HOUR, ..every_minute("/") }], 100);
    group.schedule("s", &[Schedule::new("@hourly".parse().unwrap(), "/")], 100);
    let (id, _) = group.claim_as(0, 0);
    let turns = [1, 2, 3].map(|late_ms| {
        let (now_ms, sated) = (60 * MINUTE_MS + late_ms, [].into());
        let claimed = group.step(ScheduleCommand::ClaimDue { id, now_ms, limit: 1, sated }).claimed;
        group.record(&claimed);
        claimed[0].service.clone()
    });
    assert_eq!(turns, ["backlog", "s", "backlog"].map(service));
}

#[test]
fn late_ticks_of_one_claim_bar_no_time_between_them() {
    let mut group = Group::with_schedule();
    let daily = |cron: &str| Schedule { grace: HOUR, ..Schedule::new(cron.parse().unwrap(), "/") };
    group.schedule("daily", &["2 0 * * *", "50 0 * * *"].map(daily), 100);
    assert_eq!(group.fire(55 * MINUTE_MS + 1).len(), 3);
    group.step(ScheduleCommand::Rewind { to_ms: 0 });
    let fired = [1, 2, 3, 49, 50].map(|minute| group.fire(minute * MINUTE_MS + 1).len());
    assert_eq!(fired, [1, 0, 1, 1, 0]);
}

#[test]
fn a_new_leader_fires_the_ticks_that_were_only_reserved() {
    let paths = ["/reserved", "/claimed", "/refused", "/retried"];
    let mut group = Group::default();
    group.schedule("s", &paths.map(every_minute), 100);
    // A missed tick gives each row more fields, and so does a deploy rewrite it.
    let now_ms = 3 * MINUTE_MS - 1;
    group.claim(now_ms);
    let reserve = ScheduleCommand::ReserveDue { now_ms, limit: 4, sated: [].into() };
    let Outlook { claimed: reserved, cursor, .. } = group.step(reserve);
    assert_eq!((reserved.len(), group.claim(now_ms)), (4, vec![]));
    group.schedule("s", &paths.map(every_minute), 100);

    let ticks = |paths: &[&str]| {
        let named = reserved.iter().filter(|due| paths.contains(&&*due.path));
        named.map(|due| (due.service.clone(), due.place)).collect()
    };
    for (refused, claimed) in [(&[][..], &paths[1..]), (&paths[2..], &paths[3..])] {
        let (refused, claimed) = (ticks(refused), ticks(claimed));
        assert_eq!(group.step(ScheduleCommand::ClaimReserved { refused, claimed }).withdrawn, []);
    }
    group.step(ScheduleCommand::Expire { up_to: cursor, except: [].into() });
    let lost = Vec::from_iter(group.statuses().iter().map(|it| it.fired));
    assert_eq!(lost, [0, 1, 0, 1]);
    let again = group.claim(3 * MINUTE_MS).into_iter().filter(|due| due.tick_ms == 2 * MINUTE_MS);
    let mut again = Vec::from_iter(again.map(|due| due.path));
    again.sort();
    assert_eq!(again, ["/refused", "/reserved"]);
}

#[test]
fn a_reserved_tick_whose_schedule_is_gone_cannot_be_claimed() {
    let mut group = Group::with_schedule();
    let reserve = ScheduleCommand::ReserveDue { now_ms: MINUTE_MS, limit: 1, sated: [].into() };
    let place = group.step(reserve).claimed[0].place;
    group.schedule("s", &[], 100);
    group.schedule("s", &[every_minute("/")], 100);
    let claimed = vec![(service("s"), place)];
    let outlook = group.step(ScheduleCommand::ClaimReserved { refused: Vec::new(), claimed });
    assert_eq!(outlook.withdrawn, [place]);
}
