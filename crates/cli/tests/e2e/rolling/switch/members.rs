//! Members that a switch could leave apart, or on the wrong release.

use std::fs;

use serde_json::Value;

use super::{BACK, UPGRADE, install, install_next, running, wait_linked, wait_running};
use crate::harness::{Cluster, wait_until};
use crate::members::{invite, join};

/// Its node starts a file that the test can replace.
fn with_own_program() -> (Cluster, Value) {
    let mut cluster = Cluster::start(1);
    let program = install(&cluster, "torpor", 1, 0);
    cluster.file.nodes[0].command[0] = cluster.path("torpor").display().to_string();
    cluster.power_cut();
    (cluster, program)
}

fn log(cluster: &Cluster, node: usize) -> String {
    fs::read_to_string(cluster.path(&format!("restarted-{node}.log"))).unwrap()
}

fn lose_data(cluster: &Cluster, node: usize) {
    cluster.kill(node);
    fs::remove_dir_all(cluster.data(node)).unwrap();
    fs::create_dir(cluster.data(node)).unwrap();
}

#[test]
fn a_founder_that_has_forgotten_all_members_is_told_of_the_switch() {
    let mut cluster = Cluster::start(1);
    for (name, host) in [("n2", "127.0.0.2"), ("n3", "127.0.0.3")] {
        let token = invite(&cluster, name, host);
        let node = join(&mut cluster, name, &token);
        cluster.wait_ready(node);
    }
    wait_until("all groups to have three replicas", || {
        let status = cluster.control(0, "/v1/cluster").send().json(200);
        let members = status["members"].as_array().unwrap();
        members.iter().all(|it| it["groups"] == members[0]["groups"])
    });
    let (next, path) = (install(&cluster, "torpor.next", 9, 1), cluster.path("torpor.next"));
    cluster.nodes().for_each(|it| cluster.configure(it, "next_program", path.to_str().unwrap()));
    wait_linked(&cluster);
    cluster.cli(UPGRADE).ok();
    lose_data(&cluster, 0);
    cluster.restart(0);
    wait_running(&cluster, &[0], &next);
}

#[test]
fn a_second_switch_waits_until_the_first_is_installed() {
    let (mut cluster, _) = with_own_program();
    install(&cluster, "torpor.next", 2, 1);
    cluster.cli(UPGRADE).ok();
    assert!(cluster.cli(UPGRADE).ok().contains("already"));
    let third = install(&cluster, "torpor.next", 3, 2);
    cluster.cli(UPGRADE).fails(3, "a restart would run 1.");
    install(&cluster, "torpor", 2, 1);
    cluster.cli(UPGRADE).ok();

    // As on a machine that is restored from an old image.
    install(&cluster, "torpor", 1, 0);
    cluster.power_cut();
    assert_eq!(running(&cluster, 0), Some(third));
}

#[test]
fn a_node_can_go_back_by_itself_once_the_switch_has_been_installed() {
    let (mut cluster, old) = with_own_program();
    let next = install(&cluster, "torpor.next", 2, 0);
    for _ in 0..2 {
        cluster.cli(UPGRADE).ok();
        cluster.cli(&["cluster", "upgrade", "--confirm"]).ok();
        cluster.power_cut();
        assert_eq!(running(&cluster, 0).as_ref(), Some(&next));

        let ends = log(&cluster, 0).matches("SwitchInstalled").count();
        install(&cluster, "torpor", 2, 0);
        wait_until("the end", || log(&cluster, 0).matches("SwitchInstalled").count() > ends);
        install(&cluster, "torpor", 1, 0);
        cluster.power_cut();
        assert!(cluster.cli(&["cluster", "upgrade", "--prepare"]).ok().contains("can switch"));
        assert_eq!(running(&cluster, 0).as_ref(), Some(&old));
    }
}

