//! How sealed secrets pass from one generation to the next, and what stays of them after the last. No key is needed for that.

use torpor_model::secret::{Fingerprints, Sealed};
use torpor_model::{Code, GenerationRecord, Problem, Release, Revision, ServiceId};

use super::legacy::{Rules, migration};
use super::rows::{DiskError, Key, Rows, RowsMut, Space};

/// A new revision keeps the secrets of the newest live one, except where it brings its own.
pub(super) fn inherit(new: &Revision, live: Option<&Release>) -> Result<Revision, Problem> {
    let mut secrets = live.map(|release| release.newest().secrets.clone()).unwrap_or_default();
    secrets.0.extend(new.secrets.0.clone());
    secrets.validate().map_err(|invalid| Code::InvalidRequest.because(invalid))?;
    Ok(Revision { secrets, ..new.clone() })
}

pub(super) fn change(
    live: &Release,
    name: &str,
    value: Option<&Sealed>,
) -> Result<Release, Problem> {
    if value.is_none() && !live.revisions().any(|it| it.secrets.0.contains_key(name)) {
        return Err(Code::NotFound.because(format_args!("the service has no secret {name}")));
    }
    let mut release = live.clone();
    for Revision { secrets, .. } in release.revisions_mut() {
        match value {
            Some(value) => secrets.0.insert(name.into(), value.clone()),
            None => secrets.0.remove(name),
        };
        secrets.validate().map_err(|invalid| Code::InvalidRequest.because(invalid))?;
    }
    Ok(release)
}

/// Of the secrets that have left the service's history.
pub(super) fn former(rows: &impl Rows, service: &ServiceId) -> Result<Fingerprints, DiskError> {
    Ok(Key::of_service(Space::FormerSecrets, service).get(rows)?.unwrap_or_default())
}

pub(super) fn add_former(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    added: &Fingerprints,
) -> Result<(), DiskError> {
    if added.is_empty() {
        return Ok(());
    }
    let mut former = former(rows, service)?;
    former.add_all(added);
    Key::of_service(Space::FormerSecrets, service).put(rows, &former)
}

/// The secrets of the `older` generations that `newest` does not have.
pub(super) fn gone<'a>(
    newest: &'a GenerationRecord,
    older: impl Iterator<Item = &'a GenerationRecord>,
) -> impl Iterator<Item = (&'a String, &'a Sealed)> {
    let secrets = |record: &'a GenerationRecord| {
        record.release.iter().flat_map(Release::revisions).flat_map(|it| &it.secrets.0)
    };
    older.flat_map(secrets).filter(move |it| !secrets(newest).any(|kept| kept == *it))
}

/// Keeps fingerprints of the secrets of the `dropped` generations. Those that `newest` has get theirs when it goes.
pub(super) fn retire<'a>(
    rows: &mut impl RowsMut,
    (service, newest): (&ServiceId, &'a GenerationRecord),
    dropped: impl Iterator<Item = &'a GenerationRecord>,
    rules: Rules,
) -> Result<(), DiskError> {
    let mut gone = gone(newest, dropped).peekable();
    if gone.peek().is_none() || rules != Rules::Current || !migration::has_begun(rows)? {
        return Ok(());
    }
    let mut former = former(rows, service)?;
    gone.for_each(|(name, sealed)| former.add(name, sealed));
    Key::of_service(Space::FormerSecrets, service).put(rows, &former)
}
