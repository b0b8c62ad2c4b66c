//! `torpor cluster upgrade`, to a copy of this program whose stamp has another release and protocol, or store format too.

mod members;
mod rounds;

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use http::Version;
use serde_json::{Value, json};

use self::rounds::Round;
use crate::harness::process::{self, Signal};
use crate::harness::{Answer, Ask, Cluster, HELLO_P3, Haproxy, PROBE, raw, run, wait_until};
use crate::rolling::numbered;

const HOST: &str = "probe.default.localhost";
const UPGRADE: &[&str] = &["cluster", "upgrade"];
const PAUSE_MAX: Duration = Duration::from_secs(3);
const BACK: &[&str] = &["cluster", "upgrade", "--back"];

/// Returns the running program and the next, as the API shows them.
fn install_next(cluster: &Cluster) -> [Value; 2] {
    cluster.nodes().for_each(|node| cluster.configure(node, "next_program", "../torpor.next"));
    [json!(torpor_server::this_program()), install(cluster, "torpor.next", 9, 1)]
}

/// The same, with a next program from which there is no way back.
fn install_next_format(cluster: &Cluster) -> Value {
    install_next(cluster);
    install_with_format(cluster, "torpor.next", 9, [1, 1])
}

/// Puts a release in place whose protocol is so much `later`.
fn install(cluster: &Cluster, name: &str, major: u8, later: u8) -> Value {
    install_with_format(cluster, name, major, [later, 0])
}

/// The same for its protocol and its store format.
fn install_with_format(cluster: &Cluster, name: &str, major: u8, later: [u8; 2]) -> Value {
    let (old, copy) = (torpor_server::this_program(), cluster.path("copy"));
    let mut grep = Command::new("grep");
    grep.args(["-aobF", "torpor's stamp: ", env!("CARGO_BIN_EXE_torpor")]).env("LC_ALL", "C");
    let found = run(&mut grep).ok();
    let (offset, mark) = found.trim_end_matches('\n').split_once(':').unwrap();
    let stamp = [old.protocol + later[0], old.store_format as u8 + later[1], b'0' + major];
    fs::copy(env!("CARGO_BIN_EXE_torpor"), &copy).unwrap();
    let offset = offset.parse::<u64>().unwrap() + mark.len() as u64;
    fs::File::options().write(true).open(&copy).unwrap().write_all_at(&stamp, offset).unwrap();
    // A child that another test is just starting may have the file open for writing.
    wait_until("the copy to run", || Command::new(&copy).arg("--version").output().is_ok());
    fs::rename(copy, cluster.path(name)).unwrap();
    run(Command::new(cluster.path(name)).args(["internal", "describe"])).json()
}

fn running(cluster: &Cluster, node: usize) -> Option<Value> {
    let answer = cluster.control(node, "/v1/node").once().ok().filter(|it| it.status == 200)?;
    Some(answer.json(200)["program"]["running"].take())
}

fn wait_running(cluster: &Cluster, nodes: &[usize], program: &Value) {
    for &node in nodes {
        wait_until("a node to switch", || running(cluster, node).as_ref() == Some(program));
    }
    nodes.iter().for_each(|node| cluster.wait_ready(*node));
}

/// The command refuses while any node has yet to hear another.
pub fn wait_linked(cluster: &Cluster) {
    for node in cluster.nodes() {
        wait_until("all members to be heard", || {
            let status = cluster.control(node, "/v1/cluster").send().json(200);
            status["members"].as_array().unwrap().iter().all(|it| it["ready"] == true)
        });
    }
}

