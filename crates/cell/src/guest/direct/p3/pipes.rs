//! The component model's streams, futures and subtasks, and the sets in which a guest waits for them.
//!
//! A pipe holds no data. An end that reads or writes names a buffer in the guest's memory, and waits
//! until the other end meets it. The host never waits: it looks whether the guest's end does.

use std::collections::VecDeque;

use slab::Slab;
use wasmtime::error::Context;
use wasmtime::{Result, ensure};

use crate::guest::direct::abi::{self, Shape, Value};
use crate::guest::direct::body;
use crate::guest::direct::table::TAG_BITS;
use crate::guest::direct::types::ErrorCode;

const BLOCKED: u32 = u32::MAX;
const COMPLETED: u32 = 0;
const DROPPED: u32 = 1;
const CANCELLED: u32 = 2;
/// The states of a subtask.
const STARTED: u32 = 1;
const RETURNED: u32 = 2;
const CALLED_OFF: u32 = 4;
/// An outcome has these low bits for the above, and the rest for its count of values.
const COUNT_SHIFT: u32 = 4;

/// The tag of a handle is this, or a [`Side`].
const SET: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Reader = 1,
    Writer = 2,
}

/// The type of a stream or a future, as in [`super::names`].
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Bytes,
    Signals,
    Trailers,
    Verdict,
    Closure,
    /// Like a future with no value, which the guest is reading from the start.
    Subtask,
}

impl Kind {
    fn is_future(self) -> bool {
        !matches!(self, Kind::Bytes | Kind::Signals)
    }

