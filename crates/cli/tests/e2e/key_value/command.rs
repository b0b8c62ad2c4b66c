//! `torpor kv`, and the API behind it.

use std::fs::{self, File};
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;

use super::{CAPABLE, STORES, guest};
use crate::harness::{Cluster, Ran, process, run, wait_for};

pub(super) fn with_input(cluster: &Cluster, arguments: &[&str], input: impl AsRef<[u8]>) -> Ran {
    fs::write(cluster.path("input"), input).unwrap();
    run(cluster.command(arguments).stdin(File::open(cluster.path("input")).unwrap()))
}

#[test]
fn an_owner_sees_what_the_guest_sees_and_can_copy_it_to_another_service() {
    let cluster = Cluster::start(3);
    for service in ["a", "b"] {
        cluster.deploy(service, CAPABLE, STORES);
    }
    guest(&cluster, 0, "a", "kv other set k\nhello");
    assert_eq!(cluster.cli(&["kv", "get", "a", "k", "--store", "other"]).ok(), "hello");
    cluster.cli(&["kv", "put", "a", "k", "--value", "-5"]).ok();
    assert_eq!(guest(&cluster, 1, "a", "kv default increment k 1"), "-4");
    cluster.cli(&["kv", "delete", "k", "--name", "a"]).ok();
    cluster.cli(&["kv", "get", "a", "k"]).fails(1, "no such key");

    let line = |key: &str, value: &str| format!("{}\n", json!({"key": key, "value": value}));
    let odd_keys = ["", "..", "a/b?c=%41 é"];
    let seed = odd_keys.map(|key| line(key, key)).concat()
        + "{\"key\":\"bytes\",\"value_base64\":\"/wA=\"}\n"
        + &String::from_iter((0..4).map(|it| line(&format!("large{it}"), &"\0".repeat(400_000))))
        + &String::from_iter((0..1100).map(|it| line(&format!("small{it:04}"), "")));
    assert_eq!(with_input(&cluster, &["kv", "import", "b"], &seed).ok(), "set 1108 keys\n");
    with_input(&cluster, &["kv", "put", "b", "bytes"], [0xff, 0]).ok();
    assert!(cluster.cli(&["kv", "export", "b"]).ok() == seed);
    assert_eq!(cluster.cli(&["kv", "list", "b"]).ok().lines().count(), 1108);
    for key in odd_keys {
        assert_eq!(cluster.cli(&["kv", "get", "b", key]).ok(), key);
    }
    let bytes = cluster.cli(&["kv", "get", "b", "bytes", "--json"]).json();
    assert_eq!(bytes, json!({"key": "bytes", "value_base64": "/wA="}));
    assert_eq!(cluster.cli(&["kv", "list", "a", "--json"]).json(), json!([]));
}

