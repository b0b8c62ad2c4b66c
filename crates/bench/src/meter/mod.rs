//! Reads what this machine, its nodes and its forwarders have used of CPU and of TCP segments.
//!
//! A server is the process that listens at its address, with all its descendants, so it is found
//! again after a restart. Totals only grow. What a process or a socket used between the last
//! reading and its end is lost.

pub mod cost;
mod sockets;

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use procfs::process::Stat;
use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use torpor_model::Instant;

use self::cost::Usage;
use self::sockets::Socket;
use crate::{clock, process};

pub const PERIOD: Duration = Duration::from_millis(500);
/// A day's. Then the oldest go.
const READINGS_MAX: usize = 24 * 3600 * 2;

/// Totals, of which only differences mean anything.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reading {
    /// On the clock of the process that holds it.
    pub at_s: f64,
    pub machine: Usage,
    pub nodes: Usage,
    pub forwarders: Usage,
}

pub struct Meter(Mutex<State>);

struct State {
    nodes: Vec<Server>,
    forwarders: Vec<Server>,
    /// What taking readings has used, which is not a forwarder's cost.
    own_cpu: Duration,
    readings: VecDeque<Reading>,
}

impl Meter {
    /// Takes a reading now, and one in each period until it is dropped.
    pub fn start(nodes: &[SocketAddr], forwarders: &[SocketAddr]) -> Result<Arc<Meter>> {
        let [nodes, forwarders] =
            [nodes, forwarders].map(|addresses| addresses.iter().map(Server::new).collect());
        let state = State { nodes, forwarders, own_cpu: Duration::ZERO, readings: VecDeque::new() };
        let meter = Arc::new(Meter(Mutex::new(state)));
        meter.read().context("reading CPU and segments")?;
        let shared = Arc::downgrade(&meter);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(PERIOD);
                let Some(meter) = shared.upgrade() else { return };
                // The next reading makes up for one that failed.
                let _ = meter.read();
            }
        });
        Ok(meter)
    }

    fn read(&self) -> Result<()> {
        self.0.lock().expect("no holder panics").read()
    }

    /// Takes a reading. Returns those since `time`, and the one before.
    pub fn since(&self, time: Instant) -> Result<Vec<Reading>> {
        let mut state = self.0.lock().expect("no holder panics");
        state.read()?;
        let earlier = state.readings.partition_point(|it| it.at_s <= seconds(time));
        Ok(state.readings.range(earlier.saturating_sub(1)..).copied().collect())
    }
}

pub fn seconds(time: Instant) -> f64 {
    time.0 as f64 / 1e9
}

impl State {
    fn read(&mut self) -> Result<()> {
        let thread_cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let (began, at_s) = (thread_cpu()?, seconds(clock::now()));
        let (machine, processes) = (machine()?, process::all()?);
        let sockets = sockets::all()?.into_iter().map(|it| (it.inode, it)).collect();
        let [nodes, forwarders] = [&mut self.nodes, &mut self.forwarders].map(|servers| {
            servers.iter_mut().map(|it| it.read(&processes, &sockets, self.own_cpu)).sum()
        });
        if self.readings.len() == READINGS_MAX {
            self.readings.pop_front();
        }
        self.readings.push_back(Reading { at_s, machine, nodes, forwarders });
        self.own_cpu += thread_cpu()? - began;
        Ok(())
    }
}

/// With the kernel's own work, and whatever else runs here.
fn machine() -> Result<Usage> {
    let cpu = KernelStats::current()?.total;
    let ticks = cpu.user + cpu.nice + cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
    let cpu_s = ticks as f64 / procfs::ticks_per_second() as f64;
    // `procfs::net::snmp` fails unless the kernel has every counter that it knows.
    let snmp = std::fs::read_to_string("/proc/net/snmp")?;
    let mut tcp = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let (names, values) = tcp.next().zip(tcp.next()).context("the kernel has no TCP counters")?;
    let counts = names.zip(values).filter(|(name, _)| matches!(*name, "InSegs" | "OutSegs"));
    Ok(Usage {
        cpu_s,
        segments: counts.map(|(_, count)| count.parse::<f64>()).sum::<Result<_, _>>()?,
    })
}

