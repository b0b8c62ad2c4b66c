//! Tenants and services by what they have cost lately: `GET /v1/top` and `GET /v1/tenants/{tenant}/top`.

use serde::{Deserialize, Serialize};

use crate::Name;

pub const RANKED_MAX: usize = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    #[default]
    Cpu,
    Calls,
    Failed,
    Refused,
}

impl Measure {
    pub const ALL: [Measure; 4] = [Measure::Cpu, Measure::Calls, Measure::Failed, Measure::Refused];

    pub fn as_str(self) -> &'static str {
        ["cpu", "calls", "failed", "refused"][self as usize]
    }
}

impl std::str::FromStr for Measure {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Measure, &'static str> {
        let found = Measure::ALL.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(text));
        found.ok_or("rank by cpu, calls, failed or refused")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Top {
    /// The highest first.
    pub items: Vec<Ranked>,
    pub silent: Vec<Name>,
    /// Some calls may be missing, because a member is silent or has lost counts.
    pub partial: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranked {
    pub tenant: Name,
    /// None where tenants are ranked.
    pub service: Option<Name>,
    pub cpu_us: u64,
    pub calls: u64,
    /// With a status of 500 or above.
    pub failed: u64,
    /// Turned down by Torpor with a lower status, as for a quota.
    pub refused: u64,
}
