//! Carries out the core's orders to [serve files](torpor_files::serve), each as a task on a call thread.
//!
//! A call's first few blocks are read there, if the page cache has them. All other reads take turns by
//! tenant on threads of their own, so neither a slow disk nor a download holds up a call thread.

use std::future::poll_fn;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use rustix::time::{ClockId, clock_gettime};
use torpor_cell::{HostEvent, Hosts, now};
use torpor_core::event::Event;
use torpor_fair::Budget;
use torpor_files::Read;
use torpor_model::activation::{ActivationId, Ending, Finished, HostId, Responded};
use torpor_model::call::Response;
use torpor_model::files::FileOrder;
use torpor_model::limits::TIMEOUT_MAX;
use torpor_model::stream::{Duplex, Frame, Writer};
use torpor_model::{Digest, Instant};
use torpor_packs::{Damaged, HEADER_BYTES, ReadError, Reader, Wait};

use super::{Input, Inputs};
use crate::pool::Pool;
use crate::workers::{self, Workers};

const READ_THREADS: usize = 8;
/// For one call. It takes about as long as the rest of that call's work on its thread.
const DIRECT_BYTES_MAX: usize = 96 << 10;

#[derive(Clone)]
pub(crate) struct FileHost(Arc<Shared>);

struct Shared {
    /// The core bounds their number.
    calls: Mutex<HashMap<ActivationId, Arc<Mutex<Mailbox>>>>,
    reader: Reader,
    threads: Pool,
    turns: Budget,
    inputs: Inputs,
    workers: Workers,
}

/// What the core has said to a call.
#[derive(Default)]
struct Mailbox {
    duplex: Duplex,
    repaired: Option<bool>,
    is_cancelled: bool,
    waker: Option<Waker>,
}

struct Call<'a> {
    shared: &'a Shared,
    order: &'a FileOrder,
    mailbox: &'a Mutex<Mailbox>,
    /// What it may still read on its own thread.
    direct_bytes: usize,
    since: Instant,
    waited: Duration,
    /// Spent on other threads' reads before its head.
    wake: Option<Duration>,
    has_head: bool,
    cpu: Duration,
    memory_bytes: usize,
}

impl FileHost {
    pub fn start(reader: Reader, inputs: Inputs, workers: Workers) -> io::Result<FileHost> {
        let threads = Pool::start_below("file-reads", READ_THREADS, Hosts::NICENESS)?;
        let (calls, turns) = (Mutex::default(), Budget::unshared(READ_THREADS));
        Ok(FileHost(Arc::new(Shared { calls, reader, threads, turns, inputs, workers })))
    }

    pub fn serve(&self, order: Box<FileOrder>) {
        let (shared, mailbox, ordered) = (self.0.clone(), Arc::default(), now());
        lock(&shared.calls).insert(order.id, Arc::clone(&mailbox));
        let thread = workers::index().unwrap_or(order.id.0 as usize);
        self.0.workers.runtime(thread).spawn(async move {
            let finished = Call::run(&shared, &order, &mailbox, ordered).await;
            lock(&shared.calls).remove(&order.id);
            shared.report([HostEvent::Finished(HostId::FILES, finished)]);
        });
    }

    /// This and the next two return whom to wake.
    pub fn cancel(&self, id: ActivationId) -> Option<Waker> {
        self.tell(id, |mailbox| mailbox.is_cancelled = true)
    }

    pub fn pass_frame(&self, id: ActivationId, frame: Frame) -> Option<Waker> {
        self.tell(id, |mailbox| mailbox.duplex.receive(frame))
    }

    pub fn repaired(&self, id: ActivationId, whole: bool) -> Option<Waker> {
        self.tell(id, |mailbox| mailbox.repaired = Some(whole))
    }

    fn tell(&self, id: ActivationId, news: impl FnOnce(&mut Mailbox)) -> Option<Waker> {
        let mailbox = lock(&self.0.calls).get(&id)?.clone();
        let mailbox = &mut *lock(&mailbox);
        news(mailbox);
        mailbox.waker.take()
    }
}

impl Shared {
    fn report(&self, events: impl IntoIterator<Item = HostEvent>) {
        self.inputs.executor.post(events.into_iter().map(Input::Host));
        self.inputs.executor.work();
    }
}

