//! Keeping a node's code level with its rows: fetching what it lacks, and dropping what none names.
//!
//! Code is lacking after a missed upload, a lost disk, damage or an upgrade, and on a learner. What a
//! call waits for is fetched alone and at once. The rest comes in batches, which the driver paces.
//!
//! All of it is in the store's table of wanted code, by which moves and recoveries tell what a node has.

mod lost;
mod read_back;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use torpor_model::api::LostCode;
use torpor_model::{Digest, Instant};
use torpor_state::disk::{Naming, Read, Wanted, Write};
use torpor_state::map::{GroupId, Hash, NodeId};
use torpor_state::planted::Bug;

use self::lost::Lost;
use self::read_back::ReadBack;
use crate::call::Cells;
use crate::code::audit::{CodeAudit, Count, own_ranges};
use crate::code::backlog::{self, CodeBacklog};
use crate::code::collector::Collector;
use crate::code::in_use::InUse;
use crate::event::Effect;
use crate::io::{Io, Reader, Signal};
use crate::membership::peers::Peers;
use crate::shard::lease::RouteLeases;
use crate::telemetry::note::Note;

const URGENT_FETCHES_MAX: usize = 16;
const BATCHES_MAX: usize = 2;
const BATCH_COMPONENTS: usize = 512;
/// A batch that has to be compiled is cut to this. For the rest, the peers are asked again first.
const COMPILED_COMPONENTS: usize = 32;
const PAGE_COMPONENTS: usize = 4096;
const HOPELESS_PASSES: u8 = 20;
const FAILURES_MAX: usize = 1 << 20;

#[derive(Debug)]
pub enum CodeEffect {
    /// Like `Effect::FetchCode`, but at a bounded rate, and it trusts a copy that seems to be here.
    /// Where the peer has only the upload and no native code, that is stored. Gets one `CodeEvent::Fetched`.
    Fetch { batch: u64, components: Vec<Digest>, from: NodeId },
    /// From now until the next `Sweep` is done, the driver keeps each component that is pushed or
    /// fetched, or that the store asks about. Gets `CodeEvent::CollectionBegun`.
    BeginCollection,
    /// Notes what the rows name. Gets `CodeEvent::Marked`.
    Mark,
    /// Drops all code that is neither kept, marked nor in use. Gets `CodeEvent::Collected`.
    Sweep(Box<InUse>),
    /// Looks for code that rows name and that is not here. Gets `CodeEvent::Counted`.
    Count(Box<Count>),
    /// Reads all rows and all code, so that any damage is found. Gets `CodeEvent::ReadBack`.
    ReadBack,
}

#[derive(Debug)]
pub enum CodeEvent {
    Fetched {
        batch: u64,
        obtained: Vec<Digest>,
        /// The source has given all that it has of the others.
        lacks_rest: bool,
        /// Of those others, if the source is this node: the ones of which it has a damaged copy that can run.
        runnable: Vec<Digest>,
    },
    CollectionBegun,
    Marked {
        /// Rows name some code that is not here.
        lacks_named: bool,
    },
    Collected {
        /// The disk got room back.
        freed: bool,
    },
    Counted(Box<Count>),
    ReadBack,
    /// A scrub or a read found that some code is not usable.
    Damaged,
    /// A running guest waits, as a function of this component cannot be read.
    Awaited(Digest),
    /// The disk has just refused some code.
    Refused,
    /// A peer has just failed to say whether it has some, as when its disk hangs.
    Unanswered,
}

pub(crate) struct Repair {
    /// The size of the store's table of wanted components, as of the last write.
    pub wanted_count: u64,
    /// Fetched or given up. The store stops wanting those that are here, or that no row names any more.
    obtained: Vec<Digest>,
    /// What the last count found, until the store is told to want it.
    missing: Vec<Naming>,
    /// A write that has some of `obtained` is under way, so the table may be about to shrink.
    is_reviewing: bool,
    /// The same for `missing`, so it may be about to grow.
    is_adding: bool,
    pub collector: Collector,
    pub audit: CodeAudit,
    pub read_back: ReadBack,
    /// How many passes over that table have begun. Each begins once the last has ended.
    pub passes: u64,
    code_backlog: CodeBacklog,
    lost: Lost,
    /// The replicas that were given up, and without which some code was searched for.
    unasked: BTreeSet<NodeId>,
    /// Kept only during a recovery.
    pub failures: Option<Failures>,
    /// From when the disk refuses code, until a batch brings some or none is awaited.
    full: bool,
    /// Whether the pass has met code of a group that this node votes in, and whether it has met other code.
    met: (bool, bool),
    /// Where the pass over that table goes on, while one is under way.
    cursor: Option<Digest>,
    reading: bool,
    /// One page of the table.
    queue: VecDeque<(GroupId, Vec<Digest>)>,
    batches: BTreeMap<u64, Batch>,
    /// What calls wait for, the latest first.
    urgent: VecDeque<(Digest, GroupId)>,
    /// For each of those being fetched, the sources left to try, last first.
    fetching: BTreeMap<Digest, Vec<NodeId>>,
}

