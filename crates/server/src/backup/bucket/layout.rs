//! What the objects of a backup hold, and where pages end.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::Digest;
use torpor_state::Row;
use torpor_state::backup::AMENDMENTS;

/// The average before compression. Smaller pages send fewer unchanged rows, and take more requests.
const PAGE_BYTES: u64 = 256 << 10;
const PAGE_BYTES_MAX: usize = 2 << 20;
const PAGE_RECORDS: u64 = 1024;

/// The name of an object in `data/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct ObjectName {
    /// Of the backup that sent it.
    pub number: u64,
    /// Of a page before compression, or of the checksums of a bundle's records.
    pub digest: Digest,
}

/// What a listing shows of an object. If that differs later, somebody has changed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stamp {
    pub bytes: u64,
    /// A hash of its ETag.
    pub tag: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Object {
    pub name: ObjectName,
    pub stamp: Stamp,
}

/// One shard of one backup.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Index {
    /// In order, each after its first key.
    pub rows: Vec<(Bytes, Object)>,
    /// The rows that go after those, for keys and jobs that were under way.
    pub amendments: Vec<Object>,
    /// Pages of [`Located`], for all code that its rows name and all that this needs.
    pub code: Vec<Object>,
    pub bundles: Vec<Object>,
    /// The rows that name code.
    pub components: u64,
}

/// Where a record of code lies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Located {
    pub name: Digest,
    pub needs: Vec<Digest>,
    pub bundle: ObjectName,
    pub offset: u64,
    pub bytes: u64,
    pub checksum: Digest,
}

impl ObjectName {
    pub fn parse(text: &str) -> Option<ObjectName> {
        let ((number, hex), mut digest) = (text.split_once('-')?, Digest([0; 32]));
        hex::decode_to_slice(hex, &mut digest.0).ok()?;
        Some(ObjectName { number: number.parse().ok()?, digest })
            .filter(|it| it.to_string() == text)
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.number, self.digest.hex())
    }
}

impl Stamp {
    pub fn new(bytes: u64, e_tag: Option<&str>) -> Stamp {
        Stamp { bytes, tag: Digest::of(e_tag.unwrap_or("").trim_matches('"').as_bytes()).prefix() }
    }
}

impl Index {
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        let others = self.amendments.iter().chain(&self.code).chain(&self.bundles);
        self.rows.iter().map(|(_, page)| page).chain(others).copied()
    }

    /// The pages that may have a key which begins with one of `prefixes`. Those are in order.
    pub fn pages_under(&self, prefixes: &[Bytes]) -> Vec<Object> {
        let mut places = std::collections::BTreeSet::new();
        for prefix in prefixes {
            let first = self.rows.partition_point(|(key, _)| key <= prefix).saturating_sub(1);
            let end = self.rows.partition_point(|(key, _)| key < prefix || key.starts_with(prefix));
            places.extend(first..end);
        }
        let amendments =
            self.amendments.iter().filter(|_| prefixes.iter().any(|it| it.starts_with(AMENDMENTS)));
        places.into_iter().map(|place| &self.rows[place].1).chain(amendments).copied().collect()
    }
}

impl Located {
    pub fn ends_page(&self) -> bool {
        self.name.prefix().is_multiple_of(PAGE_RECORDS)
    }
}

/// Cuts rows into pages at places that depend only on the rows there. So a change of a row changes only its own page.
/// Kinds of rows change at different rates, so no page has two.
#[derive(Default)]
pub(super) struct Pager {
    rows: Vec<Row>,
    bytes: usize,
}

impl Pager {
    /// Returns the page that ends before `row`, if one does.
    pub fn push(&mut self, row: Row) -> Option<Vec<Row>> {
        let bytes = row.key.len() + row.value.len();
        let begins_page = xxhash_rust::xxh3::xxh3_64(&row.key) % PAGE_BYTES < bytes as u64
            || self.bytes >= PAGE_BYTES_MAX
            || self.rows.last().is_some_and(|last| last.key.first() != row.key.first());
        let page = if begins_page { self.finish() } else { None };
        self.bytes += bytes;
        self.rows.push(row);
        page
    }

    pub fn finish(&mut self) -> Option<Vec<Row>> {
        Some(std::mem::take(self).rows).filter(|rows| !rows.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(number: u32) -> Row {
        Row { key: [&[7], &number.to_be_bytes()[..]].concat().into(), value: vec![0; 200].into() }
    }

    fn pages(rows: impl Iterator<Item = Row>) -> Vec<Vec<Row>> {
        let mut pager = Pager::default();
        let full: Vec<_> = rows.filter_map(|row| pager.push(row)).collect();
        full.into_iter().chain(pager.finish()).collect()
    }

    #[test]
    fn a_row_that_goes_changes_only_the_pages_around_it() {
        let before = pages((0..50_000).map(row));
        let after = pages((0..50_000).filter(|it| *it != 1234).map(row));
        assert!(before.len() > 20 && after.iter().filter(|it| !before.contains(it)).count() == 1);
    }

    #[test]
    fn a_prefix_gets_every_page_with_such_a_key_and_one_more_at_most() {
        let pages = pages((0..50_000).map(row));
        let object = |place: usize| Object {
            name: ObjectName { number: place as u64, digest: Digest([0; 32]) },
            stamp: Stamp::new(0, None),
        };
        let rows = pages.iter().enumerate().map(|(at, it)| (it[0].key.clone(), object(at)));
        let index = Index { rows: rows.collect(), ..Index::default() };
        let prefixes = (0..200).map(|it| vec![7, 0, 0, it]).chain([vec![6], vec![7], vec![8]]);
        for prefix in prefixes.map(Bytes::from) {
            let has = |place: &usize| pages[*place].iter().any(|it| it.key.starts_with(&prefix));
            let needed: Vec<_> = (0..pages.len()).filter(has).map(object).collect();
            let found = index.pages_under(std::slice::from_ref(&prefix));
            assert!(needed.iter().all(|it| found.contains(it)) && found.len() <= needed.len() + 1);
        }
    }
}
