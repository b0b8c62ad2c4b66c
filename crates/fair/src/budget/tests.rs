use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake};

use super::*;

const MIB: usize = 1 << 20;
const NOW: Instant = Instant(0);

fn tenant(name: &str) -> Tenant {
    Some(name.parse().unwrap())
}

fn take_all(budget: &Budget, name: &str, units: usize) -> Vec<Permit> {
    std::iter::from_fn(|| budget.try_acquire(tenant(name), units)).collect()
}

fn poll<T>(future: Pin<&mut impl Future<Output = T>>) -> Poll<T> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

fn is_blank(budget: &Budget) -> bool {
    budget.used() == 0 && budget.lock().queue.tenants().count() == 0
}

#[test]
fn a_flood_of_large_permits_leaves_room_for_others_and_for_its_own_small_ones() {
    let budget = Budget::new(256 * MIB);
    let flood = take_all(&budget, "flood", MIB);
    assert_eq!(flood.len(), 170);
    assert!(budget.try_acquire(tenant("modest"), 16 * MIB).is_some());
    assert!(budget.try_acquire(tenant("flood"), SMALL_UNITS_MAX).is_some());
    drop(flood);
    assert!(is_blank(&budget));
}

#[test]
fn a_flood_of_small_permits_leaves_room_for_anothers_large_one() {
    let budget = Budget::new(256 * MIB);
    let _flood = take_all(&budget, "flood", SMALL_UNITS_MAX);
    assert!(budget.try_acquire(tenant("modest"), 16 * MIB).is_some());
}

#[test]
fn tenants_that_wait_take_turns() {
    let budget = Budget::new(1);
    let first = take_all(&budget, "flood", 1);
    let [mut second, mut third, mut modest] =
        ["flood", "flood", "modest"].map(|name| Box::pin(budget.acquire(tenant(name), 1, NOW)));
    for waiter in [&mut second, &mut third, &mut modest] {
        assert!(poll(waiter.as_mut()).is_pending());
    }
    drop(first);
    assert!(poll(second.as_mut()).is_ready());
    assert!(poll(third.as_mut()).is_pending());
    assert!(poll(modest.as_mut()).is_ready());
    assert!(poll(third.as_mut()).is_ready());
}

#[test]
fn a_waiter_that_leaves_keeps_nothing_whether_or_not_it_was_served() {
    let budget = Budget::new(1);
    let held = take_all(&budget, "a", 1);
    assert!(poll(pin!(budget.acquire(tenant("b"), 1, NOW))).is_pending());
    let mut served = Box::pin(budget.acquire(tenant("c"), 1, NOW));
    assert!(poll(served.as_mut()).is_pending());
    drop(held);
    drop(served);
    assert!(is_blank(&budget));
}

#[test]
fn a_permit_that_shrinks_wakes_one_that_waits_to_grow() {
    struct Woken(AtomicBool);
    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (budget, woken) = (Budget::new(900), Arc::new(Woken(false.into())));
    let [mut first, mut second] = ["a", "b"].map(|name| budget.open(tenant(name)));
    assert_eq!((first.grow_up_to(1000), second.grow_up_to(10)), (800, 10));
    {
        let (mut growth, waker) = (pin!(second.grow(200, NOW)), woken.clone().into());
        assert!(growth.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
        drop(first.split(50));
        assert!(!woken.0.load(Ordering::Relaxed));
        first.shrink(150);
        assert!(woken.0.load(Ordering::Relaxed) && poll(growth).is_ready());
    }
    assert_eq!((first.units(), second.units(), budget.used()), (600, 210, 810));
    drop((first, second));
    assert!(is_blank(&budget));
}

#[test]
fn what_is_in_use_counts_even_beyond_the_bound() {
    let budget = Budget::new(100);
    let mut permit = budget.open(tenant("a"));
    permit.resize(150);
    assert!(budget.try_acquire(tenant("b"), 1).is_none());
    permit.resize(90);
    assert!(!permit.try_grow(1) && permit.try_grow_to(100, Limit::Bound));
}

#[test]
fn a_stream_of_small_turns_does_not_starve_a_large_one() {
    let budget = Budget::unshared(100);
    let first = budget.enqueue(tenant("stream"), 10, NOW);
    let large = budget.enqueue(tenant("large"), 500, NOW);
    let second = budget.enqueue(tenant("stream"), 10, NOW);
    assert!(first.has_come() && !large.has_come() && !second.has_come());
    drop(first);
    drop(second);
    assert!(large.has_come());
    drop(large);
    assert!(is_blank(&budget));
}

#[test]
fn what_is_taken_as_spare_leaves_room_for_its_tenants_needs_and_some_to_spare_for_others() {
    let (budget, mut spare) = (Budget::new(96 * MIB), Vec::new());
    let take = |name, units| {
        let mut permit = budget.open(tenant(name));
        permit.try_grow_to(units, Limit::Spare).then_some(permit)
    };
    for units in [MIB, 256 << 10, 16 << 10] {
        spare.extend(std::iter::from_fn(|| take("flood", units)));
    }
    assert_eq!(budget.used(), 48 * MIB);
    let _needed = budget.try_acquire(tenant("flood"), 16 * MIB).unwrap();
    assert!(take("other", MIB).is_some());
}
