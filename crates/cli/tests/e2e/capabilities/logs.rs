//! What guests print, read through any node.

use std::collections::BTreeSet;
use std::fs::{self, File};

use serde_json::{Value, json};

use super::{GUESTS, TRACE_ID, TRACEPARENT, deploy_both, order, result};
use crate::harness::process::{Owned, Signal, is_stopped, peak_kib, signal};
use crate::harness::{Cluster, wait_for, wait_until};

/// The first lines of a service's log, once there are `count`.
fn lines(cluster: &Cluster, service: &str, count: usize) -> Vec<Value> {
    wait_for("lines", || {
        let page = cluster.control(0, &format!("S/{service}/logs?limit=1000")).send().json(200);
        page["items"].as_array().filter(|items| items.len() >= count).cloned()
    })
}

#[test]
fn lines_are_tagged_bounded_and_stay_text() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "");
    for (service, _) in GUESTS {
        let print = order(&cluster, service, "print\none\n\x1b[2J\rtwo");
        print.header("traceparent", TRACEPARENT).send().text();
        result(&cluster, service, "complain\nthree\n");
        let got = lines(&cluster, service, 3);
        let tags = |it: &Value| json!([it["text"], it["stream"], it["generation"], it["trace_id"]]);
        let expected = json!([
            ["one", "stdout", 1, TRACE_ID],
            ["\x1b[2J\rtwo", "stdout", 1, TRACE_ID],
            ["three", "stderr", 1, null]
        ]);
        assert_eq!(Value::from_iter(got.iter().map(tags)), expected);
        let calls: Vec<_> = got.iter().map(|line| &line["activation"]).collect();
        assert!(calls[0] == calls[1] && calls[1] != calls[2]);
        assert!(cluster.cli(&["logs", service]).ok().contains("stdout: \\u{1b}[2J\\rtwo\n"));

        result(&cluster, service, &format!("print\n{}", "flood\n".repeat(100_000)));
        let got = lines(&cluster, service, 3 + 257);
        assert!(got.len() == 260 && got[259]["text"].as_str().unwrap().starts_with("dropped"));

        order(&cluster, service, "trap").send().problem(502, "guest_trapped");
        let last = || cluster.cli(&["logs", service, "-n", "9"]).ok();
        wait_until("the trap", || last().contains("as asked") && last().contains("guest_trapped"));
    }
    cluster.cli(&["logs", "mistyped"]).fails(1, "service_not_found");
}

#[test]
fn a_follower_sees_each_line_of_each_node_once_while_one_restarts() {
    let mut cluster = Cluster::start(3);
    deploy_both(&cluster, "");
    let output = File::create(cluster.path("followed")).unwrap();
    let mut follow = cluster.command(&["logs", "p2", "--follow", "--json"]);
    let _follower = Owned::spawn(follow.stdout(output));
    let followed = cluster.path("followed");
    let seen = || -> Vec<Value> {
        let text = fs::read_to_string(&followed).unwrap();
        text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    };
    let mut printed = Vec::new();
    for round in 0..2 {
        wait_until("a line from each node", || {
            let (text, node) = (format!("{round}: {}", printed.len()), printed.len() % 3);
            cluster.call(node, "p2", "/").post(format!("print\n{text}")).send().text();
            printed.push(text);
            wait_until("the line", || seen().len() >= printed.len());
            let ours = seen()
                .into_iter()
                .filter(|it| it["text"].to_string().contains(&format!("{round}:")));
            ours.map(|line| line["node"].to_string()).collect::<BTreeSet<_>>().len() == 3
        });
        cluster.kill(2);
        let page = cluster.control(0, "S/p2/logs").send().json(200);
        assert!(page["silent"].as_array().unwrap().contains(&json!("n3")), "{page}");
        cluster.restart(2);
        cluster.wait_ready(2);
    }
    assert_eq!(Value::from_iter(seen().iter().map(|line| line["text"].clone())), json!(printed));
}

