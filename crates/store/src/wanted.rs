//! The code that rows name and the disk lacks.
//!
//! An entry's key is the component and then the row's key, and its value is the row's group. It
//! ends when the code is here, or when no group has the row any more.

use bytes::Bytes;
use torpor_model::Digest;
use torpor_model::preparation::Recipe;
use torpor_state::disk::{Naming, Wanted};
use torpor_state::map::GroupId;
use torpor_state::{DiskError, Row};

use crate::codec::{decode, encode, unreadable};
use crate::disk::Disk;
use crate::state::{State, Step};
use crate::table::{Name, Tables};
use crate::tree::Keys;

/// Sorts after every entry of the component before it, because no space has this number.
const AFTER_ROWS: &[u8] = &[u8::MAX];

/// None if the code is here.
pub(crate) fn want(naming: &Naming, disk: &dyn Disk) -> Option<Step> {
    let want = || Step::Want(key(naming.component, &naming.row), Some(naming.group));
    (!disk.has_code(naming.component)).then(want)
}

fn key(component: Digest, row: &[u8]) -> Bytes {
    [&component.0[..], row].concat().into()
}

impl State {
    pub fn set_wanted(&mut self, key: &[u8], group: Option<GroupId>) -> Result<(), DiskError> {
        let was_wanted = self.live.tables.get(Name::Wanted, key)?.is_some();
        self.facts.wanted_count += u64::from(group.is_some());
        self.facts.wanted_count -= u64::from(was_wanted);
        self.live.set(Name::Wanted, key, group.as_ref().map(encode).as_deref());
        Ok(())
    }

    /// For code that was here when its row was written.
    pub fn want_again(&mut self, naming: &Naming, disk: &dyn Disk) -> Result<(), DiskError> {
        let entry = self.live.tables.get(Name::Wanted, &key(naming.component, &naming.row))?;
        match want(naming, disk) {
            Some(step) if entry.is_none() && self.has_row(&naming.row)? => self.take(step),
            _ => Ok(()),
        }
    }

    /// Ends those of the component's entries that have lost their reason.
    pub fn review_wanted(&mut self, component: Digest, disk: &dyn Disk) -> Result<(), DiskError> {
        let keys = Keys { start: key(component, &[]), end: Some(key(component, AFTER_ROWS)) };
        let entries = self.live.tables.rows(Name::Wanted, keys).collect::<Result<Vec<_>, _>>()?;
        let is_here = disk.has_code(component);
        for Row { key, .. } in entries {
            if is_here || !self.has_row(&key[component.0.len()..])? {
                self.take(Step::Want(key, None))?;
            }
        }
        Ok(())
    }

    /// In any group, because rows change groups when a shard moves or splits.
    fn has_row(&self, key: &[u8]) -> Result<bool, DiskError> {
        let names = self.groups.keys().flat_map(|id| [Name::Rows(*id), Name::Staged(*id)]);
        let mut found = names.filter_map(|name| self.live.tables.get(name, key).transpose());
        Ok(found.next().transpose()?.is_some())
    }
}

/// The first `limit` components, each once.
pub(crate) fn list(
    tables: &Tables,
    after: Option<Digest>,
    limit: usize,
) -> Result<Vec<Wanted>, DiskError> {
    let start = after.map(|after| key(after, AFTER_ROWS)).unwrap_or_default();
    let (mut rows, mut listed) =
        (tables.rows(Name::Wanted, Keys { start, end: None }), Vec::<Wanted>::new());
    while let Some(Row { key, value }) = rows.next().transpose()? {
        let component = Digest(*key.first_chunk().ok_or_else(|| unreadable("its key is short"))?);
        let row =
            Row { key: Bytes::copy_from_slice(&key[component.0.len()..]), value: Bytes::new() };
        if let Some(last) = listed.last_mut().filter(|last| last.component == component) {
            (last.rows, last.ends[1]) = (last.rows + 1, row);
        } else if listed.len() < limit {
            let (group, ends) = (decode(&value)?, [row.clone(), row]);
            listed.push(Wanted { component, source: None, group, rows: 1, ends });
        } else {
            break;
        }
    }
    Ok(listed)
}

/// As [`list`], each with its source.
pub(crate) fn list_with_sources(
    tables: &Tables,
    after: Option<Digest>,
    limit: usize,
) -> Result<Vec<Wanted>, DiskError> {
    let mut listed = list(tables, after, limit)?;
    for wanted in &mut listed {
        wanted.source = recipe(tables, wanted.component)?.map(|it| it.component);
    }
    Ok(listed)
}

/// An image has one row, in whichever group.
pub(crate) fn recipe(tables: &Tables, wanted: Digest) -> Result<Option<Recipe>, DiskError> {
    let keys = Keys { start: key(wanted, &[]), end: Some(key(wanted, AFTER_ROWS)) };
    let Some(entry) = tables.rows(Name::Wanted, keys).next().transpose()? else { return Ok(None) };
    let row = &entry.key[wanted.0.len()..];
    let names =
        tables.trees.keys().filter(|(name, space)| *name != Name::Wanted && *space == row[0]);
    let value = names.filter_map(|(name, _)| tables.get(*name, row).transpose()).next();
    value.transpose()?.map_or(Ok(None), |value| torpor_state::images::recipe_in(&value))
}

/// Staged rows too. All rows of a space name code or none does, so of most trees it reads one row.
pub(crate) fn namings(tables: &Tables) -> impl Iterator<Item = Result<Naming, DiskError>> {
    let of_groups = tables.trees.iter().filter_map(|((name, _), tree)| match name {
        Name::Rows(group) | Name::Staged(group) => Some((*group, tree)),
        Name::Wanted => None,
    });
    of_groups.flat_map(|(group, tree)| {
        let rows = tree.rows(&Keys::default(), tables.sequence);
        rows.map_while(move |row| row.map(|row| Naming::of(group, &row.key)).transpose())
    })
}
