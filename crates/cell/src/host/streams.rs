//! The guests' ends of streams, as the host's loop finds them.
//!
//! The tables are the host's, so their growth is no guest's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use torpor_model::activation::ActivationId;
use torpor_model::stream::{Frame, GuestEnd};

use crate::guest::Stream;
use crate::heap;

#[derive(Default)]
pub(crate) struct StreamTable(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    /// Each removes itself when it is dropped.
    open: BTreeMap<GuestEnd, Weak<Stream>>,
    /// Those that may have frames to send.
    stirred: BTreeSet<GuestEnd>,
}

impl StreamTable {
    pub fn insert(&self, end: GuestEnd, stream: &Arc<Stream>) {
        self.with(|it| _ = it.open.insert(end, Arc::downgrade(stream)));
    }

    pub fn remove(&self, end: GuestEnd) {
        self.with(|it| _ = it.open.remove(&end));
    }

    pub fn of(&self, activation: ActivationId) -> Vec<Arc<Stream>> {
        let ends = activation.into()..=GuestEnd { activation, host_call: Some(u32::MAX) };
        let tables = self.0.lock().expect("a panic ends the host");
        tables.open.range(ends).filter_map(|(_, it)| it.upgrade()).collect()
    }

    /// Says whether that is news.
    pub(super) fn stir(&self, end: GuestEnd) -> bool {
        self.with(|it| it.stirred.insert(end))
    }

    pub(super) fn receive(&self, end: GuestEnd, frame: Frame) {
        if let Some(stream) = self.get(end) {
            stream.receive(frame);
        }
    }

    pub(super) fn transmit(&self) -> impl Iterator<Item = (GuestEnd, Frame)> {
        let stirred = self.with(|it| std::mem::take(&mut it.stirred));
        let frames_of = |end| self.get(end).map(|it| it.transmit()).unwrap_or_default();
        stirred.into_iter().flat_map(move |end| frames_of(end).into_iter().map(move |it| (end, it)))
    }

    fn get(&self, end: GuestEnd) -> Option<Arc<Stream>> {
        self.with(|it| it.open.get(&end)?.upgrade())
    }

    fn with<T>(&self, work: impl FnOnce(&mut Tables) -> T) -> T {
        heap::weigh(|| work(&mut self.0.lock().expect("a panic ends the host"))).0
    }
}
