//! A service's jobs, for its owner. Each request is one operation on the service's [data](super::stores).

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::request::Parts;
use http::uri::PathAndQuery;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use serde_json::json;
use torpor_model::call::job::DETAIL_BYTES_MAX;
use torpor_model::call::job::{
    BODY_BYTES_MAX, JobCall, JobId, JobOp, JobReply, JobRequest, JobStatus, SendBody, Sending,
};
use torpor_model::call::{Call, Kind, Request, header};
use torpor_model::key_value::{KeyValueOp, KeyValueReply};
use torpor_model::limits::{HEADER_BYTES_MAX, JOB_PATH_BYTES_MAX, KEY_MARGIN};
use torpor_model::removed_headers::client_may_say;
use torpor_model::{Invalid, Problem, Release, ServiceId};

use super::stores::Store;
use super::{ControlEdge, JSON_TIME_MAX, parse, render};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, headers, invalid};
use crate::path_masks::{PathMask, UNKNOWN};

/// JSON can take six bytes for one.
const SEND_BYTES_MAX: usize = 6 * (BODY_BYTES_MAX + HEADER_BYTES_MAX);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum JobRoute {
    List,
    Send,
    Get(JobId),
    Retry(JobId),
    Cancel(JobId),
}

impl JobRoute {
    pub fn find(method: &str, segments: &[&str]) -> Result<Option<JobRoute>, Invalid> {
        Ok(Some(match (method, segments) {
            ("GET", []) => JobRoute::List,
            ("POST", []) => JobRoute::Send,
            ("GET", [id]) => JobRoute::Get(id.parse()?),
            ("DELETE", [id]) => JobRoute::Cancel(id.parse()?),
            ("POST", [id, "retry"]) => JobRoute::Retry(id.parse()?),
            _ => return Ok(None),
        }))
    }
}

impl ControlEdge {
    pub(super) async fn jobs(
        &self,
        (service, route): (ServiceId, JobRoute),
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let op = match route {
            JobRoute::Send => {
                let sent = parse::settings(parse::with_few_values(
                    &self.read(&mut seat, body, SEND_BYTES_MAX, JSON_TIME_MAX).await?,
                )?)?;
                let request = request(sent, &service.host(&self.health.domain))?;
                let key = headers::key(&head.headers)?;
                let call = Call { key, ..Call::new(Kind::Client, service.clone(), request) };
                let (store, release) = Store::of_service(seat, service).await?;
                return self.send_job(&store, &release, call).await;
            }
            JobRoute::List => listing(head)?,
            JobRoute::Get(id) => JobOp::Get(id),
            JobRoute::Retry(id) => JobOp::Retry(id),
            JobRoute::Cancel(id) => JobOp::Cancel(id),
        };
        let (store, _) = Store::of_service(seat, service.clone()).await?;
        let reply = match op.writes() {
            true => store.write(operation(op), headers::key(&head.headers)?).await?,
            false => store.read(operation(op)).await?,
        };
        drop(store);
        let mask = PathMask::read(&service, &self.inputs, self.secret_key.as_ref()).await;
        Ok(match job_reply(reply) {
            JobReply::Page(mut page) => {
                for status in &mut page.items {
                    hide_secrets(status, mask.as_ref()).await;
                }
                render::json(StatusCode::OK, &page)
            }
            JobReply::Job(mut status, request) => {
                hide_secrets(&mut status, mask.as_ref()).await;
                render::json(StatusCode::OK, &shown(status, request))
            }
            JobReply::Sent(_) => unreachable!("none was sent"),
        })
    }

    async fn send_job(
        &self,
        store: &Store<'_>,
        release: &Release,
        call: Call,
    ) -> Result<Answer, Problem> {
        let (secret, random) = (self.secret_key.as_ref(), JobId(fastrand::u128(..).to_be_bytes()));
        let terms = (secret, self.health.domain.as_str(), Some(KEY_MARGIN));
        let (sending, job) = Sending::begin(&call, release, random, terms)?;
        // The job's row is its key's receipt.
        let reply = job_reply(store.write(operation(JobOp::Send(job.into())), None).await?);
        let JobReply::Sent(first) = reply else { unreachable!("{reply:?} for a new job") };
        let accepted = sending.end(first.as_ref(), secret)?;
        let mut answer = render::json(StatusCode::ACCEPTED, &accepted);
        let id = HeaderValue::try_from(accepted.id.to_string()).expect("it is ASCII");
        answer.headers_mut().insert(header::JOB, id);
        Ok(answer)
    }
}

