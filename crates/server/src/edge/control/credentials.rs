//! `/v1/node/credentials`, by which `torpor cluster rotate` replaces them.

use http::StatusCode;
use torpor_model::Problem;

use super::{ControlEdge, parse, render};
use crate::driver::ControlSeat;
use crate::edge::{Answer, Body};
use crate::setup::rotation::Holder;

impl ControlEdge {
    pub(super) fn holder(&self) -> Answer {
        render::json(StatusCode::OK, &Holder { drill: self.is_drill, ..self.keyring.holder() })
    }

    pub(super) async fn update_credentials(
        &self,
        mut seat: ControlSeat<'_>,
        body: &mut Body,
    ) -> Result<Answer, Problem> {
        let signed = parse::object(&self.read_json(&mut seat, body).await?)?;
        let keyring = self.keyring.clone();
        self.files.run(move || keyring.update(&signed)).await?;
        self.keyring.tell(&self.inputs).await;
        Ok(self.holder())
    }
}
