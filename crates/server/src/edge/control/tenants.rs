//! The paths under `/v1/tenants` that are about no one service.

use http::StatusCode;
use http::request::Parts;
use serde_json::json;
use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_model::limits::PAGE_ITEMS_MAX;
use torpor_model::tenant::{self, Day, TenantState, TokenBody, TokenId};
use torpor_model::{Code, Invalid, Name, Problem};
use torpor_state::{TenantAction, TokenTerms};

use super::requests::{number, parameters};
use super::route::Route;
use super::{ControlEdge, parse, render, unix_ms};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, headers, invalid};
use crate::setup::token;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum TenantRoute {
    Status,
    Put,
    Standing,
    Order(TenantState),
    ResumeNewOwner,
    Tokens,
    AddToken,
    RevokeToken(TokenId),
    ReinstateToken(TokenId),
    Usage,
    Audit,
}

impl TenantRoute {
    /// `rest` is the path after the tenant's name.
    pub fn find(method: &str, rest: &[&str]) -> Result<Option<TenantRoute>, Invalid> {
        Ok(Some(match (method, rest) {
            ("GET", []) => TenantRoute::Status,
            ("GET", ["state"]) => TenantRoute::Standing,
            ("PUT", []) => TenantRoute::Put,
            ("DELETE", []) => TenantRoute::Order(TenantState::Deleting),
            ("POST", ["suspend"]) => TenantRoute::Order(TenantState::Suspended),
            ("POST", ["resume"]) => TenantRoute::Order(TenantState::Active),
            ("POST", ["resume-new-owner"]) => TenantRoute::ResumeNewOwner,
            ("GET", ["tokens"]) => TenantRoute::Tokens,
            ("POST", ["tokens"]) => TenantRoute::AddToken,
            ("DELETE", ["tokens", id]) => TenantRoute::RevokeToken(id.parse()?),
            ("POST", ["tokens", id, "reinstate"]) => TenantRoute::ReinstateToken(id.parse()?),
            ("GET", ["usage"]) => TenantRoute::Usage,
            ("GET", ["audit"]) => TenantRoute::Audit,
            _ => return Ok(None),
        }))
    }

    /// Whether the tenant's own token is enough. A stolen one must not be able to revoke the others.
    pub fn is_the_tenants(&self) -> bool {
        matches!(
            self,
            TenantRoute::Status | TenantRoute::Standing | TenantRoute::Usage | TenantRoute::Audit
        )
    }
}

pub(super) fn list(head: &Parts) -> Result<ControlRequest, Problem> {
    let (after, limit) = parse::page(head, |text| text.parse().ok())?;
    Ok(ControlRequest::Tenant(TenantRequest::Tenants { after, limit }))
}

pub(super) fn days(head: &Parts) -> Result<ControlRequest, Problem> {
    let (mut from, mut to, mut after, mut limit) = (Day(0), Day::LAST, None, PAGE_ITEMS_MAX);
    for (name, value) in parameters(head) {
        match &*name {
            "from" => from = value.parse().map_err(invalid)?,
            "to" => to = value.parse().map_err(invalid)?,
            "after" => {
                let rule = |_| invalid("\"after\" must be the \"next\" of an earlier page");
                after = Some(hex::decode(&*value).map_err(rule)?.into());
            }
            "limit" => limit = number(&name, &value, 1)?.min(PAGE_ITEMS_MAX as u64) as usize,
            _ => return Err(invalid("this takes only the parameters from, to, after and limit")),
        }
    }
    if to < from {
        return Err(invalid("\"to\" is before \"from\""));
    }
    Ok(ControlRequest::Tenant(TenantRequest::Days { days: from..=to, after, limit }))
}

fn act(head: &Parts, tenant: Name, action: TenantAction) -> Result<ControlRequest, Problem> {
    let key = headers::key(&head.headers)?;
    Ok(ControlRequest::Tenant(TenantRequest::Act { tenant, action, key }))
}

async fn order(
    tenant: Name,
    state: TenantState,
    seat: ControlSeat<'_>,
    head: &Parts,
) -> Result<Answer, Problem> {
    let (ordered, key) =
        (json!({ "tenant": tenant, "state": state }), headers::key(&head.headers)?);
    let order = TenantRequest::Order { tenant, state, unix_ms: unix_ms(), key };
    seat.ask(ControlRequest::Tenant(order), None).await?;
    let goes_on = state == TenantState::Deleting;
    Ok(render::json(if goes_on { StatusCode::ACCEPTED } else { StatusCode::OK }, &ordered))
}

