//! What a node knows of the operator's token, and which of two such records is the newer.
//!
//! A node's files may be old: restored from a snapshot, or made again from a join token. So linked
//! nodes tell each other their records, and each keeps the newer. Every member takes part in a
//! rotation, so any peer that was not put back has the newest.

use serde::{Deserialize, Serialize};
use torpor_model::Digest;

use super::rotation::{Replacement, SignedUpdate, Update};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OperatorToken {
    pub digest: Digest,
    pub origin: Origin,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Origin {
    /// A join token may be of any age, so its record opens nothing. Any member's replaces it.
    JoinToken,
    #[default]
    Founding,
    /// `update` shows peers that the authority wanted this, and not just the node that tells them.
    Rotation { serial: u64, update: SignedUpdate },
}

impl OperatorToken {
    /// The record that `update` makes, if it is about the token. Its signatures are not checked.
    pub(super) fn rotated_by(update: &SignedUpdate) -> Option<OperatorToken> {
        let Update { holder, replacement } = serde_json::from_str(&update.update).ok()?;
        let Replacement::OperatorToken(digest) = replacement else { return None };
        let serial = holder.token_serial.checked_add(1)?;
        Some(OperatorToken { digest, origin: Origin::Rotation { serial, update: update.clone() } })
    }

    /// Higher for a newer token. None for that of a join token.
    pub fn serial(&self) -> Option<u64> {
        match self.origin {
            Origin::JoinToken => None,
            Origin::Founding => Some(0),
            Origin::Rotation { serial, .. } => Some(serial),
        }
    }
}
