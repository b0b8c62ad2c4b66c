//! Packages run as npm has them, in `examples/notes` and in a new project.

use std::fs::{self, File};
use std::process::Command;

use serde_json::{Value, json};

use super::Streamed;
use crate::harness::{Cluster, repo, run};

#[test]
#[ignore = "needs Node and its registry"]
fn the_notes_example_checks_logins_renders_and_speaks_mcp() {
    let (cluster, folder) = (Cluster::start(1), repo("examples/notes"));
    let deployed = cluster.cli(&["deploy", "--build", &folder]);
    assert!(!deployed.stderr.contains("warning: "), "{deployed:?}");
    deployed.ok();
    let note = || cluster.call(0, "notes", "/notes/a");
    let logins = run(Command::new("node").arg("login.js").current_dir(folder)).ok();
    assert_eq!(logins.lines().count(), 3);
    for (key, token) in logins.lines().map(|it| it.split_once(' ').unwrap()) {
        let write = || {
            let call = note().header("authorization", &format!("Bearer {token}"));
            call.post("*Grüße*, ~~all~~").method("PUT").send().status
        };
        assert_eq!(write(), 401);
        fs::write(cluster.path("key"), key).unwrap();
        let mut set = cluster.command(&["secret", "set", "notes", "login_key"]);
        run(set.stdin(File::open(cluster.path("key")).unwrap())).ok();
        assert_eq!(write(), 204);
    }

    let page = note().send();
    assert_eq!(page.whole(), "<p><em>Grüße</em>, <del>all</del></p>\n");
    assert_eq!(note().header("if-none-match", page.header("etag").unwrap()).send().status, 304);

    let ask = |method: &str, params: Value| -> Value {
        let call = cluster.call(0, "notes", "/mcp").header("content-type", "application/json");
        let call = call.header("accept", "application/json, text/event-stream");
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let events = call.post(request.to_string()).send();
        let data = events.whole().lines().find_map(|it| it.strip_prefix("data: ")).unwrap();
        serde_json::from_str::<Value>(data).unwrap()["result"].take()
    };
    assert_eq!(ask("tools/list", json!({}))["tools"][0]["inputSchema"]["required"][0], "name");
    let read = ask("tools/call", json!({"name": "read_note", "arguments": {"name": "a"}}));
    assert_eq!(read["content"][0]["text"], "*Grüße*, ~~all~~");
}

#[test]
#[ignore = "needs Node and its registry"]
fn a_build_installs_what_a_changed_lock_file_names() {
    let folder = Cluster::unfounded(0);
    folder.cli(&["new", "app", "--language", "typescript"]).ok();
    let source = "import { version } from 'ms/package.json';
        console.log(`built with ${version}`);
        export default { fetch: () => new Response() };";
    fs::write(folder.path("app/app.ts"), source).unwrap();
    for (change, version) in
        [("install ms@2.1.2", "2.1.2"), ("update --package-lock-only ms", "2.1.3")]
    {
        let mut npm = Command::new("npm");
        run(npm.args(change.split(' ')).arg("--no-audit").current_dir(folder.path("app"))).ok();
        let built = folder.cli(&["build", "app"]);
        assert!(built.stderr.contains(&format!("built with {version}")), "{built:?}");
    }
}
