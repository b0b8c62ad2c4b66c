//! Export by OTLP, to a real collector and to receivers that fail.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, Instant};

use super::{CAPABLE, digest, id, record};
use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Ask, Cluster, Haproxy, Origin, PROBE, raw, wait_for, wait_until};

const TRACE: &str = "0af7651916cd43dd8448eb211c80319c";
const CLIENTS_SPAN: &str = "b7ad6b7169203331";

/// The fields and attributes of a span or a line, with those of its resource.
type Item = BTreeMap<String, String>;

/// Rotel, which prints all that it gets.
struct Collector {
    /// It cannot be given an open socket. So it has a loopback address of its own, where its port stays free.
    ip: String,
    process: Option<Owned>,
}

impl Collector {
    fn down() -> Collector {
        let [a, b] = [(); 2].map(|()| rand::random_range(1..255));
        Collector { ip: format!("127.44.{a}.{b}"), process: None }
    }

    fn start(&mut self, cluster: &Cluster) {
        let mut command = Command::new("rotel-agent");
        command.args(["start", "--exporter", "blackhole", "--debug-log-verbosity", "detailed"]);
        command.args(["--debug-log", "traces", "--debug-log", "logs"]);
        command.args(["--otlp-grpc-endpoint", &format!("{}:4317", self.ip)]);
        command.args(["--otlp-http-endpoint", &format!("{}:4318", self.ip)]);
        let log = File::create(cluster.path("collector.txt")).unwrap();
        self.process = Some(Owned::spawn(command.stdout(log)));
    }
}

/// The first that the collector has printed with all of `wanted`.
#[track_caller]
fn received(cluster: &Cluster, wanted: &[(&str, &str)]) -> Item {
    let matches =
        |item: &Item| wanted.iter().all(|(key, it)| item.get(*key) == Some(&it.to_string()));
    let find = || {
        let text = fs::read_to_string(cluster.path("collector.txt")).unwrap();
        let (mut resource, mut items) = (Item::new(), Vec::new());
        for line in text.split_inclusive('\n').filter(|it| it.ends_with('\n')) {
            if line.starts_with("Span #") || line.starts_with("LogRecord #") {
                items.push(resource.clone());
            }
            let Some((key, value)) = line.split_once(':') else { continue };
            let (key, value) = (key.trim_matches([' ', '-', '>']), value.trim());
            let value = value.split_once('(').map_or(value, |it| it.1.trim_end_matches(')'));
            match key {
                "Resource attributes" => resource.clear(),
                _ if key.starts_with("service.") => _ = resource.insert(key.into(), value.into()),
                _ => _ = items.last_mut().map(|it| it.insert(key.into(), value.into())),
            }
        }
        items.into_iter().find(matches)
    };
    wait_for(&format!("an item with {wanted:?}"), find)
}

fn export_to(cluster: &mut Cluster, settings: &str) {
    let settings: toml::Table = settings.parse().unwrap();
    cluster.nodes().for_each(|node| cluster.configure(node, "otlp", settings.clone()));
    cluster.power_cut();
}

fn reading(cluster: &Cluster, name: &str) -> Option<u64> {
    let metrics = cluster.control(0, "/metrics").send().body;
    let mut lines = str::from_utf8(&metrics).unwrap().lines();
    lines.find_map(|it| it.strip_prefix("torpor_")?.strip_prefix(name)?.trim().parse().ok())
}

fn log(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.path("restarted-0.log")).unwrap()
}

