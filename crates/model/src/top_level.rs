//! The variables and secrets that a component's top-level code has looked for.
//!
//! That code runs at build time, where none is set, and calls start from what it has left. A revision
//! that sets one of those names would run as if it did not, so no change may make such a revision.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Code, Problem, Revision};

/// The custom section of a component that lists them, one on each line.
pub const SECTION: &str = "torpor-top-level-reads";
/// The line for code that has listed or copied the whole environment.
const ALL: &str = "*";
/// A longer list counts as [`ALL`].
const SECTION_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopLevelReads(BTreeSet<String>);

impl TopLevelReads {
    pub fn parse(section: &[u8]) -> TopLevelReads {
        let section = if section.len() <= SECTION_BYTES_MAX { section } else { ALL.as_bytes() };
        TopLevelReads(String::from_utf8_lossy(section).lines().map(String::from).collect())
    }

    pub fn check(&self, revision: &Revision) -> Result<(), Problem> {
        let mut set = revision.variables.keys().chain(revision.secrets.0.keys());
        let (name, deed) = match set.clone().find(|name| self.0.contains(*name)) {
            Some(name) => (name, "reads"),
            None => match set.next().filter(|_| self.0.contains(ALL)) {
                Some(name) => (name, "lists all variables, and so reads"),
                None => return Ok(()),
            },
        };
        Err(Code::InvalidComponent.because(format_args!(
            "top-level code or a warm-up {deed} {name}. That code runs at build time, so calls would \
             run as if {name} were not set: read it inside the handler, and build again"
        )))
    }
}
