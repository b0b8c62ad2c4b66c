//! `POST /v1/cluster/upgrade`.

use http::StatusCode;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::Problem;

use super::{ControlEdge, parse, render};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body};

impl ControlEdge {
    pub(super) async fn upgrade(
        &self,
        mut seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let step = parse::object(&self.read_json(&mut seat, body).await?)?;
        let steps = seat.steps();
        let draft = seat.ask(ControlRequest::DraftOrder(step), None).await?;
        let ControlReply::Order(order) = draft else { unreachable!("it asked for that") };
        steps.ask(ControlRequest::GiveOrder(order)).await?;
        Ok(render::json(StatusCode::OK, &order))
    }
}
