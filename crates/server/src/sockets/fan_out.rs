//! Hands one thread's sockets their deliveries.
//!
//! Tenants take turns of a few sockets each, and the thread's other tasks run between two turns. So a large channel
//! holds up neither calls nor another tenant's channels.
//!
//! A write costs a hundred times what it does to put a message into a mailbox. So messages are put there at once, and
//! only the sockets' tasks wait to be woken. A thread that falls behind thus writes several messages at a time.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use bytes::Bytes;
use foldhash::HashMap;
use torpor_core::channels::{ChannelEvent, Delivery, DeliveryId, SocketId};
use torpor_fair::{Limit, Permit};
use torpor_grip::connection::Kind;
use torpor_grip::{frames, publish};
use torpor_model::Name;
use torpor_model::channel::{Action, Closure, Item};

use super::{HeldSockets, THREAD_SHIFT, lock};
use crate::budget::tie;

/// About half a millisecond of writes.
const TURN_SOCKETS: usize = 128;
/// So many mailboxes count as one write.
const MAILBOXES_PER_WRITE: usize = 16;
const BATCH_BYTES: usize = 32 << 10;
/// Of one tenant. With more, its deliveries wait, and so do their publishers.
const UNWOKEN_MAX: usize = 16 << 10;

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

/// What the task has begun for a tenant.
struct Line {
    tenant: Name,
    batch: Option<Batch>,
    /// Each with the writes that it counts as.
    unwoken: VecDeque<(Waker, usize)>,
    /// So many of them must be woken before the next batch, or a mailbox could fill though its client reads.
    overdue: usize,
}

/// Parts for the same sockets.
struct Batch {
    parts: Vec<Part>,
    left: Range<usize>,
    has_found_backlog: bool,
    /// For each kind of socket, once one needs it.
    encoded: [Option<(Bytes, Option<Closure>)>; 2],
}

