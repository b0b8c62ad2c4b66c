//! The three steps in which the operator restores one service: it begins, fills the service, and finishes.
//!
//! The later two name the generation that the first made. Each is refused once that restore is over.

use futures_util::{StreamExt, TryStreamExt, stream};
use http::StatusCode;
use http::request::Parts;
use serde_json::json;
use torpor_core::control::{ControlReply, ControlRequest, DomainRequest};
use torpor_model::api::Change;
use torpor_model::call::job::{JobCall, JobOp};
use torpor_model::grants::validate_store;
use torpor_model::key_value::KeyValueOp;
use torpor_model::limits::RESTORE_BYTES_MAX;
use torpor_model::restore::{BeginRestore, ReleaseBody};
use torpor_model::tenant::Author;
use torpor_model::{Generation, Invalid, Problem, ServiceId};
use torpor_state::Filling;

use super::preparing::with_warnings;
use super::stores::Store;
use super::{ControlEdge, JSON_TIME_MAX, change, hold, parse, render, unix_ms};
use crate::backup::{BeginBody, Fill, REQUESTS};
use crate::driver::{ControlSeat, Steps};
use crate::edge::{Answer, Body, headers, invalid};

/// Each outcome is a command of its own, as they lie in different shards.
const OUTCOMES_AT_ONCE: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum RestoreRoute {
    Begin,
    Fill(Generation),
    Finish(Generation),
}

impl RestoreRoute {
    pub fn find(method: &str, segments: &[&str]) -> Result<Option<RestoreRoute>, Invalid> {
        let begun = |text| {
            parse::generation(text).ok_or_else(|| Invalid("a generation is a whole number".into()))
        };
        Ok(match (method, segments) {
            ("POST", []) => Some(RestoreRoute::Begin),
            ("POST", [number, "data"]) => Some(RestoreRoute::Fill(begun(number)?)),
            ("POST", [number, "release"]) => Some(RestoreRoute::Finish(begun(number)?)),
            _ => None,
        })
    }
}

impl ControlEdge {
    pub(super) async fn restore(
        &self,
        (service, route): (ServiceId, RestoreRoute),
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let is_data = matches!(route, RestoreRoute::Fill(_));
        let bytes_max = if is_data { Fill::BYTES_MAX } else { RESTORE_BYTES_MAX };
        let body = self.read(&mut seat, body, bytes_max, JSON_TIME_MAX).await?;
        let (reply, warnings) = match route {
            RestoreRoute::Begin => {
                (self.begin(&service, parse::object(&body)?, seat, head).await?, Vec::new())
            }
            RestoreRoute::Fill(begun) => {
                let fill = REQUESTS.decode(&body).map_err(|cause| {
                    invalid(format!("use the `torpor` that the cluster runs: {cause}"))
                })?;
                let steps = seat.steps();
                drop(seat);
                self.fill((service, begun), fill, steps, head).await?;
                return Ok(render::json(StatusCode::OK, &json!({})));
            }
            RestoreRoute::Finish(begun) => {
                let seal = |name: &str, value: &str| self.seal(&service, name, value);
                let asked = parse::object::<ReleaseBody>(&body)?.sealing(begun, seal);
                let request = change(head, &seat, service.clone(), asked.map_err(invalid)?)?;
                self.ask_prepared(seat, request).await?
            }
        };
        Ok(with_warnings(render::reply(reply, Some(&service), &head.method), warnings))
    }

    /// Once it is acknowledged, no key replays a success whose writes it has erased for good.
    async fn begin(
        &self,
        service: &ServiceId,
        body: BeginBody,
        seat: ControlSeat<'_>,
        head: &Parts,
    ) -> Result<ControlReply, Problem> {
        let BeginBody { ownership, replace, hold, kept, mut former_secrets, former_values } = body;
        for (name, value) in former_values.into_iter().filter_map(|it| it.0).flat_map(|it| it.0) {
            former_secrets.add(&name, &self.seal(service, &name, &value).map_err(invalid)?);
        }
        let begin = BeginRestore { ownership, replaces: replace, holds: hold, former_secrets };
        let request = change(head, &seat, service.clone(), Change::BeginRestore(begin.into()))?;
        let steps = seat.steps();
        let (reply, _) = self.ask_prepared(seat, request).await?;
        let ControlReply::Acknowledged(made) = &reply else {
            unreachable!("{reply:?} for a change")
        };
        let undo = async {
            let Filling { begun, .. } = filling(&steps, service, made.generation).await?;
            steps.ask(ControlRequest::UndoWrites { service: service.clone(), kept, begun }).await
        };
        match undo.await {
            Ok(_) => Ok(reply),
            Err(problem) => Err(Problem { executed: torpor_model::Executed::Maybe, ..problem }),
        }
    }

    async fn fill(
        &self,
        (service, generation): (ServiceId, Generation),
        fill: Fill,
        steps: Steps<'_>,
        head: &Parts,
    ) -> Result<(), Problem> {
        let Filling { begun, is_new } = filling(&steps, &service, generation).await?;
        let (name, op) = match fill {
            Fill::Values { store, batch } => {
                validate_store(&store).map_err(invalid)?;
                (store, KeyValueOp::Batch(batch))
            }
            Fill::Jobs { origin, mut jobs } => {
                let key = self.secret_key.as_ref();
                // One that a lost key has sealed stays as it was.
                jobs.iter_mut().for_each(|it| _ = it.reseal((&origin, key), (&service, key)));
                (String::new(), KeyValueOp::Job(JobCall { op: JobOp::Restore(jobs), unix_ms: 0 }))
            }
            Fill::Outcomes(outcomes) => {
                let restore = |saved| {
                    let (service, saved) = (service.clone(), Box::new(saved));
                    steps.ask(ControlRequest::RestoreOutcome { service, saved, generation, begun })
                };
                let replies =
                    stream::iter(outcomes).map(restore).buffer_unordered(OUTCOMES_AT_ONCE);
                return replies.try_collect::<Vec<_>>().await.map(drop);
            }
            Fill::Domain(_) if !is_new => return Ok(()),
            Fill::Domain(host) => {
                host.check_custom(&self.health.domain).map_err(invalid)?;
                let author = Author { token: None, unix_ms: unix_ms() };
                let (is_proven, takes_over, key) = (true, false, None);
                let bind =
                    DomainRequest::Bind { service, host, is_proven, takes_over, key, author };
                return steps.ask(ControlRequest::Domain(bind)).await.map(drop);
            }
        };
        // The shard takes no write of this generation after the restore's end.
        let store = Store { steps, service, generation, name, refusal: None };
        store.write(op, headers::key(&head.headers)?).await.map(drop)
    }
}

async fn filling(
    steps: &Steps<'_>,
    service: &ServiceId,
    begun: Generation,
) -> Result<Filling, Problem> {
    hold::read(steps.seat()?, service).await?.0.life.filling(service, begun)
}
