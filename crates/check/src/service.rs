//! Splits a history by service. No promise relates two services, so each is judged alone.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use torpor_model::{CallKey, Instant, OutcomeKind, ServiceId};

use crate::history::{
    Access, Answer, Call, Change, FiringRun, Lookup, Read, Record, Run, ScheduleRead,
};

#[derive(Default)]
pub struct Service<'a> {
    pub calls: Vec<&'a Call>,
    pub changes: Vec<&'a Change>,
    pub reads: Vec<&'a Read>,
    pub lookups: Vec<&'a Lookup>,
    pub runs: Vec<&'a Run>,
    pub firing_runs: Vec<&'a FiringRun>,
    pub schedule_reads: Vec<&'a ScheduleRead>,
    pub accesses: Vec<&'a Access>,
    pub keys: BTreeMap<&'a CallKey, Key<'a>>,
}

/// Everything that was sent and seen under one key.
#[derive(Default)]
pub struct Key<'a> {
    pub requests: Vec<&'a Call>,
    /// The terminal outcomes, ordered by their `end`.
    pub outcomes: Vec<Seen<'a>>,
}

impl Key<'_> {
    /// When the call started: with its first request.
    pub fn start(&self) -> Instant {
        self.requests.iter().map(|call| call.start).min().unwrap_or(Instant::NEVER)
    }
}

/// An answer to a call or, with no `call`, to a lookup.
#[derive(Clone, Copy)]
pub struct Seen<'a> {
    pub call: Option<&'a Call>,
    pub key: Option<&'a CallKey>,
    pub start: Instant,
    pub end: Instant,
    pub answer: &'a Answer,
}

impl Seen<'_> {
    /// Whether the answer claims to be about this very request.
    pub fn is_first_hand(&self) -> bool {
        self.call.is_some() && !self.answer.replayed
    }
}

impl<'a> Service<'a> {
    pub fn answers(&self) -> impl Iterator<Item = Seen<'a>> {
        let replies = self.calls.iter().filter_map(|&call| {
            let (key, answer) = (call.key.as_ref(), call.answer()?);
            Some(Seen { call: Some(call), key, start: call.start, end: call.end, answer })
        });
        let lookups = self.lookups.iter().map(|Lookup { key, start, end, answer, .. }| Seen {
            call: None,
            key: Some(key),
            start: *start,
            end: *end,
            answer,
        });
        replies.chain(lookups)
    }

    fn index_keys(&mut self) {
        let mut keys = BTreeMap::<_, Key>::new();
        for &call in &self.calls {
            if let Some(key) = &call.key {
                keys.entry(key).or_default().requests.push(call);
            }
        }
        for seen in self.answers().filter(|seen| seen.answer.outcome != OutcomeKind::Undecided) {
            if let Some(key) = seen.key {
                keys.entry(key).or_default().outcomes.push(seen);
            }
        }
        keys.values_mut().for_each(|key| key.outcomes.sort_by_key(|seen| seen.end));
        self.keys = keys;
    }
}

/// The services in the order of their first records.
pub fn split(history: &[Record]) -> impl Iterator<Item = (&ServiceId, Service<'_>)> {
    let mut all = IndexMap::<&ServiceId, Service>::new();
    for record in history {
        match record {
            Record::Call(it) => all.entry(&it.service).or_default().calls.push(it),
            Record::Change(it) => all.entry(&it.service).or_default().changes.push(it),
            Record::Read(it) => all.entry(&it.service).or_default().reads.push(it),
            Record::Lookup(it) => all.entry(&it.service).or_default().lookups.push(it),
            Record::Run(it) => all.entry(&it.service).or_default().runs.push(it),
            Record::FiringRun(it) => all.entry(&it.service).or_default().firing_runs.push(it),
            Record::ScheduleRead(it) => all.entry(&it.service).or_default().schedule_reads.push(it),
            Record::Access(it) => all.entry(&it.service).or_default().accesses.push(it),
            Record::Fault(_) => {}
        }
    }
    all.into_iter().map(|(id, mut service)| {
        service.index_keys();
        (id, service)
    })
}
