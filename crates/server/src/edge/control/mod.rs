//! The control listener: it authenticates, parses, asks the core, and renders the reply.
//!
//! No body is read before its sender has shown a token that is good for the path.

mod access;
mod certificates;
mod channels;
mod console;
mod credentials;
mod domains;
mod download;
mod expiry;
mod files;
mod hold;
mod jobs;
mod logs;
mod map;
mod members;
mod parse;
mod preparing;
mod recovery;
mod render;
mod requests;
mod restore;
mod room;
mod route;
mod schedules;
mod secrets;
mod stores;
mod tenants;
mod terms;
mod top;
mod upgrade;
mod vitals;
mod watch;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http::header::{ALLOW, WWW_AUTHENTICATE};
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use serde::Serialize;
use serde_json::json;
use torpor_core::control::{Bearer, ControlRequest};
use torpor_core::telemetry::calls::Question;
use torpor_fair::{Budget, Tenant};
use torpor_model::api::{Change, PRUNE_KEEP_DEFAULT, PruneBody, SENT_HEADER};
use torpor_model::limits::{CHANGE_BYTES_MAX, COMPONENT_BYTES_MAX};
use torpor_model::routing::{DELAY_HEADER, is_avoided};
use torpor_model::secret::SecretKey;
use torpor_model::tenant::{Scope, TokenId};
use torpor_model::{Code, Digest, Name, Problem, ServiceId};
use torpor_state::timing::CHANGE_WITHIN;

pub(crate) use self::logs::LOG_LINES_MAX;
use self::recovery::RecoveryRoute;
use self::route::Route;
pub(crate) use self::watch::Watched;
use super::turns::Pace;
use super::{Answer, Body, ConnectionSlot, Edge, headers, problem_answer};
use crate::budget::{no_room_for, tie};
use crate::code::CodeService;
use crate::driver::{ControlSeat, Inputs};
use crate::pool::Pool;
use crate::setup::keyring::Keyring;
use crate::setup::token::Reader;

const LARGE_ANSWER_BYTES: usize = 1 << 20;
/// Every replica decodes, hashes and stores each of these bytes too.
const CHANGES: Pace = Pace { bytes_per_second: 2 << 20, wait_max: Duration::from_secs(5) };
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
    pub is_drill: bool,
    pub secret_key: Option<SecretKey>,
    pub health: Health,
    pub proofs: crate::proofs::Proofs,
    pub inputs: Inputs,
    pub code: Arc<CodeService>,
    pub uploads: Budget,
    pub log_lines: Budget,
    pub watched: Watched,
}

impl Edge for ControlEdge {
    async fn answer(&self, head: &Parts, body: &mut Body, slot: &ConnectionSlot) -> Answer {
        self.handle(head, body, slot).await.unwrap_or_else(|problem| self.refuse(head, problem))
    }

