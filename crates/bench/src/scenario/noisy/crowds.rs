//! Neighbours that no trace can describe: crowds of clients that each send again as soon as they have an answer.
//!
//! They have threads of their own, at the lowest priority, so that they delay no bystander's sender.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use http::Method;
use http::header::HOST;
use rustix::thread::{CpuSet, sched_setaffinity};
use torpor_model::api::ChangeBody;
use torpor_model::call::header;
use torpor_model::{Digest, Instant, ServiceId};
use torpor_tls::{Authority, Dialer, Members};

use crate::control::{Ask, Control, PATIENCE};
use crate::pool::{Pool, Protocol, dial};
use crate::scenario::stage::Stage;
use crate::scenario::traffic::Fleet;
use crate::trace::Kind;
use crate::{clock, component};

const THREADS: usize = 4;
const NICENESS: i32 = 19;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const CERTIFIED_HOST: &str = "rsa.localhost";

pub struct Crowd {
    clients: usize,
    nodes: Vec<Arc<Pool>>,
    cores: CpuSet,
    request: Request,
}

enum Request {
    Call { services: Vec<ServiceId>, body: Bytes, keyed: bool },
    Deploy { control: Arc<Control>, asks: Vec<Ask> },
    Handshake(Authority),
}

impl Crowd {
    /// 300 callers with keys, whose answers have 1 MB.
    pub async fn answers(stage: &Stage<'_>) -> Result<Crowd> {
        let (services, _) = deploy(stage, "answers", 4, small).await?;
        let body = component::noise(1_000_000).into();
        Ok(Crowd::new(300, stage, Request::Call { services, body, keyed: true }))
    }

    /// 1,000 deploys at once, each with 60 KB of variables.
    pub async fn deploys(stage: &Stage<'_>) -> Result<Crowd> {
        let (services, digests) = deploy(stage, "deploys", 100, small).await?;
        let variables = BTreeMap::from_iter((0..60).map(|it| (format!("v{it}"), "x".repeat(1000))));
        let ask = |(id, digest)| {
            change(id, digest, ChangeBody { variables: Some(variables.clone()), ..<_>::default() })
        };
        let asks = services.iter().zip(digests).map(ask).collect();
        Ok(Crowd::new(1000, stage, Request::Deploy { control: stage.another_control(), asks }))
    }

    /// 64 callers of twelve services of 60 MiB.
    pub async fn large_wakes(stage: &Stage<'_>) -> Result<Crowd> {
        let large = |id: &ServiceId| component::mostly_data(id, 60 << 10);
        let (services, _) = deploy(stage, "large", 12, large).await?;
        Ok(Crowd::new(64, stage, Request::Call { services, body: Bytes::new(), keyed: false }))
    }

    /// 1,500 callers with a connection each.
    pub async fn connections(stage: &Stage<'_>) -> Result<Crowd> {
        let (services, _) = deploy(stage, "connections", 4, small).await?;
        Ok(Crowd::new(1500, stage, Request::Call { services, body: Bytes::new(), keyed: false }))
    }

    /// 600 clients that ask for a certificate with a key of RSA 4096, and resume no session.
    pub fn handshakes(stage: &Stage<'_>) -> Result<Crowd> {
        let arguments = format!(
            "req -x509 -newkey rsa:4096 -nodes -keyout - -subj /CN={CERTIFIED_HOST} \
             -addext subjectAltName=DNS:{CERTIFIED_HOST} -addext basicConstraints=CA:FALSE"
        );
        let made = Command::new("openssl").args(arguments.split(' ')).output();
        let made = made.context("the noise `handshakes` needs the `openssl` command")?;
        ensure!(made.status.success(), "openssl: {}", String::from_utf8_lossy(&made.stderr));
        let mut file = Default::default();
        for node in &stage.cluster.nodes {
            let folder = node.credentials()?.join("certificates");
            file = folder.join(format!("{CERTIFIED_HOST}.pem"));
            std::fs::create_dir_all(folder)?;
            std::fs::write(&file, &made.stdout)?;
        }
        let authority = Authority::File { file, members: Members::ALL };
        Ok(Crowd::new(600, stage, Request::Handshake(authority)))
    }

    fn new(clients: usize, stage: &Stage, request: Request) -> Crowd {
        let nodes = stage.entries.nodes.iter().map(|it| Pool::new(it.calls, Protocol::Http1));
        Crowd { clients, nodes: nodes.collect(), cores: stage.sender_cores, request }
    }

