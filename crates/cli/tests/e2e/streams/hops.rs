//! Streams through a hop, and through a real HAProxy to real clients.

use std::io::Read;
use std::process::Command;

use super::{FLOW, ONE_EVENT, STREAMING, VERSIONS, large};
use crate::harness::process::{self, Owned, Signal};
use crate::harness::{Cluster, Flow, Haproxy, repo, run, wait_for, wait_until};

fn ten_nodes() -> Cluster {
    let cluster = Cluster::start(10);
    cluster.deploy("flow", FLOW, STREAMING);
    cluster
}

/// An echo that has begun, and the node that runs it, which is not its entry.
fn forwarded_echo(cluster: &Cluster, version: http::Version) -> (Flow, usize) {
    let mut entries = cluster.nodes().cycle();
    wait_for("a forwarded call", || {
        cluster.nodes().for_each(|node| cluster.wait_busy(node, 0));
        let entry = entries.next()?;
        let flow = Flow::admitted(
            &cluster.call(entry, "flow", "/echo").method("POST").version(version),
            |_| {},
        );
        Some((flow, cluster.nodes().find(|node| *node != entry && cluster.busy_cells(*node) == 1)?))
    })
}

#[test]
fn a_stream_passes_a_hop_both_ways_outlasts_a_deploy_and_breaks_when_its_holder_freezes() {
    let (cluster, large) = (ten_nodes(), large());
    for version in VERSIONS {
        // On a busy machine a lease can lapse, which rightly breaks a stream.
        wait_until("an echo that is complete", || {
            let (mut flow, _) = forwarded_echo(&cluster, version);
            cluster.deploy("flow", FLOW, STREAMING);
            flow.write(large.clone());
            flow.finish();
            let (echoed, is_complete) = flow.read_to_end();
            assert!(large.starts_with(&echoed) && (!is_complete || echoed.len() == large.len()));
            is_complete
        });
    }
    let (mut flow, holder) = forwarded_echo(&cluster, VERSIONS[0]);
    process::signal(cluster.pid(holder), Signal::STOP);
    wait_until("the freeze", || process::is_stopped(cluster.pid(holder)));
    flow.finish();
    assert_eq!(flow.read_to_end(), (Vec::new(), false));
    process::signal(cluster.pid(holder), Signal::CONT);
}

#[test]
#[ignore = "needs the packages that `guests/build.sh large` installs"]
fn a_grpc_client_makes_a_unary_and_a_two_way_call_at_every_node_and_through_haproxy() {
    let cluster = ten_nodes();
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    for address in cluster.file.nodes.iter().map(|it| &it.calls).chain([&haproxy.plain]) {
        let mut client = Command::new("node");
        client.args([&repo("guests/probe-js/grpc-client.js"), address, "flow.default.localhost"]);
        wait_until("both calls to succeed", || {
            let ran = run(&mut client);
            println!("{address}: {ran:?}");
            ran.stdout == "unary: one\nstream: two\nstream: three\nstatus: 0\n"
        });
    }
}

#[test]
fn curl_gets_each_event_as_it_comes_through_haproxy() {
    let cluster = Cluster::start(3);
    cluster.deploy("flow", FLOW, STREAMING);
    let haproxy = Haproxy::start(&cluster, str::to_owned);
    for (scheme, address) in [("http", &haproxy.plain), ("https", &haproxy.tls)] {
        wait_until("the first event", || {
            let (mut output, into) = std::io::pipe().unwrap();
            let _curl = Owned::spawn(
                Command::new("curl")
                    .args(["-N", "--silent", "--insecure", "--noproxy", "*"])
                    .args(["--connect-to", &format!("::{address}")])
                    .arg(format!("{scheme}://flow.default.localhost{ONE_EVENT}"))
                    .stdout(into),
            );
            let mut event = [0; 9];
            output.read_exact(&mut event).is_ok() && event == *b"data: 0\n\n"
        });
    }
}
