//! The guards that random faults seldom put to the test, as each needs an election at one moment.

use torpor_model::ServiceId;
use torpor_model::channel::Item;

use super::*;

const ENTRY: NodeId = NodeId(2);
const NOW: Instant = Instant(100_000_000_000);

fn publish(number: u64) -> Arc<Publish> {
    let service = ServiceId::from_host("s.t.d", "d").unwrap();
    let items = vec![Item { channel: "a".parse().unwrap(), websocket: None, stream: None }];
    let (token, (generation, ownership)) =
        (Token { incarnation: Incarnation(1), number }, Default::default());
    Arc::new(Publish { token, service, generation, ownership, floor: generation, items })
}

/// With one subscriber, and an epoch that was raised in this term.
fn relay() -> Relay {
    let term = (RecoveryEpoch::default(), GroupId::ROOT, 1);
    let mut relay = Relay::new(term, 0, Planted::default(), Instant(0));
    let join = FromEntry::Join { cursor: None, topics: publish(0).topics().collect() };
    relay.receive((ENTRY, Incarnation(2)), 1, join, NOW);
    relay.epoch_raised(1);
    relay.outbox.clear();
    relay
}

fn has_succeeded(relay: &Relay) -> bool {
    relay.outbox.iter().any(|(_, it)| matches!(it, ChannelMessage::Published { result: Ok(_), .. }))
}

#[test]
fn nothing_is_sent_after_its_fence() {
    let mut relay = relay();
    relay.publish(NodeId(1), (publish(1), NOW), [].into_iter(), NOW);
    relay.confirmed(1);
    relay.send_confirmed(NOW);
    let refusal = ChannelMessage::Published { token: publish(1).token, result: Err(late()) };
    assert_eq!((&relay.outbox[..], relay.len()), (&[(NodeId(1), refusal)][..], 0));
}

#[test]
fn a_cursor_from_before_a_recovery_holds_in_its_own_shard_and_a_later_one_in_any() {
    let (mut spared, epoch) = (relay(), RecoveryEpoch::default().next(0, 0).unwrap());
    let (topic, before) = (publish(0).topics().next().unwrap(), spared.cursor);
    spared.outlast(epoch);
    let Some((_, ChannelMessage::FromRelay { cursor: after, .. })) = spared.outbox.pop() else {
        panic!("its session is not told")
    };
    let next = |group| Relay::new((epoch, group, 2), 1, Planted::default(), NOW);
    assert!(!next(GroupId::ROOT).was_missed(topic, Some(before)));
    assert!(next(GroupId(9)).was_missed(topic, Some(before)));
    assert!(!next(GroupId(9)).was_missed(topic, Some(after)));
}

#[test]
fn a_publish_is_not_even_sent_before_a_quorum_that_was_asked_after_it() {
    let mut relay = relay();
    relay.publish(NodeId(1), (publish(1), Instant::NEVER), [].into_iter(), NOW);
    let round = relay.take_unconfirmed().unwrap();
    relay.publish(NodeId(1), (publish(2), Instant::NEVER), [].into_iter(), NOW);
    relay.send_confirmed(NOW);
    assert!(relay.outbox.is_empty());
    relay.confirmed(round);
    relay.send_confirmed(NOW);
    assert_eq!(relay.outbox.len(), 1);
    let round = relay.take_unconfirmed().unwrap();
    relay.confirmed(round);
    relay.send_confirmed(NOW);
    assert!(relay.outbox.len() == 2 && !has_succeeded(&relay));
    relay.receive((ENTRY, Incarnation(2)), 1, FromEntry::Confirm { serial: 2, sockets: 1 }, NOW);
    assert!(has_succeeded(&relay));
}

#[test]
fn a_publish_passes_a_silent_node_only_with_an_epoch_that_it_is_not_told() {
    let mut relay = relay();
    relay.publish(NodeId(1), (publish(1), Instant::NEVER), [].into_iter(), NOW);
    relay.confirmed(1);
    relay.send_confirmed(NOW);
    relay.outbox.clear();
    relay.tick([].into_iter(), NOW + CONFIRM_WITHIN);
    assert!(relay.wants_epoch_raised() && !has_succeeded(&relay));
    relay.epoch_raised(2);
    assert!(has_succeeded(&relay));
    assert!(!relay.outbox.iter().any(|(_, it)| matches!(it, ChannelMessage::FromRelay { .. })));
}
