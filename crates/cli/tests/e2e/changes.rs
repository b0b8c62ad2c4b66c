//! Generations: history, guards, repeats, deletes, canaries and routes.

use std::collections::BTreeSet;
use std::fs;

use serde_json::json;

use crate::harness::{Answer, Ask, Cluster, HELLO, Link, Network, PROBE, repo, wait_until};

#[test]
fn history_and_status_show_every_change() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("one");
    cluster.cli(&["rollback"]).fails(1, "no earlier generation");
    cluster.deploy_hello("t\\wo");
    cluster.change(&["rollback", "hello"]);
    cluster.change(&["rollback", "--name", "hello"]);

    let history = cluster.cli(&["history", "--json"]).json();
    let causes =
        history.as_array().unwrap().iter().map(|it| json!([it["generation"], it["cause"]]));
    assert_eq!(
        causes.collect::<serde_json::Value>(),
        json!([[4, {"rollback_to": 2}], [3, {"rollback_to": 1}], [2, "deploy"], [1, "deploy"]])
    );
    assert!(cluster.cli(&["history"]).ok().contains("rollback to 2"));
    let status = cluster.cli(&["status"]).ok();
    assert!(status.contains("default/hello: generation 4") && status.contains(r#""t\\wo""#));
    assert_eq!(cluster.cli(&["list", "--json"]).json()[0]["generation"], 4);
    cluster.cli(&["rollback", "--to", "9"]).fails(1, "generation_not_found");

    let first = cluster.control(1, "S/hello/generations?limit=3").send().json(200);
    let rest = format!("S/hello/generations?after={}", first["next"].as_str().unwrap());
    assert_eq!(cluster.control(2, &rest).send().json(200)["items"], json!([history[3]]));
}

#[test]
fn a_guarded_change_happens_only_at_the_generation_that_it_names() {
    let cluster = Cluster::start(1);
    cluster.manifest("hello", HELLO, "");
    assert_eq!(cluster.change(&["deploy", "--if-generation", "0"]), 1);
    assert_eq!(cluster.change(&["deploy", "--if-generation", "1"]), 2);
    for verb in ["deploy", "rollback", "delete"] {
        cluster.cli(&[verb, "--if-generation", "1"]).fails(4, "is at generation 2, not 1");
    }
    cluster.assert_hello(0..1, 2, "Hello from Torpor!");
}

#[test]
fn a_repeated_change_is_made_once_through_any_node_and_across_a_restart() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("one");
    let rollback = |cluster: &Cluster, node, to: u64| {
        let ask = cluster.control(node, "S/hello/generations").key("k").header("if-match", "\"1\"");
        ask.post(json!({"rollback_to": to}).to_string()).send()
    };
    for node in cluster.nodes() {
        assert_eq!(rollback(&cluster, node, 1).json(201), json!({"generation": 2}));
    }
    cluster.deploy_hello("three");
    cluster.power_cut();
    assert_eq!(rollback(&cluster, 0, 1).json(201), json!({"generation": 2}));
    rollback(&cluster, 1, 2).problem(422, "key_reused");
    cluster.assert_hello(0..3, 3, "three");
}

#[test]
fn a_delete_takes_effect_everywhere_and_numbers_keep_rising() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("one");
    cluster.assert_hello(0..3, 1, "one");
    assert_eq!(cluster.change(&["delete"]), 2);
    for node in cluster.nodes() {
        cluster.call(node, "hello", "/").send().problem(404, "service_not_found");
    }
    assert_eq!(cluster.cli(&["list", "--json"]).json(), json!([]));
    for verb in ["status", "delete"] {
        cluster.cli(&[verb]).fails(1, "service_not_found");
    }

    assert_eq!(cluster.deploy_hello("three"), 3);
    assert_eq!(cluster.change(&["rollback"]), 4);
    cluster.assert_hello(0..3, 4, "one");
}

/// Cuts off a replica of `hello`, and sends `change`. As soon as `look` gets an answer that `shows` it,
/// that replica must not run the old generation any more.
fn assert_in_force_once_shown(
    change: impl Fn(&Cluster, usize) -> Ask,
    look: impl Fn(&Cluster, usize) -> Ask,
    shows: impl Fn(Answer) -> bool,
) {
    let mut cluster = Cluster::start(3);
    let network = Network::between(&mut cluster);
    // At most one of the two leads the shard at first.
    for (cut, entry) in [(0, 1), (1, 2)] {
        let old = cluster.deploy_hello("old");
        cluster.assert_hello(0..3, old, "old");
        network.set(&[cut], Link::Cut);
        std::thread::scope(|scope| {
            let change = change(&cluster, entry).key(&old.to_string());
            scope.spawn(move || change.send());
            // A call acknowledges nothing, and says when the change has been committed.
            wait_until("the change to be committed", || {
                let answer = cluster.call(entry, "hello", "/").send();
                answer.status == 404 || answer.generation() > old
            });
            wait_until("an answer to show it", || shows(look(&cluster, entry).send()));
            let answer = cluster.call(cut, "hello", "/").once().unwrap();
            assert_ne!(answer.outcome(), "success", "{answer:?}");
        });
        network.set(&[], Link::WHOLE);
        cluster.wait_ready(cut);
    }
}