pub(super) fn enqueue(all: &HeldSockets, delivery: Delivery, wakers: &mut Vec<Waker>) {
    let Delivery { id, tenant, items } = delivery;
    // The items for one channel share their list.
    let mut lists = Vec::from_iter(items.iter().map(|(_, sockets)| sockets));
    lists.sort_unstable_by_key(|it| Arc::as_ptr(it));
    lists.dedup_by_key(|it| Arc::as_ptr(it));
    let sizes = items.iter().map(|(item, _)| item.memory_bytes());
    let bytes = sizes.chain(lists.iter().map(|it| size_of_val(&it[..]))).sum();
    let Some(_permit) = all.0.budget.try_acquire(Some(tenant.clone()), bytes) else {
        let mailboxes = lists.iter().flat_map(|it| it.iter()).filter_map(|id| all.mailbox(*id));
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
    let lines = &all.0.threads[thread].lines;
    let (mut turns, mut writes) = (VecDeque::new(), 0);
    loop {
        let mut line = poll_fn(|context| {
            let Lines { parts, new, waker } = &mut *lock(lines);
            let begin = |tenant| Line { tenant, batch: None, unwoken: VecDeque::new(), overdue: 0 };
            turns.extend(new.drain(..).map(begin));
            while let Some(line) = turns.pop_front() {
                if line.batch.is_some() || line.unwoken.len() + parts[&line.tenant].len() > 0 {
                    return Poll::Ready(line);
                }
                parts.remove(&line.tenant);
            }
            *waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
        writes += line.hand_out(&all, lines) + line.wake_some();
        turns.push_back(line);
        if writes >= TURN_SOCKETS {
            writes = 0;
            tokio::task::yield_now().await;
        }
    }
}

impl Line {
    /// Both return the writes that they count as.
    fn hand_out(&mut self, all: &HeldSockets, lines: &Mutex<Lines>) -> usize {
        let mut writes = 0;
        while writes < TURN_SOCKETS && self.overdue == 0 && self.unwoken.len() < UNWOKEN_MAX {
            let next = self.batch.take().or_else(|| lock(lines).next_batch(&self.tenant));
            let Some(mut batch) = next else { break };
            writes += batch.serve(all, &self.tenant, &mut self.unwoken);
            if !batch.left.is_empty() {
                self.batch = Some(batch);
                continue;
            }
            let jobs = batch.parts.iter().map(|part| &part.job);
            let done = jobs.filter(|job| job.parts_left.fetch_sub(1, Relaxed) == 1);
            done.for_each(|job| all.tell(ChannelEvent::Delivered(job.id)));
            self.overdue = if batch.has_found_backlog { self.unwoken.len() } else { 0 };
        }
        writes
    }

    fn wake_some(&mut self) -> usize {
        let mut writes = 0;
        while let Some((waker, cost)) = self.unwoken.pop_front_if(|_| writes < TURN_SOCKETS) {
            waker.wake();
            (writes, self.overdue) = (writes + cost, self.overdue.saturating_sub(1));
        }
        writes
    }
}

impl Lines {
    fn next_batch(&mut self, tenant: &Name) -> Option<Batch> {
        let line = self.parts.get_mut(tenant)?;
        let first = line.pop_front()?;
        let (left, mut bytes, mut parts) = (first.sockets.clone(), first.bytes(), vec![first]);
        while let Some(next) = line
            .pop_front_if(|it| bytes < BATCH_BYTES && Arc::ptr_eq(&it.item().1, &parts[0].item().1))
        {
            bytes += next.bytes();
            parts.push(next);
        }
        Some(Batch { parts, left, has_found_backlog: false, encoded: [None, None] })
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
    /// Returns the writes that this counts as. Large batches count more, so that their sockets write before the next.
    fn serve(
        &mut self,
        all: &HeldSockets,
        tenant: &Name,
        unwoken: &mut VecDeque<(Waker, usize)>,
    ) -> usize {
        let Batch { parts, left, has_found_backlog, encoded } = self;
        let end = left.end.min(left.start + TURN_SOCKETS * MAILBOXES_PER_WRITE);
        let ids = &parts[0].item().1[left.start..end];
        let weight = 1 + parts.iter().map(Part::bytes).sum::<usize>() * TURN_SOCKETS / BATCH_BYTES;
        left.start += ids.len();
        // A slow client's copy must not take the room of deliveries to others.
        let keep = |pieces: &[&[u8]]| {
            let mut permit = all.0.budget.open(Some(tenant.clone()));
            let has_room = permit.try_grow_to(pieces.iter().map(|it| it.len()).sum(), Limit::Spare);
            has_room.then(|| tie(pieces.concat(), permit))
        };
        let mailboxes = lock(&all.thread_of(ids[0]).mailboxes);
        for mailbox in ids.iter().filter_map(|id| mailboxes.get(id)) {
            let (bytes, closure) = encoded[mailbox.kind as usize].get_or_insert_with(|| {
                let (bytes, closure) = encode(parts, mailbox.kind);
                match all.0.budget.try_acquire(Some(tenant.clone()), bytes.capacity()) {
                    Some(permit) => (tie(bytes, permit), closure),
                    None => (Bytes::new(), Some(Closure::OVERLOADED)),
                }
            });
            let (waker, has_backlog) = mailbox.deliver(bytes, keep);
            let closed = closure.as_ref().and_then(|it| mailbox.shut(it.clone()));
            unwoken.extend(waker.or(closed).map(|it| (it, weight.div_ceil(16))));
            *has_found_backlog |= has_backlog;
        }
        weight.max(ids.len() / MAILBOXES_PER_WRITE)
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
            (Kind::Stream, Some(Action::Event(text))) => publish::encode_event(text, &mut bytes),
            (Kind::Stream, Some(Action::Ping(_) | Action::Pong(_))) | (_, None) => {}
        }
    }
    (bytes, None)
}
