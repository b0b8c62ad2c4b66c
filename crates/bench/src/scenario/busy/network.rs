//! A network on which each packet costs CPU at both ends, as in the tunnels between virtual machines.
//!
//! Each host is a network namespace with one TUN device, and one thread that carries its packets. The namespaces
//! have no names, so they end with this process. The first host is the load tool's own.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::os::fd::OwnedFd;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::process::Pid;
use rustix::thread::{UnshareFlags, gettid};
use rustix::time::{ClockId, clock_gettime};
use tappers::{Interface, Tun};
use torpor_model::Instant;

use crate::clock;

const PACKET_COST: Duration = Duration::from_micros(80);
const DELAY: Duration = Duration::from_micros(500);
const MTU: usize = 60_000;
/// For each host and direction. Further packets are lost.
const QUEUED_PACKETS_MAX: usize = 20_000;
/// Where an IPv4 packet has the last byte of its destination.
const DESTINATION_AT: usize = 19;

pub struct Network {
    shared: Arc<Shared>,
    /// The thread of each host.
    pub threads: Vec<Pid>,
}

struct Shared {
    inboxes: Vec<Inbox>,
    is_over: AtomicBool,
}

struct Inbox {
    /// Each with its time of arrival.
    packets: Mutex<VecDeque<(Instant, Vec<u8>)>>,
    bell: OwnedFd,
    /// Otherwise its host's packets are free, as at first.
    pays: AtomicBool,
}

pub fn address(host: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 9, 0, host as u8 + 1)
}

/// Gives this thread a network of its own, which the threads and processes that it starts inherit.
pub fn isolate() -> Result<()> {
    #[expect(deprecated, reason = "only unsharing descriptors is unsound")]
    rustix::thread::unshare(UnshareFlags::NEWNET).context("a network namespace needs root")?;
    run("ip link set lo up")
}

/// The words of `command` have no spaces.
pub fn run(command: &str) -> Result<()> {
    let mut words = command.split(' ');
    let output = Command::new(words.next().unwrap_or_default()).args(words).output();
    let output = output.with_context(|| format!("running `{command}`"))?;
    ensure!(output.status.success(), "`{command}`: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

impl Network {
    /// Call [`isolate`] first.
    pub fn open(hosts: usize) -> Result<Network> {
        let inbox = |_| {
            let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
            Ok(Inbox { packets: Mutex::default(), bell, pays: false.into() })
        };
        let inboxes = (0..hosts).map(inbox).collect::<Result<_>>()?;
        let shared = Arc::new(Shared { inboxes, is_over: false.into() });
        let mut network = Network { shared, threads: Vec::new() };
        for host in 0..hosts {
            let (shared, (tell, told)) = (network.shared.clone(), mpsc::channel());
            std::thread::spawn(move || match device(host) {
                Ok(tun) => tell.send(Ok(gettid())).map(|()| shared.carry(host, &tun)),
                Err(error) => tell.send(Err(error)),
            });
            network.threads.push(told.recv()??);
        }
        Ok(network)
    }

    /// Only these hosts pay for their packets from now on.
    pub fn charge(&self, hosts: &[usize]) {
        for (host, inbox) in self.shared.inboxes.iter().enumerate() {
            inbox.pays.store(hosts.contains(&host), Relaxed);
        }
    }

    /// What a command begins with, to run on that host.
    pub fn enter(&self, host: usize) -> [String; 2] {
        let (process, thread) = (std::process::id(), self.threads[host].as_raw_pid());
        ["nsenter".into(), format!("--net=/proc/{process}/task/{thread}/ns/net")]
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.shared.is_over.store(true, Relaxed);
        self.shared.inboxes.iter().for_each(Inbox::ring);
    }
}

fn device(host: usize) -> Result<Tun> {
    if host > 0 {
        isolate()?;
    }
    let mut tun = Tun::new_named(Interface::new("tun0")?).context("opening /dev/net/tun")?;
    tun.set_nonblocking(true)?;
    run(&format!("ip address add {}/24 dev tun0", address(host)))?;
    run(&format!("ip link set tun0 mtu {MTU} txqueuelen {QUEUED_PACKETS_MAX} up"))?;
    Ok(tun)
}

impl Shared {
    /// Both directions take turns.
    fn carry(&self, host: usize, tun: &Tun) {
        let (inbox, mut buffer) = (&self.inboxes[host], vec![0; MTU]);
        let pay = || inbox.pays.load(Relaxed).then(|| burn(PACKET_COST));
        while !self.is_over.load(Relaxed) {
            let outgoing = tun.recv(&mut buffer).ok().map(|length| &buffer[..length]);
            if let Some((packet, to)) = outgoing.and_then(|it| Some((it, self.destination(it)?))) {
                pay();
                to.push(packet);
            }
            let incoming = inbox.packets().pop_front_if(|(at, _)| *at <= clock::now());
            if let Some((_, packet)) = &incoming {
                pay();
                let _lost = tun.send(packet);
            } else if outgoing.is_none() {
                inbox.wait(tun);
            }
        }
    }

    fn destination(&self, packet: &[u8]) -> Option<&Inbox> {
        let last_byte = packet.get(DESTINATION_AT).filter(|_| packet[0] >> 4 == 4)?;
        self.inboxes.get(usize::from(*last_byte).checked_sub(1)?)
    }
}

impl Inbox {
    fn packets(&self) -> MutexGuard<'_, VecDeque<(Instant, Vec<u8>)>> {
        self.packets.lock().expect("no holder panics")
    }

    fn push(&self, packet: &[u8]) {
        let (packet, mut packets) = ((clock::now() + DELAY, packet.to_vec()), self.packets());
        let was_empty = packets.is_empty();
        if packets.len() < QUEUED_PACKETS_MAX {
            packets.push_back(packet);
        }
        drop(packets);
        if was_empty {
            self.ring();
        }
    }

    fn ring(&self) {
        let _is_full = rustix::io::write(&self.bell, &1_u64.to_ne_bytes());
    }

    /// Until there may be a packet in either direction.
    fn wait(&self, tun: &Tun) {
        let _was_silent = rustix::io::read(&self.bell, &mut [0; 8]);
        let next = self.packets().front().map(|(at, _)| *at - clock::now());
        let timeout = next.and_then(|it| Timespec::try_from(it).ok());
        let mut watched = [PollFd::new(tun, PollFlags::IN), PollFd::new(&self.bell, PollFlags::IN)];
        let _was_interrupted = poll(&mut watched, timeout.as_ref());
    }
}

/// Counts only this thread's time on a core.
fn burn(cost: Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let until = used() + cost;
    while used() < until {}
}