/// Does not wait for any node to follow.
fn order_switch(cluster: &Cluster) {
    cluster.cli(&["cluster", "upgrade", "--prepare"]).ok();
    cluster.control(0, "/v1/cluster/upgrade").post(r#"{"step":"switch"}"#).send().json(200);
}

fn runs_next(cluster: &Cluster) -> bool {
    let program = fs::read_link(format!("/proc/{}/exe", cluster.pid(0)));
    program.is_ok_and(|it| it.ends_with("torpor.next"))
}

fn deploy_slow(cluster: &Cluster) {
    cluster.deploy("slow", "guests/tour.wasm", "limits.timeout = '15m'");
}

/// Starts work after a response, for which the next switch waits as long as it waits for anything.
fn prolong_the_pause(cluster: &Cluster) {
    assert_eq!(cluster.call(0, "slow", "/then/sleep/900000").send().status, 202);
}

/// What went wrong with a call that sleeps, if a stall or a switch can explain that. Anything else fails at once.
fn complaint(answer: &Answer) -> Option<String> {
    const EXPLAINED: [&str; 5] = [
        "overloaded",
        "route_unavailable",
        "deadline_exceeded",
        "lease_lost",
        "outcome_unavailable",
    ];
    if answer.status == 200 {
        assert_eq!(answer.text(), "slept");
        return None;
    }
    let is_explained = match serde_json::from_slice::<Value>(&answer.body) {
        Ok(problem) => EXPLAINED.iter().any(|it| problem["code"] == *it),
        // HAProxy has taken the nodes out.
        Err(_) => answer.status == 503 && answer.header("torpor-outcome").is_none(),
    };
    assert!(is_explained, "{answer:?}");
    Some(format!("{} {}", answer.status, String::from_utf8_lossy(&answer.body)))
}

type Client<'a> = &'a (dyn Fn() -> Option<String> + Sync);

/// Repeats each client's call while the command runs. Returns what they complain of.
fn during<const N: usize>(mut command: Command, clients: [Client; N]) -> [Vec<String>; N] {
    let operator = thread::spawn(move || run(&mut command));
    let complaints = thread::scope(|scope| {
        let calls = |client: Client| {
            (0..).take_while(|_| !operator.is_finished()).filter_map(|_| client()).collect()
        };
        clients.map(|client| scope.spawn(move || calls(client))).map(|it| it.join().unwrap())
    });
    operator.join().unwrap().ok();
    complaints
}

/// Runs the command while clients of each kind call through HAProxy. Returns the calls that failed.
fn under_load(
    cluster: &Cluster,
    haproxy: &Haproxy,
    command: &[&str],
    round: &Round,
) -> Vec<String> {
    static KEYS: AtomicU64 = AtomicU64::new(0);
    let ask = || Ask::new(&haproxy.plain, HOST, "/sleep/20");
    // HAProxy's word for a connection that closed, which a direct client gets as an error.
    let is_cut = |it: &Answer| it.status == 502 && it.header("torpor-outcome").is_none();
    let once = |ask: Ask| match (Instant::now(), round.time(|| ask.once())) {
        (_, Ok(answer)) if !is_cut(&answer) && complaint(&answer).is_none() => None,
        (began, other) => Some(format!("after {:?}: {other:?}", began.elapsed())),
    };
    // Each makes its calls on one connection, for as long as that lasts.
    let curl = |scheme: &str, address: &str, version: &str| {
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--fail", "--insecure", "--noproxy", "*", "--data", "body", version]);
        curl.args(["--connect-to", &format!("::{address}")]);
        let ran = run(curl.args(vec![format!("{scheme}://{HOST}/sleep/20"); 10]));
        let mut statuses = ran.stderr.split("returned error: ").skip(1);
        assert!(statuses.all(|it| matches!(&it[..3], "502" | "503" | "504")), "{ran:?}");
        assert_eq!(ran.stdout.replace("slept", ""), "", "{ran:?}");
        (ran.stdout != "slept".repeat(10)).then(|| format!("{scheme} {version}: {ran:?}"))
    };
    let clients: [Client; 6] = [
        &|| once(ask()),
        &|| once(ask().key(&KEYS.fetch_add(1, SeqCst).to_string())),
        &|| once(cluster.call(1, "probe", "/sleep/20").version(Version::HTTP_2)),
        &|| curl("http", &haproxy.plain, "--http1.1"),
        &|| curl("https", &haproxy.tls, "--http1.1"),
        &|| curl("https", &haproxy.tls, "--http2"),
    ];
    during(cluster.command(command), clients).concat()
}

#[test]
fn the_protocol_changes_and_changes_back_under_load_with_no_failed_call() {
    let cluster = Cluster::start(3);
    cluster.deploy("probe", PROBE, "");
    deploy_slow(&cluster);
    let ([old, next], haproxy) = (install_next(&cluster), Haproxy::start(&cluster, str::to_owned));
    let mut idle = raw::connect(&cluster.file.nodes[0].calls);
    let mut use_idle = || {
        raw::send(&mut idle, b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
        raw::body_of_http1(&mut idle)
    };
    assert!(use_idle().contains("code"));
    let mut were_quick = [false; 2];
    wait_until("a switch each way on a machine that keeps up", || {
        for ((command, program), was_quick) in
            [(UPGRADE, &next), (BACK, &old)].iter().zip(&mut were_quick)
        {
            wait_linked(&cluster);
            if *command == BACK {
                prolong_the_pause(&cluster);
            }
            let round = Round::new(PAUSE_MAX);
            let failures = round.watch(|| under_load(&cluster, &haproxy, command, &round));
            assert!(!failures.iter().any(|it| it.contains("Connection refused")));
            *was_quick |= round.has_passed(failures.is_empty(), (command, failures));
            for node in cluster.nodes() {
                assert!(process::is_alive(cluster.pid(node)));
                wait_running(&cluster, &[node], program);
            }
            assert!(use_idle().contains("code"));
            let status = cluster.cli(&["cluster", "status"]).ok();
            assert!(status.contains(program["release"].as_str().unwrap()), "{status}");
        }
        were_quick == [true; 2]
    });
}

#[test]
fn nodes_that_miss_a_switch_follow_it_and_a_later_format_ends_the_way_back() {
    let mut cluster = Cluster::start(3);
    let generation = cluster.deploy_hello("kept");
    let next = install_next_format(&cluster);
    wait_linked(&cluster);
    let prepared = cluster.cli(&["cluster", "upgrade", "--prepare"]);
    assert!(prepared.stderr.contains("The only way back is to restore a backup"), "{prepared:?}");
    order_switch(&cluster);
    process::signal(cluster.pid(1), Signal::STOP);
    cluster.kill(2);
    // Wherever it died, it now has to learn of the switch from a node of another protocol.
    fs::remove_file(cluster.data(2).join("upgrade.json")).unwrap();
    let log = cluster.path(".torpor/n1.log");
    wait_until("n1 to switch", || fs::read_to_string(&log).unwrap().contains("HandingOver"));
    cluster.restart(2);
    wait_running(&cluster, &[0, 2], &next);
    process::signal(cluster.pid(1), Signal::CONT);
    wait_running(&cluster, &[1], &next);

    wait_linked(&cluster);
    cluster.cli(BACK).fails(3, &format!("the database has format {}", next["store_format"]));
    assert_eq!(cluster.cli(&["cluster", "upgrade", "--confirm", "--json"]).json(), next);
    cluster.power_cut();
    cluster.nodes().for_each(|node| wait_running(&cluster, &[node], &next));

    // The installed program can open neither the witness of one, nor the store of the other.
    let data = cluster.data(2).to_owned();
    let loses_all = || fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data));
    let loses_order = || fs::remove_file(data.join("upgrade.json"));
    for lose in [&loses_order as &dyn Fn() -> _, &loses_all] {
        cluster.kill(2);
        lose().unwrap();
        cluster.restart(2);
        wait_running(&cluster, &[2], &next);
    }
    cluster.assert_hello(cluster.nodes(), generation, "kept");
}

