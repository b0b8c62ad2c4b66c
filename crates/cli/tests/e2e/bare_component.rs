//! A component that is deployed without a manifest replaces the code, and nothing else.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Cluster, HELLO, HELLO_P3, repo};

const SETTINGS: &str = "sticky_header = 'x-user'\nvariables.greeting = 'kept'\n\
    credential_headers = ['x-user']\n\
    limits = { memory = '20000001', timeout = '1m 5ms' }\n\
    capabilities = { key_value_stores = ['default'], allowed_services = ['other'] }\n\
    schedules = [{ cron = '0 0 1 1 *', path = '/tick', jitter = '3s' }]";

fn release(cluster: &Cluster) -> Value {
    cluster.cli(&["status", "--json"]).json()["release"].take()
}

fn deploy_bare(cluster: &Cluster, component: &str, flags: &[&str]) -> u64 {
    cluster.change(&[&["deploy", &repo(component), "--name", "hello"], flags].concat())
}

#[test]
fn a_bare_component_keeps_every_setting_and_a_manifest_replaces_them() {
    let cluster = Cluster::start(1);
    cluster.deploy("hello", HELLO, SETTINGS);
    let mut before = release(&cluster);
    assert_eq!(deploy_bare(&cluster, HELLO_P3, &[]), 2);
    cluster.assert_hello(0..1, 2, "kept");
    let mut after = release(&cluster);
    assert_ne!(after["stable"]["routes"].take(), before["stable"]["routes"].take());
    assert_eq!(after, before);
    cluster.cli(&["deploy", &repo(HELLO), "--if-generation", "1"]).fails(4, "generation 2, not 1");

    cluster.deploy("hello", HELLO, "");
    assert_eq!(release(&cluster)["stable"]["schedules"], json!([]));
    cluster.deploy("hello", HELLO, SETTINGS);
    cluster.change(&["delete"]);
    deploy_bare(&cluster, HELLO, &[]);
    cluster.assert_hello(0..1, 6, "Hello from Torpor!");
}

#[test]
fn a_bare_component_keeps_the_settings_of_the_revision_that_it_replaces() {
    let cluster = Cluster::start(1);
    let greeting = |revision: &Value| revision["variables"]["greeting"].clone();
    cluster.deploy_hello("stable");
    deploy_bare(&cluster, HELLO_P3, &["--canary", "10"]);
    assert_eq!(greeting(&release(&cluster)["canary"]["revision"]), "stable");

    cluster.manifest("hello", HELLO, "variables.greeting = 'canary'");
    cluster.change(&["deploy", "--canary", "10"]);
    deploy_bare(&cluster, HELLO_P3, &["--canary", "20"]);
    assert_eq!(greeting(&release(&cluster)["canary"]["revision"]), "canary");
    deploy_bare(&cluster, HELLO_P3, &[]);
    cluster.assert_hello(0..1, 5, "stable");

    cluster.change(&["deploy", "--canary", "10"]);
    deploy_bare(&cluster, HELLO_P3, &["--canary", "100"]);
    cluster.assert_hello(0..1, 7, "canary");
}

#[test]
fn bare_components_that_race_a_manifest_never_undo_its_settings() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("old");
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..3).for_each(|_| _ = deploy_bare(&cluster, HELLO, &[])));
        }
        cluster.deploy_hello("new");
    });
    cluster.assert_hello(0..1, 14, "new");
}

#[test]
fn a_bare_component_keeps_a_route_and_drops_none() {
    let cluster = Cluster::start(1);
    let deploy_routes = |routes: &[(&str, &str)]| {
        let route = |(prefix, source): &(&str, &str)| {
            format!("[[routes]]\nroute = {prefix:?}\nsource = {:?}\n", repo(source))
        };
        let routes: String = routes.iter().map(route).collect();
        fs::write(cluster.path("torpor.toml"), format!("name = 'hello'\n{routes}")).unwrap();
        cluster.change(&["deploy"])
    };
    deploy_routes(&[("/api", HELLO)]);
    deploy_bare(&cluster, HELLO_P3, &[]);
    assert_eq!(release(&cluster)["stable"]["routes"][0]["prefix"], "/api");
    deploy_routes(&[("/", HELLO), ("/api", HELLO_P3)]);
    cluster.cli(&["deploy", &repo(HELLO)]).fails(1, "deploy its manifest");
    assert_eq!(cluster.cli(&["status", "--json"]).json()["generation"], 3);
}

#[test]
fn a_component_that_needs_preparing_goes_only_to_a_node_that_prepares_it() {
    use std::io::Write;

    let (cluster, node) =
        (Cluster::unfounded(1), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut component = std::fs::read(crate::harness::repo(crate::harness::HELLO)).unwrap();
    component.extend(b"\0\x14\x12torpor:preparation\x02");
    std::fs::write(cluster.path("app.wasm"), component).unwrap();
    let address = node.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut client in node.incoming().map(Result::unwrap) {
            crate::late_orders::read_request(&client);
            let head = "HTTP/1.1 201 Created\r\nconnection: close\r\ncontent-length: 2";
            write!(client, "{head}\r\n\r\n{{}}").unwrap();
        }
    });
    let mut deploy = cluster.command(&["deploy", "app.wasm", "--server", &address]);
    crate::harness::run(deploy.env("TORPOR_TOKEN", "any")).fails(3, "upgrade that first");
}
