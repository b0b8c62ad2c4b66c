//! Hands one thread's sockets their deliveries.
//!
//! Tenants take turns of a few sockets each, and the thread's other tasks run between two turns. So a large channel
//! holds up neither calls nor another tenant's channels. The items that wait for the same sockets are encoded
//! together, once, so that a backlog costs each socket one write.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Poll, Waker};

use bytes::Bytes;
use foldhash::HashMap;
use torpor_core::channels::{ChannelEvent, Delivery, DeliveryId, SocketId};
use torpor_fair::Permit;
use torpor_grip::frames;
use torpor_model::Name;
use torpor_model::channel::{Action, Closure, Item};

use super::{HeldSockets, Kind, THREAD_SHIFT, lock};
use crate::budget::tie;

/// About half a millisecond of writes.
const TURN_SOCKETS: usize = 128;
const BATCH_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Lines {
    parts: HashMap<Name, VecDeque<Part>>,
    /// The tenants that have got a line since the task last looked.
    new: Vec<Name>,
    waker: Option<Waker>,
}

/// A delivery, which all threads share.
struct Job {
    id: DeliveryId,
    items: Vec<(Item, Arc<Vec<SocketId>>)>,
    parts_left: AtomicUsize,
    _permit: Permit,
}

/// One of its items, for this thread's sockets.
struct Part {
    job: Arc<Job>,
    item: usize,
    sockets: Range<usize>,
}

/// Parts for the same sockets.
struct Batch {
    parts: Vec<Part>,
    left: Range<usize>,
    /// For each kind of socket, once one needs it.
    encoded: [Option<(Bytes, Option<Closure>)>; 2],
}

pub(super) fn enqueue(all: &HeldSockets, delivery: Delivery, wakers: &mut Vec<Waker>) {
    let Delivery { id, tenant, items } = delivery;
    let bytes = items.iter().map(|(item, it)| item.memory_bytes() + size_of_val(&it[..])).sum();
    let Some(_permit) = all.0.budget.try_acquire(Some(tenant.clone()), bytes) else {
        let mailboxes = items.iter().flat_map(|it| it.1.iter()).filter_map(|id| all.mailbox(*id));
        return wakers.extend(mailboxes.filter_map(|it| it.shut(Closure::OVERLOADED)));
    };
    let mut parts = Vec::new();
    for (item, (_, sockets)) in items.iter().enumerate() {
        let mut start = 0;
        while let Some(first) = sockets.get(start) {
            let end = sockets.partition_point(|it| it.0 >> THREAD_SHIFT <= first.0 >> THREAD_SHIFT);
            parts.push((all.thread_of(*first), item, start..end));
            start = end;
        }
    }
    let job = Arc::new(Job { id, items, parts_left: parts.len().into(), _permit });
    for (thread, item, sockets) in parts {
        let Lines { parts, new, waker } = &mut *lock(&thread.lines);
        let line = parts.entry(tenant.clone()).or_insert_with(|| {
            new.push(tenant.clone());
            VecDeque::new()
        });
        line.push_back(Part { job: job.clone(), item, sockets });
        wakers.extend(waker.take());
    }
}

pub(super) async fn run(all: HeldSockets, thread: usize) {
    let thread = &all.0.threads[thread];
    let (mut turns, mut served) = (VecDeque::<(Name, Option<Batch>)>::new(), 0);
    loop {
        let (tenant, mut batch) = poll_fn(|context| {
            let lines = &mut *lock(&thread.lines);
            turns.extend(lines.new.drain(..).map(|tenant| (tenant, None)));
            while let Some((tenant, batch)) = turns.pop_front() {
                if let Some(batch) = batch.or_else(|| lines.next_batch(&tenant)) {
                    return Poll::Ready((tenant, batch));
                }
            }
            lines.waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
        served += batch.serve(&all, &tenant);
        let is_done = batch.left.is_empty();
        if is_done {
            let jobs = batch.parts.iter().map(|part| &part.job);
            let done = jobs.filter(|job| job.parts_left.fetch_sub(1, Relaxed) == 1);
            done.for_each(|job| all.tell(ChannelEvent::Delivered(job.id)));
        }
        turns.push_back((tenant, (!is_done).then_some(batch)));
        if served >= TURN_SOCKETS {
            served = 0;
            tokio::task::yield_now().await;
        }
    }
}

impl Lines {
    /// A tenant without any loses its line.
    fn next_batch(&mut self, tenant: &Name) -> Option<Batch> {
        let line = self.parts.get_mut(tenant)?;
        let Some(first) = line.pop_front() else {
            self.parts.remove(tenant);
            return None;
        };
        let (left, mut bytes, mut parts) = (first.sockets.clone(), first.bytes(), vec![first]);
        while let Some(next) = line
            .pop_front_if(|it| bytes < BATCH_BYTES && Arc::ptr_eq(&it.item().1, &parts[0].item().1))
        {
            bytes += next.bytes();
            parts.push(next);
        }
        Some(Batch { parts, left, encoded: [None, None] })
    }
}

impl Part {
    fn item(&self) -> &(Item, Arc<Vec<SocketId>>) {
        &self.job.items[self.item]
    }

    fn bytes(&self) -> usize {
        self.item().0.bytes().iter().sum::<usize>() + 1
    }
}

impl Batch {
    /// Returns what that counts toward a turn. Large batches count more, so that their sockets write before the next.
    fn serve(&mut self, all: &HeldSockets, tenant: &Name) -> usize {
        let Batch { parts, left, encoded } = self;
        let ids = &parts[0].item().1[left.start..left.end.min(left.start + TURN_SOCKETS)];
        let weight = 1 + parts.iter().map(Part::bytes).sum::<usize>() * TURN_SOCKETS / BATCH_BYTES;
        let ids = &ids[..ids.len().min((TURN_SOCKETS * 16).div_ceil(weight))];
        left.start += ids.len();
        let mailboxes = lock(&all.thread_of(ids[0]).mailboxes);
        for mailbox in ids.iter().filter_map(|id| mailboxes.get(id)) {
            let (bytes, closure) = encoded[mailbox.kind as usize].get_or_insert_with(|| {
                let (bytes, closure) = encode(parts, mailbox.kind);
                match all.0.budget.try_acquire(Some(tenant.clone()), bytes.capacity()) {
                    Some(permit) => (tie(bytes, permit), closure),
                    None => (Bytes::new(), Some(Closure::OVERLOADED)),
                }
            });
            mailbox.deliver(bytes).into_iter().for_each(Waker::wake);
            closure.iter().for_each(|it| mailbox.close(it.clone()));
        }
        ids.len().max(weight)
    }
}

/// Up to the first item that closes the socket.
fn encode(parts: &[Part], kind: Kind) -> (Vec<u8>, Option<Closure>) {
    let mut bytes = Vec::new();
    for Item { websocket, stream, .. } in parts.iter().map(|part| &part.item().0) {
        match (kind, if kind == Kind::WebSocket { websocket } else { stream }) {
            (_, Some(Action::Close(closure))) => return (bytes, Some(closure.clone())),
            (Kind::WebSocket, Some(action)) => frames::encode(action, &mut bytes),
            (Kind::Stream, Some(Action::Text(it) | Action::Binary(it))) => {
                bytes.extend_from_slice(it)
            }
            _ => {}
        }
    }
    (bytes, None)
}
