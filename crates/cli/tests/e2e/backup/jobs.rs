//! Jobs in backups of the whole cluster.

use std::sync::mpsc;

use serde_json::json;

use super::*;
use crate::harness::OPEN_LOOPBACK;

#[test]
fn a_backup_with_a_waiting_job_needs_the_key() {
    let mut cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, "[jobs]");
    cluster
        .control(0, "S/app/jobs")
        .post(json!({"delay_ms": 3_600_000}).to_string())
        .send()
        .json(202);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &[]).fails(2, "jobs are sealed");
}

#[test]
fn a_job_whose_key_is_lost_ends_as_dead() {
    let mut cluster = Cluster::start(1);
    cluster.deploy("app", CAPABLE, "[jobs]\nattempts = 2\nbackoff = '10ms'");
    cluster.cli(&["hold", "app"]).ok();
    let sent = cluster.control(0, "S/app/jobs").post("{}").send().json(202);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--key-is-lost", "--nodes", "1"]).ok();
    cluster.up(&[]);
    cluster.cli(&["hold", "app", "--lift"]).ok();
    let path = format!("S/app/jobs/{}", sent["id"].as_str().unwrap());
    let job = wait_for("its end", || {
        Some(cluster.control(0, &path).send().json(200)).filter(|it| it["state"] == "dead")
    });
    assert!(job["last"].to_string().contains("not the one that sealed the job"), "{job}");
}

/// The writes of its callees may lie in a shard that was read before it ran.
#[test]
fn a_job_that_may_call_others_and_ends_during_a_backup_runs_again_after_any_restore() {
    let mut cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    server.set_nonblocking(true).unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    let grants = format!("allowed_outbound_hosts = [{url:?}]\nallowed_services = ['other']");
    cluster.deploy("app", CAPABLE, &format!("[capabilities]\n{grants}\n[jobs]"));
    let send = |cluster: &Cluster, key: &str, command: &str| {
        let job = json!({ "body": command }).to_string();
        cluster.control(0, "S/app/jobs").key(key).post(job).send().json(202)
    };
    let wait_done = |cluster: &Cluster, sent: &serde_json::Value| {
        let path = format!("S/app/jobs/{}", sent["id"].as_str().unwrap());
        wait_until("its end", || cluster.control(0, &path).send().json(200)["state"] == "done");
    };
    wait_done(&cluster, &send(&cluster, "before", "echo"));
    let open = send(&cluster, "open", &format!("fetch {url}"));
    let let_run = |cluster: &Cluster| {
        let (mut attempt, _) = wait_for("an attempt", || server.accept().ok());
        attempt.set_nonblocking(false).unwrap();
        read_request(&attempt);
        raw::send(&mut attempt, b"HTTP/1.1 204 \r\nconnection: close\r\n\r\n");
        wait_done(cluster, &open);
    };

    let ((stopped, has_stopped), (go_on, may_go_on)) = (mpsc::channel(), mpsc::channel());
    let mut pause = Some((stopped, may_go_on));
    let mut backup =
        through_proxy(&cluster, &["cluster", "backup", "saved"], move |request, forward| {
            // The cursor ends with no key, and the pass of rows.
            let is_first =
                request.starts_with(b"POST /v1/cluster/backup/rows") && request.ends_with(&[0, 1]);
            if let Some((stopped, may_go_on)) = pause.take_if(|_| is_first) {
                stopped.send(()).unwrap();
                may_go_on.recv().ok()?;
            }
            Some(forward())
        });
    wait_for("the first rows", || has_stopped.try_recv().ok());
    let_run(&cluster);
    wait_done(&cluster, &send(&cluster, "meanwhile", "echo"));
    go_on.send(()).unwrap();
    assert!(wait_for("the backup", || backup.ended()).success());

    let assert_restored = |cluster: &Cluster| {
        let_run(cluster);
        let replayed =
            ["before", "meanwhile"].map(|key| send(cluster, key, "echo")["replayed"].take());
        assert_eq!(replayed, [true, false]);
    };
    cluster.cli(&["tenant", "restore", "saved", "default", "--replace"]).ok();
    assert_restored(&cluster);
    retire(&mut cluster);
    restore(&cluster, &["--key", "old", "--nodes", "1"]).ok();
    cluster.up(&OPEN_LOOPBACK);
    assert_restored(&cluster);
}