#[test]
fn a_follower_that_falls_behind_is_shown_the_gap_once() {
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "logs", toml::toml! { disk = "0B" });
    cluster.power_cut();
    cluster.deploy("p2", GUESTS[0].1, "");
    let print = |cluster: &Cluster, text: &str| result(cluster, "p2", &format!("print\n{text}"));
    let page = |cluster: &Cluster, earlier: &Value| {
        let path = format!("S/p2/logs?limit=1000&after={}", earlier["next"].as_str().unwrap_or(""));
        cluster.control(0, &path).send().json(200)
    };
    let (path, mut follow) =
        (cluster.path("followed"), cluster.command(&["logs", "p2", "--follow"]));
    let output = File::create(&path).unwrap();
    let follower = Owned::spawn(follow.stderr(output.try_clone().unwrap()).stdout(output));
    let followed = || fs::read_to_string(&path).unwrap();
    print(&cluster, "before");
    wait_until("the first line", || followed().contains("stdout: before"));
    let first = page(&cluster, &json!({}));

    signal(follower.pid(), Signal::STOP);
    wait_until("the follower to stop", || is_stopped(follower.pid()));
    wait_until("lines to be dropped", || {
        print(&cluster, &("x".repeat(4000) + "\n").repeat(15));
        page(&cluster, &first)["gaps"] != json!([])
    });
    print(&cluster, "after");
    signal(follower.pid(), Signal::CONT);
    wait_until("the last line", || followed().contains("stdout: after"));
    assert_eq!(followed().matches("lines from n1 may be missing here: it dropped").count(), 1);

    let second = page(&cluster, &first);
    assert_eq!(second["gaps"], json!([{"node": "n1", "cause": "overflow"}]));
    assert_eq!(page(&cluster, &second)["gaps"], json!([]));
    assert_eq!(page(&cluster, &json!({}))["gaps"], json!([]));
    cluster.power_cut();
    let third = page(&cluster, &second);
    assert_eq!(third["gaps"], json!([{"node": "n1", "cause": "restart"}]));
    assert_eq!(page(&cluster, &third)["gaps"], json!([]));
}

#[test]
fn a_follower_is_told_once_of_nodes_that_went_before_it_had_a_line_of_theirs() {
    let mut cluster = Cluster::start(4);
    cluster.deploy("p2", GUESTS[0].1, "");
    let page = |cluster: &Cluster, earlier: &Value| {
        let path = format!("S/p2/logs?limit=1&after={}", earlier["next"].as_str().unwrap_or(""));
        let read = || cluster.control(0, &path).send().json(200);
        wait_for("all nodes to answer", || Some(read()).filter(|it| it["silent"] == json!([])))
    };
    let first = page(&cluster, &json!({}));
    cluster.kill(2);
    cluster.restart(2);
    cluster.wait_ready(2);
    cluster.cli(&["node", "remove", "n4"]).ok();
    let gaps = json!([{"node": "n3", "cause": "restart"}, {"node": "n4", "cause": "removed"}]);
    let second =
        wait_for("both gaps", || Some(page(&cluster, &first)).filter(|it| it["gaps"] == gaps));
    assert_eq!(page(&cluster, &second)["gaps"], json!([]));
}

#[test]
fn the_text_of_a_guests_error_goes_only_to_its_log_and_is_masked_there() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "");
    for (service, _) in GUESTS {
        crate::secrets::set_secret(&cluster, &[service, "key"], r#"hunter"2\hunter3"#).ok();
        let detail =
            order(&cluster, service, "fail key").key("k").send().problem(502, "guest_trapped");
        assert!(detail.ends_with("InternalError"), "{detail}");
        let log = Value::from(lines(&cluster, service, 2)).to_string();
        assert!(log.contains("cannot use [secret]") && !log.contains("hunter"), "{log}");
    }
}

#[test]
fn many_readers_of_large_pages_keep_a_node_within_its_memory() {
    let mut cluster = Cluster::start(3);
    cluster.configure(0, "memory", "512MiB");
    cluster.power_cut();
    cluster.deploy("p2", GUESTS[0].1, "");
    // JSON takes six bytes for each of these.
    let print = format!("print\n{}", ("\x01".repeat(8000) + "\n").repeat(4));
    wait_until("long lines on most nodes", || {
        for node in cluster.nodes().cycle().take(100) {
            cluster.call(node, "p2", "/").post(print.clone()).send();
        }
        lines(&cluster, "p2", 1).len() > 200
    });
    let read = || cluster.control(0, "S/p2/logs?limit=1000").once().map(|it| it.status);
    std::thread::scope(|scope| (0..50).for_each(|_| _ = scope.spawn(read)));
    let peak_mib = peak_kib(cluster.pid(0)) >> 10;
    assert!(peak_mib < 320, "the node's own process took {peak_mib} MiB");
}
