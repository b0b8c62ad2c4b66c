//! A service's jobs, which lie among its key-value data and count toward the same account.
//!
//! ```text
//! delayed ──► ready ──► running ──► done, or dead
//!    ▲          ▲          │
//!    │          └─refused──┤
//!    └──────────failed─────┘
//! ```
//!
//! A sender writes a job by the key-value command (`operations.rs`). All else is the work of the shard's leader, which
//! visits services in batches (`visit.rs`). It finds them in an index with one row for each service (`index.rs`), so a
//! backlog stands before nobody else's jobs. The same visits remove a service's expired keys.
//!
//! An attempt counts from its claim, and is given back only on proof that no guest started. So no leader needs to
//! know what an earlier one did.

pub(crate) mod doubted;
mod index;
mod operations;
mod queue;
pub(crate) mod saved;
pub(crate) mod ticks;
mod verdict;
mod visit;
mod waits;

use serde::{Deserialize, Serialize};
use torpor_model::call::job::{JobId, JobRequest};
use torpor_model::{Generation, GenerationRecord, ServiceId};

pub use self::index::{IndexPage, IndexPlace};
pub(crate) use self::index::{first as first_indexed, page as index_page};
pub(crate) use self::operations::{growth_bytes_max, read, write};
use self::queue::{Head, Queue, Time};
pub use self::ticks::FailedTick;
pub use self::verdict::Verdict;
pub use self::visit::{Abandoned, Ended, JobsCommand, Tokens, Visit};
pub use self::waits::Waits;
use crate::data_account::Account;
use crate::rows::{DiskError, Row, Rows, RowsMut};
use crate::{GroupTime, Token, home};

/// What an entry tells the leader about jobs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// One for each service that it concerned. For a [`JobsCommand`], first those of its visits, in their order.
    pub prospects: Vec<(ServiceId, Prospect)>,
    /// For a leader's first entry: the first time in the index.
    pub first_indexed_ms: Option<u64>,
    /// For that entry, and for a [`JobsCommand`].
    pub waits: Option<Waits>,
}

/// What there is to do for one service.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Prospect {
    /// The jobs that wait only for their turn, and since when the first has.
    pub due: u64,
    pub oldest_due_ms: Option<u64>,
    pub running: u64,
    /// How many may run at once.
    pub concurrency: u64,
    /// When a delay ends, or a record or a key expires.
    pub timer_ms: Option<u64>,
    /// By this entry.
    pub claimed: Vec<Claimed>,
    /// The tenant's last order and its last deletion, which tell its ownership of its name, and the first
    /// generation that may reach these jobs.
    pub owner: (u64, u64, Generation),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimed {
    pub id: JobId,
    /// Names this attempt.
    pub claim: Token,
    /// Counts from 1.
    pub attempt: u32,
    pub request: JobRequest,
}

impl Outlook {
    /// After a sender's write.
    pub(crate) fn of_service(rows: &impl Rows, service: &ServiceId) -> Result<Outlook, DiskError> {
        let prospects = Head::load(rows, service)?.map(|head| (service.clone(), head.prospect()));
        Ok(Outlook { prospects: prospects.into_iter().collect(), ..Outlook::default() })
    }
}

/// Gives the service's jobs the settings of its new generation. They wait while that takes none, or is a delete.
pub(crate) fn follow(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    record: &GenerationRecord,
    now: GroupTime,
) -> Result<Option<Outlook>, DiskError> {
    let time = Time { unix_ms: record.created_unix_ms, group: now };
    let Some(mut queue) = Queue::open(rows, service, time)? else { return Ok(None) };
    queue.head.configure(rows, service, Some(record))?;
    let prospects = vec![(service.clone(), queue.close(rows)?)];
    Ok(Some(Outlook { prospects, ..Outlook::default() }))
}

/// Puts the service into the index, for when its first key expires.
pub(crate) fn index_expiry(
    rows: &mut impl RowsMut,
    data: (&ServiceId, Account),
    (unix_ms, group): (u64, GroupTime),
) -> Result<(), DiskError> {
    Queue::open_or_begin(rows, data, Time { unix_ms, group })?.close(rows).map(drop)
}

/// What the records of ended jobs add to the service's data.
pub(crate) fn ended_bytes(rows: &impl Rows, service: &ServiceId) -> Result<u64, DiskError> {
    Ok(Head::load(rows, service)?.map_or(0, |head| head.ended_bytes))
}

/// Drops the rows that lie outside the service's data, when that is erased.
pub(crate) fn erase(rows: &mut impl RowsMut, service: &ServiceId) -> Result<(), DiskError> {
    Head::load(rows, service)?.map_or(Ok(()), |head| head.remove(rows, service))
}

/// The same, given the row of its head.
pub(crate) fn erase_head(rows: &mut impl RowsMut, head: &Row) -> Result<(), DiskError> {
    erase(rows, &service_of_head(head)?)
}

fn service_of_head(head: &Row) -> Result<ServiceId, DiskError> {
    let service = crate::spaces::Layout::Service.names(&head.key).and_then(home::service_named);
    service.ok_or_else(|| DiskError::Damaged("a row has no service".into()))
}
