//! The data and the custom sections that the services of one engine have in common.
//!
//! A base is private to the tenant whose upload it came from. When another tenant arrives, what
//! both uploaded becomes a public base. So nobody builds on bytes that only one other tenant had.
//! A base decides only how large an image is: whatever it holds, the image gives the same memory.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, Name};

use crate::{ARCHIVES_MAX, Blocks, Split, Stored, archive};

/// A base becomes public only if it keeps one part in this many. Otherwise one odd upload could
/// leave all later tenants with a useless one.
const KEPT_SHARE_MIN: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Base {
    pub memory: BaseMemory,
    pub notes: BaseNotes,
}

/// What a cell host needs of a base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseMemory {
    /// No service on this base starts with fewer.
    pub pages: u32,
    pub pages_max: Option<u64>,
    pub table_elements: u64,
    pub blocks: Blocks,
}

/// What only deploys and read-backs need.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseNotes {
    pub engine: Digest,
    /// None if the base is public.
    pub owner: Option<Name>,
    /// Sorted, with their headers.
    pub(crate) sections: Vec<Bytes>,
}

impl Stored for BaseMemory {}
impl Stored for BaseNotes {}

impl BaseNotes {
    /// The contents of its [archives](crate::archives).
    pub fn archives(&self) -> impl Iterator<Item = &[u8]> {
        self.sections.iter().filter_map(|section| archive::content(section)).take(ARCHIVES_MAX)
    }
}

impl Base {
    /// Whether an upload with this base's engine may be built on it.
    pub fn serves(&self, split: &Split, tenant: &Name) -> bool {
        !self.is_foreign(tenant) && self.memory.pages <= split.pages
    }

    /// A base that serves the upload, where the `best` of its engine does not.
    pub fn new(best: Option<&Base>, split: &Split, engine: Digest, tenant: &Name) -> Base {
        let common = best.and_then(|best| {
            let mut common = best.common(split);
            common.notes.owner.take_if(|_| best.is_foreign(tenant));
            (common.bytes() >= best.bytes() / KEPT_SHARE_MIN).then_some(common)
        });
        common.unwrap_or_else(|| Base::private(split, engine, tenant))
    }

    /// Whether it serves more uploads than `other` does.
    pub fn replaces(&self, other: &Base) -> bool {
        self.reach() > other.reach()
    }

    /// Of the bases of one engine, later uploads should get the greatest.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.reach(), self.bytes())
    }

    fn reach(&self) -> impl Ord + use<> {
        (self.notes.owner.is_none(), std::cmp::Reverse(self.memory.pages))
    }

    fn is_foreign(&self, tenant: &Name) -> bool {
        self.notes.owner.as_ref().is_some_and(|owner| owner != tenant)
    }

    pub fn bytes(&self) -> usize {
        self.memory.blocks.bytes() + self.notes.sections.iter().map(Bytes::len).sum::<usize>()
    }

    fn private(split: &Split, engine: Digest, tenant: &Name) -> Base {
        // A service that had a further archive only in its base could not read it.
        let is_archive = |section: &&[u8]| archive::content(section).is_some();
        let archives = split.notes().filter(is_archive).take(ARCHIVES_MAX);
        let others = split.notes().filter(|it| !is_archive(it));
        let sections = BTreeSet::from_iter(archives.chain(others));
        let sections = sections.into_iter().map(Bytes::copy_from_slice).collect();
        Base {
            memory: BaseMemory {
                pages: split.pages,
                pages_max: split.pages_max,
                table_elements: split.table_elements,
                blocks: split.memory.clone(),
            },
            notes: BaseNotes { engine, owner: Some(tenant.clone()), sections },
        }
    }

    fn common(&self, split: &Split) -> Base {
        let (theirs, mut notes) = (split.notes().collect::<BTreeSet<_>>(), self.notes.clone());
        notes.sections.retain(|section| theirs.contains(&section[..]));
        let (pages, blocks) =
            (self.memory.pages.min(split.pages), self.memory.blocks.common(&split.memory));
        Base { memory: BaseMemory { pages, blocks, ..self.memory }, notes }
    }
}
