//! The verbs against a scripted server, for the answers that a real cluster gives only by accident.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver};

use serde_json::{Value, json};

use crate::harness::{Cluster, HELLO, Ran, admitted, run};
use crate::late_orders::read_request;

/// A status and a body, or None to hang up.
type Step = Option<(u16, Value)>;

fn problem(status: u16, code: &str, executed: &str) -> Step {
    Some((status, json!({"code": code, "detail": "scripted \u{1b}[2J", "executed": executed})))
}

fn page(items: Value, next: Option<&str>) -> Step {
    Some((200, json!({"items": items, "next": next})))
}

/// Answers one request per step. Returns its address, and the requests in lower case.
fn serve(script: Vec<Step>) -> (String, Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (requests, received) = mpsc::sync_channel(script.len());
    std::thread::spawn(move || {
        for (step, stream) in script.into_iter().zip(listener.incoming()) {
            let mut stream = stream.unwrap();
            let request = String::from_utf8(read_request(&stream)).unwrap();
            requests.send(request.to_lowercase()).unwrap();
            let Some((status, body)) = step else { continue };
            write!(stream, "HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    (address, received)
}

fn scripted(arguments: &[&str], script: Vec<Step>) -> (Ran, Vec<String>) {
    let (address, requests) = serve(script);
    let ran = Cluster::unfounded(0).cli(&[arguments, &["--server", &address]].concat());
    (ran, requests.try_iter().collect())
}

fn full() -> fs::File {
    fs::File::options().write(true).open("/dev/full").unwrap()
}

fn key(request: &str) -> &str {
    request.lines().find(|line| line.starts_with("idempotency-key: ")).unwrap()
}

#[test]
fn a_change_is_repeated_under_one_fresh_key_until_it_is_acknowledged() {
    let acknowledged = || Some((200, json!({"generation": 7})));
    let script = vec![None, problem(503, "overloaded", "no"), acknowledged()];
    let (ran, requests) = scripted(&["delete", "a"], script);
    assert_eq!(ran.ok(), "default/a deleted: generation 7\n");
    assert_eq!(requests.iter().map(|it| key(it)).collect::<Vec<_>>(), [key(&requests[0]); 3]);
    assert_ne!(key(&scripted(&["delete", "a"], vec![acknowledged()]).1[0]), key(&requests[0]));
}

#[test]
fn a_change_that_is_only_ever_refused_exits_3() {
    let (ran, requests) = scripted(&["delete", "a"], vec![problem(503, "overloaded", "no"); 10]);
    assert_eq!(requests.len(), 6);
    ran.fails(3, "scripted \\u{1b}[2J (overloaded)");
}

#[test]
fn after_an_unknown_attempt_no_refusal_settles_a_change() {
    let maybe = problem(503, "outcome_unavailable", "maybe");
    let refusals = vec![problem(503, "overloaded", "no"); 5];
    for script in [
        vec![None, problem(412, "generation_mismatch", "no")],
        vec![Some((502, json!("from a proxy"))), problem(404, "service_not_found", "no")],
        [vec![maybe], refusals].concat(),
    ] {
        scripted(&["delete", "a"], script).0.fails(5, "`torpor history a --tenant default`");
    }
}

#[test]
fn a_bare_rollback_guards_what_it_saw_and_its_acknowledgment_is_final() {
    let revision = torpor_model::Revision::of(torpor_model::Digest::of(b""));
    let release = json!({"stable": revision});
    let live =
        json!({"generation": 9, "cause": "deploy", "created_unix_ms": 0, "release": release});
    let script = vec![Some((200, live.clone())), problem(412, "generation_mismatch", "no")];
    let (ran, requests) = scripted(&["rollback", "a"], script);
    ran.fails(4, "generation_mismatch");
    assert!(
        requests[1].contains("if-match: \"9\"") && requests[1].ends_with(r#"{"rollback":true}"#)
    );

    let acknowledged = Some((201, json!({"generation": 10})));
    let script = vec![Some((200, live)), acknowledged, problem(401, "unauthorized", "no")];
    assert!(scripted(&["rollback", "a"], script).0.ok().ends_with("generation 10\n"));
}

#[test]
fn the_cluster_files_token_goes_only_to_the_servers_that_it_lists() {
    let folder = Cluster::unfounded(0);
    let (listed, to_listed) = serve(vec![page(json!([]), None)]);
    let (other, to_other) = serve(vec![problem(401, "unauthorized", "no")]);
    let node =
        json!({"name": "n1", "calls": "", "control": listed, "pid": 0, "data": "", "command": []});
    fs::create_dir(folder.path(".torpor")).unwrap();
    folder.cli(&["list"]).fails(3, "is not ready");
    let file = json!({"token": "secret", "nodes": [node]}).to_string();
    fs::write(folder.path(".torpor/cluster.json"), file).unwrap();

    folder.cli(&["list", "--server", &format!("http://{listed}/")]).ok();
    assert!(to_listed.recv().unwrap().contains("authorization: bearer secret"));
    folder.cli(&["list", "--server", &other]).fails(1, "set TORPOR_TOKEN");
    assert!(!to_other.recv().unwrap().contains("secret"));
}

#[test]
fn a_closed_pipe_is_no_error() {
    let (address, _requests) = serve(vec![page(json!([]), None)]);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let folder = Cluster::unfounded(0);
    let ran = run(folder.command(&["list", "--server", &address]).stdout(writer));
    assert_eq!((ran.code, ran.stderr.as_str()), (Some(0), ""));
}

#[test]
fn a_command_that_has_taken_effect_exits_5_if_its_result_cannot_be_written() {
    let answer = json!({"generation": 7, "items": [], "token": "t", "map_epoch": 1});
    for (arguments, code) in [
        (&["delete", "a"][..], 5),
        (&["prune", "a"], 5),
        (&["tenant", "token"], 5),
        (&["node", "remove", "n1", "--no-wait"], 5),
        (&["list"], 1),
    ] {
        let (address, _requests) = serve(vec![Some((200, answer.clone()))]);
        let folder = Cluster::unfounded(0);
        let mut command = folder.command(&[arguments, &["--server", &address]].concat());
        run(command.stdout(full())).fails(code, "cannot write the result");
    }
}

#[test]
fn a_call_exits_by_its_outcome_or_5_if_its_answer_cannot_be_written() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    admitted(|| run(cluster.command(&["call"]).stdout(full()))).fails(5, "has succeeded");
    run(cluster.command(&["call", "absent", "--json"]).stdout(full())).fails(3, "no service");
}

#[test]
fn the_outcome_of_a_call_that_still_runs_is_unknown() {
    let running = vec![problem(409, "call_in_progress", "maybe"); 6];
    scripted(&["outcome", "a", "key"], running).0.fails(5, "call_in_progress");
}

#[test]
fn a_node_that_goes_away_between_two_requests_is_tried_again() {
    let (ran, _) = scripted(&["list"], vec![page(json!([]), Some("a"))]);
    assert_eq!(ran.stderr.matches("trying again").count(), 5, "{ran:?}");
    assert!(!ran.stderr.contains("Start the cluster"));
}

#[test]
fn a_removal_that_was_ordered_and_cannot_be_watched_exits_5() {
    let member = |name, alive| {
        json!({"name": name, "zone": "", "peer": "", "alive": alive, "ready": false,
               "membership": "leaving", "groups": 0, "finishing": true})
    };
    let members = [member("n1", true), member("n2", false)];
    let alone = Some((200, json!({"map_epoch": 1, "members": members, "groups": [], "moves": 0})));
    for (answer, cause) in [(problem(401, "unauthorized", "no"), "harmless"), (alone, "--server")] {
        let script = [vec![Some((200, json!({"map_epoch": 1})))], vec![answer; 100]].concat();
        scripted(&["node", "remove", "n1"], script).0.fails(5, cause);
    }
}

#[test]
fn a_map_from_before_the_order_does_not_show_that_a_member_has_left() {
    let map =
        |epoch| Some((200, json!({"map_epoch": epoch, "members": [], "groups": [], "moves": 0})));
    for verb in ["drain", "remove"] {
        let (ran, requests) = scripted(&["node", verb, "n4"], vec![map(7), map(1), map(7)]);
        ran.ok();
        assert_eq!(requests.len(), 3);
    }
    let script = [vec![map(7)], vec![map(1); 100]].concat();
    scripted(&["node", "remove", "n4"], script).0.fails(5, "has not heard of the order");
}

#[test]
fn a_member_is_removed_through_itself() {
    let cluster = Cluster::start(2);
    let removed =
        cluster.cli(&["node", "remove", "n2", "--server", &cluster.file.nodes[1].control]);
    assert_eq!(removed.ok(), "n2 is removed\n");
}

#[test]
fn an_upload_to_a_node_that_falls_silent_is_sent_again() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        let mut unanswered = None;
        for mut stream in listener.incoming().map(Result::unwrap) {
            let request = read_request(&stream);
            if request.starts_with(b"PUT") && unanswered.is_none() {
                unanswered = Some(stream);
            } else if !request.starts_with(b"GET") {
                write!(stream, "HTTP/1.1 201 X\r\n\r\n{}", json!({"generation": 1})).unwrap();
            }
        }
    });
    let folder = Cluster::unfounded(0);
    folder.manifest("a", HELLO, "");
    let ran = folder.cli(&["deploy", "--server", &address]);
    assert!(ran.stderr.contains("fallen silent"), "{ran:?}");
    ran.ok();
}

#[test]
#[ignore = "needs script, from util-linux"]
fn several_lines_at_the_prompt_of_a_secret_are_refused() {
    for (pasted, code) in [("one\ntwo\nthree\n", 1), ("one\ntwo", 1), ("one\n\n", 0)] {
        let (address, requests) = serve(vec![Some((200, json!({"generation": 1})))]);
        let folder = Cluster::unfounded(0);
        let line =
            format!("'{}' secret set a KEY --server {address}", env!("CARGO_BIN_EXE_torpor"));
        let mut script = Command::new("script");
        script.args(["-qefc", &line, "/dev/null"]).current_dir(folder.path(""));
        let mut script = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut keys, mut screen) = (script.stdin.take().unwrap(), script.stdout.take().unwrap());
        screen.read_exact(&mut [0; "Value: ".len()]).unwrap();
        keys.write_all(pasted.as_bytes()).unwrap();
        assert_eq!(script.wait().unwrap().code(), Some(code), "{pasted:?}");
        assert_eq!(requests.try_recv().is_ok(), code == 0);
    }
}

