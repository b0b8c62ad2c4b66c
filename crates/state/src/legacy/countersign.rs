//! How release 0.5.0 told the receipts of a name's present owner from its last one's, in store format 5.
//!
//! Such a receipt has no owner's number, and such an erasure left no trace. So its leader followed each with a
//! *countersign*: a command that does nothing, and whose own receipt is named after the fact. Each lasts for 24 hours.

use std::sync::LazyLock;

use serde::Serialize;
use torpor_model::{Digest, Name};

use crate::Token;
use crate::map::Hash;
use crate::once::Once;
use crate::rows::{self, DiskError, Rows};

/// Every countersign is a command of this tenant. No new one can have the name.
pub(crate) const SIGNER: &str = "torpor--countersigns";

static HASH: LazyLock<Hash> =
    LazyLock::new(|| Hash::of_tenant(&SIGNER.parse().expect("it is a name")));

/// Whether receipts with this hash are countersigns. They do not lie with what they are about, so each successor gets all.
pub(crate) fn are_at(hash: Hash) -> bool {
    hash == *HASH
}

pub(crate) struct Countersign(pub Token);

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

    /// An erasure has ended. One that release 0.4.0 led has no countersign.
    pub fn ended(tenant: &Name, deletion: u64) -> Countersign {
        Countersign::of(&("ended", tenant, deletion))
    }

    pub fn is_kept(&self, rows: &impl Rows) -> Result<bool, DiskError> {
        let once = Once { hash: *HASH, token: self.0, tenant: None, terms: None };
        Ok(rows.get(&once.key().0)?.is_some())
    }
}
