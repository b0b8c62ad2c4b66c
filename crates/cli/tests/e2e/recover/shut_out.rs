//! The nodes that a recovery leaves out.

use super::*;
use crate::harness::files_under;

/// The last node misses a deploy, and the cluster is recovered from it alone.
fn recovered_from_last() -> Cluster {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    leave_last_behind(&cluster, || assert_eq!(cluster.deploy_hello("lost"), 2));
    start_again(&mut cluster, 2);
    recover(&cluster, &[]);
    cluster
}

/// The node has never served since its start, as its very first answer shows.
fn assert_refuses(cluster: &Cluster, node: usize) {
    let answer = wait_for("an answer", || cluster.call(node, "hello", "/").once().ok());
    assert!(answer.problem(503, "route_unavailable").contains("shut"), "{answer:?}");
    wait_shut_out(cluster, node);
    let rollback = cluster.control(node, "S/hello/generations").post(r#"{"rollback_to": 1}"#);
    rollback.once().unwrap().problem(503, "shard_unavailable");
}

/// `node remove` has taken the node out of the cluster file, so this does without that.
fn recover_at(cluster: &Cluster, node: usize) -> Value {
    let mut file = cluster.file.clone();
    file.nodes = vec![file.nodes.remove(node)];
    fs::write(cluster.path(".torpor/one.json"), serde_json::to_vec(&file).unwrap()).unwrap();
    recover(cluster, &["--cluster", ".torpor/one.json"])
}

fn old_majority_comes_back(rotates: bool) {
    let mut cluster = recovered_from_last();
    for name in ["n1", "n2"] {
        cluster.cli(&["node", "remove", name]).ok();
    }
    if rotates {
        cluster.cli(&["cluster", "rotate", "certificates"]).ok();
    }
    let later = cluster.deploy_hello("later");
    (0..2).for_each(|old| cluster.restart(old));
    (0..2).for_each(|old| assert_refuses(&cluster, old));
    cluster.assert_hello(2..3, later, "later");

    // They need not be told again.
    cluster.nodes().for_each(|node| cluster.kill(node));
    (0..2).for_each(|old| cluster.restart(old));
    (0..2).for_each(|old| assert_refuses(&cluster, old));

    let plan = recover_at(&cluster, 0);
    assert_eq!((&plan["shut_out"], sources(&plan).len()), (&true.into(), 0));
    (0..2).for_each(|node| cluster.wait_ready(node));
    cluster.assert_hello(0..2, 2, "lost");
    cluster.restart(2);
    assert_refuses(&cluster, 2);
    cluster.assert_hello(0..2, 2, "lost");
}

#[test]
fn an_old_majority_never_serves_again_unless_it_is_recovered_from() {
    old_majority_comes_back(false);
}

#[test]
fn nor_after_the_certificates_were_rotated() {
    old_majority_comes_back(true);
}

#[test]
fn a_quorum_that_serves_beside_a_recovery_stops_and_loses_nothing() {
    let mut cluster = Cluster::start(3);
    let network = Network::between(&mut cluster);
    cluster.deploy_hello("old");
    wait_caught_up(&cluster);
    network.set(&[2], Link::Cut);
    wait_until("the cut to show", || cluster.control(2, "/readyz").once().unwrap().status == 503);
    wait_until("the cut-off node to hear nobody", || {
        cluster.control(2, "/v1/cluster/recover").post("{}").once().unwrap().status == 200
    });
    recover_at(&cluster, 2);
    let control = cluster.file.nodes[0].control.clone();
    cluster.manifest("hello", crate::harness::HELLO, "variables.greeting = 'paid'");
    assert_eq!(cluster.change(&["deploy", "--server", &control]), 2);

    network.set(&[2], Link::WHOLE);
    (0..2).for_each(|node| wait_shut_out(&cluster, node));
    (0..2).for_each(|node| assert_refuses(&cluster, node));
    cluster.assert_hello(2..3, 1, "old");
    cluster.cli(&["cluster", "recover", "--server", &control]).fails(4, "n3 is running");

    cluster.kill(2);
    assert_eq!(sources(&recover(&cluster, &["--server", &control])).len(), 0);
    (0..2).for_each(|node| cluster.wait_ready(node));
    cluster.assert_hello(0..2, 2, "paid");
    wait_removed(&cluster, &["n3"]);
}

#[test]
fn a_node_that_is_recovered_only_to_read_it_does_not_shut_the_cluster_out() {
    let mut cluster = recovered_from_last();
    let later = cluster.deploy_hello("later");
    let [copy, member] = [1, 2].map(|node| cluster.file.nodes[node].control.clone());
    let to_read = |cluster: &Cluster, server: &str| {
        cluster.cli(&["cluster", "recover", "--to-read", "--server", server])
    };
    start_again(&mut cluster, 1);
    wait_shut_out(&cluster, 1);
    to_read(&cluster, &member).fails(4, "is not shut out");
    to_read(&cluster, &copy).fails(4, "`drill = true`");
    cluster.kill(1);
    let path = cluster.path(".torpor/n2.toml");
    let config = torpor_server::NodeConfig::load(&path).unwrap();
    let mark = config.data.join("reading-copy");
    torpor_server::NodeConfig { drill: true, ..config }.save(&path).unwrap();
    start_again(&mut cluster, 1);
    let mistyped = ["cluster", "recover", "--to-read", "--server", &copy, "--confirm", "wrong"];
    cluster.cli(&mistyped).fails(4, "not the code of the plan");
    assert!(!mark.exists());
    recover(&cluster, &["--to-read", "--server", &copy]);
    assert!(mark.exists());

    // A node asks all others for their notices before it serves.
    for node in [1, 2, 1] {
        cluster.kill(node);
        cluster.restart(node);
        cluster.wait_ready(node);
        cluster.assert_hello(2..3, later, "later");
    }
    cluster.assert_hello(1..2, 2, "lost");

    // Whichever answers first, a command that knows both turns to the cluster.
    let both = format!("{copy},{member}");
    for _ in 0..5 {
        cluster.cli(&["cluster", "backup", "saved", "--server", &both]).ok();
    }
    cluster.cli(&["cluster", "backup", "saved", "--server", &member]).ok();
    cluster.cli(&["cluster", "backup", "saved", "--server", &copy]).fails(1, "another cluster");
}

#[test]
fn of_two_sides_that_have_removed_each_other_the_earlier_stops() {
    let mut cluster = recovered_from_last();
    wait_removed(&cluster, &["n1", "n2"]);
    cluster.kill(2);
    start_again(&mut cluster, 1);
    recover(&cluster, &[]);
    wait_removed(&cluster, &["n1", "n3"]);
    cluster.restart(2);
    assert_refuses(&cluster, 2);
    cluster.assert_hello(1..2, 2, "lost");
}

#[test]
fn a_machine_whose_removal_no_survivor_knew_of_gets_no_new_data() {
    const LATER: &str = "written after the removal";
    let mut cluster = Cluster::start(5);
    let (removed, survivor) = (3, 4);
    cluster.deploy_hello("old");
    wait_until("the survivor to have the deploy", || {
        cluster.call(survivor, "hello", "/").send().status == 200
    });
    [removed, survivor].into_iter().for_each(|node| cluster.kill(node));
    cluster.cli(&["node", "remove", "n4"]).ok();
    (0..3).for_each(|node| cluster.kill(node));
    [survivor, removed].into_iter().for_each(|node| start_again(&mut cluster, node));
    let plan = wait_for("both to take part", || {
        let plan: Value =
            serde_json::from_str(&cluster.cli(&["cluster", "recover", "--json"]).stdout).ok()?;
        (plan["answered"] == serde_json::json!(["n4", "n5"])).then_some(plan)
    });
    let confirm = ["cluster", "recover", "--confirm", plan["code"].as_str().unwrap()];
    cluster.cli(&confirm).fails(4, "n4 takes part, and is not in the cluster file");
    cluster.kill(removed);
    recover(&cluster, &[]);
    cluster.deploy_hello(LATER);

    cluster.restart(removed);
    assert_refuses(&cluster, removed);
    wait_removed(&cluster, &["n4"]);
    // Nor with an empty disk, which has forgotten the notice.
    cluster.kill(removed);
    let has_it = |node| {
        let mut files = files_under(cluster.data(node)).into_iter().map(|it| fs::read(it).unwrap());
        files.any(|bytes| String::from_utf8_lossy(&bytes).contains(LATER))
    };
    assert_eq!([removed, survivor].map(has_it), [false, true]);
    fs::remove_dir_all(cluster.data(removed)).unwrap();
    fs::remove_file(cluster.path(".torpor/n4.credentials/notices-1.json")).unwrap();
    cluster.restart(removed);
    assert_refuses(&cluster, removed);
}

#[test]
fn a_member_that_loses_its_disk_after_a_recovery_and_a_rotation_is_filled_again() {
    let mut cluster = recovered_from_last();
    wait_removed(&cluster, &["n1", "n2"]);
    cluster.cli(&["cluster", "rotate", "certificates"]).ok();
    let token = invite(&cluster, "n4", "127.0.0.2");
    let joined = join(&mut cluster, "n4", &token);
    wait_replicas(&cluster, 2);
    for node in [2, joined] {
        [2, joined].into_iter().for_each(|node| cluster.wait_ready(node));
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node)).unwrap();
        cluster.restart(node);
        cluster.wait_ready(node);
        cluster.assert_hello(node..node + 1, 1, "old");
    }
}

