//! The sockets that this node holds, as the core's [effects](ChannelEffect) reach them.
//!
//! Each belongs to one call thread, which has its [`Mailbox`] and a task that hands deliveries out.

mod fan_out;
mod mailbox;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;

use foldhash::HashMap;
use tokio::runtime::Handle;
use torpor_core::channels::{ChannelEffect, ChannelEvent, SocketId};
use torpor_core::event::Event;
use torpor_fair::Budget;
use torpor_grip::connection::Kind;
use torpor_model::channel::Channel;
use torpor_model::{Generation, ServiceId};

use self::fan_out::Lines;
pub(crate) use self::mailbox::{Mailbox, WRITE_PIECES_MAX};
use crate::driver::Inputs;
use crate::workers::{self, Workers};

/// The bits of an ID from this one on name its thread. So each thread's sockets lie together in a delivery.
const THREAD_SHIFT: u32 = 48;

#[derive(Clone)]
pub(crate) struct HeldSockets(Arc<Shared>);

struct Shared {
    threads: Vec<Thread>,
    inputs: Inputs,
    /// For what waits to be written.
    budget: Budget,
    numbers: AtomicU64,
}

struct Thread {
    runtime: Handle,
    mailboxes: Mutex<HashMap<SocketId, Arc<Mailbox>>>,
    lines: Mutex<Lines>,
}

/// One that the core knows. Dropping it tells the core.
pub(crate) struct Socket {
    id: SocketId,
    sockets: HeldSockets,
    pub mailbox: Arc<Mailbox>,
}

impl HeldSockets {
    pub fn start(workers: &Workers, inputs: Inputs, budget: Budget) -> HeldSockets {
        let threads = (0..workers.main_threads()).map(|index| Thread {
            runtime: workers.runtime(index).clone(),
            mailboxes: Mutex::default(),
            lines: Mutex::default(),
        });
        let threads = threads.collect();
        let sockets = HeldSockets(Arc::new(Shared { threads, inputs, budget, numbers: 0.into() }));
        for (index, thread) in sockets.0.threads.iter().enumerate() {
            thread.runtime.spawn(fan_out::run(sockets.clone(), index));
        }
        sockets
    }

    pub fn threads(&self) -> usize {
        self.0.threads.len()
    }

    pub fn open(&self, service: ServiceId, generation: Generation, kind: Kind) -> Socket {
        let thread = (workers::main_index() % self.0.threads.len()) as u64;
        let id = SocketId(thread << THREAD_SHIFT | self.0.numbers.fetch_add(1, Relaxed));
        let mailbox = Arc::new(Mailbox::new(kind));
        lock(&self.thread_of(id).mailboxes).insert(id, mailbox.clone());
        self.tell(ChannelEvent::Opened { socket: id, service, generation });
        Socket { id, sockets: self.clone(), mailbox }
    }

    pub fn tell(&self, event: ChannelEvent) {
        self.0.inputs.post(Event::Channel(event));
    }

    /// Within a turn of the core, so it only adds to `wakers`.
    pub fn carry_out(&self, effect: ChannelEffect, wakers: &mut Vec<Waker>) {
        match effect {
            ChannelEffect::Subscribed(id) => {
                wakers.extend(self.mailbox(id).and_then(|it| it.subscribed()))
            }
            ChannelEffect::Close(id, closure) => {
                wakers.extend(self.mailbox(id).and_then(|it| it.shut(closure)))
            }
            ChannelEffect::Deliver(delivery) => fan_out::enqueue(self, delivery, wakers),
        }
    }

    fn thread_of(&self, id: SocketId) -> &Thread {
        &self.0.threads[(id.0 >> THREAD_SHIFT) as usize]
    }

    fn mailbox(&self, id: SocketId) -> Option<Arc<Mailbox>> {
        lock(&self.thread_of(id).mailboxes).get(&id).cloned()
    }
}

impl Socket {
    pub fn runtime(&self) -> &Handle {
        &self.sockets.thread_of(self.id).runtime
    }

    /// Ends once the promise covers its channels, or it is closed. That takes for ever while their shard is down.
    pub async fn subscribe(&self, changes: Vec<(Channel, bool)>) {
        self.mailbox.await_subscription();
        self.sockets.tell(ChannelEvent::Subscribe { socket: self.id, changes });
        std::future::poll_fn(|context| self.mailbox.poll_subscribed(context)).await
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        lock(&self.sockets.thread_of(self.id).mailboxes).remove(&self.id);
        self.sockets.tell(ChannelEvent::Closed(self.id));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