impl ControlEdge {
    /// The services of a tenant `a--b` could set cookies for the address of the tenant `b`'s service `a`. So no request
    /// makes such a tenant, though one that exists goes on.
    pub(super) async fn refuse_shadowing(
        &self,
        route: &Route,
        seat: &ControlSeat<'_>,
    ) -> Result<(), Problem> {
        let tenant = match route {
            Route::Tenant(tenant, TenantRoute::Put | TenantRoute::AddToken) => tenant,
            Route::Upload(it, _) | Route::UploadFiles(it, _) | Route::Change(it) => &it.tenant,
            _ => return Ok(()),
        };
        if !tenant.as_str().contains("--") {
            return Ok(());
        }
        let standing = ControlRequest::Tenant(TenantRequest::Standing { tenant: tenant.clone() });
        match seat.steps().ask(standing).await {
            Err(problem) if problem.code == Code::NotFound => Err(invalid(format!(
                "a new tenant's name cannot have \"--\": shop--acme.{} is the address of acme/shop",
                self.health.domain
            ))),
            found => found.map(drop),
        }
    }

    pub(super) async fn tenant(
        &self,
        tenant: Name,
        route: TenantRoute,
        seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let request = match route {
            TenantRoute::Put => return self.put_tenant(tenant, seat, head, body).await,
            TenantRoute::AddToken => return self.add_token(tenant, seat, head, body).await,
            TenantRoute::RevokeToken(id) | TenantRoute::ReinstateToken(id) => {
                let action = match route {
                    TenantRoute::RevokeToken(_) => {
                        TenantAction::RevokeToken { id, unix_ms: unix_ms() }
                    }
                    _ => TenantAction::ReinstateToken { id, unix_ms: unix_ms() },
                };
                let reply = seat.ask(act(head, tenant, action)?, None).await?;
                return Ok(render::stored(reply, &json!({ "id": id })));
            }
            TenantRoute::Order(state) => return order(tenant, state, seat, head).await,
            TenantRoute::ResumeNewOwner => {
                let action = TenantAction::ConfirmDeletion;
                let confirm = TenantRequest::Act { tenant: tenant.clone(), action, key: None };
                seat.steps().ask(ControlRequest::Tenant(confirm)).await?;
                return order(tenant, TenantState::Active, seat, head).await;
            }
            TenantRoute::Status => TenantRequest::Status { tenant },
            TenantRoute::Standing => TenantRequest::Standing { tenant },
            TenantRoute::Tokens => {
                let (after, limit) = parse::page(head, |text| text.parse().ok())?;
                TenantRequest::Tokens { tenant, after, limit }
            }
            TenantRoute::Usage => {
                let (after, limit) = parse::page(head, |text| text.parse().ok())?;
                TenantRequest::Usage { tenant, after, limit }
            }
            TenantRoute::Audit => {
                let (after, limit) = parse::page(head, audit_cursor)?;
                TenantRequest::Audit { tenant, after, limit }
            }
        };
        let reply = seat.ask(ControlRequest::Tenant(request), None).await?;
        Ok(render::reply(reply, None, &head.method))
    }

    async fn put_tenant(
        &self,
        tenant: Name,
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let quotas = parse::settings(&self.read_json(&mut seat, body).await?)?;
        tenant::validate(&quotas).map_err(invalid)?;
        let stored = json!({ "tenant": tenant });
        let put = act(head, tenant, TenantAction::Put { quotas, unix_ms: unix_ms() })?;
        Ok(render::stored(seat.ask(put, None).await?, &stored))
    }

    async fn add_token(
        &self,
        tenant: Name,
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let asked: TokenBody = parse::settings(&self.read_json(&mut seat, body).await?)?;
        asked.validate().map_err(invalid)?;
        let token = token::for_tenant(&tenant, asked.secret);
        let digest = token::digest(&token);
        let (label, unix_ms) = (asked.label, unix_ms());
        let terms = TokenTerms { scopes: asked.scopes, lasts: asked.expires_in.map(|it| it.0) };
        let add = match terms == TokenTerms::default() {
            true => TenantAction::AddToken { token: digest, label, unix_ms },
            false => TenantAction::AddLimitedToken { token: digest, label, terms, unix_ms },
        };
        seat.ask(act(head, tenant, add)?, None).await?;
        Ok(render::json(StatusCode::CREATED, &json!({ "token": token, "id": TokenId::of(digest) })))
    }
}

/// It goes to every shard, so its length is bounded.
fn audit_cursor(text: &str) -> Option<bytes::Bytes> {
    const BYTES_MAX: usize = 128;
    hex::decode(text).ok().filter(|place| place.len() <= BYTES_MAX).map(Into::into)
}
