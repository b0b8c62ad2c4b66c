//! What one use of each capability costs a guest, on an idle cluster of real processes:
//! `cargo test --release -p torpor-cli --bench capabilities -- --nocapture`
//!
//! A guest repeats one thing, and the `run` of its `Server-Timing` is divided by the count. Every
//! answer is checked.

#[path = "../tests/e2e/harness/mod.rs"]
#[allow(dead_code, unused_imports)]
mod harness;

use harness::{Answer, Cluster, OPEN_LOOPBACK, Origin};

const USES: usize = 50;
/// Spread over all nodes, so that some are the shard's leader and most are not.
const CALLS: usize = 15;

fn run_us(answer: &Answer) -> f64 {
    let (_, ms) = answer.header("server-timing").unwrap().split_once("run;dur=").unwrap();
    ms.parse::<f64>().unwrap() * 1000.0
}

fn time(cluster: &Cluster, service: &str, command: &str, expected: &str) -> String {
    let once = |call: usize| {
        let ask = cluster.call(call % cluster.nodes().len(), service, "/");
        let answer = ask.post(format!("times {USES}\n{command}")).send();
        let text = answer.text();
        assert!(text.ends_with(expected) && !text.starts_with("error"), "{command}: {answer:?}");
        run_us(&answer) / USES as f64
    };
    cluster.nodes().for_each(|node| _ = once(node));
    let mut times: Vec<f64> = (0..CALLS).map(once).collect();
    times.sort_by(f64::total_cmp);
    format!("{:.1} ({:.1} to {:.1})", times[CALLS / 2], times[0], times[CALLS - 1])
}

#[test]
fn time_each_capability() {
    let (plain, secure) = (Origin::start("http"), Origin::start("https"));
    let mut cluster = Cluster::start_with(5, &OPEN_LOOPBACK);
    secure.be_trusted_by(&mut cluster);
    let (http, https) = (&plain.url, &secure.url);
    let manifest = format!(
        "variables.a = 'b'\n[capabilities]\nallowed_outbound_hosts = ['{http}', '{https}']\n\
         allowed_services = ['p2']\nkey_value_stores = ['default']"
    );
    cluster.deploy("p2", "guests/capable.wasm", &manifest);
    cluster.deploy("p3", "guests/capable_p3.wasm", &manifest);
    println!("| Use | WASI 0.2, µs | WASI 0.3, µs |");
    for (name, command, expected) in [
        ("Read a variable", "config a", "(\"b\")"),
        ("Print a line", "print\na line of some forty bytes, or about that\n", "done"),
        ("Open a store: a bare host call", "kv default open", "done"),
        ("Open, and set a key", "kv default set k\nvalue", "done"),
        ("Open, and get a key", "kv default get k", "value"),
        ("Open, and increment", "kv default increment n 0", "0"),
        ("Call a service", "fetch http://p2.torpor.internal/\necho\nhi", "\n\nhi"),
        ("HTTP request", &format!("fetch {http}/\nhi"), "\n\nhi"),
        ("HTTPS request", &format!("fetch {https}/\nhi"), "\n\nhi"),
    ] {
        let [p2, p3] = ["p2", "p3"].map(|service| time(&cluster, service, command, expected));
        println!("| {name} | {p2} | {p3} |");
    }
}
