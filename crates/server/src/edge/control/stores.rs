//! A service's key-value data, for its owner. Each request has a guest's operations, limits and quotas.

use bytes::Bytes;
use http::request::Parts;
use torpor_core::control::{ControlReply, ControlRequest};
pub(super) use torpor_http::stores::StoreRoute;
use torpor_model::grants::validate_store;
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::{CallKey, Code, Generation, Problem, Release, ServiceId};
use torpor_state::{Access, Life, State};

use super::{ControlEdge, JSON_TIME_MAX, author, hold};
use crate::driver::{ControlSeat, Steps};
use crate::edge::{Answer, Body, headers};

/// One that the service's present generation is granted, or without a name its jobs.
pub(super) struct Store<'a> {
    pub steps: Steps<'a>,
    pub service: ServiceId,
    pub generation: Generation,
    pub name: String,
    /// Of any write.
    pub refusal: Option<Problem>,
}

impl ControlEdge {
    pub(super) async fn store(
        &self,
        (service, name, route): (ServiceId, String, StoreRoute),
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let body = match route.body_bytes_max() {
            Some(bytes_max) => self.read(&mut seat, body, bytes_max, JSON_TIME_MAX).await?,
            None => Bytes::new(),
        };
        let store = Store::open(seat, service, name).await?;
        let op = route.operation(head.uri.query().unwrap_or_default(), &body)?;
        route.answer(match op.is_read() {
            true => store.read(op).await?,
            false => store.write(op, headers::key(&head.headers)?).await?,
        })
    }
}

impl<'a> Store<'a> {
    /// With no release while a restore fills the service. Only the operator may then look, and nobody may write.
    async fn find(
        seat: ControlSeat<'a>,
        service: ServiceId,
    ) -> Result<(Store<'a>, Option<Release>), Problem> {
        let (steps, is_tenant) = (seat.steps(), author(&seat).is_some());
        let (route, mut refusal) = hold::read(seat, &service).await?;
        let mut release = route.release.clone();
        if matches!(route.life.state, State::Filling(_)) {
            (refusal, release) = (Some(Life::being_restored(&service)), None);
            refusal.clone().filter(|_| is_tenant).map_or(Ok(()), Err)?;
        }
        let (generation, name) = (route.generation, String::new());
        Ok((Store { steps, service, generation, name, refusal }, release))
    }

    pub async fn of_service(
        seat: ControlSeat<'a>,
        service: ServiceId,
    ) -> Result<(Store<'a>, Release), Problem> {
        let (store, release) = Store::find(seat, service).await?;
        let release = release.ok_or_else(|| Life::being_restored(&store.service))?;
        Ok((store, release))
    }

    async fn open(
        seat: ControlSeat<'a>,
        service: ServiceId,
        name: String,
    ) -> Result<Store<'a>, Problem> {
        let (store, release) = Store::find(seat, service).await?;
        let is_granted =
            |it: Release| it.revisions().any(|it| it.capabilities.key_value_stores.contains(&name));
        if !release.map_or_else(|| validate_store(&name).is_ok(), is_granted) {
            let detail =
                format!("that store is not among the key_value_stores of {}", store.service);
            return Err(Code::NotFound.because(detail));
        }
        Ok(Store { name, ..store })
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
        self.refusal.clone().map_or(Ok(()), Err)?;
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
            self.steps.ask(ControlRequest::Life { service: self.service.clone() }).await?;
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
