//! Requests for a backup or a recovery. Each can be repeated, at any node.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use http::Method;

use tokio::task::JoinSet;
use torpor_model::Name;
use torpor_model::api::{ClusterStatus, DisksTrusted, TrustDisksBody};
use torpor_model::recovery::{RecoverBody, RecoveryPlan};

use super::{Address, Ask, Client, parse, probe};

/// Longer than a node takes to try each replica.
const WAIT: Duration = Duration::from_secs(120);
/// Longer than a node lets a recovery take.
const RECOVERY_WAIT: Duration = Duration::from_secs(3600);

impl Client {
    pub async fn recover(&self, body: &RecoverBody) -> anyhow::Result<RecoveryPlan> {
        let doubt = "It may be half done. `torpor cluster recover` shows what is left to do.";
        let doubt = body.confirm.as_ref().map(|_| doubt.into());
        let wait = if doubt.is_some() { RECOVERY_WAIT } else { super::REQUEST_TIMEOUT };
        let ask = Ask { wait, doubt, ..Ask::new(Method::POST, "/v1/cluster/recover".into()) };
        parse(&self.send(ask.with_body("application/json", serde_json::to_vec(body)?)).await?)
    }

    /// Each member that has been heard, and the start of its process that it was last heard in.
    pub async fn boots(&self) -> anyhow::Result<BTreeMap<Name, String>> {
        let status: ClusterStatus = self.get("/v1/cluster".into()).await?;
        Ok(status.members.into_iter().filter_map(|it| Some((it.name, it.boot?))).collect())
    }

    pub async fn trust_disks(&self, boots: BTreeMap<Name, String>) -> anyhow::Result<DisksTrusted> {
        let body = serde_json::to_vec(&TrustDisksBody { boots: Some(boots) })?;
        let doubt = "Some groups may have stopped waiting. `torpor cluster status` shows the rest.";
        let ask = Ask::new(Method::POST, "/v1/cluster/trust-disks".into());
        let ask = ask.with_body("application/json", body);
        parse(&self.send(Ask { doubt: Some(doubt.into()), ..ask }).await?)
    }

    /// The names of the nodes that answer at `addresses`. They are not shown the token.
    pub async fn running(&self, addresses: Vec<Address>) -> Vec<Name> {
        #[derive(serde::Deserialize)]
        struct Health {
            name: Name,
        }
        let ask = |address: Address| {
            let address = address.trusting(self.servers[0].issuer());
            async move { parse::<Health>(&probe(&address, "/healthz").await.ok()?).ok() }
        };
        let answers = addresses.into_iter().map(ask).collect::<JoinSet<_>>().join_all().await;
        answers.into_iter().flatten().map(|health| health.name).collect()
    }

    pub async fn post_bytes(&self, path: &str, body: Vec<u8>) -> anyhow::Result<Bytes> {
        let ask = Ask { wait: WAIT, ..Ask::new(Method::POST, path.into()) };
        Ok(self.send(ask.with_body("application/octet-stream", body)).await?.into_body())
    }
}
