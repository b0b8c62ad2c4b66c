//! The ways back: where a rollback goes, and which secrets it takes along.
//!
//! Code and settings go back. Secrets stay as they are, because one may have been replaced for
//! having leaked.

use std::collections::BTreeSet;
use std::sync::Arc;

use torpor_model::{Cause, Code, Generation, GenerationRecord, Release, Revision, ServiceId};

use super::catalog::{self, StoredGeneration};
use super::legacy::Rules;
use super::rows::{self, DiskError, Rows, Stop};
use crate::planted::{Bug, Planted};

/// The content of the generation `to`.
pub(super) fn to_generation(
    rows: &impl Rows,
    service: &ServiceId,
    to: Generation,
) -> Result<(Cause, Release), Stop> {
    let record = catalog::generation(rows, service, to)?;
    let record = record.ok_or_else(|| super::no_generation(service, to))?;
    let detail = format_args!("generation {to} of {service} has no release");
    let release = record.release.clone().ok_or_else(|| Code::Conflict.because(detail))?;
    Ok((Cause::RollbackTo(to), release))
}

/// The stable revision alone if `live` has a canary, and otherwise the stable revision before it.
pub(super) fn to_previous(
    rows: &impl Rows,
    service: &ServiceId,
    live: Option<&Release>,
    rules: Rules,
    planted: Planted,
) -> Result<(Cause, Release), Stop> {
    if planted.has(Bug::RollbackOneGeneration)
        && let [_, before] = &catalog::generations(rows, service, Generation(u64::MAX), 2)?[..]
    {
        return to_generation(rows, service, before.record.generation);
    }
    if let Some(Release { stable, canary: Some(_) }) = live {
        return Ok((Cause::Rollout, Release { stable: stable.clone(), canary: None }));
    }
    let differs = |old: &Release| live.is_none_or(|live| !is_alike(&old.stable, &live.stable));
    let previous = match newest(rows, service, Generation(u64::MAX), differs)? {
        None => before_redeploy(rows, service)?,
        previous => previous,
    };
    let Some((last, release)) = previous else {
        let detail =
            format_args!("{service} has no earlier generation with other code or settings");
        return Err(Code::GenerationNotFound.because(detail).into());
    };
    // The history names the generation in which that revision had every call, if it is still kept.
    // The old secrets are read from the generation that is named, so it must have the revision's last.
    let is_alone = |old: &Release| old.canary.is_none() && is_alike(&old.stable, &release.stable);
    let alone = newest(rows, service, last, is_alone)?
        .filter(|(_, old)| old.stable == release.stable || rules < Rules::Current);
    let (to, release) = alone.unwrap_or((last, release));
    Ok((Cause::RollbackTo(to), Release { canary: None, ..release }))
}

/// A deploy or a promotion can be undone even if it changed nothing, so that a script need not know.
fn before_redeploy(
    rows: &impl Rows,
    service: &ServiceId,
) -> Result<Option<(Generation, Release)>, DiskError> {
    let Some(current) = catalog::current(rows, service)? else { return Ok(None) };
    let before = newest(rows, service, Generation(current.generation.0 - 1), |_| true)?;
    let was_promoted = |old: &Release| {
        let (canary, live) = (old.canary.as_ref(), current.release.as_ref());
        canary.zip(live).is_some_and(|(canary, live)| is_alike(&canary.revision, &live.stable))
    };
    Ok(before.filter(|(_, old)| current.cause == Cause::Deploy || was_promoted(old)))
}

/// Whether they differ at most in their secrets, and in the images that hold those.
fn is_alike(one: &Revision, other: &Revision) -> bool {
    *one == Revision { secrets: one.secrets.clone(), images: one.images.clone(), ..other.clone() }
}

/// Gives `release` the secrets that the service has, or that it had when it was deleted. A canary's
/// own are as untried as its code, and go with it.
pub(super) fn keep_secrets(
    rows: &impl Rows,
    service: &ServiceId,
    release: &mut Release,
) -> Result<(), DiskError> {
    let (_, present) = newest(rows, service, Generation(u64::MAX), |_| true)?
        .expect("the release itself comes from the history");
    release.revisions_mut().for_each(|it| it.secrets = present.stable.secrets.clone());
    Ok(())
}

/// If `made` is a rollback, the secrets that its code had before and now lacks.
pub(super) fn missing_secrets(
    rows: &impl Rows,
    service: &ServiceId,
    made: &GenerationRecord,
) -> Result<Vec<String>, DiskError> {
    let Cause::RollbackTo(to) = made.cause else { return Ok(Vec::new()) };
    let Some(old) = catalog::generation(rows, service, to)? else { return Ok(Vec::new()) };
    let [old, made] = [&*old, made].map(|it| it.release.iter().flat_map(Release::revisions));
    let mut missing = BTreeSet::new();
    for (old, made) in old.zip(made) {
        missing.extend(old.secrets.0.keys().filter(|name| !made.secrets.0.contains_key(*name)));
    }
    Ok(missing.into_iter().cloned().collect())
}

/// The newest generation, from `from` down, whose release is `wanted`.
fn newest(
    rows: &impl Rows,
    service: &ServiceId,
    from: Generation,
    wanted: impl Fn(&Release) -> bool,
) -> Result<Option<(Generation, Release)>, DiskError> {
    for stored in catalog::history(rows, service, from) {
        let StoredGeneration { record, .. } = rows::decode(&stored?)?;
        let GenerationRecord { generation, release, .. } = Arc::unwrap_or_clone(record);
        if let Some(release) = release.filter(&wanted) {
            return Ok(Some((generation, release)));
        }
    }
    Ok(None)
}
