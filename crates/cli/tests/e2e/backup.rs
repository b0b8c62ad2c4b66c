//! `torpor cluster backup` and `restore`.

mod bucket;
mod folder;
mod jobs;
mod tenant;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use torpor_model::schedule::{ScheduleEvent, ScheduleStatus};

use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Cluster, HELLO, files_under, raw, run, wait_for, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};
use crate::late_orders::read_request;
use crate::members::wrong_clock;

pub fn deploy_with_secret(cluster: &Cluster) {
    cluster.manifest("app", CAPABLE, STORES);
    run(cluster.command(&["deploy", "--secret", "KEY"]).env("KEY", "hush")).ok();
}

/// Stops the cluster, and keeps its folder as `old`.
fn retire(cluster: &mut Cluster) {
    cluster.down();
    fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
}

const RESTORE: [&str; 9] =
    ["cluster", "restore", "saved", "--data", ".torpor", "--port", "0", "--cores", "1"];

pub fn restore(cluster: &Cluster, flags: &[&str]) -> crate::harness::Ran {
    cluster.cli(&[&RESTORE, flags].concat())
}

/// Starts a command whose requests go through `proxy`. That gets each one and a way to the node, and gives
/// the answer, or none for good.
fn through_proxy(
    cluster: &Cluster,
    arguments: &[&str],
    mut proxy: impl FnMut(&[u8], &dyn Fn() -> Vec<u8>) -> Option<Vec<u8>> + Send + 'static,
) -> Owned {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, node) =
        (listener.local_addr().unwrap().to_string(), cluster.file.nodes[0].control.clone());
    std::thread::spawn(move || {
        for client in listener.incoming() {
            let mut client = client.unwrap();
            let request = read_request(&client);
            let (line, rest) =
                request.split_at(request.iter().position(|it| *it == b'\n').unwrap() + 1);
            let forward = || {
                let (mut node, mut answer) = (raw::connect(&node), Vec::new());
                raw::send(&mut node, &[line, b"connection: close\r\n", rest].concat());
                node.read_to_end(&mut answer).unwrap();
                answer
            };
            match proxy(&request, &forward) {
                Some(answer) => raw::send(&mut client, &answer),
                None => return drop(client.read(&mut [0])),
            }
        }
    });
    let mut command = cluster.command(arguments);
    command.args(["--server", &address]).env("TORPOR_TOKEN", &cluster.file.token);
    Owned::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()))
}

/// Its ticks come every second, and would be fired however late.
pub fn deploy_ticking(cluster: &Cluster) {
    cluster.deploy("tick", HELLO, "schedules = [{cron = '* * * * * *', path = '/', grace = '1h'}]");
}

/// Waits until the present tick has fired, by the right clock.
pub fn wait_ticking(cluster: &Cluster, node: usize) -> ScheduleStatus {
    let unix_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let since_ms = unix_ms();
    wait_for("a tick to fire", || {
        let mut page = cluster.control(node, "S/tick/schedules").send().json(200);
        let status: ScheduleStatus = serde_json::from_value(page["items"][0].take()).unwrap();
        let ScheduleEvent::Fired(last) = status.recent.first()? else { return None };
        (since_ms..unix_ms()).contains(&last.tick_unix_ms).then_some(status)
    })
}

/// `kept` was read after the state that was gone on from, and `lost` before the old replicas stopped.
pub fn assert_none_fired_again(kept: &ScheduleStatus, lost: &ScheduleStatus, now: &ScheduleStatus) {
    let new_ticks = (now.next_tick_unix_ms - lost.next_tick_unix_ms) / 1000;
    assert!(lost.fired > kept.fired && now.fired <= kept.fired + new_ticks, "{lost:?}\n{now:?}");
}

