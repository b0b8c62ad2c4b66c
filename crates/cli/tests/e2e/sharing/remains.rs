//! Damage to the only copy of some code costs no more than what it has destroyed.

use std::os::unix::fs::FileExt;

use torpor_packs::HEADER_BYTES;

use super::*;
use crate::members::{groups_of, invite, join};

/// Stops the only node, and changes the pack that has the record, from that record's start on.
fn spoil(cluster: &Cluster, name: Digest, change: impl FnOnce(&mut [u8], usize)) {
    cluster.kill(0);
    let reader = Reader::new(cluster.data(0).join("code"));
    let found = reader.find(name, Wait::Yes).unwrap();
    let mut bytes = fs::read(reader.pack_path(found.pack)).unwrap();
    change(&mut bytes[found.offset as usize..], found.bytes);
    fs::write(reader.pack_path(found.pack), bytes).unwrap();
}

fn wait_served(cluster: &Cluster, node: usize, tenants: &[&str]) {
    for tenant in tenants {
        let is_served = || sleep(cluster, node, tenant).once().is_ok_and(|it| it.body == *tenant);
        wait_until("a service to answer", is_served);
    }
}

#[test]
fn a_flipped_bit_in_the_header_of_a_shared_record_loses_nothing() {
    for is_base in [false, true] {
        let mut cluster = deployed_on(1);
        let Needs { engine, base } = stored(&cluster, 0, TENANTS[3]).0.unwrap();
        spoil(&cluster, if is_base { base } else { engine }, |bytes, _| bytes[150] ^= 1);
        cluster.restart(0);
        wait_served(&cluster, 0, &TENANTS);
    }
}

#[test]
fn the_only_copy_of_a_service_an_engine_or_a_base_outlives_its_header() {
    for kind in 0..4 {
        let mut cluster = deployed_on(1);
        let Needs { engine, base } = stored(&cluster, 0, TENANTS[3]).0.unwrap();
        let [first, last] = [0, 3].map(|tenant| Digest::of(&upload_of(TENANTS[tenant])));
        let name = [first, last, engine, base][kind];
        spoil(&cluster, name, |bytes, _| bytes[..HEADER_BYTES].fill(0xff));
        cluster.restart(0);
        wait_served(&cluster, 0, &TENANTS);
    }
}

#[test]
fn code_behind_a_destroyed_header_outlives_its_index() {
    let mut cluster = deployed_on(1);
    let first = Digest::of(&upload_of(TENANTS[0]));
    spoil(&cluster, first, |bytes, _| bytes[..HEADER_BYTES].fill(0xff));
    fs::remove_file(cluster.data(0).join("code/index")).unwrap();
    cluster.restart(0);
    wait_served(&cluster, 0, &TENANTS[1..]);
    assert_serves(&cluster, 0, &TENANTS[1..]);
}

#[test]
fn the_last_member_mends_unread_damage_before_the_other_leaves() {
    let mut cluster = deployed_on(2);
    let name = Digest::of(&upload_of(TENANTS[0]));
    // It is then covered by a checkpoint, so that a start does not read it.
    cluster.power_cut();
    spoil(&cluster, name, |bytes, source| bytes[source + 100] ^= 1);
    cluster.restart(0);
    cluster.wait_ready(0);
    cluster.cli(&["node", "remove", "n2"]).ok();
    cluster.kill(1);
    wait_served(&cluster, 0, &TENANTS);
    assert_serves(&cluster, 0, &TENANTS);
}

#[test]
fn the_last_member_mends_what_only_a_start_reads_before_the_other_leaves() {
    let mut cluster = deployed_on(2);
    cluster.nodes().for_each(|node| wait_served(&cluster, node, &TENANTS));
    // The label and both roots.
    let store = fs::File::options().write(true).open(cluster.data(0).join("store")).unwrap();
    [0, 4096, 8192].into_iter().for_each(|offset| store.write_all_at(b"rot", offset).unwrap());
    cluster.cli(&["node", "remove", "n2"]).ok();
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.restart(0);
    wait_served(&cluster, 0, &TENANTS);
}

/// A bit of the engine's source is flipped on the only node, and then another joins.
fn grown_after_damage() -> (Cluster, usize) {
    let mut cluster = deployed_on(1);
    let engine = stored(&cluster, 0, TENANTS[3]).0.unwrap().engine;
    // It is then covered by a checkpoint, as most code is.
    cluster.power_cut();
    spoil(&cluster, engine, |bytes, source| bytes[source + 100] ^= 1);
    cluster.restart(0);
    wait_served(&cluster, 0, &TENANTS);

    let token = invite(&cluster, "heir", "127.0.0.2");
    let heir = join(&mut cluster, "heir", &token);
    let has = |tenant| {
        let name = Digest::of(&upload_of(tenant));
        Reader::new(cluster.data(heir).join("code")).find(name, Wait::Yes).is_ok()
    };
    wait_until("the new member to get what is left", || TENANTS.into_iter().all(has));
    (cluster, heir)
}

#[test]
fn a_recovery_gives_up_no_damaged_code_that_still_runs() {
    let (cluster, heir) = grown_after_damage();
    wait_until("the new member to vote in every group", || {
        let status = cluster.control(heir, "/v1/cluster").send().json(200);
        let has_both = |group: &serde_json::Value| group["replicas"][1].is_string();
        status["moves"] == 0 && status["groups"].as_array().unwrap().iter().all(has_both)
    });
    cluster.kill(0);
    let recover = |rest: &[&str]| {
        let server = &cluster.file.nodes[heir].control;
        cluster.cli(&[&["cluster", "recover", "--json", "--server", server], rest].concat())
    };
    let plan = wait_for("a plan", || {
        Some(recover(&[])).filter(|shown| shown.code == Some(3) && !shown.stdout.is_empty())
    });
    let plan: serde_json::Value = serde_json::from_str(&plan.stdout).unwrap();
    let done = recover(&["--confirm", plan["code"].as_str().unwrap()]).json();
    assert_eq!(done["components_lost"], 0);
    wait_served(&cluster, heir, &TENANTS);
}

#[test]
fn an_engine_whose_source_is_damaged_runs_on_a_new_member_and_the_old_one_keeps_it() {
    let (mut cluster, heir) = grown_after_damage();
    // Its cell hosts have the engine loaded.
    cluster.kill(0);
    cluster.restart(0);
    cluster.nodes().for_each(|node| wait_served(&cluster, node, &TENANTS));

    cluster.cli(&["node", "drain", "n1", "--no-wait"]).ok();
    wait_until("the reason to show", || {
        cluster.cli(&["cluster", "status"]).ok().contains("has no whole copy of")
    });
    assert!(groups_of(&cluster, "n1") > Some(0));
    for tenant in &TENANTS[1..] {
        assert!(put(&cluster, 0, tenant, upload_of(tenant)).status < 300);
    }
    wait_until("the drain to end", || groups_of(&cluster, "n1") == Some(0));
    assert_serves(&cluster, heir, &TENANTS);
}
