//! A restore beside others who change the same service, tenant or domain.

use std::sync::mpsc::{Receiver, SyncSender};

use super::*;

/// A restore whose requests go through a proxy, which has stopped one of them.
struct Paused {
    command: Owned,
    go_on: SyncSender<()>,
}

impl Paused {
    /// It returns once the first request that `is_meant` has come, given its first line.
    fn at(
        cluster: &Cluster,
        flags: &[&str],
        mut is_meant: impl FnMut(&str) -> bool + Send + 'static,
    ) -> Paused {
        let ((stopped, has_stopped), (go_on, may_go_on)) =
            (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let mut pause: Option<(SyncSender<()>, Receiver<()>)> = Some((stopped, may_go_on));
        let arguments = [&["tenant", "restore", "saved", "default"], flags].concat();
        let command = through_proxy(cluster, &arguments, move |request, forward| {
            let text = String::from_utf8_lossy(request);
            let line = text.lines().next().unwrap();
            if let Some((stopped, may_go_on)) = pause.take_if(|_| is_meant(line)) {
                stopped.send(()).unwrap();
                may_go_on.recv().ok()?;
            }
            Some(forward())
        });
        wait_for("the request", || has_stopped.try_recv().ok());
        Paused { command, go_on }
    }

    fn kill(mut self) {
        assert!(!self.command.stop(Signal::KILL).success());
    }

    fn finish(mut self) -> Option<i32> {
        self.go_on.send(()).unwrap();
        wait_for("the restore to end", || self.command.ended()).code()
    }
}

fn is_write(line: &str) -> bool {
    line.starts_with("POST") && (line.contains("/data ") || line.contains("/entries "))
}

fn token(cluster: &Cluster) -> String {
    cluster.cli(&["tenant", "token", "default", "--json"]).json()["token"].as_str().unwrap().into()
}

#[test]
fn a_service_takes_no_change_and_no_write_while_it_is_filled_and_no_backup_has_it_whole() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    guest(&cluster, 0, "app", "kv default set orders\n500");
    let (routes, token) =
        (release(&cluster, "default", "app")["stable"]["routes"].take(), token(&cluster));
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["delete", "app", "--purge"]).ok();

    let paused = Paused::at(&cluster, &[], is_write);
    let own = |path| {
        cluster.anonymous(0, &format!("/v1/tenants/default/services/app{path}")).token(&token)
    };
    for ask in [
        own("/generations").post(json!({ "routes": routes }).to_string()),
        own("/generations").post(r#"{"rollback": true}"#),
        own("").method("DELETE"),
        own("/stores/default/keys/orders").post("1").method("PUT"),
        own("/stores/default/keys/orders"),
    ] {
        assert!(ask.send().problem(409, "conflict").contains("is being restored"));
    }
    cluster.cli(&["cluster", "backup", "meanwhile"]).ok();
    assert_eq!(paused.finish(), Some(0));
    assert_eq!(guest(&cluster, 0, "app", "kv default increment orders 1"), "501");

    cluster
        .cli(&["tenant", "restore", "meanwhile", "default", "--replace"])
        .fails(1, "choose an earlier one with --number");
    assert_eq!(guest(&cluster, 0, "app", "kv default get orders"), "501");

    // The history of the later one still has the restore's first step.
    cluster.cli(&["cluster", "backup", "later"]).ok();
    for (backup, is_named) in [("meanwhile", true), ("later", false)] {
        let data = format!("from-{backup}");
        for flags in [&["--check"][..], &["--data", &data, "--port", "0", "--cores", "1"]] {
            let ran = cluster.cli(&[&["cluster", "restore", backup], flags].concat());
            assert_eq!(ran.stderr.contains("default/app was being restored"), is_named, "{ran:?}");
            ran.ok();
        }
    }
}

#[test]
fn the_next_run_sets_the_quotas_that_a_killed_restore_owed_to_its_new_tenant() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    cluster.cli(&["tenant", "quota", "--services", "3", "--max-timeout", "5m"]).ok();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let quotas =
        |tenant| cluster.cli(&["tenant", "show", tenant, "--json"]).json()["quotas"].take();

    Paused::at(&cluster, &["--as", "late"], |it| it.contains("/restore ")).kill();
    cluster.cli(&["tenant", "quota", "--services", "4", "--tenant", "late"]).ok();
    assert_eq!(restore(&cluster, &["--as", "late"]).json()["quotas_set"], true);
    assert_eq!(quotas("late"), json!({"services": 4, "max_timeout_ms": 300_000}));
    assert_eq!(restore(&cluster, &["--as", "late"]).json()["quotas_set"], false);

    let mut is_made = false;
    let follows_its_making = move |line: &str| {
        line.starts_with("PUT /v1/tenants/early ") && std::mem::replace(&mut is_made, true)
    };
    Paused::at(&cluster, &["--as", "early"], follows_its_making).kill();
    restore(&cluster, &["--as", "early"]).ok();
    let [saved, restored] = ["default", "early"].map(quotas);
    torpor_check::expect_failure("nothing shows who made it", || assert_eq!(restored, saved));
}

