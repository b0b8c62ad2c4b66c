//! Key-value data is linearizable, loses nothing that was confirmed, and is fenced.
//!
//! Each key is judged alone, by a search for one order of its accesses that explains every result.
//! A write with no result may be placed anywhere after its start, or nowhere, with one exception:
//! not after a confirmed access that began once its own activation was stale.

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::{Generation, Instant};

use crate::Rules;
use crate::catalog::{Catalog, Intent};
use crate::faults::Faults;
use crate::history::{Access, Action, Effect, FaultKind};
use crate::service::Service;
use crate::verdict::{At, Findings, Rule};

/// The search is exponential at worst. Beyond this, a key is reported as unjudged.
const STATES_MAX: usize = 20_000_000;

type Value = Option<String>;

#[derive(Clone, Debug)]
struct Step {
    effect: Effect,
    start: Instant,
    /// For a confirmed step its end, and for any other when its activation was stale.
    end: Instant,
    fences: bool,
}

pub fn check(
    service: &Service,
    catalog: &Catalog,
    faults: &Faults,
    rules: &Rules,
    findings: &mut Findings,
) {
    let mut keys = BTreeMap::<&str, Vec<&Access>>::new();
    service.accesses.iter().for_each(|it| keys.entry(&it.key).or_default().push(it));
    for (key, accesses) in keys {
        let (mut confirmed, mut possible) = erasures(catalog, rules);
        for access in accesses {
            let (effect, start) = (access.effect.clone(), access.start);
            match access.end {
                Some(end) => confirmed.push(Step { fences: true, effect, start, end }),
                None => {
                    let end = stale_at(access, faults, rules);
                    possible.push(Step { effect, start, end, fences: false });
                }
            }
        }
        match Search::new(confirmed, possible).run() {
            Ok(()) => {}
            Err(None) => findings.leave_unjudged(),
            Err(Some(Step { effect, start, end, .. })) => {
                let (start, end) = (At(start), At(end));
                let detail =
                    format_args!("no order explains {effect:?} of {key:?} ({start} to {end})");
                findings.add(Rule::NotLinearizable, detail);
            }
        }
    }
}

/// A node that is out for longer than a lease has a gap in it.
fn stale_at(access: &Access, faults: &Faults, rules: &Rules) -> Instant {
    let outages = faults.of(access.holder).filter(|fault| fault.kind != FaultKind::Slow);
    let lapses = outages.filter_map(|fault| {
        let [from, until] = fault.certain();
        let lapse = from.max(access.start) + rules.lease;
        (lapse < until).then_some(lapse)
    });
    lapses.fold(access.deadline, Instant::min)
}

/// A purge deletes each key. A deploy finds them gone only if a delete before it can have expired.
fn erasures(catalog: &Catalog, rules: &Rules) -> (Vec<Step>, Vec<Step>) {
    let (mut confirmed, mut possible) = (Vec::new(), Vec::new());
    for Intent { action, start, end, generations } in &catalog.intents {
        let before = generations.first().map(|it| Generation(it.0 - 1));
        let mut start = *start;
        let steps = match action {
            Action::Purge if generations.is_empty() => &mut possible,
            Action::Purge => &mut confirmed,
            Action::Deploy { .. } => match deleted_since(catalog, before) {
                Some(deleted) if deleted + rules.keep_deleted < *end => {
                    start = start.max(deleted + rules.keep_deleted);
                    &mut possible
                }
                _ => continue,
            },
            _ => continue,
        };
        steps.push(Step { effect: Effect::Set(None), start, end: *end, fences: false });
    }
    (confirmed, possible)
}

/// The earliest start of a delete that `generation` can be. Any change of an unknown place may have
/// followed a delete that has no known successor.
fn deleted_since(catalog: &Catalog, generation: Option<Generation>) -> Option<Instant> {
    let known = generation.filter(|it| catalog.actions.contains_key(it));
    let fits = |delete: &&Intent| match (known, delete.generations.first()) {
        (Some(known), _) => delete.generations.contains(&known),
        (None, own) => own.is_none_or(|own| !catalog.actions.contains_key(&own.next())),
    };
    let deletes = catalog.intents.iter().filter(|it| it.action == Action::Delete);
    deletes.filter(fits).map(|it| it.start).min()
}

