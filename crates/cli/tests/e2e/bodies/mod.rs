//! A client gets a guest's body whole, or a failure, from every toolchain.

mod after_response;
mod heap;
mod javascript;
mod messages;
mod node_connections;
mod node_servers;
mod node_timeouts;
mod streamed;
mod web;

use crate::harness::{Cluster, OPEN_LOOPBACK, Origin, repo, wait_until};

const PLAIN_JS: &str = "guests/target/large/plain.wasm";
/// The same guest for Torpor's own engine.
const PLAIN_SCRIPT: &str = "guests/probe-js/bundled/plain.js";

/// A script is first built into a component.
fn deploy(cluster: &Cluster, service: &str, file: &str, rest: &str) {
    if file.ends_with(".wasm") {
        cluster.manifest(service, file, rest);
    } else {
        let script = repo(file);
        let text =
            format!("name = {service:?}\nsource = 'app.wasm'\nbuild.script = {script:?}\n{rest}");
        std::fs::write(cluster.path("torpor.toml"), text).unwrap();
    }
    cluster.change(&["deploy", "--build"]);
}

/// Builds and deploys the text of a module as the service `js`.
fn deploy_script(cluster: &Cluster, script: &str, rest: &str) {
    std::fs::write(cluster.path("app.js"), script).unwrap();
    let text = format!("name = 'js'\nsource = 'app.wasm'\nbuild.script = 'app.js'\n{rest}");
    std::fs::write(cluster.path("torpor.toml"), text).unwrap();
    cluster.change(&["deploy", "--build"]);
}

/// With each component as a service that may reach the origin.
fn serving(nodes: usize, services: &[(&str, &str)]) -> (Cluster, Origin) {
    let (cluster, origin) = (Cluster::start_with(nodes, &OPEN_LOOPBACK), Origin::start("http"));
    let grant = format!("capabilities.allowed_outbound_hosts = [{:?}]", origin.url);
    for (service, component) in services {
        deploy(&cluster, service, component, &grant);
    }
    (cluster, origin)
}

fn wait_logged(cluster: &Cluster, service: &str, text: &str) {
    wait_until(text, || cluster.cli(&["logs", service]).ok().contains(text));
}

#[test]
fn a_half_read_body_keeps_its_rest_as_an_upload_and_as_a_download() {
    let (cluster, origin) = serving(1, &[("p3", "guests/probe_p3.wasm")]);
    let port = origin.url.rsplit(':').next().unwrap();
    for body in ["0123456789".into(), "0123456789".repeat(300_000)] {
        for read in [0, 4] {
            let call = cluster.call(0, "p3", &format!("/relay/{port}/{read}"));
            let answer = call.post(body.clone()).send();
            assert!(origin.requests().pop().unwrap().ends_with(&format!("\n{}", &body[read..])));
            assert!(answer.text() == &body[2 * read..], "after {read} of {}", body.len());
        }
    }
}

#[test]
fn a_left_over_length_does_not_reach_the_client() {
    let (cluster, _) = serving(1, &[("p2", "guests/tour.wasm"), ("p3", "guests/tour_p3.wasm")]);
    for service in ["p2", "p3"] {
        let answer = cluster.call(0, service, "/frame/301/13").send();
        assert_eq!((answer.status, answer.header("content-length")), (301, Some("0")));
        cluster.call(0, service, "/frame/301/13/short").send().problem(502, "guest_trapped");
    }
}

#[test]
#[ignore = "needs the components that `guests/build.sh large` builds"]
fn python_and_go_fail_when_they_throw_in_mid_body() {
    let cluster = Cluster::start(1);
    for service in ["python-p2", "python-p3", "go"] {
        cluster.deploy(service, &format!("guests/target/large/{service}.wasm"), "");
        cluster.call(0, service, "/throws").send().problem(502, "guest_trapped");
        wait_logged(&cluster, service, "as asked");
    }
}
