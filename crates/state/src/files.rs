//! How the code rows of a service's [listings and parts](torpor_model::files) hold each other.
//!
//! A listing gets its row only if all its parts have theirs. Each part counts the listings' rows that
//! name it, and stays while there is one. So a generation that names a listing holds all its files.

use serde::{Deserialize, Serialize};
use torpor_model::activation::ComponentFacts;
use torpor_model::files::{Role, UploadKind, part_name};
use torpor_model::preparation::{PrepareWhen, Recipe};
use torpor_model::{Code, Digest, Route, ServiceId};

use super::ShardResponse;
use super::catalog::code_key;
use super::code::{find, forget, not_uploaded};
use super::expiry::GroupClock;
use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Stop};
use crate::planted::{Bug, Planted};

/// Follows the facts in the row. Most components have none.
#[derive(Serialize, Deserialize)]
pub(super) enum Ties {
    Part {
        bytes: u32,
        listings: u32,
    },
    /// With the names of the parts that count it. Only a recovery takes any away.
    Listing {
        parts: Vec<Digest>,
        is_whole: bool,
    },
    Preparable(PrepareWhen),
    Image(Box<Recipe>),
}

type CodeRow = (ComponentFacts, Option<Ties>);

impl Ties {
    pub fn of(rows: &impl Rows, key: &Key) -> Result<Option<Ties>, DiskError> {
        Ok(key.get_extended(rows)?.and_then(|(_, ties): CodeRow| ties))
    }
}

/// The ties of an upload that is being recorded at `key`. Nothing is written if it is rejected.
pub(super) fn tie(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    key: &Key,
    role: Role,
) -> Result<Option<Ties>, Stop> {
    let (needed, mut held) = match (role, Ties::of(rows, key)?) {
        (Role::Component, _) => return Ok(None),
        (Role::Preparable(when), _) => return Ok(Some(Ties::Preparable(when))),
        (Role::Image(recipe), _) => return Ok(Some(Ties::Image(recipe))),
        (Role::Part { bytes }, ties) => return Ok(ties.or(Some(Ties::Part { bytes, listings: 0 }))),
        (Role::Listing { parts }, Some(Ties::Listing { parts: held, .. })) => (parts, held),
        (Role::Listing { parts }, _) => (parts, Vec::new()),
    };
    let mut new = Vec::new();
    for (digest, needed) in needed {
        let name = part_name(digest);
        let Some(Ties::Part { bytes, .. }) = Ties::of(rows, &code_key(service, name))? else {
            let detail = format_args!("the part {digest} was not uploaded to {service}");
            return Err(Code::ComponentNotFound.because(detail).into());
        };
        if bytes < needed {
            let detail =
                format_args!("a file ends at byte {needed} of {digest}, which has {bytes}");
            return Err(Code::InvalidRequest.because(detail).into());
        }
        new.extend(held.binary_search(&name).is_err().then_some(name));
    }
    new.iter().try_for_each(|name| count(rows, service, *name, 1).map(drop))?;
    held.extend(new);
    held.sort();
    Ok(Some(Ties::Listing { parts: held, is_whole: true }))
}

/// Leaves out the parts that a planted bug overlooks.
pub(super) fn as_planted(
    rows: &impl Rows,
    service: &ServiceId,
    mut role: Role,
    planted: Planted,
) -> Result<Role, DiskError> {
    if let Role::Listing { parts } = &mut role
        && (planted.has(Bug::ListingWithoutParts) || planted.has(Bug::UnheldParts))
    {
        for (digest, bytes) in std::mem::take(parts) {
            let is_there = rows.get(&code_key(service, part_name(digest)).0)?.is_some();
            parts.extend((is_there != planted.has(Bug::UnheldParts)).then_some((digest, bytes)));
        }
    }
    Ok(role)
}

/// Changes the number of a part's listings. Returns whether it has none now.
pub(super) fn count(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    part: Digest,
    change: i32,
) -> Result<bool, DiskError> {
    let key = code_key(service, part);
    let Some((facts, Some(Ties::Part { bytes, listings }))): Option<CodeRow> =
        key.get_extended(rows)?
    else {
        return Ok(false);
    };
    let listings = listings.saturating_add_signed(change);
    key.put(rows, &(facts, Ties::Part { bytes, listings })).map(|()| listings == 0)
}

/// The facts of what a route names, if that is of the route's kind, and all there.
pub(super) fn facts_for(
    rows: &impl Rows,
    service: &ServiceId,
    route: &Route,
) -> Result<ComponentFacts, Stop> {
    let digest = route.component;
    let row: Option<CodeRow> = code_key(service, digest).get_extended(rows)?;
    let (facts, ties) = row.ok_or_else(|| not_uploaded(service, digest))?;
    let (code, fault) = match (&route.files, ties) {
        (None, None | Some(Ties::Preparable(_)))
        | (Some(_), Some(Ties::Listing { is_whole: true, .. })) => return Ok(facts),
        (Some(_), Some(Ties::Listing { .. })) => (Code::ComponentNotFound, "has lost some files"),
        (Some(_), _) => (Code::InvalidComponent, "is no listing of files"),
        (None, _) => (Code::InvalidComponent, "is no component"),
    };
    Err(code.because(format_args!("{digest} {fault}")).into())
}

/// An upload of another kind counts as absent.
pub(super) fn find_upload(
    rows: &impl Rows,
    service: &ServiceId,
    (name, wanted): (Digest, UploadKind),
) -> Result<ShardResponse, DiskError> {
    let kind = match Ties::of(rows, &code_key(service, name))? {
        None | Some(Ties::Preparable(_)) => Some(UploadKind::Component),
        Some(Ties::Part { .. }) => Some(UploadKind::Part),
        Some(Ties::Listing { .. }) => Some(UploadKind::Listing),
        Some(Ties::Image(_)) => None,
    };
    match kind == Some(wanted) {
        true => find(rows, service, name),
        false => Ok(ShardResponse::Rejected(not_uploaded(service, name))),
    }
}

/// A recovery's part, for any code row. A lost part that is uploaded again will not count its old listings.
pub(super) fn forget_lost(
    rows: &mut impl RowsMut,
    row: &Row,
    is_lost: impl Fn(&Digest) -> bool,
) -> Result<(), DiskError> {
    let Some((service, (_, name))) = row.service_of_code().zip(row.code()) else { return Ok(()) };
    match rows::decode_extended::<ComponentFacts, _>(&row.value)? {
        (_, Some(Ties::Listing { .. } | Ties::Image(_))) if is_lost(&name) => {
            let now = GroupClock::load(rows)?.now;
            forget(rows, &service, name, now).map(drop)
        }
        _ if is_lost(&name) => rows.delete(&row.key),
        (facts, Some(Ties::Listing { mut parts, .. })) if parts.iter().any(&is_lost) => {
            parts.retain(|part| !is_lost(part));
            Key(row.key.to_vec()).put(rows, &(facts, Ties::Listing { parts, is_whole: false }))
        }
        _ => Ok(()),
    }
}
