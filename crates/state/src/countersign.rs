//! Telling the receipts of a name's present owner from its last one's, in store format 5.
//!
//! Such a receipt cannot have its owner's number, as version 0.4 must write the same. So the leader follows it with a
//! *countersign*: a command that does nothing in any version, and whose own receipt is named after that one and that number.

use torpor_model::{Digest, Name};

use crate::certificates::CertificateChange;
use crate::map::Hash;
use crate::once::Once;
use crate::rows::{self, DiskError, Rows};
use crate::{Command, DomainCommand, Standing, TenantAction, TenantCommand, Token, domains};

fn token_for(receipt: Token, deletion: u64) -> Token {
    Token::of_clients(Digest::of(&rows::encode(&(receipt, deletion))).prefix())
}

pub(crate) fn is_kept(
    rows: &impl Rows,
    tenant: &Name,
    receipt: Token,
    deletion: u64,
) -> Result<bool, DiskError> {
    let (hash, token) = (Hash::of_tenant(tenant), token_for(receipt, deletion));
    Ok(rows.get(&Once { hash, token, tenant: None, terms: None }.key().0)?.is_some())
}

impl Command {
    /// What must follow it in format 5, unless it is rejected.
    pub(crate) fn countersign(&self, rows: &impl Rows) -> Result<Option<Box<Command>>, DiskError> {
        let owner;
        let (tenant, receipt) = match self {
            Command::KeyValue(it) => (&it.access.service.tenant, it.token),
            Command::Prune(it) => (&it.service.tenant, it.token),
            Command::Tenant(it) if !matches!(it.action, TenantAction::Release(_)) => {
                (&it.tenant, it.token)
            }
            Command::Domain(it) => match &**it {
                DomainCommand::Bind { binding, token, .. } => (&binding.service.tenant, *token),
                DomainCommand::Unbind { service, token, .. } => (&service.tenant, *token),
                _ => return Ok(None),
            },
            Command::Certificates(change, token) => {
                let CertificateChange::Edit { name, .. } = &**change else { return Ok(None) };
                owner = domains::owner(rows, &name.host)?;
                let Some(owner) = &owner else { return Ok(None) };
                (&owner.tenant, *token)
            }
            _ => return Ok(None),
        };
        let deletion =
            if receipt.is_from_a_key() { Standing::load(rows, tenant)?.deletion } else { 0 };
        Ok((deletion > 0).then(|| {
            let (tenant, token) = (tenant.clone(), token_for(receipt, deletion));
            Command::Tenant(TenantCommand { tenant, token, action: TenantAction::Release(token) })
                .into()
        }))
    }
}
