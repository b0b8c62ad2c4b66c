//! Subscribers beside nodes that die and freeze, and calls beside many that hang up.

use std::collections::BTreeMap;
use std::net::Shutdown;

use torpor_check::channels::{self, Publish, Published, Socket, Subscription};
use torpor_model::{Instant, ServiceId};

use super::{HOST, open, open_with, publish, serving};
use crate::harness::process::{Signal, signal};
use crate::harness::{expect_refusals, raw, wait_until};

#[test]
fn quiet_and_busy_sockets_outlast_the_death_of_each_other_node() {
    let mut cluster = serving(3);
    expect_refusals();
    for dead in cluster.nodes() {
        let (entry, other) = ((dead + 1) % 3, (dead + 2) % 3);
        let mut quiet = open(&cluster, entry, "/ws/quiet");
        let mut busy = open(&cluster, other, "/ws/busy");
        publish(&cluster, entry, "busy", "before");
        cluster.kill(dead);
        assert_eq!(quiet.ask("hi"), "hi");
        wait_until("a leader", || cluster.control(entry, "S/chat").send().status == 200);
        publish(&cluster, entry, "busy", "after");
        publish(&cluster, other, "quiet", "first");
        assert_eq!(
            [busy.next(), busy.next(), quiet.next()].map(Result::unwrap),
            ["before", "after", "first"]
        );
        cluster.restart(dead);
        cluster.wait_ready(dead);
    }
}

#[test]
fn a_socket_on_a_frozen_node_gets_every_publish_that_succeeded_or_is_closed() {
    let cluster = serving(3);
    expect_refusals();
    let (service, channel) =
        (ServiceId::from_host(HOST, "localhost").unwrap(), "a".parse().unwrap());
    let subscription = Subscription { channel, from: Instant(0), until: Instant::NEVER };
    for frozen in cluster.nodes() {
        let clients = Vec::from_iter(cluster.nodes().map(|node| open(&cluster, node, "/ws/a")));
        let mut publishes = BTreeMap::new();
        let mut publish_until = |successes: usize| {
            wait_until("publishes", || {
                let number = publishes.len() as u64 + 1;
                let ask = cluster.control((frozen + 1) % 3, "S/chat/channels/a");
                let result = match ask.post(number.to_string()).once().unwrap().status {
                    200 => Published::SucceededAt(Instant(2 * number + 1)),
                    _ => Published::Unknown,
                };
                let (service, channel) = (service.clone(), subscription.channel.clone());
                publishes.insert(
                    number,
                    Publish { service, channel, start: Instant(2 * number), result },
                );
                publishes.values().filter(|it| it.result != Published::Unknown).count() == successes
            });
        };
        publish_until(3);
        signal(cluster.pid(frozen), Signal::STOP);
        publish_until(8);
        signal(cluster.pid(frozen), Signal::CONT);
        publish_until(12);
        let last = publishes.len() as u64;
        for (node, mut client) in clients.into_iter().enumerate() {
            let (service, subscriptions) = (service.clone(), vec![subscription.clone()]);
            let mut socket = Socket { service, subscriptions, received: vec![], is_closed: false };
            while !socket.is_closed && socket.received.last() != Some(&last) {
                match client.next() {
                    Ok(text) => socket.received.push(text.parse().unwrap()),
                    Err(code) => socket.is_closed = code == 1013,
                }
            }
            assert_eq!(channels::check(&socket, &publishes), None, "{socket:?}");
            assert!(socket.is_closed || node != frozen, "{socket:?}");
        }
    }
}

#[test]
fn another_tenant_does_not_wait_behind_sockets_that_hang_up_at_once() {
    const CROWD: usize = 1000;
    crate::harness::process::allow_many_files();
    let cluster = serving(1);
    cluster.cli(&["tenant", "create", "second"]).ok();
    cluster.change(&["deploy", "--tenant", "second"]);
    expect_refusals();
    let address = &cluster.file.nodes[0].calls;
    let mut bystander = open_with(|| raw::connect(address), "chat.second.localhost", "/ws/");
    let crowd = Vec::from_iter((0..CROWD).map(|_| open(&cluster, 0, "/ws/").0.into_inner()));
    signal(cluster.pid(0), Signal::STOP);
    for socket in &crowd {
        socket.shutdown(Shutdown::Write).and(socket.set_nonblocking(true)).unwrap();
    }
    bystander.send("hi");
    signal(cluster.pid(0), Signal::CONT);
    assert_eq!(bystander.next().unwrap(), "hi");
    let served = crowd.iter().filter(|it| it.peek(&mut [0]).is_ok()).count();
    assert!(served < CROWD / 10, "{served}");
}
