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
