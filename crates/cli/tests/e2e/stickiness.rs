//! Canaries that keep each user on one side.

use std::collections::BTreeSet;

use crate::harness::{Cluster, HELLO};

#[test]
fn a_header_keeps_its_side_on_every_node_and_through_a_rollout() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    cluster.manifest("hello", HELLO, "sticky_header = 'X-User'\nvariables.greeting = 'new'");
    cluster.change(&["deploy", "--canary", "30"]);
    let on_canary = |node| -> BTreeSet<u32> {
        let ask = |user: &u32| cluster.call(node, "hello", "/").header("x-user", &user.to_string());
        (0..60).filter(|user| ask(user).send().text() == "new\n").collect()
    };
    let first = on_canary(0);
    assert!((5..35).contains(&first.len()), "{first:?}");
    assert!(on_canary(1) == first && on_canary(2) == first);

    cluster.change(&["rollout", "70"]);
    let more = on_canary(1);
    assert!(more.is_superset(&first) && (first.len() + 1..60).contains(&more.len()), "{more:?}");

    cluster.manifest("hello", HELLO, "sticky_header = 'Torpor-Caller'");
    cluster.cli(&["deploy"]).fails(1, "sticky_header");
}
