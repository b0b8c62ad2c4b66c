//! Promise 1, for changes: each gets at most one generation, numbers only rise, and every
//! generation that anybody saw was made by a change of its own, and runs that change's code.

use std::collections::{BTreeMap, BTreeSet};

use torpor_model::{Generation, Instant};

use crate::catalog::{Catalog, Intent, Sighting};
use crate::history::Action;
use crate::service::Service;
use crate::verdict::{At, Findings, Rule};

pub fn check(service: &Service, catalog: &Catalog, findings: &mut Findings) {
    let owners = check_numbers(catalog, findings);
    let mut orphans = BTreeMap::<Generation, Orphan>::new();
    for sighting in &catalog.sightings {
        check_version(sighting, catalog, findings);
        if !owners.contains_key(&sighting.generation) {
            let new = || Orphan { first_seen: sighting.end, versions: BTreeSet::new() };
            let orphan = orphans.entry(sighting.generation).or_insert_with(new);
            orphan.first_seen = orphan.first_seen.min(sighting.end);
            orphan.versions.extend(sighting.version);
        }
    }
    check_orphans(&orphans, catalog, findings);
    for read in &service.reads {
        if let Some(asked) = read.asked
            && read.generation != Some(asked)
            && owners.contains_key(&asked)
            && asked <= catalog.acknowledged.before(read.start)
            && !catalog.may_be_deleted(asked, read.end)
        {
            let detail = format_args!("generation {asked} was gone at {}", At(read.start));
            findings.add(Rule::LostGeneration, detail);
        }
    }
}

/// Returns the change that each acknowledged generation belongs to.
fn check_numbers(catalog: &Catalog, findings: &mut Findings) -> BTreeMap<Generation, Action> {
    let mut owners = BTreeMap::new();
    for Intent { action, start, generations, .. } in &catalog.intents {
        let change = format_args!("{action:?}, started at {},", At(*start));
        if generations.len() > 1 {
            findings.add(Rule::ChangeRepeated, format_args!("{change} got {generations:?}"));
        }
        let passed = catalog.sighted.before(*start);
        for &generation in generations {
            let rival = owners.insert(generation, *action);
            // Deleting what is deleted may be answered with the delete that is already there.
            let repeats = action.deletes() && rival.is_none_or(Action::deletes);
            if generation < passed || (!repeats && (generation == passed || rival.is_some())) {
                let detail = format_args!(
                    "{change} got generation {generation}; {passed} was already seen, \
                     and the number's other owner is {rival:?}"
                );
                findings.add(Rule::GenerationReused, detail);
            }
        }
    }
    owners
}

fn check_version(sighting: &Sighting, catalog: &Catalog, findings: &mut Findings) {
    let Sighting { call, end, generation, version: Some(version) } = *sighting else { return };
    let uploaded = |intent: &Intent| {
        intent.start <= end
            && [Action::Deploy { version }, Action::Canary { version }].contains(&intent.action)
    };
    let known = catalog.versions(generation);
    if !known
        .as_ref()
        .map_or_else(|| catalog.intents.iter().any(uploaded), |it| it.contains(&version))
    {
        let detail = format_args!("saw version {version} in generation {generation} of {known:?}");
        findings.blame(Rule::WrongVersion, call, detail);
    }
}

/// A generation that was seen, but acknowledged to nobody.
struct Orphan {
    first_seen: Instant,
    versions: BTreeSet<u64>,
}

/// Gives each orphan its own change among those whose result is unknown: a bipartite matching.
fn check_orphans(
    orphans: &BTreeMap<Generation, Orphan>,
    catalog: &Catalog,
    findings: &mut Findings,
) {
    let parents_of = |(generation, orphan)| -> Vec<usize> {
        let fits = |index: &usize| explains(&catalog.intents[*index], generation, orphan, catalog);
        (0..catalog.intents.len()).filter(fits).collect()
    };
    let parents: Vec<_> = orphans.iter().map(parents_of).collect();
    let mut children = BTreeMap::new();
    for (index, (generation, orphan)) in orphans.iter().enumerate() {
        if !adopt(index, &parents, &mut children, &mut BTreeSet::new()) {
            let (seen, versions) = (At(orphan.first_seen), &orphan.versions);
            let detail = format_args!(
                "no change can have made generation {generation}, \
                 seen at {seen} with the versions {versions:?}"
            );
            findings.add(Rule::PhantomGeneration, detail);
        }
    }
}

