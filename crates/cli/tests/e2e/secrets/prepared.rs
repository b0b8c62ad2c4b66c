//! Top-level code runs with the settings of its revision, and what it makes of a secret is never stored in the clear.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use serde_json::json;
use torpor_packs::{Header, Record, list_records};
use torpor_split::{Image, Stored};

use super::{deploy_script, set_secret};
use crate::backup::restore;
use crate::harness::{Cluster, expect_refusals, files_under, run, wait_for, wait_until};

/// What it keeps is in no request, and in no row.
const SHOUTS: &str = "const key = (globalThis.process?.env?.KEY ?? 'public default').toUpperCase()";

/// No two runs of it leave the same.
const DRAWS: &str = "const drawn = [process.env.KEY, Date.now(), Math.random()]";

fn answer(cluster: &Cluster, node: usize) -> String {
    cluster.call(node, "js", "/").send().text().to_owned()
}

#[track_caller]
fn assert_all_answer(cluster: &Cluster, expected: &str) {
    cluster.nodes().for_each(|node| assert_eq!(answer(cluster, node), expected));
}

fn is_image(header: &Header) -> bool {
    header.needs.len() == 2 && header.note == 0
}

fn images(cluster: &Cluster, node: usize) -> usize {
    let folder = cluster.data(node).join("code");
    list_records(&folder).unwrap().filter(|it| is_image(&it.header)).count()
}

/// Where each record of a file begins.
fn records(file: &Bytes) -> impl Iterator<Item = (usize, Record)> {
    let starts = memchr::memmem::find_iter(file, b"torpor\x01\x01");
    starts.filter_map(|start| Some((start, Record::take(&mut file.slice(start..)).ok()?)))
}

/// Looks in each file, in each of its records once that is expanded, and in the memory of each image that opens.
fn is_stored(folder: &Path, text: &str) -> bool {
    let holds = |bytes: &[u8]| memchr::memmem::find(bytes, text.as_bytes()).is_some();
    let memory = |run: Bytes| {
        let blocks = match Image::decode(run.clone()).and_then(|it| it.patch.blocks()) {
            Ok(blocks) => blocks,
            Err(_) => torpor_split::BaseMemory::decode(&run).ok()?.blocks,
        };
        let mut memory = vec![0; blocks.end()];
        blocks.copy_to(0, &mut memory);
        Some(memory)
    };
    let record_holds = |(_, record): (usize, Record)| {
        let (run, rest) = (record.run().unwrap_or_default(), record.rest().unwrap_or_default());
        holds(&run) || holds(&rest) || memory(run).is_some_and(|it| holds(&it))
    };
    files_under(folder).into_iter().any(|path| {
        let file = Bytes::from(fs::read(path).unwrap());
        holds(&file) || records(&file).any(record_holds)
    })
}

#[test]
fn top_level_code_has_the_settings_of_each_generation() {
    let cluster = Cluster::start(3);
    deploy_script(&cluster, SHOUTS, "key", "variables.OTHER = 'unread'").ok();
    assert_all_answer(&cluster, "PUBLIC DEFAULT");
    assert_eq!(images(&cluster, 0), 0);
    deploy_script(&cluster, SHOUTS, "key", "variables.KEY = 'variable'").ok();
    assert_all_answer(&cluster, "VARIABLE");
    for value in ["first", "second"] {
        set_secret(&cluster, &["KEY"], value).ok();
        assert_all_answer(&cluster, &value.to_uppercase());
    }

    // A secret reaches both sides of a canary, unless it comes with that.
    let sides = |expected: [&str; 2]| {
        let mut seen = std::collections::BTreeSet::new();
        wait_until("both sides to answer", || {
            seen.insert(answer(&cluster, seen.len()));
            seen.len() == 2
        });
        assert_eq!(seen, expected.map(String::from).into());
    };
    let script = format!("{SHOUTS}; export default {{ fetch: () => new Response('new ' + key) }}");
    fs::write(cluster.path("app.js"), script).unwrap();
    let canary = ["deploy", "--build", "--canary", "50", "--secret", "KEY"];
    run(cluster.command(&canary).env("KEY", "tried")).ok();
    sides(["SECOND", "new TRIED"]);
    set_secret(&cluster, &["KEY"], "third").ok();
    sides(["THIRD", "new THIRD"]);
    cluster.change(&["rollout", "100"]);
    set_secret(&cluster, &["KEY"], "fourth").ok();
    assert_all_answer(&cluster, "new FOURTH");

    // Old code gets the present secret, or its own.
    cluster.change(&["rollback"]);
    assert_all_answer(&cluster, "FOURTH");
    cluster.change(&["rollback", "--to", "3", "--with-secrets"]);
    assert_all_answer(&cluster, "FIRST");
    cluster.change(&["secret", "delete", "KEY"]);
    assert_all_answer(&cluster, "VARIABLE");
    cluster.change(&["rollback", "--to", "1"]);
    assert_all_answer(&cluster, "PUBLIC DEFAULT");
}