#[test]
fn calls_that_cannot_wait_are_refused_in_time_and_the_log_tells_of_work_that_is_cut() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "");
    cluster.deploy("quick", PROBE, "limits.timeout = '400ms'");
    deploy_slow(&cluster);
    install_next(&cluster);
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    let refusal = |ask: Ask| complaint(&ask.once().unwrap());
    let logs = |query: &str| {
        let path = format!("/v1/tenants/default/services/slow/logs{query}");
        cluster.control(0, &path).send().json(200)
    };
    let mut commands = [UPGRADE, BACK].into_iter().cycle();
    wait_until("a switch on a machine that keeps up", || {
        let after = format!("?after={}", logs("")["next"].as_str().unwrap());
        prolong_the_pause(&cluster);
        let command = cluster.command(commands.next().unwrap());
        // Well short of the pause, and long enough for the moment between the two programs.
        let round = Round::new(Duration::from_millis(800));
        let hasty = |ask: Ask| round.time(|| refusal(ask.header("torpor-timeout-ms", "400")));
        let clients: [Client; 4] = [
            &|| hasty(Ask::new(&haproxy.plain, HOST, "/sleep/20")),
            &|| hasty(cluster.call(0, "probe", "/sleep/20").post("body")),
            &|| hasty(cluster.call(0, "probe", "/sleep/20").version(Version::HTTP_2)),
            // Only the old program knows this timeout in time.
            &|| refusal(cluster.call(0, "quick", "/sleep/20")),
        ];
        let refusals = round.watch(|| during(command, clients));
        let page = logs(&after);
        let line = page["items"][0]["text"].as_str().unwrap_or_default();
        assert!(line.starts_with("stopped after its response: "), "{page}");
        assert_eq!(page["gaps"], json!([]));
        // A call that lay unread until its deadline gets `deadline_exceeded` instead.
        let is_timely = |it: &String| it.starts_with("503") && it.contains("is switching");
        let is_right = line.ends_with("its node switched to another program")
            && refusals.iter().all(|own| own.iter().any(is_timely));
        round.has_passed(is_right, (line, refusals))
    });
}

