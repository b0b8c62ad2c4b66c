//! Deploys, rollouts and rollbacks. Those to one service go in order, and each is repeated under
//! one key until it is acknowledged. Every attempt is recorded.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use http::{Method, StatusCode};
use tokio::sync::Semaphore;
use torpor_check::history::{Action, Change, ChangeResult, Record};
use torpor_model::api::{Acknowledgment, ChangeBody};
use torpor_model::{
    CallKey, Digest, Executed, Generation, GenerationRecord, Instant, Limits, Name, ServiceId,
};
use xxhash_rust::xxh64::xxh64;

use crate::control::{Ask, Attempt, Control, PATIENCE};
use crate::languages::{self, Language};
use crate::plan::{Plan, Service, Step};
use crate::trace::Kind;
use crate::{clock, component};

/// Control requests in flight, at most.
pub const PARALLEL_MAX: usize = 64;
/// An upload waits for its compile, and for those ahead of it.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const UPLOAD_TIMEOUT_PER_KB: Duration = Duration::from_millis(5);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);

/// One acknowledged change, from its first `POST`.
pub struct Acknowledged {
    pub start: Instant,
    pub end: Instant,
    /// The nodes that its attempts went to.
    pub nodes: Vec<usize>,
}

#[derive(Default)]
pub struct Log {
    pub records: Vec<Record>,
    pub acknowledged: Vec<Acknowledged>,
    pub versions: HashMap<Digest, u64>,
    pub generations: HashMap<ServiceId, Vec<Generation>>,
}

pub struct Changer {
    /// About one service in this many has code of its own. The others need no compile.
    pub own_code_every: u32,
    pub languages: Vec<Language>,
    /// For every deploy. None leaves the defaults.
    pub limits: Option<Limits>,
    /// Another load tool makes this tenant's changes. Here each counts as acknowledged once it is read.
    pub followed: Option<Name>,
    control: Arc<Control>,
    log: Mutex<Log>,
    slots: Semaphore,
}

impl Changer {
    pub fn new(control: Arc<Control>) -> Changer {
        let slots = Semaphore::new(4 * PARALLEL_MAX);
        let (languages, log) = (Vec::new(), Mutex::default());
        Changer { own_code_every: 1, languages, limits: None, followed: None, control, log, slots }
    }

