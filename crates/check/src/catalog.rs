//! What clients can know about one service's generations.
//!
//! One event comes before another only if it ended strictly before the other started.

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::{Code, Generation, Instant};

use crate::history::{Action, Call, Change, ChangeResult};
use crate::releases::{self, Releases};
use crate::service::Service;

/// A change that took effect or may have: not all of its attempts were rejected.
pub struct Intent {
    pub action: Action,
    /// The start of the first attempt that was not rejected.
    pub start: Instant,
    /// The end of the first that was acknowledged, or else never.
    pub end: Instant,
    /// What its attempts were told. Empty while the result is unknown.
    pub generations: BTreeSet<Generation>,
}

/// A sign that a generation exists.
pub struct Sighting<'a> {
    pub call: Option<&'a Call>,
    pub end: Instant,
    pub generation: Generation,
    pub version: Option<u64>,
}

pub struct Catalog<'a> {
    pub intents: Vec<Intent>,
    pub sightings: Vec<Sighting<'a>>,
    /// The change that was acknowledged with each generation.
    pub actions: BTreeMap<Generation, Action>,
    pub releases: Releases,
    /// What any answer of the control API has shown.
    pub acknowledged: Highest,
    pub sighted: Highest,
    /// The generations that were acknowledged before the control API was asked, and said that there is
    /// no such service. That acknowledges a delete after them, whose number it does not show.
    pub deleted: Highest,
}

impl<'a> Catalog<'a> {
    pub fn new(service: &Service<'a>) -> Self {
        let intents = intents(&service.changes);
        let sightings = sightings(service);
        let numbered = intents.iter().flat_map(|it| it.generations.iter().map(|n| (*n, it.action)));
        let actions = numbered.collect();
        let changes = service.changes.iter().filter_map(|change| match change.result {
            ChangeResult::Acknowledged(generation) => Some((change.end, generation)),
            _ => None,
        });
        let reads = service.reads.iter().filter_map(|read| Some((read.end, read.generation?)));
        let sighted = sightings.iter().map(|it| (it.end, it.generation)).chain(changes.clone());
        let sighted = Highest::new(sighted);
        let acknowledged = Highest::new(changes.chain(reads));
        let deleted = absences(service).map(|(start, end)| (end, acknowledged.before(start)));
        Catalog {
            deleted: Highest::new(deleted),
            acknowledged,
            sighted,
            releases: releases::derive(&actions),
            actions,
            intents,
            sightings,
        }
    }

    /// The versions that a generation may run, where acknowledgments settle that. None are left
    /// after a delete.
    pub fn versions(&self, generation: Generation) -> Option<BTreeSet<u64>> {
        Some(self.releases.get(&generation)?.iter().flat_map(|it| it.versions()).collect())
    }

    /// Whether a delete no older than `floor` can have taken effect by `time`.
    pub fn may_be_deleted(&self, floor: Generation, time: Instant) -> bool {
        self.intents.iter().any(|intent| {
            intent.action.deletes()
                && intent.start <= time
                && intent.generations.last().is_none_or(|generation| *generation >= floor)
        })
    }
}

/// The highest generation so far, as a function of time.
pub struct Highest(Vec<(Instant, Generation)>);

impl Highest {
    fn new(events: impl Iterator<Item = (Instant, Generation)>) -> Self {
        let mut earliest = BTreeMap::new();
        for (time, generation) in events {
            let first = earliest.entry(generation).or_insert(time);
            *first = time.min(*first);
        }
        let mut steps: Vec<_> = earliest.into_iter().map(|(it, time)| (time, it)).collect();
        steps.sort_unstable();
        steps.dedup_by(|later, kept| later.1 <= kept.1);
        Highest(steps)
    }

    /// Zero if there was none.
    pub fn before(&self, time: Instant) -> Generation {
        let passed = self.0.partition_point(|step| step.0 < time);
        self.0[..passed].last().map_or(Generation(0), |step| step.1)
    }
}

fn intents(changes: &[&Change]) -> Vec<Intent> {
    let mut intents = Vec::new();
    let mut by_key = BTreeMap::new();
    for Change { key, action, start, end, result, .. } in changes {
        if matches!(result, ChangeResult::Rejected(_)) {
            continue;
        }
        let next = intents.len();
        let index = key.as_ref().map_or(next, |key| *by_key.entry(key).or_insert(next));
        if index == next {
            intents.push(Intent {
                action: *action,
                start: *start,
                end: Instant::NEVER,
                generations: BTreeSet::new(),
            });
        }
        let intent = &mut intents[index];
        intent.start = intent.start.min(*start);
        if let ChangeResult::Acknowledged(generation) = result {
            intent.generations.insert(*generation);
            intent.end = intent.end.min(*end);
        }
    }
    intents
}

/// The start and the end of each control request that was told that there is no such service.
pub fn absences(service: &Service) -> impl Iterator<Item = (Instant, Instant)> {
    let missing = ChangeResult::Rejected(Code::ServiceNotFound);
    let changes = service.changes.iter().filter(move |change| change.result == missing);
    let reads = service.reads.iter().filter(|it| it.asked.is_none() && it.generation.is_none());
    changes.map(|it| (it.start, it.end)).chain(reads.map(|it| (it.start, it.end)))
}

fn sightings<'a>(service: &Service<'a>) -> Vec<Sighting<'a>> {
    let answers = service.answers().filter_map(|seen| {
        let version = seen.answer.guest.as_ref().map(|guest| guest.version);
        let generation = seen.answer.generation?;
        Some(Sighting { call: seen.call, end: seen.end, generation, version })
    });
    let reads = service.reads.iter().filter_map(|read| {
        let generation = read.generation?;
        Some(Sighting { call: None, end: read.end, generation, version: read.version })
    });
    answers.chain(reads).collect()
}