#[test]
fn a_copy_of_the_environment_and_a_warm_up_have_the_settings_too() {
    let cluster = Cluster::start(1);
    deploy_script(&cluster, "const all = { ...process.env }", "all.KEY", "").ok();
    set_secret(&cluster, &["KEY"], "copied").ok();
    assert_all_answer(&cluster, "copied");
    let warm_up = "[[build.warm_up]]\npath = '/'";
    let kept = "[kept ??= process.env.KEY, ++calls]";
    deploy_script(&cluster, "let kept, calls = 0", kept, warm_up).ok();
    set_secret(&cluster, &["KEY"], "warmed").ok();
    assert!(answer(&cluster, 0).starts_with("warmed,") && answer(&cluster, 0) != "warmed,1");

    // Calls share no pool of random bytes, and no seed.
    let top = format!("{SHOUTS}; let pool");
    let ids = "[pool ??= crypto.randomUUID(), Math.random()]";
    deploy_script(&cluster, &top, ids, warm_up).ok();
    let [one, other] = [(); 2].map(|()| answer(&cluster, 0));
    assert!(one.split(',').zip(other.split(',')).all(|(one, other)| one != other), "{one}");
}

#[test]
fn a_change_under_which_the_app_fails_is_refused_with_its_error() {
    let cluster = Cluster::start(1);
    let top = "function check(url) {
        if (!url?.startsWith('postgres:')) throw new RangeError(`no database: ${url}`);
        return url.length;
    }
    const length = check(process.env.URL)";
    let ran = deploy_script(&cluster, top, "length", "");
    ran.fails(1, "RangeError: no database: undefined");
    cluster.control(0, "S/js").send().problem(404, "service_not_found");
    run(cluster.command(&["deploy", "--secret", "URL"]).env("URL", "postgres:a")).ok();
    assert_all_answer(&cluster, "10");

    let ran = set_secret(&cluster, &["URL"], "mysql:hunter2");
    assert!(ran.stderr.contains("at check (app.js:2") && !ran.stderr.contains("hunter2"));
    ran.fails(1, "RangeError: no database: [secret]");
    cluster.cli(&["secret", "delete", "URL"]).fails(1, "invalid_component");
    assert_eq!(cluster.control(0, "S/js").send().json(200)["generation"], 1);
    assert_all_answer(&cluster, "10");

    let top = "const kept = new Uint8Array(Number(process.env.MIB ?? 0) << 20).fill(1)";
    let sized = |mib: u32| format!("limits.memory = '32MiB'\nvariables.MIB = '{mib}'");
    deploy_script(&cluster, top, "kept.length", &sized(30)).fails(1, "limits.memory is 32MiB");
    deploy_script(&cluster, top, "kept.length", &sized(70)).fails(1, "holds over 64MiB");
    assert_all_answer(&cluster, "10");
}

#[test]
fn no_file_holds_what_was_made_of_a_secret_and_a_restored_cluster_has_it() {
    let mut cluster = Cluster::start(3);
    deploy_script(&cluster, SHOUTS, "key", "variables.KEY = 'a plain variable'").ok();
    set_secret(&cluster, &["KEY"], "correct horse battery").ok();
    // Enough for each host to keep the image expanded.
    (0..100).for_each(|_| assert_all_answer(&cluster, "CORRECT HORSE BATTERY"));
    cluster.cli(&["cluster", "rotate", "certificates"]).ok();
    cluster.power_cut();
    assert_all_answer(&cluster, "CORRECT HORSE BATTERY");
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.down();
    for folder in ["saved", ".torpor/n1", ".torpor/n2", ".torpor/n3"] {
        assert!(is_stored(&cluster.path(folder), "A PLAIN VARIABLE"), "the search misses {folder}");
    }
    for text in ["HORSE BATTERY", "horse battery"] {
        assert!(!is_stored(&cluster.path(""), text), "{text}");
    }

    fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
    restore(&cluster, &["--key", "old", "--nodes", "2"]).ok();
    cluster.up(&[]);
    assert_all_answer(&cluster, "CORRECT HORSE BATTERY");
    set_secret(&cluster, &["KEY"], "after").ok();
    assert_all_answer(&cluster, "AFTER");
}

