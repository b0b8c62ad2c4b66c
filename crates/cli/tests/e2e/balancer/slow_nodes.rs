//! A home that is slow loses its calls to their seconds, also on connections that stay open.

use std::process::Stdio;
use std::sync::mpsc::channel;

use torpor_model::ServiceId;
use torpor_model::routing::{DELAY_HEADER, RoutingMap, position, prefers_second};

use super::*;
use crate::sickness::throttle;

fn position_of(service: &str) -> u32 {
    let id = ServiceId::from_host(&format!("{service}.default.localhost"), "localhost").unwrap();
    position(&id)
}

fn map(cluster: &Cluster) -> RoutingMap {
    serde_json::from_value(cluster.control(0, "/v1/map").send().json(200)).unwrap()
}

fn index(cluster: &Cluster, name: &torpor_model::Name) -> usize {
    cluster.file.nodes.iter().position(|it| it.name == name.as_str()).unwrap()
}

#[test]
fn haproxy_chooses_between_a_home_and_its_second_by_the_published_rule() {
    const DELAYS_MS: [u64; 3] = [24, 10, 14];
    let cluster = Cluster::start(3);
    let ready = || cluster.anonymous(0, "/readyz").send();
    wait_until("a delay", || {
        ready().header(DELAY_HEADER).is_some_and(|it| it.parse::<u64>().is_ok())
    });
    let told = |line: &str| match (1..=3).find(|it| line.contains(&format!(".n{it}) "))) {
        Some(node) => {
            let fetch = format!("res.hdr_val({DELAY_HEADER})");
            line.replace(&fetch, &format!("int({})", DELAYS_MS[node - 1]))
        }
        None => line.into(),
    };
    let (haproxy, map, services) =
        (Haproxy::heeding_delays(&cluster, told), map(&cluster), services(200));
    let (mut expected, mut moved) = (vec![0; 3], 0);
    for position in services.iter().map(|it| position_of(it)) {
        let range = map.range_at(position);
        let [home, second] =
            [&range.home, range.second(position).unwrap()].map(|it| index(&cluster, it));
        let moves = prefers_second(position, DELAYS_MS[home], DELAYS_MS[second]);
        expected[if moves { second } else { home }] += 1;
        moved += u64::from(moves);
    }
    assert!(moved > 10 && expected[0] > 10, "{moved} {expected:?}");
    for door in doors(&haproxy) {
        wait_until("the calls to enter by the rule", || {
            entered((&cluster, &[0, 1, 2]), door, &services).as_ref() == Some(&expected)
        });
    }
}

#[test]
fn a_tls_connection_that_stays_open_leaves_a_slow_home_and_loses_no_call() {
    let mut cluster = Cluster::start(3);
    cluster.nodes().for_each(|node| cluster.configure(node, "trusted_proxies", vec!["127.0.0.1"]));
    cluster.power_cut();
    cluster.deploy("probe", PROBE, "");
    let home = index(&cluster, &map(&cluster).range_at(position_of("probe")).home);
    let others = Vec::from_iter(cluster.nodes().filter(|it| *it != home));
    let haproxy = Haproxy::heeding_delays(&cluster, str::to_owned);
    crate::harness::expect_refusals();
    for version in ["--http1.1", "--http2"] {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--insecure", "--noproxy", "*", "--fail", "--fail-early", version]);
        curl.args(["--connect-to", &format!("::{}", haproxy.tls)]).stdout(Stdio::null());
        curl.arg("https://probe.default.localhost/sleep/20?[1-100000]");
        let calls = |nodes: &[usize]| counted(&cluster, nodes, "calls").iter().sum::<u64>();
        let mut client = wait_for("a connection to the home", || {
            let (before, mut client) = (calls(&[home]), process::Owned::spawn(&mut curl));
            let elsewhere = calls(&others);
            wait_until("its calls", || {
                calls(&[home]) > before + 5 || calls(&others) > elsewhere + 5
            });
            (client.ended().is_none() && calls(&others) <= elsewhere + 5).then_some(client)
        });
        std::thread::scope(|scope| {
            let ((_goes_on, receiver), pid, before) =
                (channel(), cluster.pid(home), calls(&others));
            scope.spawn(move || throttle(pid, &receiver));
            wait_until("the client to move", || calls(&others) > before + 20);
        });
        assert!(client.ended().is_none(), "a call over {version} failed");
    }
}
