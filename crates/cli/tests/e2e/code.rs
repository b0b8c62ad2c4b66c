//! Code is read back exactly, only by its service, and is collected once nothing names it.

mod files;
mod pruned;
mod readiness;

use std::fs;
use std::os::unix::fs::FileExt;

use torpor_model::Digest;
use torpor_packs::{Reader, Wait, supplement_name};

use crate::harness::{Cluster, HELLO, HELLO_P3, PROBE, repo, wait_until};

fn component(path: &str) -> (Digest, Vec<u8>) {
    let bytes = fs::read(repo(path)).unwrap();
    (Digest::of(&bytes), bytes)
}

fn copies(cluster: &Cluster, digest: Digest) -> usize {
    let find = |node| Reader::new(cluster.data(node).join("code")).find(digest, Wait::Yes);
    cluster.nodes().filter(|node| find(*node).is_ok()).count()
}

#[test]
fn a_component_is_read_back_exactly_and_only_through_its_own_service() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("kept");
    cluster.deploy("other", HELLO_P3, "");
    let (digest, bytes) = component(HELLO);
    cluster.kill(2);
    fs::remove_dir_all(cluster.data(2).join("code")).unwrap();
    cluster.restart(2);
    cluster.wait_ready(2);
    for node in cluster.nodes() {
        let read =
            |service| cluster.control(node, &format!("S/{service}/components/{digest}")).send();
        let own = read("hello");
        assert_eq!((own.status, own.header("content-type")), (200, Some("application/wasm")));
        assert_eq!(own.body, bytes);
        read("other").problem(422, "component_not_found");
    }
    wait_until("the lost code to be fetched", || copies(&cluster, component(HELLO_P3).0) == 3);
}

#[test]
fn code_that_nothing_names_is_collected_and_the_rest_stays() {
    let mut cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    cluster.deploy("gone", PROBE, "");
    assert_eq!(cluster.change(&["delete", "gone"]), 2);
    let (unused, bytes) = component(HELLO_P3);
    let path = format!("S/hello/components/{unused}");
    assert!(cluster.control(0, &path).post(bytes).method("PUT").send().status < 300);
    assert_eq!(cluster.deploy_hello("new"), 2);

    for node in &cluster.file.nodes {
        let file = node.command.last().unwrap();
        let hasty =
            "[collection]\npause = '1s'\nwait = '1s'\nkeep_unused = '1s'\nkeep_deleted = '1s'";
        fs::write(file, format!("{}\n{hasty}", fs::read_to_string(file).unwrap())).unwrap();
    }
    cluster.power_cut();
    wait_until("unused code to go", || {
        [unused, component(PROBE).0].iter().all(|digest| copies(&cluster, *digest) == 0)
    });
    cluster.control(1, &path).send().problem(422, "component_not_found");
    cluster.cli(&["rollback", "gone", "--to", "1"]).fails(1, "no generation 1");
    assert_eq!(cluster.change(&["rollback", "hello"]), 3);
    cluster.assert_hello(0..3, 3, "old");
    assert_eq!(copies(&cluster, component(HELLO).0), 3);
}

#[test]
fn a_node_that_cannot_store_code_leaves_calls_to_the_others_until_it_can() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    wait_until("code to reach every replica", || copies(&cluster, component(HELLO).0) == 3);
    let packs = cluster.data(2).join("code/packs");
    let aside = cluster.path("packs");
    fs::rename(&packs, &aside).unwrap();
    fs::write(&packs, "in the way").unwrap();
    fs::remove_dir_all(aside).unwrap();

    assert_eq!(cluster.deploy("hello", HELLO_P3, "variables.greeting = 'new'"), 2);
    wait_until("the node to stand aside", || {
        cluster.anonymous(2, "/readyz").once().is_ok_and(|answer| answer.status == 503)
    });
    cluster.assert_hello(0..3, 2, "new");
    assert_eq!(copies(&cluster, component(HELLO_P3).0), 2);

    fs::remove_file(packs).unwrap();
    cluster.wait_ready(2);
    wait_until("the node to have the code", || copies(&cluster, component(HELLO_P3).0) == 3);
}

#[test]
fn code_that_a_node_finds_lost_is_fetched_without_a_call_or_a_collection() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("kept");
    let digest = component(HELLO).0;
    wait_until("code to reach every replica", || copies(&cluster, digest) == 3);
    let aside = cluster.path("lost");
    fs::rename(cluster.data(2).join("code"), &aside).unwrap();
    fs::remove_dir_all(aside).unwrap();
    wait_until("the code to be fetched", || copies(&cluster, digest) == 3);
    cluster.wait_ready(2);
}

#[test]
fn a_guest_that_comes_to_a_damaged_function_goes_on_after_the_repair_and_the_node_keeps_that_function()
 {
    // A node alone compiles it again.
    for nodes in [1, 3] {
        let (cluster, digest) = (Cluster::start(nodes), component(PROBE).0);
        cluster.deploy("probe", PROBE, "");
        wait_until("code to reach every replica", || copies(&cluster, digest) == nodes);
        let reader = Reader::new(cluster.data(0).join("code"));
        let found = reader.find(digest, Wait::Yes).unwrap();
        let pack = fs::File::options().write(true).open(reader.pack_path(found.pack)).unwrap();
        for piece in found.read(Wait::Yes).unwrap().pieces().unwrap().unwrap().cold() {
            pack.write_all_at(b"damage", found.part(piece.place()).offset).unwrap();
        }
        wait_until("that node to run it", || {
            assert_eq!(cluster.call(0, "probe", "/echo").send().status, 200);
            reader.find(supplement_name(digest), Wait::Yes).is_ok()
        });
        reader.record(digest).unwrap();
    }
}

#[test]
fn a_node_whose_code_folder_is_deleted_under_it_runs_new_code_again() {
    let cluster = Cluster::start(3);
    cluster.deploy_hello("old");
    wait_until("code to reach every replica", || copies(&cluster, component(HELLO).0) == 3);
    fs::rename(cluster.data(2).join("code"), cluster.path("code")).unwrap();
    fs::remove_dir_all(cluster.path("code")).unwrap();

    assert_eq!(cluster.deploy("hello", HELLO_P3, "variables.greeting = 'new'"), 2);
    wait_until("the node to have the code", || copies(&cluster, component(HELLO_P3).0) == 3);
    // With the others' code gone too, no spilled call can stand in for this node's own.
    (0..2).for_each(|node| {
        fs::rename(cluster.data(node).join("code"), cluster.path(&format!("code{node}"))).unwrap()
    });
    wait_until("the node to run it", || {
        cluster.call(2, "hello", "/").once().is_ok_and(|answer| answer.status == 200)
    });
}
