//! The examples and the templates, used as their guides say.

mod python;
mod typescript;

use crate::harness::{Cluster, repo};

fn answers(examples: [&str; 2]) {
    let cluster = Cluster::start(3);
    for example in examples {
        let folder = repo(&format!("examples/{example}"));
        assert_eq!(cluster.change(&["deploy", "--build", &folder]), 1);
        for node in cluster.nodes() {
            assert_eq!(cluster.call(node, example, "/").send().text(), "Hello from Torpor!\n");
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
