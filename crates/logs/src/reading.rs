//! One service's entries: those after a number, the last ones, or the newest that a reader chooses.

use std::borrow::Cow;
use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use torpor_model::logs::GapCause;
use torpor_model::{Generation, ServiceId};

use crate::segment::End;
use crate::store::LogStore;
use crate::table::{Entry, Loss, Run, Scope, Span};

/// An excerpt ends with the entry that takes it to this weight.
const EXCERPT_WEIGHT: u64 = 1 << 20;
/// A search looks through so many full segments, and then says how far it has come.
const SEARCHED_SEGMENTS: u64 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub service: ServiceId,
    /// The generations up to this were those of a tenant that has been deleted.
    pub floor: Generation,
    pub times: Span,
    /// At least 1.
    pub limit: usize,
}

/// In the order of their numbers.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Excerpt {
    pub entries: Vec<Entry>,
    /// Where the reader is if it takes none of them.
    pub number: u64,
    /// Entries may be missing before or among these.
    pub gap: Option<GapCause>,
    /// There may be later ones. Of the last entries: their weight has left no room for earlier ones.
    pub has_more: bool,
}

pub struct Found<T> {
    /// Newest first, each with its [place](Entry::place).
    pub items: Vec<((u64, u64), T)>,
    /// Older ones may have been left out.
    pub complete_from: Option<(u64, u64)>,
    /// Each with the last time that it concerns.
    pub gaps: Vec<(GapCause, u64)>,
}

/// A segment, or the open table, or a hole before either.
enum Stretch {
    Hole(Loss),
    Segment(usize),
    Open,
}

impl LogStore {
    /// Oldest first, each with its last number and its times.
    fn stretches(&self) -> Vec<(Stretch, u64, Span)> {
        let sealed = (self.segments.iter().enumerate())
            .map(|(place, it)| (Stretch::Segment(place), it.after, it.end, it.times));
        let (mut all, mut reached) = (Vec::new(), End::default());
        for (stretch, after, end, times) in
            sealed.chain([(Stretch::Open, self.sealed, self.end, Span::ALL)])
        {
            if after.number > reached.number {
                let cause = match all.is_empty() {
                    true if after.unix_us < self.kept_from_us => GapCause::Expired,
                    true => GapCause::Overflow,
                    false => GapCause::Damaged,
                };
                let loss = hole(cause, reached, after);
                all.push((Stretch::Hole(loss), after.number, loss.times));
            }
            all.push((stretch, end.number, times));
            reached = end;
        }
        all
    }

    /// The entries and the losses there that concern the query.
    fn look(&mut self, stretch: &Stretch, query: &Query, after: u64) -> (Vec<Entry>, Vec<Loss>) {
        let scopes = [Scope::of_service(&query.service), Scope::of_tenant(&query.service.tenant)];
        let ([own, tenants], mut losses) = match *stretch {
            Stretch::Hole(loss) => (Default::default(), vec![loss]),
            Stretch::Open => {
                let run = |scope| self.open.runs.get(&scope).map(Cow::Borrowed).unwrap_or_default();
                (scopes.map(run), self.open.losses.clone())
            }
            Stretch::Segment(place) => {
                let segment = &self.segments[place];
                let mut losses = segment.losses.clone();
                let runs = scopes.map(|scope| {
                    let is_there = scope.service.is_some() || segment.has_tenants_losses;
                    let run = is_there.then(|| segment.run(&scope, &self.files)).transpose();
                    let loss = Loss {
                        times: segment.times,
                        ..hole(GapCause::Damaged, segment.after, segment.end)
                    };
                    Cow::<Run>::Owned(
                        run.inspect_err(|_| losses.push(loss)).ok().flatten().unwrap_or_default(),
                    )
                });
                (runs, losses)
            }
        };
        let concerned = [None, Some(query.service.service.clone())];
        losses.extend(concerned.iter().filter_map(|it| tenants.losses.get(it)));
        losses.retain(|it| it.numbers.1 > after && it.times.meets(query.times));
        let later = &own.entries[own.entries.partition_point(|it| it.number <= after)..];
        let has_former = later.iter().any(|it| it.is_former(query.floor));
        let is_wanted = |it: &&Entry| {
            query.times.meets(Span::at(it.unix_us))
                && !it.is_former(query.floor)
                && !self.erasures.hides(&query.service.tenant, it)
        };
        let entries = later.iter().filter(is_wanted).cloned().collect();
        // The node has missed the deletion.
        if has_former {
            self.forget(&query.service.tenant, query.floor);
        }
        (entries, losses)
    }

