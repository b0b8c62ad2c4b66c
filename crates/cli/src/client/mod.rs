//! The control API, as the verbs use it: which node to ask, and when to ask again.
//!
//! Every request is safe to repeat. `exit.rs` says what its attempts add up to.

mod certificates;
mod domains;
mod files;
mod http;
mod jobs;
mod members;
mod meter;
mod proxy;
mod rescue;
mod restore;
mod stores;
mod tenants;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use ::http::header::{AUTHORIZATION, CONTENT_TYPE, IF_MATCH};
use ::http::{HeaderMap, HeaderValue, Method, Request, Response};
use anyhow::Context;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use torpor_model::api::{Acknowledgment, ChangeBody, Page, SENT_HEADER, WARNING_HEADER};
use torpor_model::call::header::IDEMPOTENCY_KEY;
use torpor_model::{Code, Digest, Generation, GenerationRecord, Name, Problem, Release, ServiceId};

pub use self::http::{Address, Body, exchange, open, whole};
use self::meter::Meter;
pub use self::proxy::Proxy;
use crate::exit::{self, Attempts, Exit, Stop};
use crate::output;

/// Not a flag, because other users of a machine can read a process's arguments.
pub const TOKEN_VARIABLE: &str = "TORPOR_TOKEN";
/// The pauses between attempts. Together they outlast an election and the lease that follows it.
const PAUSES_MS: [u64; 5] = [200, 400, 800, 1600, 3200];
const HARMLESS: &str = "Run this again: that is harmless.";
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an answering node that is not ready waits for one that is.
const READY_GRACE: Duration = Duration::from_millis(250);
/// Longer than a node takes to give up by itself.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// An upload also waits for the compiler, and for its code to reach a quorum.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// A request that may take longer than usual is given up once its node misses so many probes in a row.
const MISSES_MAX: u32 = 3;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Client {
    servers: Vec<Address>,
    /// For each, its failed attempts since its last success. One that is ready can still be cut off from a leader.
    failures: Vec<AtomicU64>,
    authorization: Option<HeaderValue>,
    /// Whether any server has shown that it runs. From then on, one that cannot be reached is tried again.
    reached: AtomicBool,
    /// It asks one member, whose absence does not show that the cluster is down.
    is_for_member: bool,
    /// The most that a node's clock was ahead of this machine's. Changes are dated by that one.
    seconds_behind: AtomicU64,
}

/// The body of `/healthz`.
#[derive(serde::Deserialize)]
pub struct Health {
    pub name: Name,
    pub cluster: Option<Name>,
    #[serde(default)]
    pub removed: Vec<String>,
    #[serde(default)]
    pub shut_out: bool,
    #[serde(default)]
    pub reading_copy: bool,
    pub calls_port: u16,
    pub domain: String,
}

struct Ask {
    method: Method,
    path: String,
    headers: HeaderMap,
    body: Bytes,
    meter: Meter,
    wait: Duration,
    /// How the user finds out whether this took effect. None if that does not matter.
    /// With one, all attempts carry the same fresh key.
    next_step: Option<String>,
}

impl Ask {
    fn new(method: Method, path: String) -> Ask {
        let (headers, body, meter) = Default::default();
        Ask { method, path, headers, body, meter, wait: REQUEST_TIMEOUT, next_step: None }
    }

    fn changing(self, next_step: impl Into<String>) -> Ask {
        Ask { next_step: Some(next_step.into()), ..self }
    }

    fn with_body(mut self, content_type: &'static str, body: impl Into<Bytes>) -> Ask {
        self.headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
        Ask { body: body.into(), ..self }
    }
}

pub fn tenant_path(tenant: &Name) -> String {
    format!("/v1/tenants/{tenant}")
}

pub fn service_path(id: &ServiceId) -> String {
    format!("{}/services/{}", tenant_path(&id.tenant), id.service)
}

pub fn escape(text: &str) -> String {
    percent_encoding::utf8_percent_encode(text, percent_encoding::NON_ALPHANUMERIC).to_string()
}

impl Client {
    pub fn new(servers: Vec<Address>, token: Option<String>) -> anyhow::Result<Client> {
        anyhow::ensure!(!servers.is_empty(), "the cluster file lists no nodes");
        let authorization = token.map(|token| format!("Bearer {token}").parse()).transpose();
        let authorization = authorization.context("the token holds control characters")?;
        let failures = servers.iter().map(|_| 0.into()).collect();
        let (reached, seconds_behind) = Default::default();
        Ok(Client {
            servers,
            failures,
            authorization,
            reached,
            is_for_member: false,
            seconds_behind,
        })
    }

    pub fn for_member(self) -> Client {
        Client { is_for_member: true, ..self }
    }

