//! The limits of a service's replaced revisions that could call others, for as long as their keys may last.
//!
//! A recovery can lose such a key's record and keep its callees' writes. So the key must not be refused for
//! good, whatever the present revisions may do.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::{Digest, GenerationRecord, Limits, Release, ServiceId};

use crate::Route;
use crate::expiry::{self, GroupClock, GroupTime};
use crate::map::Hash;
use crate::rows::{self, DiskError, Key, Rows, RowsMut, Space};

/// More than a node adds to a key's timeouts and its retention.
const MARGIN: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
pub(crate) struct FormerCallers {
    /// With the longest `timeout` and `key_retention` of any.
    limits: Limits,
    until: GroupTime,
}

/// No receipt's key, and no claim's, has this length.
fn key(service: &ServiceId) -> Key {
    let Digest(name) = Digest::of(&rows::encode(service));
    Key::new(Space::Once).number(Hash::of_service(service).0).bytes(&name[..24])
}

pub(crate) fn callers(record: &GenerationRecord) -> impl Iterator<Item = &Limits> {
    let revisions = record.release.iter().flat_map(Release::revisions);
    revisions.filter(|it| !it.capabilities.allowed_services.is_empty()).map(|it| &it.limits)
}

impl Route {
    /// Of each revision under which a key that still counts may have called other services.
    pub fn callers_limits(&self) -> impl Iterator<Item = &Limits> {
        callers(&self.record).chain(self.former_callers.as_deref())
    }
}

impl FormerCallers {
    pub fn limits(rows: &impl Rows, service: &ServiceId) -> Result<Option<Box<Limits>>, DiskError> {
        Ok(key(service).get::<FormerCallers>(rows)?.map(|it| Box::new(it.limits)))
    }

    /// Keeps the limits of the `earlier` generation, unless the `next` has as long ones.
    pub fn replace(
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        service: &ServiceId,
        [earlier, next]: [&GenerationRecord; 2],
    ) -> Result<(), DiskError> {
        for mut limits in callers(earlier).copied() {
            let covers = |it: &Limits| {
                it.timeout >= limits.timeout && it.key_retention >= limits.key_retention
            };
            if callers(next).any(covers) {
                continue;
            }
            let mut until = clock.now + (2 * limits.timeout.0 + limits.key_retention.0 + MARGIN);
            if let Some(kept) = key(service).get::<FormerCallers>(rows)? {
                expiry::forget_now(rows, &key(service), kept.until)?;
                limits.timeout = limits.timeout.max(kept.limits.timeout);
                limits.key_retention = limits.key_retention.max(kept.limits.key_retention);
                until = until.max(kept.until);
            }
            clock.keep(rows, key(service), &FormerCallers { limits, until }, until, None)?;
        }
        Ok(())
    }
}
