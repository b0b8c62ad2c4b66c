//! A job: a call that is kept, and made later until it succeeds.
//!
//! Operations are stored in logs, and replies in receipts, by position.

mod saved;
mod sending;
mod settings;

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::saved::{JobRest, SavedJob};
pub(super) use self::sending::can_take;
pub use self::sending::{Accepted, Sending, asks_for_job, delay_of};
pub use self::settings::{ATTEMPTS_MAX, BACKOFF_MAX, JobSettings};
use super::{Kind, Request, Scheme, SmolStr, header};
use crate::fingerprint::Fingerprint;
use crate::schedule::format_tick;
use crate::secret::{Sealed, SecretKey};
use crate::stream::Streams;
use crate::text::{Invalid, quote, serde_as_text};
use crate::{CallKey, Code, Digest, Generation, Problem, ServiceId};

pub const BODY_BYTES_MAX: usize = 256 << 10;
pub const DELAY_MAX: Duration = Duration::from_secs(30 * 24 * 3600);
/// What is kept of the cause of a failure.
pub const DETAIL_BYTES_MAX: usize = 160;
/// A guest's request to this host becomes a job of its own service.
pub const OWN_JOBS_HOST: &str = "self.jobs.torpor.internal";
const QUEUES_PATH: &str = "/.queues/";

/// The value of `Torpor-Job`. It is random, or made from the job's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub [u8; 16]);
serde_as_text!(JobId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Waiting,
    Running,
    Done,
    /// It has no attempt left. It is kept until somebody retries or cancels it.
    Dead,
    Cancelled,
}

