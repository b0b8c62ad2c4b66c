//! The window of forwarded calls, driven by modelled networks and queues.

mod cluster;

use std::collections::VecDeque;

use torpor_state::map::Hash;

use super::*;

const HOLDER: NodeId = NodeId(1);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl<T> Forwarding<T> {
    /// Offers `calls`, each with its tenant. Returns the verdicts that are due.
    fn judge(&mut self, calls: Vec<(T, Name)>, now: Instant) -> Vec<(T, bool)> {
        let mut verdicts = Vec::new();
        for (call, tenant) in calls {
            if self.admits(now) {
                verdicts.push((call, true));
            } else {
                self.wait(call, &tenant, Instant::NEVER, now);
            }
        }
        verdicts.extend(std::iter::from_fn(|| self.next(now)));
        verdicts
    }
}

/// Offers each tenant's calls, one every so many milliseconds, to a way that carries one every 2 ms.
/// Returns the percentage of each that was admitted from `judged_ms` on, and the last queue.
fn admitted(gaps_ms: &[u64], far: impl Fn(u64) -> u64, judged_ms: u64) -> (Vec<u64>, usize) {
    admitted_as(|tenant, _| format!("t{tenant}"), gaps_ms, far, judged_ms)
}

/// `name` gives a call's tenant from its index and its time. Only those that begin with `t` exist.
fn admitted_as(
    name: fn(usize, u64) -> String,
    gaps_ms: &[u64],
    far: impl Fn(u64) -> u64,
    judged_ms: u64,
) -> (Vec<u64>, usize) {
    let (mut gate, mut queue, mut flying) = (Forwarding::default(), VecDeque::new(), Vec::new());
    let mut counts = vec![[0; 2]; gaps_ms.len()];
    let name = |tenant, at| name(tenant, at).parse::<Name>().unwrap();
    for at in 0..8000 {
        let now = Instant(0) + ms(at);
        let new = (0..gaps_ms.len()).filter(|it| at % gaps_ms[*it] == 0);
        let new = new.map(|it| ((it, at), name(it, at)));
        for ((tenant, since), admits) in gate.judge(new.collect(), now) {
            assert!(ms(at - since) <= TICK);
            queue.extend(admits.then_some((at, name(tenant, since))));
            counts[tenant][usize::from(admits)] += u64::from(at >= judged_ms);
        }
        if at % 2 == 0 {
            flying.extend(queue.pop_front().map(|sent| (sent, at + far(at))));
        }
        for ((sent, name), _) in flying.extract_if(.., |(_, lands)| *lands <= at) {
            gate.observe(HOLDER, (Instant(0) + ms(sent), true), Transit::Exact(ms(at - sent)), now);
            gate.learn(&name, name.as_str().starts_with('t'));
        }
        if at % 100 == 99 {
            gate.tick(now);
        }
    }
    (
        counts.iter().map(|[refused, let_in]| let_in * 100 / (refused + let_in)).collect(),
        queue.len(),
    )
}

#[test]
fn a_flood_gets_what_a_modest_tenant_leaves_and_no_queue_stands() {
    let (shares, queue) = admitted(&[1, 20], |_| 1, 4000);
    assert!((40..50).contains(&shares[0]) && shares[1] == 100 && queue < 50, "{shares:?} {queue}");
}

#[test]
fn a_gate_that_closes_refuses_no_call_of_a_modest_tenant() {
    assert_eq!(admitted(&[1, 20], |_| 1, 0).0[1], 100);
}

#[test]
fn a_flood_that_is_found_pushes_no_overdue_call_into_its_queue() {
    let (mut gate, mut queue) = (Forwarding::default(), VecDeque::new());
    let (mut overdue, mut refused) = (0, 0);
    for at in 0..3000 {
        let now = Instant(0) + ms(at);
        // The way carries one call every 2 ms, and then gets six times that from many tenants.
        let calls = if at < 2000 { u64::from(at % 3 == 0) } else { 3 };
        let new = (0..calls).map(|it| (at, format!("t{}", (3 * at + it) % 80).parse().unwrap()));
        for (since, admits) in gate.judge(new.collect(), now) {
            queue.extend(admits.then_some(now));
            overdue += u32::from(admits && gate.is_closed() && ms(at - since) >= TICK);
            refused += u32::from(!admits);
        }
        if let Some(sent) = queue.pop_front_if(|_| at % 2 == 0) {
            gate.observe(HOLDER, (sent, true), Transit::Exact(now - sent), now);
        }
    }
    assert!(overdue == 0 && refused > 2000, "{overdue} {refused}");
}