/// The code that no source had.
#[derive(Default)]
pub(crate) struct Failures {
    passes: BTreeMap<Digest, u8>,
    /// Rises until each component is hopeless.
    pub count: u64,
    pub hopeless: BTreeSet<Digest>,
    /// Never hopeless, since calls can still be served with what is left.
    runnable: BTreeSet<Digest>,
    /// Then a source may have had any of it.
    pub had_no_room: bool,
}

impl Failures {
    fn add(&mut self, components: &[Digest]) {
        for component in components.iter().take(FAILURES_MAX.saturating_sub(self.passes.len())) {
            let passes = self.passes.entry(*component).or_default();
            if *passes < HOPELESS_PASSES {
                (*passes, self.count) = (*passes + 1, self.count + 1);
                let is_hopeless = *passes == HOPELESS_PASSES && !self.runnable.contains(component);
                self.hopeless.extend(is_hopeless.then_some(*component));
            }
        }
    }
}

struct Batch {
    group: GroupId,
    components: Vec<Digest>,
    /// Those left to try, last first.
    sources: Vec<NodeId>,
    /// All that were tried lack what is left, and no other replica could have it.
    is_denied: bool,
}

impl Batch {
    fn is_learned(&self, io: &Io) -> bool {
        io.config.map.learners(self.group).any(|it| it == io.config.node)
    }
}

impl Repair {
    pub fn new(wanted_count: u64, io: &Io) -> Repair {
        Repair {
            wanted_count,
            obtained: Vec::new(),
            missing: Vec::new(),
            is_reviewing: false,
            is_adding: false,
            collector: Collector::new(io),
            audit: CodeAudit::new(io),
            read_back: ReadBack::default(),
            passes: 0,
            code_backlog: CodeBacklog::new(io.now),
            lost: Lost::default(),
            unasked: BTreeSet::new(),
            failures: None,
            full: false,
            met: (false, false),
            cursor: None,
            reading: false,
            queue: VecDeque::new(),
            batches: BTreeMap::new(),
            urgent: VecDeque::new(),
            fetching: BTreeMap::new(),
        }
    }

    /// Its part of the next write that applies entries.
    pub fn start_write(&mut self) -> Write {
        (self.is_reviewing, self.is_adding) = (!self.obtained.is_empty(), !self.missing.is_empty());
        let (obtained, missing) =
            (std::mem::take(&mut self.obtained), std::mem::take(&mut self.missing));
        Write { obtained, missing, ..Write::default() }
    }

    pub fn written(&mut self) {
        (self.is_reviewing, self.is_adding) = (false, false);
    }

    /// Whether damage has been found that `wanted_count` does not show yet.
    pub fn has_uncounted_damage(&self) -> bool {
        self.audit.has_uncounted_damage || self.is_adding || !self.missing.is_empty()
    }

    fn may_want(&self) -> bool {
        self.wanted_count > 0 || self.has_uncounted_damage()
    }

    /// Whether another replica's disk may go, as far as code is concerned.
    pub fn has_uploads(&self) -> bool {
        self.audit.has_uploads(self.may_want())
    }

    /// What is wanted, and may yet be had.
    pub fn awaited(&self) -> u64 {
        self.wanted_count.saturating_sub(self.lost.rows()) + u64::from(self.has_uncounted_damage())
    }

    /// Whether the group may name code of which no whole copy can be had.
    pub fn has_lost(&self, group: GroupId) -> bool {
        self.lost.may_be_in(group)
    }

    pub fn lost_code(&self) -> Vec<(GroupId, LostCode)> {
        self.lost.examples()
    }

    /// Whether there are calls that this node could only refuse, until its disk has room.
    pub fn is_stuck(&self) -> bool {
        self.lacks_room() && self.met.0
    }