#[test]
#[ignore = "needs haproxy and rotel-agent"]
fn a_collector_gets_calls_and_lines_as_one_trace_though_it_was_down_and_a_node_stops() {
    let (mut cluster, mut collector) = (Cluster::start(3), Collector::down());
    assert_eq!(reading(&cluster, "otlp_spans_sent"), None);
    cluster.configure(2, "stop_notice", "0s");
    export_to(&mut cluster, &format!("endpoint = 'http://{}:4318/'", collector.ip));
    cluster.deploy("back", CAPABLE, "");
    cluster.deploy("front", CAPABLE, "capabilities.allowed_services = ['back']");
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    let ask = Ask::new(&haproxy.plain, "front.default.localhost", "/orders?token=private");
    let ask = ask.post("fetch http://back.torpor.internal/stock\nprint\nin stock\n");
    let traced = ask.header("traceparent", &format!("00-{TRACE}-{CLIENTS_SPAN}-01"));
    let call = wait_for("its callee to run", || {
        Some(traced.send()).filter(|it| it.status == 200 && it.text().starts_with("200"))
    });
    cluster.call(0, "back", "/").post("print\nearly\n").send();
    wait_until("a failed attempt", || log(&cluster).contains("ExportFailed"));
    collector.start(&cluster);

    let kept = record(&cluster, "front", id(&call));
    received(
        &cluster,
        &[
            ("ID", id(&call)),
            ("Trace ID", TRACE),
            ("Parent ID", CLIENTS_SPAN),
            ("Name", "POST"),
            ("Kind", "SPAN_KIND_SERVER"),
            ("service.namespace", "default"),
            ("service.name", "front"),
            ("service.instance.id", kept["node"].as_str().unwrap()),
            ("url.path", "/orders"),
            ("http.response.status_code", "200"),
            ("torpor.revision", &digest(CAPABLE)),
            ("torpor.host_us", &kept["parts"]["host_us"].to_string()),
        ],
    );
    let back = [("Trace ID", TRACE), ("service.name", "back")];
    let callee = received(&cluster, &[back[0], back[1], ("Parent ID", id(&call))]);
    let line = [("Span ID", &*callee["ID"]), ("Body", "in stock"), ("log.iostream", "stdout")];
    received(&cluster, &[&back[..], &line].concat());

    let trapped = cluster.call(1, "back", "/").post("trap").send();
    let invented = cluster.call(2, "invented", "/").send();
    process::signal(cluster.pid(2), Signal::TERM);
    process::wait_gone(&[cluster.pid(2)]);
    let own_trace = id(&trapped).repeat(2);
    let failure = [("Status code", "STATUS_CODE_ERROR"), ("error.type", "guest_trapped")];
    received(&cluster, &[("Trace ID", &own_trace), failure[0], failure[1]]);
    received(&cluster, &[("Trace ID", &own_trace), ("log.iostream", "torpor")]);
    let names = [("service.name", "torpor"), ("torpor.service", "invented")];
    received(&cluster, &[("ID", id(&invented)), names[0], names[1]]);
}

