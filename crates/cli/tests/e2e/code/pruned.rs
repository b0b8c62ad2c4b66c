//! A prune and its collection fail no call that comes to a cold function.

use std::fs;

use torpor_model::Digest;

use super::files::collect_hastily;
use super::{component, copies};
use crate::harness::{Cluster, HELLO, PROBE, wait_until};
use crate::key_value::{CAPABLE, STORES, guest};

fn prune_until_gone(cluster: &Cluster, digest: Digest) {
    cluster.cli(&["prune", "app", "--keep", "1"]).ok();
    wait_until("the code to go", || copies(cluster, digest) == 0);
}

#[test]
fn a_running_call_keeps_the_code_of_its_pruned_generation() {
    let mut cluster = Cluster::start(1);
    collect_hastily(&mut cluster);
    let settings = format!("{STORES}\nlimits.timeout = '30s'");
    for component in [PROBE, CAPABLE] {
        cluster.deploy("app", component, &settings);
    }
    std::thread::scope(|scope| {
        let call = scope.spawn(|| guest(&cluster, 0, "app", "each\nsleep 9000\nkv default get k"));
        cluster.wait_busy(0, 1);
        cluster.deploy("app", HELLO, &settings);
        prune_until_gone(&cluster, component(PROBE).0);
        assert_eq!(call.join().unwrap(), "absent");
    });
    wait_until("its code to go too", || copies(&cluster, component(CAPABLE).0) == 0);
}

#[test]
fn a_pruned_component_runs_when_it_is_deployed_again_on_a_shared_engine() {
    let mut cluster = Cluster::start(1);
    collect_hastily(&mut cluster);
    let deploy = |word: &str| {
        let (_, mut probe) = component(PROBE);
        let at = probe.windows(5).position(|window| window == b"slept").unwrap();
        probe[at..][..5].copy_from_slice(word.as_bytes());
        fs::write(cluster.path("app.wasm"), &probe).unwrap();
        cluster.change(&["deploy", "app.wasm", "--name", "app"]);
        Digest::of(&probe)
    };
    let first = deploy("first");
    assert_eq!(cluster.call(0, "app", "/").send().status, 404);
    deploy("other");
    prune_until_gone(&cluster, first);
    deploy("first");
    assert_eq!(cluster.call(0, "app", "/echo").send().status, 200);
}
