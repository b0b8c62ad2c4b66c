//! Telling the receipts of a name's present owner from its last one's, in store format 5.
//!
//! Such a receipt cannot have its owner's number, as version 0.4 must write the same. So the leader follows it with a
//! *countersign*: a command that does nothing in any version, and whose own receipt is named after that one and that number.
//!
//! An erasure in that format may leave no trace either, so the leader follows it with countersigns that stand for its traces.

use std::sync::LazyLock;

use serde::Serialize;
use torpor_model::{Digest, Name};

use crate::certificates::CertificateChange;
use crate::map::Hash;
use crate::once::Once;
use crate::rows::{self, DiskError, Rows};
use crate::{Command, DomainCommand, Standing, TenantAction, TenantCommand, Token, domains};

/// Every countersign is a command of this tenant. No new one can have the name.
const SIGNER: &str = "torpor--countersigns";

static HASH: LazyLock<Hash> = LazyLock::new(|| Hash::of_tenant(&signer()));

fn signer() -> Name {
    SIGNER.parse().expect("it is a name")
}

/// Whether receipts with this hash are countersigns. They do not lie with what they are about, so each successor gets all.
pub(crate) fn are_at(hash: Hash) -> bool {
    hash == *HASH
}

pub(crate) struct Countersign(Token);

impl Countersign {
    fn of(fact: &impl Serialize) -> Countersign {
        Countersign(Token::of_clients(Digest::of(&rows::encode(fact)).prefix()))
    }

    /// A receipt was made for the owner after this deletion.
    pub fn owned(tenant: &Name, deletion: u64, receipt: Token) -> Countersign {
        Countersign::of(&("owned", tenant, deletion, receipt))
    }

    /// An erasure has dropped the receipt of a change, which had this key.
    pub fn dropped(receipt: &[u8]) -> Countersign {
        Countersign::of(&("dropped", receipt))
    }

    /// An erasure has ended. One that version 0.4 led has no countersign.
    pub fn ended(tenant: &Name, deletion: u64) -> Countersign {
        Countersign::of(&("ended", tenant, deletion))
    }

    pub fn command(&self) -> Command {
        let action = TenantAction::Release(self.0);
        Command::Tenant(TenantCommand { tenant: signer(), token: self.0, action })
    }

    pub fn is_kept(&self, rows: &impl Rows) -> Result<bool, DiskError> {
        let once = Once { hash: *HASH, token: self.0, tenant: None, terms: None };
        Ok(rows.get(&once.key().0)?.is_some())
    }
}

impl Command {
    /// Its token, if it is a countersign.
    pub fn as_countersign(&self) -> Option<Token> {
        let Command::Tenant(it) = self else { return None };
        (it.tenant.as_str() == SIGNER && it.action == TenantAction::Release(it.token))
            .then_some(it.token)
    }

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
        Ok((deletion > 0).then(|| Countersign::owned(tenant, deletion, receipt).command()))
    }
}