#[test]
fn a_silent_receiver_holds_up_no_call_and_a_tenant_that_prints_much_loses_only_its_own_lines() {
    let (mut cluster, silent) = (Cluster::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.configure(0, "memory", "512MiB");
    export_to(&mut cluster, &format!("endpoint = 'http://{}'", silent.local_addr().unwrap()));
    cluster.deploy("loud", CAPABLE, "");
    cluster.cli(&["deploy", "--tenant", "other"]).ok();
    let page = format!("print\n{}", format!("{}\n", "x".repeat(2000)).repeat(4));
    let loud = cluster.call(0, "loud", "/").post(page);
    wait_until("lines to be dropped", || {
        loud.send().text();
        reading(&cluster, "otlp_lines_lost") > Some(0)
    });
    let queue =
        |what: &str| reading(&cluster, &format!("queue_{what}{{queue=\"otlp_log_bytes\"}}"));
    let full = queue("depth");
    let quiet = Ask::new(&cluster.file.nodes[0].calls, "loud.other.localhost", "/");
    quiet.post("print\nhello\n").send().text();
    wait_until("the other tenant's line to find room", || queue("depth") > full);
    assert!(queue("depth") <= queue("bound") && reading(&cluster, "otlp_lines_sent") == Some(0));
}

#[test]
fn a_request_is_repeated_only_if_the_receivers_answer_allows_it() {
    let (mut cluster, receiver) = (Cluster::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.deploy("probe", PROBE, "");
    export_to(&mut cluster, &format!("endpoint = 'http://{}'", receiver.local_addr().unwrap()));
    // Returns the body of the request that it has answered.
    let answer = |status: &str, reply: &[u8]| {
        let (mut stream, mut head) = (BufReader::new(receiver.accept().unwrap().0), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(stream.read_line(&mut head).unwrap(), 0);
        }
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")).unwrap();
        let mut body = vec![0; length.parse().unwrap()];
        stream.read_exact(&mut body).unwrap();
        let head = format!("HTTP/1.1 {status}\r\nconnection: close\r\n\r\n");
        stream.get_mut().write_all(&[head.as_bytes(), reply].concat()).unwrap();
        String::from_utf8_lossy(&body).into_owned()
    };
    // `partial_success { rejected_spans: 1 }`
    let rejection = [0x0a, 0x02, 0x08, 0x01];
    let busy = ("503 Busy\r\nretry-after: 1", &b""[..]);
    for (answers, sent_and_lost) in [
        (&[busy, ("no status", b""), ("200 OK", b"no protobuf")][..], [1, 0]),
        (&[("401 Unauthorized", b"")], [1, 1]),
        (&[("200 OK", &rejection)], [1, 2]),
    ] {
        let call = cluster.call(0, "probe", "/").once().unwrap();
        // A read has the node collect its records at once.
        cluster.control(0, "S/probe/stats").send();
        answers.iter().for_each(|(status, it)| assert!(answer(status, it).contains(id(&call))));
        let counts = || ["otlp_spans_sent", "otlp_spans_lost"].map(|it| reading(&cluster, it));
        wait_until("it to be counted", || counts() == sent_and_lost.map(Some));
    }
    wait_until("the cause", || log(&cluster).contains("answers 503 Service Unavailable"));
}

#[test]
fn a_receiver_behind_tls_gets_the_headers_only_once_it_is_trusted() {
    let (mut cluster, receiver) = (Cluster::start(1), Origin::start("https"));
    cluster.deploy("a", CAPABLE, "");
    let settings = format!("endpoint = '{}/otlp'\nheaders.X-Key = 'private'\n", receiver.url);
    export_to(&mut cluster, &settings);
    cluster.call(0, "a", "/").post("print\nhello\n").send();
    wait_until("the cause", || log(&cluster).contains("UnknownIssuer"));
    assert!(receiver.requests().is_empty() && !log(&cluster).contains("private"));

    fs::write(cluster.path("receiver.pem"), &receiver.pem).unwrap();
    export_to(&mut cluster, &(settings + "ca_file = '../receiver.pem'"));
    cluster.call(0, "a", "/").post("print\nhello\n").send();
    let request = wait_for("a request", || {
        receiver.requests().into_iter().find(|it| it.starts_with("POST /otlp/v1/logs "))
    });
    assert!(request.contains("x-key: private\r\n") && request.contains("hello"), "{request}");
}

#[test]
fn no_record_or_span_shows_a_secret_in_its_path() {
    let (mut cluster, receiver) = (Cluster::start(1), Origin::start("http"));
    cluster.deploy_hello("hi");
    crate::secrets::set_secret(&cluster, &["hello", "HOOK"], "hush hush").ok();
    crate::secrets::set_secret(&cluster, &["hello", "HOOK"], "hush-again").ok();
    // These fill more than a page of the history, and the last is part of an escape.
    for value in (0..20).map(|it| format!("{it}{}", "z".repeat(30_000))).chain(["0".into()]) {
        crate::secrets::set_secret(&cluster, &["hello", "OTHER"], &value).ok();
    }
    export_to(&mut cluster, &format!("endpoint = '{}'", receiver.url));
    let cut = format!("/{}/hush-again", "x".repeat(190));
    for path in ["/former/hush%20hush%0A", &cut, "/present/hush-again"] {
        cluster.call(0, "hello", path).send().text();
    }
    let invalid = cluster.call(0, "hello", "/unrun/hush-again").header("torpor-timeout-ms", "no");
    let last = invalid.send();
    let shown = cluster.control(0, "S/hello/requests").send().json(200).to_string();
    let exported = wait_for("the spans", || {
        Some(receiver.requests().concat())
            .filter(|it| it.contains(id(&last)) && it.contains("/present/"))
    });
    for text in [&shown, &exported] {
        assert!(text.contains("/former/[secret]%0A") && !text.contains("hush"), "{text}");
    }
    assert!(shown.contains("/unrun/[secret]"));
}

#[test]
fn no_record_or_span_shows_a_secret_whose_generations_are_pruned() {
    let (mut cluster, receiver) = (Cluster::start(1), Origin::start("http"));
    cluster.deploy_hello("hi");
    crate::secrets::set_secret(&cluster, &["hello", "HOOK"], "hush-first").ok();
    let send_keyed = |cluster: &Cluster| {
        cluster.call(0, "hello", "/ran/hush-first").header("idempotency-key", "k").send()
    };
    let prune = |cluster: &Cluster| {
        for value in ["hush-second", "hush-third"] {
            crate::secrets::set_secret(cluster, &["hello", "HOOK"], value).ok();
        }
        cluster.cli(&["prune", "hello"]).ok();
    };
    send_keyed(&cluster).text();
    cluster.call(0, "hello", "/unrun/hush-first").header("torpor-timeout-ms", "no").send();
    prune(&cluster);
    cluster.call(0, "hello", "/present/hush-third").send().text();
    let shown = cluster.control(0, "S/hello/requests").send().json(200).to_string();
    assert!(shown.contains("/present/[secret]") && !shown.contains("hush"), "{shown}");
    assert_eq!(shown.matches("[unknown]").count(), 2, "{shown}");

    // A replay has the generation of the call that ran.
    export_to(&mut cluster, &format!("endpoint = '{}'", receiver.url));
    let replay = send_keyed(&cluster);
    let exported = wait_for("the span", || {
        Some(receiver.requests().concat()).filter(|it| it.contains(id(&replay)))
    });
    assert!(!exported.contains("hush"), "{exported}");
}

#[test]
fn a_prune_reveals_no_former_secret_that_a_client_went_on_sending() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    for value in ["hush-first", "hush-second", "hush-third"] {
        crate::secrets::set_secret(&cluster, &["hello", "HOOK"], value).ok();
    }
    cluster.call(0, "hello", "/late/hush-first").send().text();
    let records = || cluster.control(0, "S/hello/requests").send().json(200).to_string();
    assert!(records().contains("/late/[secret]"));
    cluster.cli(&["prune", "hello"]).ok();
    let shown = records();
    assert!(shown.contains("/late/[secret]") && !shown.contains("hush"), "{shown}");

    // Neither a prune that drops no generation, nor another service's, hides a later path.
    cluster.call(0, "hello", "/later/hush-third").send().text();
    cluster.cli(&["prune", "hello"]).ok();
    cluster.deploy("other", CAPABLE, "");
    crate::secrets::set_secret(&cluster, &["other", "HOOK"], "quiet").ok();
    cluster.cli(&["prune", "other", "--keep", "1"]).ok();
    let shown = records();
    assert!(shown.contains("/later/[secret]") && !shown.contains("hush"), "{shown}");
}

#[test]
fn no_record_or_span_shows_a_secret_that_is_sent_after_it_has_left_the_history() {
    let (mut cluster, receiver) = (Cluster::start(1), Origin::start("http"));
    cluster.deploy_hello("hi");
    let set = |cluster: &Cluster, name, value: &str| {
        crate::secrets::set_secret(cluster, &["hello", name], value).ok();
    };
    for value in ["hush first", "hush-second", "hush-third"] {
        set(&cluster, "HOOK", value);
    }
    cluster.cli(&["prune", "hello"]).ok();
    export_to(&mut cluster, &format!("endpoint = '{}'", receiver.url));
    let is_hidden = |cluster: &Cluster, start: &str, secret: &str| {
        cluster.call(0, "hello", &format!("/{}/{secret}", "x".repeat(192))).send().text();
        let last = cluster.call(0, "hello", &format!("{start}/{secret}/end")).send();
        let shown = cluster.control(0, "S/hello/requests").send().json(200).to_string();
        let exported = wait_for("the span", || {
            Some(receiver.requests().concat()).filter(|it| it.contains(id(&last)))
        });
        for text in [shown, exported] {
            assert!(
                text.contains(&format!("{start}/[secret]/end")) && !text.contains("hush"),
                "{text}"
            );
        }
    };
    is_hidden(&cluster, "/pruned", "hush%20first");

    set(&cluster, "HOOK", "quiet-now");
    (0..100).for_each(|it| set(&cluster, "OTHER", &format!("filler-{it:03}")));
    is_hidden(&cluster, "/rolled-over", "hush-third");
    is_hidden(&cluster, "/long-ago", "hush%20first");
}

/// Gives `hello` these secrets, and then deletes and prunes them.
fn retire_secrets(cluster: &Cluster, values: &[impl AsRef<str>]) {
    let path = |number| format!("S/hello/secrets/FORMER_{number}");
    for (number, value) in values.iter().enumerate() {
        let put = cluster.control(0, &path(number)).post(value.as_ref().to_owned()).method("PUT");
        put.send().json(200);
        cluster.control(0, &path(number)).method("DELETE").send().json(200);
    }
    cluster.cli(&["prune", "hello", "--keep", "1"]).ok();
}

fn recorded_path(cluster: &Cluster, path: &str) -> String {
    cluster.call(0, "hello", path).send().text();
    let newest = cluster.control(0, "S/hello/requests?limit=1").send().json(200);
    newest["items"][0]["path"].as_str().unwrap().into()
}

#[test]
fn a_former_secret_with_escapes_is_hidden_beside_another_and_in_a_cut_path() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    retire_secrets(&cluster, &["hush-plain", "hush%2Bsigned%3D"]);
    assert_eq!(recorded_path(&cluster, "/hush%2Bsigned%3D"), "/[secret]");
    assert_eq!(recorded_path(&cluster, "/hush-plain/hush%2Bsigned%3D"), "/[secret]/[secret]");
    let cut = recorded_path(&cluster, &format!("/hush%2Bsigned%3D/{}", "x".repeat(200)));
    assert!(cut.starts_with("/[secret]/x"), "{cut}");
}

