//! How a request becomes a job, and what its sender is told. Calls and the control API share this.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{BODY_BYTES_MAX, DELAY_MAX, JobId, JobKey, JobRequest, NewJob};
use crate::call::{Call, Request, Response, header};
use crate::fingerprint::{Fingerprint, KeyedRequest};
use crate::secret::SecretKey;
use crate::text::quote;
use crate::{Code, Problem, Release, Revision, Size};

const RESPOND_ASYNC: &str = "respond-async";

/// What a sender keeps until its shard has answered.
pub struct Sending {
    pub id: JobId,
    keyed: Option<KeyedRequest>,
}

/// The body of a 202.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    pub id: JobId,
    /// An earlier request with the same key has made the job.
    pub replayed: bool,
}

/// Whether it has `Prefer: respond-async`, among any other preferences (RFC 7240).
pub fn asks_for_job(request: &Request) -> bool {
    let lines = request.headers.get_all(header::PREFER);
    let mut preferences = lines.flat_map(|line| line.split(|byte| *byte == b','));
    preferences.any(|it| {
        let name = it.split(|byte| b";=".contains(byte)).next().unwrap_or_default();
        name.trim_ascii().eq_ignore_ascii_case(RESPOND_ASYNC.as_bytes())
    })
}

/// Whether an attempt with this request could succeed there.
pub fn can_take(revision: &Revision, request: &Request) -> bool {
    let is_read = matches!(&*request.method, "GET" | "HEAD");
    revision.jobs.is_some()
        && revision.route(&request.target).is_some_and(|it| it.files.is_none() || is_read)
}

/// Its `Torpor-Delay-Ms`.
pub fn delay_of(request: &Request) -> Result<Option<Duration>, Problem> {
    let Some(text) = request.header(header::DELAY_MS) else { return Ok(None) };
    let is_one_number = !text.is_empty()
        && text.iter().all(u8::is_ascii_digit)
        && request.headers.get_all(header::DELAY_MS).count() == 1;
    let ms = str::from_utf8(text).ok().filter(|_| is_one_number);
    let ms = ms.ok_or_else(|| {
        Code::InvalidRequest.because("Torpor-Delay-Ms must come once, and be a whole number")
    })?;
    Ok(Some(Duration::from_millis(ms.parse().unwrap_or(u64::MAX))))
}

impl Sending {
    /// A job without a key gets `random` as its ID.
    /// `margin` is as for [`Limits::keeps_keys_for`](crate::Limits::keeps_keys_for), and `domain` is the cluster's.
    pub fn begin(
        call: &Call,
        release: &Release,
        random: JobId,
        (secret, domain, margin): (Option<&SecretKey>, &str, Option<Duration>),
    ) -> Result<(Sending, NewJob), Problem> {
        let (service, mut request) = (&call.service, call.request.clone());
        let revision = release.of_jobs();
        let settings = revision.jobs.ok_or_else(|| {
            let detail = format_args!("{service} takes no jobs: its manifest needs a table [jobs]");
            Code::InvalidRequest.because(detail)
        })?;
        if !release.revisions().any(|it| can_take(it, &request)) {
            let path = quote(request.target.split('?').next().unwrap_or_default());
            return Err(match revision.route(&request.target) {
                Some(_) => Code::InvalidRequest.because(format_args!(
                    "{service} has only files at {path}, so give a component a route for this job"
                )),
                None => Code::NotFound.because(format_args!("no route of {service} has {path}")),
            });
        }
        let delay = delay_of(&request)?.unwrap_or_default();
        if delay > DELAY_MAX {
            let detail = format!("a job's delay is up to {} ms, or 30 days", DELAY_MAX.as_millis());
            return Err(Code::InvalidRequest.because(detail));
        }
        if request.body.len() > BODY_BYTES_MAX {
            let (bytes, limit) = (request.body.len(), Size(BODY_BYTES_MAX as u64));
            let detail = format!("the job's body has {bytes} bytes, over the limit of {limit}");
            return Err(Code::BodyTooLarge.because(detail));
        }
        request.headers.retain(|name| name != header::DEPTH);
        let keyed = call.key.clone();
        let keyed = keyed.map(|key| KeyedRequest::new(service.clone(), key, &mut request, domain));
        request.headers.retain(|name| name != header::DELAY_MS);
        let id = call.key.as_ref().map_or(random, |key| JobId::of_key(service, key));
        let key = keyed.as_ref().map(|it| JobKey {
            fingerprint: it.fingerprint(revision.credential_headers.as_deref(), secret),
            retention: revision.limits.keeps_keys_for(margin),
        });
        let job = NewJob {
            id,
            request: JobRequest::seal(&request, service, secret),
            delay_ms: delay.as_millis() as u64,
            attempts: settings.attempts,
            backlog: settings.backlog,
            key,
        };
        Ok((Sending { id, keyed }, job))
    }

    pub fn has_key(&self) -> bool {
        self.keyed.is_some()
    }

    /// The shard has the job. `first` is of the request that made it, if that was an earlier one.
    pub fn end(
        &self,
        first: Option<&Fingerprint>,
        secret: Option<&SecretKey>,
    ) -> Result<Accepted, Problem> {
        if let Some((keyed, first)) = self.keyed.as_ref().zip(first) {
            keyed.check(first, None, secret)?;
        }
        Ok(Accepted { id: self.id, replayed: first.is_some() })
    }
}

impl Accepted {
    pub fn response(self) -> Response {
        let (id, replayed) = (self.id.to_string(), self.replayed);
        let headers = [
            ("content-type", "application/json"),
            ("preference-applied", RESPOND_ASYNC),
            (header::JOB, &id),
        ];
        let body = format!("{{\"id\":\"{id}\",\"replayed\":{replayed}}}\n");
        Response { status: 202, headers: headers.into(), body: body.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ServiceId;

    fn with(headers: &[(&str, &str)]) -> Request {
        Request { headers: headers.iter().copied().collect(), ..Request::default() }
    }

    #[test]
    fn the_preference_is_found_among_others_and_in_any_case() {
        let asks = |value| asks_for_job(&with(&[("prefer", "wait=1"), ("prefer", value)]));
        assert_eq!(
            ["respond-async", "a, Respond-Async ;x=1", "respond-async="].map(asks),
            [true; 3]
        );
        assert_eq!(["", "respond-asyncly", "return=respond-async"].map(asks), [false; 3]);
    }

    #[test]
    fn a_delay_is_one_whole_number() {
        let delay = |text| delay_of(&with(&[(header::DELAY_MS, text)])).ok();
        assert_eq!(delay("0"), Some(Some(Duration::ZERO)));
        assert_eq!(["", "-1", "+1", "1.5", "1s"].map(delay), [None; 5]);
        assert!(delay_of(&with(&[(header::DELAY_MS, "1"), (header::DELAY_MS, "2")])).is_err());
    }

    #[test]
    fn headers_are_sealed_and_open_only_for_their_service() {
        let service = |host| ServiceId::from_host(host, "d").unwrap();
        let (key, request) = (SecretKey([1; 32]), with(&[("authorization", "hunter2")]));
        let sealed = JobRequest::seal(&request, &service("s.t.d"), Some(&key));
        assert!(!postcard::to_stdvec(&sealed).unwrap().windows(7).any(|it| it == b"hunter2"));
        assert!(sealed.clone().open(&service("s.u.d"), Some(&key)).is_err());
        assert!(sealed.clone().open(&service("s.t.d"), None).is_err());
        assert_eq!(sealed.open(&service("s.t.d"), Some(&key)).unwrap().headers, request.headers);
    }
}
