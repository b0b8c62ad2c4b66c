//! `torpor up` and `torpor cluster init`: what they write, and what they refuse.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

use crate::harness::{Ask, Cluster, HELLO, files_under, repo, run, wait_until};
use crate::members::start_joined;

fn port(address: &str) -> u16 {
    address.rsplit_once(':').unwrap().1.parse().unwrap()
}

#[test]
fn up_describes_its_cluster_and_reopens_it_on_the_same_ports() {
    let example = repo("examples/hello");
    let mut cluster =
        Cluster::start_with(2, &["--deploy", &example, "--cores", "1", "--cells", "3"]);
    let file = cluster.path(".torpor/cluster.json");
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let first = cluster.file.clone();
    let ports = first.nodes.iter().flat_map(|node| [port(&node.calls), port(&node.control)]);
    let base = port(&first.nodes[0].calls);
    assert!(ports.eq(base..base + 4));
    let curl = format!("curl -H 'Host: hello.default.localhost' http://127.0.0.1:{base}/");
    assert!(cluster.up_output().contains(&curl));
    assert_eq!(cluster.control(1, "/v1/node").send().json(200)["cells"]["total"], 3);

    cluster.deploy_hello("changed");
    cluster.down();
    cluster.cli(&["list"]).fails(3, "no node answers");
    cluster.up(&["--deploy", &example, "--cells", "5"]);
    assert!(
        cluster.file.token == first.token && cluster.file.nodes[1].calls == first.nodes[1].calls
    );
    assert_eq!(cluster.control(1, "/v1/node").send().json(200)["cells"]["total"], 5);
    cluster.assert_hello(0..2, 2, "changed");

    fs::create_dir_all(cluster.path("a/b")).unwrap();
    assert!(
        run(cluster.command(&["list"]).current_dir(cluster.path("a/b"))).ok().contains("hello")
    );
}

#[test]
fn up_refuses_a_cluster_that_it_cannot_reopen_as_asked() {
    let mut cluster = Cluster::start(1);
    cluster.cli(&["up"]).fails(1, "in use by another `torpor up`");
    cluster.down();
    cluster.cli(&["up", "--nodes", "2"]).fails(2, "founded with --nodes 1, not 2");
    cluster.cli(&["up", "--port", "9"]).fails(2, "not on port 9");

    let control = cluster.file.nodes[0].control.clone();
    let squatter = TcpListener::bind(&control).unwrap();
    cluster.cli(&["up"]).fails(1, &format!("cannot listen on {control}"));
    drop(squatter);

    fs::remove_dir_all(cluster.path(".torpor/n1.credentials")).unwrap();
    let ran = cluster.cli(&["up"]);
    assert!(ran.stderr.contains("n1 ended"), "{ran:?}");
    ran.fails(1, "n1.credentials");
}

#[test]
fn up_founds_nothing_when_it_refuses() {
    let cluster = Cluster::unfounded(0);
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = squatter.local_addr().unwrap().port().to_string();
    cluster.cli(&["up", "--port", &taken]).fails(1, "choose others with --port");
    cluster.cli(&["up", "--port", "65530"]).fails(2, "beyond 65535");
    cluster.cli(&["up", "--nodes", "0"]).fails(2, "--nodes");
    cluster.cli(&["up", "--port", "0", "--deploy", "absent.wasm"]).fails(1, "absent.wasm");
    assert!(!cluster.path(".torpor").exists());

    fs::write(cluster.path("notes.txt"), "mine").unwrap();
    cluster
        .cli(&["up", "--port", "0", "--data", "."])
        .fails(1, "holds \"notes.txt\" but no cluster");
    cluster.cli(&["up", "--port", "0", "--data", "notes.txt"]).fails(1, "cannot use");
    assert_eq!(files_under(&cluster.path("")), [cluster.path("notes.txt")]);
}

/// Founds a cluster with a member in each of `zones`, and starts each from a folder that was moved.
fn init_in(zones: &[u8]) -> Cluster {
    // `up` only lends its ports: it keeps other tests from picking them.
    let mut cluster = Cluster::start(zones.len());
    let base = port(&cluster.file.nodes[0].calls);
    cluster.nodes().for_each(|node| cluster.kill(node));
    let member = |(n, zone): (u16, _)| format!("m{n}=127.0.0.1:{}@zone{zone}", base + 3 * n);
    let members: Vec<String> = (0..).zip(zones).map(member).collect();
    let flags =
        ["cluster", "init", "--listen", "127.0.0.1", "--cores", "1", "--domain", "A.example"];
    let init: Vec<&str> = flags.into_iter().chain(members.iter().map(String::as_str)).collect();
    cluster.cli(&init).ok();
    cluster.cli(&init).fails(1, "not empty");

    cluster.read_file("cluster/cluster.json");
    for node in cluster.nodes() {
        let moved = cluster.path(&format!("machine{node}"));
        fs::rename(cluster.path(&format!("cluster/m{node}")), &moved).unwrap();
        let holds_token =
            |path| fs::read_to_string(path).is_ok_and(|it| it.contains(&cluster.file.token));
        assert!(!files_under(&moved).into_iter().any(holds_token));
        let config = moved.join("node.toml").display().to_string();
        let command = [env!("CARGO_BIN_EXE_torpor"), "node", "run", "--config", &config];
        cluster.file.nodes[node].command = command.map(String::from).into();
        cluster.restart(node);
    }
    cluster.nodes().for_each(|node| cluster.wait_ready(node));
    cluster.change(&["deploy", &repo(HELLO), "--cluster", "cluster"]);
    cluster
}