#[test]
fn a_former_secret_is_hidden_in_each_form_in_which_a_present_one_is() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    retire_secrets(&cluster, &["hush-first\nhush-second", "hush-spaced ", "hush%2Bsigned"]);
    for path in ["/hush-second", "/hush-spaced", "/hush+signed", "/hush%2bsigned"] {
        assert_eq!(recorded_path(&cluster, path), "/[secret]", "{path}");
    }
}

#[test]
fn a_former_secret_is_hidden_after_its_tenant_is_restored() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    retire_secrets(&cluster, &["hush-pruned"]);
    for value in ["hush-earlier", "hush-present"] {
        crate::secrets::set_secret(&cluster, &["hello", "HOOK"], value).ok();
    }
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.cli(&["tenant", "delete", "default"]).ok();
    let restore = |flags: &[&str]| {
        cluster.cli(&[&["tenant", "restore", "saved", "default"], flags].concat()).ok();
    };
    restore(&["--key", ".torpor"]);
    restore(&["--as", "copy", "--without-secrets"]);
    let path = "/hush-pruned/hush-earlier/hush-present/end";
    for tenant in ["default", "copy"] {
        let host = format!("hello.{tenant}.localhost");
        crate::harness::Ask::new(&cluster.file.nodes[0].calls, &host, path).send().text();
        let newest = format!("/v1/tenants/{tenant}/services/hello/requests?limit=1");
        let newest = cluster.control(0, &newest).send().json(200);
        assert_eq!(newest["items"][0]["path"], "/[secret]/[secret]/[secret]/end", "{tenant}");
    }
}