fn operation(op: JobOp) -> KeyValueOp {
    KeyValueOp::Job(JobCall { op, unix_ms: 0 })
}

fn job_reply(reply: KeyValueReply) -> JobReply {
    let KeyValueReply::Job(reply) = reply else { unreachable!("{reply:?} for a job") };
    *reply
}

fn listing(head: &Parts) -> Result<JobOp, Problem> {
    let pairs = form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes());
    let (states, others): (Vec<_>, Vec<_>) = pairs.partition(|(name, _)| name == "state");
    let state = match &states[..] {
        [] => None,
        [(_, state)] => Some(state.parse().map_err(invalid)?),
        _ => return Err(invalid("give one \"state\", or none for all")),
    };
    let (from, limit) = parse::page_among(others, |text| text.parse().ok())?;
    Ok(JobOp::List { state, from, limit })
}

/// The request that the job's guest will get, held to the rules for a call's.
fn request(sent: SendBody, host: &str) -> Result<Request, Problem> {
    let SendBody { method, path, headers: named, body, body_base64, delay_ms } = sent;
    let method = method.as_deref().unwrap_or("POST").parse::<Method>().ok();
    let method = method
        .filter(|it| it != Method::CONNECT)
        .ok_or_else(|| invalid("\"method\" is no method of a call"))?;
    let path = path.unwrap_or_else(|| "/".into());
    let target =
        path.parse::<PathAndQuery>().ok().filter(|it| path.starts_with('/') && *it == path);
    let target = target
        .ok_or_else(|| invalid("\"path\" must start with a slash, and be percent-encoded"))?;
    let body = match (body, body_base64) {
        (body, None) => body.unwrap_or_default().into_bytes(),
        (None, Some(code)) => {
            BASE64_STANDARD.decode(code).map_err(|_| invalid("\"body_base64\" is not Base64"))?
        }
        (Some(_), Some(_)) => return Err(invalid("give \"body\" or \"body_base64\", not both")),
    };
    let (mut head, ()) = http::Request::new(()).into_parts();
    (head.method, head.uri, head.headers) = (method, target.into(), header_map(named)?);
    headers::check_size(&head)?;
    let may_say = |name: &str| client_may_say(name, false);
    let mut passed = headers::end_to_end(&head.headers, body.len(), may_say);
    passed.push(header::DELAY_MS, delay_ms.to_string().as_bytes());
    let (method, authority, target) = (head.method.as_str().into(), host.into(), path.into());
    Ok(Request {
        method,
        authority,
        target,
        headers: passed.build(),
        body: body.into(),
        ..Request::default()
    })
}

fn header_map(named: impl IntoIterator<Item = (String, String)>) -> Result<HeaderMap, Problem> {
    let mut map = HeaderMap::new();
    for (name, value) in named {
        let bad = || invalid("\"headers\" has a name or a value that HTTP does not allow");
        let (name, value) = HeaderName::try_from(name)
            .ok()
            .zip(HeaderValue::try_from(value).ok())
            .ok_or_else(bad)?;
        map.try_append(name, value).map_err(|_| invalid("\"headers\" has too many"))?;
    }
    Ok(map)
}

/// In what outlasts a job's request.
async fn hide_secrets(status: &mut JobStatus, mask: Option<&PathMask>) {
    let path = mask.and_then(|it| it.hide_cut(&status.path, JOB_PATH_BYTES_MAX));
    status.path = path.unwrap_or(UNKNOWN.into());
    if let Some(last) = status.last.as_mut().filter(|it| it.code.is_none() && !it.detail.is_empty())
    {
        last.detail =
            mask.map_or(UNKNOWN.into(), |it| it.hide_text(&last.detail, DETAIL_BYTES_MAX));
    }
    // All tenants' control requests share this thread.
    if mask.is_some_and(PathMask::is_costly) {
        tokio::task::yield_now().await;
    }
}

/// Its headers stay sealed: like secrets, they are only for its guest.
fn shown(status: JobStatus, request: Option<JobRequest>) -> serde_json::Value {
    let mut shown = json!(status);
    if let Some(JobRequest { target, body, .. }) = request {
        shown["request"] = match str::from_utf8(&body) {
            Ok(text) => json!({ "path": target, "body": text }),
            Err(_) => json!({ "path": target, "body_base64": BASE64_STANDARD.encode(body) }),
        };
    }
    shown
}
