//! The call listener: an HTTP request becomes a `Call`, and its reply an HTTP response.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use http::request::Parts;
use torpor_cell::now;
use torpor_core::event::FencedReply;
use torpor_model::call::{Call, Headers, Reply, Request, Standing, header};
use torpor_model::limits::{BODY_BYTES_MAX, TIMEOUT_MAX};
use torpor_model::{Code, Limits, Outcome, Problem, ServiceId};

use super::{Answer, Body, Edge, headers, invalid, reply};
use crate::budget::{Budget, tie};
use crate::driver::Inputs;
use crate::metrics::Metrics;

/// Whatever deadline a client asks for, its unfinished body holds room no longer than this.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(120);

pub(crate) struct CallEdge {
    pub domain: String,
    pub inputs: Inputs,
    pub bodies: Budget,
    pub metrics: Arc<Metrics>,
}

impl Edge for CallEdge {
    async fn answer(&self, head: &Parts, body: &mut Body) -> Answer {
        match self.call(head, body).await {
            // Nothing waits between here and the write to the client.
            Ok(fenced) => self.render(head, self.find_room(fenced.release(now()))),
            Err(problem) => self.refuse(head, problem),
        }
    }

    fn refuse(&self, head: &Parts, problem: Problem) -> Answer {
        let keyed = head.headers.contains_key(header::IDEMPOTENCY_KEY);
        self.render(head, Reply::unrecorded(problem, keyed))
    }
}

impl CallEdge {
    async fn call(&self, head: &Parts, body: &mut Body) -> Result<FencedReply, Problem> {
        let arrived = now();
        let mut call = parse(head, &self.domain)?;
        let seat = self.inputs.seat()?;
        // The service's own timeout is not known here.
        let time_max = call.timeout.unwrap_or(Limits::default().timeout.0).min(UPLOAD_TIME_MAX);
        let bytes = body.read(BODY_BYTES_MAX, time_max, &self.bodies).await?;
        if !bytes.is_empty() || head.headers.contains_key(http::header::CONTENT_LENGTH) {
            call.request.headers.push(("content-length".into(), bytes.len().to_string().into()));
        }
        call.request.body = bytes;
        seat.call(call, arrived).await
    }

    /// A response counts against the budget until its client has taken it.
    fn find_room(&self, mut reply: Reply) -> Reply {
        let Outcome::Success(response) = &mut reply.outcome else { return reply };
        if let Some(claim) = self.bodies.try_claim(response.body.len()) {
            response.body = tie(std::mem::take(&mut response.body), claim);
            return reply;
        }
        let detail = "this node has no room for the response, as other clients are slow to read";
        let keyed = reply.standing != Standing::Unkeyed;
        let failed = Reply::unrecorded(Code::ResponseTooLarge.because(detail), keyed);
        Reply { generation: reply.generation, timing: reply.timing, ..failed }
    }

    fn render(&self, head: &Parts, reply: Reply) -> Answer {
        self.metrics.count_reply(&reply);
        reply::render(reply, &head.method)
    }
}

/// Everything but the body.
fn parse(head: &Parts, domain: &str) -> Result<Call, Problem> {
    let authority = headers::authority(head)?;
    let host = match authority.rsplit_once(':') {
        Some((host, port)) if port.is_empty() || is_port(port) => host,
        _ => authority,
    };
    let service = ServiceId::from_host(host, domain).map_err(invalid)?;
    if head.method == Method::CONNECT || !head.uri.path().starts_with('/') {
        return Err(invalid("a call needs a path, and cannot be a CONNECT"));
    }
    let request = Request {
        method: head.method.to_string(),
        authority: authority.into(),
        target: match head.uri.query() {
            Some(query) => format!("{}?{query}", head.uri.path()),
            None => head.uri.path().into(),
        },
        headers: guest_headers(head),
        body: Bytes::new(),
    };
    Ok(Call { service, key: headers::key(&head.headers)?, timeout: timeout(head)?, request })
}

fn is_port(text: &str) -> bool {
    headers::whole_number(text).is_some_and(|port| port <= u16::MAX.into())
}

