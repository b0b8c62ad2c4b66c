//! A change that needs [images](torpor_state::images): this node makes each, and then sends the change again.

use std::time::Duration;

use torpor_cell::now;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::files::{Role, UploadKind};
use torpor_model::preparation::Recipe;
use torpor_model::{Code, Instant, Problem};
use torpor_state::ChangeCommand;
use torpor_state::images::unprepared;

use super::{ControlEdge, expiry};
use crate::driver::{ControlSeat, Steps};

/// Of the change's life, this much is left for storing its image and for making it.
const STORING_TIME: Duration = Duration::from_secs(3);

impl ControlEdge {
    pub(super) async fn ask_prepared(
        &self,
        mut seat: ControlSeat<'_>,
        mut request: ControlRequest,
    ) -> Result<ControlReply, Problem> {
        let ControlRequest::Change { service, change, .. } = request.clone() else {
            return seat.ask(request, None).await;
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
                reply => return reply,
            }
            let (service, change) = (service.clone(), change.clone().into());
            let reply = steps.ask(ControlRequest::Recipe { service, change }).await?;
            if let ControlReply::Recipe(Some(recipe)) = reply {
                Box::pin(self.prepare(recipe, &steps, ready_by)).await?;
            }
            seat = steps.seat()?;
        }
    }

    async fn prepare(
        &self,
        recipe: Box<Recipe>,
        steps: &Steps<'_>,
        ready_by: Instant,
    ) -> Result<(), Problem> {
        let (service, component) =
            (recipe.service.clone(), (recipe.component, UploadKind::Component));
        let reply = steps.ask(ControlRequest::Component { service: service.clone(), component });
        let ControlReply::Component { size_bytes, replicas } = reply.await? else {
            unreachable!("that is the reply for a component");
        };
        let room = self.room_for_download(Some(service.tenant.clone()), size_bytes as usize);
        let making =
            tokio::time::timeout(ready_by - now(), self.code.image(&recipe, replicas, room));
        let (recipe, bundle, facts) = making.await.map_err(|_| {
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
        stored.await.map(drop).map_err(|problem| match problem.code {
            Code::OutcomeUnavailable => {
                Code::ShardUnavailable.because("the shard did not take the image in time")
            }
            _ => problem,
        })
    }
}
