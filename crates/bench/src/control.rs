//! A client of the control API that repeats a request, on one node after another, until it has a
//! final answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use http::{Method, Request, Response, StatusCode};
use serde::de::DeserializeOwned;
use torpor_model::api::NodeStatus;
use torpor_model::call::header::IDEMPOTENCY_KEY;
use torpor_model::{CallKey, Executed, Instant, Problem, ServiceId};

use crate::clock;
use crate::entries::Entries;
use crate::pool::{Pool, Protocol};

/// How long a cluster that is left in peace gets for anything that it owes.
pub const PATIENCE: Duration = Duration::from_secs(120);
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// More than two leases, for which an acknowledgment may have to wait.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);
const NODES_ASKED_AT_ONCE: usize = 32;
const BACKOFF_MAX: Duration = Duration::from_millis(200);

pub struct Control {
    entries: Arc<Entries>,
    pools: Vec<Arc<Pool>>,
    token: String,
    turn: AtomicU64,
    /// No request is given up before this, since faults may go on until then.
    faults_end: AtomicU64,
}

pub struct Ask {
    pub method: Method,
    pub path: String,
    pub key: Option<CallKey>,
    pub content_type: &'static str,
    pub body: Bytes,
    pub timeout: Duration,
}

impl Ask {
    pub fn new(method: Method, path: String) -> Ask {
        let (content_type, body) = ("application/json", Bytes::new());
        Ask { method, path, key: None, content_type, body, timeout: ATTEMPT_TIMEOUT }
    }

    pub fn about(method: Method, id: &ServiceId, rest: &str) -> Ask {
        Ask::new(method, format!("/v1/tenants/{}/services/{}{rest}", id.tenant, id.service))
    }
}

pub struct Attempt {
    pub node: usize,
    pub start: Instant,
    pub end: Instant,
    pub response: Result<Response<Bytes>>,
}

impl Attempt {
    /// The body of a 2xx.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        match &self.response {
            Ok(it) if it.status().is_success() => {
                serde_json::from_slice(it.body()).with_context(|| self.describe())
            }
            _ => bail!("{}", self.describe()),
        }
    }

    pub fn problem(&self) -> Option<Problem> {
        serde_json::from_slice(self.response.as_ref().ok()?.body()).ok()
    }

    pub fn status(&self) -> Option<StatusCode> {
        self.response.as_ref().ok().map(Response::status)
    }

    fn is_final(&self) -> bool {
        let open = |it: Problem| it.code.is_transient() || it.executed == Executed::Maybe;
        self.response.is_ok() && !self.problem().is_some_and(open)
    }

    pub fn describe(&self) -> String {
        const SHOWN_BYTES_MAX: usize = 400;
        match &self.response {
            Ok(response) => {
                let body = &response.body()[..response.body().len().min(SHOWN_BYTES_MAX)];
                let (status, body) = (response.status(), String::from_utf8_lossy(body));
                format!("node {} said {status}: {}", self.node, body.replace(char::is_control, " "))
            }
            Err(error) => format!("node {} did not answer: {error:#}", self.node),
        }
    }
}

impl Control {
    pub fn new(entries: Arc<Entries>, token: String) -> Control {
        let pools = entries
            .nodes
            .iter()
            .map(|node| Pool::verifying(node.control, Protocol::Http1, node.control_tls.as_ref()))
            .collect();
        Control { entries, pools, token, turn: 0.into(), faults_end: 0.into() }
    }

    pub fn expect_faults_until(&self, time: Instant) {
        self.faults_end.store(time.0, Ordering::Relaxed);
    }