#[test]
fn each_folder_from_init_runs_its_node_wherever_it_is_moved() {
    let cluster = init_in(&[0, 1, 2]);
    assert_eq!(
        cluster.cli(&["call", "hello", "--cluster", "cluster"]).ok(),
        "Hello from Torpor!\n"
    );
    Ask::new(&cluster.file.nodes[2].calls, "hello.default.a.example", "/").send().text();
    assert!(cluster.cli(&["cluster", "status", "--cluster", "cluster"]).ok().contains("zone2"));
}

/// Destroys the first and the fourth node, and expects the other two to take changes and calls.
fn assert_outlives_its_largest_zone(cluster: &Cluster) {
    let status = cluster.control(1, "/v1/cluster").send().json(200);
    for group in status["groups"].as_array().unwrap() {
        let replicas = group["replicas"].as_array().unwrap();
        let in_zone = replicas.iter().filter(|name| *name == "m0" || *name == "m3").count();
        assert!(in_zone * 2 < replicas.len(), "{status}");
    }
    cluster.kill(0);
    cluster.kill(3);
    let rollback = cluster.control(1, "S/hello/generations").key("k").post(r#"{"rollback_to":1}"#);
    assert_eq!(rollback.send().json(201)["generation"], 2);
    let call = Ask::new(&cluster.file.nodes[2].calls, "hello.default.a.example", "/").send();
    assert_eq!((call.text(), call.generation()), ("Hello from Torpor!\n", 2));
}

#[test]
fn four_founders_in_three_zones_outlive_the_zone_that_has_two() {
    assert_outlives_its_largest_zone(&init_in(&[0, 1, 2, 0]));
}

#[test]
fn a_fourth_member_leaves_a_cluster_able_to_lose_its_zone() {
    let mut cluster = init_in(&[0, 1, 2]);
    let member = format!("m3=127.0.0.2:{}@zone0", port(&cluster.file.nodes[0].calls));
    let flags = ["--listen", "127.0.0.2", "--cores", "1", "--cluster", "cluster"];
    let token = cluster.cli(&[&["node", "invite", &member], &flags[..]].concat()).ok();
    fs::write(cluster.path("token"), token).unwrap();
    cluster.cli(&["node", "join", "token"]).ok();
    start_joined(&mut cluster, "m3");
    wait_until("the new member to have its share", || {
        let status = cluster.control(1, "/v1/cluster").send().json(200);
        status["members"][3]["groups"].as_u64() > Some(0) && status["moves"] == 0
    });
    assert_outlives_its_largest_zone(&cluster);
}

#[test]
fn init_names_what_is_wrong_with_its_members() {
    let cluster = Cluster::unfounded(0);
    for (members, cause) in [
        (["a=one", "two"], "NAME=HOST"),
        (["a=one", "A=two"], "two members are named a"),
        (["a=one", "b=one:3002"], "two members would use one:3002"),
        (["a=one", "b=two:x"], "the port is not a number"),
        (["a=one@east", "b=two"], "every member a zone"),
    ] {
        cluster.cli(&[["cluster", "init"], members].concat()).fails(2, cause);
    }
    assert!(!cluster.path("cluster").exists());
}

#[test]
fn files_that_an_editor_has_saved_still_work_or_name_their_fault() {
    let mut cluster = Cluster::start(1);
    cluster.down();
    let is_text = |it: &&str| ["json", "pem", "key", "token", "toml"].contains(it);
    for path in files_under(&cluster.path(".torpor")) {
        if path.extension().and_then(|it| it.to_str()).filter(is_text).is_some() {
            let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
            fs::write(path, format!("\u{feff}{text}")).unwrap();
        }
    }
    let token = cluster.file.token.clone();
    cluster.up(&[]);
    assert_eq!(cluster.file.token, token);
    let file = cluster.path(".torpor/cluster.json");
    let text = format!("\u{feff}{}", fs::read_to_string(&file).unwrap());
    fs::write(&file, text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>()).unwrap();
    cluster.cli(&["list"]).fails(1, "UTF-16");
    fs::write(&file, text).unwrap();
    cluster.cli(&["cluster", "rotate", "token"]).ok();
    let member = format!("n2=127.0.0.2:{}", port(&cluster.file.nodes[0].calls));
    let invitation = cluster.cli(&["node", "invite", &member]).ok();
    fs::write(cluster.path("token"), format!("\u{feff}{invitation}")).unwrap();
    cluster.cli(&["node", "join", "token"]).ok();
}

#[test]
fn init_fills_a_folder_that_is_there_and_does_not_replace_it() {
    let cluster = Cluster::unfounded(0);
    let init = |out| cluster.cli(&["cluster", "init", "a=one", "--out", out]);
    // As the top of a new file system, after an earlier try was killed.
    fs::create_dir_all(cluster.path("volume/lost+found")).unwrap();
    fs::create_dir_all(cluster.path("volume/.torpor.partial/a")).unwrap();
    fs::create_dir(cluster.path("private")).unwrap();
    fs::set_permissions(cluster.path("private"), fs::Permissions::from_mode(0o700)).unwrap();
    symlink("private", cluster.path("link")).unwrap();
    for out in ["link", "volume"] {
        let identity = || cluster.path(out).metadata().map(|it| (it.ino(), it.mode())).unwrap();
        let before = identity();
        init(out).ok();
        assert_eq!(identity(), before);
        assert!(cluster.path(out).join("a/node.toml").exists());
        assert!(!cluster.path(out).join(".torpor.partial").exists());
        init(out).fails(1, "not empty");
    }
    symlink("absent", cluster.path("dangling")).unwrap();
    init("dangling").fails(1, "is not a folder");
}