#[test]
fn a_write_that_is_invalid_ungranted_or_over_the_quota_changes_nothing() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", CAPABLE, STORES);
    let long_key = json!({"key": "k".repeat(513), "value": ""}).to_string();
    for (line, cause) in [
        (r#"{"key": "b"}"#, "needs either"),
        (r#"{"key": "b", "value_base64": "!"}"#, "not Base64"),
        (r#"{"key": "b", "value": 1}"#, "line 2"),
        (&long_key, "over 512 bytes"),
    ] {
        let seed = format!("{{\"key\": \"a\", \"value\": \"\"}}\n{line}");
        with_input(&cluster, &["kv", "import", "a"], seed).fails(1, cause);
    }
    cluster.cli(&["kv", "put", "a", "k", "--value=", "--store=third"]).fails(1, "key_value_stores");
    cluster.cli(&["kv", "put", "b", "k", "--value="]).fails(1, "service_not_found");

    let put = |key: &str, bytes: usize| {
        let path = format!("/v1/tenants/default/services/a/stores/default/keys/{key}");
        cluster.control(0, &path).post(vec![0; bytes]).method("PUT")
    };
    put("%FF", 1).send().problem(400, "invalid_request");
    put("k", 512 << 10).send().problem(413, "body_too_large");
    let quota = cluster.control(0, "/v1/tenants/default").post(r#"{"key_value_bytes": 1000}"#);
    assert!(quota.method("PUT").send().status < 300);
    let refusal =
        wait_for("a verdict", || put("k", 1000).once().ok().filter(|it| it.status != 503));
    refusal.problem(429, "quota_exceeded");
    assert_eq!(guest(&cluster, 0, "a", "kv default keys"), "");
    assert_eq!(put("k", 900).send().status, 200);
    cluster.cli(&["tenant", "suspend", "default"]).ok();
    put("k", 1).send().problem(403, "tenant_suspended");
    assert_eq!(cluster.cli(&["kv", "get", "a", "k"]).ok().len(), 900);
}

#[test]
fn a_repeated_write_undoes_no_later_one_even_after_a_deploy() {
    let cluster = Cluster::start(1);
    for value in ["first", "second", "first"] {
        cluster.deploy("a", CAPABLE, STORES);
        let put = cluster.control(0, "/v1/tenants/default/services/a/stores/default/keys/k");
        assert_eq!(put.key(value).post(value).method("PUT").send().status, 200);
    }
    assert_eq!(cluster.cli(&["kv", "get", "a", "k"]).ok(), "second");
}

#[test]
fn an_import_that_stops_midway_says_how_far_it_came() {
    let cluster = Cluster::start(1);
    cluster.cli(&["tenant", "create", "default", "--key-value", "20KiB"]).ok();
    cluster.deploy("a", CAPABLE, STORES);
    let line = |number| format!("{}\n", json!({"key": format!("k{number}"), "value": "v"}));
    let seed = String::from_iter((0..1000).map(line));
    with_input(&cluster, &["kv", "import", "a"], seed).fails(5, "first 256 of 1000 keys are set");
}

#[test]
fn flags_may_stand_between_the_service_and_the_key() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", CAPABLE, STORES);
    cluster.cli(&["kv", "put", "a", "--value", "v", "no/name"]).ok();
    assert_eq!(cluster.cli(&["kv", "get", "a", "--store", "default", "no/name"]).ok(), "v");
    assert_eq!(cluster.cli(&["kv", "get", "no/name", "--store", "default"]).ok(), "v");
    cluster.cli(&["rollout", "a", "--json", "50"]).fails(4, "has no canary");
    cluster.cli(&["rollout", "a", "--json", "500"]).fails(2, "500 is not in");
    cluster.cli(&["tenant", "revoke", "default", "--json", &"0".repeat(16)]).fails(1, "no token");
    cluster.cli(&["kv", "get"]).fails(2, "<KEY>");
}

#[test]
fn no_access_tells_of_a_delete_before_that_is_in_force() {
    const WRITERS: usize = 16;
    let cluster = Cluster::start(3);
    // One of the two is a follower, whose lease the delete must outwait.
    for (silent, service) in [(1, "a"), (2, "b")] {
        cluster.nodes().for_each(|node| cluster.wait_ready(node));
        cluster.deploy(service, CAPABLE, STORES);
        let path = format!("/v1/tenants/default/services/{service}");
        let put = cluster.control(0, &format!("{path}/stores/default/keys/k")).method("PUT");
        let begun = Barrier::new(WRITERS + 1);
        let write = || {
            let statuses = std::iter::repeat_with(|| put.once().unwrap().status).zip(0..);
            let mut statuses =
                statuses.inspect(|(_, count)| _ = (*count == 3).then(|| begun.wait()));
            statuses.find(|(status, _)| *status == 404);
            Instant::now()
        };
        let (frozen, told, deleted) = thread::scope(|scope| {
            let writers = [(); WRITERS].map(|()| scope.spawn(write));
            begun.wait();
            let frozen = Instant::now();
            process::signal(cluster.pid(silent), Signal::STOP);
            cluster.control(0, &path).method("DELETE").key(service).send().json(200);
            let deleted = Instant::now();
            (frozen, writers.map(|it| it.join().unwrap()).into_iter().min().unwrap(), deleted)
        });
        process::signal(cluster.pid(silent), Signal::CONT);
        let (told, deleted) = (told - frozen, deleted - frozen);
        assert!(told > (deleted / 2).min(Duration::from_secs(1)), "{told:?}, and {deleted:?}");
    }
}
