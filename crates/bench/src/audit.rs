//! After the trace, on the healed cluster: every acknowledged change is still there, keys still
//! have their outcomes, and every service still runs. The checkers judge what this records.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{Method, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use torpor_check::Rules;
use torpor_check::history::{Answer, Lookup, Read, Record};
use torpor_model::api::RecordedOutcome;
use torpor_model::{CallKey, Generation, GenerationRecord, Instant, OutcomeKind, ServiceId};

use crate::call::{Dialect, Order};
use crate::changes::{Log, PARALLEL_MAX};
use crate::clock;
use crate::control::{Ask, Control, PATIENCE};
use crate::load::Caller;
use crate::plan::Plan;

const LOOKUPS_MAX: usize = 20_000;
/// The generations that a cluster keeps of one service.
const HISTORY: usize = 100;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_DEADLINE_MS: u32 = 5000;

pub struct Audit<'a> {
    pub plan: &'a Plan,
    pub log: &'a Log,
    pub control: &'a Control,
    pub dialect: &'a Dialect,
    pub rules: &'a Rules,
    pub caller: Caller,
    pub next_call_id: AtomicU64,
}

impl Audit<'_> {
    /// Adds to `records` as it goes, so that an error loses nothing that was seen.
    pub async fn run(&self, calls: &[Record], records: &mut Vec<Record>) -> Result<()> {
        let services = self.plan.services.keys();
        let mut read = stream::iter(services).map(|id| self.service(id)).buffered(PARALLEL_MAX);
        while let Some(found) = read.try_next().await? {
            records.extend(found);
        }
        let mut keys = keys(calls, self.rules);
        // In a long trace most keys have expired, and would crowd out those that prove something.
        let now = clock::now();
        keys.retain(|_, kept_until| *kept_until == Instant::default() || *kept_until > now);
        let spread = keys.iter().step_by(keys.len().div_ceil(LOOKUPS_MAX).max(1));
        let lookups = stream::iter(spread).map(|((id, key), kept)| self.look_up(id, key, *kept));
        let mut lookups = lookups.buffered(PARALLEL_MAX);
        while let Some(found) = lookups.try_next().await? {
            records.extend(found);
        }
        Ok(())
    }

    async fn service(&self, id: &ServiceId) -> Result<Vec<Record>> {
        let generations = self.log.generations.get(id).map_or(&[][..], Vec::as_slice);
        let current = self.read(id, None).await?;
        let runs = current.generation.is_some() && !self.plan.services[id].kind.is_hostile();
        let mut records = vec![current.into()];
        for generation in generations.iter().rev().take(HISTORY).skip(1) {
            records.push(self.read(id, Some(*generation)).await?.into());
        }
        if runs {
            self.probe(id, &mut records).await?;
        }
        Ok(records)
    }

    async fn read(&self, id: &ServiceId, asked: Option<Generation>) -> Result<Read> {
        let rest = asked.map(|it| format!("/generations/{it}")).unwrap_or_default();
        let ask = Ask::about(Method::GET, id, &rest);
        let last = self.control.insist(&ask, |_| ()).await?;
        let (service, start, end) = (id.clone(), last.start, last.end);
        let mut read = Read { service, asked, start, end, generation: None, version: None };
        if last.status() != Some(StatusCode::NOT_FOUND) {
            let record: GenerationRecord =
                last.json().with_context(|| format!("GET {}", ask.path))?;
            let digest = record.release.and_then(|release| release.stable.component("/"));
            read.generation = Some(record.generation);
            // Versions start at 1, so 0 is one that no change explains.
            read.version = digest.map(|it| self.log.versions.get(&it).copied().unwrap_or(0));
        }
        Ok(read)
    }

    /// A record can outlive its code, so only a call proves that a service is still there.
    async fn probe(&self, id: &ServiceId, records: &mut Vec<Record>) -> Result<()> {
        let give_up = clock::now() + PATIENCE;
        loop {
            let order = Order {
                id: self.next_call_id.fetch_add(1, Ordering::Relaxed),
                service: id.clone(),
                kind: Some(self.plan.services[id].kind),
                key: None,
                body_bytes: 32,
                work_us: 0,
                deadline_ms: PROBE_DEADLINE_MS,
            };
            let (call, _) = self.caller.call(order).await;
            let succeeded = call.answer().is_some_and(|it| it.outcome == OutcomeKind::Success);
            if !succeeded && call.end > give_up {
                bail!("{id} ran no call in {PATIENCE:?}; the last got {:?}", call.ending);
            }
            records.push(call.into());
            if succeeded {
                return Ok(());
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn look_up(
        &self,
        id: &ServiceId,
        key: &CallKey,
        kept_until: Instant,
    ) -> Result<Option<Record>> {
        let sent = self.dialect.key(key);
        let rest = format!("/calls/{}", utf8_percent_encode(&sent, NON_ALPHANUMERIC));
        let ask = Ask::about(Method::GET, id, &rest);
        let give_up = clock::now() + PATIENCE;
        let last = loop {
            let last = self.control.insist(&ask, |_| ()).await?;
            if last.status() != Some(StatusCode::NOT_FOUND) {
                break last;
            }
            if last.end >= kept_until {
                return Ok(None);
            }
            // One 404 is not final, but a healed cluster must find what it has recorded.
            ensure!(last.end < give_up, "the outcome of {key:?} for {id} is gone");
            tokio::time::sleep(RETRY_INTERVAL).await;
        };
        let context = || format!("GET {}", ask.path);
        let RecordedOutcome { outcome, generation, status, code, body_base64, .. } =
            last.json().with_context(context)?;
        let kind = self.plan.services.get(id).map(|service| service.kind);
        let guest = |body| self.dialect.guest(id, kind, &BASE64_STANDARD.decode(body)?);
        let guest = body_base64.map(guest).transpose().with_context(context)?;
        let answer =
            Answer { outcome, status, code, executed: None, generation, replayed: true, guest };
        let (service, key) = (id.clone(), key.clone());
        Ok(Some(Lookup { service, key, start: last.start, end: last.end, answer }.into()))
    }
}

/// Every key, with the time until which it surely has an outcome: zero if none was reported.
fn keys<'a>(
    records: &'a [Record],
    rules: &Rules,
) -> BTreeMap<(&'a ServiceId, &'a CallKey), Instant> {
    let mut keys = BTreeMap::new();
    for record in records {
        if let Record::Call(call) = record
            && let Some(key) = &call.key
        {
            let kept_until = keys.entry((&call.service, key)).or_default();
            if call.answer().is_some_and(|it| it.outcome != OutcomeKind::Undecided && !it.replayed)
            {
                *kept_until = call.start + rules.key_retention;
            }
        }
    }
    keys
}