    fn value(self) -> Shape {
        match self {
            Kind::Bytes => u8::SHAPE,
            Kind::Signals | Kind::Subtask => <()>::SHAPE,
            Kind::Trailers => <Result<Option<u32>, ErrorCode>>::SHAPE,
            Kind::Verdict => body::End::SHAPE,
            Kind::Closure => <Result<(), u8>>::SHAPE,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Buffer {
    pub address: usize,
    pub count: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Holder {
    #[default]
    Guest,
    Host,
    /// The writer of a future whose value is its pipe's, or else all zeros: an empty `ok`.
    Fulfilled,
    Nobody,
}

#[derive(Default)]
struct End {
    holder: Holder,
    waiting: Option<Buffer>,
    /// How its read or write ended, until the guest is told.
    outcome: Option<u32>,
    is_done: bool,
    set: Option<u32>,
}

struct Pipe {
    kind: Kind,
    ends: [End; 2],
    value: Option<Box<body::Ending>>,
}

/// An end that the host holds. Its pipe lasts until it is given up.
pub(super) struct HostEnd(u32);

#[derive(Default)]
pub(super) struct Pipes {
    pipes: Slab<Pipe>,
    sets: Slab<()>,
    /// The ends that have an outcome, oldest first.
    ready: VecDeque<u32>,
    /// Values that are still to be written at these addresses, which may take an allocation.
    unwritten: Vec<(usize, body::Ending)>,
}

fn place(handle: u32) -> usize {
    (handle >> TAG_BITS) as usize
}

fn tag(handle: u32) -> u32 {
    handle % (1 << TAG_BITS)
}

fn other(end: u32) -> u32 {
    end ^ (Side::Reader as u32 | Side::Writer as u32)
}

/// What a guest may do.
impl Pipes {
    /// The reader and the writer.
    pub fn create(&mut self, kind: Kind) -> (u32, u32) {
        let place = self.pipes.insert(Pipe { kind, ends: Default::default(), value: None }) as u32;
        let reader = place << TAG_BITS | Side::Reader as u32;
        (reader, other(reader))
    }

    /// Follow it with [`Pipes::outcome`], once the host has had its look.
    pub fn begin(
        &mut self,
        (kind, side, end): (Kind, Side, u32),
        (address, count): (u32, u32),
        memory: &mut [u8],
    ) -> Result<()> {
        ensure!(!self.idle(kind, side, end)?.is_done, "the stream or future has ended");
        ensure!(count <= u32::MAX >> COUNT_SHIFT, "a buffer is too long");
        let ours = Buffer { address: address as usize, count: count as usize };
        if ours.count * kind.value().bytes > 0 {
            abi::span(memory.len(), address, ours.count, kind.value())?;
        }
        self.end(end).waiting = Some(ours);
        let End { holder, waiting, .. } = *self.end(other(end));
        match (holder, waiting) {
            (Holder::Nobody, _) => self.finish(end, DROPPED, 0),
            (Holder::Fulfilled, _) => self.read_value(end, memory),
            (_, None) => {}
            (_, Some(theirs)) => {
                ensure!(!kind.is_future(), "a guest cannot pass itself a future's value");
                let (reader, writer) = match side {
                    Side::Reader => ((end, ours), (other(end), theirs)),
                    Side::Writer => ((other(end), theirs), (end, ours)),
                };
                self.meet(reader, writer, kind, memory);
            }
        }
        Ok(())
    }

    /// An empty buffer only asks whether the other end is ready, and leaves that one waiting.
    fn meet(
        &mut self,
        (reader, to): (u32, Buffer),
        (writer, from): (u32, Buffer),
        kind: Kind,
        memory: &mut [u8],
    ) {
        let count = to.count.min(from.count);
        let bytes = count * kind.value().bytes;
        if bytes > 0 {
            memory.copy_within(from.address..from.address + bytes, to.address);
        }
        if from.count > 0 {
            self.finish(reader, COMPLETED, count);
        }
        if from.count == 0 || to.count > 0 {
            self.finish(writer, COMPLETED, count);
        }
    }

    pub fn outcome(&mut self, end: u32) -> u32 {
        self.ready.retain(|it| *it != end);
        self.end(end).outcome.take().unwrap_or(BLOCKED)
    }

    pub fn cancel(&mut self, kind: Kind, side: Side, end: u32) -> Result<u32> {
        if self.checked(kind, side, end)?.waiting.take().is_some() {
            return Ok(if kind == Kind::Subtask { CALLED_OFF } else { CANCELLED });
        }
        Some(self.outcome(end)).filter(|it| *it != BLOCKED).context("there is nothing to cancel")
    }

    pub fn drop_end(&mut self, kind: Kind, side: Side, end: u32) -> Result<()> {
        let owes = !self.idle(kind, side, end)?.is_done && kind.is_future() && side == Side::Writer;
        let is_awaited = self.end(other(end)).holder != Holder::Nobody;
        ensure!(!(owes && is_awaited), "a future's writer was dropped before it wrote");
        self.release(HostEnd(end));
        Ok(())
    }

    pub fn create_set(&mut self) -> u32 {
        (self.sets.insert(()) as u32) << TAG_BITS | SET
    }

    /// The set 0 is none.
    pub fn join(&mut self, end: u32, set: u32) -> Result<()> {
        let set = (set != 0).then(|| self.check_set(set)).transpose()?;
        self.held(end)?.1.set = set;
        Ok(())
    }

    /// An event's code, its end and its outcome.
    pub fn next_event(&mut self, set: u32) -> Result<Option<[u32; 3]>> {
        const SUBTASK: u32 = 1;
        const STREAM_READ: u32 = 2;
        const FUTURE_READ: u32 = 4;
        let set = Some(self.check_set(set)?);
        let is_in_set =
            |end: &&u32| self.pipes[place(**end)].ends[tag(**end) as usize - 1].set == set;
        let Some(&end) = self.ready.iter().find(is_in_set) else { return Ok(None) };
        let read = match self.pipes[place(end)].kind {
            Kind::Subtask => SUBTASK,
            kind if kind.is_future() => FUTURE_READ,
            _ => STREAM_READ,
        };
        Ok(Some([read + tag(end) - Side::Reader as u32, end, self.outcome(end)]))
    }

    pub fn drop_set(&mut self, set: u32) -> Result<()> {
        self.check_set(set)?;
        let mut ends = self.pipes.iter().flat_map(|(_, pipe)| &pipe.ends);
        ensure!(ends.all(|end| end.set != Some(set)), "a set was dropped before it was empty");
        self.sets.remove(place(set));
        Ok(())
    }

    fn check_set(&self, set: u32) -> Result<u32> {
        ensure!(tag(set) == SET && self.sets.contains(place(set)), "{set} is no set");
        Ok(set)
    }

    fn held(&mut self, handle: u32) -> Result<(Kind, &mut End)> {
        let held = self.pipes.get_mut(place(handle)).and_then(|pipe| {
            let end = pipe.ends.get_mut((tag(handle) as usize).checked_sub(1)?)?;
            (end.holder == Holder::Guest).then_some((pipe.kind, end))
        });
        held.with_context(|| format!("{handle} is no stream or future of the guest's"))
    }

    fn checked(&mut self, kind: Kind, side: Side, handle: u32) -> Result<&mut End> {
        let (actual, end) = self.held(handle)?;
        ensure!(actual == kind && tag(handle) == side as u32, "{handle} has another type");
        Ok(end)
    }

    fn idle(&mut self, kind: Kind, side: Side, handle: u32) -> Result<&mut End> {
        let end = self.checked(kind, side, handle)?;
        ensure!(end.waiting.is_none() && end.outcome.is_none(), "{handle} is busy");
        Ok(end)
    }

    /// For a handle that has been checked, or the other end of one.
    fn end(&mut self, end: u32) -> &mut End {
        &mut self.pipes[place(end)].ends[tag(end) as usize - 1]
    }

    fn finish(&mut self, handle: u32, how: u32, count: usize) {
        let is_future = self.pipes[place(handle)].kind.is_future();
        let (end, count) = (self.end(handle), if is_future { 0 } else { count as u32 });
        (end.waiting, end.outcome) = (None, Some(count << COUNT_SHIFT | how));
        end.is_done = is_future || how == DROPPED;
        self.ready.push_back(handle);
    }

    fn read_value(&mut self, reader: u32, memory: &mut [u8]) {
        if let Some(Buffer { address, .. }) = self.end(reader).waiting {
            let pipe = &mut self.pipes[place(reader)];
            match pipe.value.take() {
                Some(value) => self.unwritten.push((address, *value)),
                None => memory[address..][..pipe.kind.value().bytes].fill(0),
            }
            self.finish(reader, COMPLETED, 1);
        }
    }
}

/// What the host may do.
impl Pipes {
    /// The guest's reader, and its writer.
    pub fn create_for_guest(&mut self, kind: Kind) -> (u32, HostEnd) {
        let (reader, writer) = self.create(kind);
        self.end(writer).holder = Holder::Host;
        (reader, HostEnd(writer))
    }

    pub fn take_reader(&mut self, kind: Kind, reader: u32) -> Result<HostEnd> {
        let end = self.idle(kind, Side::Reader, reader)?;
        ensure!(!end.is_done, "the stream or future has ended");
        (end.holder, end.set) = (Holder::Host, None);
        Ok(HostEnd(reader))
    }

    pub fn give_reader(&mut self, HostEnd(reader): HostEnd) -> u32 {
        self.end(reader).holder = Holder::Guest;
        reader
    }

    /// With the status for the guest. It has a buffer opposite for as long as it is wanted.
    pub fn create_subtask(&mut self) -> (u32, HostEnd) {
        let (subtask, ours) = self.create_for_guest(Kind::Subtask);
        self.end(subtask).waiting = Some(Buffer { address: 0, count: 0 });
        (subtask << COUNT_SHIFT | STARTED, ours)
    }

    pub fn end_subtask(&mut self, ours: HostEnd) {
        if self.buffer_opposite(&ours).is_some() {
            self.finish(other(ours.0), RETURNED, 0);
        }
        self.release(ours);
    }

    /// The value of a future that the host has fulfilled.
    pub fn take_value(&mut self, reader: &HostEnd) -> body::Ending {
        self.pipes[place(reader.0)].value.take().map_or(Ok(Default::default()), |value| *value)
    }

    pub fn take_unwritten(&mut self) -> Vec<(usize, body::Ending)> {
        std::mem::take(&mut self.unwritten)
    }

    /// It lies within the memory, unless it is empty.
    pub fn buffer_opposite(&mut self, end: &HostEnd) -> Option<Buffer> {
        self.end(other(end.0)).waiting
    }

    /// The host has read or written this many values of the buffer.
    pub fn complete(&mut self, end: &HostEnd, count: usize) {
        self.finish(other(end.0), COMPLETED, count);
    }

    /// Whether the other end is dropped, or is a future's that has its value.
    pub fn is_alone(&mut self, end: &HostEnd) -> bool {
        matches!(self.end(other(end.0)).holder, Holder::Nobody | Holder::Fulfilled)
    }

    pub fn release(&mut self, end: HostEnd) {
        if self.leave(&end, Holder::Nobody) && self.buffer_opposite(&end).is_some() {
            self.finish(other(end.0), DROPPED, 0);
        }
    }

    /// Only a verdict may be an error.
    pub fn fulfil(&mut self, writer: HostEnd, verdict: body::End, memory: &mut [u8]) {
        self.fulfil_with(writer, verdict.map(|()| Default::default()), memory);
    }

    /// For trailers.
    pub fn fulfil_with(&mut self, writer: HostEnd, value: body::Ending, memory: &mut [u8]) {
        let is_empty = value.as_ref().is_ok_and(|it| it.is_empty());
        self.pipes[place(writer.0)].value = (!is_empty).then(|| value.into());
        if self.leave(&writer, Holder::Fulfilled) {
            self.read_value(other(writer.0), memory);
        }
    }

    /// Says whether the pipe lasts.
    fn leave(&mut self, end: &HostEnd, holder: Holder) -> bool {
        *self.end(end.0) = End { holder, ..End::default() };
        let is_last = self.is_alone(end);
        if is_last {
            self.pipes.remove(place(end.0));
        }
        !is_last
    }
}

impl HostEnd {
    pub fn is_opposite(&self, end: &HostEnd) -> bool {
        self.0 == other(end.0)
    }
}

impl Buffer {
    /// The first bytes of a stream's buffer.
    pub fn bytes(self, count_max: usize) -> std::ops::Range<usize> {
        match self.count.min(count_max) {
            0 => 0..0,
            count => self.address..self.address + count,
        }
    }
}

#[cfg(test)]
mod tests;
