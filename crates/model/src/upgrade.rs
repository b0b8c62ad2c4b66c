//! Which program the members run, and the operator's orders to change that.
//!
//! Releases that share no protocol read each other's [`Program`] and [`Order`] as JSON. So these two may
//! only gain fields that have defaults.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Invalid;
use crate::text::{quote, serde_as_text};

/// Major, minor and patch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Version(pub [u16; 3]);

serde_as_text!(Version);

impl FromStr for Version {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Version, Invalid> {
        let numbers: Option<Vec<u16>> = text.split('.').map(|it| it.parse().ok()).collect();
        let version = numbers.and_then(|it| it.try_into().ok()).map(Version);
        version.ok_or_else(|| Invalid(format!("{} is no version such as 0.4.0", quote(text))))
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Version([major, minor, patch]) = self;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// What tells one `torpor` from another, on any kind of machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub release: Version,
    /// Only nodes with the same one talk to each other.
    pub protocol: u8,
    /// The only one that it writes. It raises an earlier store as it opens that.
    pub store_format: u32,
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (protocol {})", self.release, self.protocol)
    }
}

/// The two places in which a node looks for a program. Only the node knows their paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Slot {
    /// What its supervisor starts.
    Installed,
    Next,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Switch {
    pub from: Program,
    pub to: Program,
}

/// All that the root has decided about programs, so a node needs only the one with the highest number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub number: u64,
    /// Each member is to check the program there, and to compile its code for it.
    pub prepare: Option<Slot>,
    pub switch: Option<Switch>,
    /// That of the program which gave the order. Releases up to 0.5.0 convert their stores by it.
    pub store_format: u32,
}

impl Order {
    /// The program that is to run in place of `program`. One with an earlier protocol has missed an earlier switch.
    pub fn replacement(&self, program: Program) -> Option<Program> {
        let replaces = |it: &Switch| it.from == program || program.protocol < it.to.protocol;
        self.switch.filter(replaces).map(|it| it.to)
    }
}

/// The body of `POST /v1/cluster/upgrade`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "step", rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    Prepare { program: Slot },
    Switch {},
    Confirm {},
}

/// What became of an order at one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Passed(Program),
    Failed(String),
}

/// What a member runs, and how far it has followed the orders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramStatus {
    pub running: Program,
    pub order: Order,
    /// Of that order. None while the member works on it.
    pub check: Option<Check>,
    /// It is about to switch, and has no call left.
    pub quiet: bool,
}

impl ProgramStatus {
    pub fn is_switching(&self) -> bool {
        self.order.replacement(self.running).is_some() && self.check.is_none()
    }
}