#[test]
fn a_modest_tenant_is_served_beside_the_floods_of_many() {
    let name = |tenant, at| if tenant == 0 { format!("t{}", at % 40) } else { "t".into() };
    assert_eq!(admitted_as(name, &[1, 200], |_| 1, 2000).0[1], 100);
}

#[test]
fn a_flood_of_invented_names_counts_as_one_tenant() {
    let name = |tenant, at| if tenant == 0 { format!("invented{at}") } else { "t".into() };
    assert_eq!(admitted_as(name, &[1, 20], |_| 1, 2000).0[1], 100);
}

#[test]
fn a_surge_that_meets_a_stall_or_a_long_way_refuses_nothing() {
    let stalled = |at: u64| if (200..290).contains(&at) { 290 - at } else { 1 };
    assert_eq!(admitted(&[2], stalled, 0).0, [100]);
    assert_eq!(admitted(&[2], |_| 150, 0).0, [100]);
    assert_eq!(admitted(&[3], |at| 50 + Hash(at).mix(0) % 100, 0).0, [100]);
}

#[test]
fn calls_that_were_long_at_their_holders_show_a_queue_too() {
    let mut gate = Forwarding::<()>::default();
    for at in 0..2000 {
        gate.observe(HOLDER, (Instant(0), true), Transit::AtLeast(ms(at / 4)), Instant(0) + ms(at));
    }
    assert!(gate.limit.is_some());
}

#[test]
fn a_queue_that_grows_unevenly_is_not_taken_for_distance() {
    // The machine stalls for 60 ms in every 150, as a starved one does.
    let (shares, queue) = admitted(&[1], |at| 60_u64.saturating_sub(at % 150), 2000);
    assert!(shares[0] <= 50 && queue < 100, "{shares:?} {queue}");
}

#[test]
fn a_queue_closes_the_gate_though_some_calls_pass_it() {
    let (mut gate, tenant) = (Forwarding::default(), "t".parse::<Name>().unwrap());
    let (mut flying, mut admitted) = (Vec::new(), 0);
    for at in 0..3000 {
        let now = Instant(0) + ms(at);
        for _ in gate.judge(vec![((), tenant.clone())], now).iter().filter(|it| it.1) {
            admitted += u64::from(at >= 2000);
            // One call in eight meets no queue.
            flying.push((now, ms(if at % 8 == 0 { 1 } else { at / 4 })));
        }
        for (sent, transit) in flying.extract_if(.., |it| it.0 + it.1 <= now) {
            gate.observe(HOLDER, (sent, true), Transit::Exact(transit), now);
        }
    }
    assert!((30..100).contains(&admitted), "{admitted} of 1000");
}

#[test]
fn a_full_way_gets_fewer_places_if_its_calls_are_refused() {
    let admitted = |served_every: u64| {
        let (mut gate, tenant) = (Forwarding::default(), "t".parse::<Name>().unwrap());
        let (mut flying, mut free_at) = (Vec::new(), Instant(0));
        let (mut admitted, mut queued) = (0, Duration::ZERO);
        for at in 0..3000 {
            let now = Instant(0) + ms(at);
            for _ in gate.judge(vec![((), tenant.clone()); 4], now).iter().filter(|it| it.1) {
                admitted += u32::from(at >= 1000);
                // The way carries two calls a millisecond.
                free_at = free_at.max(now) + ms(1) / 2;
                flying.push((now, at % served_every == 0, free_at - now));
                queued += if at >= 1000 { free_at - now } else { Duration::ZERO };
            }
            for (sent, was_served, transit) in flying.extract_if(.., |it| it.0 + it.2 <= now) {
                gate.observe(HOLDER, (sent, was_served), Transit::Exact(transit), now);
            }
        }
        (admitted, queued / admitted)
    };
    let (all_served, most_refused) = (admitted(1), admitted(4));
    assert!(
        all_served.0 > 3900 && most_refused.1 < all_served.1 * 2 / 3,
        "{all_served:?} {most_refused:?}"
    );
}

