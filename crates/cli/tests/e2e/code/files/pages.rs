//! Files in front of a component, on one route.

use super::*;

#[test]
fn files_answer_first_and_the_component_gets_the_rest_as_one_call() {
    let cluster = Cluster::start(3);
    let large = noise(1, MIB);
    for (path, bytes) in [
        ("about.html", &b"About"[..]),
        ("large", &large),
        ("nonce", b"file"),
        ("_redirects", b"/a /about"),
    ] {
        write(&cluster, path, bytes);
    }
    manifest(&cluster, &format!("source = {:?}\ncomponent_first = ['/nonce']", repo(PROBE)));
    let generation = cluster.change(&["deploy"]);
    for node in cluster.nodes() {
        let call = |path| cluster.call(node, "site", path);
        assert_eq!(call("/about").send().text(), "About");
        assert_eq!(call("/a").send().header("location"), Some("/about"));
        assert!(call("/large").send().body == large);
        assert_ne!(call("/nonce").send().text(), "file");
        let bytes = call("/bytes/1000000").send();
        assert_eq!(
            (bytes.status, bytes.body.len(), bytes.generation()),
            (200, 1_000_000, generation)
        );
        assert_eq!(bytes.outcome(), "success");
        assert_eq!(call("/bytes/3").key("once").send().replayed(), node > 0);
    }
    wait_until("the usage", || tenant(&cluster, "/usage/calls") == 3 * 5 + 1);
}

#[test]
fn a_rule_that_repeats_a_long_path_fails_only_its_call() {
    let cluster = Cluster::start(3);
    write(&cluster, "_redirects", format!("/go/:a /{}", ":a".repeat(600)).as_bytes());
    write(&cluster, "index.html", b"Home");
    manifest(&cluster, "");
    cluster.change(&["deploy"]);
    for node in cluster.nodes() {
        let long = cluster.call(node, "site", &format!("/go/{}", "a".repeat(60_000)));
        long.key(&format!("k{node}")).send().problem(502, "response_too_large");
        assert_eq!(cluster.call(node, "site", "/").send().text(), "Home");
    }
}

#[test]
fn no_other_path_or_spelling_gives_a_file_that_the_component_guards() {
    let cluster = Cluster::start(1);
    write(&cluster, "_redirects", b"/en/* /:splat 200");
    ["report.html", "status/401"].iter().for_each(|path| write(&cluster, path, b"private"));
    let guarded = "component_first = ['/report.html', '/status/*']";
    manifest(&cluster, &format!("source = {:?}\n{guarded}", repo(PROBE)));
    cluster.change(&["deploy"]);
    let get = |path| cluster.call(0, "site", path).send();
    assert_eq!(get("/status/401").status, 401);
    for (other, guarded) in [
        ("/report", "/report.html"),
        ("/en/status/401", "/status/401"),
        ("/%73tatus/401", "/status/401"),
    ] {
        assert_eq!(get(other).header("location"), Some(guarded));
    }
    assert_eq!(get("/status/202?%40").status, 202);
}
