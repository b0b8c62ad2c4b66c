//! Holding a change or an upload to its tenant's quotas, before it goes to its service's shard.
//!
//! ```text
//! read the book ─► ask what it would add ─► charge that ─► admitted
//!   │ no quotas: admitted                     │ no room by the estimate
//!                                             ▼
//!                                   count every shard ─► charge again
//! ```
//!
//! An upload is stored before its shard hears of it, so it then also asks that for room on the disks.

use bytes::Bytes;
use torpor_model::Name;
use torpor_model::tenant::{Holdings, Quota};

use super::gathering::count;
use super::{Ending, Errands, Heard, Step, Work};
use crate::control::{ControlReply, ControlRequest};
use crate::event::RequestId;
use crate::io::Io;
use crate::map::Hash;
use crate::state::{Book, Census, ChangeCommand, Charge, Found, Query, TenantAction, TenantQuery};
use crate::state::{Limit, UploadQuery};

pub(super) struct Admission {
    tenant: Name,
    /// None where the census itself is all that is wanted.
    subject: Option<Subject>,
    charge: Charge,
    census: Census,
}

enum Subject {
    Change(Box<(ControlRequest, ChangeCommand)>),
    Upload(UploadQuery),
    /// The upload's shard is being asked for room.
    Room,
}

impl Errands {
    pub fn admit_upload(&mut self, id: RequestId, upload: UploadQuery, io: &mut Io) {
        let (admission, step) =
            Admission::of(upload.service.tenant.clone(), Some(Subject::Upload(upload)));
        self.begin(id, Work::Admission(admission), step, io);
    }
}

impl Admission {
    pub fn begin(tenant: Name, change: Option<(ControlRequest, ChangeCommand)>) -> (Self, Step) {
        Admission::of(tenant, change.map(Box::new).map(Subject::Change))
    }

    fn of(tenant: Name, subject: Option<Subject>) -> (Self, Step) {
        let step = Step::of_tenant(&tenant, TenantQuery::Book);
        let (charge, census) = Default::default();
        (Admission { tenant, subject, charge, census }, step)
    }

    pub fn hear(&mut self, heard: Heard) -> Step {
        match heard {
            _ if matches!(self.subject, Some(Subject::Room)) => self.end(),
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
        match &self.subject {
            None => count(&self.tenant, Bytes::new()),
            Some(Subject::Change(change))
                if book.limits_holdings() || book.quota(Quota::DeploysPerMinute).is_some() =>
            {
                let growth = Query::Growth(Box::new(change.1.clone()));
                Step::Query(Hash::of_service(&change.1.service), growth)
            }
            Some(Subject::Upload(upload)) if book.quota(Quota::StorageBytes).is_some() => {
                ask_about(upload.clone())
            }
            Some(_) => self.end(),
        }
    }

    fn pay(&self) -> Step {
        Step::Act(self.tenant.clone(), TenantAction::Charge(self.charge), None)
    }

    fn end(&mut self) -> Step {
        Step::End(Ok(match self.subject.replace(Subject::Room) {
            None => Ending::Recounted,
            Some(Subject::Change(change)) => Ending::Admitted(change),
            Some(Subject::Upload(upload)) => {
                return ask_about(UploadQuery { limit: Some(Limit::Disks(u64::MAX)), ..upload });
            }
            Some(Subject::Room) => Ending::Reply(ControlReply::Stored { created: false }.into()),
        }))
    }
}

fn ask_about(upload: UploadQuery) -> Step {
    Step::Query(Hash::of_service(&upload.service), Query::Upload(upload))
}
