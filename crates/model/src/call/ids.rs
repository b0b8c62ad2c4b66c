//! The ID by which people find a call: on its answer, in its log lines and in its record.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::text::{Invalid, quote, serde_as_text};

/// The value of `Torpor-Call-Id`. Its entry draws it at random, and no decision depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallUid(pub [u8; 8]);
serde_as_text!(CallUid);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallIds {
    pub own: CallUid,
    /// If a guest made the call.
    pub callers: Option<Callers>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Callers {
    pub parent: CallUid,
    /// The client's call or the firing that began the chain.
    pub root: CallUid,
}

impl CallIds {
    pub fn new(random: u64) -> CallIds {
        CallIds { own: CallUid(random.to_be_bytes()), callers: None }
    }

    pub fn of_callee(self, random: u64) -> CallIds {
        let callers = Some(Callers { parent: self.own, root: self.root() });
        CallIds { callers, ..CallIds::new(random) }
    }

    pub fn root(self) -> CallUid {
        self.callers.map_or(self.own, |callers| callers.root)
    }
}

impl FromStr for CallUid {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<CallUid, Invalid> {
        let invalid = |_| Invalid(format!("the call ID {} is not 16 hex digits", quote(text)));
        hex::FromHex::from_hex(text).map(CallUid).map_err(invalid)
    }
}

impl fmt::Display for CallUid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}
