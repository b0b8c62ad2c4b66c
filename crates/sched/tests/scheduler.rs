//! The scheduler, driven by a modelled CPU.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::{HURRIED_WAIT, SHORT_WAIT};
use torpor_model::activation::{ActivationId, ActivationLease};
use torpor_model::{Generation, Instant, MachineTime, ServiceId};
use torpor_sched::{Decision, Scheduler};

const SLICE: Duration = ms(1);
const TURN_WAIT: Duration = ms(500);
const DEADLINE: Duration = ms(1000);
const QUICK: Duration = Duration::from_micros(100);
const SPIN: Duration = Duration::MAX;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone)]
struct Call {
    service: String,
    arrives: Instant,
    work: Duration,
    turn_wait: Duration,
}

/// `rate` calls a second. A `#` in the name stands for each of `spread` numbers in turn.
fn stream(service: &str, spread: u64, rate: u64, seconds: u64, work: Duration) -> Vec<Call> {
    let call = |index: u64| Call {
        service: service.replace('#', &(index % spread).to_string()),
        arrives: Instant(index * 1_000_000_000 / rate),
        work,
        turn_wait: TURN_WAIT,
    };
    (0..rate * seconds).map(call).collect()
}

fn burst(service: &str, spread: u64, count: u64, at: Duration, work: Duration) -> Vec<Call> {
    let calls = stream(service, spread, count, 1, work).into_iter();
    calls.map(|call| Call { arrives: Instant(0) + at, ..call }).collect()
}

/// Times are from arrival, and sorted.
#[derive(Default)]
struct Results {
    done: Vec<Duration>,
    refused: Vec<Duration>,
    late: usize,
    cpu: Duration,
}

/// The results of each stream.
fn run<const N: usize>(streams: [Vec<Call>; N]) -> [Results; N] {
    let mut results = [(); N].map(|()| Results::default());
    let streams = streams.into_iter().enumerate();
    let mut plan: Vec<_> =
        streams.flat_map(|(i, it)| it.into_iter().map(move |c| (i, c))).collect();
    plan.sort_by_key(|(_, call)| std::cmp::Reverse(call.arrives));
    let (mut scheduler, mut now, mut calls) = (Scheduler::default(), Instant(0), BTreeMap::new());
    loop {
        while let Some((stream, call)) = plan.pop_if(|(_, call)| call.arrives <= now) {
            let id = ActivationId(plan.len() as u64);
            let (turn_by, deadline) = (call.arrives + call.turn_wait, call.arrives + DEADLINE);
            let lease = ActivationLease {
                id,
                generation: Generation(1),
                granted: MachineTime(call.arrives),
                turn_by: MachineTime(turn_by),
                start_by: MachineTime(deadline),
                deadline: MachineTime(deadline),
                may_be_extended: false,
            };
            let (tenant, service) = call.service.split_once('/').unwrap();
            let service =
                ServiceId { tenant: tenant.parse().unwrap(), service: service.parse().unwrap() };
            scheduler.arrive(now, &service, &lease, false);
            calls.insert(id, (stream, call, Duration::ZERO));
        }
        match (scheduler.decide(now), plan.last()) {
            (None, None) => break,
            (None, Some((_, next))) => now = next.arrives,
            (Some(Decision::Refuse(id, _)), _) => {
                let (stream, call, used) = calls.remove(&id).unwrap();
                assert!(used.is_zero() && now <= call.arrives + TURN_WAIT + SLICE);
                results[stream].refused.push(now - call.arrives);
            }
            (Some(Decision::Run(id)), _) => {
                let (stream, call, used) = calls.get_mut(&id).unwrap();
                assert!(!used.is_zero() || now < call.arrives + TURN_WAIT);
                let (results, cost) = (&mut results[*stream], SLICE.min(call.work - *used));
                (now, *used, results.cpu) = (now + cost, *used + cost, results.cpu + cost);
                scheduler.ran(id, cost);
                if now > call.arrives + DEADLINE {
                    results.late += 1;
                } else if *used == call.work {
                    results.done.push(now - call.arrives);
                } else {
                    scheduler.wake(id);
                    continue;
                }
                scheduler.leave(now, id);
                calls.remove(&id);
            }
        }
    }
    assert!(calls.is_empty() && !scheduler.any_cpu_bound());
    results.iter_mut().flat_map(|it| [&mut it.done, &mut it.refused]).for_each(|it| it.sort());
    results
}

fn p99(times: &[Duration]) -> Duration {
    times[times.len() * 99 / 100]
}