    pub fn lacks_room(&self) -> bool {
        self.full && self.awaited() > 0
    }

    /// Whether to leave calls to others. Where they are no better off, some calls beat none.
    pub fn stands_aside(&self, io: &Io) -> bool {
        (self.is_stuck() && backlog::others_are_ready(io))
            || (self.is_behind(io) && backlog::others_can_stand_in(io))
    }

    pub fn is_behind(&self, io: &Io) -> bool {
        let only_learners_want = self.met == (false, true);
        self.audit.owes()
            || (!only_learners_want && self.code_backlog.is_behind(self.wanted_count, io))
    }

    /// Starts a pass. What the last one could not get is tried again.
    pub fn tick(&mut self, is_catching_up: bool, io: &mut Io) {
        if self.unasked.iter().any(|node| io.peers.is_linked(*node, io.now)) {
            (self.unasked, self.lost) = Default::default();
            self.audit.forget_denials();
        }
        self.audit.tick(self.may_want(), is_catching_up, io);
        self.full &= self.awaited() > 0;
        self.read_back.tick(io);
        let is_fetching = self.met.0 && !self.batches.values().all(|it| it.is_learned(io));
        self.code_backlog.tick(self.wanted_count, is_catching_up, is_fetching);
        if self.code_backlog.is_slow() || self.is_stuck() {
            self.audit.recheck();
        }
        self.lost.tick(io.now);
        if self.wanted_count == 0 {
            (self.met, self.lost) = ((false, false), Lost::default());
        }
        let is_reviewed = self.obtained.is_empty() && !self.is_reviewing;
        let is_reviewed = is_reviewed && self.missing.is_empty() && !self.is_adding;
        let is_idle = self.batches.is_empty() && is_reviewed && !self.reading;
        if self.wanted_count > 0 && is_idle && self.code_backlog.may_fetch(io) {
            if self.cursor.is_none() {
                self.passes += 1;
                self.code_backlog.begin_pass(self.wanted_count);
            }
            self.read_page(io);
        } else if (1..=BATCHES_MAX).contains(&self.batches.len()) && self.failures.is_none() {
            self.fetch_owed(io);
        }
    }

    /// Starts one more batch beside a pass that compiles, so that the node is ready long before that ends.
    fn fetch_owed(&mut self, io: &mut Io) {
        let Some(owed) = self.audit.owed_behind_compiles() else { return };
        let mut from_any = owed.iter().skip(any_below(owed.len(), io)).peekable();
        let group = *from_any.peek().expect("some are owed").1;
        let of_group = from_any.filter(|(_, of)| **of == group).map(|(component, _)| *component);
        self.start_batch(group, of_group.take(COMPILED_COMPONENTS).collect(), io);
    }

    pub fn handle(&mut self, event: CodeEvent, cells: &Cells, leases: &RouteLeases, io: &mut Io) {
        match event {
            CodeEvent::Fetched { batch, obtained, lacks_rest, runnable } => {
                if let Some(failures) = &mut self.failures {
                    failures.runnable.extend(runnable);
                }
                self.batch_fetched(batch, obtained, lacks_rest, io);
            }
            CodeEvent::CollectionBegun => self.collector.begun(io.now),
            CodeEvent::Marked { lacks_named } => {
                if lacks_named {
                    self.audit.recheck();
                }
                let mut in_use = InUse::default();
                cells.list_code(&mut in_use);
                leases.subleases.list_code(&mut in_use);
                in_use.listings.extend(leases.sublessor.listings());
                self.collector.marked(in_use, io);
            }
            CodeEvent::Awaited(component) => {
                if let Some(service) = cells.service_running(component) {
                    self.hurry(component, io.shard_of(service), io);
                }
            }
            CodeEvent::Collected { freed } => self.collector.swept(freed, io),
            CodeEvent::Counted(count) => {
                self.missing = self.audit.counted(*count, io.now);
                self.lost.all_denied().for_each(|component| self.audit.denied(component));
            }
            CodeEvent::ReadBack => {
                self.read_back.end(io.now);
                // Word of the damage that it has found may come later.
                self.audit.suspect(io.now);
            }
            CodeEvent::Damaged => self.audit.suspect(io.now),
            CodeEvent::Refused => {
                self.failures.iter_mut().for_each(|it| it.had_no_room = true);
                if !std::mem::replace(&mut self.full, true) {
                    self.collector.hasten(io.now);
                }
            }
            // That peer may have any of it, so none is closer to being hopeless.
            CodeEvent::Unanswered => self.failures.iter_mut().for_each(|it| it.passes.clear()),
        }
    }

