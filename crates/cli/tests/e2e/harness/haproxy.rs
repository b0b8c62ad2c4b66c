//! A real HAProxy, with the configuration that `torpor cluster balancer haproxy` prints.

use std::fs;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::process::Command;

use super::Cluster;
use super::process::Owned;

/// What needs root or IPv6.
const PRIVILEGED: [&str; 7] =
    ["user haproxy", "group haproxy", "chroot ", "/dev/log", "tcplog", "log-format", "bind [::]"];

pub struct Haproxy {
    pub process: Owned,
    pub plain: String,
    pub tls: String,
}

impl Haproxy {
    /// Runs the configuration with each line after `edit`.
    pub fn start(cluster: &Cluster, edit: impl Fn(&str) -> String) -> Haproxy {
        Haproxy::start_at("127.0.0.1:0", &PRIVILEGED, cluster, edit)
    }

    /// The `bind` lines that are not `left_out` are given sockets at `address`.
    pub fn start_at(
        address: &str,
        left_out: &[&str],
        cluster: &Cluster,
        edit: impl Fn(&str) -> String,
    ) -> Haproxy {
        let printed = cluster.cli(&["cluster", "balancer", "haproxy"]).ok();
        let kept = printed.lines().filter(|line| !left_out.iter().any(|it| line.contains(it)));
        let mut text: String = kept.map(|line| edit(line) + "\n").collect();
        for (port, socket) in [(80, "bind fd@0"), (443, "bind fd@1")] {
            text = text.replace(&format!("bind :{port}"), socket);
            text = text.replace(&format!("bind [::]:{port} v6only"), socket);
        }
        let binds = text.lines().map(str::trim).filter(|it| it.starts_with("bind "));
        assert!(binds.map(|it| it.starts_with("bind fd@")).eq([true; 2]), "{text}");
        let [plain, tls] = [(); 2].map(|()| TcpListener::bind(address).unwrap());
        let [plain_at, tls_at] = [&plain, &tls].map(|it| it.local_addr().unwrap());
        let file = cluster.path(&format!("haproxy-{}.cfg", plain_at.port()));
        fs::write(
            &file,
            text.replace("maxconn 8192", "maxconn 256\nnbthread 2\nzero-warning\nquiet"),
        )
        .unwrap();
        let mut command = Command::new("haproxy");
        command
            .args(["-db", "-f"])
            .arg(file)
            .stdin(OwnedFd::from(plain))
            .stdout(OwnedFd::from(tls));
        let process = Owned::spawn(&mut command);
        Haproxy { process, plain: plain_at.to_string(), tls: tls_at.to_string() }
    }
}
