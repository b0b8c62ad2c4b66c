//! A folder of several backups: none replaces another, and only `--keep` deletes.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};

use super::{damage, restore, retire};
use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Cluster, PROBE, Ran, files_under, run, wait_for, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};
use crate::members::wrong_clock;
use crate::rolling::numbered;

const BACKUP: [&str; 4] = ["cluster", "backup", "saved", "--json"];

fn back_up(cluster: &Cluster, flags: &[&str]) -> Ran {
    cluster.cli(&[&BACKUP, flags].concat())
}

fn list(cluster: &Cluster) -> Vec<Value> {
    serde_json::from_value(cluster.cli(&["cluster", "restore", "saved", "--list", "--json"]).json())
        .unwrap()
}

fn check(cluster: &Cluster, flags: &[&str]) -> Ran {
    cluster.cli(&[&["cluster", "restore", "saved", "--check", "--json"], flags].concat())
}

/// The numbers of all backups, each of which must be sound.
#[track_caller]
fn sound(cluster: &Cluster) -> Vec<u64> {
    let numbers = list(cluster).into_iter().map(|it| it["number"].as_u64().unwrap());
    numbers.inspect(|it| _ = check(cluster, &["--number", &it.to_string()]).ok()).collect()
}

/// Of one backup's own files, its manifest and its folder of rows.
fn files_of(cluster: &Cluster, number: u64) -> [PathBuf; 2] {
    let backup = list(cluster).into_iter().find(|it| it["number"] == number).unwrap();
    [0, 1].map(|it| cluster.path("saved").join(backup["files"][it].as_str().unwrap()))
}

fn bytes_in(cluster: &Cluster, folder: &str) -> u64 {
    files_under(&cluster.path(folder)).iter().map(|it| it.metadata().unwrap().len()).sum()
}

fn deploy_with_data(cluster: &Cluster) {
    cluster.deploy("shop", CAPABLE, STORES);
    guest(cluster, 0, "shop", "kv default set order\npaid");
}

fn erase(cluster: &Cluster) {
    cluster.cli(&["delete", "shop", "--purge"]).ok();
    cluster.cli(&["prune", "shop", "--keep", "1"]).ok();
}

fn assert_data_is_in(mut cluster: Cluster, number: &str) {
    retire(&mut cluster);
    let said = restore(&cluster, &["--nodes", "1", "--number", number, "--json"]).json();
    assert_eq!(said["number"].to_string(), number);
    cluster.up(&[]);
    assert_eq!(guest(&cluster, 0, "shop", "kv default get order"), "paid");
}

#[test]
fn what_was_purged_by_mistake_outlasts_the_next_backups() {
    let cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    back_up(&cluster, &[]).ok();
    erase(&cluster);
    back_up(&cluster, &[]).ok();
    let third = back_up(&cluster, &["--keep", "3"]).json();
    assert_eq!((&third["kept"], &third["deleted"]), (&json!([1, 2, 3]), &json!([])));
    assert_eq!(check(&cluster, &[]).json()["read"]["components"], 0);
    check(&cluster, &["--number", "4"]).fails(1, "no backup 4");
    assert_data_is_in(cluster, "1");
}

#[test]
fn a_backup_outlasts_those_of_its_cluster_after_the_loss_of_all_disks() {
    let mut cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    back_up(&cluster, &[]).ok();
    for _ in 0..2 {
        lose_all_and_recover(&mut cluster);
        back_up(&cluster, &[]).ok();
    }
    assert_eq!(sound(&cluster), [1, 2, 3]);
    assert_data_is_in(cluster, "1");
}

fn lose_all_and_recover(cluster: &mut Cluster) {
    cluster.down();
    fs::remove_dir_all(cluster.data(0)).unwrap();
    fs::remove_file(cluster.path(".torpor/cluster.json")).unwrap();
    cluster.up = Some(Owned::spawn(&mut cluster.command(&["up", "--wait", "10m"])));
    let recover = ["cluster", "recover", "--empty", "--json"];
    let code = wait_for("a plan", || {
        let plan: Value = serde_json::from_str(&cluster.cli(&recover).stdout).ok()?;
        plan["groups"].get(1).and(plan["code"].as_str()).map(String::from)
    });
    cluster.cli(&["list"]).fails(3, "is not ready");
    cluster.cli(&[&recover[..], &["--confirm", &code]].concat()).ok();
    wait_until("the cluster to be ready", || cluster.path(".torpor/cluster.json").exists());
    cluster.read_file(".torpor/cluster.json");
}