    fn read_page(&mut self, io: &mut Io) {
        if !std::mem::replace(&mut self.reading, true) {
            io.read(Read::Wanted { after: self.cursor, limit: PAGE_COMPONENTS }, Reader::Repair);
        }
    }

    pub fn page(&mut self, wanted: Vec<Wanted>, io: &mut Io) {
        self.reading = false;
        let (map, node) = (io.config.map.clone(), io.config.node);
        let next = wanted.get(PAGE_COMPONENTS - 1).map(|it| it.component);
        let is_first = std::mem::replace(&mut self.cursor, next).is_none();
        // A group that is gone was handed over, perhaps to this node.
        let own = own_ranges(io);
        let votes = |wanted: &Wanted| match map.group(wanted.group) {
            Some(shard) => shard.replicas.contains(&node),
            None => own.iter().any(|range| wanted.may_lie_in(range)),
        };
        let (mut wanted, others): (Vec<_>, Vec<_>) = wanted.into_iter().partition(votes);
        // What the last pass met holds until this one has seen all.
        let earlier = if is_first && next.is_none() { (false, false) } else { self.met };
        self.met = (earlier.0 || !wanted.is_empty(), earlier.1 || !others.is_empty());
        // A learner leaves the reserve to the groups that count on its node.
        let may_learn = !io.disk.is_short();
        let followed: Vec<_> =
            map.followed_by(node).filter(|it| !it.is_root()).map(|it| map.range(it)).collect();
        for other in others {
            match followed.iter().any(|range| other.may_lie_in(range)) {
                true => wanted.extend(may_learn.then_some(other)),
                false => self.give_back([other.component], false),
            }
        }
        // A recovery counts its failures to fetch it, and then has the rows forget it.
        if self.failures.is_none() {
            self.lost.set_aside(&mut wanted, io.now);
            self.lost.place(next.is_none(), io);
        }
        let mut wanted: Vec<_> = wanted.into_iter().map(|it| (it.component, it.group)).collect();
        // A disk that is full is only tried, once a tick, so that the node does not pull all its code in vain.
        if self.full && !wanted.is_empty() {
            wanted = vec![wanted[any_below(wanted.len(), io)]];
        }
        self.enqueue(wanted, io);
    }

    fn enqueue(&mut self, mut wanted: Vec<(Digest, GroupId)>, io: &mut Io) {
        // In an order of this node's own, so that replicas which compile at once share the work.
        let place = |component: &Digest| Hash(component.prefix()).mix(io.config.node.0.into());
        wanted.sort_by_key(|(component, group)| (*group, place(component), *component));
        wanted.dedup();
        for of_group in wanted.chunk_by(|one, next| one.1 == next.1) {
            let batches = of_group.chunks(BATCH_COMPONENTS);
            self.queue.extend(batches.map(|it| (it[0].1, it.iter().map(|it| it.0).collect())));
        }
        self.start_batches(io);
    }

    fn start_batches(&mut self, io: &mut Io) {
        while self.batches.len() < BATCHES_MAX
            && let Some((group, components)) = self.queue.pop_front()
        {
            self.start_batch(group, components, io);
        }
        if self.queue.is_empty() && self.cursor.is_some() && !self.full {
            self.read_page(io);
        }
    }

    fn start_batch(&mut self, group: GroupId, components: Vec<Digest>, io: &mut Io) {
        // Passing over a peer that is merely slow could cost a batch of compiles.
        let sources = sources(components[0], group, Peers::is_linked, io);
        let holders = holders(group, io);
        let is_denied = lost::can_judge(&holders, io);
        self.unasked.extend(holders.iter().filter(|node| is_denied && !sources.contains(node)));
        self.try_batch(Batch { group, components, sources, is_denied }, io);
    }

    fn try_batch(&mut self, mut batch: Batch, io: &mut Io) {
        if let Some(from) = batch.sources.pop().filter(|_| !batch.components.is_empty()) {
            if from == io.config.node && batch.components.len() > COMPILED_COMPONENTS {
                self.queue
                    .push_front((batch.group, batch.components.split_off(COMPILED_COMPONENTS)));
            }
            let (number, components) = (io.number(), batch.components.clone());
            io.effects.push(Effect::Code(CodeEffect::Fetch { batch: number, components, from }));
            self.batches.insert(number, batch);
        } else {
            self.failures.iter_mut().for_each(|failures| failures.add(&batch.components));
            let may_exist = batch.components.iter().any(|it| !self.audit.was_denied(*it));
            if may_exist && !batch.is_denied && !batch.is_learned(io) {
                self.code_backlog.failed_some();
            }
            self.give_back(batch.components, batch.is_denied || io.planted(Bug::SilenceDenies));
        }
    }