#[test]
fn a_cluster_of_another_size_serves_all_that_was_acknowledged() {
    let mut cluster = Cluster::start(3);
    deploy_with_secret(&cluster);
    guest(&cluster, 0, "app", "kv default set k\nkept");
    let large = "v".repeat(400_000);
    for key in 0..8 {
        guest(&cluster, 1, "app", &format!("kv other set {key}\n{large}"));
    }
    cluster.deploy_hello("first");
    deploy_ticking(&cluster);
    cluster
        .control(0, "/v1/tenants/acme")
        .post(r#"{"services": 7}"#)
        .method("PUT")
        .send()
        .json(201);
    let token = cluster.control(0, "/v1/tenants/acme/tokens").post("").send().json(201);
    let token = token["token"].as_str().unwrap();
    let refused = run(cluster.command(&["cluster", "backup", "saved"]).env("TORPOR_TOKEN", token));
    refused.fails(1, "needs the operator's token");
    assert!(!cluster.path("saved").exists());

    let copied = || {
        let result = cluster.cli(&["cluster", "backup", "saved", "--json"]).json();
        result["read"]["code_bytes_copied"].as_u64().unwrap()
    };
    assert!(copied() > 0);
    cluster.deploy_hello("second");
    assert!(!cluster.call(0, "hello", "/").key("once").send().replayed());
    cluster.kill(0);
    assert_eq!(copied(), 0);
    assert_eq!(cluster.deploy_hello("lost"), 3);
    let old_token = cluster.file.token.clone();
    retire(&mut cluster);

    restore(&cluster, &[]).fails(2, "default/app has secrets");
    cluster.cli(&["cluster", "init", "--out", "other", "a=127.0.0.1"]).ok();
    restore(&cluster, &["--key", "other/operator.secrets"]).fails(1, "does not open the secrets");
    cluster.cli(&["cluster", "restore", "saved", "--key", "old", "far=127.0.0.1"]).ok();
    let key = |folder: &str| fs::read(cluster.path(folder).join("secrets.key")).unwrap();
    assert!(
        [key("cluster/far/credentials"), key("cluster/operator.secrets")]
            .iter()
            .all(|it| *it == key("old/n1.credentials"))
    );
    restore(&cluster, &["--key", "old/ca.key", "--nodes", "4", "--keep-tokens"]).ok();
    restore(&cluster, &["--key", "old"]).fails(1, "holds a cluster already");
    cluster.up(&[]);
    cluster.assert_hello(0..4, 2, "second");
    assert!(cluster.call(3, "hello", "/").key("once").send().replayed());
    assert_eq!(guest(&cluster, 3, "app", "env KEY"), "hush");
    assert_eq!(guest(&cluster, 2, "app", "kv default get k"), "kept");
    assert!(guest(&cluster, 1, "app", "kv other get 7") == large);
    let tenant = cluster.anonymous(0, "/v1/tenants/acme").token(token).send().json(200);
    assert_eq!(tenant["quotas"]["services"], 7);
    assert_eq!(cluster.anonymous(0, "/v1/cluster").token(&old_token).send().status, 401);
    wait_ticking(&cluster, 0);
    for node in cluster.nodes() {
        let metrics = cluster.control(node, "/metrics").send().body;
        let mut repairs =
            str::from_utf8(&metrics).unwrap().lines().filter(|it| it.contains("CodeRepaired"));
        assert!(repairs.all(|line| line.ends_with(" 0")));
    }

    // The number that was lost is never given again, and the history before the gap is kept.
    let next = cluster.deploy_hello("third");
    assert!(next > 3);
    assert_eq!(cluster.change(&["rollback", "--to", "1"]), next + 1);
    cluster.assert_hello(0..4, next + 1, "first");
    cluster.cli(&["cluster", "backup", "saved"]).fails(1, "a backup of another cluster");

    // A member that joins gets the old key of secrets too.
    let token = crate::members::invite(&cluster, "new", "127.0.0.2");
    fs::write(cluster.path("token"), token).unwrap();
    cluster.cli(&["node", "join", "token"]).ok();
    let key = |folder: &str| fs::read(cluster.path(folder).join("secrets.key")).unwrap();
    assert_eq!(key("new/credentials"), key("old/n1.credentials"));
}

#[test]
fn a_backup_under_keyed_writes_has_each_key_with_its_write_or_with_no_promise() {
    const WRITERS: usize = 8;
    let mut cluster = Cluster::start(3);
    // Their data lies in shards that are read early and late.
    let services = ["a", "b", "c", "d"];
    services.iter().for_each(|service| _ = cluster.deploy(service, CAPABLE, STORES));
    let service_of = |key: usize| services[key % services.len()];
    let write = |cluster: &Cluster, key: usize| {
        let call = cluster.call(key % 3, service_of(key), "/").key(&key.to_string());
        call.post(format!("kv default increment {key} 1")).send()
    };
    let before: Vec<_> = (0..WRITERS).filter(|key| write(&cluster, *key).status == 200).collect();
    let done = AtomicBool::new(false);
    let sent: Vec<usize> = std::thread::scope(|scope| {
        let writers = (WRITERS..2 * WRITERS).map(|first| {
            let keys = (first..).step_by(WRITERS).take_while(|_| !done.load(Relaxed));
            scope.spawn(|| keys.inspect(|key| _ = write(&cluster, *key)).collect::<Vec<_>>())
        });
        let writers: Vec<_> = writers.collect();
        let backup = cluster.cli(&["cluster", "backup", "saved"]);
        done.store(true, Relaxed);
        backup.ok();
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    retire(&mut cluster);
    restore(&cluster, &["--nodes", "3"]).ok();
    cluster.up(&[]);

    let check = |key: usize| {
        let answer = write(&cluster, key);
        let count = guest(&cluster, 0, service_of(key), &format!("kv default get {key}"));
        match answer.status {
            200 => assert_eq!((answer.text(), &*count), ("1", "1"), "key {key}"),
            _ => assert!(["1", "absent"].contains(&&*count) && answer.outcome() != "undecided"),
        }
        answer
    };
    assert!(before.into_iter().map(check).all(|answer| answer.replayed() && answer.status == 200));
    std::thread::scope(|scope| {
        for keys in sent.chunks(sent.len() / WRITERS + 1) {
            scope.spawn(|| keys.iter().for_each(|key| _ = check(*key)));
        }
    });
}

#[test]
fn a_restore_by_a_wrong_clock_repeats_no_tick_and_says_why_it_holds_any_back() {
    let mut cluster = Cluster::start(1);
    deploy_ticking(&cluster);
    cluster.call(0, "tick", "/").key("once").send().text();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let kept = wait_ticking(&cluster, 0);
    let [.., lost] = [(); 3].map(|()| wait_ticking(&cluster, 0));
    for offset in ["-2m", "+1d", "+0"] {
        cluster.down();
        fs::remove_dir_all(cluster.path(".torpor")).unwrap();
        run(cluster.command(&RESTORE).args(["--nodes", "1"]).envs(wrong_clock(offset))).ok();
        cluster.up(&[]);
        if offset == "+1d" {
            // The node's own clock may be the one that is a day behind, among ticks that have fired.
            let log = || fs::read_to_string(cluster.path(".torpor/n1.log")).unwrap();
            wait_until("the node to say why it waits", || log().contains("ClocksDisagree"));
            let page = cluster.control(0, "S/tick/schedules").send().json(200);
            assert!(page["items"][0]["fired"].as_u64().unwrap() <= kept.fired, "{page}");
        } else {
            assert_none_fired_again(&kept, &lost, &wait_ticking(&cluster, 0));
        }
        assert!(cluster.call(0, "tick", "/").key("once").send().replayed());
    }
}

#[test]
fn no_restore_gives_a_generation_again_and_each_lists_the_tokens_that_it_brings_back() {
    let mut cluster = Cluster::start(1);
    let token = cluster.cli(&["tenant", "token", "acme", "--label", "ci", "--json"]).json();
    let id = token["id"].as_str().unwrap();
    let (mut highest, mut said) = (cluster.deploy_hello("first"), String::new());
    for backs_up in [true, true, false, false] {
        if backs_up {
            let _of_the_last_cluster = fs::remove_dir_all(cluster.path("saved"));
            cluster.cli(&["cluster", "backup", "saved"]).ok();
        }
        cluster.cli(&["tenant", "revoke", "acme", id]).ok();
        cluster.down();
        fs::remove_dir_all(cluster.path(".torpor")).unwrap();
        said = restore(&cluster, &["--nodes", "1", "--keep-tokens"]).ok();
        cluster.up(&[]);
        let earlier = std::mem::replace(&mut highest, cluster.deploy_hello("next"));
        assert!(highest > earlier, "{highest} after {earlier}");
    }
    assert!(said.lines().any(|line| line.split_whitespace().eq(["acme", id, "ci"])), "{said}");
}

#[test]
fn secrets_that_were_set_again_after_a_lost_key_survive_the_next_restore() {
    let mut cluster = Cluster::start(1);
    deploy_with_secret(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--key-is-lost", "--nodes", "1"]).ok();
    cluster.up(&[]);
    deploy_with_secret(&cluster);
    ["old", "saved"].iter().for_each(|it| fs::remove_dir_all(cluster.path(it)).unwrap());

    // The history still has a generation that only the lost key opens.
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--key", "old", "--nodes", "1"]).ok();
    cluster.up(&[]);
    assert_eq!(guest(&cluster, 0, "app", "env KEY"), "hush");
}

#[test]
fn no_backup_that_is_damaged_or_unfinished_is_taken_for_whole() {
    let mut cluster = Cluster::start(2);
    cluster.deploy_hello("kept");
    fs::create_dir(cluster.path("mine")).unwrap();
    fs::write(cluster.path("mine/notes.txt"), "mine").unwrap();
    cluster.cli(&["cluster", "backup", "mine"]).fails(1, "holds \"notes.txt\" but no backup");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let check = || cluster.cli(&["cluster", "restore", "saved", "--check"]);
    let holds_data = |path: &&std::path::PathBuf| {
        !["index", "checkpoint"].iter().any(|name| path.ends_with(name))
    };
    let files = files_under(&cluster.path("saved"));
    for file in files.iter().filter(holds_data) {
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() - 1]] {
            fs::write(file, damaged).unwrap();
            check().fails(1, "damaged");
        }
        fs::remove_file(file).unwrap();
        assert_eq!(check().code, Some(1));
        fs::write(file, whole).unwrap();
    }
    check().ok();

    // The next backup mends code that was damaged, and one that fails leaves the last as it is.
    let pack = files.iter().find(|it| it.parent().is_some_and(|it| it.ends_with("packs"))).unwrap();
    damage(pack);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    check().ok();
    cluster.deploy("later", CAPABLE, "");
    for node in cluster.nodes() {
        cluster.kill(node);
        fs::remove_dir_all(cluster.data(node).join("code")).unwrap();
    }
    cluster.nodes().for_each(|node| cluster.restart(node));
    wait_until("the shards to answer", || cluster.cli(&["list"]).code == Some(0));
    for dir in ["saved", "fresh"] {
        cluster.cli(&["cluster", "backup", dir]).fails(3, "has a sound copy");
    }
    cluster
        .cli(&["cluster", "restore", "fresh", "--check"])
        .fails(1, "no backup was ever finished");
    retire(&mut cluster);
    restore(&cluster, &["--nodes", "1"]).ok();
    cluster.up(&[]);
    cluster.assert_hello(0..1, 1, "kept");
}

fn damage(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn first_rows(cluster: &Cluster) -> std::path::PathBuf {
    let is_rows = |path: &std::path::PathBuf| {
        path.ends_with("0") && path.parent().unwrap().to_string_lossy().contains("/rows-")
    };
    files_under(&cluster.path("saved")).into_iter().find(is_rows).unwrap()
}

#[test]
fn either_key_file_of_a_restored_cluster_opens_its_secrets_by_itself() {
    let mut cluster = Cluster::start(1);
    deploy_with_secret(&cluster);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--key", "old", "--nodes", "1"]).ok();
    let key = |folder: &str| fs::read(cluster.path(folder).join("secrets.key")).unwrap();
    for file in ["ca.key", "secrets.key"] {
        fs::copy(cluster.path(".torpor").join(file), cluster.path("kept")).unwrap();
        cluster.cli(&["cluster", "restore", "saved", "--check", "--key", "kept"]).ok();
        cluster.cli(&["secret", "key", "kept", "."]).ok();
        assert_eq!(key("."), key("old/n1.credentials"));
        fs::remove_file(cluster.path("secrets.key")).unwrap();
    }
}

#[test]
fn a_restore_that_is_broken_off_leaves_nothing_for_good_and_no_empty_cluster() {
    let mut cluster = Cluster::start(1);
    cluster.deploy_hello("kept");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    // A restore reads this once to check it, and waits for it again while it writes.
    let (pipe, rows) = (first_rows(&cluster), fs::read(first_rows(&cluster)).unwrap());
    let written = || files_under(&cluster.path("new"));
    let names = || {
        Vec::from_iter(fs::read_dir(cluster.path("new")).unwrap().map(|it| it.unwrap().file_name()))
    };
    let begin = |target: &[&str]| {
        fs::remove_file(&pipe).unwrap();
        run(std::process::Command::new("mkfifo").arg(&pipe)).ok();
        let command = [&["cluster", "restore", "saved"], target].concat();
        let restoring = Owned::spawn(&mut cluster.command(&command));
        fs::write(&pipe, &rows).unwrap();
        wait_until("it to write", || written().iter().any(|file| file.ends_with("ca.key")));
        restoring
    };
    let out = ["--out", "new/here", "n1=127.0.0.1"];
    let data = ["--data", "new/here", "--port", "0", "--nodes", "1"];
    for target in [&out[..], &data] {
        let mut restoring = begin(target);
        let mut awaited = fs::File::create(&pipe).unwrap();
        fs::remove_file(&pipe).and_then(|()| fs::write(&pipe, &rows)).unwrap();
        process::signal(restoring.pid(), Signal::INT);
        awaited.write_all(&rows).unwrap();
        // It may have been through its last row before it heard of the signal.
        match wait_for("it to end", || restoring.ended()).code() {
            Some(0) => assert_eq!(names(), ["here"]),
            code => assert_eq!((code, names()), (Some(1), Vec::new())),
        }
        fs::remove_dir_all(cluster.path("new")).unwrap();
    }

    begin(&data).stop(Signal::KILL);
    cluster.cli(&["up", "--data", "new/here", "--port", "0"]).fails(1, ".restoring");
    fs::remove_dir_all(cluster.path("new")).unwrap();
    begin(&out).stop(Signal::KILL);
    cluster.cli(&[&["cluster", "init"], &out[..]].concat()).ok();
    assert_eq!(names(), ["here"]);
}

#[test]
fn a_restore_suspends_tokens_and_wants_the_key_that_outcomes_need() {
    let mut cluster = Cluster::start(1);
    let token = cluster.cli(&["tenant", "token", "--json"]).json();
    cluster.deploy_hello("hi");
    let call = |cluster: &Cluster| cluster.call(0, "hello", "/").key("k").token("ann").send();
    call(&cluster).text();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    cluster.cli(&["cluster", "init", "--out", "other", "a=127.0.0.1"]).ok();
    let restore = |flags: &[&str]| restore(&cluster, flags);
    restore(&[]).fails(2, "some outcomes are replayed only with the key");
    restore(&["--key", "other/operator.secrets"]).fails(1, "another cluster's key");
    assert!(restore(&["--key", "old", "--nodes", "1"]).ok().contains("are suspended"));
    cluster.up(&[]);
    assert!(call(&cluster).replayed());
    let list = cluster.anonymous(0, "/v1/tenants/default/services");
    let list = list.token(token["token"].as_str().unwrap());
    list.send().problem(401, "unauthorized");
    cluster.cli(&["tenant", "reinstate", token["id"].as_str().unwrap()]).ok();
    list.send().json(200);

    // The version lies outside the checksum.
    let manifest = fs::read_to_string(cluster.path("saved/backup.json")).unwrap();
    let manifest = manifest.replace("\"version\": 7", "\"version\": 1");
    fs::write(cluster.path("saved/backup.json"), manifest).unwrap();
    let old = ["cluster", "restore", "saved", "--key", "old", "a=127.0.0.1"];
    cluster.cli(&old).fails(2, "--keys-may-repeat");
}

#[test]
fn a_copy_by_hard_links_is_not_changed_and_a_restore_needs_no_index() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("kept");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let mut copy = std::process::Command::new("cp");
    run(copy.args(["-al", "saved", "copy"]).current_dir(cluster.path(""))).ok();
    let files = || files_under(&cluster.path("copy"));
    let contents = || Vec::from_iter(files().iter().map(|it| fs::read(it).unwrap()));
    let before = contents();
    cluster.deploy("later", CAPABLE, "");
    cluster.cli(&["cluster", "backup", "saved", "--keep", "1"]).ok();
    assert!(contents() == before);

    let index = files().into_iter().find(|it| it.ends_with("index")).unwrap();
    fs::write(&index, vec![0; fs::read(&index).unwrap().len()]).unwrap();
    let damaged = contents();
    cluster.cli(&["cluster", "restore", "copy", "--check"]).ok();
    assert!(contents() == damaged);
}

#[test]
fn a_drill_serves_calls_and_leaves_schedules_and_jobs_alone() {
    let mut cluster = Cluster::start(1);
    deploy_ticking(&cluster);
    cluster.deploy("work", HELLO, "jobs.public = true");
    wait_ticking(&cluster, 0);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--nodes", "1", "--drill"]).ok();
    cluster.up(&[]);
    let fired = |cluster: &Cluster| {
        cluster.control(0, "S/tick/schedules").send().json(200)["items"][0]["fired"].take()
    };
    let before = fired(&cluster);
    let job = cluster.call(0, "work", "/").header("prefer", "respond-async").send().json(202);
    let job = format!("S/work/jobs/{}", job["id"].as_str().unwrap());
    let state = |cluster: &Cluster| cluster.control(0, &job).send().json(200)["state"].take();
    cluster.deploy("new", HELLO, "schedules = [{cron = '* * * * * *', path = '/'}]");
    cluster.call(0, "tick", "/").send().text();
    // Nothing marks that a tick has been left alone.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!((fired(&cluster), state(&cluster)), (before, "waiting".into()));

    cluster.down();
    cluster.configure(0, "drill", false);
    cluster.up(&[]);
    wait_ticking(&cluster, 0);
    wait_until("the job", || state(&cluster) == "done");
}

#[test]
fn a_node_that_is_invited_to_a_drill_takes_part_in_it() {
    let mut cluster = Cluster::start(1);
    let joins_drill = |cluster: &Cluster, name: &str| {
        let token = crate::members::invite(cluster, name, "127.0.0.2");
        fs::write(cluster.path("token"), token).unwrap();
        cluster.cli(&["node", "join", "token"]).ok();
        torpor_server::NodeConfig::load(&cluster.path(name).join("node.toml")).unwrap().drill
    };
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    assert!(!joins_drill(&cluster, "n2"));
    retire(&mut cluster);
    restore(&cluster, &["--nodes", "1", "--drill"]).ok();
    cluster.up(&[]);
    assert!(joins_drill(&cluster, "n3"));
}
