//! `POST /v1/cluster/upgrade`.

use http::StatusCode;
use http::request::Parts;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::Problem;
use torpor_state::StepKey;

use super::{ControlEdge, expiry, parse, render};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body, headers};

impl ControlEdge {
    pub(super) async fn upgrade(
        &self,
        mut seat: ControlSeat<'_>,
        head: &Parts,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let step = parse::object(&self.read_json(&mut seat, body).await?)?;
        let key = headers::key(&head.headers)?.map(|key| StepKey::new(&key, step));
        let steps = seat.steps();
        let order = match seat
            .ask(ControlRequest::DraftOrder(step, key, expiry::age(head)?), None)
            .await?
        {
            ControlReply::OrderGiven(order) => order,
            ControlReply::Order(order) => {
                steps.ask(ControlRequest::GiveOrder(order, key)).await.map(|_| order)?
            }
            _ => unreachable!("it asked for an order"),
        };
        Ok(render::json(StatusCode::OK, &order))
    }
}