#[test]
fn a_burst_that_drains_by_itself_refuses_nothing() {
    let burst = |at: u64| 1 + 80_u64.saturating_sub(at.abs_diff(3000) / 2);
    assert_eq!(admitted(&[3], burst, 0).0, [100]);
}

#[test]
fn a_way_that_becomes_longer_during_a_burst_refuses_nothing() {
    let burst = |at: u64| 1 + 80_u64.saturating_sub(at.abs_diff(3500) / 2);
    let further = |at: u64| 75 * (u64::from(at > 3000) + u64::from(at > 3200));
    assert_eq!(admitted(&[3], further, 0).0, [100]);
    assert_eq!(admitted(&[3], |at| further(at) + burst(at), 0).0, [100]);
}

#[test]
fn a_way_that_becomes_longer_as_a_burst_ends_refuses_nothing() {
    for step in (3200..3450).step_by(10) {
        let burst = |at: u64| (at.saturating_sub(3000) * 2 / 3).min(100);
        let further = |at: u64| if at > step + 75 { 150 } else { 125 };
        let far = |at: u64| if at > step { further(at) } else { 1 + burst(at) };
        assert_eq!(admitted(&[3], far, 0).0, [100], "{step}");
    }
}

#[test]
fn a_gate_that_was_cut_far_down_refuses_nothing_soon_after_the_queue_is_gone() {
    let others_flood = |at: u64| if (2000..4000).contains(&at) { (at - 2000) / 4 } else { 1 };
    assert_eq!(admitted(&[3], others_flood, 5000).0, [100]);
}

#[test]
fn a_mild_overload_that_comes_without_a_surge_closes_the_gate_too() {
    // A tenth more than the way carries.
    let (shares, queue) = admitted(&[2, 20], |_| 1, 4000);
    assert!(shares[0] < 95 && shares[1] == 100 && queue < 50, "{shares:?} {queue}");
}

#[test]
fn a_way_that_is_far_or_jittery_refuses_nothing() {
    let further = |at| if at > 2000 { 300 } else { 1 };
    let jittery = |at| further(at) + if at > 2000 { Hash(at).mix(0) % 100 } else { 0 };
    assert_eq!(admitted(&[3], further, 0).0, [100]);
    assert_eq!(admitted(&[3], jittery, 0).0, [100]);
}

#[test]
fn one_slow_holder_closes_no_gate_however_many_of_the_results_are_its_own() {
    let mut gate = Forwarding::<()>::default();
    for at in 0..2000 {
        let (holder, transit) = if at % 10 == 0 { (NodeId(2), 1) } else { (HOLDER, at / 4) };
        gate.observe(holder, (Instant(0), true), Transit::Exact(ms(transit)), Instant(0) + ms(at));
        assert!(gate.limit.is_none());
    }
}

#[test]
fn calls_are_hurried_while_the_way_takes_much_of_their_time() {
    let (mut gate, mut now) = (Forwarding::<()>::default(), Instant(0));
    let mut hurries_after = |transits_ms: &mut dyn Iterator<Item = u64>| {
        for transit in transits_ms.map(ms) {
            now = now + ms(5);
            gate.admits(now);
            gate.observe(HOLDER, (now, true), Transit::Exact(transit), now);
        }
        [1000, 30_000].map(|left| gate.hurries(ms(left)))
    };
    assert_eq!(hurries_after(&mut [3; 400].into_iter()), [false; 2]);
    assert_eq!(hurries_after(&mut (3..100)), [false; 2]);
    assert_eq!(hurries_after(&mut (100..300)), [true, false]);
    assert_eq!(hurries_after(&mut [3; 40].into_iter()), [false; 2]);
}