#[test]
fn a_dead_member_holds_up_a_switch_but_not_the_way_back() {
    let mut cluster = Cluster::start(3);
    let [_, next] = install_next(&cluster);
    cluster.nodes().for_each(|node| cluster.configure(node, "replace_after", "15s"));
    wait_linked(&cluster);
    cluster.cli(UPGRADE).ok();

    // It gets its program late.
    cluster.kill(2);
    cluster.configure(2, "next_program", "../late");
    cluster.restart(2);
    wait_until("n3 to miss its program", || log(&cluster, 2).contains("UpgradeFailed"));
    fs::hard_link(cluster.path("torpor.next"), cluster.path("late")).unwrap();
    wait_running(&cluster, &[2], &next);

    cluster.kill(2);
    for node in 0..2 {
        wait_until("n3 to be given up", || {
            let status = cluster.control(node, "/v1/cluster").send().json(200);
            status["members"][2]["membership"] == "dead"
        });
    }
    assert!(cluster.cli(BACK).ok().contains("n3 did not answer"));
    cluster.cli(UPGRADE).fails(4, "start n3 or remove it");
}

#[test]
fn a_cluster_that_went_back_by_hand_waits_for_the_next_order() {
    let (mut cluster, old) = with_own_program();
    install(&cluster, "torpor.next", 2, 1);
    cluster.cli(UPGRADE).ok();
    fs::rename(cluster.path("torpor.next"), cluster.path("aside")).unwrap();
    cluster.power_cut();
    wait_until("it to miss the program", || log(&cluster, 0).contains("UpgradeFailed"));
    fs::rename(cluster.path("aside"), cluster.path("torpor.next")).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert_eq!(running(&cluster, 0), Some(old));
}

#[test]
fn the_check_reads_the_files_that_the_next_program_would() {
    let cluster = Cluster::start(1);
    super::install_next(&cluster);
    let (folder, ca) =
        (cluster.path(".torpor/n1.credentials/certificates"), cluster.path("ca.pem"));
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join("a.test.pem"), "none").unwrap();
    cluster.cli(super::UPGRADE).fails(3, "a.test.pem");
    cluster.configure(
        0,
        "outbound",
        toml::Table::from_iter([("ca_file".into(), ca.to_str().unwrap().into())]),
    );
    cluster.cli(super::UPGRADE).fails(3, "cannot use outbound.ca_file");
}

#[test]
fn the_check_tries_the_addresses_that_were_edited() {
    let (cluster, taken) = (Cluster::start(1), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [_, next] = install_next(&cluster);
    let node = &cluster.file.nodes[0];
    let file: toml::Table =
        fs::read_to_string(node.command.last().unwrap()).unwrap().parse().unwrap();
    let taken = taken.local_addr().unwrap().to_string();
    // The node's own listener is in the way of the second, and serves another setting for the third.
    let wider = node.calls.replace("127.0.0.1", "0.0.0.0");
    for (setting, address) in [
        ("calls_listen", &taken),
        ("calls_listen", &wider),
        ("control_listen", &node.calls),
        ("control_listen", &taken),
        ("peer_listen", &taken),
    ] {
        cluster.configure(0, setting, address.as_str());
        cluster.cli(UPGRADE).fails(3, &format!("cannot listen on {address} ({setting})"));
        cluster.configure(0, setting, file[setting].clone());
    }
    let free = node.calls.replace("127.0.0.1", "127.0.77.1");
    cluster.configure(0, "calls_listen", free.as_str());
    cluster.cli(UPGRADE).ok();
    assert_eq!(running(&cluster, 0), Some(next));
    std::net::TcpStream::connect(free).unwrap();
}

#[test]
fn an_order_that_could_not_be_kept_is_kept_once_the_disk_allows() {
    let mut cluster = Cluster::start(1);
    let [_, next] = install_next(&cluster);
    cluster.cli(UPGRADE).ok();
    // As on a full disk, no file can be put there.
    let order = cluster.data(0).join("upgrade.json");
    fs::remove_file(&order).and_then(|()| fs::create_dir(&order)).unwrap();
    cluster.control(0, "/v1/cluster/upgrade").post(r#"{"step":"confirm"}"#).send().json(200);
    let log = cluster.path(".torpor/n1.log");
    wait_until("it to fail", || fs::read_to_string(&log).unwrap().contains("UpgradeFailed"));
    fs::remove_dir(&order).unwrap();
    wait_until("the order to be kept", || order.is_file());
    let kept: Value = serde_json::from_slice(&fs::read(order).unwrap()).unwrap();
    assert_eq!(kept["store_format"], next["store_format"]);
    cluster.power_cut();
    wait_running(&cluster, &[0], &next);
}
