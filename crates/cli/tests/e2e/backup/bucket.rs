//! Backups in a bucket of a real S3 server, and nodes that restore themselves from it.

use std::io::{BufRead, BufReader, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};

use super::*;
use crate::harness::{Ran, S3, raw};
use crate::metrics::reading;

const BUCKET: &str = "s3://kept/prod/eu";
const DATA: &str = "prod/eu/data";

fn back_up(cluster: &Cluster, s3: &S3, flags: &[&str]) -> Ran {
    s3.cli(cluster, &[&["cluster", "backup", BUCKET, "--json"], flags].concat())
}

fn check(cluster: &Cluster, s3: &S3, flags: &[&str]) -> Ran {
    s3.cli(cluster, &[&["cluster", "restore", BUCKET, "--check"], flags].concat())
}

fn numbers(cluster: &Cluster, s3: &S3) -> Vec<u64> {
    let listed = s3.cli(cluster, &["cluster", "restore", BUCKET, "--list", "--json"]).json();
    listed.as_array().unwrap().iter().map(|it| it["number"].as_u64().unwrap()).collect()
}

fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// It does not compress.
fn noise(bytes: usize) -> String {
    (0..bytes).map(|_| rand::random_range('!'..='~')).collect()
}

struct Follower<'a> {
    cluster: &'a Cluster,
    process: Owned,
}

