//! Guests' lines and records of calls outlast their nodes' restarts, within a bound that tenants share.

use std::fs;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};

use super::{GUESTS, result};
use crate::harness::process::{Signal, signal, wait_gone};
use crate::harness::{Cluster, wait_for, wait_until};
use crate::members::{invite, join};

fn unix_ms() -> u128 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis()
}

/// A time after all that has happened, and before all that will.
fn boundary() -> String {
    let time = unix_ms() + 1;
    wait_until("the time to pass", || unix_ms() > time);
    let time = UNIX_EPOCH + std::time::Duration::from_millis(time as u64);
    humantime::format_rfc3339_millis(time).to_string()
}

fn texts(cluster: &Cluster, arguments: &[&str]) -> Vec<String> {
    let printed = cluster.cli(&[&["logs", "p2", "--json"], arguments].concat()).ok();
    let text = |line| serde_json::from_str::<Value>(line).unwrap()["text"].as_str().unwrap().into();
    printed.lines().map(text).collect()
}

fn files_in(folder: &Path) -> Vec<Vec<u8>> {
    let entries =
        ["lines", "calls"].into_iter().flat_map(|it| fs::read_dir(folder.join(it)).unwrap());
    entries.filter_map(|it| fs::read(it.ok()?.path()).ok()).collect()
}

#[test]
fn lines_and_records_are_read_by_time_and_in_pages_after_all_nodes_restart() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("p2", GUESTS[0].1, "");
    let mut printed = Vec::new();
    let mut times = vec![boundary()];
    for round in 0..3 {
        for call in 0..6 {
            let lines = Vec::from_iter((0..200).map(|it| format!("{round}-{call}-{it}")));
            let print = format!("print\n{}", lines.join("\n"));
            cluster.call(call % 3, "p2", &format!("/{round}-{call}")).post(print).send().text();
            printed.extend(lines);
            wait_until("the lines", || texts(&cluster, &["-n", "1"]).last() == printed.last());
        }
        times.push(boundary());
    }
    for node in cluster.nodes() {
        signal(cluster.pid(node), Signal::TERM);
        wait_gone(&[cluster.pid(node)]);
        cluster.restart(node);
        cluster.wait_ready(node);
    }
    let is_whole = |it: &Value| it["silent"] == json!([]);
    let read = || cluster.control(0, "S/p2/logs?since_unix_ms=1").send().json(200);
    let page = wait_for("all nodes to answer", || Some(read()).filter(is_whole));
    assert_eq!((&page["gaps"], &page["more"]), (&json!([]), &json!(true)));
    assert_eq!(texts(&cluster, &["--since", "1h"]), printed);
    assert_eq!(texts(&cluster, &["--since", &times[1], "--until", &times[2]]), printed[1200..2400]);
    assert_eq!(texts(&cluster, &["--until", &times[1], "-n", "5"]), printed[1195..1200]);
    cluster.cli(&["logs", "p2", "--since", "1m", "--until", "1h"]).fails(1, "is before");
    cluster.cli(&["logs", "p2", "--since", "yesterday"]).fails(2, "such as 90m");

    let (mut paths, mut after) = (Vec::new(), Some(String::new()));
    while let Some(place) = after {
        let page =
            cluster.control(1, &format!("S/p2/requests?limit=4&after={place}")).send().json(200);
        paths.extend(page["items"].as_array().unwrap().iter().map(|it| it["path"].clone()));
        after = page["next"].as_str().map(String::from);
    }
    let all = (0..18).rev().map(|it| json!(format!("/{}-{}", it / 6, it % 6)));
    assert_eq!(paths, Vec::from_iter(all));
    let second = cluster.cli(&["requests", "p2", "--since", &times[1], "--until", &times[2]]).ok();
    assert_eq!((second.lines().count(), second.matches("POST /1-").count()), (7, 6), "{second}");
}