    /// Ends the search for these, so that the store looks whether it still wants them.
    fn give_back(&mut self, components: impl IntoIterator<Item = Digest>, denied: bool) {
        for component in components {
            if self.lost.searched(component, denied) {
                self.audit.denied(component);
            }
            self.obtained.push(component);
        }
    }

    fn batch_fetched(
        &mut self,
        number: u64,
        mut obtained: Vec<Digest>,
        lacks_rest: bool,
        io: &mut Io,
    ) {
        let mut batch = self.batches.remove(&number).expect("each fetch is answered once");
        if !obtained.is_empty() {
            self.full = false;
            self.code_backlog.obtained_some();
            io.note(Note::CodeRepaired, None);
        }
        obtained.iter().for_each(|component| self.audit.obtained(*component));
        obtained.sort();
        batch.components.retain(|component| obtained.binary_search(component).is_err());
        batch.is_denied &= lacks_rest;
        self.give_back(obtained, false);
        self.try_batch(batch, io);
        self.start_batches(io);
    }

    /// A call waits for this component.
    pub fn hurry(&mut self, component: Digest, group: GroupId, io: &mut Io) {
        if !self.fetching.contains_key(&component) {
            self.urgent.push_front((component, group));
            self.start_urgent(io);
        }
    }

    fn start_urgent(&mut self, io: &mut Io) {
        while self.fetching.len() < URGENT_FETCHES_MAX
            && let Some((component, group)) = self.urgent.pop_front()
        {
            if !self.fetching.contains_key(&component) {
                self.try_next(component, sources(component, group, Peers::is_responsive, io), io);
            }
        }
    }

    fn try_next(&mut self, component: Digest, mut sources: Vec<NodeId>, io: &mut Io) {
        match sources.pop() {
            Some(from) => {
                io.effects.push(Effect::FetchCode { component, from });
                self.fetching.insert(component, sources);
            }
            None => {
                // A lost slot of the index is no damage that a read would report.
                self.audit.recheck();
                io.signal(Signal::CodeRepaired { component, whole: false });
            }
        }
    }

    pub fn fetched(&mut self, component: Digest, synced: bool, io: &mut Io) {
        let sources = self.fetching.remove(&component).expect("each fetch is answered once");
        if synced {
            self.audit.obtained(component);
            self.give_back([component], false);
            io.note(Note::CodeRepaired, None);
            io.signal(Signal::CodeRepaired { component, whole: true });
        } else {
            self.try_next(component, sources, io);
        }
        self.start_urgent(io);
    }
}

fn any_below(count: usize, io: &mut Io) -> usize {
    (Hash(io.number()).mix(0) % count as u64) as usize
}

/// The nodes that should have a group's code.
fn holders(group: GroupId, io: &Io) -> Vec<NodeId> {
    let (node, map) = (io.config.node, &io.config.map);
    let mut holders = map.replicas(group).to_vec();
    if holders.is_empty() {
        // The group was handed over, and its successors are among this node's.
        holders.extend(map.groups_of(node).flat_map(|successor| map.replicas(successor)));
        holders.sort();
        holders.dedup();
    }
    holders
}

/// This node comes after the peers with its engine, because rebuilding from its own copy means compiling.
/// So does a copy from any other peer.
fn sources(
    component: Digest,
    group: GroupId,
    is_up: fn(&Peers, NodeId, Instant) -> bool,
    io: &Io,
) -> Vec<NodeId> {
    let (node, mut sources) = (io.config.node, holders(group, io));
    sources.retain(|peer| *peer != node && is_up(&io.peers, *peer, io.now));
    // All nodes of a large cluster fetch a hot service at once.
    let own = if io.peers.is_crowd() { node.0.into() } else { 0 };
    let turn = component.prefix().wrapping_add(own) % sources.len().max(1) as u64;
    sources.rotate_left(turn as usize);
    let (others, same): (Vec<_>, _) = sources.iter().partition(|peer| io.has_other_engine(**peer));
    [others, vec![node], same].concat()
}