fn explains(intent: &Intent, generation: &Generation, orphan: &Orphan, catalog: &Catalog) -> bool {
    let fits = |version: &u64| match intent.action {
        Action::Deploy { version: own } => own == *version,
        Action::Rollback { to } | Action::RollbackWithSecrets { to } => {
            catalog.versions(to).is_none_or(|it| it.contains(version))
        }
        action => !action.deletes(),
    };
    intent.generations.is_empty()
        && intent.start <= orphan.first_seen
        && catalog.sighted.before(intent.start) < *generation
        && orphan.versions.iter().all(fits)
}

/// Finds a parent for `orphan`, moving other orphans to other parents where that helps.
fn adopt(
    orphan: usize,
    parents: &[Vec<usize>],
    children: &mut BTreeMap<usize, usize>,
    tried: &mut BTreeSet<usize>,
) -> bool {
    let free = parents[orphan].iter().find(|parent| !children.contains_key(parent));
    let parent = free.or_else(|| {
        let freed = |parent: &&usize| {
            tried.insert(**parent) && adopt(children[parent], parents, children, tried)
        };
        parents[orphan].iter().find(freed)
    });
    parent.map(|parent| children.insert(*parent, orphan)).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    fn first() -> crate::history::Change {
        deploy(1, 0, 1).acknowledged(1)
    }

    #[test]
    fn numbers_must_rise_unless_changes_race() {
        let second = || deploy(2, 2, 5).acknowledged(3);
        assert_eq!(broken![second(), deploy(3, 4, 9).acknowledged(2)], []);
        assert_eq!(broken![second(), deploy(3, 6, 9).acknowledged(2)], [Rule::GenerationReused]);
        assert_eq!(broken![second(), deploy(3, 4, 9).acknowledged(3)], [Rule::GenerationReused]);
    }

    #[test]
    fn a_retry_gets_the_same_generation() {
        let retry = |generation| deploy(1, 2, 3).key("k").acknowledged(generation);
        assert_eq!(broken![first().key("k"), retry(1)], []);
        assert_eq!(broken![first().key("k"), retry(2)], [Rule::ChangeRepeated]);
    }

    #[test]
    fn a_rejected_change_never_takes_effect() {
        let seen = || call(1, 50, 51).success(2, 2);
        assert_eq!(
            broken![first(), deploy(2, 2, 3).rejected(), seen()],
            [Rule::PhantomGeneration, Rule::WrongVersion]
        );
        let (lost, retry) = (deploy(2, 2, 3).key("k"), deploy(2, 4, 5).key("k").rejected());
        assert_eq!(broken![first(), lost, retry, seen()], []);
    }

    #[test]
    fn an_unknown_change_takes_effect_at_any_later_time_but_once() {
        let known = || deploy(3, 4, 5).acknowledged(2);
        let seen = |id, generation| call(id, 50, 51).success(generation, 2);
        assert_eq!(broken![deploy(2, 2, 3), known(), seen(1, 3)], []);
        assert_eq!(
            broken![deploy(2, 2, 3), known(), seen(1, 3), seen(2, 4)],
            [Rule::PhantomGeneration]
        );
    }

    #[test]
    fn orphans_swap_parents_until_each_has_one() {
        let (vague, exact) = (read(5, 6, Some(1)), call(1, 7, 8).success(2, 1));
        assert_eq!(broken![deploy(1, 0, 1), deploy(2, 0, 1), vague, exact], []);
    }

    #[test]
    fn a_generation_is_not_seen_before_its_change_starts() {
        let early = call(1, 2, 3).success(2, 2);
        assert_eq!(broken![early, deploy(2, 4, 5).acknowledged(2)], [Rule::GenerationReused]);
    }

    #[test]
    fn a_generation_runs_its_own_version() {
        let after = |action, version| {
            let (second, third) = (deploy(2, 2, 3).acknowledged(2), change(action, 4, 5));
            broken![first(), second, third.acknowledged(3), call(1, 6, 7).success(3, version)]
        };
        let rollback = Action::Rollback { to: Generation(1) };
        assert_eq!(after(rollback, 1), []);
        assert_eq!(after(rollback, 2), [Rule::WrongVersion]);
        assert_eq!(after(Action::Canary { version: 3 }, 2), []);
        assert_eq!(after(Action::Canary { version: 3 }, 1), [Rule::WrongVersion]);
        assert_eq!(after(Action::Delete, 2), [Rule::WrongVersion]);
    }

    #[test]
    fn an_acknowledged_generation_stays_readable() {
        let audit =
            |found| crate::history::Read { asked: Some(Generation(1)), ..read(2, 3, found) };
        assert_eq!(broken![first(), audit(Some(1))], []);
        assert_eq!(broken![first(), audit(None)], [Rule::LostGeneration]);
    }
}