/// A job's request, as it is stored. Its headers hold credentials, so they are sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRequest {
    pub method: SmolStr,
    pub scheme: Scheme,
    pub authority: SmolStr,
    pub target: SmolStr,
    headers: Sealed,
    pub body: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewJob {
    pub id: JobId,
    pub request: JobRequest,
    pub delay_ms: u64,
    /// These two are of the generation that took it.
    pub attempts: u32,
    pub backlog: u64,
    pub key: Option<JobKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobKey {
    pub fingerprint: Fingerprint,
    /// For how long after its end the job is remembered.
    pub retention: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobCall {
    pub op: JobOp,
    /// The shard's leader fills this in for a write.
    pub unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobOp {
    /// Gets `Sent`.
    Send(Box<NewJob>),
    /// Gives a dead job its attempts anew. Gets `Job`.
    Retry(JobId),
    /// Ends a job that waits or is dead, and drops its request. Gets `Job`.
    Cancel(JobId),
    /// Gets `Job`, with its request if that is still kept.
    Get(JobId),
    /// Gets `Page`. Without a state it lists all, one state after another.
    List { state: Option<JobState>, from: Option<Cursor>, limit: usize },
    /// Gets `Sent`.
    Restore(Vec<SavedJob>),
    /// Gets `Sent`, as a repeat of its send would, but makes no job.
    Recall(JobId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobReply {
    /// With the fingerprint of its first request, if the job was there already.
    Sent(Option<Fingerprint>),
    Job(JobStatus, Option<JobRequest>),
    Page(JobPage),
}

/// The answer to `GET S/jobs`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPage {
    pub items: Vec<JobStatus>,
    pub next: Option<Cursor>,
    pub backlog: Backlog,
}

/// Where a listing goes on. Only the shard knows what its numbers mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor(pub (u8, u64, u64));
serde_as_text!(Cursor);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    pub waiting: u64,
    /// Those of them that wait only for their turn.
    pub due: u64,
    pub running: u64,
    pub dead: u64,
    /// Since when the first of those that are due has been so.
    pub oldest_due_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatus {
    pub id: JobId,
    pub state: JobState,
    pub method: String,
    /// Without the query, and cut short.
    pub path: String,
    /// Those that have begun.
    pub attempts: u32,
    pub attempts_max: u32,
    pub created_unix_ms: u64,
    /// Of its next or its last attempt.
    pub due_unix_ms: u64,
    pub ended_unix_ms: Option<u64>,
    pub last: Option<AttemptResult>,
}

/// How an attempt ended, or why it could not begin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptResult {
    pub status: u16,
    /// None if the status is the guest's.
    pub code: Option<Code>,
    /// For a failure: Torpor's words, or the start of the guest's response.
    pub detail: String,
    pub generation: Option<Generation>,
}

/// The body of `POST S/jobs`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SendBody {
    pub method: Option<String>,
    pub path: Option<String>,
    pub headers: std::collections::BTreeMap<String, String>,
    pub body: Option<String>,
    /// For bytes that are not UTF-8.
    pub body_base64: Option<String>,
    pub delay_ms: u64,
}

/// Whether the job is a message of a queue. Its handler's response is an acknowledgment, whatever follows it.
pub fn is_message(request: &Request) -> bool {
    request.target.starts_with(QUEUES_PATH)
}

/// Whether a guest that is stopped after its response has failed. It has left a part of its job undone.
pub fn needs_whole_run(kind: &Kind, request: &Request) -> bool {
    kind.is_attempt() && !is_message(request)
}

/// Of a guest's status. A redirect comes before the work, but for the one that says where to see its result.
pub fn is_success(status: u16) -> bool {
    matches!(status, ..300 | 303)
}

/// Of a guest's status. Any other that is no success says that the request itself is at fault.
pub fn is_worth_retrying(status: u16) -> bool {
    matches!(status, 408 | 429 | 500..)
}

impl JobId {
    pub fn of_key(ServiceId { tenant, service }: &ServiceId, key: &CallKey) -> JobId {
        let parts = [tenant.as_str(), service.as_str(), key.as_str()];
        JobId(*Digest::of_parts(&parts.map(str::as_bytes)).0.first_chunk().expect("it has 32"))
    }
}

impl JobOp {
    pub fn writes(&self) -> bool {
        !matches!(self, JobOp::Get(_) | JobOp::List { .. } | JobOp::Recall(_))
    }
}

impl JobRequest {
    fn seal(request: &Request, service: &ServiceId, key: Option<&SecretKey>) -> JobRequest {
        let Request { method, scheme, authority, target, headers, body, .. } = request.clone();
        let headers = postcard::to_stdvec(&headers).expect("our types encode");
        let headers = key.unwrap_or(&SecretKey::NONE).seal_job(service, &headers);
        // A request's body may hold a permit, and a log keeps its command for long.
        JobRequest { method, scheme, authority, target, headers, body: body.to_vec().into() }
    }

    /// A firing's, but with no authority, as a shard does not know the cluster's domain.
    pub fn of_tick(service: &ServiceId, cron: &str, path: &str, tick_ms: u64) -> JobRequest {
        let headers = [(header::SCHEDULE, cron), (header::TICK, &format_tick(tick_ms))].into();
        let request =
            Request { method: "POST".into(), target: path.into(), headers, ..Request::default() };
        JobRequest::seal(&request, service, None)
    }

    pub fn open(self, service: &ServiceId, key: Option<&SecretKey>) -> Result<Request, Problem> {
        let JobRequest { method, scheme, authority, target, headers, body } = self;
        let mut keys = key.into_iter().chain([&SecretKey::NONE]);
        let headers = keys.find_map(|key| key.open_job(service, &headers));
        let headers = headers.and_then(|it| postcard::from_bytes(&it).ok()).ok_or_else(|| {
            Code::Conflict.because("the node's secrets.key is not the one that sealed the job")
        })?;
        Ok(Request { method, scheme, authority, target, headers, body, streams: Streams::Neither })
    }
}

impl AttemptResult {
    pub fn of_problem(problem: &Problem, generation: Option<Generation>) -> AttemptResult {
        let (code, detail) = (problem.code, &problem.detail);
        let detail = detail[..detail.floor_char_boundary(DETAIL_BYTES_MAX)].into();
        AttemptResult { status: code.status(), code: Some(code), detail, generation }
    }
}

impl JobState {
    pub const ALL: [JobState; 5] =
        [JobState::Waiting, JobState::Running, JobState::Done, JobState::Dead, JobState::Cancelled];

    pub fn as_str(self) -> &'static str {
        match self {
            JobState::Waiting => "waiting",
            JobState::Running => "running",
            JobState::Done => "done",
            JobState::Dead => "dead",
            JobState::Cancelled => "cancelled",
        }
    }
}

impl FromStr for JobState {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<JobState, Invalid> {
        let found = JobState::ALL.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(text));
        let all = "waiting, running, done, dead or cancelled";
        found.ok_or_else(|| Invalid(format!("the state {} is not {all}", quote(text))))
    }
}

impl FromStr for JobId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<JobId, Invalid> {
        let invalid = |_| Invalid(format!("the job ID {} is not 32 hex digits", quote(text)));
        hex::FromHex::from_hex(text).map(JobId).map_err(invalid)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for Cursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Cursor, Invalid> {
        let parse = || {
            let (first, rest) = text.split_once('-')?;
            let (second, third) = rest.split_once('-')?;
            Some(Cursor((first.parse().ok()?, second.parse().ok()?, third.parse().ok()?)))
        };
        parse().ok_or_else(|| Invalid(format!("{} is not from a page of jobs", quote(text))))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cursor((first, second, third)) = self;
        write!(f, "{first}-{second}-{third}")
    }
}
