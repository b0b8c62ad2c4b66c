//! Services that stream: in WASI 0.2 and 0.3, run directly and as whole components, over HTTP/1.1 and HTTP/2.

mod backlogs;
mod canaries;
mod early_answers;
mod hops;
mod relays;
mod trailers;

use std::fs::File;
use std::io::{Read, Write};

use http::Version;

use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Ask, Cluster, Flow, Haproxy, OPEN_LOOPBACK, raw, repo, wait_for, wait_until};

const FLOW: &str = "guests/flow.wasm";
const GUESTS: [&str; 4] = ["p2", "p3", "p2-whole", "p3-whole"];
const VERSIONS: [Version; 2] = [Version::HTTP_11, Version::HTTP_2];
/// Its second event outlasts every test.
const ONE_EVENT: &str = "/events/2/900000";
const STREAMING: &str = "streaming = true\nlimits = { timeout = '15m', cpu = '1m' }\n";
/// Over the limit for whole bodies.
const LARGE_BYTES: usize = 20 << 20;

/// One node with the [`GUESTS`], and `rest` in their manifests.
fn serving(rest: &str) -> Cluster {
    serving_as(&format!("{STREAMING}{rest}"))
}

/// The same, with only these `settings`.
fn serving_as(settings: &str) -> Cluster {
    let cluster = Cluster::start_with(1, &OPEN_LOOPBACK);
    for (service, file) in [("p2", FLOW), ("p3", "guests/flow_p3.wasm")] {
        cluster.deploy(service, file, settings);
        std::fs::write(cluster.path("whole.wasm"), kept_whole(&std::fs::read(repo(file)).unwrap()))
            .unwrap();
        let manifest = format!("name = '{service}-whole'\nsource = 'whole.wasm'\n{settings}");
        std::fs::write(cluster.path("torpor.toml"), manifest).unwrap();
        cluster.change(&["deploy"]);
    }
    cluster
}

/// A Rust guest has three modules. With an instance of a fourth, the compiler cannot single one out.
fn kept_whole(component: &[u8]) -> Vec<u8> {
    [component, b"\x01\x08\0asm\x01\0\0\0", &[2, 4, 1, 0, 3, 0]].concat()
}

fn every_way() -> impl Iterator<Item = (&'static str, Version)> {
    let all = GUESTS.into_iter().flat_map(|guest| VERSIONS.map(|version| (guest, version)));
    all.inspect(|way| println!("{way:?}"))
}

fn large() -> Vec<u8> {
    (0..LARGE_BYTES).map(|at| (at % 251) as u8).collect()
}

fn has_logged(cluster: &Cluster, service: &str, text: &str) -> bool {
    cluster.cli(&["logs", service]).ok().contains(text)
}

#[test]
fn an_event_arrives_before_the_next_is_made_and_a_client_that_leaves_frees_its_cell() {
    let cluster = serving("");
    for (guest, version) in every_way() {
        let mut flow =
            Flow::admitted(&cluster.call(0, guest, ONE_EVENT).version(version), Flow::finish);
        assert_eq!(flow.header("torpor-outcome"), "streaming");
        flow.expect("data: 0\n\n");
        drop(flow);
        cluster.wait_busy(0, 0);
    }
}

#[test]
fn the_command_prints_a_stream_as_it_comes_and_exits_0_only_at_a_clean_end() {
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, STREAMING);
    let call = |arguments: &[&str]| cluster.cli(&[&["call", "flow"], arguments].concat());
    assert_eq!(call(&["/events/2/1"]).ok(), "data: 0\n\ndata: 1\n\n");
    assert_eq!(call(&["/bytes/1000000"]).ok().len(), 1_000_000);
    assert_eq!(call(&["/bytes/1000000", "--json"]).json()["outcome"], "success");

    let printed = cluster.path("printed");
    let mut command = cluster.command(&["call", "flow", ONE_EVENT]);
    let command = command.stdout(File::create(&printed).unwrap());
    let mut running = None;
    wait_until("the first event", || {
        // A call that was refused for now is made again.
        if running.as_mut().is_none_or(|it: &mut Owned| it.ended().is_some()) {
            running = Some(Owned::spawn(command));
        }
        std::fs::read(&printed).unwrap() == b"data: 0\n\n"
    });
    cluster.kill(0);
    assert_eq!(wait_for("its end", || running.as_mut()?.ended()).code(), Some(5));
}

