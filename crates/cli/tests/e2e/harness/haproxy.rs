//! A real HAProxy, with the configuration that `torpor cluster balancer haproxy` prints.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use torpor_model::routing::DELAY_HEADER;

use super::process::{Owned, Signal, signal};
use super::{Cluster, wait_until};

/// What needs root or IPv6.
const PRIVILEGED: [&str; 7] =
    ["user haproxy", "group haproxy", "chroot ", "/dev/log", "tcplog", "log-format", "bind [::]"];

pub struct Haproxy {
    pub process: Owned,
    pub plain: String,
    pub tls: String,
    /// Its configuration.
    file: PathBuf,
    /// The sockets of `plain` and `tls`.
    sockets: [TcpListener; 2],
}

impl Haproxy {
    /// Runs the configuration with each line after `edit`, and waits until it has checked each node.
    /// It heeds no node's delay, so that a busy machine moves no call from its home.
    pub fn start(cluster: &Cluster, edit: impl Fn(&str) -> String) -> Haproxy {
        Haproxy::heeding_delays(cluster, |line| edit(&line.replace(DELAY_HEADER, "absent")))
    }

    pub fn heeding_delays(cluster: &Cluster, edit: impl Fn(&str) -> String) -> Haproxy {
        Haproxy::start_at("127.0.0.1:0", &PRIVILEGED, cluster, edit)
    }

    /// The `bind` lines that are not `left_out` are given sockets at `address`.
    pub fn start_at(
        address: &str,
        left_out: &[&str],
        cluster: &Cluster,
        edit: impl Fn(&str) -> String,
    ) -> Haproxy {
        let domains = cluster.path("domains.map").display().to_string();
        let printed = cluster.cli(&["cluster", "balancer", "haproxy", "--domains", &domains]).ok();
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
        let text = text
            .replace("loopback 127.0.0.1:80", &format!("loopback 127.0.0.1:{}", plain_at.port()));
        let file = cluster.path(&format!("haproxy-{}.cfg", plain_at.port()));
        let global = format!(
            "maxconn 256\nnbthread 2\nzero-warning\nquiet\nstats socket {}",
            file.with_extension("stats").display()
        );
        let most = text.lines().find_map(|it| it.trim().strip_prefix("maxconn ")).unwrap();
        let text = text
            .replace(&format!("neg,add({most})"), "neg,add(256)")
            .replace(&format!("maxconn {most}"), &global);
        fs::write(&file, text).unwrap();
        let (process, sockets) = (spawn(&file, [&plain, &tls]), [plain, tls]);
        let (plain, tls) = (plain_at.to_string(), tls_at.to_string());
        let haproxy = Haproxy { process, plain, tls, file, sockets };
        wait_until("HAProxy's first checks", || {
            haproxy.stats().is_some_and(|it| !it.contains("INI,"))
        });
        haproxy
    }

    /// Starts a new process on the same sockets, as a reload does, and returns the old one.
    pub fn reload(&mut self) -> Owned {
        wait_until("it to listen", || self.stats().is_some());
        signal(self.process.pid(), Signal::USR1);
        wait_until("it to stop listening", || self.stats().is_none());
        std::mem::replace(&mut self.process, spawn(&self.file, self.sockets.each_ref()))
    }

    /// How many the backend has given to the server so far.
    pub fn sessions(&self, backend: &str, server: &str) -> u64 {
        let (stats, start) = (self.stats().unwrap_or_default(), format!("{backend},{server},"));
        let line = stats.lines().find(|it| it.starts_with(&start));
        line.map_or(0, |it| it.split(',').nth(7).unwrap().parse().unwrap())
    }

    fn stats(&self) -> Option<String> {
        let mut socket = UnixStream::connect(self.file.with_extension("stats")).ok()?;
        let mut stats = String::new();
        socket.write_all(b"show stat\n").ok()?;
        socket.read_to_string(&mut stats).ok()?;
        Some(stats).filter(|it| !it.is_empty())
    }
}

fn spawn(file: &Path, sockets: [&TcpListener; 2]) -> Owned {
    let [plain, tls] = sockets.map(|it| OwnedFd::from(it.try_clone().unwrap()));
    Owned::spawn(Command::new("haproxy").args(["-db", "-f"]).arg(file).stdin(plain).stdout(tls))
}