struct Server {
    address: SocketAddr,
    /// The process that listens, and what its tree had used at the last reading.
    root: Option<(i32, Duration)>,
    /// By inode, at the last reading.
    segments: HashMap<u64, u32>,
    total: Usage,
}

impl Server {
    fn new(&address: &SocketAddr) -> Server {
        Server { address, root: None, segments: HashMap::new(), total: Usage::default() }
    }

    fn read(&mut self, all: &[Stat], sockets: &HashMap<u64, Socket>, meter_cpu: Duration) -> Usage {
        let is_running =
            |(pid, _): &(i32, _)| all.iter().any(|it| it.pid == *pid && it.state != 'Z');
        self.root = self.root.filter(is_running).or_else(|| {
            let listener = sockets.values().find(|it| it.listens_at(self.address))?;
            let owner = all.iter().find(|it| sockets_of(it).contains(&listener.inode))?;
            Some((owner.pid, Duration::ZERO))
        });
        let Some((pid, cpu_before)) = self.root else { return self.total };
        let tree = process::tree(pid, all);

        let not_its_own = if pid == std::process::id() as i32 { meter_cpu } else { Duration::ZERO };
        let cpu = process::cpu(&tree).saturating_sub(not_its_own).max(cpu_before);
        self.total.cpu_s += (cpu - cpu_before).as_secs_f64();
        self.root = Some((pid, cpu));

        let open: HashSet<u64> = tree.iter().flat_map(sockets_of).collect();
        for socket in open.iter().filter_map(|inode| sockets.get(inode)) {
            let before = self.segments.insert(socket.inode, socket.segments).unwrap_or(0);
            self.total.segments += f64::from(socket.segments.wrapping_sub(before));
        }
        // The kernel's list can miss a socket that is still open, which must not count anew.
        self.segments.retain(|inode, _| open.contains(inode));
        self.total
    }
}

/// Their inodes. There are none for a process that has ended, or that is another user's.
fn sockets_of(process: &Stat) -> Vec<u64> {
    // `procfs` takes several system calls for each descriptor, and a node has hundreds.
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", process.pid)).into_iter().flatten();
    let inode = |target: PathBuf| {
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    descriptors.filter_map(|it| inode(it.ok()?.path().read_link().ok()?)).collect()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::OwnedFd;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_server_is_charged_with_its_childs_segments_and_with_no_others() {
        const ROUND_TRIPS: u32 = 200;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let [(mut client, served), (mut stranger, mut unserved)] =
            [(); 2].map(|()| (TcpStream::connect(address).unwrap(), listener.accept().unwrap().0));
        // The shell keeps only the listener, and its child echoes on the connection.
        let mut shell = Command::new("sh")
            .args(["-c", "cat <&1 2>/dev/null & exec >/dev/null; wait"])
            .stdin(Stdio::from(OwnedFd::from(listener)))
            .stdout(Stdio::from(OwnedFd::from(served)))
            .spawn()
            .unwrap();
        let echo = |client: &mut TcpStream| {
            client.write_all(&[1]).and_then(|()| client.read_exact(&mut [0])).unwrap();
        };
        echo(&mut client);

        let meter = Meter::start(&[address], &[]).unwrap();
        for _ in 0..ROUND_TRIPS {
            echo(&mut client);
            for _ in 0..10 {
                stranger.write_all(&[1]).and_then(|()| unserved.read_exact(&mut [0])).unwrap();
            }
        }
        let readings = meter.since(Instant(0)).unwrap();
        drop(client);
        shell.wait().unwrap();
        let used = readings.last().unwrap().nodes - readings[0].nodes;
        // Each byte is a segment, and may get an acknowledgment of its own.
        let per_round_trip = used.segments / f64::from(ROUND_TRIPS);
        assert!((2.0..5.0).contains(&per_round_trip), "{per_round_trip}");
    }
}