#[test]
fn trailers_pass_both_ways_and_each_piece_is_echoed_at_once() {
    let cluster = serving("");
    for (guest, version) in every_way() {
        let ask = |path| cluster.call(0, guest, path).version(version).header("te", "trailers");
        let mut events = Flow::admitted(&ask("/events/2/1"), Flow::finish);
        assert_eq!(events.read_to_end(), (b"data: 0\n\ndata: 1\n\n".into(), true));
        assert_eq!(events.trailers["x-events"], "2");

        let mut echo =
            Flow::admitted(&ask("/echo").method("POST").header("trailer", "x-sum"), |_| {});
        for word in ["one", "two"] {
            echo.write(word);
            echo.expect(word);
        }
        echo.write_trailer("x-sum", "3");
        assert_eq!(echo.read_to_end(), (Vec::new(), true));
        assert!(version == Version::HTTP_11 || echo.trailers["x-sum"] == "3");
    }
}

#[test]
fn a_body_may_be_larger_than_any_whole_one() {
    let (cluster, large) = (serving(""), bytes::Bytes::from(large()));
    for (guest, version) in every_way() {
        let upload = |flow: &mut Flow| {
            flow.write(large.clone());
            flow.finish();
        };
        let mut echo = Flow::admitted(
            &cluster.call(0, guest, "/echo").method("POST").version(version),
            upload,
        );
        assert!(echo.read_to_end() == (large.to_vec(), true));
    }
}

#[test]
fn a_failed_stream_never_looks_complete() {
    let cluster = serving("");
    for (guest, version) in every_way() {
        for path in ["/broken/2/50", "/declared/5"] {
            let answer =
                Flow::admitted(&cluster.call(0, guest, path).version(version), Flow::finish)
                    .read_to_end();
            assert!(!answer.1 && answer.0 != b"xxxxx", "{answer:?}");
        }
    }
}

#[test]
fn a_stream_stays_broken_behind_haproxy() {
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, STREAMING);
    let haproxy = Haproxy::start(&cluster, |line| line.replace("fall 2", "fall 1000"));
    for version in VERSIONS {
        for (path, is_whole) in [("/events/2/50", true), ("/broken/2/50", false)] {
            let ask = Ask::new(&haproxy.plain, "flow.default.localhost", path).version(version);
            let mut flow = Flow::admitted(&ask, Flow::finish);
            assert_eq!(flow.header("torpor-outcome"), "streaming");
            assert_eq!(flow.read_to_end().1, is_whole, "{version:?}");
        }
    }
}

#[test]
fn a_body_that_its_engine_gives_up_is_broken_though_its_last_flush_waits() {
    const WARNING: &str = "Warning: JS event loop terminated without completing the request.\n";
    let cluster = serving("");
    for (guest, pieces) in
        ["p2", "p2-whole"].into_iter().flat_map(|it| (1..12).map(move |n| (it, n)))
    {
        let ask = cluster.call(0, guest, &format!("/complain/{}", pieces << 16));
        assert_eq!(ask.clone().post("other words").send().body.len(), pieces << 16);
        let answer = ask.post(WARNING).once();
        assert!(!answer.is_ok_and(|it| it.status == 200), "{guest} after {pieces} pieces");
    }
}

#[test]
fn small_responses_calls_with_a_key_and_clients_of_http_1_0_stay_whole() {
    let cluster = serving("");
    for guest in GUESTS {
        let call = |path| cluster.call(0, guest, path);
        assert_eq!(call("/bytes/3").send().text(), "xxx");
        assert_eq!(call("/events/1/10").key("a").send().text(), "data: 0\n\n");
        assert_eq!(call("/events/1/10").version(Version::HTTP_10).send().text(), "data: 0\n\n");
        assert_eq!(call("/events/1/10").method("HEAD").send().text(), "");
        call("/broken/1/10").key("b").send().problem(502, "guest_trapped");
    }
}

