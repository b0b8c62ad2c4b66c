//! `/metrics`, and the alerts that are made of it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use crate::harness::{Cluster, HELLO, repo, run, wait_until};

fn metrics(cluster: &Cluster) -> String {
    String::from_utf8(cluster.control(0, "/metrics").send().body.into()).unwrap()
}

/// Each with its labels.
fn series(metrics: &str) -> BTreeSet<&str> {
    let samples = metrics.lines().filter(|line| !line.starts_with('#'));
    samples.map(|line| line.rsplit_once(' ').unwrap().0).collect()
}

fn reading(cluster: &Cluster, name: &str) -> u64 {
    let (text, prefix) = (metrics(cluster), format!("torpor_{name} "));
    text.lines().find_map(|line| line.strip_prefix(&prefix)).expect(name).parse().unwrap()
}

/// Returns when it expires.
fn install_certificate(cluster: &Cluster, file: &str, year: i32) -> u64 {
    let mut params = rcgen::CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(year, 2, 3);
    let key = rcgen::KeyPair::generate().unwrap();
    let pem = params.self_signed(&key).unwrap().pem() + &key.serialize_pem();
    let folder = cluster.path(".torpor/n1.credentials/certificates");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join(file), format!("\u{feff}{}", pem.replace('\n', "\r\n"))).unwrap();
    params.not_after.unix_timestamp() as u64
}

#[test]
fn more_tenants_and_services_add_no_series() {
    let cluster = Cluster::start(1);
    let serve = |number: u32| {
        let name = format!("more{number}");
        cluster.cli(&["tenant", "create", &name]).ok();
        cluster.change(&["deploy", &repo(HELLO), "--name", &name, "--tenant", &name]);
        cluster.cli(&["call", &name, "--tenant", &name]).ok();
        cluster.cli(&["call", "absent", "--tenant", &name]).fails(3, "service_not_found");
        metrics(&cluster)
    };
    let few = serve(0);
    for many in (1..12).map(serve) {
        // A busy machine may refuse a call, and the first refusal of a kind starts its series.
        let added = &series(&many) - &series(&few);
        assert!(added.iter().all(|it| it.ends_with("\"route_unavailable\"}")), "{added:?}");
    }
}

#[test]
fn the_alerts_read_what_a_node_shows_and_each_has_its_remedy() {
    let cluster = Cluster::start(3);
    for (file, year) in [("default.pem", 2060), ("acme.localhost.pem", 2031)] {
        let expiry = install_certificate(&cluster, file, year);
        assert_eq!(reading(&cluster, "certificate_expiry_timestamp_seconds"), expiry);
    }
    let free = reading(&cluster, "disk_free_bytes");
    assert!((1..reading(&cluster, "disk_size_bytes")).contains(&free));

    let [rules, guide] = ["deploy/alerts.yml", "docs/production.md"]
        .map(|path| fs::read_to_string(repo(path)).unwrap());
    let text = metrics(&cluster);
    for (at, _) in rules.match_indices("torpor_") {
        let end = rules[at..].find([' ', '[', ')', '}', '\n']).unwrap();
        let (name, labels) =
            rules[at..at + end].split_once('{').unwrap_or((&rules[at..][..end], ""));
        for value in labels.split('"').nth(1).unwrap_or("").split('|') {
            let is_it = |series: &&str| {
                series.split('{').next() == Some(name)
                    && (value.is_empty() || series.contains(&format!("\"{value}\"")))
            };
            assert!(series(&text).iter().any(is_it), "{name} {value}");
        }
    }
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(guide.contains(&format!("`{alert}`")), "{alert}");
    }

    let groups = reading(&cluster, "groups");
    let names = [
        "members_silent",
        "groups_under_replicated",
        "groups_without_quorum",
        "groups_without_leader",
    ];
    let shows =
        |wanted| wait_until("the readings", || names.map(|it| reading(&cluster, it)) == wanted);
    shows([0; 4]);
    cluster.kill(2);
    shows([1, groups, 0, 0]);
    cluster.kill(1);
    shows([2, groups, groups, groups]);
}

#[test]
#[ignore = "needs promtool"]
fn prometheus_accepts_the_metrics_and_the_rules() {
    let cluster = Cluster::start(1);
    install_certificate(&cluster, "default.pem", 2060);
    fs::write(cluster.path("metrics"), metrics(&cluster)).unwrap();
    let text = File::open(cluster.path("metrics")).unwrap();
    run(Command::new("promtool").args(["check", "metrics"]).stdin(text)).ok();
    run(Command::new("promtool").args(["check", "rules", &repo("deploy/alerts.yml")])).ok();
    let open =
        cluster.control(0, "/metrics").header("accept", "application/openmetrics-text").send();
    assert!(str::from_utf8(&open.body).unwrap().contains("# TYPE torpor_calls counter"));
}

/// Beyond 17 members, some pairs beat only while they have work.
#[test]
fn a_large_idle_cluster_shows_no_member_as_silent() {
    let cluster = Cluster::start(19);
    // For the pairs that met at the start to fall silent.
    std::thread::sleep(Duration::from_secs(8));
    for node in [0, 5, 10, 15] {
        wait_until("a node to hear all others", || {
            let body = cluster.control(node, "/metrics").send().body;
            str::from_utf8(&body).unwrap().contains("\ntorpor_members_silent 0\n")
        });
    }
}

#[test]
fn code_that_no_node_has_any_more_is_wanted_until_it_is_deployed_again() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("lost");
    fs::rename(cluster.data(0).join("code"), cluster.path("code")).unwrap();
    fs::remove_dir_all(cluster.path("code")).unwrap();
    wait_until("the code to be wanted", || reading(&cluster, "components_wanted") == 1);
    cluster.deploy_hello("found");
    wait_until("no code to be wanted", || reading(&cluster, "components_wanted") == 0);
}
