//! A service's custom domains.

use std::time::Duration;

use http::request::Parts;
use serde_json::json;
use torpor_core::control::{Bearer, ControlReply, ControlRequest, DomainRequest};
use torpor_model::domain::{Host, Proof};
use torpor_model::tenant::Author;
use torpor_model::{Code, Digest, Invalid, Problem, ServiceId};
use torpor_state::Retirement;

use super::{ControlEdge, author, hold, parse, render, unix_ms};
use crate::driver::ControlSeat;
use crate::edge::{Answer, headers, invalid};

/// A change waits until it has this much left. A retirement takes a little over six seconds.
const LAST_TRY_TIME: Duration = Duration::from_secs(2);
const RETIREMENT_PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum DomainRoute {
    List,
    Add(Host),
    Remove(Host),
}

impl DomainRoute {
    pub fn find(method: &str, segments: &[&str]) -> Result<Option<DomainRoute>, Invalid> {
        Ok(match (method, segments) {
            ("GET", []) => Some(DomainRoute::List),
            ("PUT", [host]) => Some(DomainRoute::Add(host.parse()?)),
            ("DELETE", [host]) => Some(DomainRoute::Remove(host.parse()?)),
            _ => None,
        })
    }
}

impl ControlEdge {
    pub(super) async fn domains(
        &self,
        (service, route): (ServiceId, DomainRoute),
        seat: ControlSeat<'_>,
        head: &Parts,
    ) -> Result<Answer, Problem> {
        let (key, bearer) = (headers::key(&head.headers)?, seat.bearer.clone());
        let token = author(&seat);
        let author = || Author { token, unix_ms: unix_ms() };
        let steps = seat.steps();
        let ask = |request| steps.ask(ControlRequest::Domain(request));
        if let DomainRoute::Add(host) = &route {
            host.check_custom(&self.health.domain).map_err(invalid)?;
        }
        let (_, hold) = hold::read(seat, &service).await?;
        hold.filter(|_| route != DomainRoute::List).map_or(Ok(()), Err)?;
        let (reply, host) = match route {
            DomainRoute::List => {
                let (after, limit) = parse::page(head, |text| text.parse().ok())?;
                let page = ask(DomainRequest::List { service: service.clone(), after, limit });
                return Ok(render::reply(page.await?, None, &head.method));
            }
            DomainRoute::Remove(host) => {
                let (service, author) = (service.clone(), author());
                (
                    ask(DomainRequest::Unbind { service, host: host.clone(), key, author }).await?,
                    host,
                )
            }
            DomainRoute::Add(host) => {
                let is_operator = matches!(bearer, Some(Bearer::Operator { .. }));
                let bind = async |is_proven| {
                    if !is_operator {
                        hold::check_domain(&steps, &service.tenant, &host).await?;
                    }
                    let (service, host, key) = (service.clone(), host.clone(), key.clone());
                    ask(DomainRequest::Bind {
                        service,
                        host,
                        is_proven,
                        takes_over: true,
                        key,
                        author: author(),
                    })
                    .await
                };
                let mut bound = bind(is_operator).await;
                if bound.as_ref().is_err_and(|it| it.code == Code::DomainUnproven) {
                    let (tenant, seed) = (service.tenant.clone(), random_seed());
                    let seed =
                        seed_in(ask(DomainRequest::Seed { tenant: tenant.clone(), seed }).await?);
                    let seed = seed_in(
                        ask(DomainRequest::Challenge { tenant, host: host.clone(), seed }).await?,
                    );
                    self.proofs.check(&service.tenant, &Proof::new(seed, &host)).await?;
                    bound = bind(true).await;
                }
                (bound?, host)
            }
        };
        Ok(render::stored(reply, &json!({ "host": host })))
    }

    /// A change that brings a deleted service back waits until that has lost its domains.
    pub(super) async fn ask_past_retirement(
        &self,
        seat: ControlSeat<'_>,
        request: ControlRequest,
    ) -> Result<ControlReply, Problem> {
        let ControlRequest::Change { service, .. } = &request else {
            return seat.ask(request, None).await;
        };
        let (steps, last_try) = (seat.steps(), seat.expires - LAST_TRY_TIME);
        let mut reply = seat.ask(request.clone(), None).await;
        while reply.as_ref().is_err_and(|it| *it == Retirement::refusal(service))
            && torpor_cell::now() < last_try
        {
            let seat = steps.seat()?;
            tokio::time::sleep(RETIREMENT_PAUSE).await;
            reply = seat.ask(request.clone(), None).await;
        }
        reply
    }
}

fn seed_in(reply: ControlReply) -> Digest {
    let ControlReply::Seed(seed) = reply else { unreachable!("{reply:?} is no seed") };
    seed
}

fn random_seed() -> Digest {
    let mut seed = [0; _];
    getrandom::fill(&mut seed).expect("the kernel has randomness");
    Digest(seed)
}
