//! Files are stored once, last as long as their generations, and outlive what code does.

use std::fs;
use std::os::unix::fs::FileExt;

use torpor_model::Digest;
use torpor_model::files::part_name;
use torpor_packs::{Found, Reader, Wait};

use super::{MIB, manifest, noise, tenant, write};
use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Cluster, Flow, wait_for, wait_until};
use crate::members::{invite, join};

pub(super) const PART_BYTES: usize = 4 * MIB;
const STORED: &str = "/holdings/storage_bytes";

pub(super) fn reader(cluster: &Cluster, node: usize) -> Reader {
    Reader::new(cluster.data(node).join("code"))
}

pub(super) fn find(cluster: &Cluster, node: usize, part: &[u8]) -> Option<Found> {
    reader(cluster, node).find(part_name(Digest::of(part)), Wait::Yes).ok()
}

pub(super) fn wait_for_copies(cluster: &Cluster, part: &[u8], copies: usize) {
    let count = || cluster.nodes().filter_map(|node| find(cluster, node, part)).count();
    wait_until("a part to come or go", || count() == copies);
}

pub fn collect_hastily(cluster: &mut Cluster) {
    let hasty = "pause = '1s'\nwait = '1s'\nkeep_unused = '1s'".parse::<toml::Table>().unwrap();
    cluster.nodes().for_each(|node| cluster.configure(node, "collection", hasty.clone()));
    cluster.power_cut();
}

#[track_caller]
pub(super) fn assert_served(cluster: &Cluster, path: &str, bytes: &[u8]) {
    for node in cluster.nodes() {
        let answer = cluster.call(node, "site", path).send();
        assert!(answer.body == bytes, "node {node}: {answer:?}");
    }
}

#[test]
fn files_switch_with_the_generation_and_go_with_the_last_that_has_them() {
    let mut cluster = Cluster::start(3);
    let [kept, old, new] = [1, 2, 3].map(|seed| noise(seed, PART_BYTES));
    manifest(&cluster, "");
    (0..300)
        .for_each(|number| write(&cluster, &format!("pages/{number}"), noise(9 + number, 8000)));
    write(&cluster, "kept", &kept);
    write(&cluster, "film", &old);
    write(&cluster, "index.html", "one");
    cluster.change(&["deploy"]);
    let etag = |path| cluster.call(0, "site", path).send().header("etag").unwrap().to_owned();
    let (stored, etags) = (tenant(&cluster, STORED), ["/", "/pages/7"].map(etag));

    write(&cluster, "index.html", "two");
    fs::rename(cluster.path("dist/kept"), cluster.path("dist/moved")).unwrap();
    let canary = cluster.cli(&["deploy", "--canary", "50"]);
    assert!(canary.stderr.contains("new: 1 KiB"), "{canary:?}");
    assert!(tenant(&cluster, STORED) < stored + 100_000);
    for side in ["one", "two"] {
        wait_until("both sides to answer", || cluster.call(1, "site", "/").send().text() == side);
    }
    cluster.change(&["rollout", "site", "100"]);
    assert!(etag("/") != etags[0] && etag("/pages/7") == etags[1]);

    let mut begun = Flow::admitted(&cluster.call(2, "site", "/film"), Flow::finish);
    write(&cluster, "film", &new);
    assert_eq!(cluster.change(&["deploy"]), 4);
    assert!(begun.read_to_end() == (old.clone(), true));
    assert_served(&cluster, "/film", &new);
    cluster.change(&["rollback", "--to", "1"]);
    assert_served(&cluster, "/", b"one");
    assert_served(&cluster, "/film", &old);

    collect_hastily(&mut cluster);
    cluster.cli(&["prune", "site", "--keep", "1"]).ok();
    assert!(tenant(&cluster, STORED) < stored + 100_000);
    wait_for_copies(&cluster, &new, 0);
    assert_served(&cluster, "/kept", &kept);
    assert_served(&cluster, "/pages/7", &noise(16, 8000));

    cluster.cli(&["tenant", "suspend", "default"]).ok();
    cluster.call(0, "site", "/").send().problem(403, "tenant_suspended");
    assert!(cluster.control(0, "/v1/tenants/default").method("DELETE").send().status < 300);
    wait_for_copies(&cluster, &kept, 0);
}