#[test]
#[ignore = "needs SeaweedFS"]
fn no_object_of_a_bucket_holds_a_secret_or_what_was_made_of_it() {
    let (mut cluster, s3) = (Cluster::start(1), crate::harness::S3::start());
    deploy_script(&cluster, SHOUTS, "key", "variables.KEY = 'open-to-all'").ok();
    set_secret(&cluster, &["KEY"], "never-in-a-bucket").ok();
    s3.cli(&cluster, &["cluster", "backup", "s3://kept/p"]).ok();
    s3.expand("p", &cluster.path("objects"));
    let stored = ["open-to-all", "OPEN-TO-ALL", "never-in-a-bucket", "NEVER-IN-A-BUCKET"];
    assert_eq!(
        stored.map(|it| is_stored(&cluster.path("objects"), it)),
        [true, true, false, false]
    );
    let key = fs::read_to_string(cluster.path(".torpor/n1.credentials/secrets.key")).unwrap();
    assert!(!is_stored(&cluster.path("objects"), key.trim().split_once(':').unwrap().1));

    cluster.down();
    fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
    let restore = ["cluster", "restore", "s3://kept/p", "--key", "old", "--data", ".torpor"];
    s3.cli(&cluster, &[&restore[..], &["--nodes", "1", "--port", "0", "--cores", "1"]].concat())
        .ok();
    cluster.up(&[]);
    assert_all_answer(&cluster, "NEVER-IN-A-BUCKET");
}

#[test]
fn an_image_that_some_nodes_have_left_over_never_stands_in_for_a_later_one() {
    let mut cluster = Cluster::start(3);
    deploy_script(&cluster, DRAWS, "drawn", "").ok();
    let set = |cluster: &Cluster, node, value: &'static str| {
        cluster.control(node, "S/js/secrets/KEY").post(value).method("PUT").send().json(200)
    };
    cluster.kill(2);
    set(&cluster, 0, "again");
    set(&cluster, 0, "between");
    cluster.cli(&["prune", "js", "--keep", "1"]).ok();
    cluster.restart(2);
    cluster.wait_ready(2);
    set(&cluster, 2, "again");
    let last = answer(&cluster, 2);
    assert!(last.starts_with("again,"), "{last}");
    assert_all_answer(&cluster, &last);
}

#[test]
fn for_lost_images_the_status_names_the_component_that_can_be_uploaded() {
    let cluster = Cluster::start(1);
    deploy_script(&cluster, DRAWS, "drawn", "").ok();
    (0..12).for_each(|number| _ = set_secret(&cluster, &["KEY"], &format!("value {number}")).ok());
    let component =
        cluster.control(0, "S/js").send().json(200)["release"]["stable"]["routes"][0]["component"]
            .clone();
    files_under(&cluster.data(0).join("code/packs"))
        .into_iter()
        .for_each(|it| fs::remove_file(it).unwrap());
    let named = wait_for("word of the lost code", || {
        let status = cluster.control(0, "/v1/cluster").send().json(200);
        let mut lost = status["groups"].as_array()?.iter().map(|it| &it["lost_code"]["component"]);
        lost.find(|it| it.is_string()).cloned()
    });
    assert_eq!(named, component);
}

#[test]
fn an_image_that_every_replica_has_lost_is_made_again() {
    let mut cluster = Cluster::start(3);
    deploy_script(&cluster, DRAWS, "drawn", "").ok();
    set_secret(&cluster, &["KEY"], "kept").ok();
    let before = answer(&cluster, 0);
    assert!(before.starts_with("kept,"), "{before}");
    wait_until("all to have it", || cluster.nodes().all(|node| images(&cluster, node) == 1));
    cluster.down();
    for path in cluster.nodes().flat_map(|node| files_under(&cluster.data(node).join("code"))) {
        let file = Bytes::from(fs::read(&path).unwrap());
        let mut damaged = file.to_vec();
        for (start, record) in records(&file).filter(|it| is_image(it.1.header())) {
            damaged[start..][..record.bytes().len()].fill(0);
        }
        fs::write(path, damaged).unwrap();
    }
    assert!(cluster.nodes().all(|node| images(&cluster, node) == 0));
    expect_refusals();
    cluster.up(&[]);
    for node in cluster.nodes() {
        wait_until("the image to be made again", || {
            let answer = cluster.call(node, "js", "/").once().unwrap();
            assert!(answer.status == 503 || answer.text() == before, "{answer:?} after {before}");
            answer.status == 200
        });
    }
}

#[test]
fn a_tenant_with_no_room_can_still_replace_a_secret() {
    let cluster = Cluster::start(1);
    deploy_script(&cluster, SHOUTS, "key", "").ok();
    let quota = json!({"storage_bytes": 1 << 20}).to_string();
    cluster.control(0, "/v1/tenants/default").post(quota).method("PUT").send().json(201);
    deploy_script(&cluster, SHOUTS, "key + 1", "").fails(3, "quota");
    set_secret(&cluster, &["KEY"], "replaced").ok();
    assert_all_answer(&cluster, "REPLACED");
}