#[test]
fn a_modest_tenant_waits_one_slice_beside_spinners_floods_and_crawlers() {
    let [modest, ..] = run([
        stream("modest/s", 1, 97, 3, QUICK),
        stream("spinner#/s", 30, 100, 3, SPIN),
        stream("flood/s", 1, 30_000, 3, QUICK),
        stream("crawler/s#", 9000, 3000, 3, 4 * QUICK),
    ]);
    assert_eq!(modest.done.len(), 291);
    // At first everybody is new, and nobody is known to be modest.
    assert!(modest.done[280] <= SLICE + QUICK, "{:?}", modest.done);
}

#[test]
fn tenants_get_equal_time_however_many_services_they_have() {
    let [one, many] = run([stream("a/s", 1, 20_000, 2, QUICK), stream("b/s#", 50, 5000, 2, ms(1))]);
    assert!(one.cpu.abs_diff(many.cpu) < ms(20), "{:?} {:?}", one.cpu, many.cpu);
}

#[test]
fn a_tenants_flood_spares_its_other_services() {
    let [modest, _] = run([stream("t/a", 1, 100, 2, QUICK), stream("t/b", 1, 9000, 2, ms(1))]);
    assert_eq!(modest.done.len(), 200);
    assert!(p99(&modest.done) <= SLICE + QUICK);
}

#[test]
fn a_crowd_of_new_tenants_does_not_starve_an_old_one() {
    let crowd = stream("t#/s", 9000, 3000, 3, ms(1)).split_off(1);
    let [old, _] = run([burst("old/s", 1, 1, ms(0), ms(3)), crowd]);
    assert_eq!(old.done.len(), 1);
}

#[test]
fn goodput_holds_at_three_times_capacity() {
    for (service, spread) in
        [("t/s", 1), ("t/s#", 10), ("t/s#", 5000), ("t#/s", 10), ("t#/s#", 5000)]
    {
        for work in [QUICK, ms(5), ms(20), ms(50)] {
            let capacity = ms(1000).div_duration_f64(work) as u64;
            let [all] = run([stream(service, spread, 3 * capacity, 20, work)]);
            let done = all.done.len() as u64;
            assert!(done > 18 * capacity, "{done} of {work:?} for {spread} of {service}");
        }
    }
}

#[test]
fn a_standing_queue_is_answered_quickly_and_a_burst_after_it_is_absorbed() {
    let [flood, burst] =
        run([stream("t/s", 1, 30_000, 10, QUICK), burst("t/s#", 200, 200, ms(10_200), 4 * QUICK)]);
    // The line is full after 170 ms, and has refused for long enough 400 ms later. No refusal is slow.
    let slow = flood.done.iter().filter(|time| **time > SHORT_WAIT + SLICE).count();
    assert!(slow <= 10 * (170 + 400 + 333), "{slow}");
    assert!(flood.refused.last() <= Some(&SLICE) && flood.done.len() >= 99_900);
    assert_eq!(burst.done.len(), 200);
}

#[test]
fn a_lasting_flood_of_many_tenants_keeps_no_call_waiting_for_long() {
    let mut flood = stream("t#/s", 5000, 3000, 6, ms(1));
    let lasting = flood.split_off(2 * 3000);
    let [_, lasting] = run([flood, lasting]);
    assert!(lasting.done.len() >= 3900, "{}", lasting.done.len());
    for times in [lasting.done, lasting.refused] {
        assert!(p99(&times) <= HURRIED_WAIT + 2 * SLICE, "{:?}", p99(&times));
    }
}

#[test]
fn one_tenants_refused_calls_shorten_no_other_tenants_wait() {
    let brief = Duration::from_micros(200);
    for (spinners, turn_wait) in [(1, brief), (10, brief), (1, ms(30))] {
        let hasty = stream("hasty/s#", 1000, 100, 3, ms(50)).into_iter();
        let [_, modest, hasty, _] = run([
            stream("modest/s", 1, 10, 3, ms(1)),
            burst("modest/s", 1, 200 / (spinners + 2), ms(2000), ms(1)),
            hasty.map(|call| Call { turn_wait, ..call }).collect(),
            stream("spinner#/s", spinners, 2 * spinners, 3, SPIN),
        ]);
        assert!(hasty.refused.len() > 100);
        assert_eq!(modest.refused.len(), 0, "beside {spinners}, and waits of {turn_wait:?}");
    }
}

