//! An open store: one writer, and any number of readers that never wait for it.
//!
//! After a write fails nobody knows what the disk holds, so no later write is tried. There is no
//! way to close a store but to drop it, which writes nothing: every start is a recovery.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use redb::{Durability, ReadTransaction, ReadableDatabase, StorageBackend};
use torpor_core::disk::{Read, ReadResult, Write, Written};
use torpor_core::map::{GroupId, NodeId};
use torpor_core::planted::Planted;
use torpor_core::state::{DiskError, RowsMut};

use crate::backend::{Backend, classify};
use crate::disk::{Disk, failed};
use crate::group::{COMMITS_KEY, Commit};
use crate::open::Options;
use crate::read::{self, Pins};
use crate::table::encode;
use crate::witness::Witness;

pub struct Store {
    pins: Pins,
    pub(crate) database: Database,
    /// None once a write has failed.
    witness: Mutex<Option<Witness>>,
    planted: Planted,
}

impl Store {
    /// The witness must be level with the database.
    pub(crate) fn new(database: Database, witness: Witness, planted: Planted) -> Store {
        Store { pins: Pins::default(), database, witness: Mutex::new(Some(witness)), planted }
    }

    /// Commits all of `write` or none of it. After an error, the node must stop.
    pub fn write(&self, write: &Write) -> Result<Written, DiskError> {
        let mut place = self.witness.lock().expect("no write follows a panic in a write");
        let mut witness = place.take().ok_or_else(|| failed("an earlier write failed"))?;
        let number = write.must_sync().then(|| witness.commits() + 1);
        let written = self.database.commit(number, |commit| self.carry_out(commit, write))?;
        if let Some(number) = number {
            witness.raise(number)?;
        }
        *place = Some(witness);
        Ok(written)
    }

    fn carry_out(&self, commit: &mut Commit, write: &Write) -> Result<Written, DiskError> {
        let mut written = Written::default();
        for (group, write) in &write.groups {
            written.applied.insert(*group, commit.write(*group, write, self.planted)?);
        }
        write.obtained.iter().try_for_each(|component| commit.wanted.delete(&component.0))?;
        written.wanted_count = commit.wanted.count()?;
        Ok(written)
    }

    /// Sees every write that has returned. After an error, the node must stop.
    pub fn read(&self, read: &Read) -> Result<ReadResult, DiskError> {
        Ok(match read {
            Read::Query { group, query } => {
                ReadResult::Query(read::query(&self.database.read()?, *group, query)?)
            }
            Read::Snapshot { group, reader, after, bytes_max } => {
                if after.is_none() {
                    self.pins.lock().insert((*group, *reader), Arc::new(self.database.read()?));
                }
                let pin = self.pins.lock().get(&(*group, *reader)).cloned();
                let chunk = pin.map(|pin| read::chunk(&pin, *group, after.as_deref(), *bytes_max));
                ReadResult::Snapshot(chunk.transpose()?)
            }
            Read::Wanted { after, limit } => {
                ReadResult::Wanted(read::wanted(&self.database.read()?, after.as_ref(), *limit)?)
            }
        })
    }

    /// Ends what [`Read::Snapshot`] began for this reader, if anything.
    pub fn release_snapshot(&self, group: GroupId, reader: NodeId) {
        self.pins.lock().remove(&(group, reader));
    }
}

pub(crate) struct Database {
    redb: redb::Database,
    stopped: Arc<AtomicBool>,
    disk: Arc<dyn Disk>,
}

impl Database {
    /// Verifies every page in use. A file that holds only its label becomes an empty database.
    pub fn open(
        disk: &Arc<dyn Disk>,
        file: Box<dyn StorageBackend>,
        options: &Options,
    ) -> Result<Database, DiskError> {
        let stopped = Arc::<AtomicBool>::default();
        let redb = redb::Builder::new()
            .set_cache_size(options.cache_bytes)
            .set_check_integrity_on_open(true)
            .create_with_backend(Backend::new(file, stopped.clone())?)
            .map_err(classify)?;
        Ok(Database { redb, stopped, disk: disk.clone() })
    }

    pub fn read(&self) -> Result<ReadTransaction, DiskError> {
        self.redb.begin_read().map_err(classify)
    }

    /// A commit with a `number` is durable, and so are all before it.
    pub fn commit<T>(
        &self,
        number: Option<u64>,
        change: impl FnOnce(&mut Commit) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let mut txn = self.redb.begin_write().map_err(classify)?;
        match number {
            // With one phase, redb takes damage to the last commit for a crash, and undoes it.
            Some(_) => txn.set_two_phase_commit(true),
            None => txn.set_durability(Durability::None).map_err(classify)?,
        }
        let mut commit = Commit::new(&txn, &*self.disk)?;
        let result = change(&mut commit)?;
        if let Some(number) = number {
            commit.meta.put(COMMITS_KEY, &encode(&number))?;
        }
        drop(commit);
        txn.commit().map_err(classify)?;
        Ok(result)
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        // redb would commit once more, also to a file that has just failed or proved damaged.
        self.stopped.store(true, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use redb::TableDefinition;
    use torpor_core::disk::GroupWrite;
    use torpor_core::state::Query;
    use torpor_model::Digest;

    use super::*;
    use crate::{Condition, RealDisk};

    #[test]
    fn a_value_spoilt_before_redb_stored_it_stops_the_node_only_once() {
        let folder = tempfile::tempdir().unwrap();
        let (data, witness) = (folder.path().join("data"), folder.path().join("witness"));
        let disk = Arc::new(RealDisk::new(&data, &witness, |_| true).unwrap());
        let open =
            || Store::open(disk.clone(), &Options::new(Digest([0; 32]), NodeId(1), 0)).unwrap();
        let (store, group) = (open().store, GroupId::ROOT);
        let groups = [(group, GroupWrite::default())].into();
        store.write(&Write { groups, obtained: Vec::new() }).unwrap();
        let txn = store.database.redb.begin_write().unwrap();
        let (rows, map_key) = (TableDefinition::<&[u8], &[u8]>::new("rows/0"), &[2][..]);
        txn.open_table(rows).unwrap().insert(map_key, &[0; 64][..]).unwrap();
        txn.commit().unwrap();

        let read = store.read(&Read::Query { group, query: Query::Map });
        assert!(matches!(read, Err(DiskError::Damaged(_))));
        drop(store);
        assert!(matches!(open().condition, Condition::Damaged(_)));
    }
}
