//! A real DNS server, which knows only the records that a test gives it, and asks no other.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;

use super::process::Owned;
use super::wait_until;

pub struct Dns {
    pub address: SocketAddr,
    process: Option<Owned>,
}

impl Dns {
    /// It has a loopback address of its own, so its port stays free while it is down.
    pub fn down() -> Dns {
        let host = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
        let free = TcpListener::bind(SocketAddr::from((host, 5300))).unwrap();
        Dns { address: free.local_addr().unwrap(), process: None }
    }

    /// Starts anew, with these options of dnsmasq for the names under `example`.
    pub fn serve(&mut self, records: &[String]) {
        self.process = None;
        let mut command = Command::new("/usr/sbin/dnsmasq");
        command.args(["--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts"]);
        command.args(["--bind-interfaces", "--local=/example/"]).args(records);
        command.arg(format!("--listen-address={}", self.address.ip()));
        self.process = Some(Owned::spawn(command.arg(format!("--port={}", self.address.port()))));
        wait_until("dnsmasq", || TcpStream::connect(self.address).is_ok());
    }
}
