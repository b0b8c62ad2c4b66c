//! The database's tables. Each maps bytes to bytes, and each value ends in a checksum of itself
//! and its key.

use std::ops::Bound;

use bytes::Bytes;
use redb::{ReadTransaction, ReadableTable, TableDefinition, TableError, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use torpor_core::map::GroupId;
use torpor_core::state::{DiskError, Row, Rows, RowsMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::backend::classify;
use crate::disk::damaged;

type Raw = &'static [u8];
pub(crate) type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);
pub(crate) const ALL: KeyRange<'static> = (Bound::Unbounded, Bound::Unbounded);

#[derive(Clone, Copy)]
pub(crate) enum Name {
    /// The count of durable commits under the empty key, then a record for each group.
    Meta,
    /// Entries by group and index.
    Log,
    /// For each wanted component, a group that names it.
    Wanted,
    Rows(GroupId),
    Staged(GroupId),
}

impl Name {
    fn text(self) -> String {
        match self {
            Name::Meta => "meta".into(),
            Name::Log => "log".into(),
            Name::Wanted => "wanted".into(),
            Name::Rows(group) => format!("rows/{}", group.0),
            Name::Staged(group) => format!("staged/{}", group.0),
        }
    }

    /// None if nothing was ever written to it.
    pub fn read(self, txn: &ReadTransaction) -> Result<Option<Reader>, DiskError> {
        match txn.open_table(definition(&self.text())) {
            Ok(table) => Ok(Some(Table(table))),
            Err(TableError::TableDoesNotExist(_)) => Ok(None),
            Err(error) => Err(classify(error)),
        }
    }

    pub fn write(self, txn: &WriteTransaction) -> Result<Writer<'_>, DiskError> {
        txn.open_table(definition(&self.text())).map(Table).map_err(classify)
    }

    pub fn delete(self, txn: &WriteTransaction) -> Result<(), DiskError> {
        txn.delete_table(definition(&self.text())).map(drop).map_err(classify)
    }

    /// Takes the place of the table `other`.
    pub fn replace(self, txn: &WriteTransaction, other: Name) -> Result<(), DiskError> {
        // Only a table that exists can be renamed.
        self.write(txn)?;
        other.delete(txn)?;
        txn.rename_table(definition(&self.text()), definition(&other.text())).map_err(classify)
    }
}

fn definition(name: &str) -> TableDefinition<'_, Raw, Raw> {
    TableDefinition::new(name)
}

pub(crate) struct Table<T>(T);
pub(crate) type Reader = Table<redb::ReadOnlyTable<Raw, Raw>>;
pub(crate) type Writer<'txn> = Table<redb::Table<'txn, Raw, Raw>>;

impl<T: ReadableTable<Raw, Raw>> Table<T> {
    pub fn count(&self) -> Result<u64, DiskError> {
        self.0.len().map_err(classify)
    }

    pub fn load<V: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<V>, DiskError> {
        self.get(key)?.map(|value| decode(&value)).transpose()
    }

    pub fn range(
        &self,
        keys: KeyRange<'_>,
    ) -> Result<impl Iterator<Item = Result<Row, DiskError>>, DiskError> {
        Ok(self.0.range(keys).map_err(classify)?.map(|found| {
            let (key, sealed) = found.map_err(classify)?;
            let value = Bytes::copy_from_slice(unseal(key.value(), sealed.value())?);
            Ok(Row { key: Bytes::copy_from_slice(key.value()), value })
        }))
    }
}

impl<T: ReadableTable<Raw, Raw>> Rows for Table<T> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let sealed = self.0.get(key).map_err(classify)?;
        sealed.map(|sealed| unseal(key, sealed.value()).map(Bytes::copy_from_slice)).transpose()
    }

    fn scan(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Vec<Row>, DiskError> {
        self.range((Bound::Included(start), Bound::Excluded(end)))?.take(limit).collect()
    }
}

impl Writer<'_> {
    pub fn delete_range(&mut self, keys: KeyRange<'_>) -> Result<(), DiskError> {
        self.0.retain_in(keys, |_, _| false).map_err(classify)
    }
}

impl RowsMut for Writer<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.0.insert(key, seal(key, value).as_slice()).map(drop).map_err(classify)
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), DiskError> {
        self.0.remove(key).map(drop).map_err(classify)
    }
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(value, xxh3_64(key)).to_le_bytes()
}

pub(crate) fn seal(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &checksum(key, value)].concat()
}

pub(crate) fn unseal<'a>(key: &[u8], sealed: &'a [u8]) -> Result<&'a [u8], DiskError> {
    match sealed.split_last_chunk() {
        Some((value, sum)) if *sum == checksum(key, value) => Ok(value),
        _ => Err(damaged("a value does not match its checksum")),
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the store's records encode")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DiskError> {
    postcard::from_bytes(bytes).map_err(damaged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_accepted_only_whole_and_under_its_own_key() {
        let sealed = seal(b"key", b"value");
        assert_eq!(unseal(b"key", &sealed).unwrap(), b"value");
        assert!(unseal(b"kez", &sealed).is_err());
        for index in 0..sealed.len() {
            let mut flipped = sealed.clone();
            flipped[index] ^= 1;
            assert!(unseal(b"key", &flipped).is_err());
            assert!(unseal(b"key", &sealed[..index]).is_err());
        }
    }
}
