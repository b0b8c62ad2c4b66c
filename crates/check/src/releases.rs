//! Promise 1, for the ways back: what each generation holds, worked out from the acknowledged
//! changes alone, and that every guest is given its generation's secret.
//!
//! Every deploy is taken to differ from all others in its code or its settings.

use std::collections::BTreeMap;

use torpor_model::Generation;

use crate::history::Action;
use crate::service::Service;
use crate::verdict::{At, Findings, Rule};

/// None where changes whose results are unknown leave it open.
type Known<T> = Option<T>;

/// The known generations. A delete has no release.
pub type Releases = BTreeMap<Generation, Option<Release>>;

#[derive(Clone, Copy)]
pub struct Release {
    stable: Revision,
    canary: Option<Revision>,
}

#[derive(Clone, Copy, Debug)]
struct Revision {
    deployed: Generation,
    version: u64,
    secret: Known<Option<u64>>,
}

impl Release {
    fn of(stable: Revision) -> Release {
        Release { stable, canary: None }
    }

    fn revisions(self) -> impl Iterator<Item = Revision> {
        std::iter::once(self.stable).chain(self.canary)
    }

    pub fn versions(self) -> impl Iterator<Item = u64> {
        self.revisions().map(|revision| revision.version)
    }

    fn with_secret(self, secret: Known<Option<u64>>) -> Release {
        let with = |revision| Revision { secret, ..revision };
        Release { stable: with(self.stable), canary: self.canary.map(with) }
    }
}

pub fn derive(actions: &BTreeMap<Generation, Action>) -> Releases {
    let mut known = Releases::new();
    for (&generation, &action) in actions {
        let release =
            if action.deletes() { Some(None) } else { next(&known, generation, action).map(Some) };
        known.extend(release.map(|release| (generation, release)));
    }
    known
}

fn next(known: &Releases, generation: Generation, action: Action) -> Known<Release> {
    let earlier = || (1..generation.0).rev().map_while(|it| known.get(&Generation(it)).copied());
    let live = earlier().next().flatten();
    let present = earlier().flatten().next().and_then(|it| it.stable.secret);
    let new = |version| Revision { deployed: generation, version, secret: Some(Some(version)) };
    Some(match action {
        Action::Deploy { version } => Release::of(new(version)),
        Action::Canary { version } => Release { canary: Some(new(version)), ..live? },
        Action::Rollout { percent: 0 } => Release::of(live?.stable),
        Action::Rollout { percent: 100 } => Release::of(live?.canary?),
        Action::Rollout { .. } | Action::Hold => live?,
        Action::Secret { value } => live?.with_secret(Some(value)),
        Action::Rollback { to } => (*known.get(&to)?)?.with_secret(present),
        Action::RollbackWithSecrets { to } => (*known.get(&to)?)?,
        Action::RollbackToPrevious { with_secrets } => {
            let left = live.filter(|it| it.canary.is_none()).map(|it| it.stable.deployed);
            let previous = earlier().flatten().find(|it| Some(it.stable.deployed) != left)?;
            Release::of(previous.stable).with_secret(present.filter(|_| !with_secrets))
        }
        Action::Delete | Action::Purge => unreachable!("these leave no release"),
    })
}

pub fn check(service: &Service, releases: &Releases, findings: &mut Findings) {
    for run in &service.runs {
        let Some(Some(release)) = releases.get(&run.generation) else { continue };
        let fits = |it: Revision| {
            it.version == run.version
                && (run.reads_files || it.secret.is_none_or(|secret| secret == run.secret))
        };
        if !release.revisions().any(fits) {
            let (generation, held) = (run.generation, Vec::from_iter(release.revisions()));
            let detail = format_args!(
                "version {} ran at {} with the secret {:?}, but generation {generation} is {held:?}",
                run.version,
                At(run.start),
                run.secret
            );
            findings.add(Rule::WrongRevision, detail);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;
    use crate::history::{Record, Run};

    /// Whether `version` may run with `secret` after these changes, which follow a deploy of 1.
    fn may_run(actions: &[Action], version: u64, secret: u64) -> bool {
        let all = [Action::Deploy { version: 1 }].into_iter().chain(actions.iter().copied());
        let mut history: Vec<Record> = all
            .zip(1..)
            .map(|(it, n)| change(it, 2 * n, 2 * n + 1).acknowledged(n).into())
            .collect();
        let generation = Generation(history.len() as u64);
        history.push(Run { generation, version, secret: Some(secret), ..run(1, 90, 91) }.into());
        !crate::check(&history, &Default::default()).counts.contains_key(&Rule::WrongRevision)
    }

    #[test]
    fn only_a_rollback_that_asks_for_it_revives_a_secret() {
        let (set, to) = (Action::Secret { value: Some(7) }, Generation(1));
        let back = [set, Action::Delete, Action::Rollback { to }];
        assert!(may_run(&back, 1, 7) && !may_run(&back, 1, 1));
        let asked = [set, Action::RollbackWithSecrets { to }];
        assert!(may_run(&asked, 1, 1) && !may_run(&asked, 1, 7));
        let dropped = [Action::Canary { version: 2 }, Action::Rollout { percent: 0 }];
        assert!(may_run(&dropped, 1, 1) && !may_run(&dropped, 1, 2));
    }

    #[test]
    fn a_bare_rollback_leaves_only_the_last_stable_revision() {
        let (canary, back) =
            (Action::Canary { version: 2 }, Action::RollbackToPrevious { with_secrets: false });
        let promoted = [canary, Action::Rollout { percent: 100 }, back];
        for (actions, secret) in [(&[canary, back][..], 1), (&promoted, 2)] {
            assert!(may_run(actions, 1, secret) && !may_run(actions, 2, 2));
        }
    }
}
