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
        seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let step = parse::object(&self.read_json(&seat, body).await?)?;
        let bearer = seat.bearer.clone();
        let draft = seat.ask(ControlRequest::DraftOrder(step), None).await?;
        let ControlReply::Order(order) = draft else { unreachable!("it asked for that") };
        let seat = self.inputs.bearers_seat(bearer, None)?;
        seat.ask(ControlRequest::GiveOrder(order), None).await?;
        Ok(render::json(StatusCode::OK, &order))
    }
}
