//! Holding a change to its tenant's quotas, before it goes to its service's shard.
//!
//! ```text
//! read the book ─► ask what the change would add ─► charge that ─► admitted
//!   │ no quotas: admitted                             │ no room by the estimate
//!                                                     ▼
//!                                           count every shard ─► charge again
//! ```

use bytes::Bytes;
use torpor_model::Name;
use torpor_model::tenant::{Holdings, Quota};

use super::gathering::count;
use super::{Ending, Heard, Step};
use crate::control::ControlRequest;
use crate::map::Hash;
use crate::state::{Book, Census, ChangeCommand, Charge, Found, Query, TenantAction, TenantQuery};

pub(super) struct Admission {
    tenant: Name,
    /// None where the census itself is all that is wanted.
    change: Option<Box<(ControlRequest, ChangeCommand)>>,
    charge: Charge,
    census: Census,
}

impl Admission {
    pub fn begin(tenant: Name, change: Option<(ControlRequest, ChangeCommand)>) -> (Self, Step) {
        let step = Step::of_tenant(&tenant, TenantQuery::Book);
        let (charge, census) = Default::default();
        (Admission { tenant, change: change.map(Box::new), charge, census }, step)
    }

    pub fn hear(&mut self, heard: Heard) -> Step {
        match heard {
            Heard::Found(Found::Book(book)) => self.open(&book),
            Heard::Found(Found::Growth { growth, is_deploy }) => {
                self.charge = Charge { is_deploy, growth, census: None };
                if is_deploy || growth != Holdings::default() { self.pay() } else { self.end() }
            }
            Heard::Found(Found::Nothing) => count(&self.tenant, Bytes::new()),
            Heard::Gathered(services) => {
                services.count_into(&self.tenant, &mut self.census.counted).unwrap_or_else(|| {
                    self.charge.census = Some(self.census);
                    self.pay()
                })
            }
            Heard::Found(Found::Stored { .. }) => self.end(),
            Heard::Found(other) => unreachable!("{other:?} answers no step of an admission"),
        }
    }

    fn open(&mut self, book: &Book) -> Step {
        self.census.charged = book.charged;
        let Some((_, command)) = self.change.as_deref() else {
            return count(&self.tenant, Bytes::new());
        };
        if !book.limits_holdings() && book.quota(Quota::DeploysPerMinute).is_none() {
            return self.end();
        }
        Step::Query(Hash::of_service(&command.service), Query::Growth(Box::new(command.clone())))
    }

    fn pay(&self) -> Step {
        Step::Act(self.tenant.clone(), TenantAction::Charge(self.charge))
    }

    fn end(&mut self) -> Step {
        Step::End(Ok(self.change.take().map_or(Ending::Recounted, Ending::Admitted)))
    }
}