#[test]
fn a_backup_outlasts_those_of_its_cluster_after_that_was_put_back_in_time() {
    let mut cluster = Cluster::start(1);
    back_up(&cluster, &[]).ok();
    cluster.down();
    run(Command::new("cp").args(["-a", ".torpor", "copy"]).current_dir(cluster.path(""))).ok();
    cluster.up(&[]);
    deploy_with_data(&cluster);
    back_up(&cluster, &[]).ok();
    cluster.down();
    fs::remove_dir_all(cluster.path(".torpor")).unwrap();
    fs::rename(cluster.path("copy"), cluster.path(".torpor")).unwrap();
    cluster.up(&[]);
    // Its log grows beyond the one that was lost.
    (0..20).for_each(|_| _ = cluster.cli(&["tenant", "token"]).ok());
    back_up(&cluster, &[]).ok();
    assert_eq!(sound(&cluster), [1, 2, 3]);
    assert_data_is_in(cluster, "2");
}

#[test]
fn keep_frees_the_rows_and_the_code_that_only_older_backups_have() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("stays");
    deploy_with_data(&cluster);
    back_up(&cluster, &[]).ok();
    erase(&cluster);
    for bad in ["0", "-1", "all", "1.5"] {
        back_up(&cluster, &[&format!("--keep={bad}")]).fails(2, "1 or more");
    }
    assert_eq!(back_up(&cluster, &["--keep", "2"]).json()["read"]["code_bytes_copied"], 0);
    assert_eq!(sound(&cluster), [1, 2]);
    fs::write(cluster.path("saved/notes.txt"), "mine").unwrap();
    assert_eq!(back_up(&cluster, &["--keep", "1"]).json()["deleted"], json!([1, 2]));
    assert_eq!(fs::read(cluster.path("saved/notes.txt")).unwrap(), b"mine");

    cluster.cli(&["cluster", "backup", "fresh"]).ok();
    assert!(bytes_in(&cluster, "saved") < bytes_in(&cluster, "fresh") + 1024);
    back_up(&cluster, &[]).ok();
    assert_eq!(sound(&cluster), [3, 4], "no number is given twice");
}

#[test]
fn no_wrong_clock_changes_which_backup_is_the_newest() {
    let cluster = Cluster::start(1);
    for clock in ["+3650d", "+0", "-3650d"] {
        run(cluster.command(&BACKUP).args(["--keep", "2"]).envs(wrong_clock(clock))).ok();
    }
    assert_eq!(sound(&cluster), [2, 3]);
    let started = |it: &Value| it["started_unix_ms"].as_u64().unwrap();
    assert!(started(&check(&cluster, &[]).json()) < started(&list(&cluster)[0]));
}

#[test]
fn a_damaged_backup_is_never_passed_over_in_silence_and_displaces_no_sound_one() {
    let cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    (0..2).for_each(|_| _ = back_up(&cluster, &[]).ok());
    damage(&files_of(&cluster, 2)[1].join("0"));
    back_up(&cluster, &[]).ok();
    let whole = fs::read(cluster.path("saved/backup.json")).unwrap();
    damage(&cluster.path("saved/backup.json"));
    check(&cluster, &[]).fails(1, "--list");
    assert!(list(&cluster)[2]["error"].as_str().unwrap().contains("damaged"));

    erase(&cluster);
    let fourth = back_up(&cluster, &["--keep", "2"]);
    assert!(fourth.stderr.contains("cannot be read"), "{fourth:?}");
    assert_eq!(fourth.json()["kept"], json!([1, 2, 3, 4]));
    fs::write(cluster.path("saved/backup-3.json"), whole).unwrap();
    ["1", "3"].into_iter().for_each(|number| _ = check(&cluster, &["--number", number]).ok());
    assert_eq!(back_up(&cluster, &["--keep", "2"]).json()["deleted"], json!([1, 2, 3]));
    assert_eq!(sound(&cluster), [4, 5]);
}

/// Backs up, and then cuts off all code that this run has added.
fn back_up_and_lose_new_code(cluster: &Cluster) {
    let before = files_under(&cluster.path("saved"));
    back_up(cluster, &[]).ok();
    let mut added = files_under(&cluster.path("saved"));
    added.retain(|it| it.parent().unwrap().ends_with("packs") && !before.contains(it));
    let [pack] = &added[..] else { panic!("{added:?}") };
    fs::write(pack, vec![0; pack.metadata().unwrap().len() as usize]).unwrap();
    check(cluster, &[]).fails(1, "damaged");
}