/// The longest wait for any of so many services at the first node, once it runs the next program and has no peers.
fn longest_wait_without_peers(cluster: &Cluster, services: usize) -> Duration {
    let names = Vec::from_iter((0..services).map(|number| format!("probe{number}")));
    names.iter().for_each(|name| _ = cluster.deploy(name, PROBE, "limits.timeout = '400ms'"));
    install_next(cluster);
    wait_linked(cluster);
    order_switch(cluster);
    cluster.nodes().skip(1).for_each(|node| cluster.kill(node));
    wait_until("the next program", || runs_next(cluster));
    let began = Instant::now();
    thread::scope(|scope| {
        for name in &names {
            let status = move || cluster.call(0, name, "/sleep/1").once().unwrap().status;
            scope.spawn(move || assert_ne!(status(), 200));
        }
    });
    began.elapsed()
}

#[test]
fn a_services_timeout_holds_while_the_next_program_waits_for_its_peers() {
    let waited = longest_wait_without_peers(&Cluster::start(3), 1);
    assert!(waited < PAUSE_MAX, "{waited:?}");
}

#[test]
fn known_issue_a_switch_overruns_the_timeout_of_a_service_that_the_node_does_not_hold() {
    let waited = longest_wait_without_peers(&Cluster::start(10), 8);
    torpor_check::expect_failure("it cannot look the service up", || assert!(waited < PAUSE_MAX));
}

#[test]
fn known_issue_an_idle_tls_connection_does_not_outlast_a_switch() {
    let cluster = Cluster::start(1);
    install_next(&cluster);
    let socket = raw::connect(&cluster.file.nodes[0].calls);
    let mut idle = rustls::StreamOwned::new(crate::unread::tls(&cluster), socket);
    let mut use_idle = || {
        raw::send(&mut idle, b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n");
        assert!(raw::body_of_http1(&mut idle).contains("code"));
    };
    use_idle();
    cluster.cli(UPGRADE).ok();
    torpor_check::expect_failure("its keys are not passed on", use_idle);
}

#[test]
fn calls_that_wait_on_one_http2_connection_all_run() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "");
    deploy_slow(&cluster);
    install_next(&cluster);
    let log = cluster.path(".torpor/n1.log");
    let logged = |event| fs::read_to_string(&log).unwrap().matches(event).count();
    let head = |stream| raw::head(stream, HOST, "/sleep/1", &[], raw::END_STREAM);
    let mut commands = [UPGRADE, BACK].into_iter().cycle();
    wait_until("two calls to come far apart in one pause", || {
        prolong_the_pause(&cluster);
        let (pauses, mut command) =
            (logged(" Switching"), cluster.command(commands.next().unwrap()));
        let operator = thread::spawn(move || run(&mut command));
        wait_until("the pause", || logged(" Switching") > pauses);
        let mut socket = raw::connect(&cluster.file.nodes[0].calls);
        raw::send(&mut socket, &[raw::opening(), head(1)].concat());
        // No call runs if its date is in doubt by this much.
        thread::sleep(Duration::from_millis(800));
        socket.set_nonblocking(true).unwrap();
        let has_waited = socket.peek(&mut [0]).is_err();
        socket.set_nonblocking(false).unwrap();
        let bodies = has_waited.then(|| {
            raw::send(&mut socket, &head(3));
            raw::bodies_of_http2(&mut socket, 2)
        });
        operator.join().unwrap().ok();
        bodies.inspect(|bodies| assert_eq!(bodies, &["slept"; 2])).is_some()
    });
}

