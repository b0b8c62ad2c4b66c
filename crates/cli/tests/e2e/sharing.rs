//! Tenants that deploy one template share its code, and nothing else.

mod remains;

use std::fs;
use std::path::Path;

use torpor_cell::parts::Needs;
use torpor_model::Digest;
use torpor_packs::{Reader, Wait};

use crate::harness::{Answer, Ask, Cluster, PROBE, repo, wait_for, wait_until};

const TENANTS: [&str; 5] = ["aaaaa", "bbbbb", "ccccc", "ddddd", "eeeee"];

/// The probe, answering `/sleep` with the tenant's name.
fn upload_of(tenant: &str) -> Vec<u8> {
    let mut probe = fs::read(repo(PROBE)).unwrap();
    let at = probe.windows(5).position(|window| window == b"slept").unwrap();
    probe[at..][..5].copy_from_slice(tenant.as_bytes());
    probe
}

fn about(cluster: &Cluster, node: usize, tenant: &str, rest: &str) -> Ask {
    cluster.control(node, &format!("/v1/tenants/{tenant}/services/s{rest}"))
}

fn put(cluster: &Cluster, node: usize, tenant: &str, bytes: Vec<u8>) -> Answer {
    let path = format!("/components/{}", Digest::of(&bytes));
    about(cluster, node, tenant, &path).post(bytes).method("PUT").send()
}

fn activate(cluster: &Cluster, tenant: &str, component: Digest) -> Answer {
    about(cluster, 0, tenant, "/generations")
        .post(format!(r#"{{"component": "{component}"}}"#))
        .send()
}

fn deployed() -> Cluster {
    deployed_on(3)
}

fn deploy_for_new_tenant(cluster: &Cluster, node: usize, tenant: &str, upload: Vec<u8>) {
    cluster.control(0, &format!("/v1/tenants/{tenant}")).post("{}").method("PUT").send().json(201);
    let digest = Digest::of(&upload);
    assert_eq!(put(cluster, node, tenant, upload).status, 201);
    activate(cluster, tenant, digest).json(201);
}

/// All but the last upload through node 0, and the last through the next.
fn deployed_on(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes);
    for (index, tenant) in TENANTS.into_iter().enumerate() {
        deploy_for_new_tenant(&cluster, index / 4 % nodes, tenant, upload_of(tenant));
    }
    cluster
}

/// What the tenant's record needs on this node, and the size of what a wake reads.
fn stored(cluster: &Cluster, node: usize, tenant: &str) -> (Option<Needs>, usize) {
    let (reader, name) =
        (Reader::new(cluster.data(node).join("code")), Digest::of(&upload_of(tenant)));
    let run = wait_for("the record", || reader.find(name, Wait::Yes).ok()?.read(Wait::Yes).ok());
    (Needs::of(run.header()), run.plain_bytes())
}

fn damage(code: &Path, name: Digest) {
    let found = Reader::new(code).find(name, Wait::Yes).unwrap();
    let pack = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&*found.file));
    let mut bytes = fs::read(&pack).unwrap();
    bytes[found.offset as usize + found.bytes / 2] ^= 1;
    fs::write(pack, bytes).unwrap();
}

fn sleep(cluster: &Cluster, node: usize, tenant: &str) -> Ask {
    Ask::new(&cluster.file.nodes[node].calls, &format!("s.{tenant}.localhost"), "/sleep/1")
}

fn assert_serves(cluster: &Cluster, node: usize, tenants: &[&str]) {
    for tenant in tenants {
        let call = sleep(cluster, node, tenant);
        assert_eq!(call.send().text(), *tenant);
        let upload = upload_of(tenant);
        let download =
            about(cluster, node, tenant, &format!("/components/{}", Digest::of(&upload)));
        assert!(download.send().body == upload);
    }
}

#[test]
fn further_services_are_an_image_each_and_survive_a_lost_disk() {
    let mut cluster = deployed();
    let records = TENANTS.map(|tenant| stored(&cluster, 2, tenant));
    assert_eq!(records[0].0, None, "code that is seen once stays whole");
    let engine = records[1].0.unwrap().engine;
    for (needs, bytes) in &records[1..] {
        assert!(needs.unwrap().engine == engine && *bytes < 1000, "{records:?}");
    }
    assert_eq!(records[2].0, records[3].0, "tenants share a base from the second on");
    cluster.nodes().for_each(|node| assert_serves(&cluster, node, &TENANTS));

    // The engine's first user goes, and a node must get all of it back from the others.
    about(&cluster, 0, TENANTS[1], "").method("DELETE").send().json(200);
    cluster.kill(2);
    fs::remove_dir_all(cluster.data(2).join("code")).unwrap();
    cluster.restart(2);
    cluster.wait_ready(2);
    assert_serves(&cluster, 2, &TENANTS[2..]);
    assert_eq!(stored(&cluster, 2, TENANTS[3]), records[3]);
}