#[test]
fn short_waits_end_with_the_flood_though_bursts_follow_it() {
    let bursts = |from: u64| {
        let times = (0..5).map(|it| ms(from + 200 * it));
        times.flat_map(|at| burst("t#/s", 150, 150, at, ms(1))).collect()
    };
    let [flood, _, later] = run([stream("t#/s", 5000, 3000, 2, ms(1)), bursts(2000), bursts(3000)]);
    assert!(flood.refused.len() > 3000);
    assert_eq!(later.refused.len(), 0);
}

#[test]
fn calls_that_have_begun_do_not_queue_again_behind_a_storm() {
    for service in ["t/s#", "t#/s"] {
        let [storm] = run([burst(service, 50, 50, ms(0), SLICE + QUICK)]);
        assert_eq!((storm.done[0], storm.done.len()), (SLICE + QUICK, 50));
    }
}

#[test]
fn a_rare_modest_tenant_is_not_taken_for_one_of_the_spinners() {
    let rare = [0, 7000, 14_000].map(|at| burst("rare/s", 1, 1, ms(at), QUICK)).concat();
    let [rare, _] = run([rare, stream("spinner#/s#", 5000, 100, 15, SPIN)]);
    assert_eq!(rare.done.len(), 3);
}

#[test]
fn a_burst_of_cpu_bound_calls_waits_its_turn() {
    let [calls] = run([burst("t/s", 1, 20, ms(0), ms(4))]);
    assert_eq!(calls.done.len(), 20);
}

#[test]
fn quick_calls_pass_their_own_services_spinners() {
    let [quick, spinners] = run([stream("t/s", 1, 50, 10, QUICK), stream("t/s", 1, 4, 10, SPIN)]);
    assert_eq!((quick.done.len(), spinners.late), (500, 40));
    assert!(p99(&quick.done) <= 3 * SLICE);
}

/// The only call of a tenant of its own.
fn arrive_alone(scheduler: &mut Scheduler, id: u64, cold: bool) {
    let (tenant, service) = (format!("t{id}").parse().unwrap(), "s".parse().unwrap());
    let (id, generation, never) = (ActivationId(id), Generation(1), Instant::NEVER);
    let lease = ActivationLease {
        id,
        generation,
        granted: MachineTime(Instant(0)),
        turn_by: MachineTime(never),
        start_by: MachineTime(never),
        deadline: MachineTime(never),
        may_be_extended: false,
    };
    scheduler.arrive(Instant(0), &ServiceId { tenant, service }, &lease, cold);
}

/// Who goes first when some loads have just ended, and another tenant has the warm call 8.
fn first_after(loads: u64) -> Option<Decision> {
    let (mut scheduler, now) = (Scheduler::default(), Instant(0));
    (0..loads).for_each(|id| arrive_alone(&mut scheduler, id, true));
    for id in (0..loads).map(ActivationId) {
        assert_eq!(scheduler.decide(now), Some(Decision::Run(id)));
        scheduler.ran(id, QUICK);
    }
    arrive_alone(&mut scheduler, 8, false);
    (0..loads).for_each(|id| scheduler.wake(ActivationId(id)));
    scheduler.decide(now)
}

#[test]
fn loads_that_end_do_not_overtake_another_tenants_warm_call() {
    assert_eq!(first_after(8), Some(Decision::Run(ActivationId(8))));
}

#[test]
fn a_lone_wake_does_not_queue_again_after_its_load() {
    assert_eq!(first_after(1), Some(Decision::Run(ActivationId(0))));
}

#[test]
fn a_warm_call_passes_a_storm_of_wakes_but_not_a_few() {
    for (wakes, first) in [(200, 200), (3, 0)] {
        let mut scheduler = Scheduler::default();
        (0..=wakes).for_each(|id| arrive_alone(&mut scheduler, id, id < wakes));
        assert_eq!(scheduler.decide(Instant(0)), Some(Decision::Run(ActivationId(first))));
    }
}

#[test]
fn a_warm_flood_keeps_the_wakes_of_a_storm_waiting_only_for_its_head_start() {
    let (mut scheduler, now, never) = (Scheduler::default(), Instant(0), Instant::NEVER);
    (0..8).for_each(|id| arrive_alone(&mut scheduler, id, true));
    let flood = ServiceId::from_host("s.flood.c", "c").unwrap();
    for id in (8..1000).map(ActivationId) {
        let generation = Generation(1);
        let lease = ActivationLease {
            id,
            generation,
            granted: MachineTime(now),
            turn_by: MachineTime(never),
            start_by: MachineTime(never),
            deadline: MachineTime(never),
            may_be_extended: false,
        };
        scheduler.arrive(now, &flood, &lease, false);
    }
    let mut waited = Duration::ZERO;
    while let Some(Decision::Run(id @ ActivationId(8..))) = scheduler.decide(now) {
        scheduler.ran(id, QUICK);
        scheduler.leave(now, id);
        waited += QUICK;
    }
    assert!((QUICK..ms(3)).contains(&waited), "{waited:?}");
}

