//! The requests that change a service's custom domains.

use ::http::Method;
use torpor_model::ServiceId;
use torpor_model::domain::Host;

use super::{Ask, Client, HARMLESS, REQUEST_TIMEOUT, service_path};

impl Client {
    /// The node may ask DNS, and then waits for every lease on the name to end.
    pub async fn change_domain(
        &self,
        method: Method,
        id: &ServiceId,
        host: &Host,
    ) -> anyhow::Result<()> {
        let ask = Ask::new(method, format!("{}/domains/{host}", service_path(id)));
        self.send(Ask { wait: 2 * REQUEST_TIMEOUT, ..ask.changing(HARMLESS) }).await?;
        Ok(())
    }
}