impl Effect {
    pub fn writes(&self) -> bool {
        matches!(self, Effect::Set(_) | Effect::Increment { .. } | Effect::Swap { .. })
    }

    /// The value afterwards, or None if this cannot have happened to `value`.
    fn after(&self, value: &Value) -> Option<Value> {
        match self {
            Effect::Get(got) => (got == value).then(|| value.clone()),
            Effect::Exists(exists) => (*exists == value.is_some()).then(|| value.clone()),
            Effect::Mismatch { expected } => (expected != value).then(|| value.clone()),
            Effect::Set(new) => Some(new.clone()),
            Effect::Swap { expected, new } => (expected == value).then(|| Some(new.clone())),
            Effect::Increment { delta, sum } => {
                let new = value.as_deref().unwrap_or("0").parse::<i64>().ok()? + delta;
                sum.is_none_or(|sum| sum == new).then(|| Some(new.to_string()))
            }
        }
    }

    fn seen(&self) -> Option<&String> {
        match self {
            Effect::Get(it)
            | Effect::Mismatch { expected: it }
            | Effect::Swap { expected: it, .. } => it.as_ref(),
            _ => None,
        }
    }
}

struct Search {
    /// Ordered by their ends.
    confirmed: Vec<Step>,
    /// Ordered by when they are stale.
    possible: Vec<Step>,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// The first confirmed step that is not placed, and the later ones that are.
    next: usize,
    early: BTreeSet<usize>,
    /// The possible steps that were placed, or are fenced off.
    spent: BTreeSet<usize>,
    value: Value,
}

impl Search {
    fn new(mut confirmed: Vec<Step>, mut possible: Vec<Step>) -> Search {
        // Texts that nobody saw are all alike, so that only one of their writes need be tried.
        let all = confirmed.iter().chain(&possible);
        let seen: BTreeSet<String> = all.filter_map(|step| step.effect.seen().cloned()).collect();
        for step in &mut possible {
            if let Effect::Set(Some(new)) | Effect::Swap { new, .. } = &mut step.effect
                && !seen.contains(new)
                && new.parse::<i64>().is_err()
            {
                *new = "\0unseen".into();
            }
        }
        confirmed.sort_by_key(|step| step.end);
        possible.sort_by_key(|step| step.end);
        Search { confirmed, possible }
    }

    /// Fails with the step that no order gets past, or with None if the search is too large.
    fn run(&self) -> Result<(), Option<Step>> {
        let (mut stack, mut visited, mut furthest) = (vec![State::default()], BTreeSet::new(), 0);
        while let Some(state) = stack.pop() {
            if state.next == self.confirmed.len() {
                return Ok(());
            }
            if visited.len() == STATES_MAX {
                return Err(None);
            }
            furthest = furthest.max(state.next);
            if visited.insert(state.clone()) {
                stack.extend(self.successors(&state).into_iter().rev());
            }
        }
        Err(Some(self.confirmed[furthest].clone()))
    }

    /// The likeliest first.
    fn successors(&self, state: &State) -> Vec<State> {
        let horizon = self.confirmed[state.next].end;
        let mut successors = Vec::new();
        for (index, step) in self.confirmed.iter().enumerate().skip(state.next) {
            let is_open = step.start <= horizon && !state.early.contains(&index);
            let Some(value) = is_open.then(|| step.effect.after(&state.value)).flatten() else {
                continue;
            };
            let placed = self.place(state, index, value);
            // A read that fits now rules out nothing that it would allow later, unless it fences a write off.
            if !step.effect.writes() && placed.spent == state.spent {
                return vec![placed];
            }
            successors.push(placed);
        }
        let mut tried = Vec::new();
        for (index, step) in self.possible.iter().enumerate() {
            if step.start > horizon || state.spent.contains(&index) || tried.contains(&&step.effect)
            {
                continue;
            }
            tried.push(&step.effect);
            if let Some(value) = step.effect.after(&state.value).filter(|it| *it != state.value) {
                let spent = state.spent.iter().copied().chain([index]).collect();
                successors.push(State { value, spent, ..state.clone() });
            }
        }
        successors
    }

