//! A node is ready once it has its uploads, and no sooner.

use std::fs;
use std::process::Command;

use super::{component, copies};
use crate::harness::{Cluster, HELLO, HELLO_P3, wait_until};

#[test]
fn a_node_whose_code_folder_was_put_back_has_every_upload_when_it_is_ready() {
    let mut cluster = Cluster::start(2);
    cluster.deploy_hello("old");
    let (code, old) = (cluster.data(1).join("code"), cluster.path("old-code"));
    let checkpoint = || fs::read(code.join("checkpoint")).unwrap();
    let before = checkpoint();
    cluster.deploy("probe", crate::harness::PROBE, "");
    wait_until("the folder to call itself complete", || checkpoint() != before);
    cluster.kill(1);
    assert!(Command::new("cp").arg("-a").args([&code, &old]).status().unwrap().success());
    cluster.restart(1);
    cluster.wait_ready(1);
    cluster.deploy("later", HELLO_P3, "");
    // Entries that a start applies again would show what is missing.
    cluster.deploy_hello("new");

    cluster.kill(1);
    fs::remove_dir_all(&code).unwrap();
    fs::rename(old, code).unwrap();
    cluster.restart(1);
    cluster.wait_ready(1);
    assert_eq!(copies(&cluster, component(HELLO_P3).0), 2);
}

#[test]
fn nodes_that_have_all_lost_an_upload_become_ready_and_name_it() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("lost");
    cluster.nodes().for_each(|node| cluster.kill(node));
    for node in cluster.nodes() {
        fs::remove_dir_all(cluster.data(node).join("code")).unwrap();
    }
    cluster.nodes().for_each(|node| cluster.restart(node));
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
    let lost = component(HELLO).0.to_string();
    wait_until("the status to name it", || {
        cluster.control(0, "/v1/cluster").send().json(200).to_string().contains(&lost)
    });
}