/// A tenant sends a call each millisecond while the host is stalled. Returns how many of them are
/// run and refused once it goes on, and when the last one is.
fn after_stall(stall_ms: u64, work: Duration, reads_first: bool) -> (u64, u64, Duration) {
    let (start, mut scheduler) = (Instant(0), Scheduler::default());
    let resumed = start + ms(stall_ms);
    let service = ServiceId::from_host("s.t.c", "c").unwrap();
    for at in 0..stall_ms {
        let (id, sent) = (ActivationId(at), start + ms(at));
        let lease = ActivationLease {
            id,
            generation: Generation(1),
            granted: MachineTime(sent),
            turn_by: MachineTime(sent + TURN_WAIT),
            start_by: MachineTime(sent + DEADLINE),
            deadline: MachineTime(sent + DEADLINE),
            may_be_extended: false,
        };
        scheduler.arrive(if reads_first { sent } else { resumed }, &service, &lease, false);
    }
    let (mut now, mut run) = (resumed, 0);
    while let Some(decision) = scheduler.decide(now) {
        if let Decision::Run(id) = decision {
            (now, run) = (now + work, run + 1);
            scheduler.ran(id, work);
            scheduler.leave(now, id);
        }
    }
    (run, stall_ms - run, now - resumed)
}

#[test]
fn a_host_that_was_stalled_serves_the_calls_that_waited_for_it() {
    for reads_first in [false, true] {
        assert_eq!(after_stall(200, QUICK, reads_first), (200, 0, ms(20)));
    }
    assert_eq!(after_stall(200, SLICE, false), (200, 0, ms(200)));
}

#[test]
fn a_storm_that_can_run_within_a_third_of_its_time_loses_no_call() {
    let mut storm = stream("t/s#", 800, 4000, 1, 4 * QUICK);
    storm.truncate(1200);
    assert_eq!(run([storm])[0].done.len(), 1200);
}

#[test]
fn a_stall_lengthens_no_wait_beyond_half_of_a_calls_time() {
    let (_, refused, took) = after_stall(100, 10 * SLICE, false);
    assert!(refused > 0 && took <= ms(500), "{refused} {took:?}");
    // The oldest 400 calls have less time left than they have lost.
    assert!(after_stall(950, Duration::from_micros(10), false).1 >= 400);
}

#[test]
fn a_held_tenant_gets_no_turn_until_it_is_released() {
    let (mut scheduler, now) = (Scheduler::default(), Instant(0));
    (0..2).for_each(|id| arrive_alone(&mut scheduler, id, false));
    let held = || ["t0", "t2"].map(|it| it.parse().unwrap()).to_vec();
    assert!(scheduler.hold(held()) && !scheduler.hold(held()));
    arrive_alone(&mut scheduler, 2, false);
    let run = |id| Some(Decision::Run(ActivationId(id)));
    assert_eq!([scheduler.decide(now), scheduler.decide(now)], [run(1), None]);
    assert!(scheduler.hold(Vec::new()));
    assert_eq!([scheduler.decide(now), scheduler.decide(now)], [run(0), run(2)]);
}

#[test]
fn a_starved_host_refuses_no_call_for_which_it_has_not_had_the_time() {
    // It gets a core for one turn in each period, and so notices the end of a wait early or late.
    for period in [ms(4), ms(40)] {
        let (mut scheduler, mut now) = (Scheduler::default(), Instant(0));
        let (count, service) =
            (200 / period.as_millis() as u64, ServiceId::from_host("s.t.c", "c").unwrap());
        for id in (0..count).map(ActivationId) {
            let (turn_by, deadline, generation) = (now + TURN_WAIT, now + DEADLINE, Generation(1));
            let lease = ActivationLease {
                id,
                generation,
                granted: MachineTime(now),
                turn_by: MachineTime(turn_by),
                start_by: MachineTime(deadline),
                deadline: MachineTime(deadline),
                may_be_extended: false,
            };
            scheduler.arrive(now, &service, &lease, false);
        }
        for id in (0..count).map(ActivationId) {
            now = now + period;
            assert_eq!(scheduler.decide(now), Some(Decision::Run(id)), "{period:?}");
            scheduler.ran(id, QUICK);
            scheduler.leave(now, id);
        }
    }
}
