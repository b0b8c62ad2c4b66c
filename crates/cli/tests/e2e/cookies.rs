//! No service sets a cookie for another tenant's address.

use std::fs;

use http::Version;

use crate::harness::{Answer, Ask, Cluster, Flow, PROBE, wait_until};

const DOMAIN: &str = "apps.example.test";
const SHARED: &str = "b=2; domain = .Example.test";
const DROPPED: &str = "dropped a cookie";

fn cluster() -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "domain", DOMAIN);
    cluster.power_cut();
    cluster
}

fn ask(cluster: &Cluster, host: &str, path: &str) -> Ask {
    Ask::new(&cluster.file.nodes[0].calls, &host.replace('*', DOMAIN), path)
}

fn cookies(answer: &Answer) -> Vec<&str> {
    answer.headers.get_all("set-cookie").iter().map(|it| it.to_str().unwrap()).collect()
}

fn await_line(cluster: &Cluster, service: &str) {
    wait_until("its line", || cluster.cli(&["logs", service]).ok().contains(DROPPED));
}

#[test]
fn a_guest_and_its_replay_set_only_their_own_cookies_at_each_address() {
    let cluster = cluster();
    cluster.deploy("probe", PROBE, "");
    cluster.cli(&["domain", "add", "probe", "www.example.test"]).ok();
    let own = ["a=1".to_owned(), format!("c=3; Domain=default.{DOMAIN}")];
    let fields = [&own[0], SHARED, &own[1]].map(|it| format!("set-cookie: {it}")).join("\n");
    for host in ["probe.default.*", "probe--default.*", "www.example.test"] {
        let ask = ask(&cluster, host, "/headers").post(fields.clone());
        assert_eq!(cookies(&ask.send()), own);
        for is_replay in [false, true] {
            let answer = ask.clone().key(host).send();
            assert_eq!(answer.replayed(), is_replay);
            assert_eq!(cookies(&answer), own);
        }
    }
    await_line(&cluster, "probe");
}

#[test]
fn a_guest_clears_cookies_only_at_a_domain_of_its_own() {
    let cluster = cluster();
    cluster.deploy("probe", PROBE, "");
    cluster.cli(&["domain", "add", "probe", "shop.test"]).ok();
    let both = r#""cookies", "storage""#;
    for (host, left) in [("probe.default.*", r#""storage""#), ("shop.test", both)] {
        let answer =
            ask(&cluster, host, "/headers").post(format!("clear-site-data: {both}")).send();
        assert_eq!(answer.header("clear-site-data"), Some(left));
    }
    wait_until("its line", || cluster.cli(&["logs", "probe"]).ok().contains("Clear-Site-Data"));
}

#[test]
fn files_set_no_shared_cookie_whether_they_are_whole_or_stream() {
    let cluster = cluster();
    fs::create_dir(cluster.path("dist")).unwrap();
    fs::write(cluster.path("dist/small"), "a").unwrap();
    fs::write(cluster.path("dist/large"), vec![b'a'; 1 << 20]).unwrap();
    let route = format!("route = '/'\nfiles = 'dist'\nheaders.set-cookie = {SHARED:?}");
    fs::write(cluster.path("torpor.toml"), format!("name = 'site'\n[[routes]]\n{route}")).unwrap();
    cluster.change(&["deploy"]);
    for path in ["/small", "/large"] {
        for version in [Version::HTTP_10, Version::HTTP_11, Version::HTTP_2] {
            let answer = ask(&cluster, "site.default.*", path).version(version).send();
            assert_eq!((answer.status, cookies(&answer)), (200, Vec::new()));
        }
    }
    await_line(&cluster, "site");
}

#[test]
fn trailers_set_no_shared_cookie() {
    let cluster = cluster();
    cluster.deploy("flow", "guests/flow.wasm", "streaming = true");
    let ask = ask(&cluster, "flow.default.*", "/echo").method("POST").version(Version::HTTP_2);
    for (cookie, key) in [("a=1", "own"), (SHARED, "shared")] {
        for ask in [ask.clone(), ask.clone().key(key)] {
            let mut flow = Flow::admitted(&ask, |it| it.write_trailer("set-cookie", cookie));
            assert!(flow.read_to_end().1);
            assert_eq!(flow.trailers.contains_key("set-cookie"), cookie != SHARED, "{key}");
        }
    }
    await_line(&cluster, "flow");
}
