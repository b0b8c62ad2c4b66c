//! The control listener: it authenticates, parses, asks the core, and renders the reply.
//!
//! No body is read before its sender has shown a token that is good for the path.

mod console;
mod credentials;
mod download;
mod members;
mod parse;
mod render;
mod rescue;
mod route;
mod secrets;
mod tenants;
mod vitals;
mod watch;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::header::{ALLOW, AUTHORIZATION, WWW_AUTHENTICATE};
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use serde::Serialize;
use serde_json::json;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Change;
use torpor_model::limits::{CHANGE_BYTES_MAX, COMPONENT_BYTES_MAX};
use torpor_model::secret::SecretKey;
use torpor_model::tenant::TokenId;
use torpor_model::{Code, Digest, Name, Problem, ServiceId};

use self::route::Route;
pub(crate) use self::watch::Watched;
use super::{Answer, Body, Edge, Occupant, headers, problem_answer};
use crate::code::CodeService;
use crate::driver::{ControlSeat, Inputs};
use crate::pool::Pool;
use crate::setup::keyring::Keyring;
use crate::setup::token;
use crate::shares::Shares;

const JSON_TIME_MAX: Duration = Duration::from_secs(30);
const COMPONENT_TIME_MAX: Duration = Duration::from_secs(600);

/// The body of `/healthz` and `/readyz`. It tells a client where to send calls.
#[derive(Serialize)]
pub(crate) struct Health {
    pub name: Name,
    pub calls_port: u16,
    pub domain: String,
}

pub(crate) struct ControlEdge {
    pub keyring: Arc<Keyring>,
    /// For the few requests that wait for a disk outside the store.
    pub files: Pool,
    pub without_tls: bool,
    pub secret_key: Option<SecretKey>,
    pub health: Health,
    pub inputs: Inputs,
    pub code: Arc<CodeService>,
    pub uploads: Shares,
    pub watched: Watched,
}

impl Edge for ControlEdge {
    async fn answer(&self, head: &Parts, body: &mut Body, occupant: &Occupant) -> Answer {
        self.handle(head, body, occupant).await.unwrap_or_else(|problem| self.refuse(head, problem))
    }

    fn refuse(&self, head: &Parts, problem: Problem) -> Answer {
        let mut answer = problem_answer(&problem, problem.code.is_transient());
        let (name, value) = match problem.code {
            Code::Unauthorized => (WWW_AUTHENTICATE, "Bearer".into()),
            Code::MethodNotAllowed => (ALLOW, route::methods_of(head.uri.path())),
            _ => return answer,
        };
        answer.headers_mut().insert(name, HeaderValue::try_from(value).expect("it is ASCII"));
        answer
    }
}

impl ControlEdge {
    async fn handle(
        &self,
        head: &Parts,
        body: &mut Body,
        occupant: &Occupant,
    ) -> Result<Answer, Problem> {
        let route = Route::parse(&head.method, head.uri.path());
        // Also for the console, or it would ask for a token that then crosses the network.
        if !matches!(route, Ok(Route::Health | Route::Ready)) {
            self.require_privacy(occupant)?;
        }
        if !matches!(route, Ok(Route::Health | Route::Ready | Route::Console(_)))
            && let Some(tenant) = self.authenticate(head).await?
        {
            route.as_ref().map_or(Ok(()), |route| route.admit(&tenant))?;
        }
        let route = route?;
        // These need no seat, so that an overloaded node can still be watched.
        match route {
            Route::Health => Ok(render::json(StatusCode::OK, &self.health)),
            Route::Ready => self.ready().await,
            Route::Metrics => Ok(self.metrics(head).await),
            Route::Console(route) => Ok(route.answer()),
            route => {
                occupant.serve(head, route.owner())?;
                let seat = self.inputs.control_seat(route.owner().cloned())?;
                self.ask(route, seat, head, body).await
            }
        }
    }

