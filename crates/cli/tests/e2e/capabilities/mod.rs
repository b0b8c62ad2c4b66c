//! What guests can do once it is granted, and cannot do before. Each runs in WASI 0.2 and 0.3.

mod abandoned;
pub mod databases;
mod drafts;
mod kept_logs;
mod limits;
mod logs;
mod outbound;
mod services;
mod shortener;
mod sockets;
mod threads;
mod together;
mod uploads;
mod wall;

use crate::harness::{Ask, Cluster};

/// Services, and the components that they are deployed from.
const GUESTS: [(&str, &str); 2] = [("p2", "guests/capable.wasm"), ("p3", "guests/capable_p3.wasm")];
const TRACE_ID: &str = "0af7651916cd43dd8448eb211c80319c";
const TRACEPARENT: &str = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

fn deploy_both(cluster: &Cluster, rest: &str) {
    for (service, component) in GUESTS {
        cluster.deploy(service, component, rest);
    }
}

fn order(cluster: &Cluster, service: &str, command: &str) -> Ask {
    cluster.call(0, service, "/").post(command.to_owned())
}

#[track_caller]
fn result(cluster: &Cluster, service: &str, command: &str) -> String {
    order(cluster, service, command).send().text().into()
}

#[test]
fn variables_come_through_config_and_the_environment() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "variables = { a = '1', b = 'two words' }");
    for (service, _) in GUESTS {
        let result = |command| result(&cluster, service, command);
        assert_eq!(result("config"), r#"[("a", "1"), ("b", "two words")]"#);
        assert_eq!([result("config a"), result("config c")], [r#"Some("1")"#, "None"]);
        assert_eq!(result("env b"), "two words");
    }
}

#[test]
fn a_bad_grant_is_refused_and_a_store_needs_its_grant() {
    let cluster = Cluster::start(1);
    cluster.manifest("p2", GUESTS[0].1, "capabilities.allowed_outbound_hosts = ['example.test']");
    assert!(cluster.cli(&["deploy"]).stderr.contains("needs a scheme"));
    deploy_both(&cluster, "capabilities.key_value_stores = ['default']");
    for (service, _) in GUESTS {
        assert_eq!(result(&cluster, service, "kv other get k"), "error: Error::AccessDenied");
        let long = result(&cluster, service, &format!("kv default get {}", "k".repeat(513)));
        assert!(long.contains("over 512 bytes long"), "{long}");
    }
}
