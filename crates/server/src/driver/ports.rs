//! The ends of [streams](torpor_model::stream) that this process keeps, for clients and for servers.
//!
//! A turn of the core puts frames into an end at once, so they keep their order whichever threads take
//! the turns. Frames for the core are posted, and their credit bounds them.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use foldhash::HashMap;
use hyper::body::Body;
use torpor_cell::now;
use torpor_core::event::{Event, Port};
use torpor_fair::Budget;
use torpor_http::headers;
use torpor_model::call::Headers;
use torpor_model::stream::{Duplex, FREE_BYTES, Frame, PIECE_BYTES_MAX, Reader, Writer};
use torpor_model::{Code, Name, Problem};

use super::{Input, Inputs};
use crate::budget::tie;

/// Bounded by the core's tables of calls and host calls.
#[derive(Clone, Default)]
pub(super) struct Ports(Arc<Mutex<HashMap<Port, Arc<End>>>>);

pub(crate) struct End {
    port: Port,
    inputs: Inputs,
    state: Mutex<State>,
    /// Held by the one piece that may be on its way without room in a budget.
    free_piece: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct State {
    duplex: Duplex,
    /// In the order of [`Waiter`].
    wakers: [Option<Waker>; 4],
    is_closed: bool,
}

#[derive(Clone, Copy)]
enum Waiter {
    Reader,
    Writer,
    Outcome,
    Fence,
}

/// Dropping it closes the end.
pub(crate) struct OpenEnd(pub Arc<End>);

impl Ports {
    /// Adds those whom the frame concerns to `wakers`.
    pub fn deliver(&self, port: Port, frame: Frame, wakers: &mut Vec<Waker>) {
        let Some(end) = lock(&self.0).get(&port).cloned() else { return };
        let concerned = match frame {
            Frame::Credit(_) => &[Waiter::Writer][..],
            Frame::Success(_) | Frame::Reset(_) => {
                &[Waiter::Reader, Waiter::Outcome, Waiter::Fence]
            }
            Frame::Fence(_) => &[Waiter::Reader, Waiter::Fence],
            _ => &[Waiter::Reader],
        };
        let state = &mut *lock(&end.state);
        state.duplex.receive(frame);
        wakers.extend(concerned.iter().filter_map(|it| state.wakers[*it as usize].take()));
    }
}

impl Inputs {
    pub fn open_end(&self, port: Port) -> OpenEnd {
        let (state, free_piece) = Default::default();
        let end = Arc::new(End { port, inputs: self.clone(), state, free_piece });
        lock(&self.ports.0).insert(port, end.clone());
        OpenEnd(end)
    }

    /// Unlike [`Inputs::complete`], it keeps the event's place among frames.
    pub fn post(&self, event: Event) {
        self.executor.post([posted(event)].into_iter());
        self.executor.work();
    }
}

fn posted(event: Event) -> Input {
    Input::Event { event: event.into(), _claim: None }
}

impl Drop for OpenEnd {
    fn drop(&mut self) {
        let OpenEnd(end) = self;
        lock(&end.inputs.ports.0).remove(&end.port);
        let state = &mut *lock(&end.state);
        state.is_closed = true;
        state.wakers.iter_mut().filter_map(Option::take).for_each(Waker::wake);
    }
}

impl End {
    pub fn reader<T>(&self, work: impl FnOnce(&mut Reader) -> T) -> T {
        self.with(|it| work(&mut it.duplex.reader))
    }

    /// None once the end is closed.
    pub fn poll_reader<T>(
        &self,
        context: &Context,
        work: impl FnOnce(&mut Reader) -> Poll<T>,
    ) -> Poll<Option<T>> {
        self.poll(Waiter::Reader, context, |it| work(&mut it.reader))
    }

    /// Whether what the reader has given out may be passed on just now. If not, it never may.
    pub fn poll_fence(&self, context: &Context) -> Poll<bool> {
        let checked = self.poll(Waiter::Fence, context, |it| it.reader.check_fence(now()));
        checked.map(|it| it == Some(Ok(())))
    }

    /// Of a call's response: whether it has succeeded.
    pub async fn outcome(&self) -> Option<bool> {
        self.until(Waiter::Outcome, |it| it.reader.outcome().map(|it| it.is_ok())).await
    }

    /// Waits until the writer is in that state. None if the end is closed first.
    pub async fn writer_is(&self, state: impl Fn(&Writer) -> bool) -> Option<()> {
        self.until(Waiter::Writer, |it| state(&it.writer).then_some(())).await
    }