impl<'a> Follower<'a> {
    fn start(cluster: &'a Cluster, s3: &S3, through: &str) -> Follower<'a> {
        let flags = ["--follow", "--interval", "100ms", "--keep", "3", "--json"];
        let mut command =
            s3.command(cluster, &[&["cluster", "backup", BUCKET], &flags[..]].concat());
        let [out, log] =
            ["follow.out", "follow.log"].map(|it| fs::File::create(cluster.path(it)).unwrap());
        command.env("AWS_ENDPOINT_URL", format!("http://{through}")).stdout(out).stderr(log);
        Follower { cluster, process: Owned::spawn(&mut command) }
    }

    /// Waits for a backup that began after this call.
    fn next(&mut self) -> Value {
        let since = unix_ms();
        wait_for("another backup", || {
            assert_eq!(self.process.ended(), None);
            let printed = fs::read(self.cluster.path("follow.out")).unwrap();
            let made = serde_json::Deserializer::from_slice(&printed).into_iter::<Value>();
            made.map_while(Result::ok).find(|it| it["started_unix_ms"].as_u64().unwrap() > since)
        })
    }

    fn wait_logged(&self, text: &str) {
        wait_until(text, || {
            fs::read_to_string(self.cluster.path("follow.log")).unwrap().contains(text)
        });
    }
}

/// Writes a counter with keys, from 0 on, until it is told to stop. Returns how many were acknowledged.
fn count_up(cluster: &Cluster, stop: &AtomicBool) -> u64 {
    (0..).find(|number| stop.load(Relaxed) || increment(cluster, *number).status != 200).unwrap()
}

fn increment(cluster: &Cluster, number: u64) -> crate::harness::Answer {
    cluster.call(2, "app", "/").key(&format!("k{number}")).post("kv default increment n 1").send()
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_region_is_lost_under_load_and_each_new_node_restores_its_own_shards() {
    // Its ports are those of the new region too.
    let (mut cluster, s3) = (Cluster::start(3), S3::start());
    deploy_with_secret(&cluster);
    let large = noise(400_000);
    (0..4).for_each(|key| _ = guest(&cluster, 1, "app", &format!("kv other set {key}\n{large}")));
    (0..12).for_each(|it| _ = cluster.deploy(&format!("s{it}"), HELLO, ""));
    cluster.cli(&["tenant", "token", "acme"]).ok();
    let mut follower = Follower::start(&cluster, &s3, &s3.address);
    follower.next();
    wait_until("the metric", || {
        let told = |node| cluster.control(node, "/metrics").send().body;
        let is_told = |it: &str| it.starts_with("torpor_backup_followed_t") && !it.ends_with(" 0");
        cluster.nodes().any(|node| str::from_utf8(&told(node)).unwrap().lines().any(is_told))
    });
    let stop = AtomicBool::new(false);
    let (before, sent) = std::thread::scope(|scope| {
        let writer = scope.spawn(|| count_up(&cluster, &stop));
        cluster.deploy_hello("late");
        let before = wait_for("a write", || {
            guest(&cluster, 0, "app", "kv default get n").parse::<u64>().ok()
        });
        follower.next();
        follower.next();
        follower.process.stop(Signal::KILL);
        stop.store(true, Relaxed);
        (before, writer.join().unwrap())
    });
    drop(follower);
    let base: u16 = cluster.file.nodes[0].calls.rsplit_once(':').unwrap().1.parse().unwrap();
    cluster.nodes().for_each(|node| cluster.kill(node));

    let members: Vec<_> = (0..10).map(|n| format!("m{n}=127.0.0.1:{}", base + 3 * n)).collect();
    let found = |count: usize, flags: &[&str]| {
        let command = ["cluster", "restore", BUCKET, "--listen", "127.0.0.1", "--cores", "1"];
        let members = members[..count].iter().map(String::as_str);
        s3.cli(
            &cluster,
            &Vec::from_iter(command.into_iter().chain(members).chain(flags.iter().copied())),
        )
    };
    found(3, &[]).fails(2, "only the key of secrets shows");
    let printed = found(3, &["--key", ".torpor"]).ok();
    assert!(printed.contains("torpor node restore") && printed.contains("acme"), "{printed}");
    assert_eq!(files_under(&cluster.path("cluster/m0/data")).len(), 1);
    let config = |node| cluster.path(&format!("cluster/m{node}/node.toml")).display().to_string();
    let configs: Vec<_> = cluster.nodes().map(config).collect();
    cluster.cli(&["node", "run", "--config", &configs[0]]).fails(1, "torpor node restore");

    // One is broken off when it has some of its shards, and run again.
    let fill = |node: usize| ["node", "restore", "--config", &configs[node], "--json"];
    let mut broken =
        s3.command(&cluster, &fill(0)).stderr(std::process::Stdio::piped()).spawn().unwrap();
    BufReader::new(broken.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    broken.kill().unwrap();
    broken.wait().unwrap();
    let filled: Vec<Value> = std::thread::scope(|scope| {
        let mut commands: Vec<_> =
            cluster.nodes().map(|it| s3.command(&cluster, &fill(it))).collect();
        let all: Vec<_> =
            commands.drain(..).map(|mut it| scope.spawn(move || run(&mut it).json())).collect();
        all.into_iter().map(|it| it.join().unwrap()).collect()
    });
    assert!(
        filled[1..].iter().all(|it| it["number"] == filled[1]["number"] && it["number"].is_u64())
    );
    // Ten nodes are two pools, and neither reads the other's code.
    found(10, &["--key", ".torpor", "--out", "large"]).ok();
    let components = |node| {
        let fill = ["node", "restore", "--config", &format!("large/m{node}/node.toml"), "--json"];
        s3.cli(&cluster, &fill).json()["read"]["components"].as_u64().unwrap()
    };
    assert_eq!(filled[1]["read"]["components"], 14);
    assert_eq!((0..10).map(components).sum::<u64>(), 5 * 14);
    assert_eq!(s3.cli(&cluster, &fill(1)).json()["number"], Value::Null);

    cluster.read_file("cluster/cluster.json");
    for node in cluster.nodes() {
        let command = [env!("CARGO_BIN_EXE_torpor"), "node", "run", "--config", &configs[node]];
        cluster.file.nodes[node].command = command.map(String::from).into();
        cluster.restart(node);
    }
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
    cluster.assert_hello(0..3, 1, "late");
    (0..12).for_each(|it| _ = cluster.call(it % 3, &format!("s{it}"), "/").send().text());
    assert_eq!(guest(&cluster, 2, "app", "env KEY"), "hush");
    assert!(guest(&cluster, 1, "app", "kv other get 3") == large);
    // No key writes twice, and none replays a success without its write.
    let kept: u64 = guest(&cluster, 0, "app", "kv default get n").parse().unwrap();
    assert!((before..=sent + 1).contains(&kept), "{before} {kept} {sent}");
    for number in 0..(kept + 3).min(sent) {
        let answer = increment(&cluster, number);
        let ran = answer.status == 200 && !answer.replayed();
        assert!(
            if number < kept { !ran } else { ran || answer.status != 200 },
            "{number} of {kept}: {answer:?}"
        );
    }
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_backup_sends_only_what_has_changed_and_keep_frees_what_no_backup_names() {
    let (cluster, s3) = (Cluster::start(1), S3::start());
    cluster.deploy("app", CAPABLE, STORES);
    let write = |key| guest(&cluster, 0, "app", &format!("kv other set {key}\n{}", noise(400_000)));
    (0..10).for_each(|key| _ = write(key));
    let stored = || s3.list(DATA).iter().map(|(_, bytes)| bytes).sum::<u64>();
    assert!(back_up(&cluster, &s3, &[]).json()["read"]["code_bytes_copied"].as_u64() > Some(0));
    let first = stored();
    write(4);
    let began = unix_ms() / 1000;
    let second = back_up(&cluster, &s3, &[]).json();
    assert_eq!(second["read"]["code_bytes_copied"], 0);
    assert_eq!(second["read"]["bytes_sent"], stored() - first);
    assert!(first > 3_000_000 && (300_000..400_000).contains(&(stored() - first)), "{second}");
    assert!(
        (began - 1..=unix_ms() / 1000).contains(&reading(&cluster, "backup_timestamp_seconds"))
    );
    assert_eq!(reading(&cluster, "backup_followed_timestamp_seconds"), 0);

    cluster.cli(&["delete", "app", "--purge"]).ok();
    cluster.cli(&["prune", "app", "--keep", "1"]).ok();
    cluster.deploy_hello("next");
    assert_eq!(back_up(&cluster, &s3, &["--keep", "2"]).json()["deleted"], json!([1]));
    check(&cluster, &s3, &["--number", "2"]).ok();
    s3.put("prod/eu/data/notes.txt", "mine");
    wait_until("the data to be swept", || {
        back_up(&cluster, &s3, &["--keep", "1", "--keep-daily", "1"]).ok();
        stored() < first - 3_000_000
    });
    assert_eq!(numbers(&cluster, &s3).len(), 1);
    check(&cluster, &s3, &["--key", ".torpor"]).ok();
    assert_eq!(s3.get("prod/eu/data/notes.txt"), "mine");

    cluster.cli(&["cluster", "backup", BUCKET]).fails(2, "AWS_ENDPOINT_URL");
    let mut wrong = s3.command(&cluster, &["cluster", "backup", BUCKET]);
    run(wrong.env("AWS_SECRET_ACCESS_KEY", "wrong")).fails(1, "SignatureDoesNotMatch");
    s3.cli(&cluster, &["cluster", "backup", "s3://absent/p"]).fails(1, "no backup was made");
    s3.cli(&cluster, &["cluster", "restore", "s3://kept/empty", "--check"])
        .fails(1, "no backup was ever finished");
}

#[test]
#[ignore = "needs SeaweedFS"]
fn damage_is_refused_by_a_restore_and_mended_by_the_next_backup() {
    let (mut cluster, s3) = (Cluster::start(1), S3::start());
    cluster.deploy("app", CAPABLE, STORES);
    guest(&cluster, 0, "app", &format!("kv other set k\n{}", noise(100_000)));
    let flip = |path: &str| {
        let mut bytes = s3.get(path).to_vec();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        s3.put(path, bytes);
    };
    let cut = |path: &str| s3.put(path, s3.get(path).slice(..1000));
    let delete = |path: &str| s3.delete(path);
    back_up(&cluster, &s3, &[]).ok();
    // The bundle of code, and then the page with the value.
    for place in 0..2 {
        for damage in [&flip as &dyn Fn(&str), &cut, &delete] {
            let (path, _) = s3.list(DATA).remove(place);
            damage(&path);
            check(&cluster, &s3, &[]).fails(1, path.strip_prefix("prod/eu/").unwrap());
            back_up(&cluster, &s3, &["--keep", "1"]).ok();
            check(&cluster, &s3, &[]).ok();
        }
    }

    // A command that remembers an object finds out too, and a damaged backup pushes no whole one out.
    let mut follower = Follower::start(&cluster, &s3, &s3.address);
    follower.next();
    delete(&s3.list(DATA)[0].0);
    follower.next();
    assert!(follower.process.stop(Signal::TERM).success());
    drop(follower);
    check(&cluster, &s3, &[]).ok();
    let whole = back_up(&cluster, &s3, &["--keep", "1"]).json()["number"].as_u64().unwrap();
    back_up(&cluster, &s3, &[]).ok();
    let manifest = |number| format!("prod/eu/backups/{number}.json");
    flip(&manifest(whole + 1));
    check(&cluster, &s3, &[]).fails(1, "damaged");
    assert!(back_up(&cluster, &s3, &["--keep", "2"]).stderr.contains("do not count"));
    assert_eq!(numbers(&cluster, &s3), [whole, whole + 1, whole + 2]);

    // Whoever can write the bucket can make a checksum, but no signature.
    let mut altered: Value = serde_json::from_slice(&s3.get(&manifest(whole + 2))).unwrap();
    altered["signature"] = altered["checksum"].clone();
    s3.put(&manifest(whole + 2), altered.to_string());
    check(&cluster, &s3, &[]).ok();
    check(&cluster, &s3, &["--key", ".torpor"]).fails(1, "not signed with this key");

    retire(&mut cluster);
    cluster.up(&["--port", "0", "--nodes", "1", "--cores", "1"]);
    back_up(&cluster, &s3, &["--keep", "1"]).fails(1, "a backup of another cluster");
    check(&cluster, &s3, &["--number", &whole.to_string(), "--key", "old"]).ok();
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Full,
    Silent,
    /// It stores the next manifest, and its answer is lost.
    LosesAnswer,
    /// It says that it has stored each object.
    Forgets,
    /// It finds nothing under a path that has this.
    Hides(&'static str),
    /// It lists the objects under a path that has this, but has moved them to an archive.
    Archives(&'static str),
    /// It makes the fault [`Fault::HasManifest`], and keeps the next manifest for as long as that lasts.
    AwaitsManifest,
    HasManifest,
}

/// Stands before the server, and takes one request on each connection.
fn proxy(s3: &S3) -> (String, Arc<Mutex<Fault>>) {
    let (listener, fault) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Fault::None)));
    let (address, server, shared) =
        (listener.local_addr().unwrap(), s3.address.clone(), fault.clone());
    let serve = move |mut client: TcpStream| {
        client.peek(&mut [0]).ok().filter(|it| *it > 0)?;
        let mut request = crate::late_orders::read_request(&client);
        let line = request.iter().position(|it| *it == b'\n')? + 1;
        let (is_put, is_manifest) =
            (request.starts_with(b"PUT"), request[..line].ends_with(b".json HTTP/1.1\r\n"));
        let first_line = String::from_utf8_lossy(&request[..line]).into_owned();
        request.splice(line..line, *b"connection: close\r\n");
        let mock = |status| {
            format!(
                "HTTP/1.1 {status}\r\netag: \"e\"\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
            )
        };
        let (fault, mut answer) = (*shared.lock().unwrap(), Vec::new());
        if fault == Fault::AwaitsManifest && is_put && is_manifest {
            *shared.lock().unwrap() = Fault::HasManifest;
            wait_until("its release", || *shared.lock().unwrap() != Fault::HasManifest);
        }
        match fault {
            Fault::Hides(it) if first_line.contains(it) => answer = mock("404 Not Found").into(),
            Fault::Archives(it) if first_line.starts_with("GET") && first_line.contains(it) => {
                let body = "<Error><Code>InvalidObjectState</Code></Error>";
                let head = format!("connection: close\r\ncontent-length: {}", body.len());
                answer = format!("HTTP/1.1 403 Forbidden\r\n{head}\r\n\r\n{body}").into();
            }
            Fault::Full if is_put => answer = mock("507 Insufficient Storage").into(),
            Fault::Forgets if is_put => answer = mock("200 OK").into(),
            Fault::Silent => _ = client.read(&mut [0]),
            _ => {
                let mut server = raw::connect(&server);
                server.write_all(&request).ok()?;
                server.read_to_end(&mut answer).ok()?;
            }
        }
        if fault == Fault::LosesAnswer && is_put && is_manifest {
            (answer, *shared.lock().unwrap()) =
                (mock("503 Service Unavailable").into(), Fault::None);
        }
        client.write_all(&answer).ok()?;
        client.shutdown(Shutdown::Write).ok()
    };
    std::thread::spawn(move || {
        for client in listener.incoming() {
            let serve = serve.clone();
            std::thread::spawn(move || serve(client.unwrap()));
        }
    });
    (address.to_string(), fault)
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_that_is_full_silent_or_forgetful_gets_no_backup_until_it_is_well() {
    let (cluster, s3) = (Cluster::start(1), S3::start());
    cluster.deploy_hello("one");
    let (address, fault) = proxy(&s3);
    let once = |with: Fault| {
        *fault.lock().unwrap() = with;
        run(&mut back_up_through(&cluster, &s3, &address, &[]))
    };
    once(Fault::LosesAnswer).ok();
    cluster.deploy_hello("two");
    once(Fault::Forgets).fails(1, "is missing or damaged");
    once(Fault::Silent).fails(1, "too slow");
    assert_eq!(numbers(&cluster, &s3), [1]);

    *fault.lock().unwrap() = Fault::None;
    let mut follower = Follower::start(&cluster, &s3, &address);
    follower.next();
    *fault.lock().unwrap() = Fault::Full;
    follower.wait_logged("507 Insufficient Storage");
    check(&cluster, &s3, &[]).ok();
    *fault.lock().unwrap() = Fault::None;
    follower.next();
    assert!(follower.process.stop(Signal::INT).success());
    for number in numbers(&cluster, &s3) {
        check(&cluster, &s3, &["--number", &number.to_string()]).ok();
    }
}

#[test]
#[ignore = "needs SeaweedFS"]
fn no_new_backup_names_an_object_that_a_rule_has_archived() {
    let (cluster, s3) = (Cluster::start(1), S3::start());
    cluster.deploy_hello("one");
    let (address, fault) = proxy(&s3);
    let mut follower = Follower::start(&cluster, &s3, &address);
    (0..2).for_each(|_| _ = follower.next());
    *fault.lock().unwrap() = Fault::Archives("/data/1-");
    // The last of these has begun since.
    let last = numbers(&cluster, &s3).pop().unwrap() + 2;
    while follower.next()["number"].as_u64() < Some(last) {}
    assert!(follower.process.stop(Signal::INT).success());
    let mut check = s3.command(&cluster, &["cluster", "restore", BUCKET, "--check"]);
    let checked = run(check.env("AWS_ENDPOINT_URL", format!("http://{address}")));
    assert!(checked.stderr.contains("warning: only the key of secrets shows"), "{checked:?}");
    checked.ok();
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_node_tells_the_backups_rows_and_is_not_taken_for_filled_without_its_plan() {
    let (cluster, s3) = (Cluster::start(1), S3::start());
    cluster.deploy_hello("one");
    let rows =
        s3.cli(&cluster, &["cluster", "backup", "s3://kept/p", "--json"]).json()["read"]["rows"]
            .take();
    let found = ["cluster", "restore", "s3://kept/p", "--key", ".torpor", "--out", "new"];
    let members = ["n1=127.0.0.1:3000", "n2=127.0.0.1:3010", "n3=127.0.0.1:3020"];
    s3.cli(&cluster, &[&found[..], &members].concat()).ok();
    let fill = |node: &str| {
        s3.cli(
            &cluster,
            &["node", "restore", "--json", "--config", &format!("new/{node}/node.toml")],
        )
    };
    assert_eq!(fill("n1").json()["read"]["rows"], rows);
    assert!(fill("n1").json()["number"].is_null());
    fs::remove_dir_all(cluster.path("new/n2/data")).unwrap();
    fill("n2").fails(1, "neither a store nor");
}

fn back_up_through(cluster: &Cluster, s3: &S3, proxy: &str, flags: &[&str]) -> Command {
    let mut command = s3.command(cluster, &[&["cluster", "backup", BUCKET], flags].concat());
    command.env("AWS_ENDPOINT_URL", format!("http://{proxy}"));
    command
}

#[test]
#[ignore = "needs SeaweedFS"]
fn keep_deletes_nothing_of_a_backup_that_it_could_not_read() {
    let (cluster, s3) = (Cluster::start(1), S3::start());
    cluster.deploy("app", CAPABLE, STORES);
    for value in ["first", "second"] {
        guest(&cluster, 0, "app", &format!("kv default set k\n{value}"));
        back_up(&cluster, &s3, &[]).ok();
    }
    let (address, fault) = proxy(&s3);
    for (hidden, keep) in [
        ("/data/1-", &["--keep", "9"][..]),
        ("/1.json", &["--keep", "9"]),
        ("/1.json", &["--keep", "1", "--keep-daily", "9"]),
    ] {
        *fault.lock().unwrap() = Fault::Hides(hidden);
        let ran = run(&mut back_up_through(&cluster, &s3, &address, keep));
        check(&cluster, &s3, &["--number", "1"]).ok();
        assert!(ran.stderr.contains("[1] are damaged"), "{ran:?}");
    }
    back_up(&cluster, &s3, &["--keep", "1"]).ok();
    assert_eq!(numbers(&cluster, &s3), [6]);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_manifest_that_comes_after_a_rival_has_deleted_its_number_is_no_backup() {
    let (cluster, s3) = (Cluster::start(1), S3::start());
    let (address, fault) = proxy(&s3);
    *fault.lock().unwrap() = Fault::AwaitsManifest;
    let mut late = back_up_through(&cluster, &s3, &address, &[]);
    std::thread::scope(|scope| {
        let late = scope.spawn(|| run(&mut late));
        wait_until("the manifest", || *fault.lock().unwrap() == Fault::HasManifest);
        (0..2).for_each(|_| _ = back_up(&cluster, &s3, &["--keep", "1"]).ok());
        *fault.lock().unwrap() = Fault::None;
        late.join().unwrap().fails(1, "another command");
    });
    assert_eq!(numbers(&cluster, &s3), [2]);
    check(&cluster, &s3, &[]).ok();
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_node_that_cannot_sign_makes_no_backup() {
    let (mut cluster, s3) = (Cluster::start(1), S3::start());
    cluster.kill(0);
    fs::remove_file(cluster.path(".torpor/n1.credentials/secrets.key")).unwrap();
    cluster.restart(0);
    cluster.wait_ready(0);
    back_up(&cluster, &s3, &[]).fails(1, "torpor secret key");
    check(&cluster, &s3, &[]).fails(1, "no backup was ever finished");
}

#[test]
#[ignore = "needs SeaweedFS"]
fn of_commands_that_write_one_bucket_at_once_none_leaves_a_backup_that_is_not_whole() {
    let (cluster, s3) = (Cluster::start(1), S3::start());
    for round in 0..4 {
        cluster.deploy(&format!("s{round}"), HELLO, "");
        let mut commands =
            [(); 3].map(|()| s3.command(&cluster, &["cluster", "backup", BUCKET, "--keep", "1"]));
        let ran = std::thread::scope(|scope| {
            commands.each_mut().map(|it| scope.spawn(|| run(it))).map(|it| it.join().unwrap())
        });
        let is_explained = |it: &Ran| {
            it.code == Some(0)
                || ["another command", "another backup", "missing or damaged"]
                    .iter()
                    .any(|cause| it.stderr.contains(cause))
        };
        assert!(ran.iter().any(|it| it.code == Some(0)) && ran.iter().all(is_explained), "{ran:?}");
        for number in numbers(&cluster, &s3) {
            check(&cluster, &s3, &["--number", &number.to_string()]).ok();
        }
    }
}