/// The last member has joined after a rotation, and the old majority trusts only an earlier one's authority.
#[test]
fn a_member_that_can_check_no_notice_still_shows_them_when_all_survivors_are_gone() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    cluster.cli(&["cluster", "rotate", "certificates"]).ok();
    leave_last_behind(&cluster, || {});
    start_again(&mut cluster, 2);
    recover(&cluster, &[]);
    for name in ["n1", "n2"] {
        cluster.cli(&["node", "remove", name]).ok();
    }
    cluster.cli(&["cluster", "rotate", "certificates"]).ok();
    let token = invite(&cluster, "n4", "127.0.0.2");
    let joined = join(&mut cluster, "n4", &token);
    wait_replicas(&cluster, 2);
    cluster.wait_ready(joined);
    cluster.kill(2);
    recover(&cluster, &[]);

    (0..3).for_each(|old| cluster.restart(old));
    (0..3).for_each(|old| wait_shut_out(&cluster, old));
    cluster.assert_hello(joined..joined + 1, 1, "old");
}

#[test]
fn up_names_the_nodes_that_are_shut_out_and_serves_from_the_others() {
    let mut cluster = recovered_from_last();
    cluster.down();
    cluster.up(&[]);
    let said = cluster.up_output();
    assert!(
        ["n1", "n2"].iter().all(|it| said.contains(&format!("{it}: a recovery has shut it out")))
    );
    assert_eq!(cluster.file.nodes[0].name, "n3");
    cluster.assert_hello(0..1, 1, "old");
    (1..3).for_each(|old| assert_refuses(&cluster, old));
    assert!(cluster.cli(&["cluster", "recover"]).ok().contains("nothing to recover"));
    let later = cluster.deploy_hello("later");
    cluster.assert_hello(0..1, later, "later");
}