    /// Sends for that time, whether or not the result is polled. That says what became of the requests.
    pub fn start(self, during: Range<Instant>) -> Result<impl Future<Output = String>> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .on_thread_start(move || {
                sched_setaffinity(None, &self.cores).expect("they are among this process's own");
                rustix::process::nice(NICENESS).expect("anybody may lower a priority");
            })
            .enable_all()
            .build()?;
        let crowd = Arc::new(self);
        let client = |number| runtime.spawn(crowd.clone().client(number, during.clone()));
        let clients = join_all((0..crowd.clients).map(client));
        let tally = tokio::task::spawn_blocking(move || {
            let mut counts = BTreeMap::<_, usize>::new();
            for outcome in runtime.block_on(clients).into_iter().flatten().flatten() {
                *counts.entry(outcome).or_default() += 1;
            }
            Vec::from_iter(counts.iter().map(|(name, count)| format!("{name} {count}"))).join(", ")
        });
        Ok(async { tally.await.expect("counting does not panic") })
    }

    async fn client(self: Arc<Self>, number: usize, during: Range<Instant>) -> Vec<&'static str> {
        let (mut outcomes, end) = (Vec::new(), during.end);
        clock::sleep_until(during.start).await;
        while clock::now() < end {
            let sent = tokio::time::timeout(REQUEST_TIMEOUT, self.send(number, outcomes.len()));
            outcomes.push(match sent.await {
                Ok(Ok(200..300)) if clock::now() < end => "success",
                Ok(Ok(200..300)) => "success afterwards",
                Ok(Ok(429 | 503)) => "refused",
                Ok(Ok(_)) => "failed",
                Ok(Err(_)) => "broken",
                Err(_) => "unanswered",
            });
        }
        outcomes
    }

    /// Returns the answer's status.
    async fn send(&self, client: usize, turn: usize) -> Result<u16> {
        let node = client % self.nodes.len();
        let response = match &self.request {
            Request::Call { services, body, keyed } => {
                let host = services[(client + turn) % services.len()].host("localhost");
                let mut request = http::Request::post("/").header(HOST, host);
                if *keyed {
                    let key = format!("{:x}-{client}-{turn}", clock::run_id());
                    request = request.header(header::IDEMPOTENCY_KEY, key);
                }
                self.nodes[node].connect().await?.send(request.body(body.clone())?).await?
            }
            Request::Deploy { control, asks } => {
                control.attempt(node, &asks[client % asks.len()]).await.response?
            }
            Request::Handshake(authority) => {
                let dialer = Dialer::new(authority, CERTIFIED_HOST, "http/1.1")?;
                return dialer.secure(dial(self.nodes[node].address).await?).await.map(|_| 200);
            }
        };
        Ok(response.status().as_u16())
    }
}

/// All of these have the same code, so they need one compile.
pub fn small(id: &ServiceId) -> Vec<u8> {
    component::copy(id, Kind::Echo, 1, 72)
}

/// The request that deploys a component with these settings.
pub fn change(id: &ServiceId, component: Digest, settings: ChangeBody) -> Ask {
    let body = serde_json::to_vec(&ChangeBody { component: Some(component), ..settings });
    Ask { body: body.expect("it is JSON").into(), ..Ask::about(Method::POST, id, "/generations") }
}

/// Deploys so many services of one tenant, outside the history that is checked. Returns their components too.
pub async fn deploy(
    stage: &Stage<'_>,
    tenant: &str,
    count: u32,
    make: impl Fn(&ServiceId) -> Vec<u8>,
) -> Result<(Vec<ServiceId>, Vec<Digest>)> {
    let (services, mut digests) = (Fleet::new(tenant, Kind::Echo, count, 1).services, Vec::new());
    let tenant = Ask::new(Method::PUT, format!("/v1/tenants/{}", services[0].tenant));
    stage.control.require(&Ask { body: "{}".into(), ..tenant }).await?;
    for id in &services {
        let body = Bytes::from(make(id));
        let (digest, content_type) = (Digest::of(&body), "application/wasm");
        let upload = Ask::about(Method::PUT, id, &format!("/components/{digest}"));
        stage.control.require(&Ask { content_type, body, timeout: PATIENCE, ..upload }).await?;
        stage.control.require(&change(id, digest, ChangeBody::default())).await?;
        digests.push(digest);
    }
    stage.control.settle().await?;
    Ok((services, digests))
}