    /// The first entries after a number, which an earlier process gave out if `is_from_before`.
    /// The excerpt ends before a loss, so that the next one begins with its gap.
    pub fn read_after(&mut self, query: &Query, after: u64, is_from_before: bool) -> Excerpt {
        let is_lost = is_from_before && after > self.found;
        let after = if is_lost { self.found } else { after };
        let (mut entries, mut losses, mut has_more) = (Vec::new(), Vec::new(), false);
        for (stretch, last, times) in self.stretches() {
            if last > after && times.meets(query.times) && !has_more {
                let (found, lost) = self.look(&stretch, query, after);
                entries.extend(found);
                losses.extend(lost);
                has_more = shorten(&mut entries, query.limit);
            }
        }
        let first = entries.first().map(|it: &Entry| it.number);
        let (before, later): (Vec<Loss>, _) =
            losses.iter().partition(|it| first.is_none_or(|first| it.numbers.0 <= first));
        if let Some(next) = later.iter().map(|it| it.numbers.0).min() {
            entries.truncate(entries.partition_point(|it| it.number < next));
            has_more = true;
        }
        let gap = is_lost.then_some(GapCause::Restart).or(before.first().map(|it| it.cause));
        Excerpt { entries, number: first.map_or(self.end.number, |it| it - 1), gap, has_more }
    }

    pub fn read_last(&mut self, query: &Query) -> Excerpt {
        let (mut entries, mut has_more) = (Vec::new(), false);
        for (stretch, _, times) in self.stretches().into_iter().rev() {
            if times.meets(query.times) {
                entries.extend(self.look(&stretch, query, 0).0.into_iter().rev());
                if shorten(&mut entries, query.limit) {
                    has_more = entries.len() < query.limit;
                    break;
                }
            }
        }
        entries.reverse();
        Excerpt { entries, number: self.end.number, gap: None, has_more }
    }

    /// The newest entries that `choose` takes, by their times, `before` a place.
    pub fn search<T>(
        &mut self,
        query: &Query,
        before: Option<(u64, u64)>,
        mut choose: impl FnMut(&Entry) -> Option<T>,
    ) -> Found<T> {
        let before = before.unwrap_or((u64::MAX, u64::MAX));
        let mut query =
            Query { times: Span(query.times.0, query.times.1.min(before.0)), ..query.clone() };
        let mut found = Found { items: Vec::new(), complete_from: None, gaps: Vec::new() };
        let mut weight = 0;
        for (stretch, _, times) in self.stretches().into_iter().rev() {
            if !times.meets(query.times) {
                continue;
            }
            // The next search must begin at an earlier time than this one.
            if weight >= SEARCHED_SEGMENTS * self.weight_max
                && times.1.saturating_add(1) < query.times.1
            {
                found.complete_from = found.complete_from.max(Some((times.1 + 1, 0)));
                continue;
            }
            let (mut entries, losses) = self.look(&stretch, &query, 0);
            weight += entries.iter().map(Entry::weight).sum::<u64>();
            found.gaps.extend(losses.iter().map(|it| (it.cause, it.times.1)));
            entries.sort_by_cached_key(|it| Reverse(it.place()));
            let places = entries.iter().map(|it| (it.place(), it)).filter(|it| it.0 < before);
            let chosen = places.filter_map(|(place, it)| Some((place, choose(it)?)));
            found.items.extend(chosen.take(query.limit + 1));
            found.items.sort_by_key(|it| Reverse(it.0));
            if found.items.len() > query.limit {
                found.items.truncate(query.limit);
                let (last, _) = found.items[query.limit - 1];
                (found.complete_from, query.times.0) =
                    (found.complete_from.max(Some(last)), last.0);
            }
        }
        found.items.retain(|(place, _)| Some(*place) >= found.complete_from);
        found
    }
}

fn hole(cause: GapCause, after: End, end: End) -> Loss {
    // An entry is dated before it is appended.
    Loss {
        cause,
        numbers: Span(after.number + 1, end.number),
        times: Span(0, end.unix_us.max(after.unix_us)),
    }
}

/// Cuts the entries down to one excerpt, and returns whether that is full.
fn shorten(entries: &mut Vec<Entry>, limit: usize) -> bool {
    let mut weight = 0;
    let fitting = entries.iter().take(limit).take_while(|it| {
        let fits = weight < EXCERPT_WEIGHT;
        weight += it.weight();
        fits
    });
    let count = fitting.count();
    entries.truncate(count);
    count == limit || weight >= EXCERPT_WEIGHT
}
