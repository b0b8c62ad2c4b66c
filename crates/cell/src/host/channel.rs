//! The node's end of the shared memory to one place among its hosts, which any thread may work.
//!
//! Queuing an order is cheap, and fixes its position. Encoding it and decoding reports are left
//! to whichever thread comes by. The memory outlives each process, so looking at it needs no lock.

use std::collections::VecDeque;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::Notify;
use torpor_model::Instant;
use torpor_model::activation::HostId;

use super::{BEAT_INTERVAL, HostEvent, Link, Missed, Order, Report};
use crate::wire::{Direction, EventFd, Inbox, Outbox, Progress, Reader, Region, Writer};
use crate::{CombiningLock, now};

/// Apart from its neighbours in memory, because other threads work those.
#[repr(align(128))]
pub(super) struct Channel {
    host: HostId,
    orders_max: usize,
    misses: SyncSender<Missed>,
    region: Arc<Region>,
    event_fd: EventFd,
    /// Some bytes wait for room in the ring.
    stalled: AtomicBool,
    queue: Mutex<Queue>,
    sender: CombiningLock<Option<Sender>>,
    receiver: CombiningLock<Option<Receiver>>,
}

#[derive(Default)]
struct Queue {
    /// Ends the present process, and tells its link from an older one.
    kill: Option<Arc<Notify>>,
    attached: Option<Link>,
    orders: VecDeque<Order>,
    /// So many of those are frames, which their credit bounds.
    frames: usize,
}

struct Sender {
    outbox: Outbox<Order>,
    taken: VecDeque<Order>,
}

struct Receiver {
    ring: Reader,
    inbox: Inbox,
    kill: Arc<Notify>,
    last_beat: Instant,
}

impl Channel {
    pub fn new(host: HostId, orders_max: usize, misses: SyncSender<Missed>) -> io::Result<Channel> {
        let (region, event_fd) = (Arc::new(Region::create()?), EventFd::new()?);
        region.reset();
        let (stalled, queue, sender, receiver) = Default::default();
        Ok(Channel { host, orders_max, misses, region, event_fd, stalled, queue, sender, receiver })
    }

    /// What a host needs, before the node's eventfds.
    pub fn files(&self) -> [BorrowedFd<'_>; 2] {
        [self.region.file(), self.event_fd.file()]
    }

    /// For a process that is ready. Notifying the result must end that process.
    pub fn open(&self, pid: u32) -> (Link, Arc<Notify>) {
        let outbox = Outbox::new(Writer::new(self.region.clone(), Direction::Orders));
        *self.sender.wait() = Some(Sender { outbox, taken: VecDeque::new() });
        let kill = self.queue().kill.insert(Arc::default()).clone();
        (Link { host: self.host, pid, kill: kill.clone() }, kill)
    }

    /// Once this returns, nothing more of the dead process is delivered.
    pub fn close(&self) {
        *self.queue() = Queue::default();
        *self.sender.wait() = None;
        *self.receiver.wait() = None;
        self.stalled.store(false, SeqCst);
        self.region.reset();
    }

    pub fn attach(&self, link: Link) {
        let mut queue = self.queue();
        if queue.kill.as_ref().is_some_and(|kill| Arc::ptr_eq(kill, &link.kill)) {
            let ring = Reader::new(self.region.clone(), Direction::Reports);
            let (inbox, kill) = (Inbox::default(), link.kill.clone());
            *self.receiver.wait() = Some(Receiver { ring, inbox, kill, last_beat: now() });
            queue.attached = Some(link);
        }
    }

    /// Says whether it is the first since the last `send`.
    pub fn push(&self, order: Order) -> bool {
        let mut queue = self.queue();
        match &queue.attached {
            None => return false,
            // An order must not be lost while its host lives.
            Some(link) if queue.orders.len() - queue.frames >= self.orders_max => {
                link.kill.notify_one()
            }
            Some(_) => {
                queue.frames += usize::from(matches!(order, Order::Frame(..)));
                queue.orders.push_back(order)
            }
        }
        queue.orders.len() == 1
    }

    pub fn host_rests(&self) -> bool {
        self.region.host_rests()
    }

    pub fn kill(&self) {
        self.queue().attached.iter().for_each(|link| link.kill.notify_one());
    }

    /// The host's next reports signal `event_fd`, if one is given.
    pub fn send(&self, event_fd: Option<usize>) {
        event_fd.into_iter().for_each(|event_fd| self.region.set_event_fd(event_fd));
        self.sender.run(|sender| sender.iter_mut().for_each(|sender| self.write(sender)));
    }

    fn write(&self, Sender { outbox, taken }: &mut Sender) {
        loop {
            // Orders wait where they are counted until those before them are gone.
            let is_fresh = !outbox.has_backlog()
                && taken.is_empty()
                && outbox.waiting_messages() < self.orders_max;
            if is_fresh {
                let mut queue = self.queue();
                std::mem::swap(&mut queue.orders, taken);
                queue.frames = 0;
            }
            while !outbox.has_backlog()
                && let Some(mut order) = taken.pop_front()
            {
                if !outbox.try_push(order.activation().map(|it| it.0), &mut order) {
                    let (activation, tenant) = order.activation().expect("other orders are small");
                    outbox.wait(activation, tenant.cloned(), order);
                }
            }
            let (progress, must_wake) = outbox.send();
            if must_wake {
                self.event_fd.signal();
            }
            let takes_all = is_fresh && taken.is_empty() && progress == Progress::AllSent;
            let stalled = progress == Progress::Stalled;
            // The host's word that there is room counts only once `stalled` shows, so look again.
            if stalled != self.stalled.load(SeqCst) {
                self.stalled.store(stalled, SeqCst);
            } else if stalled || takes_all {
                return;
            }
        }
    }

    /// `deliver` gets this host's events in order, whichever threads call this.
    pub fn receive(&self, events: &mut Vec<HostEvent>, deliver: &impl Fn(&mut Vec<HostEvent>)) {
        if self.stalled.load(SeqCst) {
            self.send(None);
        }
        if self.region.is_reader_asleep(Direction::Reports) {
            return;
        }
        self.receiver.run(|slot| {
            let Some(receiver) = slot else { return };
            if self.read(receiver, events).is_err() {
                receiver.kill.notify_one();
                *slot = None;
            }
            if !events.is_empty() {
                deliver(events);
            }
        });
    }

    fn read(&self, receiver: &mut Receiver, events: &mut Vec<HostEvent>) -> io::Result<()> {
        let Receiver { ring, inbox, last_beat, .. } = receiver;
        ring.set_sleeping(true);
        ring.look();
        let now = now();
        while let Some(report) = inbox.take(ring)? {
            // A beat may be stuck behind other reports, which show as well that the loop turns.
            if matches!(report, Report::Beat) || now - *last_beat > BEAT_INTERVAL * 3 / 2 {
                *last_beat = now;
                events.push(HostEvent::Beat(self.host));
            }
            match report {
                Report::Beat => {}
                Report::Missed(it) => _ = self.misses.try_send(it),
                Report::Frame(end, it) => events.push(HostEvent::Frame(self.host, end, it)),
                Report::Responded(it) => events.push(HostEvent::Responded(self.host, it)),
                Report::Finished(it) => events.push(HostEvent::Finished(self.host, it)),
                Report::Guest(it) => events.push(HostEvent::Guest(self.host, it)),
            }
        }
        if ring.release() {
            self.event_fd.signal();
        }
        Ok(())
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("a panic ends the process")
    }
}
