//! One call of a trace: the request that it becomes, and what its answer says.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{HeaderMap, Request, Response, header::HOST};
use serde::{Deserialize, Serialize};
use torpor_check::history::{Answer, GuestClock, GuestReply};
use torpor_model::call::header;
use torpor_model::{CallKey, Generation, Name, OutcomeKind, Problem, ServiceId};
use xxhash_rust::xxh64::xxh64;

use crate::pool::Protocol;
use crate::trace::Kind;
use crate::{clock, marks};

/// How this cluster is called.
#[derive(Clone)]
pub struct Dialect {
    pub domain: String,
    pub protocol: Protocol,
    /// Whether the cluster may remember the keys of an earlier run, so that ours must differ.
    pub salts_keys: bool,
    /// Whether the guests read this machine's wall clock.
    pub shares_clock: bool,
}

/// What a call sends. Equal keys and sizes give equal requests.
#[derive(Clone)]
pub struct Order {
    pub id: u64,
    pub service: ServiceId,
    /// None if the trace never deploys the service.
    pub kind: Option<Kind>,
    pub key: Option<CallKey>,
    pub body_bytes: u32,
    pub work_us: u32,
    pub deadline_ms: u32,
}

/// `Server-Timing`, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ServerTiming {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue: Option<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wake: Option<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub run: Option<f32>,
}

/// The first line of a guest's body.
#[derive(Deserialize)]
struct Receipt {
    tenant: Name,
    service: Name,
    version: u64,
    /// An interpreter only sends the body back.
    body_hash: Option<u64>,
    nonce: u64,
    due_unix_ns: u64,
    finished_unix_ns: u64,
}

impl Order {
    /// What the guest itself spends.
    pub fn work(&self) -> Duration {
        let works = self.kind.is_some_and(Kind::works);
        Duration::from_micros(if works { self.work_us.into() } else { 0 })
    }

    /// JSON of exactly `body_bytes`, which differs between calls if it has the room.
    pub fn body(&self) -> Bytes {
        const ITEM: &[u8] = br#",{"id":48213,"name":"a \"b\"","tags":[true,null,-1.5e3]}"#;
        let length = self.body_bytes as usize;
        let tag = self.key.as_ref().map_or(self.id, |key| xxh64(key.as_str().as_bytes(), 0));
        let mut body = format!("[{tag}").into_bytes();
        if length <= body.len() {
            return vec![b'1'; length].into();
        }
        body.reserve(length - body.len());
        while body.len() + ITEM.len() < length {
            body.extend_from_slice(ITEM);
        }
        body.resize(length - 1, b' ');
        body.push(b']');
        body.into()
    }
}

impl Dialect {
    /// For a cluster that we started on this machine.
    pub fn local(protocol: Protocol) -> Dialect {
        Dialect { domain: "localhost".into(), protocol, salts_keys: false, shares_clock: true }
    }

    /// Returns the request and its body's hash.
    pub fn request(&self, order: &Order) -> (Request<Bytes>, u64) {
        let ServiceId { tenant, service } = &order.service;
        let domain = &self.domain;
        let request = match self.protocol {
            Protocol::Http1 => {
                Request::post("/").header(HOST, format!("{service}.{tenant}.{domain}"))
            }
            Protocol::Http2 => Request::post(format!("http://{service}.{tenant}.{domain}/")),
        };
        let mut request = request.header(header::TIMEOUT_MS, order.deadline_ms);
        if !order.work().is_zero() {
            request = request.header(marks::WORK_HEADER, order.work_us);
        }
        if let Some(key) = &order.key {
            let escaped = self.key(key).replace('\\', "\\\\").replace('"', "\\\"");
            request = request.header(header::IDEMPOTENCY_KEY, format!("\"{escaped}\""));
        }
        let body = order.body();
        let hash = xxh64(&body, 0);
        (request.body(body).expect("names, keys and the domain are printable ASCII"), hash)
    }

    /// The key as the cluster knows it.
    pub fn key(&self, key: &CallKey) -> String {
        if !self.salts_keys {
            return key.to_string();
        }
        format!("{:x}-{:x}", clock::run_id(), xxh64(key.as_str().as_bytes(), 0))
    }