    fn refuse(&self, head: &Parts, problem: Problem) -> Answer {
        let mut answer = problem_answer(&problem, problem.code.is_transient());
        answer.headers_mut().insert(SENT_HEADER, (unix_ms() / 1000).into());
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
        slot: &ConnectionSlot,
    ) -> Result<Answer, Problem> {
        let route = Route::parse(&head.method, head.uri.path());
        // Also for the console, or it would ask for a token that then crosses the network.
        if !matches!(route, Ok(Route::Health | Route::Ready)) {
            self.require_privacy(slot)?;
        }
        let expires = body.arrival.earliest + CHANGE_WITHIN;
        if !head.method.is_safe() {
            expiry::check(expires)?;
        }
        // These and the metrics need no seat, so that an overloaded node can still be watched.
        let (bearer, mut route) = match route {
            Ok(Route::Health) => return Ok(self.health()),
            Ok(Route::Ready) => return self.ready().await,
            Ok(Route::Console(route)) => return Ok(route.answer()),
            Ok(Route::Metrics) if self.bears_token_of(Reader::Metrics, head) => {
                return Ok(self.metrics(head).await);
            }
            Ok(Route::Map) if self.bears_token_of(Reader::Map, head) => {
                return self.routing_map(self.inputs.control_seat(None)?).await;
            }
            Ok(Route::MapDomains) if self.bears_token_of(Reader::Map, head) => {
                let reply = self.inputs.control_seat(None)?.ask(map::domains(head)?, None).await?;
                return Ok(render::reply(reply, None, &head.method));
            }
            route => {
                let scope = route.as_ref().map_or(Scope::Read, Route::scope);
                (self.authenticate(head, scope).await?, route?)
            }
        };
        if let Bearer::Tenant { tenant, .. } = &bearer {
            route.come_from(tenant);
            route.admit(tenant)?;
        }
        let only_reads = head.method.is_safe()
            || matches!(route, Route::Recovery(RecoveryRoute::Rows | RecoveryRoute::Code));
        let answer = match route {
            Route::Metrics => Ok(self.metrics(head).await),
            route => {
                slot.serve(route.owner())?;
                let seat = self.inputs.bearers_seat(
                    Some(bearer.clone()),
                    route.owner().cloned(),
                    body.arrival.earliest..expires,
                )?;
                seat.tenant().iter().for_each(|tenant| body.count_for(tenant));
                let takes_turns = head.method.is_safe() && route.reads_records();
                let shard = route.home().map(|hash| self.watched.links.map().shard_of(hash));
                let (tenant, ask) = (seat.tenant(), self.ask(route, seat, head, body));
                if takes_turns {
                    let read = self.inputs.reads.in_turn(tenant.clone(), shard, Box::pin(ask));
                    read.await.and_then(|answer| self.with_permit(tenant, answer))
                } else {
                    ask.await
                }
            }
        };
        // No clock here can tell that the first check is recent.
        if only_reads {
            self.confirm(&bearer).await?;
        }
        answer
    }

    async fn ask(
        &self,
        route: Route,
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        route.refuse_unread(head)?;
        if !head.method.is_safe() {
            expiry::refuse_held(head, &route)?;
            self.refuse_shadowing(&route, &seat).await?;
        }
        if !head.method.is_safe() && !route.reads_body() {
            let reading = self.read_in_turn(seat.tenant(), body, CHANGE_BYTES_MAX, JSON_TIME_MAX);
            parse::nothing(&expiry::await_client(&mut seat.expires, reading).await?)?;
        }
        let service = route.service().cloned();
        let request = match route {
            Route::Health | Route::Ready | Route::Metrics | Route::Console(_) => {
                unreachable!("these need no seat")
            }
            Route::Download(service, digest) => return self.download(service, digest, seat).await,
            Route::Upload(service, digest) => {
                return self.upload(service, digest, seat, body).await;
            }
            Route::DownloadFiles(service, it) => {
                return self.download_files(service, it, seat, head).await;
            }
            Route::UploadFiles(service, it) => {
                return self.upload_files(service, it, seat, body).await;
            }
            Route::Prune(service) => {
                let PruneBody { keep } = parse::settings(&self.read_json(&mut seat, body).await?)?;
                let keep = keep.unwrap_or(PRUNE_KEEP_DEFAULT).get();
                let key = headers::key(&head.headers)?;
                let (author, unix_ms) = (author(&seat), unix_ms());
                let request = ControlRequest::Prune { service, keep, key, author, unix_ms };
                let reply = seat.ask(request, None).await?;
                return Ok(render::stored(reply, &json!({ "keep": keep })));
            }
            Route::Tenants => tenants::list(head)?,
            Route::Tenant(tenant, route) => {
                return self.tenant(tenant, route, seat, head, body).await;
            }
            Route::SetSecret(service, name) => {
                let secret =
                    self.set_secret(&service, name, &self.read_json(&mut seat, body).await?)?;
                change(head, &seat, service, secret)?
            }
            Route::DeleteSecret(service, name) => {
                change(head, &seat, service, Change::Secret { name, value: None })?
            }
            Route::Store(service, store, route) => {
                return self.store((service, store, route), seat, head, body).await;
            }
            Route::Jobs(service, route) => {
                return Box::pin(self.jobs((service, route), seat, head, body)).await;
            }
            Route::Publish(service, channel) => {
                return self.publish((service, channel), seat, head, body).await;
            }
            Route::Domains(service, route) => {
                return self.domains((service, route), seat, head).await;
            }
            Route::Certificate(_, name, route) => {
                return self.certificate((name, route), seat, head, body).await;
            }
            Route::Acme(route) => return Box::pin(self.acme(route, seat, head, body)).await,
            Route::Member(route) => return self.change_member(route, seat, body).await,
            Route::Activity(tenant) => {
                calls(Question::Activity(tenant, parse::window(head)?), &seat)
            }
            Route::Top(tenant) => return top::answer(tenant, seat, head).await,
            Route::MapDomains => map::domains(head)?,
            Route::DailyUsage => tenants::days(head)?,
            Route::Hold(service, is_on) => change(head, &seat, service, Change::Hold { is_on })?,
            Route::Stats(service) => calls(requests::stats(service, head)?, &seat),
            Route::Requests(service) => return self.requests(service, seat, head).await,
            Route::Credentials => return Ok(self.holder()),
            Route::UpdateCredentials => return self.update_credentials(seat, body).await,
            Route::Recovery(route) => return self.recovery(route, seat, body).await,
            Route::ReaderToken(reader) => {
                return Ok(render::json(
                    StatusCode::OK,
                    &json!({ "token": self.token_of(reader) }),
                ));
            }
            Route::Upgrade => return self.upgrade(seat, head, body).await,
            Route::Node => ControlRequest::Node,
            Route::Cluster => return Ok(render::json(StatusCode::OK, &self.view(seat).await?)),
            Route::Map => return self.routing_map(seat).await,
            Route::List(tenant) => {
                let (after, limit) = parse::page(head, |text| text.parse().ok())?;
                ControlRequest::List { tenant, after, limit }
            }
            Route::History(service) => {
                let (after, limit) = parse::page(head, parse::generation)?;
                ControlRequest::History { service, after, limit }
            }
            Route::Logs(service) => return self.logs(service, seat, head).await,
            Route::Service(service) => ControlRequest::Service { service },
            Route::Generation(service, generation) => {
                ControlRequest::Generation { service, generation }
            }
            Route::Outcome(service, key) => ControlRequest::Outcome { service, key },
            Route::Schedules(service) => {
                // All fit in one page, so there is never a cursor.
                parse::page(head, |_| None::<()>)?;
                ControlRequest::Schedules { service }
            }
            Route::Change(service) => {
                let body = self.read_json(&mut seat, body).await?;
                let asked = parse::change(&body, |name, value| self.seal(&service, name, value))?;
                parse::check_host(&service, &asked)?;
                self.check_schedules(&service, &asked, &seat).await?;
                change(head, &seat, service, asked)?
            }
            Route::Restore(service, route) => {
                return Box::pin(self.restore((service, route), seat, head, body)).await;
            }
            Route::Delete(service) => change(head, &seat, service, parse::delete(head)?)?,
        };
        let (reply, warnings) = self.ask_prepared(seat, request).await?;
        Ok(preparing::with_warnings(render::reply(reply, service.as_ref(), &head.method), warnings))
    }

