//! The examples and the templates, used as their guides say.

mod local_packages;
mod python;
mod typescript;

use std::io::{BufRead, BufReader};

use crate::harness::{Answer, Cluster, raw, repo, wait_until};

/// The templates stream, so a head may leave before its call has succeeded. Then the body's clean end tells.
pub trait Streamed {
    fn whole(&self) -> &str;
}

impl Streamed for Answer {
    #[track_caller]
    fn whole(&self) -> &str {
        assert!(
            matches!((self.status, self.outcome()), (200, "success" | "streaming")),
            "{self:?}"
        );
        str::from_utf8(&self.body).unwrap()
    }
}

/// For a guest that gives the line `first`, and then sleeps beyond its timeout.
pub fn assert_first_piece_arrives(cluster: &Cluster, service: &str, path: &str) {
    let headers = format!("host: {service}.default.localhost\r\nconnection: close\r\n");
    // A busy node may refuse a call for now.
    wait_until("the first piece", || {
        let mut socket = raw::connect(&cluster.file.nodes[0].calls);
        raw::send(&mut socket, format!("GET {path} HTTP/1.1\r\n{headers}\r\n").as_bytes());
        BufReader::new(socket).lines().any(|line| line.unwrap() == "first")
    });
}

fn answers(examples: [&str; 2]) {
    let cluster = Cluster::start(3);
    for example in examples {
        let folder = repo(&format!("examples/{example}"));
        assert_eq!(cluster.change(&["deploy", "--build", &folder]), 1);
        for node in cluster.nodes() {
            assert_eq!(cluster.call(node, example, "/").send().whole(), "Hello from Torpor!\n");
        }
    }
}

#[test]
fn rust_on_wasi_0_2_and_0_3() {
    answers(["hello", "hello-p3"]);
}

#[test]
#[ignore = "needs Node, and the components that `guests/build.sh large` builds"]
fn javascript_and_python() {
    answers(["hello-js", "hello-py"]);
}
