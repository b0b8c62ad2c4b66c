use super::*;

const NOW: Instant = Instant(0);

type Queue = FairQueue<&'static str, u32>;

fn served(queue: &mut Queue, count: usize) -> Vec<u32> {
    std::iter::from_fn(|| queue.pop()).take(count).map(|(_, item)| item).collect()
}

fn is_blank(queue: &Queue) -> bool {
    (queue.lines.len(), queue.turns.len(), queue.deadlines.len()) == (0, 0, 0)
        && (queue.len, queue.cost, queue.held) == (0, 0, 0)
}

#[test]
fn tenants_get_equal_costs_and_not_equal_counts() {
    let mut queue = Queue::default();
    for _ in 0..1000 {
        queue.push(&"dear", 10, 10, NOW);
        queue.push(&"cheap", 1, 1, NOW);
    }
    assert_eq!(served(&mut queue, 110).iter().filter(|cost| **cost == 10).count(), 10);
}

#[test]
fn a_cheap_item_passes_a_crowd_of_dear_ones() {
    let mut queue = Queue::default();
    ["a", "b", "c"].iter().for_each(|tenant| _ = queue.push(tenant, 0, 1 << 20, NOW));
    queue.push(&"modest", 1, 100, NOW);
    assert_eq!(served(&mut queue, 9), [1, 0, 0, 0]);
    assert!(is_blank(&queue));
}

#[test]
fn idleness_cannot_be_saved_up() {
    let mut queue = Queue::default();
    (0..100).for_each(|_| _ = queue.push(&"early", 0, 1, NOW));
    served(&mut queue, 50);
    (0..100).for_each(|_| _ = queue.push(&"late", 1, 1, NOW));
    assert_eq!(served(&mut queue, 4), [0, 1, 0, 1]);
}

#[test]
fn whoever_holds_least_goes_first() {
    let mut queue = Queue::default();
    queue.hold(&"flood", 8);
    queue.push(&"flood", 0, 0, NOW);
    queue.push(&"modest", 1, 9, NOW);
    queue.push(&"modest", 2, 9, NOW);
    assert_eq!(served(&mut queue, 1), [1]);
    queue.release(&"flood", 8);
    assert_eq!(served(&mut queue, 9), [0, 2]);
    assert!(is_blank(&queue));
}

#[test]
fn a_late_charge_delays_its_tenant() {
    let mut queue = Queue::default();
    for _ in 0..9 {
        queue.push(&"slow", 0, 1, NOW);
        queue.push(&"quick", 1, 1, NOW);
    }
    queue.charge(&"slow", 3);
    assert_eq!(served(&mut queue, 5), [1, 1, 1, 0, 1]);
}

#[test]
fn a_line_that_is_passed_over_keeps_its_turn() {
    let mut queue = Queue::default();
    queue.push(&"blocked", 0, 1, NOW);
    (1..3).for_each(|item| _ = queue.push(&"free", item, 1, NOW));
    assert_eq!(queue.pop_if(|head| *head.tenant != "blocked"), Some(("free", 1)));
    assert_eq!(served(&mut queue, 9), [0, 2]);
}

#[test]
fn items_leave_from_anywhere_at_their_deadline_or_by_their_ticket() {
    let mut queue = Queue::default();
    let tickets = [9, 5, 7, 8].map(|due| queue.push_until(&"a", due, 1, NOW, Instant(due.into())));
    assert_eq!((queue.pop_due(Instant(4)), queue.next_due()), (None, Instant(5)));
    assert_eq!(queue.pop_due(Instant(5)), Some(("a", 5)));
    assert_eq!([1, 2].map(|it| queue.remove(&"a", tickets[it])), [None, Some(7)]);
    assert_eq!(served(&mut queue, 9), [9, 8]);
    assert!(is_blank(&queue));
}

#[test]
fn the_door_shuts_only_for_the_tenant_that_floods() {
    let (mut queue, patience) = (Queue::default(), Duration::from_millis(25));
    while queue.has_room(&"flood", 900) {
        queue.push(&"flood", 0, 2, NOW);
    }
    assert_eq!(queue.len(), 800);
    assert!(queue.has_room_for(&"modest", 2, 1800) && !queue.has_room_for(&"flood", 2, 1800));
    assert!(!queue.stands(&"flood", patience, NOW + patience));
    assert!(queue.stands(&"flood", patience, NOW + 2 * patience));
    assert!(!queue.stands(&"modest", patience, NOW + 2 * patience));
}
