//! The two changes between which a restore fills one service. Only the operator sends them.

use serde::{Deserialize, Serialize};

use crate::api::{Change, ChangeBody};
use crate::secret::{Fingerprints, Sealed};
use crate::{Canary, Generation, Invalid, Release};

/// Erases the service's data, and makes a generation that runs nothing. The service's domains and its hold stay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeginRestore {
    /// The number of the tenant's [ownership](crate::tenant::Ownership). No later owner of its name gets the service.
    pub ownership: u64,
    /// The service may exist or have data, and its history goes too.
    pub replaces: bool,
    /// The service is put on hold.
    pub holds: bool,
    /// They are added to the service's own.
    pub former_secrets: Fingerprints,
}

/// Gives a service that has all its data a release, which inherits no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishRestore {
    /// The generation that began the restore.
    pub begun: Generation,
    pub release: Release,
    /// Its top-level code fails with these settings. So it gets no image, and no call until it is changed.
    pub is_unprepared: bool,
}

/// The body of `POST S/restore/{generation}/release`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseBody {
    pub stable: ChangeBody,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub canary: Option<ChangeBody>,
    #[serde(default)]
    pub unprepared: bool,
}

/// As release 0.6.0 logged each step of a restore: a release in place of the service's whole history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    pub release: Release,
    pub erases: bool,
    pub holds: bool,
    pub former_secrets: Fingerprints,
}

impl ReleaseBody {
    /// `seal` takes a secret's name and its value.
    pub fn sealing(
        self,
        begun: Generation,
        seal: impl Fn(&str, &str) -> Result<Sealed, Invalid>,
    ) -> Result<Change, Invalid> {
        let canary = self.canary.map(|it| Change::sealing(it, &seal)).transpose()?;
        let release = match (Change::sealing(self.stable, &seal)?, canary) {
            (Change::Deploy { revision: stable, percent: 100 }, None) => {
                Release { stable, canary: None }
            }
            (
                Change::Deploy { revision: stable, percent: 100 },
                Some(Change::Deploy { revision, percent: percent @ ..100 }),
            ) => Release { stable, canary: Some(Canary { percent, revision }) },
            _ => {
                let rule = "\"stable\" must be a deploy, and \"canary\" the deploy of a canary";
                return Err(Invalid(rule.into()));
            }
        };
        let is_unprepared = self.unprepared;
        Ok(Change::FinishRestore(FinishRestore { begun, release, is_unprepared }.into()))
    }
}
