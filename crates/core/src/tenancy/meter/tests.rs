use torpor_state::Incarnation;

use super::*;

#[test]
fn the_next_process_has_the_same_sums_and_open_reports_whenever_the_last_one_ends() {
    let (mut meter, mut journal, now) = (Meter::default(), Vec::new(), Instant(0));
    let name = |number: u64| format!("n{number}").parse::<Name>().unwrap();
    let (usage, mut replaced) = (Usage::of_call(Duration::from_millis(3), Duration::ZERO, 1), 0);
    for number in 0..200_000 {
        let tenant = name(number % 3);
        let step = match (number % 9001, meter.open.contains_key(&tenant)) {
            (0, false) => Step::Open(Token { incarnation: Incarnation(1), number }),
            (0, true) => Step::Close,
            (1, _) => Step::Grow(-5),
            _ => Step::Use(name(number % 2000), usage, Generation(1)),
        };
        meter.take(&tenant, step, now);
        if number % 5000 != 0 {
            continue;
        }
        let Some(UsageSteps { replaces, bytes }) = meter.take_journal() else { panic!() };
        journal.retain(|_| !replaces);
        journal.extend(bytes);
        replaced += usize::from(replaces);
        // A part of a step, and an append that lacks only its first byte.
        let mut cut = Vec::new();
        write_down(&mut cut, &tenant, &Step::Grow(7));
        cut[0] = 0;
        for end in [&[2, b'n'][..], &cut, &[0; 64]] {
            let mut next = Meter::default();
            next.resume(&[&journal[..], end].concat(), now);
            assert!(next.tabs == meter.tabs && next.open == meter.open);
            let counts = [next.services, next.unsent.len(), next.rounds.take_all().len()];
            assert_eq!(counts, [meter.services, meter.open.len(), meter.tabs.len()]);
        }
    }
    assert!(replaced > 2 && journal.len() < 2 * JOURNAL_GROWTH_BYTES);
}
