//! What 0.4.0 added: sites, domains, certificates, tokens' scopes, and tenants that are suspended or deleted.

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::*;

const RELEASE: &str = "0.4.0";
/// It went on from n1 alone, and the others are shut out.
const ALONE: &str = "0.4.0-recovered";

fn assert_hosting(cluster: &Cluster, node: usize) {
    let calls = &cluster.file.nodes[node].calls;
    let at = |name, path| Ask::new(calls, &format!("{name}.example.test"), path);
    let style = fs::read_to_string(repo("examples/site/public/style.css")).unwrap();
    assert_eq!(at("www", "/style.css").send().text(), style);
    assert_eq!(at("www", "/api").send().text().trim(), "Hello from a component");
    let repeat = at("named", "/nonce").key("at-domain").header("x-user", "ann").send();
    assert_eq!((repeat.text(), repeat.replayed()), (&*recorded(cluster, "domain-nonce"), true));

    // But for its receipt, this would take the domain back.
    let bind = cluster.control(node, "S/hello/domains/moved.example.test").key("bind");
    assert!(bind.method("PUT").send().status < 300);
    assert_eq!(at("moved", "/").send().text().trim(), "three");

    let own = CertificateDer::from_pem_file(cluster.path("answers/www.pem")).unwrap();
    wait_until("the certificate", || {
        crate::certificates::call(calls, "www.example.test", &own).is_some()
    });
}

fn count(cluster: &Cluster, node: usize, tenant: &str, key: &str) -> crate::harness::Answer {
    let host = format!("counter.{tenant}.localhost");
    let ask = Ask::new(&cluster.file.nodes[node].calls, &host, "/");
    ask.key(key).post("kv default increment count 1").send()
}

fn assert_tenants(cluster: &Cluster, node: usize) {
    let with = |token, path| {
        cluster.anonymous(node, path).token(recorded(cluster, &format!("{token}.token")).trim())
    };
    with("reader", "/v1/tenants/acme").send().json(200);
    with("reader", "/v1/tenants/acme/services/shop/logs").send().problem(403, "forbidden");
    assert_eq!(with("paused", "/v1/tenants/paused").send().json(200)["state"], "suspended");
    with("ended", "/v1/tenants/ended").send().problem(401, "unauthorized");
    with("reused", "/v1/tenants/reused").send().problem(401, "unauthorized");
    with("second-owner", "/v1/tenants/reused").send().json(200);

    let call = |tenant| {
        let host = format!("counter.{tenant}.localhost");
        Ask::new(&cluster.file.nodes[node].calls, &host, "/").send()
    };
    call("paused").problem(403, "tenant_suspended");
    call("ended").problem(404, "service_not_found");
    let repeat = count(cluster, node, "reused", "second");
    assert_eq!((repeat.text(), repeat.replayed()), ("1", true));
}

pub(super) fn assert_additions(cluster: &Cluster) {
    std::thread::scope(|scope| {
        for node in cluster.nodes() {
            scope.spawn(move || assert_hosting(cluster, node));
            assert_tenants(cluster, node);
        }
    });
}

pub(super) fn assert_whole(cluster: &Cluster) {
    assert_all_of_store_4(cluster);
    assert_additions(cluster);
}

pub(super) fn assert_tenants_go_on(cluster: &Cluster) {
    cluster.cli(&["tenant", "resume", "paused"]).ok();
    for (tenant, expected) in [("paused", ("1", true)), ("reused", ("2", false))] {
        let answer = count(cluster, 1, tenant, "first");
        assert_eq!((answer.text(), answer.replayed()), expected);
    }
}

#[test]
fn its_cluster_opens_whole_and_takes_changes() {
    let cluster = opens_whole_and_takes_changes(RELEASE, assert_whole);
    assert_only_the_purge_erased(&cluster);
    assert_tenants_go_on(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let newest = fs::read_to_string(cluster.path("saved/backup.json")).unwrap();
    assert!(newest.contains(r#""version": 7"#), "0.4.0 would misread it: {newest}");
    for number in ["1", "2", "3"] {
        cluster.cli(&["cluster", "restore", "saved", "--check", "--number", number]).ok();
    }
}

#[test]
fn its_join_token_works_its_log_rebuilds_a_node_and_confirming_loses_nothing() {
    let cluster = joined_and_rebuilt(RELEASE);
    assert_whole(&cluster);
    crate::rolling::switch::wait_linked(&cluster);
    cluster.cli(&["cluster", "upgrade", "--confirm"]).ok();
    assert_whole(&cluster);
    assert_tenants_go_on(&cluster);
}

pub(super) fn restores_whole(release: &str) -> Cluster {
    let cluster = restores(release, &[]);
    for node in cluster.nodes() {
        assert_late_data(&cluster, node);
        assert_data_of_store_3(&cluster, node);
        assert_data_of_store_4(&cluster, node);
    }
    assert_additions(&cluster);
    assert_tenants_go_on(&cluster);
    cluster
}

#[test]
fn its_backup_is_restored() {
    restores_whole(RELEASE);
}

pub(super) fn opens_alone_and_takes_a_member(release: &str) {
    let mut cluster = unpack(release);
    start_first(&mut cluster, 1);
    // It has invited a member, and this copy of its disk may be from before that one took over.
    wait_until("it to wait for that member", || {
        cluster.cli(&["cluster", "status"]).stdout.contains("waits for")
    });
    cluster.cli(&["cluster", "trust-disks"]).ok();
    cluster.wait_ready(0);
    assert_recovered_data(&cluster);
    join_recorded(&mut cluster);
    cluster.power_cut();
    assert_recovered_data(&cluster);
}

#[test]
fn its_recovered_cluster_opens_whole_and_takes_a_member() {
    opens_alone_and_takes_a_member(ALONE);
}

#[test]
fn the_backup_of_its_recovered_cluster_is_restored() {
    assert_recovered_data(&restored(ALONE, &[]));
}