    /// The listener closes connections only some time after their answers have passed its bound. So a
    /// large one takes memory until it is written, and the read is refused if there is none.
    fn with_permit(&self, tenant: Tenant, answer: Answer) -> Result<Answer, Problem> {
        let bytes = answer.body().len();
        if bytes < LARGE_ANSWER_BYTES {
            return Ok(answer);
        }
        let permit = self.uploads.try_acquire(tenant, bytes.min(self.uploads.permit_max() / 2));
        let permit = permit.ok_or_else(|| no_room_for("large answers"))?;
        Ok(answer.map(|body| tie(body, permit)))
    }

    fn require_privacy(&self, slot: &ConnectionSlot) -> Result<(), Problem> {
        if !slot.private && !self.without_tls {
            let detail =
                "from another machine this listener takes tokens only over TLS: use https://";
            return Err(Code::Forbidden.because(detail));
        }
        Ok(())
    }

    async fn read_json(
        &self,
        seat: &mut ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Bytes, Problem> {
        let length = body.declared_length().filter(|it| *it <= CHANGE_BYTES_MAX as u64);
        if let Some((tenant, bytes)) = seat.tenant().zip(length) {
            CHANGES.admit(&tenant, bytes).await?;
        }
        self.read(seat, body, CHANGE_BYTES_MAX, JSON_TIME_MAX).await
    }

    async fn read(
        &self,
        seat: &mut ControlSeat<'_>,
        body: &mut Body,
        bytes_max: usize,
        time_max: Duration,
    ) -> Result<Bytes, Problem> {
        let reading = self.read_in_turn(seat.tenant(), body, bytes_max, time_max);
        let bytes = expiry::await_client(&mut seat.expires, reading).await?;
        self.confirm(seat.bearer.as_ref().expect("only a token gets a body read")).await?;
        Ok(bytes)
    }

    /// Returns a seat for the upload itself. That has no expiry, as it stores the same bytes however late it is.
    async fn ask_for_room<'a>(
        &self,
        seat: ControlSeat<'a>,
        service: &ServiceId,
        component: Digest,
        bytes: usize,
    ) -> Result<ControlSeat<'a>, Problem> {
        let (service, size_bytes) = (service.clone(), bytes as u64);
        let steps = seat.steps();
        seat.ask(ControlRequest::Room { service, component, size_bytes }, None).await?;
        let mut seat = steps.seat()?;
        seat.expires = torpor_model::Instant::NEVER;
        Ok(seat)
    }

    async fn upload(
        &self,
        service: ServiceId,
        digest: Digest,
        mut seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let bytes_max = COMPONENT_BYTES_MAX.min(self.uploads.permit_max() >> 20 << 20);
        let component = self.read(&mut seat, body, bytes_max, COMPONENT_TIME_MAX).await?;
        let seat = self.ask_for_room(seat, &service, digest, component.len()).await?;
        let (role, warnings) = self.code.inspect(component.clone()).await?;
        let (bundle, facts) = self.code.compile(seat.tenant(), digest, component).await?;
        let preparable = matches!(role, torpor_model::files::Role::Preparable(_));
        let request = ControlRequest::Upload { service, component: digest, facts, role };
        let reply = seat.ask(request, Some(bundle));
        let stored = json!({ "component": digest, "preparable": preparable, "warnings": warnings });
        Ok(render::stored(reply.await?, &stored))
    }

    async fn ready(&self) -> Result<Answer, Problem> {
        let status = self.inputs.inspect().await.status;
        let is_slow =
            status.peers_call_delay_ms.is_some_and(|it| is_avoided(status.call_delay_ms, it));
        self.watched.calls.avoidance.note_check(is_slow || status.sick.is_some());
        if !status.ready {
            let detail = match status.wanted_components {
                _ if status.shut_out => "a recovery has shut this node out".into(),
                _ if status.stopping => "this node is stopping".into(),
                0 => "this node does not serve and vote in all its groups".into(),
                wanted => format!("this node has yet to fetch or compile {wanted} components"),
            };
            return Err(Code::ShardUnavailable.because(detail));
        }
        if let Some(sickness) = status.sick {
            let detail = format_args!("this node is sick: {}", sickness.symptom());
            return Err(Code::ShardUnavailable.because(detail));
        }
        let mut answer = self.health();
        answer.headers_mut().insert(DELAY_HEADER, status.call_delay_ms.into());
        Ok(answer)
    }

    async fn routing_map(&self, seat: ControlSeat<'_>) -> Result<Answer, Problem> {
        self.view(seat).await?;
        Ok(render::json(StatusCode::OK, &map::routing_map(&self.watched.links.map())))
    }

    fn health(&self) -> Answer {
        let mut health = json!(self.health);
        health["cluster"] = json!(self.keyring.cluster);
        let map = self.watched.links.map();
        health["shut_out"] = json!(self.watched.links.is_shut_out());
        health["reading_copy"] = json!(self.watched.links.notices.is_reading_copy());
        health["removed"] = map.removed.iter().map(|member| member.name.as_str()).collect();
        render::json(StatusCode::OK, &health)
    }
}

fn change(
    head: &Parts,
    seat: &ControlSeat<'_>,
    service: ServiceId,
    change: Change,
) -> Result<ControlRequest, Problem> {
    Ok(ControlRequest::Change {
        service,
        change,
        key: headers::key(&head.headers)?,
        if_generation: parse::if_match(head)?,
        unix_ms: unix_ms(),
        author: author(seat),
        age: expiry::age(head)?,
    })
}

/// None for the operator.
fn author(seat: &ControlSeat<'_>) -> Option<TokenId> {
    match seat.bearer {
        Some(Bearer::Tenant { token, .. }) => Some(TokenId::of(token)),
        _ => None,
    }
}

fn calls(question: Question, seat: &ControlSeat<'_>) -> ControlRequest {
    ControlRequest::Calls { question, for_operator: author(seat).is_none() }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
