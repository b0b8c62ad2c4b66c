//! What 0.6.0 added: jobs, expiries, holds, images, stored logs, usage by day and buckets.

use super::of_0_4::{assert_tenants_go_on, opens_alone_and_takes_a_member, restores_whole};
use super::of_0_5::assert_confirmed;
use super::*;
use crate::harness::S3;
use crate::harness::process::Owned;
use crate::secrets::set_secret;

const RELEASE: &str = "0.6.0";
/// It went on from n1 alone, and the others are shut out.
const ALONE: &str = "0.6.0-recovered";
/// By `scripts/record-workloads`. The restore of its service `half` was killed between its two backups.
const WORKLOADS: &str = "0.6.0-workloads";
const HALF_VALUES: usize = 20_000;

#[test]
fn its_cluster_opens_whole_and_takes_changes() {
    let cluster = opens_whole_and_takes_changes(RELEASE, assert_confirmed);
    assert_only_the_purge_erased(&cluster);
    assert_tenants_go_on(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    for number in ["1", "2", "3"] {
        cluster.cli(&["cluster", "restore", "saved", "--check", "--number", number]).ok();
    }
}

#[test]
fn its_join_token_works_and_its_log_rebuilds_a_node() {
    assert_confirmed(&joined_and_rebuilt(RELEASE));
}

#[test]
fn its_backup_is_restored() {
    restores_whole(RELEASE);
}

#[test]
fn its_recovered_cluster_opens_whole_and_takes_a_member() {
    opens_alone_and_takes_a_member(ALONE);
}

fn job(cluster: &Cluster, service: &str, name: &str) -> Value {
    let path = format!("S/{service}/jobs/{}", recorded(cluster, name).trim());
    cluster.control(0, &path).send().json(200)
}

fn values_of_half(cluster: &Cluster) -> usize {
    cluster.cli(&["kv", "export", "half"]).ok().lines().count()
}

fn assert_workloads_go_on(cluster: &Cluster) {
    let lasting = recorded(cluster, "lasting");
    assert!(cluster.cli(&["kv", "export", "worker"]).ok().contains(&lasting));
    for node in cluster.nodes() {
        for (key, value) in [("done", "1"), ("brief", "absent")] {
            assert_eq!(guest(cluster, node, "worker", &format!("kv default get {key}")), value);
        }
        assert_eq!(cluster.call(node, "held", "/").send().status, 403);
    }
    cluster.cli(&["hold", "held", "--lift"]).ok();
    assert_eq!(guest(cluster, 1, "held", "kv default get k"), "held");

    assert_eq!(job(cluster, "worker", "dead")["last"]["code"], "guest_trapped");
    cluster.cli(&["job", "retry", "worker", recorded(cluster, "dead").trim()]).ok();
    wait_until("its further attempts", || job(cluster, "worker", "dead")["attempts"] == 4);

    assert_eq!(job(cluster, "blocked", "waiting")["state"], "waiting");
    cluster.change(&["rollback", "blocked"]);
    wait_until("the job that waited", || job(cluster, "blocked", "waiting")["state"] == "done");
    assert_eq!(guest(cluster, 2, "blocked", "kv default get late"), "1");
}

fn assert_image_goes_on(cluster: &Cluster) {
    let key = |node| cluster.call(node, "prepared", "/").send();
    for node in cluster.nodes() {
        wait_until("its code", || key(node).status == 200);
        assert_eq!(key(node).text(), "in the image");
    }
    set_secret(cluster, &["prepared", "KEY"], "in the next").ok();
    assert_eq!(key(1).text(), "in the next");
}

#[test]
fn its_workloads_go_on_also_on_a_node_that_its_log_rebuilds() {
    let mut cluster = unpack(WORKLOADS);
    fs::remove_dir_all(cluster.path(".torpor/n3")).unwrap();
    cluster.up(&[]);
    let usage = cluster.cli(&["usage", "--from", "2000-01-01", "--json"]).json();
    let then: Value = recorded(&cluster, "usage.json").parse().unwrap();
    assert!(covers(&usage[0], &then[0]), "{usage}");
    assert_workloads_go_on(&cluster);
    assert_image_goes_on(&cluster);

    cluster.call(0, "half", "/").post("echo").once().unwrap().problem(503, "route_unavailable");
    cluster.cli(&["rollback", "half"]).fails(4, "is being restored");
    cluster
        .cli(&["tenant", "restore", "saved", "default", "--service", "half", "--number", "1"])
        .ok();
    assert_eq!(values_of_half(&cluster), HALF_VALUES);
    assert_eq!(guest(&cluster, 2, "half", "kv default get 20000"), "saved");
}

#[test]
fn the_backup_of_its_workloads_is_restored() {
    let cluster = restored(WORKLOADS, &["--number", "1"]);
    assert_workloads_go_on(&cluster);
    assert_image_goes_on(&cluster);
    assert_eq!(values_of_half(&cluster), HALF_VALUES);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn its_bucket_gives_a_tenant_back_and_takes_further_backups() {
    let (mut cluster, s3) = (unpack(WORKLOADS), S3::start());
    for folder in ["backups", "data"] {
        for object in fs::read_dir(cluster.path(&format!("bucket/{folder}"))).unwrap() {
            let object = object.unwrap();
            let name = format!("prod/{folder}/{}", object.file_name().display());
            s3.put(&name, fs::read(object.path()).unwrap());
        }
    }
    cluster.up(&[]);
    let (bucket, key) = ("s3://kept/prod", ".torpor/n1.credentials/secrets.key");
    let restore = ["tenant", "restore", bucket, "default", "--service", "half", "--key", key];
    s3.cli(&cluster, &restore).ok();
    assert_eq!(values_of_half(&cluster), HALF_VALUES);
    s3.cli(&cluster, &["cluster", "backup", bucket]).ok();
    for number in ["1", "2"] {
        s3.cli(&cluster, &["cluster", "restore", bucket, "--check", "--number", number]).ok();
    }
}

/// These expire, so the clocks go back to just after the recording.
#[test]
#[ignore = "needs faketime"]
fn its_logs_and_its_ended_jobs_are_kept() {
    let mut cluster = unpack(WORKLOADS);
    let jobs: Value = recorded(&cluster, "jobs.json").parse().unwrap();
    let then = jobs["items"][0]["ended_unix_ms"].as_u64().unwrap() / 1000 + 120;
    let behind = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs().saturating_sub(then);
    let mut up = cluster.command(&["up"]);
    let _up = Owned::spawn(up.envs(members::wrong_clock(&format!("-{behind}"))));
    wait_until("its file", || cluster.path(".torpor/cluster.json").exists());
    cluster.read_file(".torpor/cluster.json");
    assert!(covers(&cluster.cli(&["job", "list", "worker", "--json"]).json(), &jobs));
    let repeat = ["job", "send", "worker", "-d", "kv default increment done 1", "--key", "done"];
    assert_eq!(cluster.cli(&repeat).ok(), recorded(&cluster, "done"));
    wait_until("its line", || cluster.cli(&["logs", "worker"]).ok().contains("a line to keep"));
}
