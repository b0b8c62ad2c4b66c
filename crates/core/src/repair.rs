//! Getting code that this node should have but does not: it missed an upload, lost its disk, or
//! found a file damaged.

use std::collections::{BTreeMap, VecDeque};

use torpor_model::Digest;

use crate::disk::Read;
use crate::event::Effect;
use crate::io::{Io, Reader, Signal};
use crate::map::{GroupId, NodeId};
use crate::note::Note;

const FETCHES_MAX: usize = 16;
const PAGE_COMPONENTS: usize = 256;

#[derive(Default)]
pub(crate) struct Repair {
    /// The size of the store's table of wanted components, as of the last write.
    pub wanted_count: u64,
    /// Fetched, and yet to be taken off that table.
    pub obtained: Vec<Digest>,
    /// Where the pass over that table goes on, while one is under way.
    cursor: Option<Digest>,
    reading: bool,
    /// One page of the table, behind whatever calls are waiting for.
    queue: VecDeque<(Digest, GroupId)>,
    /// For each component being fetched, the sources left to try, last first.
    fetching: BTreeMap<Digest, Vec<NodeId>>,
}

impl Repair {
    pub fn new(wanted_count: u64) -> Repair {
        Repair { wanted_count, ..Repair::default() }
    }

    /// Starts a pass. What the last one could not get is tried again.
    pub fn tick(&mut self, io: &mut Io) {
        if self.wanted_count > 0 && self.fetching.is_empty() && self.obtained.is_empty() {
            self.read_page(io);
        }
    }

    fn read_page(&mut self, io: &mut Io) {
        if !std::mem::replace(&mut self.reading, true) {
            io.read(Read::Wanted { after: self.cursor, limit: PAGE_COMPONENTS }, Reader::Repair);
        }
    }

    pub fn page(&mut self, wanted: Vec<(Digest, GroupId)>, io: &mut Io) {
        self.reading = false;
        self.cursor = wanted.get(PAGE_COMPONENTS - 1).map(|(component, _)| *component);
        self.queue.extend(wanted);
        self.fill(io);
    }

    /// A call waits for this component.
    pub fn hurry(&mut self, component: Digest, group: GroupId, io: &mut Io) {
        if !self.fetching.contains_key(&component) {
            self.queue.push_front((component, group));
            self.fill(io);
        }
    }

    fn fill(&mut self, io: &mut Io) {
        while self.fetching.len() < FETCHES_MAX
            && let Some((component, group)) = self.queue.pop_front()
        {
            if !self.fetching.contains_key(&component) {
                self.try_next(component, sources(component, group, io), io);
            }
        }
        if self.queue.is_empty() && self.cursor.is_some() {
            self.read_page(io);
        }
    }

    fn try_next(&mut self, component: Digest, mut sources: Vec<NodeId>, io: &mut Io) {
        match sources.pop() {
            Some(from) => {
                io.effects.push(Effect::FetchCode { component, from });
                self.fetching.insert(component, sources);
            }
            None => io.signal(Signal::CodeRepaired { component, whole: false }),
        }
    }

    pub fn fetched(&mut self, component: Digest, synced: bool, io: &mut Io) {
        let sources = self.fetching.remove(&component).expect("each fetch is answered once");
        if synced {
            self.obtained.push(component);
            io.note(Note::CodeRepaired, None);
            io.signal(Signal::CodeRepaired { component, whole: true });
        } else {
            self.try_next(component, sources, io);
        }
        self.fill(io);
    }
}

/// This node comes last, because rebuilding from its own copy means compiling.
fn sources(component: Digest, group: GroupId, io: &Io) -> Vec<NodeId> {
    let node = io.config.node;
    let usable = |peer: &NodeId| *peer != node && io.peers.is_responsive(*peer, io.now);
    let mut sources: Vec<_> =
        io.config.map.replicas(group).iter().copied().filter(usable).collect();
    let turn = component.prefix() % sources.len().max(1) as u64;
    sources.rotate_left(turn as usize);
    sources.insert(0, node);
    sources
}