#[test]
fn a_long_search_for_former_secrets_holds_up_no_other_request_or_span() {
    let (mut cluster, receiver) = (Cluster::start(1), Origin::start("http"));
    cluster.deploy_hello("hi");
    cluster.deploy("other", CAPABLE, "");
    // With these, each of the paths takes nearly as many hashes as it may.
    retire_secrets(&cluster, &Vec::from_iter((0..22).map(|it| format!("{it:0100}"))));
    export_to(&mut cluster, &format!("endpoint = '{}'", receiver.url));
    let path = format!("/%41{}", "y".repeat(186));
    (0..500).for_each(|_| _ = cluster.call(0, "hello", &path).send().text());
    let last = cluster.call(0, "other", "/bystander").send();

    let read = cluster.control(0, "S/hello/requests?limit=500");
    let (began, mut longest_wait) = (Instant::now(), Duration::ZERO);
    let reader = std::thread::spawn(move || read.send().json(200).to_string());
    while !reader.is_finished() {
        let asked = Instant::now();
        cluster.anonymous(0, "/readyz").send();
        longest_wait = longest_wait.max(asked.elapsed());
    }
    assert!(longest_wait < began.elapsed() / 2, "{longest_wait:?} of {:?}", began.elapsed());
    assert!(!reader.join().unwrap().contains("[unknown]"));

    let exported = wait_for("the span", || {
        Some(receiver.requests().concat()).filter(|it| it.contains(id(&last)))
    });
    assert!([&path, "[unknown]", "/bystander"].iter().all(|it| exported.contains(it)));
}