    /// Fails if the response is not of Torpor's interface, or not of this service's guest.
    pub fn answer(&self, order: &Order, response: &Response<Bytes>) -> Result<Answer> {
        let (headers, status) = (response.headers(), response.status().as_u16());
        let outcome = text(headers, header::OUTCOME).context("no Torpor-Outcome")?;
        let outcome = serde::de::value::StrDeserializer::<serde::de::value::Error>::new(outcome);
        let outcome = OutcomeKind::deserialize(outcome)?;
        let generation = text(headers, header::GENERATION).map(str::parse).transpose();
        let mut answer = Answer {
            outcome,
            status,
            code: None,
            executed: None,
            generation: generation.context("a bad Torpor-Generation")?.map(Generation),
            replayed: text(headers, header::REPLAYED) == Some("true"),
            guest: None,
        };
        if outcome == OutcomeKind::Success {
            ensure!(status == 200, "the status {status}, which no guest of ours sets");
            answer.guest = Some(self.guest(&order.service, order.kind, response.body())?);
        } else {
            let problem: Problem =
                serde_json::from_slice(response.body()).context("a bad problem")?;
            (answer.code, answer.executed) = (Some(problem.code), Some(problem.executed));
        }
        Ok(answer)
    }

    pub fn guest(&self, called: &ServiceId, kind: Option<Kind>, body: &[u8]) -> Result<GuestReply> {
        let line = body.iter().position(|byte| *byte == b'\n').context("a body with no receipt")?;
        let (receipt, rest) = (&body[..line], &body[line + 1..]);
        let receipt: Receipt = serde_json::from_slice(receipt).context("a bad receipt")?;
        let echoed = (kind == Some(Kind::Echo)).then(|| xxh64(rest, 0));
        let request = receipt.body_hash.or(echoed).context("a receipt with no hash")?;
        let intact = echoed.map_or(rest.is_empty(), |echoed| echoed == request);
        ensure!(intact, "a body that is damaged after its receipt");
        let service = ServiceId { tenant: receipt.tenant, service: receipt.service };
        Ok(GuestReply {
            // Millions of answers can share the names that their calls already hold.
            service: if service == *called { called.clone() } else { service },
            version: receipt.version,
            request,
            nonce: receipt.nonce,
            clock: self.shares_clock.then(|| GuestClock {
                due: clock::from_unix_ns(receipt.due_unix_ns),
                finished: clock::from_unix_ns(receipt.finished_unix_ns),
            }),
        })
    }
}

fn text<'a>(headers: &'a HeaderMap, name: &'static str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

impl ServerTiming {
    pub fn of(headers: &HeaderMap) -> ServerTiming {
        let mut timing = ServerTiming::default();
        for metric in text(headers, header::SERVER_TIMING).unwrap_or_default().split(',') {
            match metric.trim().split_once(";dur=") {
                Some(("queue", ms)) => timing.queue = ms.parse().ok(),
                Some(("wake", ms)) => timing.wake = ms.parse().ok(),
                Some(("run", ms)) => timing.run = ms.parse().ok(),
                _ => {}
            }
        }
        timing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dialect() -> Dialect {
        Dialect::local(Protocol::Http1)
    }

    fn order(id: u64, body_bytes: u32, key: Option<&str>) -> Order {
        let service = ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() };
        let (kind, key) = (Some(Kind::Echo), key.map(|key| key.parse().unwrap()));
        Order { id, service, kind, key, body_bytes, work_us: 0, deadline_ms: 1 }
    }

    #[test]
    fn a_body_is_json_of_the_right_size() {
        for length in 1..300 {
            let body = order(12_345, length, None).body();
            assert_eq!(body.len(), length as usize);
            serde_json::from_slice::<serde_json::Value>(&body).unwrap();
        }
    }

    #[test]
    fn only_duplicates_share_a_request() {
        let request = |id, key| dialect().request(&order(id, 99, key));
        let key = Some(r#""a\b "#);
        assert_ne!(request(1, None).1, request(2, None).1);
        assert_eq!(request(1, key).1, request(2, key).1);
        let sent = request(1, key).0;
        let sent = CallKey::from_header(text(sent.headers(), header::IDEMPOTENCY_KEY).unwrap());
        assert_eq!(Some(sent.unwrap().as_str()), key);
    }

    #[test]
    fn a_damaged_echo_or_a_missing_outcome_is_no_answer() {
        let answer = |name, echo: &str| {
            let receipt = serde_json::json!({"tenant": "t", "service": "s", "version": 4,
                "body_hash": xxh64(b"hi", 0), "nonce": 5, "due_unix_ns": 0, "finished_unix_ns": 0});
            let response = Response::builder().header(name, "success");
            let response = response.body(format!("{receipt}\n{echo}").into()).unwrap();
            dialect().answer(&order(1, 2, None), &response)
        };
        assert_eq!(answer(header::OUTCOME, "hi").unwrap().guest.unwrap().version, 4);
        assert!(answer(header::OUTCOME, "h").is_err());
        assert!(answer("other", "hi").is_err());
    }
}