#[test]
fn a_backup_with_damaged_code_displaces_no_sound_one() {
    let cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    back_up(&cluster, &[]).ok();
    cluster.deploy("probe", PROBE, "");
    back_up_and_lose_new_code(&cluster);
    erase(&cluster);
    cluster.cli(&["delete", "probe", "--purge"]).ok();
    cluster.cli(&["prune", "probe", "--keep", "1"]).ok();
    let third = back_up(&cluster, &["--keep", "2"]);
    assert!(third.stderr.contains("backup 2 cannot be read"), "{third:?}");
    assert_eq!(third.json()["kept"], json!([1, 2, 3]));
    assert_data_is_in(cluster, "1");
}

#[test]
fn a_new_backup_counts_on_no_damaged_engine_that_only_earlier_ones_had() {
    let cluster = Cluster::start(1);
    // From the second on, they share an engine.
    let deploy = |number| {
        fs::write(cluster.path("shop.wasm"), numbered(CAPABLE, number)).unwrap();
        fs::write(cluster.path("torpor.toml"), "name = 'shop'\nsource = 'shop.wasm'").unwrap();
        cluster.cli(&["deploy"]).ok();
    };
    deploy(1);
    back_up(&cluster, &[]).ok();
    deploy(2);
    back_up_and_lose_new_code(&cluster);
    erase(&cluster);
    deploy(3);
    back_up(&cluster, &[]).ok();
    check(&cluster, &[]).ok();
}

#[test]
fn a_manifest_that_is_there_twice_counts_once() {
    let cluster = Cluster::start(1);
    (0..2).for_each(|_| _ = back_up(&cluster, &[]).ok());
    fs::copy(cluster.path("saved/backup.json"), cluster.path("saved/backup-2.json")).unwrap();
    assert_eq!(back_up(&cluster, &["--keep", "3"]).json()["deleted"], json!([]));
    assert_eq!(sound(&cluster), [1, 2, 3, 4]);
}

#[test]
fn a_folder_is_left_alone_while_no_manifest_can_be_read_to_tell_whose_it_is() {
    let mut cluster = Cluster::start(1);
    back_up(&cluster, &[]).ok();
    retire(&mut cluster);
    restore(&cluster, &["--nodes", "1"]).ok();
    cluster.up(&[]);
    let [manifest, away] = ["saved/backup.json", "away"].map(|it| cluster.path(it));
    fs::rename(&manifest, &away).unwrap();
    std::os::unix::fs::symlink("nowhere", &manifest).unwrap();
    back_up(&cluster, &["--keep", "1"]).fails(1, "cannot read backup.json");
    fs::rename(away, manifest).unwrap();
    back_up(&cluster, &["--keep", "1"]).fails(1, "another cluster");
    assert_eq!(sound(&cluster), [1]);
}

#[test]
fn a_folder_that_a_later_release_has_written_is_left_alone() {
    let cluster = Cluster::start(1);
    back_up(&cluster, &[]).ok();
    fs::write(cluster.path("saved/backup.json"), r#"{"version": 200}"#).unwrap();
    back_up(&cluster, &["--keep", "1"]).fails(1, "version 200");
}

#[test]
fn a_backup_that_cannot_remove_an_earlier_one_is_made_all_the_same() {
    let cluster = Cluster::start(1);
    back_up(&cluster, &[]).ok();
    // A file in the place of a folder cannot be removed as one.
    let [_, rows] = files_of(&cluster, 1);
    fs::remove_dir_all(&rows).and_then(|()| fs::write(&rows, "")).unwrap();
    let again = back_up(&cluster, &["--keep", "1"]);
    assert!(again.code == Some(0) && again.stderr.contains("not freed"), "{again:?}");
    assert_eq!(sound(&cluster), [2]);
}

#[test]
fn a_run_that_is_killed_or_meets_another_loses_nothing() {
    let cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    back_up(&cluster, &[]).ok();
    erase(&cluster);
    // A run locks the folder and reads all manifests before it writes, so this one holds it there.
    let pipe = cluster.path("saved/backup-0.json");
    run(Command::new("mkfifo").arg(&pipe)).ok();
    let mut first = Owned::spawn(cluster.command(&BACKUP).args(["--keep", "1"]));
    let awaited = fs::File::create(&pipe).unwrap();
    back_up(&cluster, &["--keep", "1"]).fails(1, "another backup or restore is using it");
    check(&cluster, &[]).fails(1, "another backup or restore is using it");

    // Without its node it gets no further than its draft.
    process::signal(cluster.pid(0), Signal::STOP);
    wait_until("the node to stop", || process::is_stopped(cluster.pid(0)));
    fs::remove_file(pipe).unwrap();
    drop(awaited);
    wait_until("it to write", || cluster.path("saved/.unfinished").exists());
    first.stop(Signal::KILL);
    process::signal(cluster.pid(0), Signal::CONT);
    assert_eq!(sound(&cluster), [1]);

    // As if a run was killed between its last two steps.
    fs::rename(cluster.path("saved/backup.json"), cluster.path("saved/backup-1.json")).unwrap();
    assert_eq!(check(&cluster, &[]).json()["number"], 1);
    back_up(&cluster, &[]).ok();
    assert_eq!(sound(&cluster), [1, 2]);
    assert!(!cluster.path("saved/.unfinished").exists());
    assert_data_is_in(cluster, "1");
}

/// Backs up onto a copy of `saved`, on a disk with `$1` more KiB, and then puts that copy in its place.
const ON_SMALL_DISK: &str = r#"mount -t tmpfs small disk && cp -a saved disk &&
    mount -o remount,size=$(($(du -sk disk | cut -f1) + $1))k disk || exit 9
"$0" cluster backup disk/saved --keep 1; code=$?
rm -r saved && cp -a disk/saved saved && exit $code"#;

#[test]
fn a_run_that_finds_its_disk_full_loses_nothing_and_leaves_no_rows() {
    let cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    back_up(&cluster, &[]).ok();
    erase(&cluster);
    cluster.deploy("new", PROBE, "");
    fs::create_dir(cluster.path("disk")).unwrap();
    let not_code = || {
        let mut files = files_under(&cluster.path("saved"));
        files.retain(|it| !it.to_string_lossy().contains("/code-"));
        BTreeMap::from_iter(files.into_iter().map(|it| (it.clone(), fs::read(it).unwrap())))
    };
    let (before, torpor) = (not_code(), env!("CARGO_BIN_EXE_torpor"));
    let is_made = |free_kib: &u32| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", ON_SMALL_DISK, torpor]);
        let ran = run(command.arg(free_kib.to_string()).current_dir(cluster.path("")));
        if ran.code == Some(0) {
            return true;
        }
        ran.fails(1, "no backup was made");
        assert!(not_code() == before && sound(&cluster) == [1], "with {free_kib} KiB");
        false
    };
    assert!([0, 4, 8, 16, 64, 256, 1024, 16_384].into_iter().find(is_made) > Some(0));
    assert_eq!(sound(&cluster), [2]);
}

