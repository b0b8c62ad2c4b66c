//! How a node's own threads carry messages to and from its hosts, so that no thread lies between.
//!
//! Each such thread has an eventfd. A host signals that of the thread which last gave it work, as
//! that one most likely has the client.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::mpsc::SyncSender;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use torpor_model::Digest;
use torpor_model::activation::HostId;

use super::channel::Channel;
use super::{HostEvent, Missed, Order};
use crate::wire::{EVENT_FDS_MAX, EventFd, EventFdListener};

const FORGOTTEN_PER_ORDER: usize = 256;
const FORGET_PAUSE: Duration = Duration::from_millis(10);

pub struct HostChannels {
    hosts: Vec<Channel>,
    event_fds: Vec<EventFd>,
    /// The hosts with orders that no thread has begun to send.
    unsent: Mutex<Vec<HostId>>,
}

impl HostChannels {
    pub(super) fn new(
        hosts: u16,
        orders_max: usize,
        event_fds: usize,
        misses: &SyncSender<Missed>,
    ) -> io::Result<HostChannels> {
        assert!((1..=EVENT_FDS_MAX).contains(&event_fds));
        let channels =
            (0..hosts).map(|host| Channel::new(HostId(host), orders_max, misses.clone()));
        Ok(HostChannels {
            hosts: channels.collect::<Result<_, _>>()?,
            event_fds: (0..event_fds).map(|_| EventFd::new()).collect::<Result<_, _>>()?,
            unsent: Mutex::default(),
        })
    }

    /// Call it in the runtime that will listen, and `receive` after each signal.
    pub fn listen(&self, event_fd: usize) -> io::Result<EventFdListener> {
        self.event_fds[event_fd].listen()
    }

    pub fn signal(&self, event_fd: usize) {
        self.event_fds[event_fd].signal();
    }

    /// Whether the host says that it sleeps, and has ample room.
    pub fn rests(&self, host: HostId) -> bool {
        self.channel(host).host_rests()
    }

    /// Sends the orders that were given so far. `event_fd` is the calling thread's, if it has one.
    pub fn send(&self, event_fd: Option<usize>) {
        std::iter::from_fn(|| self.unsent().pop())
            .for_each(|host| self.channel(host).send(event_fd));
    }

    /// Takes components out of every host's cache. It blocks, so that a long list fills no host's queue.
    pub fn forget_code(&self, components: &[Digest]) {
        for some in components.chunks(FORGOTTEN_PER_ORDER) {
            for channel in &self.hosts {
                channel.push(Order::Forget(some.to_vec()));
                channel.send(None);
            }
            std::thread::sleep(FORGET_PAUSE);
        }
    }

    /// Gives `deliver`, which must empty it, each host's new events. `events` is a buffer for them.
    pub fn receive(&self, events: &mut Vec<HostEvent>, deliver: impl Fn(&mut Vec<HostEvent>)) {
        self.hosts.iter().for_each(|channel| channel.receive(events, &deliver));
    }

    pub(super) fn push(&self, host: HostId, order: Order) {
        if self.channel(host).push(order) {
            self.unsent().push(host);
        }
    }

    pub(super) fn channel(&self, host: HostId) -> &Channel {
        &self.hosts[usize::from(host.0)]
    }

    pub(super) fn files(&self, host: HostId) -> Vec<BorrowedFd<'_>> {
        self.channel(host)
            .files()
            .into_iter()
            .chain(self.event_fds.iter().map(EventFd::file))
            .collect()
    }

    fn unsent(&self) -> MutexGuard<'_, Vec<HostId>> {
        self.unsent.lock().expect("a panic ends the process")
    }
}
