//! How a node's own threads carry messages to and from its hosts, so that no thread lies between.
//!
//! Each such thread has a bell. A host rings that of the thread which last gave it work, as that one
//! most likely has the client.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::{Mutex, MutexGuard};

use torpor_model::activation::HostId;

use super::channel::Channel;
use super::{HostEvent, Order};
use crate::wire::{BELLS_MAX, Bell, Ear};

pub struct Courier {
    channels: Vec<Channel>,
    bells: Vec<Bell>,
    /// The hosts with orders that no thread has begun to send.
    unsent: Mutex<Vec<HostId>>,
}

impl Courier {
    pub(super) fn new(hosts: u16, orders_max: usize, bells: usize) -> io::Result<Courier> {
        assert!((1..=BELLS_MAX).contains(&bells));
        let channels = (0..hosts).map(|host| Channel::new(HostId(host), orders_max));
        Ok(Courier {
            channels: channels.collect::<Result<_, _>>()?,
            bells: (0..bells).map(|_| Bell::new()).collect::<Result<_, _>>()?,
            unsent: Mutex::default(),
        })
    }

    /// Call it in the runtime that will hear the bell, and `receive` after each ring.
    pub fn ear(&self, bell: usize) -> io::Result<Ear> {
        self.bells[bell].ear()
    }

    pub fn ring(&self, bell: usize) {
        self.bells[bell].ring();
    }

    /// Sends the orders that were given so far. `bell` is the calling thread's, if it has one.
    pub fn send(&self, bell: Option<usize>) {
        std::iter::from_fn(|| self.unsent().pop()).for_each(|host| self.channel(host).send(bell));
    }

    /// Gives `deliver`, which must empty it, each host's new events. `events` is room for them.
    pub fn receive(&self, events: &mut Vec<HostEvent>, deliver: impl Fn(&mut Vec<HostEvent>)) {
        self.channels.iter().for_each(|channel| channel.receive(events, &deliver));
    }

    pub(super) fn push(&self, host: HostId, order: Order) {
        if self.channel(host).push(order) {
            self.unsent().push(host);
        }
    }

    pub(super) fn channel(&self, host: HostId) -> &Channel {
        &self.channels[usize::from(host.0)]
    }

    pub(super) fn files(&self, host: HostId) -> Vec<BorrowedFd<'_>> {
        self.channel(host).files().into_iter().chain(self.bells.iter().map(Bell::file)).collect()
    }

    fn unsent(&self) -> MutexGuard<'_, Vec<HostId>> {
        self.unsent.lock().expect("a panic ends the process")
    }
}