#[test]
fn files_outlive_a_node_killed_in_mid_upload_a_lost_disk_and_damage() {
    let mut cluster = Cluster::start(3);
    let film = noise(1, 12 * PART_BYTES);
    let (first, last) = (&film[..PART_BYTES], &film[11 * PART_BYTES..]);
    manifest(&cluster, "");
    write(&cluster, "film", &film);
    let mut deploy = Owned::spawn(&mut cluster.command(&["deploy"]));
    wait_until("the upload to begin", || find(&cluster, 0, first).is_some());
    process::signal(deploy.pid(), Signal::STOP);
    cluster.kill(0);
    process::signal(deploy.pid(), Signal::CONT);
    assert!(wait_for("the deploy to end", || deploy.ended()).success());
    cluster.restart(0);
    film.chunks(PART_BYTES).for_each(|part| wait_for_copies(&cluster, part, 3));
    cluster.wait_ready(0);

    cluster.kill(1);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.restart(1);
    cluster.wait_ready(1);
    film.chunks(PART_BYTES).for_each(|part| wait_for_copies(&cluster, part, 3));
    assert_served(&cluster, "/film", &film);

    // One is met before the head has left, and the other in mid-stream.
    for part in [first, last] {
        let found = find(&cluster, 2, part).unwrap();
        let pack = fs::File::options().write(true).open(reader(&cluster, 2).pack_path(found.pack));
        pack.unwrap().write_all_at(b"damage", found.part(100..106).offset).unwrap();
    }
    wait_until("that node to serve it", || {
        assert!(cluster.call(2, "site", "/film").send().body == film);
        [first, last].iter().all(|it| reader(&cluster, 2).record(part_name(Digest::of(it))).is_ok())
    });
}

#[test]
fn files_follow_their_shard_through_splits_and_moves() {
    let mut cluster = Cluster::start(1);
    let film = noise(1, 3 * PART_BYTES);
    manifest(&cluster, "");
    write(&cluster, "film", &film);
    for page in ["one", "two"] {
        write(&cluster, "index.html", page);
        cluster.change(&["deploy"]);
    }
    let stored = tenant(&cluster, STORED);
    for (name, host) in [("n2", "127.0.0.2"), ("n3", "127.0.0.3")] {
        let token = invite(&cluster, name, host);
        let node = join(&mut cluster, name, &token);
        cluster.wait_ready(node);
    }
    wait_until("the shard to split", || {
        assert_served(&cluster, "/", b"two");
        cluster.control(0, "/v1/map").send().json(200)["ranges"].as_array().unwrap().len() >= 3
    });
    cluster.cli(&["node", "drain", "n1"]).ok();
    assert_served(&cluster, "/film", &film);

    cluster.cli(&["node", "remove", "n1"]).ok();
    cluster.kill(0);
    cluster.file.nodes.remove(0);
    assert_served(&cluster, "/film", &film);
    assert_eq!(tenant(&cluster, STORED), stored);
    cluster.change(&["rollback", "--to", "1"]);
    assert_served(&cluster, "/", b"one");
    assert!(cluster.cli(&["deploy"]).stderr.contains("new: 1 KiB"));
    cluster.cli(&["prune", "site", "--keep", "1"]).ok();
    assert_served(&cluster, "/", b"two");
    assert_served(&cluster, "/film", &film);
}

#[test]
fn files_count_toward_the_quota_and_come_back_from_a_backup() {
    let mut cluster = Cluster::start(1);
    let film = noise(1, PART_BYTES + MIB);
    let quota = cluster.control(0, "/v1/tenants/default").post(r#"{"storage_bytes": 8000000}"#);
    assert!(quota.method("PUT").send().status < 300);
    manifest(&cluster, "");
    write(&cluster, "film", &film);
    for page in ["one", "two"] {
        write(&cluster, "index.html", page);
        cluster.change(&["deploy"]);
    }
    write(&cluster, "more", noise(2, PART_BYTES));
    cluster.cli(&["deploy"]).fails(3, "quota_exceeded");
    fs::remove_file(cluster.path("dist/more")).unwrap();

    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.down();
    fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
    crate::backup::restore(&cluster, &["--nodes", "1"]).ok();
    cluster.up(&[]);
    assert_served(&cluster, "/film", &film);
    cluster.change(&["rollback", "--to", "1"]);
    assert_served(&cluster, "/", b"one");
    assert!(cluster.cli(&["deploy"]).stderr.contains("new: 1 KiB"));
    assert_served(&cluster, "/", b"two");
}