    pub async fn attempt(&self, node: usize, ask: &Ask) -> Attempt {
        let start = clock::now();
        let exchange = async {
            let mut request = Request::builder()
                .method(&ask.method)
                .uri(&ask.path)
                .header(HOST, self.entries.nodes[node].control.to_string())
                .header(AUTHORIZATION, format!("Bearer {}", self.token))
                .header(CONTENT_TYPE, ask.content_type);
            if let Some(key) = &ask.key {
                request = request.header(IDEMPOTENCY_KEY, key.as_str());
            }
            let connection = tokio::time::timeout(CONNECT_TIMEOUT, self.pools[node].connect());
            let sending = connection.await??.send(request.body(ask.body.clone())?);
            tokio::time::timeout(ask.timeout, sending).await?
        };
        let response = exchange.await;
        Attempt { node, start, end: clock::now(), response }
    }

    /// Shows `observe` every attempt, and returns the final one, whatever its status.
    pub async fn insist(&self, ask: &Ask, mut observe: impl FnMut(&Attempt)) -> Result<Attempt> {
        let calm = clock::now().max(Instant(self.faults_end.load(Ordering::Relaxed)));
        let mut backoff = POLL_INTERVAL;
        loop {
            let node = self.entries.pick(self.turn.fetch_add(1, Ordering::Relaxed));
            let attempt = self.attempt(node, ask).await;
            observe(&attempt);
            if attempt.is_final() {
                return Ok(attempt);
            }
            if attempt.end > calm + PATIENCE {
                let (Ask { method, path, .. }, last) = (ask, attempt.describe());
                bail!("{method} {path} had no final answer in {PATIENCE:?}; last, {last}");
            }
            tokio::time::sleep(backoff).await;
            backoff = BACKOFF_MAX.min(2 * backoff);
        }
    }

    /// Fails unless the final answer is a 2xx.
    pub async fn require(&self, ask: &Ask) -> Result<()> {
        let attempt = self.insist(ask, |_| ()).await?;
        if !attempt.status().is_some_and(|status| status.is_success()) {
            bail!("{} {}: {}", ask.method, ask.path, attempt.describe());
        }
        Ok(())
    }

    pub fn nodes(&self) -> usize {
        self.pools.len()
    }

    pub async fn is_listening(&self, node: usize) -> bool {
        self.attempt(node, &Ask::new(Method::GET, "/healthz".into())).await.response.is_ok()
    }

    pub async fn is_ready(&self, node: usize) -> bool {
        let ready = self.attempt(node, &Ask::new(Method::GET, "/readyz".into())).await;
        ready.status() == Some(StatusCode::OK)
    }

    /// Waits until every node serves, votes and has all its code.
    pub async fn settle(&self) -> Result<()> {
        let give_up = clock::now() + PATIENCE;
        let nodes = stream::iter(0..self.pools.len()).map(|node| self.settle_node(node, give_up));
        nodes.buffer_unordered(NODES_ASKED_AT_ONCE).try_collect().await
    }

    async fn settle_node(&self, node: usize, mut give_up: Instant) -> Result<()> {
        let mut wanted_least = u64::MAX;
        loop {
            let ready = self.attempt(node, &Ask::new(Method::GET, "/readyz".into())).await;
            let status = self.attempt(node, &Ask::new(Method::GET, "/v1/node".into())).await;
            if status.status().is_some_and(|status| status.is_client_error()) {
                bail!("GET /v1/node: {}", status.describe());
            }
            let said = status.json::<NodeStatus>().ok();
            let wanted = said.as_ref().map_or(u64::MAX, |it| it.wanted_components);
            // Among hundreds of machines, some are always sick.
            let is_only_sick = said.is_some_and(|it| it.ready && it.sick.is_some());
            if wanted == 0 && (is_only_sick || ready.status() == Some(StatusCode::OK)) {
                return Ok(());
            }
            // Fetching a large catalog may take any time, as long as it moves.
            if wanted < wanted_least {
                (wanted_least, give_up) = (wanted, clock::now() + PATIENCE);
            }
            if clock::now() > give_up {
                bail!("not ready in {PATIENCE:?}: {}; {}", ready.describe(), status.describe());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
