//! The door, driven by modelled queues.

use std::collections::VecDeque;

use torpor_model::call::Request;

use super::*;
use crate::gate::window::PROBE_AFTER;

const START: Instant = Instant(1 << 40);

fn call(host: &str, key: Option<&str>) -> Call {
    let request = Request::default();
    let (service, key) = (ServiceId::from_host(host, "c"), key.map(|it| it.parse().unwrap()));
    Call { key, ..Call::new(Default::default(), service.unwrap(), request) }
}

/// The tenant has ten calls left open, and has just had its probe. Another floods the thread.
fn after(refusals: u32, overload: Overload) -> Door {
    let (mut door, flood) = (Door::default(), call("flood.t.c", None));
    let other = call("flood.v.c", None).service;
    (0..ONSET_REFUSALS).for_each(|_| door.refused(&other, overload, 1, START));
    for open in (11..11 + refusals as usize).rev() {
        door.refused(&flood.service, overload, open, START);
    }
    assert!(door.admits(&flood, || 10, START));
    door
}

#[test]
fn only_a_service_that_is_refused_again_and_again_is_held_back() {
    let flood = call("flood.t.c", None);
    assert!(after(REFUSALS_MIN - 1, Overload::Refusal).admits(&flood, || 1000, START));

    let mut door = after(REFUSALS_MIN, Overload::Refusal);
    assert!(!door.admits(&flood, || 10, START) && door.admits(&flood, || 9, START));
    for other in ["quiet.t.c", "flood.u.c"] {
        assert!(door.admits(&call(other, None), || 1000, START));
    }
    let later = START + 2 * PROBE_AFTER;
    assert_eq!([(); 2].map(|()| door.admits(&flood, || 1000, later)), [true, false]);
    assert_eq!([(); 2].map(|()| door.admits(&flood, || 1000, START + MEMORY)), [true; 2]);

    door.answered(&flood.service, None, || 0, START + MEMORY);
    assert!(door.tenants.is_empty() && door.services.is_empty());
}

#[test]
fn refusals_that_are_too_few_to_cost_much_start_no_window() {
    let (mut door, heavy) = (Door::default(), call("heavy.t.c", None));
    for now in (0..5000).map(|it| START + it * Duration::from_millis(2)) {
        door.refused(&heavy.service, Overload::Refusal, 10, now);
        assert_eq!([(); 2].map(|()| door.admits(&heavy, || 10, now)), [true; 2]);
    }
}

#[test]
fn a_key_is_held_back_only_once_its_tenants_refusals_go_unrecorded() {
    let keyed = call("flood.t.c", Some("key"));
    assert!(after(1000, Overload::Refusal).admits(&keyed, || 10, START));
    assert!(!after(1000, Overload::Undecided).admits(&keyed, || 10, START));
}

#[test]
fn a_storm_of_names_takes_bounded_room() {
    let mut door = Door::default();
    for number in 0..SERVICES_MAX + 5 {
        let service = call(&format!("s.t{number}.c"), None).service;
        door.refused(&service, Overload::Refusal, 1, START);
    }
    assert_eq!((door.services.len(), door.tenants.len()), (SERVICES_MAX, SERVICES_MAX));
}

/// In each millisecond 30 calls come, `capacity` are served, and those that have waited `patience` are
/// refused. Returns how many were served and so refused in each half of a second.
fn flood_with(
    capacity: impl Fn(u64) -> usize,
    patience: u64,
    far: fn(u64) -> u64,
) -> [(usize, usize); 6] {
    let (mut door, call) = (Door::default(), call("flood.t.c", None));
    let (mut line, mut counts) = (VecDeque::new(), [(0, 0); 6]);
    for ms in 0..3000 {
        let now = START + Duration::from_millis(ms);
        let (served, refused) = &mut counts[ms as usize / 500];
        for _ in 0..capacity(ms).min(line.len()) {
            let wait = line.pop_front().map(|since| Duration::from_millis(ms - since + far(ms)));
            let wait = wait.map(|it| Wait { in_all: it, took: it });
            door.answered(&call.service, wait, || line.len() + 1, now);
            *served += 1;
        }
        while line.front().is_some_and(|since| ms - since >= patience) {
            door.refused(&call.service, Overload::Refusal, line.len(), now);
            line.pop_front();
            *refused += 1;
        }
        for _ in 0..30 {
            line.extend(door.admits(&call, || line.len(), now).then_some(ms));
        }
    }
    counts
}

fn flood(capacity: impl Fn(u64) -> usize) -> [(usize, usize); 6] {
    flood_with(capacity, 10, |_| 0)
}

#[test]
fn a_lasting_flood_is_refused_at_the_edge_and_leaves_no_capacity_unused() {
    for (served, refused) in &flood(|_| 10)[1..] {
        assert!(*served == 5000 && *refused < 100, "{served} served, {refused} refused");
    }
}

#[test]
fn a_window_that_a_stall_has_closed_opens_again() {
    let counts = flood(|ms| if (1000..1500).contains(&ms) { 0 } else { 10 });
    assert!(counts[3].0 > 4000 && counts[4].0 == 5000, "{counts:?}");
}

#[test]
fn a_patient_queue_is_kept_short_and_a_way_that_becomes_longer_is_no_queue() {
    for far in [|_| 0, |ms| if ms < 1200 { 0 } else { 200 }] {
        let counts = flood_with(|_| 10, 100, far);
        assert!(counts[4..].iter().all(|it| *it == (5000, 0)), "{counts:?}");
    }
}

#[test]
fn keys_are_held_back_in_an_overload_that_outlasts_a_burst() {
    let (mut door, keyed) = (after(1000, Overload::Refusal), call("flood.t.c", Some("key")));
    let now = START + 2 * BURST_LASTS;
    door.refused(&keyed.service, Overload::Refusal, 10, now);
    assert_eq!([(); 2].map(|()| door.admits(&keyed, || 10, now)), [true, false]);
}

#[test]
fn a_place_is_kept_for_an_expected_call_but_not_for_long() {
    let (mut door, flood) = (after(REFUSALS_MIN, Overload::Refusal), call("flood.t.c", None));
    let mut expects = |now| door.expects((&flood.service, false), || 8, now);
    assert_eq!([START; 3].map(&mut expects), [true, true, false]);
    assert!(expects(START + 2 * EXPECTED_WITHIN));
}

#[test]
fn the_end_of_a_long_queue_is_not_taken_for_distance() {
    let (mut waits, ms) = (Waits::default(), Duration::from_millis);
    waits.take_as_distance(ms(300));
    (0..8).for_each(|_| assert_eq!(waits.observe(ms(1)), None));
    assert_eq!((0..8).filter_map(|_| waits.observe(ms(100))).last(), Some(ms(79)));
}

#[test]
fn calls_are_hurried_while_the_door_itself_refuses_a_large_share() {
    let (mut door, flood) = (after(REFUSALS_MIN, Overload::Refusal), call("flood.t.c", None));
    let mut hurries_after = |span_ms: std::ops::Range<u64>, open: [usize; 3]| {
        let mut now = START;
        for at in span_ms {
            now = START + Duration::from_millis(at);
            for open in open {
                if door.admits(&flood, || open, now) {
                    door.answered(&flood.service, None, || open, now);
                }
            }
        }
        door.hurries(&flood.service.tenant, now)
    };
    assert!(!hurries_after(0..300, [0, 1000, 1000]) && hurries_after(300..600, [0, 1000, 1000]));
    assert!(!hurries_after(600..900, [0; 3]));
}
