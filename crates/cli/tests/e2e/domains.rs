//! Custom domains, as their owners and their clients see them.

use std::thread;

use http::Version;

use crate::harness::{Answer, Ask, Cluster, Dns, Flow, HELLO, Haproxy, repo, run, wait_for};

fn visit(cluster: &Cluster, node: usize, host: &str) -> Answer {
    Ask::new(&cluster.file.nodes[node].calls, host, "/").send()
}

fn put(cluster: &Cluster, service: &str, host: &str) -> Ask {
    cluster.control(0, &format!("S/{service}/domains/{host}")).post("{}").method("PUT")
}

/// Each takes a name lease, so they go together.
fn add_all(cluster: &Cluster, domains: &[(&str, &str)]) {
    thread::scope(|scope| {
        for (service, host) in domains {
            let mut add = cluster.command(&["domain", "add", service, host]);
            scope.spawn(move || run(&mut add).ok());
        }
    });
}

/// What a tenant's audit trail has about one name, from the newest.
pub fn domain_deeds(cluster: &Cluster, tenant: &str, host: &str) -> Vec<String> {
    let trail = cluster.cli(&["tenant", "audit", tenant, "--json"]).json();
    let describe = |entry: &serde_json::Value| {
        let by = if entry["token"].is_null() { "" } else { " by its token" };
        format!("{}{by}", entry["action"].as_str().unwrap())
    };
    trail.as_array().unwrap().iter().filter(|it| it["detail"] == host).map(describe).collect()
}

/// HAProxy answers by itself while it takes the nodes for dead.
fn balanced(ask: Ask) -> Answer {
    wait_for("a node's answer", || {
        Some(ask.send()).filter(|it| it.header("torpor-outcome").is_some())
    })
}

#[test]
#[ignore = "needs haproxy"]
fn every_kind_of_call_reaches_a_domain_and_follows_it_beside_a_dead_node() {
    let mut cluster = Cluster::start(3);
    cluster.deploy("flow", "guests/flow.wasm", "streaming = true\nlimits = { timeout = '15m' }");
    cluster.deploy_hello("hi");
    add_all(&cluster, &[("hello", "Bücher.Example."), ("flow", "www.flow.example")]);
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    let hello = cluster.call(0, "hello", "/").send();
    let books = Ask::new(&haproxy.plain, "XN--bcher-kva.example.:80", "/");
    for (version, key) in [(Version::HTTP_11, "a"), (Version::HTTP_2, "b")] {
        let ask = books.clone().version(version);
        assert_eq!(balanced(ask.clone()).text(), hello.text());
        let first = balanced(ask.clone().key(key));
        let again = balanced(ask.key(key));
        assert!(again.replayed() && again.body == first.body);
        let events = Ask::new(&haproxy.plain, "www.flow.example", "/events/2/900000");
        Flow::admitted(&events.version(version), Flow::finish).expect("data: 0\n\n");
    }

    thread::scope(|scope| {
        let mut remove = cluster.command(&["domain", "remove", "flow", "www.flow.example"]);
        scope.spawn(move || run(&mut remove).ok());
        cluster.kill(2);
        cluster.cli(&["domain", "add", "flow", "bücher.example"]).ok();
    });
    let echo = Ask::new(&haproxy.plain, "xn--bcher-kva.example", "/echo").post(vec![7; 100_000]);
    assert_eq!(balanced(echo).body, vec![7; 100_000]);
    cluster.restart(2);
    cluster.wait_ready(2);
    for node in cluster.nodes() {
        visit(&cluster, node, "www.flow.example").problem(404, "service_not_found");
    }
    let deeds = domain_deeds(&cluster, "default", "www.flow.example");
    assert_eq!(deeds, ["remove_domain", "add_domain"]);
}

#[test]
fn domains_are_listed_in_pages_outlast_a_restore_and_go_with_their_service() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    for bad in
        ["localhost", "a.B.Localhost.", "10.0.0.1", "[::1]", "com", "a..b", "*.a.b", "a.b:80"]
    {
        put(&cluster, "hello", bad).send().problem(400, "invalid_request");
    }
    put(&cluster, "hello", "a.example").post(r#"{"a": 1}"#).method("PUT").send().json(400);
    put(&cluster, "absent", "a.example").send().problem(404, "service_not_found");
    cluster.cli(&["domain", "add", "https://a.example"]).fails(2, "is no DNS name");

    let hosts = ["a.example", "b.example", "c.example", "d.example", "e.example"];
    add_all(&cluster, &hosts.map(|host| ("hello", host)));
    let page = cluster.control(0, "S/hello/domains?limit=2&after=a.example").send().json(200);
    assert_eq!((&page["items"][0]["host"], &page["next"]), (&hosts[1].into(), &hosts[2].into()));

    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.down();
    std::fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
    crate::backup::restore(&cluster, &["--nodes", "1"]).ok();
    cluster.up(&[]);
    let list = || cluster.cli(&["domain", "list", "--json"]).json().as_array().unwrap().len();
    assert_eq!(list(), hosts.len());
    hosts.iter().for_each(|host| _ = visit(&cluster, 0, host).text());

    cluster.control(0, "S/hello").method("DELETE").key("k").send().json(200);
    cluster.deploy_hello("anew");
    assert_eq!(list(), 0);
    hosts.iter().for_each(|host| _ = visit(&cluster, 0, host).problem(404, "service_not_found"));
}

