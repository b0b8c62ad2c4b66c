//! A real S3 server on loopback, SeaweedFS, with the bucket `kept`.

use std::fs::{self, File};
use std::io::Read;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use serde_json::json;
use tempfile::TempDir;

use super::process::Owned;
use super::{Ask, Cluster, Ran, run, wait_until};

const PARTS: [&str; 4] = ["s3", "filer", "master", "volume"];
const KEY_ID: &str = "tests";
const SECRET_KEY: &str = "only-for-tests";

pub struct S3 {
    pub address: String,
    /// The server's own way to the same files, which needs no signature.
    filer: String,
    _server: Owned,
    ports: Vec<u16>,
    _dir: TempDir,
}

impl Drop for S3 {
    fn drop(&mut self) {
        for (part, port) in PARTS.iter().zip(&self.ports) {
            _ = fs::remove_file(format!("/tmp/seaweedfs-{part}-grpc-{port}.sock"));
        }
    }
}

impl S3 {
    pub fn start() -> S3 {
        let dir = TempDir::new().unwrap();
        let credentials = json!([{"accessKey": KEY_ID, "secretKey": SECRET_KEY}]);
        let user = json!({"name": "tests", "credentials": credentials, "actions": ["Read", "Write", "List"]});
        fs::write(dir.path().join("s3.json"), json!({"identities": [user]}).to_string()).unwrap();
        // An address of its own, so that no connection takes one of its ports before it listens.
        let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
        let mut command = Command::new("weed");
        command.args([
            "-logtostderr",
            "server",
            "-dir=.",
            &format!("-ip={host}"),
            "-master.telemetry=false",
        ]);
        command.args(["-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=32"]);
        command.args(["-volume.minFreeSpace=0", "-filer.localSocket=filer.sock"]);
        command.args([
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            "-s3.localSocket=s3.sock",
        ]);
        let mut ports = Vec::new();
        let listeners = PARTS.map(|part| {
            let both = [(); 2].map(|()| TcpListener::bind((host.as_str(), 0)).unwrap());
            let [port, grpc] = both.each_ref().map(|it| it.local_addr().unwrap().port());
            command.args([format!("-{part}.port={port}"), format!("-{part}.port.grpc={grpc}")]);
            ports.push(grpc);
            both
        });
        let [address, filer, ..] = listeners.map(|[it, _]| it.local_addr().unwrap().to_string());
        let log = File::create(dir.path().join("log")).unwrap();
        let mut server =
            Owned::spawn(command.current_dir(&dir).stdout(log.try_clone().unwrap()).stderr(log));
        let probe = Ask::new(&filer, &filer, "/buckets/kept/probe").post("ready").method("PUT");
        wait_until("the S3 server", || {
            let ended = server.ended();
            assert_eq!(ended, None, "{}", fs::read_to_string(dir.path().join("log")).unwrap());
            probe.once().is_ok_and(|it| it.status < 300)
                && Ask::new(&address, &address, "/").once().is_ok()
        });
        S3 { address, filer, _server: server, ports, _dir: dir }
    }

    pub fn command(&self, cluster: &Cluster, arguments: &[&str]) -> Command {
        let mut command = cluster.command(arguments);
        command.env("AWS_ENDPOINT_URL", format!("http://{}", self.address));
        command.env("AWS_ACCESS_KEY_ID", KEY_ID).env("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
        command
    }

    pub fn cli(&self, cluster: &Cluster, arguments: &[&str]) -> Ran {
        run(&mut self.command(cluster, arguments))
    }

    fn file(&self, path: &str) -> Ask {
        Ask::new(&self.filer, &self.filer, &format!("/buckets/kept/{path}"))
    }

    /// The objects in a folder with their sizes, the largest first.
    pub fn list(&self, folder: &str) -> Vec<(String, u64)> {
        let listing =
            self.file(&format!("{folder}/?limit=100000")).header("accept", "application/json");
        let listing: serde_json::Value = serde_json::from_slice(&listing.send().body).unwrap();
        let object = |it: &serde_json::Value| {
            let path = it["FullPath"].as_str().unwrap().strip_prefix("/buckets/kept/").unwrap();
            (path.to_owned(), it["FileSize"].as_u64().unwrap())
        };
        let mut objects: Vec<_> =
            listing["Entries"].as_array().into_iter().flatten().map(object).collect();
        objects.sort_by_key(|(_, bytes)| !bytes);
        objects
    }

    pub fn get(&self, path: &str) -> Bytes {
        let answer = self.file(path).send();
        assert_eq!(answer.status, 200);
        answer.body
    }

    pub fn put(&self, path: &str, bytes: impl Into<Bytes>) {
        assert!(self.file(path).post(bytes).method("PUT").send().status < 300);
    }

    pub fn delete(&self, path: &str) {
        assert!(self.file(path).method("DELETE").send().status < 300);
    }

    /// Writes each object under `prefix` to a file, expanded if it is compressed.
    pub fn expand(&self, prefix: &str, to: &Path) {
        fs::create_dir(to).unwrap();
        let objects =
            ["backups", "data"].map(|folder| self.list(&format!("{prefix}/{folder}"))).concat();
        for (place, (path, _)) in objects.iter().enumerate() {
            let (stored, mut plain) = (self.get(path), Vec::new());
            match ruzstd::decoding::StreamingDecoder::new(&stored[..]) {
                Ok(mut decoder) => _ = decoder.read_to_end(&mut plain).unwrap(),
                Err(_) => plain.extend(&stored),
            }
            fs::write(to.join(place.to_string()), plain).unwrap();
        }
    }
}
