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

#[test]
fn all_that_a_names_next_owner_has_used_is_reported_as_its_own() {
    let (mut meter, tenant, now) = (Meter::default(), "t".parse::<Name>().unwrap(), Instant(0));
    let next_owner = Ownership { number: 1, floor: Generation(4) };
    let call = |meter: &mut Meter, service: usize, generation, ownership| {
        let service =
            ServiceId { tenant: tenant.clone(), service: format!("s{service}").parse().unwrap() };
        let usage = Usage::of_call(Duration::ZERO, Duration::ZERO, 1);
        meter.record(&(service, Generation(generation), ownership), usage, now);
    };
    for service in 0..2 * REPORT_SERVICES_MAX {
        call(&mut meter, 0, 4, Ownership::default());
        call(&mut meter, service, 5, next_owner);
    }
    meter.forget(&tenant, next_owner, now);
    for number in 0..2 {
        meter.take(&tenant, Step::Open(Token { incarnation: Incarnation(1), number }), now);
        let (_, report) = &meter.open[&tenant];
        let calls: u64 = report.services.values().map(|it| it.calls).sum();
        assert_eq!((calls, report.oldest), (REPORT_SERVICES_MAX as u64, Some(Generation(5))));
        meter.take(&tenant, Step::Close, now);
    }
}

#[test]
fn a_start_that_is_given_up_or_made_again_is_not_billed() {
    let is_billed = |ending| {
        let (id, none) = (torpor_model::activation::ActivationId(1), Duration::ZERO);
        let finished = Finished {
            id,
            ending,
            waited: none,
            wake: None,
            run: none,
            cpu: none,
            memory_bytes: 1,
        };
        usage_of(&finished, 1).is_some()
    };
    let endings = [Ending::TooLate, Ending::CodeUnusable, Ending::Cancelled];
    assert_eq!(endings.map(is_billed), [false, false, true]);
}