#[test]
fn a_signal_between_the_pause_and_the_next_program_stops_the_node() {
    let cluster = Cluster::start(1);
    install_next(&cluster);
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(0))).unwrap();
    let mut names = threads.map(|it| it.unwrap().path().join("comm"));
    let accepts = names.find(|it| fs::read(it).is_ok_and(|it| it == b"accept\n")).unwrap();
    order_switch(&cluster);
    // That thread ends with the pause. What follows is too short to sleep between looks.
    wait_until("the pause to end", || (0..100_000).any(|_| !accepts.exists()));
    process::signal(cluster.pid(0), Signal::TERM);
    process::wait_gone(&[cluster.pid(0)]);
}

#[test]
fn no_node_switches_unless_all_can() {
    let cluster = Cluster::start(3);
    let step = |body: &str| cluster.control(0, "/v1/cluster/upgrade").post(body.to_owned()).send();
    step(r#"{"step":"prepare","program":"/bin/true"}"#).problem(400, "invalid_request");
    step(r#"{"step":"switch","program":"next"}"#).problem(400, "invalid_request");
    wait_linked(&cluster);
    assert!(step(r#"{"step":"switch"}"#).problem(409, "conflict").contains("no program has been"));
    let [old, _] = install_next(&cluster);
    for (program, cause) in [
        ("absent", "absent: cannot run it"),
        ("n1.toml", "n1.toml: cannot run it"),
        ("/bin/true", "n2: /bin/true: it is no torpor"),
        ("/bin/false", "exit status: 1"),
        (env!("CARGO_BIN_EXE_torpor"), "n1 and n2 have been given different programs"),
    ] {
        cluster.configure(1, "next_program", program);
        cluster.cli(UPGRADE).fails(3, cause);
        // Until the others have ended their checks, the refusal may name one of them.
        wait_until("a refusal that names n2", || {
            let switch = cluster.control(0, "/v1/cluster/upgrade").post(r#"{"step":"switch"}"#);
            let refusal = switch.once().unwrap();
            refusal.status != 503 && refusal.problem(409, "conflict").contains("n2 ")
        });
    }
    cluster.configure(1, "next_program", "../torpor.next");
    cluster.configure(2, "no_such_key", 1);
    cluster.cli(UPGRADE).fails(3, "unknown field `no_such_key`");
    cluster.kill(2);
    wait_until("n3 to be missed", || cluster.cli(&["cluster", "status"]).ok().contains("silent"));
    cluster.cli(UPGRADE).fails(4, "start n3 or remove it");
    wait_running(&cluster, &[0, 1], &old);
}

#[cfg(target_arch = "x86_64")]
#[test]
fn code_for_another_engine_is_compiled_before_the_switch() {
    let cluster = Cluster::start(1);
    // From the second on, these have only an image.
    for number in 0..3 {
        fs::write(cluster.path(&format!("s{number}.wasm")), numbered(HELLO_P3, number)).unwrap();
        let rest = format!("source = 's{number}.wasm'\nvariables.greeting = 'woke'");
        fs::write(cluster.path("torpor.toml"), format!("name = 's{number}'\n{rest}")).unwrap();
        cluster.change(&["deploy"]);
    }
    install_next(&cluster);
    let engine = || cluster.control(0, "/v1/node").send().json(200)["engine"].take();
    for (baseline, command) in [("x86-64-v3", UPGRADE), ("x86-64-v2", BACK)] {
        let before = engine();
        cluster.configure(0, "cpu_baseline", baseline);
        cluster.cli(command).ok();
        assert_ne!(engine(), before);
        for number in 0..3 {
            assert_eq!(cluster.call(0, &format!("s{number}"), "/").send().text().trim(), "woke");
        }
        let metrics = cluster.control(0, "/metrics").send().body;
        assert!(str::from_utf8(&metrics).unwrap().contains("\ntorpor_components_recompiled 0\n"));
        assert!(!cluster.data(0).join("code.next").exists());
    }
}

#[test]
fn a_signal_as_the_next_program_starts_stops_the_node_once_waiting_calls_are_answered() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "");
    install_next(&cluster);
    let (pid, log) = (cluster.pid(0), cluster.path(".torpor/n1.log"));
    let mut client = raw::connect(&cluster.file.nodes[0].calls);
    let request = format!("GET /sleep/1 HTTP/1.1\r\nHost: {HOST}\r\n\r\n");
    cluster.cli(&["cluster", "upgrade", "--prepare"]).ok();
    raw::send(&mut client, request.as_bytes());
    raw::body_of_http1(&mut client);
    cluster.control(0, "/v1/cluster/upgrade").post(r#"{"step":"switch"}"#).send().json(200);
    wait_until("the next program", || (0..100_000).any(|_| runs_next(&cluster)));
    process::signal(pid, Signal::STOP);
    raw::send(&mut client, request.as_bytes());
    process::signal(pid, Signal::TERM);
    process::signal(pid, Signal::CONT);
    assert!(!raw::body_of_http1(&mut client).is_empty());
    process::wait_gone(&[pid]);
    assert!(fs::read_to_string(log).unwrap().contains("with all its work done"));
}

#[test]
fn a_node_whose_program_was_replaced_finds_the_next_one_beside_it() {
    let mut cluster = Cluster::start(1);
    let file = cluster.file.nodes[0].command.last().unwrap().clone();
    let plain = fs::read(&file).unwrap();
    install_next(&cluster);
    fs::write(file, plain).unwrap();
    let installed = cluster.path("torpor");
    fs::hard_link(cluster.path("torpor.next"), &installed).unwrap();
    cluster.file.nodes[0].command[0] = installed.display().to_string();
    cluster.power_cut();
    fs::remove_file(installed).unwrap();
    assert!(cluster.cli(&["cluster", "upgrade", "--prepare"]).ok().contains("already"));
}

#[test]
#[ignore = "needs `guests/build.sh large`"]
fn preparing_names_the_services_whose_top_level_code_has_missed_their_settings() {
    let cluster = Cluster::start(1);
    install_next(&cluster);
    cluster.deploy_hello("compiled");
    for (service, rest) in [("unset", ""), ("set", "variables.key = 'private'")] {
        cluster.deploy(service, "guests/target/large/plain.wasm", rest);
    }
    let prepared = cluster.cli(&["cluster", "upgrade", "--prepare"]);
    let warnings = Vec::from_iter(prepared.stderr.lines().filter(|it| it.starts_with("warning")));
    assert!(
        matches!(warnings[..], [it] if it.contains("default/set has run with no")),
        "{prepared:?}"
    );
}

#[test]
fn a_late_repeat_of_a_step_changes_nothing() {
    let cluster = Cluster::start(1);
    let [_, next] = install_next(&cluster);
    let step = |key, step| {
        cluster.control(0, "/v1/cluster/upgrade").key(key).post(json!({ "step": step }).to_string())
    };
    let (switch, confirm) = (step("k", "switch"), step("c", "confirm"));
    let confirmed = confirm.send().json(200);
    cluster.cli(&["cluster", "upgrade", "--prepare"]).ok();
    let first = switch.send().json(200);
    wait_running(&cluster, &[0], &next);
    cluster.cli(&["cluster", "upgrade", "--back", "--prepare"]).ok();
    assert_eq!(switch.send().json(200), first);
    assert_eq!(confirm.send().json(200), confirmed);
    step("k", "confirm").send().problem(422, "key_reused");
    // Its receipt may have gone.
    let earlier = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 600;
    step("held", "switch")
        .header("torpor-sent", &earlier.to_string())
        .once()
        .unwrap()
        .problem(503, "overloaded");
    assert!(cluster.cli(BACK).ok().contains("All members run"));
}

#[cfg(target_arch = "x86_64")]
#[test]
#[ignore = "needs unshare, nsenter and leave to mount"]
fn compiling_ahead_stops_at_the_reserve_and_gives_its_room_back() {
    const DISK_BYTES: u64 = 256 << 20;
    let (cluster, disks) = crate::harness::SmallDisks::start(1, DISK_BYTES);
    cluster.deploy_hello("kept");
    install_next(&cluster);
    cluster.configure(0, "cpu_baseline", "x86-64-v3");
    let data = format!("/proc/{}/root{}", cluster.pid(0), cluster.data(0).display());
    let filler = vec![1; (disks.available_bytes(0) - DISK_BYTES / 9) as usize];
    fs::write(format!("{data}/filler"), filler).unwrap();
    cluster.cli(UPGRADE).fails(3, "no room for a second copy");
    assert!(!fs::exists(format!("{data}/code.next")).unwrap());
    disks.unfill(0);
    cluster.cli(UPGRADE).ok();
}