#[test]
fn a_command_without_a_service_says_how_to_name_one() {
    let folder = Cluster::unfounded(0);
    folder.cli(&["status"]).fails(2, "name a service");
    folder.cli(&["deploy"]).fails(2, "no torpor.toml here");
    folder.cli(&["delete", "a", "--name", "b"]).fails(2, "not both");
}

#[test]
fn a_call_does_not_run_in_another_cluster_that_has_the_same_port() {
    let local = Cluster::start(1);
    local.deploy_hello("hi");
    let mut health = local.anonymous(0, "/healthz").send().json(200);
    assert!(std::mem::replace(&mut health["cluster"], "far".into()).is_string());
    scripted(&["call", "hello"], vec![Some((200, health))]).0.fails(3, "for another cluster");
}

/// A node that is ready after `delay`, and gives `answer` to all else.
fn ready_node(delay: std::time::Duration, answer: Step) -> Value {
    let (listener, (status, body)) = (TcpListener::bind("127.0.0.1:0").unwrap(), answer.unwrap());
    let control = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut start = [0; 11];
            _ = stream.read_exact(&mut start);
            let is_probe = start == *b"GET /readyz";
            std::thread::sleep(delay * is_probe.into());
            let status = if is_probe { 200 } else { status };
            _ = write!(stream, "HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n{body}");
            _ = stream.shutdown(std::net::Shutdown::Write);
            _ = stream.read_to_end(&mut Vec::new());
        }
    });
    json!({"name": "n", "calls": "", "control": control, "pid": 0, "data": "", "command": []})
}

#[test]
fn a_ready_node_that_has_failed_is_asked_last() {
    let (folder, later) = (Cluster::unfounded(0), std::time::Duration::from_millis(30));
    let cut_off = ready_node(Default::default(), problem(503, "shard_unavailable", "no"));
    let file = json!({"token": "a", "nodes": [cut_off, ready_node(later, page(json!([]), None))]});
    fs::create_dir(folder.path(".torpor")).unwrap();
    fs::write(folder.path(".torpor/cluster.json"), file.to_string()).unwrap();
    folder.cli(&["list"]).ok();
}
