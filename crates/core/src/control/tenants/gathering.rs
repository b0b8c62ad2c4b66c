//! The pages that all shards gave to one survey, merged for as far as they are complete.

use bytes::Bytes;
use torpor_model::Name;
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::tenant::Holdings;
use torpor_state::{Item, Items, Survey, Topic};

use super::Step;

/// Beyond it, the last items are left to the next round.
const ITEMS_MAX: usize = 16 * PAGE_ITEMS_MAX;

pub(super) struct Gathering {
    limit: usize,
    pub items: Items,
    /// The last place up to which nothing is missing. None if nothing is missing at all.
    pub complete_until: Option<Bytes>,
}

impl Gathering {
    pub fn new(limit: usize) -> Gathering {
        Gathering { limit, items: Items::new(), complete_until: None }
    }

    pub fn merge(&mut self, page: Items) {
        let page_end = page.keys().nth(self.limit - 1).cloned();
        for (place, mut item) in page {
            match (&mut item, self.items.get(&place)) {
                (Item::Holdings(more), Some(Item::Holdings(sum))) => *more = more.plus(*sum),
                (Item::Deleted(_, one), Some(Item::Deleted(_, other))) => *one = *other.max(one),
                (Item::Unsealed(_, one), Some(Item::Unsealed(_, other))) => *one = *other.max(one),
                (_, Some(Item::Deleted(..) | Item::TenantInDoubt)) => continue,
                _ => {}
            }
            self.items.insert(place, item);
        }
        let own_end = self.items.keys().nth(ITEMS_MAX).cloned();
        let ends = [self.complete_until.take(), page_end, own_end];
        self.complete_until = ends.into_iter().flatten().min();
        if let Some(end) = &self.complete_until {
            self.items.retain(|place, _| place <= end);
        }
    }

    /// Adds these services to `sum`, and asks for the next ones, if there may be any.
    pub fn count_into(self, tenant: &Name, sum: &mut Holdings) -> Option<Step> {
        for item in self.items.into_values() {
            let Item::Holdings(held) = item else { unreachable!("it asked for holdings") };
            *sum = sum.plus(held);
        }
        self.complete_until.map(|after| count(tenant, after))
    }
}

/// A round of the count of what a tenant holds.
pub(super) fn count(tenant: &Name, after: Bytes) -> Step {
    Step::Survey(Survey { topic: Topic::Holdings(tenant.clone()), after, limit: PAGE_ITEMS_MAX })
}

/// The first page of a count that the tenant's leader has asked for.
pub(super) fn recount(tenant: &Name) -> Step {
    let topic = Topic::Recount(tenant.clone());
    Step::Survey(Survey { topic, after: Bytes::new(), limit: PAGE_ITEMS_MAX })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_kept_past_the_end_of_a_full_page() {
        let mut gathering = Gathering::new(2);
        for page in [&["a", "z"][..], &["y"], &["b", "d"], &["c", "e"]] {
            gathering.merge(page.iter().map(|place| (Bytes::from(*place), Item::Tenant)).collect());
        }
        assert_eq!(gathering.items.into_keys().collect::<Vec<_>>(), ["a", "b", "c", "d"]);
        assert_eq!(gathering.complete_until.unwrap(), "d");
    }
}