    pub async fn get<T: DeserializeOwned>(&self, path: String) -> anyhow::Result<T> {
        parse(&self.send(Ask::new(Method::GET, path)).await?)
    }

    /// Follows a list to its end.
    pub async fn list<T: DeserializeOwned>(&self, path: String) -> anyhow::Result<Vec<T>> {
        let mut items = Vec::new();
        let keep = |page: Vec<T>| {
            items.extend(page);
            Ok(())
        };
        self.pages(path, keep).await.map(|()| items)
    }

    /// The same, for a list that need not fit in memory. It stops if nobody reads the output any more.
    pub async fn pages<T: DeserializeOwned>(
        &self,
        path: String,
        mut take: impl FnMut(Vec<T>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut page: Page<T> = self.get(path.clone()).await?;
        loop {
            take(page.items)?;
            let Some(after) = page.next.filter(|_| !output::reader_left()) else { return Ok(()) };
            page = self
                .get(format!(
                    "{path}{}after={}",
                    if path.contains('?') { '&' } else { '?' },
                    escape(&after)
                ))
                .await?;
            anyhow::ensure!(page.next != Some(after), "the server repeats a page of {path}");
        }
    }

    /// The service's generation and what it runs, if it exists. It must then be at `expected`.
    pub async fn live(
        &self,
        id: &ServiceId,
        expected: Option<Generation>,
    ) -> anyhow::Result<Option<(Generation, Release)>> {
        let GenerationRecord { generation, release, .. } = match self.get(service_path(id)).await {
            Err(error) if exit::is(&error, Code::ServiceNotFound) => return Ok(None),
            found => found?,
        };
        if let Some(expected) = expected.filter(|it| *it != generation) {
            let mismatch = format_args!("{id} is at generation {generation}, not {expected}");
            anyhow::bail!(Exit::Conflict.because(mismatch));
        }
        Ok(release.map(|release| (generation, release)))
    }

    /// An upload that no generation names changes no service, so its fate is never in doubt.
    pub async fn upload(&self, id: &ServiceId, digest: Digest, code: Bytes) -> anyhow::Result<()> {
        let needs_preparing = matches!(torpor_snapshot::prepare_when(&code), Ok(Some(_)));
        let ask = Ask::new(Method::PUT, format!("{}/components/{digest}", service_path(id)));
        let (meter, bytes) = (ask.meter.clone(), code.len());
        let stage = || match meter.bytes() {
            sent if sent < bytes => format!("{}% sent", sent * 100 / bytes),
            _ => "sent; the cluster compiles and stores it".into(),
        };
        let ask = Ask { wait: UPLOAD_TIMEOUT, ..ask.with_body("application/wasm", code) };
        let answer = output::waiting(stage, self.send(ask)).await?;
        if needs_preparing && parse::<serde_json::Value>(&answer)?["preparable"] != true {
            let cause = "its top-level code reads settings, and the cluster is of an earlier release: upgrade that first";
            anyhow::bail!(Exit::Refused.because(cause));
        }
        Ok(())
    }

    pub async fn change(
        &self,
        id: &ServiceId,
        body: &ChangeBody,
        if_generation: Option<Generation>,
    ) -> anyhow::Result<Acknowledgment> {
        let ask = Ask::new(Method::POST, format!("{}/generations", service_path(id)))
            .with_body("application/json", serde_json::to_vec(body)?);
        self.send_change(id, ask, if_generation).await
    }

    pub async fn delete(
        &self,
        id: &ServiceId,
        purge: bool,
        if_generation: Option<Generation>,
    ) -> anyhow::Result<Acknowledgment> {
        let path = service_path(id) + if purge { "?purge=true" } else { "" };
        self.send_change(id, Ask::new(Method::DELETE, path), if_generation).await
    }

    pub async fn hold(&self, id: &ServiceId, is_on: bool) -> anyhow::Result<Acknowledgment> {
        let method = if is_on { Method::PUT } else { Method::DELETE };
        self.send_change(id, Ask::new(method, service_path(id) + "/hold"), None).await
    }

    async fn send_change(
        &self,
        id: &ServiceId,
        mut ask: Ask,
        if_generation: Option<Generation>,
    ) -> anyhow::Result<Acknowledgment> {
        if let Some(generation) = if_generation {
            ask.headers.insert(IF_MATCH, format!("\"{generation}\"").parse()?);
        }
        let ServiceId { tenant, service } = id;
        let next_step = format!("See `torpor history {service} --tenant {tenant}`.");
        parse(&self.send(ask.changing(next_step)).await?)
    }

    /// Where a node takes calls, unless its ports are forwarded, and what it says of itself.
    pub async fn entry(&self) -> anyhow::Result<(Address, Health)> {
        let server = &self.servers[self.pick().await?];
        let answer = probe(server, "/healthz").await?;
        let health: Health = parse(&self.accept(server, answer)?)?;
        Ok((server.with_port(health.calls_port), health))
    }

    /// The place of the first node to say that it is ready, of those that failed least. Failing that, any that answers.
    async fn pick(&self) -> Result<usize, Stop> {
        if self.servers.len() == 1 {
            return Ok(0);
        }
        let mut probes = JoinSet::new();
        for (place, server) in self.servers.iter().cloned().enumerate() {
            probes.spawn(async move { probe(&server, "/readyz").await.map(|it| (place, it)) });
        }
        let (mut best, mut stops) = (None::<(bool, bool, u64, usize)>, Vec::<Stop>::new());
        loop {
            let wait = if best.is_some() { READY_GRACE } else { 2 * PROBE_TIMEOUT };
            let Ok(Some(probe)) = tokio::time::timeout(wait, probes.join_next()).await else {
                return best.map(|(.., place)| place).ok_or_else(|| {
                    let causes = String::from_iter(stops.iter().map(|it| format!("\n  {it}")));
                    let failed_tls = stops.iter().any(|it| it.failed_tls);
                    let summary =
                        if failed_tls { "no node can be trusted" } else { "no node answers" };
                    let mut stop = Exit::Refused.because(format_args!("{summary}:{causes}"));
                    stop.failed_tls = failed_tls;
                    stop
                });
            };
            let probe = probe.expect("a probe does not panic");
            self.reached.fetch_or(probe.is_ok(), Relaxed);
            match probe {
                Ok((place, answer)) => {
                    let failures = self.failures[place].load(Relaxed);
                    // It is ready, at a former member's address, with old data.
                    let is_copy = parse::<Health>(&answer).is_ok_and(|it| it.reading_copy);
                    let rank = (is_copy, !answer.status().is_success(), failures, place);
                    if matches!(rank, (false, false, 0, _)) {
                        return Ok(place);
                    }
                    best = Some(best.map_or(rank, |it| it.min(rank)));
                }
                Err(stop) => stops.push(stop),
            }
        }
    }

    async fn send(&self, mut ask: Ask) -> Result<Response<Bytes>, Stop> {
        if ask.next_step.is_some() {
            let key = format!("{:032x}", rand::random::<u128>());
            ask.headers.entry(IDEMPOTENCY_KEY).or_insert(key.parse().expect("it is digits"));
        }
        let mut pauses = PAUSES_MS.into_iter().map(Duration::from_millis);
        // All attempts have the first one's date, as they share its receipt.
        let (mut attempts, mut began) = (Attempts::default(), unix_seconds());
        let mut is_preparing = false;
        let last = loop {
            let stop = match self.attempt(&ask, began).await {
                Ok(answer) => {
                    for warning in answer.headers().get_all(WARNING_HEADER) {
                        let warning = String::from_utf8_lossy(warning.as_bytes());
                        output::progress(format_args!("warning: with these settings, {warning}"));
                    }
                    if let Some(step) = ask.next_step {
                        exit::took_effect(format_args!(
                            "The cluster has taken the order, and only what followed failed. {step}"
                        ));
                    }
                    return Ok(answer);
                }
                Err(stop) => stop,
            };
            // That node goes on, and each attempt waits for it for some seconds.
            if stop.code == Some(Code::Preparing)
                && unix_seconds() < began + UPLOAD_TIMEOUT.as_secs()
            {
                if !std::mem::replace(&mut is_preparing, true) {
                    output::progress("Running the service's top-level code with its settings");
                }
                continue;
            }
            attempts.failed(&stop);
            // If no attempt can have taken effect, the key is unused, and only its date was too old for a migration.
            if stop.code == Some(Code::KeyReused)
                && !attempts.may_have_taken_effect()
                && unix_seconds() > began + 1
                && pauses.next().is_some()
            {
                began = unix_seconds();
                continue;
            }
            self.reached.fetch_or(stop.exit == Exit::Unknown, Relaxed);
            // A cluster that is simply not running deserves its error at once.
            if !self.reached.load(Relaxed) && stop.exit == Exit::Refused {
                if self.is_for_member || stop.failed_tls {
                    return Err(Exit::Refused.because(stop));
                }
                return Err(Exit::Refused.because(format_args!(
                    "{stop}\nStart the cluster with `torpor up` or `torpor dev`, \
                     or name another with --context, --cluster or --server."
                )));
            }
            let Some(pause) = pauses.next().filter(|_| is_transient(&stop)) else { break stop };
            output::progress(format_args!("{stop}; trying again"));
            tokio::time::sleep(pause).await;
        };
        Err(attempts.give_up(last, ask.next_step.as_deref()))
    }

    async fn attempt(&self, ask: &Ask, began: u64) -> Result<Response<Bytes>, Stop> {
        let place = self.pick().await?;
        let server = &self.servers[place];
        let request =
            Request::builder().method(&ask.method).uri(&ask.path).extension(ask.meter.clone());
        let mut request = request.body(ask.body.clone()).expect("names and escapes are valid");
        *request.headers_mut() = ask.headers.clone();
        request.headers_mut().extend(self.authorization.clone().map(|it| (AUTHORIZATION, it)));
        if ask.next_step.is_some() {
            let sent = began.saturating_add(self.seconds_behind.load(Relaxed));
            request.headers_mut().insert(SENT_HEADER, sent.into());
        }
        let answer = tokio::select! {
            answer = exchange(server, request, ask.wait) => answer,
            stop = silence(server, &ask.meter), if ask.wait > REQUEST_TIMEOUT => Err(stop),
        };
        let answer = answer.and_then(|it| self.accept(server, it));
        match answer.as_ref().is_err_and(|it| is_transient(it) && it.code != Some(Code::Preparing))
        {
            true => _ = self.failures[place].fetch_add(1, Relaxed),
            false => self.failures[place].store(0, Relaxed),
        }
        answer
    }

    fn accept(&self, server: &Address, answer: Response<Bytes>) -> Result<Response<Bytes>, Stop> {
        self.reached.store(true, Relaxed);
        let sent =
            answer.headers().get(SENT_HEADER).and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
        self.seconds_behind.fetch_max(sent.unwrap_or(0).saturating_sub(unix_seconds()), Relaxed);
        if answer.status().is_success() { Ok(answer) } else { Err(self.explain(server, &answer)) }
    }

    fn explain(&self, server: &Address, answer: &Response<Bytes>) -> Stop {
        let status = answer.status();
        if answer.headers().contains_key(torpor_model::call::header::OUTCOME) {
            let what = "takes calls; give the node's control address, by default the next port";
            return Exit::Usage.because(format_args!("{server} {what}"));
        }
        match serde_json::from_slice::<Problem>(answer.body()) {
            Ok(problem) if problem.code == Code::Unauthorized && self.authorization.is_none() => {
                Exit::Failed.because(format_args!(
                    "{server} needs a token, and no cluster file lists it: set TORPOR_TOKEN"
                ))
            }
            Ok(problem) => problem.into(),
            // A proxy's 502 or 504 says nothing about what the node behind it did.
            Err(_) => if status.is_server_error() { Exit::Unknown } else { Exit::Failed }
                .because(format_args!("{server} answered {status}, and not as a Torpor node does")),
        }
    }
}

fn is_transient(stop: &Stop) -> bool {
    matches!(stop.exit, Exit::Refused | Exit::Unknown)
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Returns once `server` neither answers probes nor takes more of the body that `meter` counts.
async fn silence(server: &Address, meter: &Meter) -> Stop {
    let mut misses = 0;
    while misses < MISSES_MAX {
        let sent = meter.bytes();
        tokio::time::sleep(PROBE_INTERVAL).await;
        let lives = probe(server, "/healthz").await.is_ok() || meter.bytes() != sent;
        misses = if lives { 0 } else { misses + 1 };
    }
    Exit::Unknown.because(format_args!("no answer from {server}: it has fallen silent"))
}

/// Asks without the token, and changes nothing.
async fn probe(server: &Address, path: &'static str) -> Result<Response<Bytes>, Stop> {
    let request = Request::get(path).body(Bytes::new()).expect("the path is a constant");
    exchange(server, request, PROBE_TIMEOUT).await.map_err(|mut stop| {
        stop.exit = Exit::Refused;
        stop
    })
}

pub fn parse<T: DeserializeOwned>(answer: &Response<Bytes>) -> anyhow::Result<T> {
    serde_json::from_slice(answer.body()).map_err(|error| {
        let cause = match error.is_data() {
            true => {
                "the server's answer does not fit this command: \
                if its node runs another build of Torpor, use that build's `torpor`"
            }
            false => "the server's answer is not a Torpor node's",
        };
        anyhow::Error::new(error).context(cause)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_with_other_fields_is_blamed_on_another_build() {
        let refusal =
            |body| parse::<Health>(&Response::new(Bytes::from(body))).err().unwrap().to_string();
        assert!(refusal(r#"{"name": "n1"}"#).contains("another build"));
        assert!(refusal("<html>").contains("not a Torpor node's"));
    }
}