#[test]
fn a_cut_upload_is_an_error_to_its_guest() {
    let cluster = serving("");
    for guest in GUESTS {
        wait_until("the guest to see the cut", || {
            let mut socket = raw::connect(&cluster.file.nodes[0].calls);
            let head = format!(
                "POST /count HTTP/1.1\r\nhost: {guest}.default.localhost\r\ntransfer-encoding: chunked\r\n\r\n"
            );
            write!(socket, "{head}8000\r\n{}\r\nno chunk\r\n", "x".repeat(0x8000)).is_ok()
                && raw::body_of_http1(&mut socket) == "32768 bytes, cut"
        });
    }
}

#[test]
fn a_stream_that_moves_outlives_its_timeout_and_one_that_is_not_read_is_ended() {
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, "streaming = true\nlimits.timeout = '5s'");
    let endless = cluster.call(0, "flow", "/bytes/4000000000");
    let unread =
        VERSIONS.map(|version| Flow::admitted(&endless.clone().version(version), Flow::finish));
    let mut moving = Flow::admitted(&cluster.call(0, "flow", "/events/120/50"), Flow::finish);
    let (events, is_complete) = moving.read_to_end();
    assert!(is_complete && events.ends_with(b"data: 119\n\n"));
    cluster.wait_busy(0, 0);
    assert_eq!(unread.map(|mut flow| flow.read_to_end().1), [false; 2]);
}

#[test]
fn a_client_that_reads_less_than_a_piece_in_each_timeout_is_not_cut_off() {
    let cluster = Cluster::start(1);
    cluster.deploy("flow", FLOW, "streaming = true\nlimits.timeout = '5s'");
    let mut socket = wait_for("a call that is not refused", || {
        let mut socket = raw::connect_narrowly(&cluster.file.nodes[0].calls);
        raw::send(
            &mut socket,
            b"GET /bytes/9000000 HTTP/1.1\r\nhost: flow.default.localhost\r\n\r\n",
        );
        let status = std::io::read_to_string((&socket).take(12)).unwrap();
        (status == "HTTP/1.1 200").then_some(socket)
    });
    for _ in 0..120 {
        socket.read_exact(&mut [0; 1300]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    socket.read_exact(&mut vec![0; 8_000_000]).unwrap();
}

fn stopping_patiently() -> Cluster {
    let mut cluster = Cluster::start(1);
    cluster.configure(0, "stop_notice", "0s");
    cluster.configure(0, "stop_timeout", "10m");
    cluster.power_cut();
    cluster
}

#[test]
fn a_stopping_node_lets_its_streams_end() {
    let cluster = stopping_patiently();
    cluster.deploy("flow", FLOW, STREAMING);
    let echo = |version| cluster.call(0, "flow", "/echo").method("POST").version(version);
    let open = VERSIONS.map(|version| Flow::admitted(&echo(version), |_| {}));
    process::signal(cluster.pid(0), Signal::TERM);
    // Idle connections are closed after two seconds.
    std::thread::sleep(std::time::Duration::from_secs(3));
    for mut flow in open {
        flow.write("last");
        flow.finish();
        assert_eq!(flow.read_to_end(), (b"last".into(), true));
    }
    process::wait_gone(&[cluster.pid(0)]);
}

#[test]
fn a_stopping_node_waits_for_the_ends_of_answers_that_it_still_buffers() {
    let cluster = stopping_patiently();
    cluster.deploy("flow", FLOW, "");
    // Some of these end just beyond what the kernel takes.
    let unread = Vec::from_iter((8_000..65_000).step_by(4_000).map(|bytes| {
        let head = raw::head(
            1,
            "flow.default.localhost",
            &format!("/bytes/{bytes}"),
            &[],
            raw::END_STREAM,
        );
        wait_for("a call that is not refused", || {
            let mut socket = raw::connect_narrowly(&cluster.file.nodes[0].calls);
            raw::send(&mut socket, &[&raw::opening()[..], &head].concat());
            let is_admitted = wait_for("its answer", || {
                let mut start = [0; 1000];
                socket.peek(&mut start).unwrap();
                let has = |text| String::from_utf8_lossy(&start).contains(text);
                (has("xxxx") || has("executed")).then(|| has("xxxx"))
            });
            is_admitted.then_some((socket, bytes))
        })
    }));
    process::signal(cluster.pid(0), Signal::TERM);
    std::thread::sleep(std::time::Duration::from_secs(3));
    for (mut socket, bytes) in unread {
        assert_eq!(raw::bodies_of_http2(&mut socket, 1)[0].len(), bytes);
    }
}