fn timeout(head: &Parts) -> Result<Option<Duration>, Problem> {
    let text = headers::single(&head.headers, header::TIMEOUT_MS)?;
    match text.map(headers::whole_number) {
        None => Ok(None),
        Some(Some(ms @ 1..)) => Ok(Some(Duration::from_millis(ms).min(TIMEOUT_MAX.0))),
        Some(_) => Err(invalid("Torpor-Timeout-Ms must be a positive integer")),
    }
}

fn guest_headers(head: &Parts) -> Headers {
    let mut headers = Headers::with_capacity(head.headers.len() + 1);
    for name in head.headers.keys() {
        let values = head.headers.get_all(name).iter().map(|value| value.as_bytes());
        let line = |value: Vec<u8>| (name.as_str().to_owned(), Bytes::from(value));
        // HTTP/2 may split cookies, and guests expect them in one line.
        match name == http::header::COOKIE {
            true => headers.push(line(values.collect::<Vec<_>>().join(&b"; "[..]))),
            false => headers.extend(values.map(Vec::from).map(line)),
        }
    }
    headers::strip(&mut headers);
    headers
}

#[cfg(test)]
mod tests {
    use http::Version;

    use super::*;

    const HOST: (&str, &str) = ("host", "hello.acme.localhost");

    fn parsed(version: Version, uri: &str, headers: &[(&str, &str)]) -> Result<Call, Problem> {
        let request = http::Request::builder().version(version).uri(uri);
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        parse(&request.body(()).unwrap().into_parts().0, "localhost")
    }

    fn with(headers: &[(&str, &str)]) -> Result<Call, Problem> {
        parsed(Version::HTTP_11, "/", headers)
    }

    #[test]
    fn a_host_is_found_in_every_form() {
        for call in [
            with(&[("host", "Hello.ACME.LocalHost.:3000")]),
            parsed(Version::HTTP_2, "http://hello.acme.localhost:80/", &[]),
            parsed(Version::HTTP_2, "http://hello.acme.localhost/", &[HOST]),
            parsed(Version::HTTP_11, "http://hello.acme.localhost", &[("host", "proxy")]),
        ] {
            let call = call.unwrap();
            assert_eq!((&*call.service.to_string(), &*call.request.target), ("acme/hello", "/"));
        }
    }

    #[test]
    fn a_malformed_call_is_told_its_fault() {
        for (call, cause) in [
            (with(&[]), "host is missing"),
            (with(&[HOST, HOST]), "only once"),
            (with(&[("host", "127.0.0.1:3000")]), "is not of the form"),
            (with(&[("host", "hello.acme.localhost:x")]), "is not of the form"),
            (with(&[("host", "user@hello.acme.localhost")]), "only letters"),
            (parsed(Version::HTTP_2, "http://a.b.localhost/", &[HOST]), "differs from :authority"),
            (parsed(Version::HTTP_11, "*", &[HOST]), "needs a path"),
            (with(&[HOST, ("idempotency-key", "")]), "bad Idempotency-Key"),
        ] {
            let problem = call.unwrap_err();
            assert_eq!(problem.code, Code::InvalidRequest);
            assert!(problem.detail.contains(cause), "{problem}");
        }
    }

    #[test]
    fn a_timeout_is_a_positive_integer() {
        let timeout = |text| with(&[HOST, (header::TIMEOUT_MS, text)]).map(|call| call.timeout);
        assert_eq!(timeout("250"), Ok(Some(Duration::from_millis(250))));
        assert_eq!(timeout("99999999999999999999999"), Ok(Some(TIMEOUT_MAX.0)));
        for bad in ["", "0", "-1", "+1", "1.5", "1s"] {
            assert!(timeout(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_guest_gets_only_end_to_end_headers() {
        let call = with(&[
            HOST,
            ("connection", "keep-alive, X-Hop"),
            ("x-hop", "1"),
            ("te", "trailers"),
            ("torpor-outcome", "success"),
            ("cookie", "a=1"),
            ("accept", "*/*"),
            ("cookie", "b=2"),
        ]);
        let expected = [("cookie".into(), "a=1; b=2".into()), ("accept".into(), "*/*".into())];
        assert_eq!(call.unwrap().request.headers, expected);
    }
}
