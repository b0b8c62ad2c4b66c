//! An app's settings, its checks of servers, and the engine's native libraries.

use std::fs;
use std::process::Command;

use super::{append, bare_project};
use crate::guests::Streamed;
use crate::harness::{Cluster, OPEN_LOOPBACK, Origin, repo, run};

/// Deploys an app that runs `top`, and answers with what `view` gives. Calls it once.
fn answer(cluster: &Cluster, top: &str, view: &str, manifest: &str) -> String {
    let app =
        format!("{top}\ndef app(_, start):\n start('200 OK', [])\n return [str({view}).encode()]");
    bare_project(cluster, &app, manifest);
    cluster.cli(&["deploy", "--build", "app"]).ok();
    cluster.call(0, "app", "/").send().whole().into()
}

/// They share a node, as each must compile the engine.
#[test]
#[ignore = "needs Python and its registry"]
fn settings_and_libraries_act_as_on_linux() {
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    for check in [
        a_deep_copy_of_the_environment_has_the_settings,
        openssl_and_urllib_follow_the_variable_for_authorities,
        no_proxy_sees_a_request_to_the_node,
        sqlite_reads_a_files_log_or_fails_without_it,
        pydantic_nests_as_deep_as_on_linux,
    ] {
        check(&cluster);
        fs::remove_dir_all(cluster.path("app")).unwrap();
    }
}

fn a_deep_copy_of_the_environment_has_the_settings(cluster: &Cluster) {
    let top = "import copy, os\nKEY = copy.deepcopy(os.environ).get('KEY', 'public')";
    assert_eq!(answer(cluster, top, "KEY", "variables.KEY = 'own'"), "own");
}

fn openssl_and_urllib_follow_the_variable_for_authorities(cluster: &Cluster) {
    let origin = Origin::start("https");
    append(cluster, "ca.pem", &origin.pem);
    let manifest = format!(
        "variables.SSL_CERT_FILE = '/app/ca.pem'\ncapabilities.allowed_outbound_hosts = {:?}",
        [&origin.url, &origin.url.replace("https", "tcp")]
    );
    let top = "import ssl, urllib.request\nSTORE = ssl.create_default_context().cert_store_stats()";
    assert_eq!(answer(cluster, top, "STORE['x509']", &manifest), "1");
    let view = format!("urllib.request.urlopen('{}/bytes/1').read()", origin.url);
    assert_eq!(answer(cluster, top, &view, &manifest), "b'x'");
}

#[test]
#[ignore = "needs Python and its registry"]
fn no_client_goes_past_the_apps_own_check_of_a_server() {
    let (mut cluster, origin) = (Cluster::start_with(1, &OPEN_LOOPBACK), Origin::start("https"));
    origin.be_trusted_by(&mut cluster);
    append(&cluster, "requirements.txt", "httpx==0.29.0\nrequests==2.34.2");
    let grants = [&origin.url, &origin.url.replace("https", "tcp")];
    let answer = answer(
        &cluster,
        &fs::read_to_string(repo("guests/probe-py/pinned.py")).unwrap(),
        &format!("attempts('{}')", origin.url),
        &format!("capabilities.allowed_outbound_hosts = {grants:?}"),
    );
    assert_eq!(answer, "200 SSLError SSLError SSLError ValueError URLError ConnectError SSLError");
    assert_eq!(origin.requests().len(), 1);
}

fn no_proxy_sees_a_request_to_the_node(cluster: &Cluster) {
    let proxy = Origin::start("http");
    append(cluster, "requirements.txt", "httpx==0.29.0\nrequests==2.34.2");
    let manifest = format!(
        "variables.HTTP_PROXY = '{}'\ncapabilities.key_value_stores = ['default']\n\
        capabilities.allowed_outbound_hosts = ['{}']\n[jobs]",
        proxy.url,
        proxy.url.replace("http", "tcp")
    );
    let top = "import httpx, requests, urllib.request as plain\nfrom torpor import jobs, key_value\n\
        store, URL = key_value.open(), 'http://stores.self.torpor.internal/default/keys'";
    let view = "(store.set('a', 'b', ttl=600), dict(store.items()), bool(jobs.send('/', delay=600)), \
        plain.urlopen(URL).status, requests.get(URL).status_code, httpx.get(URL).status_code)";
    assert_eq!(answer(cluster, top, view, &manifest), "(None, {'a': b'b'}, True, 200, 200, 200)");
    assert_eq!(proxy.connections_made(), 0);
}

fn sqlite_reads_a_files_log_or_fails_without_it(cluster: &Cluster) {
    append(cluster, ".torporignore", "!*.db*\n");
    let editor = "import os, sqlite3; it = sqlite3.connect('a.db'); it.executescript('CREATE TABLE t \
        AS SELECT 10 AS price; PRAGMA journal_mode = WAL; UPDATE t SET price = 12'); os._exit(0)";
    run(Command::new("python3").args(["-c", editor]).current_dir(cluster.path("app"))).ok();
    let top = "import sqlite3\ndef price():\n try: return sqlite3.connect('a.db').execute('SELECT * \
        FROM t').fetchall()\n except sqlite3.Error as error: return error";
    assert_eq!(answer(cluster, top, "price()", ""), "[(12,)]");
    fs::write(cluster.path("app/.torporignore"), "!a.db").unwrap();
    assert_eq!(answer(cluster, top, "price()", ""), "unable to open database file");
}

fn pydantic_nests_as_deep_as_on_linux(cluster: &Cluster) {
    append(cluster, "requirements.txt", "pydantic");
    let top = "import functools, pydantic\nclass Post(pydantic.BaseModel):\n replies: list['Post']\n\
        def nest(depth):\n given = functools.reduce(lambda it, _: [{'replies': it}], range(depth), [])\n \
        try: return Post(replies=given).model_dump_json().count('{')\n \
        except pydantic.ValidationError as error: return error.errors()[0]['type']";
    assert_eq!(
        answer(cluster, top, "(nest(250), nest(300))", ""),
        "(251, 'recursion_depth_exceeded')"
    );
}
