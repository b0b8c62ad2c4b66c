//! Jobs whose work may not fit the rest of a backup.
//!
//! An attempt's callees write in other shards, which a backup reads at other moments. So a job that is done in the
//! backup may lack their writes, and its request is erased by then. Hence a backup reads the open jobs of services that
//! call others before it reads any shard's rows, and a restore opens again those that have ended in between. A job that
//! was also sent in between has no request to run again, so it is forgotten, and its key is new again.

use bytes::Bytes;
use torpor_model::call::job::{JobId, JobRest, SavedJob};
use torpor_model::{GenerationRecord, ServiceId};

use super::queue::{Job, Lane, Queue, STORE, Time};
use super::saved;
use crate::former_callers::{FormerCallers, callers};
use crate::map::Hash;
use crate::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space, Stop};
use crate::spaces::Layout;
use crate::storage::Charged;
use crate::{GroupClock, GroupTime, Unsettled, catalog, home};

/// What a service counts as in a page, beside its jobs.
const SERVICE_BYTES: usize = 1024;
/// Requests may be large, so only this many are in memory at once.
const SCAN_ROWS: usize = 16;

/// The kinds of rows that a job has among its service's values, apart from that in its lane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobRow {
    Record,
    Request,
}

impl JobRow {
    /// Of any row's key.
    pub fn of(key: &[u8]) -> Option<(JobRow, JobId)> {
        let names = Layout::Service.names(key).filter(|_| key[0] == Space::Values as u8)?;
        let under_epoch = names.splitn(3, |byte| *byte == 0).nth(2)?.get(size_of::<u64>()..)?;
        let [0, kind, id @ ..] = under_epoch.strip_prefix(STORE.as_bytes())? else { return None };
        let kind = match kind {
            b'j' => JobRow::Record,
            b'r' => JobRow::Request,
            _ => return None,
        };
        Some((kind, JobId(id.try_into().ok()?)))
    }
}

fn service_in(key: &[u8]) -> Result<ServiceId, DiskError> {
    let service = key.get(1 + size_of::<Hash>()..).and_then(home::service_named);
    service.ok_or_else(|| DiskError::Damaged("a job has no service".into()))
}

pub(crate) fn calls_others(record: &GenerationRecord) -> bool {
    callers(record).next().is_some()
}

fn may_have_called(rows: &impl Rows, service: &ServiceId) -> Result<bool, DiskError> {
    Ok(catalog::current(rows, service)?.is_some_and(|it| calls_others(&it))
        || FormerCallers::limits(rows, service)?.is_some())
}

/// About `bytes_max` of the jobs that are due by `due_by_ms`, each under the key of its record. `after` is the key of the
/// last request that was read, or of the head of the last service that was read whole.
pub(crate) fn read_open(
    rows: &impl Rows,
    mut after: Option<Bytes>,
    due_by_ms: u64,
    bytes_max: usize,
) -> Result<Unsettled, DiskError> {
    let (heads, mut found, mut bytes) = (Key::new(Space::JobHead), Vec::new(), 0);
    let mut start = match (after.take_if(|key| key.starts_with(&heads.0)), &after) {
        (Some(head), _) => Key(head.into()).end(),
        (_, Some(request)) => Key::of_service(Space::JobHead, &service_in(request)?),
        _ => heads.clone(),
    };
    while let Some(head) = rows.scan(&start.0, &heads.end().0, 1)?.pop() {
        let service = service_in(&head.key)?;
        let queue = Queue::open(rows, &service, Time { unix_ms: 0, group: GroupTime(0) })?;
        let queue = queue.expect("it has a head");
        let (backlog, last) =
            (queue.head.backlog(), queue.request_key(JobId([u8::MAX; 16])).bytes(&[0]));
        let mut from = queue.request_key(JobId([0; 16])).0;
        from = from.max(after.take().map_or(Vec::new(), |key| [&key[..], &[0]].concat()));
        let is_wanted = backlog.waiting + backlog.running > 0 && may_have_called(rows, &service)?;
        while is_wanted && from < last.0 {
            let page = rows.scan(&from, &last.0, SCAN_ROWS)?;
            for Row { key, value } in &page {
                let (_, id) = JobRow::of(key).expect("it lies among the requests");
                let job = queue.listed_job(rows, id)?;
                if job.lane != Lane::Dead && job.due_ms <= due_by_ms {
                    let saved = Some(saved::of(id, job, JobRest::Request(rows::decode(value)?)));
                    found.push(Row {
                        key: queue.record_key(id).0.into(),
                        value: rows::encode(&saved).into(),
                    });
                }
                bytes += key.len() + value.len();
            }
            let Some(Row { key, .. }) = page.get(SCAN_ROWS - 1) else { break };
            if bytes >= bytes_max {
                return Ok(Unsettled { rows: found, after: Some(key.clone()) });
            }
            from = [&key[..], &[0]].concat();
        }
        (start, bytes) = (Key(head.key.to_vec()).end(), bytes + SERVICE_BYTES);
        if bytes >= bytes_max {
            return Ok(Unsettled { rows: found, after: Some(head.key) });
        }
    }
    Ok(Unsettled { rows: found, after: None })
}

/// For a job's record among a backup's rows: the row that has it forgotten, if it has a key and was done after `mark`.
pub(crate) fn doubt_record(row: &Row, mark: GroupTime) -> Option<Row> {
    let job: Job = rows::decode(&row.value).ok()?;
    let is_late =
        job.lane == Lane::DoneWithKey && GroupTime(job.place.time) > mark + job.key?.retention;
    is_late.then(|| Row { key: row.key.clone(), value: rows::encode(&None::<SavedJob>).into() })
}

/// Applies a row of [`read_open`] or of [`doubt_record`], in any order, after all rows of its service.
pub(crate) fn restore(rows: &mut impl RowsMut, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
    let (service, open): (_, Option<SavedJob>) = (service_in(key)?, rows::decode(value)?);
    let (_, id) = JobRow::of(key).ok_or_else(|| DiskError::Damaged("a job has no ID".into()))?;
    let mut charged = Charged::new(rows);
    let rows = &mut charged;
    let (account, group) =
        (crate::data_account::Account::load(rows, &service)?, GroupClock::load(rows)?.now);
    let unix_ms = open.as_ref().map_or(0, |it| it.status.created_unix_ms);
    let mut queue = Queue::open_or_begin(rows, (&service, account), Time { unix_ms, group })?;
    // Its service or its tenant may have been erased in between.
    let is_erased = queue.record_key(id).0 != key || catalog::current(rows, &service)?.is_none();
    if is_erased || open.is_none() && !may_have_called(rows, &service)? {
        return Ok(());
    }
    if let Some(job) = queue.job(rows, id)?.filter(|it| it.lane.is_done()) {
        queue.forget(rows, id, &job)?;
    }
    Stop::settle(saved::restore(rows, &mut queue, open.as_slice(), u64::MAX))?
        .expect("it has no quota");
    queue.close(rows)?;
    charged.settle_inheritance()
}
