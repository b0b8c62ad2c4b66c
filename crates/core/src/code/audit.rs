//! Whether this disk may count as a copy of its shards' uploads. Until it does, its node is not ready.
//!
//! A *count* compares the rows with the code. The node then *owes* each upload that its shards name and the
//! disk lacks, until that arrives, no row names it, or all replicas have denied it. Time ends no debt.
//! Native code can be made again from the upload, so it is never owed.
//!
//! A start and a replica's catching up each need a count, and the node is not ready before it. Damage and a
//! slow fetch cause one. An upload that has only just passed this node by causes none: a quorum has it without
//! this disk, and under steady deploys no node would ever be ready.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use torpor_model::{Digest, Instant};
use torpor_state::Row;
use torpor_state::disk::Naming;
use torpor_state::map::{GroupId, Hash};
use torpor_state::planted::Bug;

use crate::code::repair::CodeEffect;
use crate::config::TICK;
use crate::event::Effect;
use crate::io::Io;

/// What one count reports as missing. If there is more, a later one finds it.
const MISSING_MAX: usize = 1 << 16;
/// While code is missing, the pause between two counts doubles up to this.
const PAUSE_MAX: Duration = Duration::from_secs(600);
/// The same while an upload is owed, or may be.
const OWING_PAUSE_MAX: Duration = Duration::from_secs(2);
/// No pause is shorter than this many times the last count, whose work grows with the catalog.
const PAUSE_PER_COUNT: u32 = 4;

/// The result of a count. The driver adds each row whose code cannot run here.
#[derive(Debug, Default)]
pub struct Count {
    /// The shards that the node votes in. Learners promise nothing.
    own: Vec<RangeInclusive<Hash>>,
    missing: Vec<Naming>,
    absent_uploads: BTreeMap<Digest, GroupId>,
    lacks_native_code: bool,
}

impl Count {
    /// `has_upload` says whether the disk has the bytes that the code can be made from.
    pub fn add(&mut self, naming: Naming, has_upload: impl FnOnce(Digest) -> bool) {
        let named = Row { key: naming.row.clone(), value: Default::default() }.code();
        let is_own = named.is_some_and(|(hash, _)| self.own.iter().any(|it| it.contains(&hash)));
        if is_own && self.absent_uploads.len() < MISSING_MAX {
            match has_upload(naming.component) {
                true => self.lacks_native_code = true,
                false => _ = self.absent_uploads.insert(naming.component, naming.group),
            }
        }
        if self.missing.len() < MISSING_MAX {
            self.missing.push(naming);
        }
    }
}

/// Whether rows may have come that name uploads which this disk once had.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Doubt {
    #[default]
    None,
    Open,
    /// The count that is under way sees them all.
    Counting,
}

#[derive(Default)]
pub(crate) struct CodeAudit {
    /// When the next count is due, if one is.
    due: Option<Instant>,
    counting_since: Option<Instant>,
    pause: Duration,
    /// The end of the pause that a recheck must leave.
    rested_at: Instant,
    /// From when damage is found until a count that began later has ended.
    pub has_uncounted_damage: bool,
    doubt: Doubt,
    owed: BTreeMap<Digest, GroupId>,
    /// The last count had no room for all that is owed.
    owes_more: bool,
    /// It outlasts the search that led to it, or one replica's outage would make all others unready.
    denied: BTreeSet<Digest>,
    lacks_native_code: bool,
}

impl CodeAudit {
    /// The code may be older than the rows, whatever either says of itself.
    pub fn new(io: &Io) -> CodeAudit {
        let mut audit = CodeAudit { doubt: Doubt::Open, ..CodeAudit::default() };
        if !io.planted(Bug::TrustCodeFolder) {
            audit.suspect(io.now);
        }
        audit
    }

    /// `may_want` says whether the store wants any code, or may be about to.
    pub fn has_uploads(&self, may_want: bool) -> bool {
        !may_want || (self.doubt == Doubt::None && !self.owes())
    }