/// A tenant with the service `hello`, and its request for the domain `shop.example`.
fn claimant(cluster: &Cluster, tenant: &str) -> Ask {
    cluster.cli(&["tenant", "create", tenant]).ok();
    cluster.cli(&["deploy", &repo(HELLO), "--name", "hello", "--tenant", tenant]).ok();
    let token = cluster.cli(&["tenant", "token", tenant]).ok();
    let path = format!("/v1/tenants/{tenant}/services/hello/domains/shop.example");
    cluster.anonymous(0, &path).method("PUT").token(token.trim())
}

/// The name and the value of the record that the refusal of `claim` asks for.
fn wanted_record(claim: &Ask) -> (String, String) {
    let detail = claim.send().problem(403, "domain_unproven");
    let (name, value) = detail.split('`').nth(1).unwrap().split_once(". TXT ").unwrap();
    (name.into(), value.trim_matches('"').into())
}

#[test]
#[ignore = "needs dnsmasq"]
fn only_a_tenants_own_record_proves_that_it_owns_a_name() {
    let (mut cluster, mut dns) = (Cluster::start(1), Dns::down());
    cluster.configure(0, "dns_server", dns.address.to_string());
    cluster.power_cut();
    dns.serve(&[]);
    let [first, next] = ["first", "next"].map(|tenant| claimant(&cluster, tenant));
    let (name, value) = wanted_record(&first);
    assert_eq!(name, "_torpor-challenge.shop.example");
    dns.serve(&[format!("--txt-record={name},{value}"), format!("--txt-record={name},other")]);
    let (_, next_value) = wanted_record(&next);
    first.clone().key("k").send().json(201);
    visit(&cluster, 0, "shop.example").text();

    dns.serve(&[format!("--txt-record={name},{next_value}")]);
    next.clone().key("k").send().json(201);
    dns.serve(&[format!("--txt-record={name},{value}")]);
    assert_ne!(wanted_record(&first).1, value);
    let deeds = |tenant| domain_deeds(&cluster, tenant, "shop.example");
    assert_eq!(deeds("first"), ["lose_domain", "add_domain by its token"]);
    assert_eq!(deeds("next"), ["add_domain by its token"]);

    cluster.cli(&["tenant", "delete", "next"]).ok();
    wait_for("the erasure", || {
        (cluster.control(0, "/v1/tenants/next").send().status == 404).then_some(())
    });
    assert_ne!(wanted_record(&claimant(&cluster, "next")).1, next_value);
    visit(&cluster, 0, "shop.example").problem(404, "service_not_found");
    assert!(deeds("next").is_empty());
}

#[test]
fn a_keys_outcome_is_replayed_only_at_the_site_where_it_ran() {
    let cluster = Cluster::start(1);
    cluster.deploy("hello", HELLO, "credential_headers = []");
    add_all(&cluster, &[("hello", "one.example"), ("hello", "two.example")]);
    let at = |host, key| Ask::new(&cluster.file.nodes[0].calls, host, "/").key(key).send();
    for (first, same) in [
        ("one.example", "ONE.example.:80"),
        ("hello.default.localhost", "hello--default.localhost"),
    ] {
        assert!(!at(first, first).replayed() && at(same, first).replayed());
        assert!(at("two.example", first).problem(422, "key_reused").contains("another domain"));
    }
    at("hello.default.localhost", "one.example").problem(422, "key_reused");
}

#[test]
fn no_new_tenant_has_the_short_address_of_a_service_as_its_name() {
    let (cluster, cause) = (Cluster::start(1), "is the address of acme/shop");
    cluster.cli(&["tenant", "create", "shop--acme"]).fails(1, cause);
    cluster.cli(&["tenant", "token", "shop--acme"]).fails(1, cause);
    cluster.cli(&["deploy", &repo(HELLO), "--name", "a", "--tenant", "shop--acme"]).fails(1, cause);
    cluster.cli(&["deploy", &repo(HELLO), "--name", "a--b", "--tenant", "shop-acme"]).ok();
}