#[test]
fn invented_tenants_have_one_share_of_the_room_for_spans() {
    let (mut cluster, silent) = (Cluster::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.configure(0, "memory", "512MiB");
    export_to(&mut cluster, &format!("endpoint = 'http://{}'", silent.local_addr().unwrap()));
    let queue = |what| crate::overload::level(&cluster, "otlp_quick_span_bytes", what);
    let (mut socket, mut streams) = (raw::connect(&cluster.file.nodes[0].calls), (1..).step_by(2));
    raw::send(&mut socket, &raw::opening());
    raw::send(&mut socket, &raw::frame(8, 0, 0, &(1_u32 << 30).to_be_bytes()));
    let mut flood = || {
        let head = |it| raw::head(it, &format!("a.t{it}.localhost"), "/", &[], raw::END_STREAM);
        raw::send(&mut socket, &Vec::from_iter(streams.by_ref().take(100).flat_map(head)));
        raw::bodies_of_http2(&mut socket, 100);
        // A read has the node collect its records at once.
        cluster.control(0, "/v1/tenants/default/activity").send();
        queue("depth") / queue("bound")
    };
    wait_until("the queue to fill", || flood() > 0.85);
    (0..20).for_each(|_| assert!(flood() < 0.9));
}

#[test]
fn the_log_says_why_a_receiver_has_rejected_spans() {
    let (mut cluster, receiver) = (Cluster::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    export_to(&mut cluster, &format!("endpoint = 'http://{}'", receiver.local_addr().unwrap()));
    cluster.call(0, "absent", "/").send();
    cluster.control(0, "S/absent/stats").send();
    let mut stream = receiver.accept().unwrap().0;
    stream.read_exact(&mut [0]).unwrap();
    // `partial_success { rejected_spans: 1, error_message: "too old" }`
    raw::send(
        &mut stream,
        b"HTTP/1.1 200 OK\r\ncontent-length: 13\r\n\r\n\x0a\x0b\x08\x01\x12\x07too old",
    );
    wait_until("the reason", || log(&cluster).contains("too old"));
}