#[test]
fn a_run_that_finds_its_disk_full_frees_the_code_of_backups_that_were_deleted() {
    let cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    assert_frees_what_is_erased(&cluster);
}

#[test]
fn a_run_that_finds_its_disk_full_frees_code_that_is_a_small_part_of_its_pack() {
    let cluster = Cluster::start(1);
    fs::create_dir(cluster.path("site")).unwrap();
    for (service, bytes) in [("shop", 1 << 20), ("kept", 4 << 20)] {
        let noise = Vec::from_iter(std::iter::repeat_with(rand::random::<u8>).take(bytes));
        fs::write(cluster.path("site/file"), noise).unwrap();
        let manifest = format!("name = '{service}'\n[[routes]]\nroute = '/'\nfiles = 'site'\n");
        fs::write(cluster.path("torpor.toml"), manifest).unwrap();
        cluster.change(&["deploy"]);
    }
    assert_frees_what_is_erased(&cluster);
}

fn assert_frees_what_is_erased(cluster: &Cluster) {
    back_up(cluster, &[]).ok();
    erase(cluster);
    back_up(cluster, &[]).ok();
    let [manifest, rows] = files_of(cluster, 1);
    fs::remove_file(manifest).and_then(|()| fs::remove_dir_all(rows)).unwrap();
    cluster.deploy_hello("new");
    fs::create_dir(cluster.path("disk")).unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", ON_SMALL_DISK]);
    run(command.args([env!("CARGO_BIN_EXE_torpor"), "16"]).current_dir(cluster.path(""))).ok();
    assert_eq!(sound(cluster), [3]);
}

#[test]
fn code_that_cannot_be_copied_fails_a_backup_only_if_later_rows_still_name_it() {
    let cluster = Cluster::start(1);
    deploy_with_data(&cluster);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    for is_pruned in [false, true] {
        let ask = |path: &str, body: Vec<u8>| {
            if path.ends_with("/rows") {
                return Ok(cluster.control(0, path).post(body).send().body);
            }
            if is_pruned {
                erase(&cluster);
            }
            anyhow::bail!("no replica has it")
        };
        let post = async |path, body| {
            std::thread::scope(|it| it.spawn(|| ask(path, body)).join().unwrap())
        };
        let dir = cluster.path("saved");
        let made = runtime.block_on(torpor_server::backup::back_up(&dir, None, 0, post, |_| {}));
        assert_eq!(made.is_ok(), is_pruned, "{:?}", made.err());
    }
    assert_eq!(sound(&cluster), [1]);
}