    pub fn log(&self) -> MutexGuard<'_, Log> {
        self.log.lock().expect("no holder panics")
    }

    /// Makes the tenants and deploys the `service` lines. On a cluster that is `used`, keeps
    /// those that are as an earlier run deployed them, and deletes what its `deploy` lines left.
    pub async fn set_up(&self, plan: &Plan, used: bool) -> Result<()> {
        for (index, language) in self.languages.iter().enumerate() {
            let drawn = |(id, it): &(&ServiceId, &Service)| {
                it.initial && languages::draw(&self.languages, id, it.kind) == Some(index)
            };
            eprintln!("  {} from {:?}", plan.services.iter().filter(drawn).count(), language.file);
        }
        let tenants: BTreeSet<_> = plan.services.keys().map(|id| &id.tenant).collect();
        let make_tenant = async |tenant| {
            let ask = Ask::new(Method::PUT, format!("/v1/tenants/{tenant}"));
            self.control.require(&Ask { body: "{}".into(), ..ask }).await
        };
        let made = stream::iter(tenants).map(make_tenant).buffer_unordered(PARALLEL_MAX);
        made.try_collect::<()>().await?;

        let prepare = async |(id, service): (&ServiceId, &Service)| match service.initial {
            _ if self.follows(id) => self.await_first_version(id, service).await,
            true if used && self.adopt(id, service).await? => Ok(()),
            true => self.deploy(id, service, 1, service.size_kb).await.map(drop),
            false if used => self.delete(id).await,
            false => Ok(()),
        };
        let parallel = PARALLEL_MAX * self.own_code_every.min(4) as usize;
        let mut prepared = stream::iter(&plan.services).map(prepare).buffer_unordered(parallel);
        let (mut count, mut reported) = (0, clock::now());
        while prepared.try_next().await?.is_some() {
            count += 1;
            if clock::now() - reported > PROGRESS_INTERVAL {
                reported = clock::now();
                eprintln!("  {}%", 100 * count / plan.services.len());
            }
        }
        Ok(())
    }

    /// Whether the cluster already runs this service's first version. If so, the history gets the
    /// deploy that an earlier run made.
    pub async fn adopt(&self, id: &ServiceId, service: &Service) -> Result<bool> {
        let found = self.control.insist(&Ask::about(Method::GET, id, ""), |_| ()).await?;
        if found.status() == Some(StatusCode::NOT_FOUND) {
            return Ok(false);
        }
        let GenerationRecord { generation, release, .. } = found.json()?;
        let (digest, _) = self.synthesize(id, service.kind, 1, service.size_kb).await?;
        let sole = release.filter(|release| release.canary.is_none());
        if sole.and_then(|release| release.stable.component("/")) != Some(digest) {
            return Ok(false);
        }
        let (action, result) =
            (Action::Deploy { version: 1 }, ChangeResult::Acknowledged(generation));
        let (service, start, end) = (id.clone(), found.start, found.end);
        let mut log = self.log();
        log.versions.insert(digest, 1);
        log.records.push(Change { service, key: None, action, start, end, result }.into());
        log.generations.entry(id.clone()).or_default().push(generation);
        Ok(true)
    }

    fn follows(&self, id: &ServiceId) -> bool {
        self.followed.as_ref() == Some(&id.tenant)
    }

    async fn await_first_version(&self, id: &ServiceId, service: &Service) -> Result<()> {
        let lasts = service.initial && service.changes.iter().all(|it| it.1 != Step::Delete);
        ensure!(lasts, "{id} is followed, so it can have no \"deploy\" or \"delete\" line");
        let give_up = clock::now() + PATIENCE;
        while !self.adopt(id, service).await? {
            await_other_replay(id, give_up).await?;
        }
        Ok(())
    }

    /// Waits for the service's next generation. Only its maker knows when that began.
    async fn follow(&self, id: &ServiceId, action: Action) -> Result<Generation> {
        let last = *self.log().generations[id].last().expect("it was adopted");
        let (ask, give_up) = (Ask::about(Method::GET, id, ""), clock::now() + PATIENCE);
        let end = loop {
            let found = self.control.insist(&ask, |_| ()).await?;
            if found.json::<GenerationRecord>()?.generation > last {
                break found.end;
            }
            await_other_replay(id, give_up).await?;
        };
        let (service, generation, mut log) = (id.clone(), Generation(last.0 + 1), self.log());
        let (start, result) = (Instant::default(), ChangeResult::Acknowledged(generation));
        log.records.push(Change { service, key: None, action, start, end, result }.into());
        log.generations.entry(id.clone()).or_default().push(generation);
        Ok(generation)
    }

    /// Deploys the service's first version again, with these settings.
    pub async fn redeploy(
        &self,
        id: &ServiceId,
        kind: Kind,
        size_kb: u32,
        body: &ChangeBody,
    ) -> Result<()> {
        let (digest, _) = self.synthesize(id, kind, 1, size_kb).await?;
        let body = ChangeBody { component: Some(digest), ..body.clone() };
        self.change(id, Action::Deploy { version: 1 }, &body).await.map(drop)
    }

    /// Makes the trace's changes at their times. Returns what went wrong with any.
    pub async fn play(&self, plan: &Plan, start: Instant) -> Vec<anyhow::Error> {
        let changed = plan.services.iter().filter(|(_, service)| !service.changes.is_empty());
        let results = future::join_all(changed.map(|(id, it)| self.play_service(id, it, start)));
        results.await.into_iter().filter_map(Result::err).collect()
    }

    async fn play_service(&self, id: &ServiceId, service: &Service, start: Instant) -> Result<()> {
        // The generations that brought the versions not yet undone, oldest first.
        let mut live = match service.initial {
            true => self.log().generations[id].clone(),
            false => Vec::new(),
        };
        let mut version = live.len() as u64;
        for &(at, step) in &service.changes {
            clock::sleep_until(start + at).await;
            let _slot = self.slots.acquire().await?;
            match step {
                Step::NewVersion { size_kb } => {
                    version += 1;
                    live.push(self.deploy(id, service, version, size_kb).await?);
                }
                Step::Rollback => {
                    live.truncate((live.len() - 1).max(1));
                    let to = live[live.len() - 1];
                    let body = ChangeBody { rollback_to: Some(to), ..ChangeBody::default() };
                    self.change(id, Action::Rollback { to }, &body).await?;
                }
                Step::Delete => self.delete(id).await?,
            }
        }
        Ok(())
    }

    async fn deploy(
        &self,
        id: &ServiceId,
        service: &Service,
        version: u64,
        size_kb: u32,
    ) -> Result<Generation> {
        let (digest, bytes) = self.synthesize(id, service.kind, version, size_kb).await?;
        self.log().versions.insert(digest, version);
        let upload = Ask {
            content_type: "application/wasm",
            timeout: UPLOAD_TIMEOUT + UPLOAD_TIMEOUT_PER_KB * (bytes.len() / 1024) as u32,
            body: bytes.into(),
            ..Ask::about(Method::PUT, id, &format!("/components/{digest}"))
        };
        if !self.follows(id) {
            self.control.require(&upload).await?;
        }
        let body =
            ChangeBody { component: Some(digest), limits: self.limits, ..ChangeBody::default() };
        self.change(id, Action::Deploy { version }, &body).await
    }

    async fn change(
        &self,
        id: &ServiceId,
        action: Action,
        body: &ChangeBody,
    ) -> Result<Generation> {
        if self.follows(id) {
            return self.follow(id, action).await;
        }
        let ask = Ask::about(Method::POST, id, "/generations");
        let ask = Ask { key: Some(Changer::key()), body: serde_json::to_vec(body)?.into(), ..ask };
        let (start, mut nodes) = (clock::now(), Vec::new());
        let observe = |attempt: &Attempt| {
            nodes.push(attempt.node);
            self.record(id, &ask, action, attempt);
        };
        let last = self.control.insist(&ask, observe).await?;
        let Acknowledgment { generation, .. } =
            last.json().with_context(|| format!("{action:?} of {id}"))?;
        let mut log = self.log();
        log.acknowledged.push(Acknowledged { start, end: last.end, nodes });
        log.generations.entry(id.clone()).or_default().push(generation);
        Ok(generation)
    }

    async fn delete(&self, id: &ServiceId) -> Result<()> {
        let ask = Ask { key: Some(Changer::key()), ..Ask::about(Method::DELETE, id, "") };
        let observe = |attempt: &Attempt| self.record(id, &ask, Action::Delete, attempt);
        let last = self.control.insist(&ask, observe).await?;
        if last.status() != Some(StatusCode::NOT_FOUND) {
            last.json::<Acknowledgment>().with_context(|| format!("deleting {id}"))?;
        }
        Ok(())
    }

    fn key() -> CallKey {
        // Scenarios of one run may share a cluster, each with a changer of its own.
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let serial = SERIAL.fetch_add(1, Ordering::Relaxed);
        format!("{:x}-{serial}", clock::run_id()).parse().expect("digits and a hyphen are a key")
    }

    fn record(&self, id: &ServiceId, ask: &Ask, action: Action, attempt: &Attempt) {
        let result = match (attempt.json(), attempt.problem()) {
            (Ok(Acknowledgment { generation, .. }), _) => ChangeResult::Acknowledged(generation),
            (_, Some(it)) if it.executed == Executed::No => ChangeResult::Rejected(it.code),
            _ => ChangeResult::Unknown,
        };
        let (service, key, start, end) = (id.clone(), ask.key.clone(), attempt.start, attempt.end);
        self.log().records.push(Change { service, key, action, start, end, result }.into());
    }

    async fn synthesize(
        &self,
        id: &ServiceId,
        kind: Kind,
        version: u64,
        size_kb: u32,
    ) -> Result<(Digest, Vec<u8>)> {
        let own_code =
            xxh64(id.to_string().as_bytes(), 0).is_multiple_of(self.own_code_every.into());
        let drawn = languages::draw(&self.languages, id, kind);
        let (id, copies) = (id.clone(), drawn.map(|it| self.languages[it].copies.clone()));
        let make = move || {
            let bytes = match copies {
                Some(copies) => copies.make(&id, kind, version),
                None if own_code => component::synthesize(&id, kind, version, size_kb),
                None => component::copy(&id, kind, version, size_kb),
            };
            (Digest::of(&bytes), bytes)
        };
        Ok(tokio::task::spawn_blocking(make).await?)
    }
}

async fn await_other_replay(id: &ServiceId, give_up: Instant) -> Result<()> {
    ensure!(clock::now() < give_up, "no other replay has changed {id} in {PATIENCE:?}");
    tokio::time::sleep(FOLLOW_INTERVAL).await;
    Ok(())
}
