//! The documented limits can be reached from every toolchain, and what passes them gets its error.

use super::{GUESTS, deploy_both, result};
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin};

const BODY_BYTES_MAX: usize = 16 << 20;

/// The memory limit is the default. Time is not, as a test's build is slow.
fn reaches_the_limits(component: &str) {
    let (origin, cluster) = (Origin::start("http"), Cluster::start_with(1, &OPEN_LOOPBACK));
    let grant = format!("capabilities.allowed_outbound_hosts = [{:?}]", origin.url);
    cluster.deploy("s", component, &format!("limits = {{ cpu = '2m', timeout = '2m' }}\n{grant}"));
    let ask = |path, theirs| {
        cluster.call(0, "s", path).header("x-url", &format!("{}{theirs}", origin.url))
    };
    let body = "0123456789abcdef".repeat(BODY_BYTES_MAX / 16);
    for path in ["/echo", "/post"] {
        assert!(ask(path, "/").post(body.clone()).send().text() == body, "{path}");
    }
    assert_eq!(ask("/in-turn/10000", "/bytes/100").send().text(), "1000000");
    assert_eq!(ask("/at-once/1000", "/bytes/100").send().text(), "100000");
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn javascript_moves_the_largest_bodies_and_makes_every_host_call() {
    reaches_the_limits("guests/target/large/relay-js.wasm");
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn python_moves_the_largest_bodies_and_makes_every_host_call() {
    reaches_the_limits("guests/target/large/relay-py.wasm");
}

#[test]
fn rust_makes_every_host_call_and_no_more() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "limits.timeout = '2m'\ncapabilities.key_value_stores = ['default']");
    for (service, _) in GUESTS {
        assert_eq!(result(&cluster, service, "times 10000\nkv default open"), "done");
        let more = result(&cluster, service, "times 10001\nkv default open");
        assert!(more.contains("quota_exceeded"), "{more}");
    }
}

#[test]
fn unsent_requests_count_toward_the_memory_limit_and_handles_have_no_other() {
    let cluster = Cluster::start(1);
    cluster.deploy("s", "guests/tour.wasm", "limits.memory = '16MiB'");
    let detail =
        cluster.call(0, "s", "/hoard/authorities/240").send().problem(502, "memory_exceeded");
    assert!(detail.contains("limit of 16MiB"), "{detail}");
    assert_eq!(cluster.call(0, "s", "/hoard/handles/20000").send().text(), "Ok(())");
}

#[test]
fn what_is_too_large_for_a_host_call_gets_its_error_whatever_its_size() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "capabilities.key_value_stores = ['default']");
    for (service, _) in GUESTS {
        for large in [1_100_000, 12_000_000].map(|bytes| "x".repeat(bytes)) {
            for (command, error) in [
                (format!("kv default set k\n{large}"), "body_too_large"),
                (format!("kv default set-many a=1 k={large}"), "body_too_large"),
                (format!("kv default append k\n{large}"), "body_too_large"),
                (format!("kv default get {large}"), "invalid_request"),
                (format!("kv default increment {large} 1"), "invalid_request"),
                (format!("kv default delete-many{}", " k".repeat(100_000)), "invalid_request"),
                (format!("kv {large} open"), "AccessDenied"),
                (format!("fetch http://a.test/ x={large}"), "HttpRequestHeaderSectionSize"),
            ] {
                let got = result(&cluster, service, &command);
                assert!(got.contains(error), "{command:.30}: {got:.200}");
            }
        }
        assert_eq!(result(&cluster, service, "kv default keys"), "");
    }
}

#[test]
fn the_store_with_the_empty_name_is_one_of_its_own() {
    let cluster = Cluster::start(1);
    cluster.deploy("s", GUESTS[0].1, "capabilities.key_value_stores = ['', 'a']");
    for (command, expected) in [
        ("kv  set a\n1", "done"),
        ("kv a set b\n2", "done"),
        ("kv  get a", "1"),
        ("kv  keys", "a"),
        ("kv a keys", "b"),
    ] {
        assert_eq!(result(&cluster, "s", command), expected);
    }
}