    fn place(&self, state: &State, index: usize, value: Value) -> State {
        let (step, mut state) = (&self.confirmed[index], State { value, ..state.clone() });
        state.early.insert(index);
        while state.early.remove(&state.next) {
            state.next += 1;
        }
        if step.fences {
            state.spent.extend(0..self.possible.partition_point(|it| it.end < step.start));
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Record;

    const DEADLINE: u64 = 10;

    /// Each access has a start, and an end unless its result is unknown.
    fn is_sound(accesses: &[(Effect, u64, Option<u64>)]) -> bool {
        let record = |(effect, start, end): &(Effect, u64, Option<u64>)| {
            Record::Access(Access {
                service: torpor_model::ServiceId::from_host("s.t.d", "d").unwrap(),
                key: "k".into(),
                effect: effect.clone(),
                holder: 0,
                start: Instant(*start),
                end: end.map(Instant),
                deadline: Instant(start + DEADLINE),
            })
        };
        crate::check(&accesses.iter().map(record).collect::<Vec<_>>(), &Rules::default()).held()
    }

    fn set(value: &str) -> Effect {
        Effect::Set(Some(value.into()))
    }

    fn get(value: &str) -> Effect {
        Effect::Get(Some(value.into()))
    }

    #[test]
    fn a_read_may_miss_only_a_write_that_it_overlaps() {
        let read_from = |start| {
            is_sound(&[(set("a"), 0, Some(1)), (set("b"), 2, Some(4)), (get("a"), start, Some(6))])
        };
        assert!(read_from(3) && !read_from(5));
    }

    #[test]
    fn an_unknown_increment_counts_once_or_never() {
        let add = |sum| Effect::Increment { delta: 1, sum };
        let next = |sum| is_sound(&[(add(None), 0, None), (add(Some(sum)), 20, Some(21))]);
        assert_eq!([1, 2, 3].map(next), [true, true, false]);
    }

    #[test]
    fn two_swaps_from_one_value_cannot_both_win() {
        let swap = |new: &str| (Effect::Swap { expected: None, new: new.into() }, 0, Some(9));
        assert!(is_sound(&[swap("a"), (Effect::Mismatch { expected: None }, 0, Some(9))]));
        assert!(!is_sound(&[swap("a"), swap("b")]));
    }

    #[test]
    fn a_delete_excuses_no_loss_from_before_it_expired() {
        use crate::fixtures::{change, deploy, ms, service};
        let access = |effect, at| {
            let (service, key, start, end) = (service(), "k".into(), ms(at), ms(at + 1));
            Access { service, key, effect, holder: 0, start, end: Some(end), deadline: end }.into()
        };
        let holds = |deleted_at, kept_ms| {
            let history: [Record; 5] = [
                deploy(1, 0, 1).acknowledged(1).into(),
                access(set("a"), 10),
                change(Action::Delete, deleted_at, deleted_at + 1).into(),
                deploy(2, 20, 21).into(),
                access(Effect::Get(None), 30),
            ];
            let keep_deleted = std::time::Duration::from_millis(kept_ms);
            crate::check(&history, &Rules { keep_deleted, ..Rules::default() }).held()
        };
        assert!(holds(15, 0) && !holds(100, 0) && !holds(15, 100));
    }

    #[test]
    fn a_stale_write_cannot_appear_after_a_read_that_missed_it() {
        let appears = |start| {
            let missed = (Effect::Get(None), start, Some(20));
            is_sound(&[(set("old"), 0, None), missed, (get("old"), 21, Some(22))])
        };
        assert!(appears(DEADLINE - 1) && !appears(DEADLINE + 1));
    }

    #[test]
    fn a_stale_write_cannot_overtake_a_later_one() {
        let overtakes = |start| {
            is_sound(&[
                (set("old"), 0, None),
                (set("new"), start, Some(20)),
                (get("old"), 21, Some(22)),
            ])
        };
        assert!(overtakes(DEADLINE - 1) && !overtakes(DEADLINE + 1));
    }
}
