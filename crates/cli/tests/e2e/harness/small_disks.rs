//! A small file system under each node's data, in a mount namespace that ends with the test.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use super::Cluster;

/// Moves each folder onto a file system of its own, says so, and lives until its input ends.
const MOUNT: &str = r#"bytes=$1; shift
for data; do
    mv "$data" "$data.old" && mkdir "$data" && mount -t tmpfs -o size=$bytes small "$data" &&
        cp -a --sparse=always "$data.old/." "$data" && rm -r "$data.old" || exit
done
echo mounted; cat"#;

pub struct SmallDisks {
    namespace: Child,
    /// Each node's data folder, as seen from outside the namespace.
    folders: Vec<PathBuf>,
}

impl SmallDisks {
    /// Fails where this machine lets no user mount anything.
    pub fn start(nodes: usize, disk_bytes: u64) -> (Cluster, SmallDisks) {
        let mut cluster = Cluster::start(nodes);
        cluster.down();
        let data: Vec<_> = cluster.nodes().map(|node| cluster.data(node).to_owned()).collect();
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c"]);
        command.args([MOUNT, "sh", &disk_bytes.to_string()]).args(&data);
        let mut namespace = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(namespace.stdout.take().unwrap()).lines().next();
        let pid = namespace.id().to_string();
        let outside = |data: &PathBuf| format!("/proc/{pid}/root{}", data.display()).into();
        let disks = SmallDisks { namespace, folders: data.iter().map(outside).collect() };
        assert_eq!(said.expect("unshare may mount here").unwrap(), "mounted");
        for node in cluster.nodes() {
            let enter =
                ["nsenter", "--target", &pid, "--user", "--mount", "--preserve-credentials"];
            cluster.file.nodes[node].command.splice(..0, enter.map(String::from));
            cluster.restart(node);
        }
        cluster.nodes().for_each(|node| cluster.wait_ready(node));
        (cluster, disks)
    }

    pub fn available_bytes(&self, node: usize) -> u64 {
        let disk = rustix::fs::statvfs(&self.folders[node]).unwrap();
        disk.f_bavail * disk.f_frsize
    }

    /// Takes every block that is left, as a runaway log would.
    pub fn fill(&self, node: usize) {
        super::expect_refusals();
        let filler = File::options().create(true).append(true).open(self.filler(node));
        std::io::copy(&mut std::io::repeat(1), &mut filler.unwrap()).unwrap_err();
    }

    pub fn unfill(&self, node: usize) {
        std::fs::remove_file(self.filler(node)).unwrap();
    }

    fn filler(&self, node: usize) -> PathBuf {
        self.folders[node].join("filler")
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        // This closes its input first.
        _ = self.namespace.wait();
    }
}