fn delete(cluster: &Cluster, node: usize) -> Ask {
    cluster.control(node, "S/hello").method("DELETE")
}

#[test]
fn a_rejected_guard_names_no_generation_that_an_older_one_can_follow() {
    let rollback = |cluster: &Cluster, node| {
        cluster.control(node, "S/hello/generations").post(json!({"rollback_to": 1}).to_string())
    };
    let guarded = |cluster: &Cluster, node| rollback(cluster, node).header("if-match", "\"1\"");
    assert_in_force_once_shown(rollback, guarded, |answer| answer.status == 412);
}

#[test]
fn a_service_answers_no_more_once_a_second_delete_has_not_found_it() {
    assert_in_force_once_shown(delete, delete, |answer| answer.status == 404);
}

#[test]
fn a_service_answers_no_more_once_a_list_has_left_it_out() {
    let list = |cluster: &Cluster, node| cluster.control(node, "/v1/tenants/default/services");
    assert_in_force_once_shown(delete, list, |answer| answer.json(200)["items"] == json!([]));
}

#[test]
fn a_canary_shares_the_calls_until_it_is_dropped_or_promoted() {
    let cluster = Cluster::start(3);
    // A fair draw misses one side of an even split once in 2^59 tries.
    let greetings = || -> BTreeSet<String> {
        (0..60).map(|n| cluster.call(n % 3, "hello", "/").send().text().trim().into()).collect()
    };
    cluster.deploy_hello("old");
    cluster.cli(&["rollout", "50"]).fails(4, "no canary");
    cluster.manifest("hello", HELLO, "variables.greeting = 'new'");

    cluster.change(&["deploy", "--canary", "10"]);
    assert!(cluster.cli(&["status"]).ok().contains("canary, 10% of calls"));
    cluster.change(&["rollout", "hello", "50"]);
    assert_eq!(greetings(), ["new".into(), "old".into()].into());
    cluster.change(&["rollout", "0"]);
    assert_eq!(greetings(), ["old".into()].into());

    cluster.change(&["deploy", "--canary", "10"]);
    assert_eq!(cluster.change(&["rollout", "100"]), 6);
    assert_eq!(greetings(), ["new".into()].into());
}

#[test]
fn each_route_has_its_own_component_found_beside_the_manifest() {
    let cluster = Cluster::start(1);
    fs::create_dir(cluster.path("app")).unwrap();
    fs::copy(repo(HELLO), cluster.path("app/site.wasm")).unwrap();
    fs::copy(repo(PROBE), cluster.path("app/probe.wasm")).unwrap();
    let manifest = "\u{feff}name = 'App'\r\n\
        [[routes]]\r\nroute = '/...'\r\nsource = 'site.wasm'\r\n\
        [[routes]]\r\nroute = '/echo/...'\r\nsource = 'probe.wasm'\r\n";
    fs::write(cluster.path("app/torpor.toml"), manifest).unwrap();

    assert_eq!(cluster.change(&["deploy", "app"]), 1);
    assert_eq!(cluster.change(&["deploy", "-f", "app/torpor.toml"]), 2);
    for (path, start) in
        [("/", "Hello"), ("/echoes", "Hello"), ("/echo", "GET"), ("/echo/x", "GET")]
    {
        assert!(cluster.call(0, "app", path).send().text().starts_with(start), "{path}");
    }
}

#[test]
fn a_history_of_large_generations_comes_in_short_pages() {
    let cluster = Cluster::start(1);
    let variables = |count: usize| -> String {
        let lines = (0..count).map(|index| format!("v{index} = '{}'\n", "x".repeat(200)));
        format!("[variables]\n{}", lines.collect::<String>())
    };
    cluster.manifest("hello", HELLO, &variables(257));
    cluster.cli(&["deploy"]).fails(1, "up to 256 variables, not 257");
    cluster.deploy("hello", HELLO, &variables(256));
    for _ in 1..30 {
        cluster.change(&["rollback", "--to", "1"]);
    }
    let page = cluster.control(0, "S/hello/generations").send().json(200);
    assert!(page["items"].as_array().unwrap().len() < 15 && page["next"].is_string());
    assert_eq!(cluster.cli(&["history", "--json"]).json().as_array().unwrap().len(), 30);
}