    /// Returns once all of `bytes` have had credit, or the end is closed. Until then they count as their connection's.
    pub async fn write(&self, mut bytes: Bytes, tenant: &Name, budget: &Budget) {
        while !bytes.is_empty() {
            let Some(credit) = self.credit().await else {
                // Only the first end counts, so the body cannot look complete.
                return self.finish(Err(Code::LeaseLost.because("the body's stream was closed")));
            };
            self.write_piece((&mut bytes, credit), tenant, budget).await;
        }
    }

    /// Takes the first of `bytes`, within `credit`. They take their tenant's memory until they have left this process.
    /// If there is none, they leave in small pieces, one at a time. So no stream waits for another.
    pub async fn write_piece(
        &self,
        (bytes, credit): (&mut Bytes, usize),
        tenant: &Name,
        budget: &Budget,
    ) {
        let (wanted, mut permit) = (credit.min(bytes.len()), budget.open(Some(tenant.clone())));
        let least = wanted.min(FREE_BYTES);
        let piece = match permit.grow_up_to(wanted) {
            granted if granted >= least => tie(bytes.split_to(granted), permit),
            _ => {
                let turn = self.free_piece.clone().lock_owned().await;
                tie(bytes.split_to(least), turn)
            }
        };
        self.with(|it| it.duplex.writer.push(piece));
    }

    /// Waits until some bytes would leave at once, and says how many. None if the end is closed first.
    pub async fn credit(&self) -> Option<usize> {
        self.until(Waiter::Writer, |it| Some(it.writer.room()).filter(|it| *it > 0)).await
    }

    /// Gives no credit, but has the core send a reset if the call failed before this end was open.
    pub fn greet(&self) {
        self.post(Frame::Credit(0));
    }

    pub fn tell_of_half_close(&self) {
        self.post(Frame::HalfClosed);
    }

    fn post(&self, frame: Frame) {
        self.inputs.executor.post([Input::Frame(self.port, frame)].into_iter());
        self.inputs.executor.work();
    }

    pub fn finish(&self, end: Result<Headers, Problem>) {
        self.with(|it| it.duplex.writer.end(end));
    }

    async fn until<T>(&self, waiter: Waiter, find: impl Fn(&Duplex) -> Option<T>) -> Option<T> {
        poll_fn(|context| {
            self.poll(waiter, context, |it| find(it).map_or(Poll::Pending, Poll::Ready))
        })
        .await
    }

    fn poll<T>(
        &self,
        waiter: Waiter,
        context: &Context,
        work: impl FnOnce(&mut Duplex) -> Poll<T>,
    ) -> Poll<Option<T>> {
        self.with(|it| {
            let progress =
                if it.is_closed { Poll::Ready(None) } else { work(&mut it.duplex).map(Some) };
            it.wakers[waiter as usize] = progress.is_pending().then(|| context.waker().clone());
            progress
        })
    }

    /// Gives the core the frames that `work` leads to.
    fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let mut state = lock(&self.state);
        // What new credit lets leave does so first and under this lock, as `work` may wait for just that.
        let credited = Vec::from_iter(std::iter::from_fn(|| state.duplex.transmit()));
        let result = work(&mut state);
        let frames = credited.into_iter().chain(std::iter::from_fn(|| state.duplex.transmit()));
        let mut inputs = frames.map(|frame| Input::Frame(self.port, frame)).peekable();
        if inputs.peek().is_some() {
            self.inputs.executor.post(inputs);
            drop(state);
            self.inputs.executor.work();
        }
        result
    }
}

/// What has come of a body, and its trailers or its error if that was all.
pub(crate) type Gathered<E> = (Bytes, Option<Result<Headers, E>>);

/// Joins what hyper has at hand, as each frame costs a turn, and a small one keeps a large buffer alive.
pub(crate) fn poll_gather<B: Body<Data = Bytes> + Unpin>(
    body: &mut B,
    context: &mut Context,
) -> Poll<Gathered<B::Error>> {
    let mut bytes = Vec::new();
    let end = loop {
        let frame = match Pin::new(&mut *body).poll_frame(context) {
            Poll::Pending if bytes.is_empty() => return Poll::Pending,
            Poll::Pending => break None,
            Poll::Ready(None) => break Some(Ok(Headers::default())),
            Poll::Ready(Some(Err(error))) => break Some(Err(error)),
            Poll::Ready(Some(Ok(frame))) => frame,
        };
        match frame.into_data() {
            Ok(data) if bytes.is_empty() && data.len() >= PIECE_BYTES_MAX / 4 => {
                return Poll::Ready((data, None));
            }
            Ok(data) => bytes.extend_from_slice(&data),
            Err(last) => {
                break Some(Ok(last.trailers_ref().map(headers::flatten).unwrap_or_default()));
            }
        }
        if bytes.len() >= PIECE_BYTES_MAX {
            break None;
        }
    };
    Poll::Ready((bytes.into(), end))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
