//! If a publish succeeds, each socket that was subscribed gets it once, or is closed before it gets a later one.

use std::collections::BTreeMap;

use torpor_model::channel::Channel;
use torpor_model::{Instant, ServiceId};

#[derive(Clone, Debug)]
pub struct Publish {
    pub service: ServiceId,
    pub channel: Channel,
    pub start: Instant,
    pub result: Published,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Published {
    SucceededAt(Instant),
    /// Its publisher was told that nothing was sent.
    Refused,
    Unknown,
}

#[derive(Clone, Debug)]
pub struct Socket {
    pub service: ServiceId,
    pub subscriptions: Vec<Subscription>,
    /// The numbers of the publishes, in the order of their coming.
    pub received: Vec<u64>,
    pub is_closed: bool,
}

#[derive(Clone, Debug)]
pub struct Subscription {
    pub channel: Channel,
    /// When its client was told of it. Never, if it was not.
    pub from: Instant,
    /// When its client asked to end it.
    pub until: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// It was refused, or was for another channel.
    StrayMessage(u64),
    DeliveredTwice(u64),
    /// The first had succeeded before the second began, and the socket got the second without it.
    SilentGap(u64, u64),
    /// The socket lacks it and is open. That may be so for a while, until its node finds out.
    LeftOpen(u64),
}

/// The first breach of the promise to this socket.
pub fn check(socket: &Socket, publishes: &BTreeMap<u64, Publish>) -> Option<Breach> {
    let subscriptions = |publish: &Publish| {
        let (is_own, channel) = (publish.service == socket.service, publish.channel.clone());
        socket.subscriptions.iter().filter(move |it| is_own && it.channel == channel)
    };
    let due = publishes.iter().filter_map(|(number, publish)| {
        let Published::SucceededAt(end) = publish.result else { return None };
        let is_due = subscriptions(publish).any(|it| it.from < publish.start && end < it.until);
        is_due.then_some((*number, end))
    });
    let mut owed = BTreeMap::from_iter(due);
    for (place, number) in socket.received.iter().enumerate() {
        let is_meant =
            |it: &&Publish| it.result != Published::Refused && subscriptions(it).count() > 0;
        let Some(publish) = publishes.get(number).filter(is_meant) else {
            return Some(Breach::StrayMessage(*number));
        };
        if socket.received[..place].contains(number) {
            return Some(Breach::DeliveredTwice(*number));
        }
        owed.remove(number);
        if let Some((earlier, _)) = owed.iter().find(|(_, end)| **end < publish.start) {
            return Some(Breach::SilentGap(*earlier, *number));
        }
    }
    owed.into_keys().next().filter(|_| !socket.is_closed).map(Breach::LeftOpen)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_gets_all_in_order_or_is_closed() {
        let (service, channel) =
            (ServiceId::from_host("s.t.d", "d").unwrap(), "a".parse().unwrap());
        let subscription = Subscription { channel, from: Instant(15), until: Instant::NEVER };
        let publish = |number: u64| Publish {
            service: service.clone(),
            channel: subscription.channel.clone(),
            start: Instant(10 * number),
            result: Published::SucceededAt(Instant(10 * number + 5)),
        };
        let publishes = (1..=3).map(|it| (it, publish(it))).collect();
        let judge = |received: &[u64], is_closed| {
            let (service, subscriptions) = (service.clone(), vec![subscription.clone()]);
            check(
                &Socket { service, subscriptions, received: received.into(), is_closed },
                &publishes,
            )
        };
        assert_eq!([judge(&[2, 3], false), judge(&[1, 2], true)], [None, None]);
        assert_eq!(judge(&[2], false), Some(Breach::LeftOpen(3)));
        assert_eq!(judge(&[3, 2], true), Some(Breach::SilentGap(2, 3)));
        assert_eq!(judge(&[2, 2], true), Some(Breach::DeliveredTwice(2)));
        assert_eq!(judge(&[4], true), Some(Breach::StrayMessage(4)));
    }
}