#[test]
fn a_node_with_an_empty_folder_fetches_the_engine_from_its_peers() {
    let mut cluster = deployed();
    let records = TENANTS.map(|tenant| stored(&cluster, 2, tenant));
    let Needs { engine, base, .. } = records[3].0.unwrap();
    cluster.kill(2);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    fs::create_dir(cluster.data(2)).unwrap();
    cluster.restart(2);
    cluster.wait_ready(2);

    // Nothing has been called yet, so recovery alone brought these.
    let reader = Reader::new(cluster.data(2).join("code"));
    for shared in [engine, base] {
        reader.find(shared, Wait::Yes).unwrap().read(Wait::Yes).unwrap();
    }
    assert_eq!(TENANTS.map(|tenant| stored(&cluster, 2, tenant)), records);

    // Its only peer has lost all code, so these answers come from the recovered copies.
    cluster.kill(0);
    cluster.kill(1);
    fs::remove_dir_all(cluster.data(1).join("code")).unwrap();
    cluster.restart(1);
    cluster.wait_ready(2);
    assert_serves(&cluster, 2, &TENANTS);
}

/// With a module that is never instantiated, and has 4.4 MB of code and an interpreter's name.
fn large_upload_of(tenant: &str) -> Vec<u8> {
    let function = format!("(func {})", "f64.const 1 drop ".repeat(10_000));
    let padding = wat::parse_str(format!(
        "(component (core module $StarlingMonkey {}))",
        function.repeat(44)
    ));
    [&upload_of(tenant), &padding.unwrap()[8..]].concat()
}

#[test]
fn a_large_engine_that_all_nodes_want_at_once_is_compiled_once_and_loaded_with_no_call() {
    let cluster = &Cluster::start(3);
    let uploads = Vec::from_iter(
        cluster.nodes().zip(TENANTS).map(|(node, it)| (node, it, large_upload_of(it))),
    );
    std::thread::scope(|scope| {
        for (node, tenant, upload) in uploads {
            scope.spawn(move || deploy_for_new_tenant(cluster, node, tenant, upload));
        }
    });
    let count = |node: usize, event| {
        fs::read_to_string(cluster.data(node).with_extension("log")).unwrap().matches(event).count()
    };
    for node in cluster.nodes() {
        wait_until("a host has the engine", || count(node, "EngineReady") > 0);
    }
    assert_eq!(cluster.nodes().map(|node| count(node, "EngineCompiled")).sum::<usize>(), 1);
    for (node, tenant) in cluster.nodes().zip(TENANTS) {
        assert_eq!(sleep(cluster, (node + 1) % 3, tenant).send().text(), tenant);
    }
}

#[test]
fn a_tenant_can_name_neither_shared_code_nor_the_image_of_another() {
    let cluster = deployed();
    let needs = stored(&cluster, 0, TENANTS[3]).0.unwrap();
    for name in [needs.engine, needs.base, Digest::of(&upload_of(TENANTS[3])), Digest([7; 32])] {
        let download = about(&cluster, 0, TENANTS[2], &format!("/components/{name}")).send();
        download.problem(422, "component_not_found");
        activate(&cluster, TENANTS[2], name).problem(422, "component_not_found");
    }
    assert_serves(&cluster, 0, &TENANTS);
}

#[test]
fn an_engine_that_is_damaged_everywhere_is_compiled_again() {
    let mut cluster = deployed();
    let engine = stored(&cluster, 0, TENANTS[3]).0.unwrap().engine;
    for node in cluster.nodes() {
        stored(&cluster, node, TENANTS[3]);
        cluster.kill(node);
    }
    for node in cluster.nodes() {
        damage(&cluster.data(node).join("code"), engine);
        cluster.restart(node);
    }
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
    wait_until("the engine", || sleep(&cluster, 0, TENANTS[3]).once().unwrap().status == 200);
    assert_serves(&cluster, 0, &TENANTS);
}

#[test]
fn the_next_backup_mends_shared_code_that_was_damaged_in_the_last() {
    let cluster = deployed();
    let Needs { engine, base, .. } = stored(&cluster, 0, TENANTS[3]).0.unwrap();
    let check = || cluster.cli(&["cluster", "restore", "saved", "--check"]);
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let mut folders = fs::read_dir(cluster.path("saved")).unwrap().map(|it| it.unwrap().path());
    let code = folders.find(|folder| folder.join("packs").exists()).unwrap();
    for shared in [engine, base] {
        damage(&code, shared);
        check().fails(1, "damaged");
        cluster.cli(&["cluster", "backup", "saved"]).ok();
        check().ok();
    }
}