    pub fn owes(&self) -> bool {
        !self.owed.is_empty() || self.owes_more
    }

    pub fn owed_count(&self) -> u64 {
        self.owed.len() as u64
    }

    /// What is owed, if a pass could come to it only after many compiles.
    pub fn owed_behind_compiles(&self) -> Option<&BTreeMap<Digest, GroupId>> {
        Some(&self.owed).filter(|owed| self.lacks_native_code && !owed.is_empty())
    }

    pub fn doubt(&mut self) {
        self.doubt = Doubt::Open;
    }

    /// No move or recovery relies on the node's code until it has been counted.
    pub fn suspect(&mut self, now: Instant) {
        (self.due, self.pause, self.has_uncounted_damage) = (Some(now), TICK, true);
    }

    /// For signs of missing code that may repeat without end.
    pub fn recheck(&mut self) {
        if self.counting_since.is_none() {
            self.due = Some(self.due.unwrap_or(Instant::NEVER).min(self.rested_at));
        }
    }

    pub fn obtained(&mut self, component: Digest) {
        self.owed.remove(&component);
        self.denied.remove(&component);
    }

    pub fn denied(&mut self, component: Digest) {
        self.denied.extend(self.owed.remove(&component).map(|_| component));
    }

    pub fn forget_denials(&mut self) {
        self.denied.clear();
        self.doubt();
    }

    pub fn was_denied(&self, component: Digest) -> bool {
        self.denied.contains(&component)
    }

    pub fn tick(&mut self, may_want: bool, is_catching_up: bool, io: &mut Io) {
        if !may_want {
            (self.doubt, self.owed, self.owes_more, self.denied) = Default::default();
        }
        if io.planted(Bug::ReadyAfterWait) && self.pause == OWING_PAUSE_MAX {
            self.denied.extend(std::mem::take(&mut self.owed).into_keys());
        }
        if is_catching_up {
            self.doubt();
        }
        let ends_doubt = self.doubt == Doubt::Open && !is_catching_up;
        if self.counting_since.is_none() && (ends_doubt || self.due.is_some_and(|it| io.now >= it))
        {
            if ends_doubt {
                self.doubt = Doubt::Counting;
            }
            (self.due, self.counting_since) = (None, Some(io.now));
            let count = Count { own: own_ranges(io), ..Count::default() };
            io.effects.push(Effect::Code(CodeEffect::Count(Box::new(count))));
        }
    }

    /// Returns the rows whose code the store must want.
    pub fn counted(&mut self, count: Count, now: Instant) -> Vec<Naming> {
        let began = self.counting_since.take().expect("each count is answered once");
        if self.doubt == Doubt::Counting {
            self.doubt = Doubt::None;
        }
        self.lacks_native_code = count.lacks_native_code;
        self.owes_more = count.absent_uploads.len() == MISSING_MAX;
        self.owed = count.absent_uploads;
        self.denied.retain(|component| self.owed.remove(component).is_some());
        let least = (now - began) * PAUSE_PER_COUNT;
        self.rested_at = now + OWING_PAUSE_MAX.max(least);
        // Damage that was found during the count has made the next one due already.
        self.has_uncounted_damage &= self.due.is_some();
        if self.due.is_none() && !count.missing.is_empty() {
            let most = if self.owes() { OWING_PAUSE_MAX } else { PAUSE_MAX };
            self.pause = (2 * self.pause).clamp(TICK, most);
            self.due = Some(now + self.pause.max(least));
        }
        count.missing
    }
}

/// Of the shards that this node votes in.
pub(super) fn own_ranges(io: &Io) -> Vec<RangeInclusive<Hash>> {
    let map = &io.config.map;
    map.groups_of(io.config.node).filter(|it| !it.is_root()).map(|it| map.range(it)).collect()
}
