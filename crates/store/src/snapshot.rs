//! A group's rows as of one commit, read in chunks while writes go on.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use torpor_core::disk::Chunk;
use torpor_core::map::{GroupId, NodeId};
use torpor_core::state::DiskError;

use crate::database::View;
use crate::disk::lock;
use crate::table::Name;
use crate::tree::Keys;

/// The states that snapshots are being read from, at most one for each replica of each group. A pin
/// keeps its memtables in memory, and its runs on the disk after they have been merged.
#[derive(Default)]
pub(crate) struct Pins(Mutex<BTreeMap<(GroupId, NodeId), Arc<View>>>);

impl Pins {
    /// What is pinned for the reader, which `new` replaces first.
    pub fn get(&self, group: GroupId, reader: NodeId, new: Option<Arc<View>>) -> Option<Arc<View>> {
        let mut pins = lock(&self.0);
        pins.extend(new.map(|view| ((group, reader), view)));
        pins.get(&(group, reader)).cloned()
    }

    pub fn release_all(&self, group: GroupId) {
        lock(&self.0).retain(|(pinned, _), _| *pinned != group);
    }

    pub fn release(&self, group: GroupId, reader: NodeId) {
        lock(&self.0).remove(&(group, reader));
    }
}

pub(crate) fn chunk(
    view: &View,
    group: GroupId,
    after: Option<&[u8]>,
    bytes_max: usize,
) -> Result<Chunk, DiskError> {
    let position = view.applied.get(&group).copied().unwrap_or_default();
    let (mut chunk, mut bytes) = (Chunk { position, rows: Vec::new(), last: true }, 0);
    let start = after.map(|key| [key, &[0]].concat()).unwrap_or_default().into();
    for row in view.tables.rows(Name::Rows(group), Keys { start, end: None }) {
        let row = row?;
        bytes += row.key.len() + row.value.len();
        if bytes > bytes_max && !chunk.rows.is_empty() {
            chunk.last = false;
            break;
        }
        chunk.rows.push(row);
    }
    Ok(chunk)
}