#[test]
fn a_restore_that_another_has_replaced_writes_nothing_more() {
    let cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, STORES);
    for value in ["good", "spoilt"] {
        guest(&cluster, 0, "app", &format!("kv default set-many a={value} b={value}"));
        cluster.cli(&["cluster", "backup", "saved"]).ok();
    }
    let first = Paused::at(&cluster, &["--replace", "--number", "2"], is_write);
    restore(&cluster, &["--replace", "--number", "1"]).ok();
    guest(&cluster, 0, "app", "kv default set b\nlater");
    assert_eq!(first.finish(), Some(5));
    let values = ["a", "b"].map(|key| guest(&cluster, 0, "app", &format!("kv default get {key}")));
    assert_eq!(values, ["good", "later"]);
}

#[test]
fn a_name_that_is_given_away_meanwhile_gets_nothing() {
    let cluster = Cluster::start(1);
    deploy_with_secret(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    // Before the tenant is made, and before its service is.
    let moments: [fn(&str) -> bool; 2] =
        [|it| it.starts_with("PUT /v1/tenants/default "), |it| it.contains("/restore ")];
    for (is_meant, exists) in moments.into_iter().zip([false, true]) {
        cluster.cli(&["tenant", "delete", "default"]).ok();
        let paused = Paused::at(&cluster, &["--key", ".torpor"], is_meant);
        if exists {
            cluster.cli(&["tenant", "delete", "default"]).ok();
        }
        cluster.cli(&["tenant", "create", "default"]).ok();
        assert_eq!(paused.finish(), Some(if exists { 5 } else { 4 }));
        assert_eq!(cluster.cli(&["list", "--json"]).json(), json!([]));
    }
}

#[test]
fn it_takes_no_domain_sets_no_quota_and_erases_no_history_that_it_finds() {
    let cluster = Cluster::start(1);
    deploy_with_secret(&cluster);
    cluster.deploy_hello("old");
    for host in ["lost.example.test", "free.example.test"] {
        cluster.cli(&["domain", "add", "app", host]).ok();
    }
    cluster.cli(&["tenant", "quota", "--key-value", "100KiB"]).ok();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["tenant", "quota", "--key-value", "none"]).ok();
    cluster.change(&[
        "deploy",
        &crate::harness::repo(HELLO),
        "--name",
        "site",
        "--tenant",
        "rival",
    ]);
    cluster.cli(&["domain", "add", "site", "lost.example.test", "--tenant", "rival"]).ok();
    let newest = cluster.deploy_hello("new").to_string();
    cluster.cli(&["delete", "hello"]).ok();
    cluster.cli(&["delete", "app", "--purge"]).ok();

    let restored = restore(&cluster, &["--key", ".torpor"]);
    assert!(restored.stderr.contains("does not get lost.example.test back"), "{restored:?}");
    restored.ok();
    let hosts = |service, tenant| {
        let listed = cluster.cli(&["domain", "list", service, "--tenant", tenant, "--json"]).json();
        Vec::from_iter(listed.as_array().unwrap().iter().map(|it| it["host"].clone()))
    };
    assert_eq!(hosts("site", "rival"), ["lost.example.test"]);
    assert_eq!(hosts("app", "default"), ["free.example.test"]);
    assert_eq!(cluster.cli(&["tenant", "show", "default", "--json"]).json()["quotas"], json!({}));
    let generation = cluster.change(&["rollback", "hello", "--to", &newest]);
    cluster.assert_hello(0..1, generation, "new");

    cluster.cli(&["domain", "remove", "app", "free.example.test"]).ok();
    restore(&cluster, &["--key", ".torpor", "--service", "app", "--replace"]).ok();
    assert!(hosts("app", "default").is_empty());
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_buckets_backup_that_another_cluster_signed_needs_that_ones_key() {
    let (mut cluster, s3) = (Cluster::start(1), S3::start());
    cluster.deploy_hello("theirs");
    s3.cli(&cluster, &["cluster", "backup", "s3://kept/p"]).ok();
    let restore = |cluster: &Cluster, flags: &[&str]| {
        s3.cli(
            cluster,
            &[&["tenant", "restore", "s3://kept/p", "default", "--replace"], flags].concat(),
        )
    };
    restore(&cluster, &[]).ok();
    retire(&mut cluster);
    cluster.up(&["--nodes", "1", "--port", "0", "--cores", "1"]);
    restore(&cluster, &[]).fails(2, "was not signed by this cluster");
    assert_eq!(cluster.control(0, "S/hello").send().status, 404);
    restore(&cluster, &["--key", "old"]).ok();
    restore(&cluster, &["--key-is-lost"]).ok();
}
