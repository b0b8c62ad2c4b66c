//! What the tests share. Every wait is for a condition, with a deadline meant for a loaded machine.

mod cluster;
mod command;
mod dns;
mod flow;
mod haproxy;
mod http;
mod network;
mod origin;
pub mod process;
pub mod raw;
mod refusals;
mod s3;
mod small_disks;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use self::cluster::Cluster;
pub use self::command::{Ran, admitted, run, torpor};
pub use self::dns::Dns;
pub use self::flow::Flow;
pub use self::haproxy::Haproxy;
pub use self::http::{Answer, Ask};
pub use self::network::{Link, Network};
pub use self::origin::{OPEN_LOOPBACK, Origin};
pub use self::refusals::{expect_refusals, stalled};
pub use self::s3::S3;
pub use self::small_disks::SmallDisks;

pub const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub const HELLO: &str = "examples/hello/hello.wasm";
pub const HELLO_P3: &str = "examples/hello-p3/hello.wasm";
pub const PROBE: &str = "guests/probe.wasm";
/// A path of the probe that outlasts every test.
pub const LONG_SLEEP: &str = "/sleep/900000";

/// The absolute form of a path in the repository.
pub fn repo(path: &str) -> String {
    format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = poll() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut poll: impl FnMut() -> bool) {
    wait_for(what, || poll().then_some(()));
}

pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