    async fn ask(
        &self,
        route: Route,
        seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let service = route.service().cloned();
        let request = match route {
            Route::Health | Route::Ready | Route::Metrics | Route::Console(_) => {
                unreachable!("these need no seat")
            }
            Route::Download(service, digest) => return self.download(service, digest, seat).await,
            Route::Upload(service, digest) => {
                return self.upload(service, digest, seat, body).await;
            }
            Route::Tenants => tenants::list(head)?,
            Route::Tenant(tenant, route) => {
                return self.tenant(tenant, route, seat, head, body).await;
            }
            Route::SetSecret(service, name) => {
                let secret =
                    self.set_secret(&service, name, &self.read_json(&seat, body).await?)?;
                change(head, service, secret)?
            }
            Route::DeleteSecret(service, name) => {
                change(head, service, Change::Secret { name, value: None })?
            }
            Route::Member(route) => return self.change_member(route, seat, body).await,
            Route::Activity(tenant) => {
                ControlRequest::Activity { tenant, window: parse::window(head)? }
            }
            Route::Credentials => return Ok(self.holder()),
            Route::UpdateCredentials => return self.update_credentials(seat, body).await,
            Route::Rescue(route) => return self.rescue(route, seat, body).await,
            Route::Node => ControlRequest::Node,
            Route::Cluster => ControlRequest::Cluster,
            Route::List(tenant) => {
                let (after, limit) = parse::page(head, |text| text.parse().ok())?;
                ControlRequest::List { tenant, after, limit }
            }
            Route::History(service) => {
                let (after, limit) = parse::page(head, parse::generation)?;
                ControlRequest::History { service, after, limit }
            }
            Route::Logs(service) => {
                let (after, limit) = parse::page(head, |text| text.parse().ok())?;
                ControlRequest::Logs { service, after, limit }
            }
            Route::Service(service) => ControlRequest::Service { service },
            Route::Generation(service, generation) => {
                ControlRequest::Generation { service, generation }
            }
            Route::Outcome(service, key) => ControlRequest::Outcome { service, key },
            Route::Schedules(service) => ControlRequest::Schedules { service },
            Route::Change(service) => {
                let body = self.read_json(&seat, body).await?;
                let asked = parse::change(&body, |name, value| self.seal(&service, name, value))?;
                change(head, service, asked)?
            }
            Route::Delete(service) => change(head, service, Change::Delete)?,
        };
        let reply = seat.ask(request, None).await?;
        Ok(render::reply(reply, service.as_ref(), &head.method))
    }

    fn require_privacy(&self, occupant: &Occupant) -> Result<(), Problem> {
        if !occupant.private && !self.without_tls {
            let detail =
                "from another machine this listener takes tokens only over TLS: use https://";
            return Err(Code::Forbidden.because(detail));
        }
        Ok(())
    }

    /// The tenant whose token the request bears, or None for the operator's.
    async fn authenticate(&self, head: &Parts) -> Result<Option<Name>, Problem> {
        let unauthorized = |detail| Code::Unauthorized.because(detail);
        let bearer = bearer(head);
        let bearer = bearer
            .ok_or_else(|| unauthorized("send one header \"Authorization: Bearer TOKEN\""))?;
        if token::matches(bearer, self.keyring.keys().operator_token) {
            return Ok(None);
        }
        let tenant = token::tenant_of(bearer);
        let tenant = tenant.ok_or_else(|| unauthorized("the token is not one of this cluster"))?;
        let check =
            ControlRequest::CheckToken { tenant: tenant.clone(), token: token::digest(bearer) };
        let reply = self.inputs.control_seat(Some(tenant.clone()))?.ask(check, None).await?;
        assert_eq!(reply, ControlReply::Authorized);
        Ok(Some(tenant))
    }

    async fn read_json(&self, seat: &ControlSeat<'_>, body: &mut Body) -> Result<Bytes, Problem> {
        body.read(CHANGE_BYTES_MAX, JSON_TIME_MAX, self.uploads.open(seat.tenant())).await
    }

    async fn upload(
        &self,
        service: ServiceId,
        digest: Digest,
        seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let claim = self.uploads.open(seat.tenant());
        let component = body.read(COMPONENT_BYTES_MAX, COMPONENT_TIME_MAX, claim).await?;
        let (bundle, facts) = self.code.compile(seat.tenant(), digest, component).await?;
        let request = ControlRequest::Upload { service, component: digest, facts };
        let reply = seat.ask(request, Some(bundle));
        Ok(render::stored(reply.await?, &json!({ "component": digest })))
    }

    async fn ready(&self) -> Result<Answer, Problem> {
        let status = self.inputs.inspect().await.status;
        if !status.ready {
            let detail = match status.wanted_components {
                _ if status.stopping => "this node is stopping".into(),
                0 => "this node does not serve and vote in all its groups".into(),
                wanted => format!("this node has yet to fetch or compile {wanted} components"),
            };
            return Err(Code::ShardUnavailable.because(detail));
        }
        Ok(render::json(StatusCode::OK, &self.health))
    }
}

fn change(head: &Parts, service: ServiceId, change: Change) -> Result<ControlRequest, Problem> {
    let tenants_token = bearer(head).filter(|bearer| token::tenant_of(bearer).is_some());
    Ok(ControlRequest::Change {
        service,
        change,
        key: headers::key(&head.headers)?,
        if_generation: parse::if_match(head)?,
        unix_ms: unix_ms(),
        author: tenants_token.map(|bearer| TokenId::of(token::digest(bearer))),
    })
}

fn bearer(head: &Parts) -> Option<&str> {
    let (scheme, bearer) = headers::single(&head.headers, AUTHORIZATION).ok()??.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| bearer.trim())
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
