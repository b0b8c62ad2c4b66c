//! Which revisions need their top-level code run again, with their own variables and secrets.
//!
//! A build runs that code with no setting, and notes the names that it looks for. Under a revision that sets none of
//! those, the code would do just the same, so the build's snapshot serves it. Any other revision gets an image of its own.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Revision;

/// The line for code that has listed or copied the whole environment.
const ALL: &str = "*";
/// A longer list counts as [`ALL`].
const NAMES_BYTES_MAX: usize = 16 << 10;

/// The revisions that a component's own snapshot cannot serve. Stored by position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrepareWhen {
    OneIsSet(BTreeSet<String>),
    AnyIsSet,
    /// The code has failed without its settings.
    Always,
}

impl PrepareWhen {
    /// For code that has looked for these names, one on each line. None if there are none.
    pub fn after_reading(names: &str) -> Option<PrepareWhen> {
        let names = BTreeSet::from_iter(names.lines().map(String::from));
        (!names.is_empty()).then(|| PrepareWhen::OneIsSet(names).bounded())
    }

    /// One that is small enough for a row, and applies at least as often.
    pub fn bounded(self) -> PrepareWhen {
        match &self {
            PrepareWhen::OneIsSet(names)
                if names.contains(ALL)
                    || names.iter().map(|it| it.len() + 1).sum::<usize>() > NAMES_BYTES_MAX =>
            {
                PrepareWhen::AnyIsSet
            }
            _ => self,
        }
    }

    pub fn applies_to(&self, revision: &Revision) -> bool {
        let mut set = revision.variables.keys().chain(revision.secrets.0.keys());
        match self {
            PrepareWhen::OneIsSet(names) => set.any(|name| names.contains(name)),
            PrepareWhen::AnyIsSet => set.next().is_some(),
            PrepareWhen::Always => true,
        }
    }
}
