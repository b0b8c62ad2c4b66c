//! A service's key-value data, for its owner. Each request has a guest's operations, limits and quotas.

use bytes::Bytes;
use http::StatusCode;
use http::request::Parts;
use serde::Deserialize;
use serde_json::json;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Page;
use torpor_model::key_value::{
    Entry, KeyValueCall, KeyValueOp, KeyValueReply, OPERATION_BYTES_MAX, OPERATION_KEYS_MAX,
};
use torpor_model::{CallKey, Code, Generation, Problem, Release, ServiceId};
use torpor_state::Access;

use super::{ControlEdge, JSON_TIME_MAX, parse, render};
use crate::driver::{ControlSeat, Steps};
use crate::edge::{Answer, Body, answer_of, headers};

/// JSON can take six bytes for one.
const ENTRIES_BYTES_MAX: usize = 7 * OPERATION_BYTES_MAX;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum StoreRoute {
    Keys,
    Entries,
    SetEntries,
    Get(String),
    Put(String),
    Delete(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entries {
    items: Vec<Entry>,
}

impl StoreRoute {
    pub fn find(method: &str, segments: &[&str]) -> Option<StoreRoute> {
        Some(match (method, segments) {
            ("GET", ["keys"]) => StoreRoute::Keys,
            ("GET", ["entries"]) => StoreRoute::Entries,
            ("POST", ["entries"]) => StoreRoute::SetEntries,
            (_, ["keys"]) => return None,
            // A key may hold slashes, and not every client encodes them.
            ("GET", ["keys", key @ ..]) => StoreRoute::Get(key.join("/")),
            ("PUT", ["keys", key @ ..]) => StoreRoute::Put(key.join("/")),
            ("DELETE", ["keys", key @ ..]) => StoreRoute::Delete(key.join("/")),
            _ => return None,
        })
    }
}

/// One that the service's present generation is granted, or without a name its jobs.
pub(super) struct Store<'a> {
    steps: Steps<'a>,
    service: ServiceId,
    generation: Generation,
    name: String,
    /// Why its tenant may not write.
    hold: Option<Problem>,
}

impl ControlEdge {
    pub(super) async fn store(
        &self,
        (service, name, route): (ServiceId, String, StoreRoute),
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let bytes_max =
            if route == StoreRoute::SetEntries { ENTRIES_BYTES_MAX } else { OPERATION_BYTES_MAX };
        let body = match route {
            StoreRoute::SetEntries | StoreRoute::Put(_) => {
                self.read(&mut seat, body, bytes_max, JSON_TIME_MAX).await?
            }
            _ => Bytes::new(),
        };
        let store = Store::open(seat, service, name).await?;
        let page = || parse::page(head, |cursor| Some(cursor.to_owned()));
        let op = match route {
            StoreRoute::Keys => {
                return Ok(render::json(StatusCode::OK, &store.keys(page()?).await?));
            }
            StoreRoute::Entries => {
                return Ok(render::json(StatusCode::OK, &store.entries(page()?).await?));
            }
            StoreRoute::Get(key) => {
                let value = store.values(&[key]).await?.remove(0);
                let value =
                    value.ok_or_else(|| Code::NotFound.because("the store has no such key"))?;
                return Ok(answer_of(StatusCode::OK, "application/octet-stream", value));
            }
            StoreRoute::SetEntries => {
                let Entries { items } = parse::object(&body)?;
                KeyValueOp::Set(items.iter().map(Entry::pair).collect::<Result<_, _>>()?)
            }
            // The body holds a permit, and a log may keep its command for long.
            StoreRoute::Put(key) => KeyValueOp::Set(vec![(key, Bytes::copy_from_slice(&body))]),
            StoreRoute::Delete(key) => KeyValueOp::Delete(vec![key]),
        };
        store.write(op, headers::key(&head.headers)?).await?;
        Ok(render::json(StatusCode::OK, &json!({})))
    }
}

impl<'a> Store<'a> {
    pub async fn of_service(
        seat: ControlSeat<'a>,
        service: ServiceId,
    ) -> Result<(Store<'a>, Release), Problem> {
        let (steps, is_tenant) = (seat.steps(), super::author(&seat).is_some());
        let reply = seat.ask(ControlRequest::Service { service: service.clone() }, None).await?;
        let ControlReply::Generation(record) = reply else {
            unreachable!("{reply:?} for a service")
        };
        let hold = record.cause.refusal(&service).filter(|_| is_tenant);
        let store =
            Store { steps, service, generation: record.generation, name: String::new(), hold };
        Ok((store, record.release.expect("a deleted service is not found")))
    }

    async fn open(
        seat: ControlSeat<'a>,
        service: ServiceId,
        name: String,
    ) -> Result<Store<'a>, Problem> {
        let (store, release) = Store::of_service(seat, service).await?;
        if !release.revisions().any(|it| it.capabilities.key_value_stores.contains(&name)) {
            let detail =
                format!("that store is not among the key_value_stores of {}", store.service);
            return Err(Code::NotFound.because(detail));
        }
        Ok(Store { name, ..store })
    }

    async fn keys(
        &self,
        (cursor, limit): (Option<String>, usize),
    ) -> Result<Page<String>, Problem> {
        let reply = self.read(KeyValueOp::Keys { cursor }).await?;
        let KeyValueReply::Keys { mut keys, cursor } = reply else {
            unreachable!("{reply:?} for keys")
        };
        let next = keys.drain(limit.min(keys.len())..).next().or(cursor);
        Ok(Page { items: keys, next })
    }

    /// It has fewer if their values are large, and lacks any that is deleted meanwhile.
    async fn entries(
        &self,
        (cursor, limit): (Option<String>, usize),
    ) -> Result<Page<Entry>, Problem> {
        let Page { items: mut keys, mut next } =
            self.keys((cursor, limit.min(OPERATION_KEYS_MAX))).await?;
        let values = loop {
            match self.values(&keys).await {
                Err(problem) if problem.code == Code::ResponseTooLarge && keys.len() > 1 => {
                    next = keys.drain(keys.len().div_ceil(4)..).next();
                }
                values => break values?,
            }
        };
        let items =
            keys.into_iter().zip(values).filter_map(|(key, it)| Some(Entry::new(key, &it?)));
        Ok(Page { items: items.collect(), next })
    }

    async fn values(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, Problem> {
        match self.read(KeyValueOp::Get(keys.into())).await? {
            KeyValueReply::Values(values) => Ok(values),
            reply => unreachable!("{reply:?} for values"),
        }
    }

    pub async fn read(&self, op: KeyValueOp) -> Result<KeyValueReply, Problem> {
        match self.ask(ControlRequest::ReadKeys(self.access(op)?)).await? {
            ControlReply::KeyValue(reply) => Ok(reply),
            reply => unreachable!("{reply:?} for a read"),
        }
    }

    pub async fn write(
        &self,
        op: KeyValueOp,
        key: Option<CallKey>,
    ) -> Result<KeyValueReply, Problem> {
        self.hold.clone().map_or(Ok(()), Err)?;
        let access = self.access(op)?;
        let reply = self
            .steps
            .ask(ControlRequest::KeyValueQuota { tenant: self.service.tenant.clone() })
            .await?;
        let ControlReply::KeyValueQuota { bytes } = reply else {
            unreachable!("{reply:?} for a quota")
        };
        match self.ask(ControlRequest::WriteKeys { access, quota_bytes: bytes, key }).await? {
            ControlReply::KeyValue(reply) => Ok(reply),
            reply => unreachable!("{reply:?} for a write"),
        }
    }

    /// An access waits for no change to be in force, but its 404 acknowledges a delete. A read of the service waits.
    async fn ask(&self, access: ControlRequest) -> Result<ControlReply, Problem> {
        let result = self.steps.ask(access).await;
        if result.as_ref().is_err_and(|it| it.code == Code::ServiceNotFound) {
            self.steps.ask(ControlRequest::Service { service: self.service.clone() }).await?;
        }
        result
    }

    fn access(&self, op: KeyValueOp) -> Result<Access, Problem> {
        let call = KeyValueCall { store: self.name.clone(), op };
        if !matches!(call.op, KeyValueOp::Job(_)) {
            call.validate()?;
        }
        Ok(Access { service: self.service.clone(), generation: self.generation, call })
    }
}
