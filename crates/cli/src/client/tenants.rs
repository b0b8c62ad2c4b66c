//! The requests that change tenants and secrets, and that free storage.

use std::num::NonZeroU32;

use ::http::{Method, StatusCode};
use torpor_model::api::Acknowledgment;
use torpor_model::api::PruneBody;
use torpor_model::tenant::{QuotaChanges, TenantState, TokenBody, TokenId};
use torpor_model::{Generation, Name, ServiceId};

use super::{Ask, Client, HARMLESS, escape, parse, service_path, tenant_path};

const JSON: &str = "application/json";

impl Client {
    /// Returns whether the tenant is new.
    pub async fn put_tenant(&self, tenant: &Name, quotas: &QuotaChanges) -> anyhow::Result<bool> {
        let ask = Ask::new(Method::PUT, tenant_path(tenant));
        let ask = ask.with_body(JSON, serde_json::to_vec(quotas)?);
        Ok(self.send(ask.changing(HARMLESS)).await?.status() == StatusCode::CREATED)
    }

    pub async fn order_tenant(&self, tenant: &Name, state: TenantState) -> anyhow::Result<()> {
        let (method, verb) = match state {
            TenantState::Active => (Method::POST, "/resume"),
            TenantState::Suspended => (Method::POST, "/suspend"),
            TenantState::Deleting => (Method::DELETE, ""),
        };
        let next_step = format!("See `torpor tenant show {tenant}`, or run this again.");
        self.send(Ask::new(method, tenant_path(tenant) + verb).changing(next_step)).await?;
        Ok(())
    }

    pub async fn resume_new_owner(&self, tenant: &Name) -> anyhow::Result<()> {
        let ask = Ask::new(Method::POST, tenant_path(tenant) + "/resume-new-owner");
        self.send(ask.changing("Run this again.".to_string())).await?;
        Ok(())
    }

    /// The token is drawn here, so that every attempt asks for the same one.
    pub async fn add_token(
        &self,
        tenant: &Name,
        asked: TokenBody,
    ) -> anyhow::Result<serde_json::Value> {
        let ask = Ask::new(Method::POST, format!("{}/tokens", tenant_path(tenant)));
        let secret = rand::random::<[u8; TokenBody::SECRET_BYTES]>();
        let secret = Some(secret.iter().map(|byte| format!("{byte:02x}")).collect());
        let ask = ask.with_body(JSON, serde_json::to_vec(&TokenBody { secret, ..asked })?);
        let next_step = format!("Look for it with `torpor tenant tokens {tenant}`, and revoke it.");
        parse(&self.send(ask.changing(next_step)).await?)
    }

    pub async fn revoke_token(&self, tenant: &Name, id: TokenId) -> anyhow::Result<()> {
        let ask = Ask::new(Method::DELETE, format!("{}/tokens/{id}", tenant_path(tenant)));
        self.send(ask.changing(format!("See `torpor tenant tokens {tenant}`."))).await?;
        Ok(())
    }

    pub async fn prune(&self, id: &ServiceId, keep: NonZeroU32) -> anyhow::Result<()> {
        let ask = Ask::new(Method::POST, format!("{}/prune", service_path(id)));
        let ask = ask.with_body(JSON, serde_json::to_vec(&PruneBody { keep: Some(keep) })?);
        self.send(ask.changing("See `torpor history`.")).await?;
        Ok(())
    }

    pub async fn reinstate_token(&self, tenant: &Name, id: TokenId) -> anyhow::Result<()> {
        let ask = Ask::new(Method::POST, format!("{}/tokens/{id}/reinstate", tenant_path(tenant)));
        self.send(ask.changing(HARMLESS)).await?;
        Ok(())
    }

    /// Sets a secret, or with None deletes it.
    pub async fn change_secret(
        &self,
        id: &ServiceId,
        (name, value): (&str, Option<String>),
        if_generation: Option<Generation>,
    ) -> anyhow::Result<Acknowledgment> {
        let path = format!("{}/secrets/{}", service_path(id), escape(name));
        let ask = match value {
            Some(value) => {
                Ask::new(Method::PUT, path).with_body("text/plain; charset=utf-8", value)
            }
            None => Ask::new(Method::DELETE, path),
        };
        self.send_change(id, ask, if_generation).await
    }
}
