//! A change that needs [images](torpor_state::images): this node makes each, and then sends the change again.

use std::time::Duration;

use http::HeaderValue;
use torpor_cell::now;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::WARNING_HEADER;
use torpor_model::files::{Role, UploadKind};
use torpor_model::preparation::Recipe;
use torpor_model::{Code, Instant, Problem};
use torpor_state::ChangeCommand;
use torpor_state::images::unprepared;

use super::{Answer, ControlEdge, expiry};
use crate::code::Image;
use crate::driver::{ControlSeat, Steps};

/// Of the change's life, this much is left for storing its image and for making it.
const STORING_TIME: Duration = Duration::from_secs(3);

pub(super) fn with_warnings(mut answer: Answer, warnings: Vec<String>) -> Answer {
    for warning in warnings.into_iter().filter_map(|it| HeaderValue::try_from(it).ok()) {
        answer.headers_mut().append(WARNING_HEADER, warning);
    }
    answer
}

impl ControlEdge {
    /// Gives the warnings of the images that it has made, too.
    pub(super) async fn ask_prepared(
        &self,
        mut seat: ControlSeat<'_>,
        mut request: ControlRequest,
    ) -> Result<(ControlReply, Vec<String>), Problem> {
        let mut warnings = Vec::new();
        let ControlRequest::Change { service, change, .. } = request.clone() else {
            return Ok((seat.ask(request, None).await?, warnings));
        };
        let (steps, ready_by) = (seat.steps(), seat.expires - STORING_TIME);
        loop {
            match self.ask_past_retirement(seat, request.clone()).await {
                Err(problem) if problem == unprepared() => {}
                Err(problem) if problem == ChangeCommand::may_be_last_owners() => {
                    if !expiry::renew_if_present_owners(&mut request, &steps).await? {
                        return Err(problem);
                    }
                    seat = steps.seat()?;
                    continue;
                }
                reply => return Ok((reply?, warnings)),
            }
            let (service, change) = (service.clone(), change.clone().into());
            let reply = steps.ask(ControlRequest::Recipe { service, change }).await?;
            if let ControlReply::Recipe(Some(recipe)) = reply {
                warnings.extend(Box::pin(self.prepare(recipe, &steps, ready_by)).await?);
            }
            seat = steps.seat()?;
        }
    }

    async fn prepare(
        &self,
        recipe: Box<Recipe>,
        steps: &Steps<'_>,
        ready_by: Instant,
    ) -> Result<Vec<String>, Problem> {
        let (service, component) =
            (recipe.service.clone(), (recipe.component, UploadKind::Component));
        let reply = steps.ask(ControlRequest::Component { service: service.clone(), component });
        let ControlReply::Component { size_bytes, replicas } = reply.await? else {
            unreachable!("that is the reply for a component");
        };
        let room = self.room_for_download(Some(service.tenant.clone()), size_bytes as usize);
        let making =
            tokio::time::timeout(ready_by - now(), self.code.image(&recipe, replicas, room));
        let Image { recipe, content: bundle, facts, warnings } = making.await.map_err(|_| {
            Code::Preparing.because(
                "this node is running the service's top-level code, and has not made the change: \
                 send it to this node again",
            )
        })??;
        // As any upload, it stores the same however late it is.
        let mut seat = steps.seat()?;
        seat.expires = Instant::NEVER;
        let (component, role) = (recipe.name(), Role::Image(recipe.into()));
        let stored =
            seat.ask(ControlRequest::Upload { service, component, facts, role }, Some(bundle));
        // Whatever became of the image, the change has not been made.
        stored.await.map(|_| warnings).map_err(|problem| match problem.code {
            Code::OutcomeUnavailable => {
                Code::ShardUnavailable.because("the shard did not take the image in time")
            }
            _ => problem,
        })
    }
}
