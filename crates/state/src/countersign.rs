//! Telling the receipts of a name's present owner from its last one's, in store format 5.
//!
//! Such a receipt cannot have its owner's number, as version 0.4 must write the same. So the leader follows it with a
//! *countersign*: a command that does nothing in any version, and whose own receipt is named after that one and that number.
//!
//! An erasure in that format may leave no trace either, so the leader follows it with countersigns that stand for its traces.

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
    has_receipt(rows, tenant, token_for(receipt, deletion))
}

fn doing_nothing(tenant: Name, token: Token) -> Command {
    Command::Tenant(TenantCommand { tenant, token, action: TenantAction::Release(token) })
}

fn has_receipt(rows: &impl Rows, tenant: &Name, token: Token) -> Result<bool, DiskError> {
    let once = Once { hash: Hash::of_tenant(tenant), token, tenant: None, terms: None };
    Ok(rows.get(&once.key().0)?.is_some())
}

/// The countersign of something that an erasure in format 5 has done. It names no real tenant, as that one takes no command then.
pub(crate) struct OfErasure(Digest);

impl OfErasure {
    /// It has dropped the receipt of a change, which had this key.
    pub fn dropped(receipt: &[u8]) -> OfErasure {
        OfErasure(Digest::of(receipt))
    }

    /// It has ended. One that version 0.4 led has no countersign.
    pub fn ended(tenant: &Name, deletion: u64) -> OfErasure {
        OfErasure(Digest::of(&rows::encode(&(tenant, deletion))))
    }

    fn names(&self) -> (Name, Token) {
        let tenant = format!("erased-{:016x}", self.0.prefix()).parse().expect("it is a name");
        (tenant, Token::of_clients(self.0.prefix()))
    }

    pub fn command(&self) -> Command {
        let (tenant, token) = self.names();
        doing_nothing(tenant, token)
    }

    pub fn is_kept(&self, rows: &impl Rows) -> Result<bool, DiskError> {
        let (tenant, token) = self.names();
        has_receipt(rows, &tenant, token)
    }
}

impl Command {
    /// What must follow it in format 5, unless it is rejected.
    pub(crate) fn countersign(&self, rows: &impl Rows) -> Result<Option<Command>, DiskError> {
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
        Ok((deletion > 0).then(|| doing_nothing(tenant.clone(), token_for(receipt, deletion))))
    }
}
