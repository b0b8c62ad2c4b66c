//! One page of a list, merged from a page of every shard.

use torpor_model::api::Page;

pub(super) struct Listing<T> {
    /// The first items so far. One more than a page, which shows that there is a next.
    items: Vec<T>,
    name: fn(&T) -> &str,
}

impl<T> Listing<T> {
    pub fn by(name: fn(&T) -> &str) -> Listing<T> {
        Listing { items: Vec::new(), name }
    }

    /// Returns the page, if these are the items of the last shard.
    pub fn merge(&mut self, items: Vec<T>, limit: usize, is_last: bool) -> Option<Page<T>> {
        let name = self.name;
        self.items.extend(items);
        self.items.sort_by(|a, b| name(a).cmp(name(b)));
        self.items.truncate(limit + 1);
        is_last.then(|| page(std::mem::take(&mut self.items), limit, |last| name(last).into()))
    }
}

/// Makes a page from up to `limit + 1` items.
pub(super) fn page<T>(mut items: Vec<T>, limit: usize, cursor: impl Fn(&T) -> String) -> Page<T> {
    let more = items.len() > limit;
    items.truncate(limit);
    Page { next: items.last().filter(|_| more).map(cursor), items }
}
