//! What a group does first when it goes on from a state that may lack what clients were told.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_model::{Digest, Generation, GenerationRecord, ServiceId};

use super::catalog::StoredGeneration;
use super::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space};
use super::{home, placement};
use crate::map::{ClusterMap, Hash};

/// How far numbers skip at the least, even if the clock is wrong.
const GENERATIONS_SKIPPED_MIN: u64 = 1_000_000;
/// A leader claims a tick less than this before it is due.
const CLAIMED_AHEAD_MS: u64 = 1000;
const SCAN_ROWS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RescueCommand {
    /// For a shard. Whatever was lost happened before this time.
    Resume { unix_ms: u64 },
    /// For a root, which has no other state.
    Map(Arc<ClusterMap>),
    /// No copy of these is left. A replica that wants them could never become whole.
    ForgetCode(BTreeSet<Digest>),
}

/// The default is that of a shard which never lost anything.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Resumed {
    /// Any number up to this may have been given to a generation that was lost. The time serves for
    /// it, because no state can: the same backup may be restored twice, and an empty shard knows nothing.
    pub generation: Generation,
    /// Any tick up to this may have fired with no record of it.
    pub tick_ms: u64,
}

fn resumed_key() -> Key {
    Key::new(Space::Clock).name("resumed")
}

impl Resumed {
    pub fn load(rows: &impl Rows) -> Result<Resumed, DiskError> {
        Ok(resumed_key().get(rows)?.unwrap_or_default())
    }
}

impl RescueCommand {
    pub(super) fn apply(self, rows: &mut impl RowsMut) -> Result<(), DiskError> {
        match self {
            RescueCommand::Resume { unix_ms } => {
                let least = Resumed::load(rows)?.generation.0 + GENERATIONS_SKIPPED_MIN;
                let generation = Generation(unix_ms.max(least));
                resumed_key()
                    .put(rows, &Resumed { generation, tick_ms: unix_ms + CLAIMED_AHEAD_MS })
            }
            RescueCommand::Map(map) => placement::map_key().put(rows, &map),
            RescueCommand::ForgetCode(lost) => {
                let (mut start, end) = (Key::new(Space::Code), Key::new(Space::Code).end());
                while let page = rows.scan(&start.0, &end.0, SCAN_ROWS)?
                    && let Some(last) = page.last()
                {
                    start = Key(last.key.to_vec()).bytes(&[0]);
                    let is_lost = |row: &&Row| row.code().is_some_and(|(_, it)| lost.contains(&it));
                    page.iter().filter(is_lost).try_for_each(|row| rows.delete(&row.key))?;
                }
                Ok(())
            }
        }
    }
}

impl Row {
    /// The component that it names, if any, after the hash that places it.
    pub fn code(&self) -> Option<(Hash, Digest)> {
        let component = rows::code_named_by(&self.key)?;
        Some((Hash(u64::from_be_bytes(*self.key[1..].first_chunk()?)), component))
    }

    /// The generation that it is, if any.
    pub fn generation(&self) -> Option<(ServiceId, Arc<GenerationRecord>)> {
        let names = self.key.strip_prefix(&[Space::Generation as u8])?.get(size_of::<Hash>()..)?;
        let stored: StoredGeneration = rows::decode(&self.value).ok()?;
        Some((home::service_named(names)?, stored.record))
    }
}
