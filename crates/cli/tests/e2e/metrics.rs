//! `/metrics`, and the alerts that are made of it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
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

pub fn reading(cluster: &Cluster, name: &str) -> u64 {
    let (text, prefix) = (metrics(cluster), format!("torpor_{name} "));
    text.lines().find_map(|line| line.strip_prefix(&prefix)).expect(name).parse().unwrap()
}

/// A certificate and its key in PEM, and when it expires.
fn certificate(year: i32) -> (String, String, u64) {
    let mut params = rcgen::CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(year, 2, 3);
    let key = rcgen::KeyPair::generate().unwrap();
    let pem = params.self_signed(&key).unwrap().pem();
    (pem, key.serialize_pem(), params.not_after.unix_timestamp() as u64)
}

fn certificates_folder(cluster: &Cluster) -> PathBuf {
    let folder = cluster.path(".torpor/n1.credentials/certificates");
    fs::create_dir_all(&folder).unwrap();
    folder
}

/// Returns when it expires.
fn install_certificate(cluster: &Cluster, file: &str, year: i32) -> u64 {
    let (pem, key, expiry) = certificate(year);
    let text = format!("\u{feff}{pem}{key}").replace('\n', "\r\n");
    fs::write(certificates_folder(cluster).join(file), text).unwrap();
    expiry
}

/// The expiry, and the number of unusable files.
fn certificate_readings(cluster: &Cluster) -> [u64; 2] {
    ["certificate_expiry_timestamp_seconds", "certificates_unusable"].map(|it| reading(cluster, it))
}

#[test]
fn a_failed_renewal_leaves_the_expiry_of_what_clients_are_shown() {
    let cluster = Cluster::start(1);
    let folder = certificates_folder(&cluster);
    let (file, (old, old_key, expiry)) = (folder.join("default.pem"), certificate(2031));
    fs::write(&file, format!("{old}{old_key}")).unwrap();
    let url = format!("https://{}/healthz", cluster.file.nodes[0].control);
    run(Command::new("curl").args(["--silent", "--insecure", "--noproxy", "*", &url])).ok();

    let (new, key, later) = certificate(2060);
    let damaged = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
    for parts in [
        [&new, "", &old_key],
        [&new, "", ""],
        [&new[..new.len() / 2], "", &key],
        [""; 3],
        [&new, damaged, &key],
    ] {
        fs::write(&file, parts.concat()).unwrap();
        assert_eq!(reading(&cluster, "certificate_expiry_timestamp_seconds"), expiry, "{parts:?}");
        assert_eq!(reading(&cluster, "certificates_unusable"), 1, "{parts:?}");
    }
    fs::remove_file(&file).unwrap();
    symlink("renewed", &file).unwrap();
    assert_eq!(certificate_readings(&cluster), [expiry, 1]);
    fs::rename(&folder, cluster.path("moved")).unwrap();
    fs::write(&folder, "no folder").unwrap();
    assert_eq!(certificate_readings(&cluster), [expiry, 2]);
    fs::remove_file(&folder).unwrap();
    fs::rename(cluster.path("moved"), &folder).unwrap();

    fs::write(&file, format!("{new}{old}{key}")).unwrap();
    assert_eq!(certificate_readings(&cluster), [expiry, 0], "an issuer expires first");
    fs::write(&file, format!("{}{key}", new.trim())).unwrap();
    assert_eq!(certificate_readings(&cluster), [later, 0]);
    fs::remove_file(&file).unwrap();
    assert!(!metrics(&cluster).contains("certificate_expiry"));
}

#[test]
fn every_file_of_certificates_is_judged_though_no_client_has_asked_for_it() {
    let cluster = Cluster::start(1);
    let folder = certificates_folder(&cluster);
    install_certificate(&cluster, "t.pem", 2060);
    for tenant in 0..17_000 {
        fs::hard_link(folder.join("t.pem"), folder.join(format!("t{tenant}.pem"))).unwrap();
    }
    let last = fs::read_dir(&folder).unwrap().last().unwrap().unwrap();
    let expiry = install_certificate(&cluster, "new", 2040);
    fs::rename(folder.join("new"), last.path()).unwrap();
    assert_eq!(reading(&cluster, "certificate_expiry_timestamp_seconds"), expiry);

    for never_asked_for in ["*.acme.localhost.pem", "Acme.localhost.pem", "acme.localhost.PEM"] {
        install_certificate(&cluster, never_asked_for, 2031);
    }
    fs::write(folder.join("keyless.pem"), certificate(2031).0).unwrap();
    symlink("absent", folder.join("link.pem")).unwrap();
    assert_eq!(certificate_readings(&cluster), [expiry, 5]);
    wait_until("the first to be logged", || {
        fs::read_to_string(cluster.path(".torpor/n1.log")).unwrap().contains("*.acme.localhost.pem")
    });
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
    run(Command::new("promtool").args(["test", "rules", &repo("crates/cli/tests/alerts.yml")]))
        .ok();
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
