//! The last claim of each recent leader, so that it can give its ticks back without having applied it.

use serde::{Deserialize, Serialize};

use super::Place;
use crate::Token;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};

/// A claim that so many other leaders' have followed can no longer be given back.
const CLAIMERS_MAX: usize = 8;

/// Names one entry that claims ticks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimId {
    /// The same throughout a leader's term.
    pub claimer: Token,
    pub number: u64,
}

/// It took what the index had `after` one place and `up_to` another. The cursor has passed those, so no
/// other tick comes to lie there, except after a rewind of format 5.
#[derive(Serialize, Deserialize)]
pub(super) struct LastClaim {
    pub id: ClaimId,
    pub after: Place,
    pub up_to: Place,
}

fn key() -> Key {
    Key::new(Space::Timeline).name("last claims")
}

impl LastClaim {
    pub fn store(self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        let mut newest_first: Vec<LastClaim> = key().get(rows)?.unwrap_or_default();
        newest_first.retain(|it| it.id.claimer != self.id.claimer);
        newest_first.insert(0, self);
        newest_first.truncate(CLAIMERS_MAX);
        key().put(rows, &newest_first)
    }

    /// None if that entry was never committed.
    pub fn find(rows: &impl Rows, id: ClaimId) -> Result<Option<LastClaim>, DiskError> {
        let all: Vec<LastClaim> = key().get(rows)?.unwrap_or_default();
        Ok(all.into_iter().find(|it| it.id == id))
    }

    pub fn forget_all(rows: &mut impl RowsMut) -> Result<(), DiskError> {
        rows.delete(&key().0)
    }
}
