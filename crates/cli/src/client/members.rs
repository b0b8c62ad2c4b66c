//! Changes to the cluster's members. Each can be repeated without harm.

use http::Method;
use serde::Deserialize;
use torpor_model::Name;
use torpor_model::api::{Admission, JoinBody};
use torpor_model::upgrade::{Order, Step};
use torpor_server::SignedUpdate;

use super::{Ask, Client, HARMLESS, parse};

/// The answer to an order that a member is to leave.
#[derive(Deserialize)]
pub struct Ordered {
    /// An earlier map may lack the order, or the member.
    pub map_epoch: u64,
}

fn ask(method: Method, name: &Name, rest: &str) -> Ask {
    Ask::new(method, format!("/v1/cluster/members/{name}{rest}")).changing(HARMLESS)
}

impl Client {
    pub async fn put_member(&self, name: &Name, body: &JoinBody) -> anyhow::Result<Admission> {
        let body = serde_json::to_vec(body)?;
        parse(&self.send(ask(Method::PUT, name, "").with_body("application/json", body)).await?)
    }

    pub async fn put_credentials(&self, path: &str, update: &SignedUpdate) -> anyhow::Result<()> {
        let ask = Ask::new(Method::PUT, path.into());
        Ok(self
            .send(ask.with_body("application/json", serde_json::to_vec(update)?))
            .await
            .map(drop)?)
    }

    pub async fn upgrade(&self, step: Step) -> anyhow::Result<Order> {
        let ask = Ask::new(Method::POST, "/v1/cluster/upgrade".into());
        // Preparing changes nothing that a script must find out about.
        let ask = if matches!(step, Step::Prepare { .. }) { ask } else { ask.changing(HARMLESS) };
        parse(&self.send(ask.with_body("application/json", serde_json::to_vec(&step)?)).await?)
    }

    pub async fn drain_member(&self, name: &Name) -> anyhow::Result<Ordered> {
        parse(&self.send(ask(Method::POST, name, "/drain")).await?)
    }

    pub async fn remove_member(&self, name: &Name) -> anyhow::Result<Ordered> {
        parse(&self.send(ask(Method::DELETE, name, "")).await?)
    }
}
