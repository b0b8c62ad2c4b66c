//! The code that calls may still read, whether or not a row names it.

use std::collections::BTreeSet;

use torpor_model::Digest;

#[derive(Debug, Default)]
pub struct InUse {
    pub components: BTreeSet<Digest>,
    /// Each stands for its parts too.
    pub listings: BTreeSet<Digest>,
}

impl InUse {
    pub(crate) fn add(&mut self, name: Digest, is_listing: bool) {
        if is_listing { &mut self.listings } else { &mut self.components }.insert(name);
    }
}
