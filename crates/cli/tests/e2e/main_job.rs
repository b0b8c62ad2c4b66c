//! The main job: deploy, call any node, roll forward and back, and lose nothing in a power cut.

use torpor_model::Digest;
use torpor_packs::{Reader, Wait};

use crate::harness::process::{self, Signal};
use crate::harness::{Cluster, HELLO, HELLO_P3, repo};

fn main_job(nodes: usize) -> Cluster {
    let mut cluster = Cluster::start_with(nodes, &["--cores", "1", "--deploy", &repo(HELLO)]);
    cluster.assert_hello(0..nodes, 1, "Hello from Torpor!");

    assert_eq!(cluster.deploy("hello", HELLO_P3, "variables.greeting = 'two'"), 2);
    cluster.assert_hello(0..nodes, 2, "two");
    assert_eq!(cluster.change(&["rollback"]), 3);
    cluster.assert_hello(0..nodes, 3, "Hello from Torpor!");

    cluster.power_cut();
    cluster.assert_hello(0..nodes, 3, "Hello from Torpor!");
    assert_eq!(cluster.change(&["rollback", "--to", "2"]), 4);
    cluster.assert_hello(0..nodes, 4, "two");
    cluster
}

#[test]
fn on_one_node() {
    main_job(1);
}

#[test]
fn on_two_nodes() {
    main_job(2);
}

#[test]
fn on_three_nodes() {
    main_job(3);
}

#[test]
fn on_five_nodes_of_which_two_then_die() {
    let cluster = main_job(5);
    cluster.kill(0);
    cluster.kill(1);
    assert_eq!(cluster.deploy_hello("five"), 5);
    cluster.assert_hello(2..5, 5, "five");
}

#[test]
fn on_thirty_nodes_of_which_five_store_the_service() {
    let cluster = main_job(30);
    let digest = Digest::of(&std::fs::read(repo(HELLO)).unwrap());
    let find = |node| Reader::new(cluster.data(node).join("code")).find(digest, Wait::Yes);
    let stores = |node: &usize| find(*node).is_ok();
    // All thirty answered, so the other twenty-five forwarded their calls.
    assert_eq!(cluster.nodes().filter(stores).count(), 5);
    for node in cluster.nodes() {
        let status = cluster.control(node, "/v1/node").send().json(200);
        let replicas = status["replicas"].as_array().unwrap();
        assert_eq!(replicas.iter().filter(|replica| replica["group"] != 0).count(), 5);
    }
}

#[test]
fn a_node_frozen_through_a_rollout_never_answers_with_the_old_generation() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    for (node, generation) in cluster.nodes().zip(2..) {
        process::signal(cluster.pid(node), Signal::STOP);
        assert_eq!(cluster.deploy_hello("new"), generation);
        process::signal(cluster.pid(node), Signal::CONT);
        cluster.assert_hello(node..node + 1, generation, "new");
        cluster.wait_ready(node);
    }
}

#[test]
fn without_a_quorum_nothing_is_acknowledged() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("one");
    cluster.kill(1);
    cluster.kill(2);
    let delete = cluster.control(0, "S/hello").method("DELETE").key("delete");
    assert_eq!(delete.once().unwrap().status, 503);

    cluster.restart(1);
    assert_eq!(delete.send().json(200)["generation"], 2);
    cluster.call(0, "hello", "/").send().problem(404, "service_not_found");
}
