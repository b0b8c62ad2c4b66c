//! The three steps that restore one service.

use http::Method;
use serde::Serialize;
use torpor_model::api::Acknowledgment;
use torpor_model::restore::ReleaseBody;
use torpor_model::{Generation, ServiceId};
use torpor_server::backup::{BeginBody, Fill};

use super::{Ask, Client, HARMLESS, REQUEST_TIMEOUT, service_path};

impl Client {
    pub async fn begin_restore(
        &self,
        id: &ServiceId,
        body: &BeginBody,
    ) -> anyhow::Result<Acknowledgment> {
        self.restore(id, "", body).await
    }

    /// The node waits for every lease on a domain to end.
    pub async fn fill(&self, id: &ServiceId, begun: Generation, fill: &Fill) -> anyhow::Result<()> {
        let ask = Ask::new(Method::POST, format!("{}/restore/{begun}/data", service_path(id)));
        let ask = ask.with_body("application/octet-stream", fill.encode());
        self.send(Ask { wait: 2 * REQUEST_TIMEOUT, ..ask.changing(HARMLESS) }).await?;
        Ok(())
    }

    pub async fn finish_restore(
        &self,
        id: &ServiceId,
        begun: Generation,
        body: &ReleaseBody,
    ) -> anyhow::Result<Acknowledgment> {
        self.restore(id, &format!("/{begun}/release"), body).await
    }

    async fn restore(
        &self,
        id: &ServiceId,
        step: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<Acknowledgment> {
        let ask = Ask::new(Method::POST, format!("{}/restore{step}", service_path(id)));
        self.send_change(id, ask.with_body("application/json", serde_json::to_vec(body)?), None)
            .await
    }
}