#[test]
fn images_may_pass_a_quota_of_any_size_by_64_mib_in_all_shards_together() {
    let cluster = Cluster::start(3);
    deploy_script(&cluster, SHOUTS, "key", "").ok();
    let mut component = fs::read(cluster.path("app.wasm")).unwrap();
    let mut stored = component.len();
    while stored < 66 << 20 {
        // A custom section with no name makes it another upload.
        component.extend([0, 1, 0]);
        fs::write(cluster.path("app.wasm"), &component).unwrap();
        cluster.change(&["deploy"]);
        stored += component.len();
    }
    let set_quota = |bytes: usize| {
        cluster.cli(&["tenant", "quota", "default", "--storage", &format!("{bytes}B")]).ok();
    };
    set_quota(stored - (1 << 20));
    set_secret(&cluster, &["KEY"], "replaced").ok();
    assert_all_answer(&cluster, "REPLACED");

    // Some lie in shards where the tenant has little.
    let others = ["a", "b", "c"];
    set_quota(1 << 30);
    others.iter().for_each(|name| _ = cluster.change(&["deploy", "--name", name]));
    set_quota(1 << 20);
    for name in others {
        let ask = cluster.control(0, &format!("S/{name}/secrets/KEY")).post("new").method("PUT");
        let mut answer = ask.once().unwrap();
        while answer.status == 503 {
            answer.problem(503, "preparing");
            answer = ask.once().unwrap();
        }
        answer.problem(429, "quota_exceeded");
    }
}

#[test]
fn a_component_that_reads_settings_is_refused_without_its_custom_sections() {
    let cluster = Cluster::start(1);
    let deploy_stripped = |top: &str| {
        deploy_script(&cluster, top, "key", "variables.KEY = 'set'").ok();
        let built = fs::read(cluster.path("app.wasm")).unwrap();
        let (mut stripped, mut rest) = (built[..8].to_vec(), &built[8..]);
        while let [id, after @ ..] = rest {
            let size = &after[..=after.iter().position(|it| *it < 0x80).unwrap()];
            let bytes = size.iter().rfold(0, |sum, it| sum << 7 | usize::from(it & 0x7f));
            let section = rest.split_off(..1 + size.len() + bytes).unwrap();
            stripped.extend(if *id == 0 { &[][..] } else { section });
        }
        fs::write(cluster.path("app.wasm"), stripped).unwrap();
        cluster.cli(&["deploy"])
    };
    deploy_stripped(SHOUTS).fails(1, "custom sections were stripped");
    assert_all_answer(&cluster, "SET");
    deploy_stripped("const key = process.env.KEY.length").fails(1, "custom sections were stripped");
    deploy_stripped("const key = 'reads none'").ok();
    assert_all_answer(&cluster, "reads none");
}

#[test]
fn inspect_shows_the_settings() {
    let cluster = Cluster::start(1);
    let top = "import { inspect } from 'node:util'";
    deploy_script(&cluster, top, "inspect(process.env)", "variables.KEY = 'set'").ok();
    assert_eq!(answer(&cluster, 0), "{ KEY: 'set' }");
}

#[test]
fn a_preparation_that_outlasts_its_change_goes_on_for_the_repeat() {
    let cluster = Cluster::start(1);
    let top = "const rounds = Number(process.env.ROUNDS ?? 1), salt = new Uint8Array(8);
        const key = await crypto.subtle.importKey('raw', salt, 'PBKDF2', false, ['deriveBits']);
        for (let left = rounds; left--; ) {
            await crypto.subtle.deriveBits({ name: 'PBKDF2', hash: 'SHA-256', salt, iterations: 1e5 }, key, 8);
        }";
    deploy_script(&cluster, top, "rounds", "").ok();
    let set = |rounds: u32| {
        let ask = cluster.control(0, "S/js/secrets/ROUNDS").post(rounds.to_string()).method("PUT");
        ask.once().unwrap()
    };
    // Twice as much each time, until it takes too long on this machine.
    let (mut generation, mut rounds, mut answer) = (1, 16, set(16));
    while answer.status == 200 {
        (generation, rounds, answer) = (generation + 1, 2 * rounds, set(2 * rounds));
    }
    assert_eq!(cluster.control(0, "S/js").send().json(200)["generation"], generation);
    while answer.status != 200 {
        answer.problem(503, "preparing");
        answer = set(rounds);
    }
    assert_eq!(answer.json(200)["generation"], generation + 1);
    assert_all_answer(&cluster, &rounds.to_string());
}