#[test]
fn a_crash_is_marked_as_a_gap_and_no_file_shows_a_line_or_a_path() {
    let mut cluster = Cluster::start(1);
    cluster.deploy("p2", GUESTS[0].1, "");
    cluster.call(0, "p2", "/hush-path").post("print\nhush-line").send().text();
    wait_until("the line", || texts(&cluster, &[]) == ["hush-line"]);
    assert!(cluster.cli(&["requests", "p2"]).ok().contains("/hush-path"));
    cluster.power_cut();
    result(&cluster, "p2", "print\nlater");
    wait_until("the line", || texts(&cluster, &[]) == ["hush-line", "later"]);

    let first = cluster.control(0, "S/p2/logs?since_unix_ms=1").send().json(200);
    let next = format!("S/p2/logs?since_unix_ms=1&after={}", first["next"].as_str().unwrap());
    let second = cluster.control(0, &next).send().json(200);
    let gaps = json!([{"node": "n1", "cause": "restart"}]);
    assert_eq!((&first["gaps"], &first["items"][0]["text"]), (&json!([]), &json!("hush-line")));
    assert_eq!((&second["gaps"], &second["items"][0]["text"]), (&gaps, &json!("later")));
    let records = cluster.control(0, "S/p2/requests").send().json(200);
    assert_eq!((&records["gaps"], &records["items"][1]["path"]), (&gaps, &json!("/hush-path")));

    let files = files_in(&cluster.file.nodes[0].data.join("logs"));
    assert!(files.len() == 2 && !files.iter().any(|it| it.windows(4).any(|it| it == b"hush")));
}

#[test]
fn a_folder_that_was_removed_or_cannot_be_used_shows_a_gap_and_later_lines() {
    let mut cluster = Cluster::start(1);
    cluster.deploy("p2", GUESTS[0].1, "");
    let folder = cluster.file.nodes[0].data.join("logs");
    for (text, is_blocked) in [("removed", false), ("blocked", true)] {
        result(&cluster, "p2", "print\nlost");
        wait_until("the line", || texts(&cluster, &["-n", "1"]) == ["lost"]);
        signal(cluster.pid(0), Signal::TERM);
        wait_gone(&[cluster.pid(0)]);
        fs::remove_dir_all(&folder).unwrap();
        if is_blocked {
            fs::write(&folder, "").unwrap();
        }
        cluster.restart(0);
        cluster.wait_ready(0);
        result(&cluster, "p2", &format!("print\n{text}"));
        wait_until("the line", || texts(&cluster, &[]) == [text]);
        let page = cluster.control(0, "S/p2/logs?since_unix_ms=1").send().json(200);
        assert_eq!(page["gaps"], json!([{"node": "n1", "cause": "restart"}]), "{text}");
    }
}

#[test]
fn a_node_that_has_joined_shows_a_gap_only_once_its_folder_is_made_again() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("p2", GUESTS[0].1, "");
    let gaps = |cluster: &Cluster| {
        ["logs", "requests"].map(|list| {
            let read =
                || cluster.control(0, &format!("S/p2/{list}?since_unix_ms=1")).send().json(200);
            wait_for("all nodes", || Some(read()).filter(|it| it["silent"] == json!([])))["gaps"]
                .take()
        })
    };
    let token = invite(&cluster, "n4", "127.0.0.2");
    wait_until("all members to know of it", || {
        cluster.nodes().all(|node| {
            cluster.control(node, "/v1/cluster").send().json(200).to_string().contains("n4")
        })
    });
    let joined = join(&mut cluster, "n4", &token);
    cluster.wait_ready(joined);
    assert_eq!(gaps(&cluster), [json!([]), json!([])]);

    cluster.kill(joined);
    fs::remove_dir_all(cluster.path("n4")).unwrap();
    cluster.cli(&["node", "join", "token"]).ok();
    cluster.restart(joined);
    cluster.wait_ready(joined);
    assert_eq!(gaps(&cluster)[0], json!([{"node": "n4", "cause": "restart"}]));
}

#[test]
fn a_flood_stays_within_the_bound_and_erases_only_its_own_lines() {
    const DISK_BYTES: usize = 4 << 20;
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "logs", toml::toml! { disk = "4MiB" });
    cluster.power_cut();
    for service in ["p2", "loud"] {
        cluster.deploy(service, GUESTS[0].1, "");
    }
    result(&cluster, "p2", "print\nyesterday");
    result(&cluster, "loud", "print\nfirst");
    let flood = format!("print\n{}", ("x".repeat(4000) + "\n").repeat(15));
    wait_until("the flood's first line to go", || {
        (0..20).for_each(|_| _ = result(&cluster, "loud", &flood));
        let page = cluster.control(0, "S/loud/logs?limit=1&since_unix_ms=1").send().json(200);
        page["items"][0]["text"].as_str().is_some_and(|it| it != "first")
            && page["gaps"] != json!([])
    });
    assert_eq!(texts(&cluster, &[]), ["yesterday"]);
    assert!(files_in(&cluster.file.nodes[0].data.join("logs")).concat().len() < DISK_BYTES);
}