impl Call<'_> {
    async fn run(
        shared: &Shared,
        order: &FileOrder,
        mailbox: &Mutex<Mailbox>,
        ordered: Instant,
    ) -> Finished {
        let (since, (wake, has_head, cpu)) = (now(), Default::default());
        let mut call = Call {
            shared,
            order,
            mailbox,
            direct_bytes: DIRECT_BYTES_MAX,
            since,
            waited: since - ordered,
            wake,
            has_head,
            cpu,
            memory_bytes: size_of::<(Call, FileOrder, Mailbox)>(),
        };
        let ending = tokio::select! {
            biased;
            () = until(mailbox, |it| it.is_cancelled.then_some(())) => Ending::Cancelled,
            ending = torpor_files::serve(order, &mut call) => ending,
        };
        let (Call { waited, wake, cpu, .. }, run) = (&call, call.run_time());
        let (waited, wake, cpu, memory_bytes) = (*waited, *wake, *cpu, call.memory_bytes as u64);
        Finished { id: order.id, ending, waited, wake, run, cpu, memory_bytes }
    }

    fn run_time(&self) -> Duration {
        now() - (self.since + self.wake.unwrap_or_default())
    }

    async fn read_in_turn(&mut self, read: Read) -> Option<Bytes> {
        let (began, tenant) = (now(), Some(self.order.service.tenant.clone()));
        let turn = self.shared.turns.acquire(tenant, 1, began).await;
        let reader = self.shared.reader.clone();
        let work = move || turn.spend(now, || read_blocks(&reader, &read, Wait::Yes, usize::MAX));
        let (bytes, cpu) = self.shared.threads.run(work).await;
        self.cpu += cpu;
        if !self.has_head {
            *self.wake.get_or_insert_default() += now() - began;
        }
        bytes.ok()
    }
}

impl torpor_files::Host for Call<'_> {
    async fn read(&mut self, read: Read) -> Option<Bytes> {
        let (direct, cpu) = match self.has_head {
            false => read_blocks(&self.shared.reader, &read, Wait::No, self.direct_bytes),
            true => (Err(ReadError::WouldBlock), Duration::ZERO),
        };
        self.cpu += cpu;
        let bytes = match direct {
            Err(ReadError::WouldBlock) => Box::pin(self.read_in_turn(read)).await?,
            direct => direct.ok()?,
        };
        self.direct_bytes = self.direct_bytes.saturating_sub(bytes.len());
        self.memory_bytes = self.memory_bytes.max(bytes.len());
        Some(bytes)
    }

    async fn repair(&mut self, name: Digest, by: Instant) -> bool {
        self.shared.inputs.post(Event::FilesLack(self.order.id, name));
        let repaired = until(self.mailbox, |it| it.repaired.take());
        Box::pin(tokio::time::timeout(TIMEOUT_MAX.0.min(by - now()), repaired)).await == Ok(true)
    }

    fn send_head(&mut self, response: Response) {
        self.has_head = true;
        let (id, waited, wake, run) = (self.order.id, self.waited, self.wake, self.run_time());
        let head = Responded { id, response, is_head: true, waited, wake, run };
        self.shared.report([HostEvent::Responded(HostId::FILES, head)]);
    }

    async fn writer<T>(&mut self, mut work: impl FnMut(&mut Writer) -> Option<T>) -> T {
        loop {
            let step = |Mailbox { duplex, .. }: &mut Mailbox| {
                let done = work(&mut duplex.writer);
                let frames = Vec::from_iter(std::iter::from_fn(|| duplex.transmit()));
                (done.is_some() || !frames.is_empty()).then_some((done, frames))
            };
            let (done, frames) = until(self.mailbox, step).await;
            let event = |frame| HostEvent::Frame(HostId::FILES, self.order.id.into(), frame);
            if !frames.is_empty() {
                self.shared.report(frames.into_iter().map(event));
            }
            if let Some(done) = done {
                return done;
            }
        }
    }
}

/// Also returns the CPU time that it took. More than `bytes_max` would block.
fn read_blocks(
    reader: &Reader,
    read: &Read,
    wait: Wait,
    bytes_max: usize,
) -> (Result<Bytes, ReadError>, Duration) {
    let before = clock_gettime(ClockId::ThreadCPUTime);
    let bytes = reader.find(read.name, wait).and_then(|found| {
        let extent = read.extent(found.bytes.saturating_sub(HEADER_BYTES));
        if extent.len() > bytes_max {
            return Err(ReadError::WouldBlock);
        }
        let (start, stored) = (extent.start, found.part(extent).read_bytes(wait)?);
        Ok(read.verify(start, &stored).ok_or(Damaged)?)
    });
    (bytes, (clock_gettime(ClockId::ThreadCPUTime) - before).try_into().unwrap_or_default())
}

fn until<T>(
    mailbox: &Mutex<Mailbox>,
    mut find: impl FnMut(&mut Mailbox) -> Option<T>,
) -> impl Future<Output = T> {
    poll_fn(move |context| {
        let mailbox = &mut *lock(mailbox);
        mailbox.waker.get_or_insert_with(|| context.waker().clone());
        find(mailbox).map_or(Poll::Pending, Poll::Ready)
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
