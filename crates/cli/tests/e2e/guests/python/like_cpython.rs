//! The same cases on CPython and on Torpor, three calls each, with and without warm-ups.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use serde::Deserialize;
use tokio::net::TcpSocket;

use super::{append, bare_project, warm_ups};
use crate::guests::Streamed;
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin, repo, run};

/// Of one call, by the cases' names.
#[derive(Deserialize)]
struct Results {
    same: BTreeMap<String, String>,
    fresh: BTreeMap<String, String>,
}

/// For each case: the result of each call, or for a fresh one, how many results there were.
fn summary(calls: impl IntoIterator<Item = impl AsRef<str>>) -> BTreeMap<String, String> {
    let calls = calls.into_iter().map(|it| serde_json::from_str::<Results>(it.as_ref()).unwrap());
    let calls = Vec::from_iter(calls);
    let same = |name| format!("{:?}", Vec::from_iter(calls.iter().map(|it| &it.same[name])));
    let fresh = |name| BTreeSet::from_iter(calls.iter().map(|it| &it.fresh[name])).len();
    let same = calls[0].same.keys().map(|name| (name.clone(), same(name)));
    same.chain(calls[0].fresh.keys().map(|name| (name.clone(), fresh(name).to_string()))).collect()
}

#[test]
#[ignore = "needs Python and its registry"]
fn each_call_acts_as_a_forked_worker_of_cpython_does() {
    let (cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("http"));
    // It has its port, and does not listen.
    let refusing = TcpSocket::new_v4().unwrap();
    refusing.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let urls = [origin.url.clone(), format!("http://{}", refusing.local_addr().unwrap())];
    let grants = Vec::from_iter(urls.iter().flat_map(|it| [it.clone(), it.replace("http", "tcp")]));
    let source = std::fs::read_to_string(repo("guests/probe-py/like_cpython.py")).unwrap();
    bare_project(&cluster, &source, &format!("capabilities.allowed_outbound_hosts = {grants:?}"));
    let packages = "asgiref==3.10.0\nhttpx==0.29.0\nrequests==2.34.2\ntyping_extensions";
    append(&cluster, "requirements.txt", packages);
    cluster.cli(&["deploy", "--build", "app"]).ok();

    let mut cpython = Command::new("python3");
    cpython.args(["-B", "app.py", &urls.join("&")]).current_dir(cluster.path("app"));
    let cpython = run(cpython.env("PYTHONPATH", ".packages").env("no_proxy", "*")).ok();
    let (names, calls) = cpython.split_once('\n').unwrap();
    let expected = summary(calls.lines());
    let compare = |when: &str| {
        let call = || cluster.call(0, "app", &format!("/?{}", urls.join("&"))).send();
        let got = summary([(); 3].map(|()| call().whole().to_owned()));
        let differing = expected.iter().filter(|(name, it)| got[*name] != **it);
        let differing = Vec::from_iter(differing.map(|(name, it)| (name, it, &got[name])));
        assert!(differing.is_empty(), "{when}, each with CPython's result first: {differing:#?}");
    };
    compare("with no warm-up");
    append(&cluster, "torpor.toml", &warm_ups(names.split(' ')));
    cluster.cli(&["deploy", "--build", "app"]).ok();
    compare("after warm-ups");
}

#[test]
#[ignore = "needs Python and its registry"]
fn known_issue_a_worker_gets_an_rlock_that_its_caller_holds() {
    let cluster = Cluster::start(1);
    let source = "import concurrent.futures, threading
def app(environ, start_response):
    start_response('200 OK', [])
    lock = threading.RLock()
    with lock, concurrent.futures.ThreadPoolExecutor() as pool:
        return [b'%r' % pool.submit(lock.acquire, False).result()]";
    bare_project(&cluster, source, "");
    cluster.cli(&["deploy", "--build", "app"]).ok();
    let got = cluster.call(0, "app", "/").send().whole().to_owned();
    assert!(got == "True" || got == "False", "{got}");
    torpor_check::expect_failure("an `RLock` sees one owner", || assert_eq!(got, "False"));
}
