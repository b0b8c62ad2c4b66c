//! One page of a tenant's services, merged from a page of every shard.

use torpor_model::api::{Page, ServiceSummary};

#[derive(Default)]
pub(super) struct Listing {
    /// The first names so far. One more than a page, which shows that there is a next.
    services: Vec<ServiceSummary>,
}

impl Listing {
    pub fn merge(&mut self, services: Vec<ServiceSummary>, limit: usize) {
        self.services.extend(services);
        self.services.sort_by(|a, b| a.name.cmp(&b.name));
        self.services.truncate(limit + 1);
    }

    pub fn into_page(self, limit: usize) -> Page<ServiceSummary> {
        page(self.services, limit, |last| last.name.to_string())
    }
}

/// Makes a page from up to `limit + 1` items.
pub(super) fn page<T>(mut items: Vec<T>, limit: usize, cursor: fn(&T) -> String) -> Page<T> {
    let more = items.len() > limit;
    items.truncate(limit);
    Page { next: items.last().filter(|_| more).map(cursor), items }
}
