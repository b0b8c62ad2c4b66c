//! The JSON bodies of the control API. `S` stands for `/v1/tenants/{tenant}/services/{service}`.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::activation::Secrets;
use crate::call::job::JobSettings;
use crate::restore::{BeginRestore, FinishRestore, Restoration};
use crate::secret::{self, Sealed, SealedSecrets};
use crate::{
    Capabilities, Code, Digest, Generation, Invalid, Limits, Name, OutcomeKind, Revision, Route,
    Schedule,
};

/// The body of `POST S/generations`: a revision, a `rollout`, a `rollback` or a `rollback_to`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeBody {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub component: Option<Digest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub routes: Option<Vec<Route>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limits: Option<Limits>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub variables: Option<BTreeMap<String, String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub capabilities: Option<Capabilities>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub schedules: Option<Vec<Schedule>>,
    /// Added to the secrets that the service has.
    #[serde(
        default,
        deserialize_with = "secret::quietly",
        skip_serializing_if = "Option::is_none"
    )]
    pub secrets: Option<Secrets>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sticky_header: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credential_headers: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub streaming: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub jobs: Option<JobSettings>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub websockets: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub canary: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollout: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback_to: Option<Generation>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rollback: bool,
    /// A rollback then brings back the old secrets too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_secrets: bool,
}

/// A valid request for a new generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a change is kept only while it is in flight")]
pub enum Change {
    /// Gives `percent` of the calls to a new revision: 100 replaces whatever was there.
    Deploy {
        revision: Revision,
        percent: u8,
    },
    /// Gives `percent` of the calls to the canary: 100 promotes it and 0 drops it.
    Rollout {
        percent: u8,
    },
    /// Repeats the code and the settings of a generation, with the present secrets.
    Rollback {
        to: Generation,
    },
    /// Keeps the service's data, for a rollback.
    Delete,
    /// Sets a secret in every revision of the current generation, or with None deletes it.
    Secret {
        name: String,
        value: Option<Sealed>,
    },
    RollbackWithSecrets {
        to: Generation,
    },
    /// Drops the canary, or without one gives every call to the previous stable revision.
    RollbackToPrevious {
        with_secrets: bool,
    },
    /// Deletes the service, unless it is deleted already, and erases its data.
    Purge,
    /// Only the operator sends it. It keeps the release.
    Hold {
        is_on: bool,
    },
    /// Only in logs of release 0.6.0.
    Restore0_6(Box<Restoration>),
    BeginRestore(Box<BeginRestore>),
    FinishRestore(Box<FinishRestore>),
}

impl TryFrom<ChangeBody> for Change {
    type Error = Invalid;

    fn try_from(body: ChangeBody) -> Result<Change, Invalid> {
        Change::sealing(body, |_, _| Err(Invalid("this request cannot carry secrets".into())))
    }
}

impl Change {
    pub fn is_deploy(&self) -> bool {
        matches!(self, Change::Deploy { .. })
    }

    pub fn is_of_restore(&self) -> bool {
        matches!(self, Change::BeginRestore(_) | Change::FinishRestore(_))
    }

    /// The same for a request, whichever release has sealed its secrets.
    pub fn identity(&self) -> Change {
        let mut change = self.clone();
        match &mut change {
            Change::Deploy { revision, .. } => {
                revision.secrets.0.values_mut().for_each(Sealed::drop_forms)
            }
            Change::Secret { value: Some(value), .. } => value.drop_forms(),
            _ => {}
        }
        change
    }

    /// Whether it returns to earlier code, which then gets the secrets that the service has now.
    pub fn goes_back_with_present_secrets(&self) -> bool {
        matches!(self, Change::Rollback { .. } | Change::RollbackToPrevious { with_secrets: false })
    }

    /// `seal` takes a secret's name and its value.
    pub fn sealing(
        body: ChangeBody,
        seal: impl Fn(&str, &str) -> Result<Sealed, Invalid>,
    ) -> Result<Change, Invalid> {
        let invalid = |rule: &str| Err(Invalid(rule.into()));
        let configures = body.limits.is_some()
            || body.variables.is_some()
            || body.capabilities.is_some()
            || body.schedules.is_some()
            || body.secrets.is_some()
            || body.sticky_header.is_some()
            || body.credential_headers.is_some()
            || body.streaming.is_some()
            || body.jobs.is_some()
            || body.websockets.is_some()
            || body.canary.is_some();
        let one_kind = "give exactly one of \"component\", \"routes\", \"rollout\", \"rollback\" \
                        and \"rollback_to\"";
        let rollback = match (body.rollback, body.rollback_to, body.with_secrets) {
            (false, None, false) => None,
            (false, None, true) => return invalid("\"with_secrets\" needs a rollback"),
            (false, Some(to), false) => Some(Change::Rollback { to }),
            (false, Some(to), true) => Some(Change::RollbackWithSecrets { to }),
            (true, None, with_secrets) => Some(Change::RollbackToPrevious { with_secrets }),
            (true, Some(_), _) => return invalid(one_kind),
        };
        let routes = match (body.component, body.routes, body.rollout, rollback) {
            (Some(component), None, None, None) => Revision::of(component).routes,
            (None, Some(routes), None, None) => routes,
            (None, None, ..) if configures => {
                return invalid("settings and \"canary\" need a \"component\" or \"routes\"");
            }
            (None, None, Some(percent @ 0..=100), None) => return Ok(Change::Rollout { percent }),
            (None, None, Some(_), None) => return invalid("\"rollout\" must be from 0 to 100"),
            (None, None, None, Some(rollback)) => return Ok(rollback),
            _ => return invalid(one_kind),
        };
        let percent @ 1..=100 = body.canary.unwrap_or(100) else {
            return invalid("\"canary\" must be from 1 to 100");
        };
        let seal = |(name, value): (String, String)| seal(&name, &value).map(|it| (name, it));
        let secrets = body.secrets.unwrap_or_default().0.into_iter().map(seal);
        let revision = Revision {
            routes,
            limits: body.limits.unwrap_or_default(),
            variables: body.variables.unwrap_or_default(),
            capabilities: body.capabilities.unwrap_or_default(),
            schedules: body.schedules.unwrap_or_default(),
            secrets: SealedSecrets(secrets.collect::<Result<_, _>>()?),
            sticky_header: body.sticky_header.map(|name| name.to_ascii_lowercase()),
            streaming: body.streaming.unwrap_or(false),
            images: BTreeMap::new(),
            jobs: body.jobs,
            websockets: body.websockets.unwrap_or(false),
            credential_headers: body
                .credential_headers
                .map(|names| names.iter().map(|name| name.to_ascii_lowercase()).collect()),
        };
        revision.validate()?;
        Ok(Change::Deploy { revision, percent })
    }
}

/// The answer to `POST S/generations` and `DELETE S`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgment {
    pub generation: Generation,
    /// After a rollback: the secrets that the old code had, and now lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_secrets: Vec<String>,
}

/// One page of a list. Requests take `?limit=` and `?after=`, whose value is the last `next`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<String>,
}

/// An item of `GET /v1/tenants/{tenant}/services`, which is ordered by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceSummary {
    pub name: Name,
    pub generation: Generation,
    pub created_unix_ms: u64,
    /// The operator has put it on hold.
    #[serde(default)]
    pub held: bool,
}

/// The answer to `GET S/calls/{key}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedOutcome {
    pub outcome: OutcomeKind,
    pub generation: Option<Generation>,
    pub status: u16,
    /// For a failure or a refusal.
    pub code: Option<Code>,
    pub detail: Option<String>,
    /// For a success. Values that are not UTF-8 are converted lossily.
    pub headers: Vec<(String, String)>,
    pub body_base64: Option<String>,
}

/// The answer to `GET /v1/node`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: Name,
    /// Whether this node serves and votes in all its groups.
    pub ready: bool,
    /// Why it serves much worse than the other replicas, if it does or lately did.
    pub sick: Option<Sickness>,
    /// What its disk, its processor and its links would add to a request that it leads.
    #[serde(default)]
    pub delay_ms: u64,
    /// That, and what stalls have lately added to its calls. Balancers choose by it.
    #[serde(default)]
    pub call_delay_ms: u64,
    /// The same, as a quorum of the other replicas keeps to it, if there is one.
    #[serde(default)]
    pub peers_call_delay_ms: Option<u64>,
    pub cells: CellCounts,
    pub queued_calls: u64,
    /// Components that this node should have, and is fetching from its peers.
    pub wanted_components: u64,
    /// The fingerprint of its engine. Nodes with the same one can run each other's native code.
    pub engine: String,
    pub stopping: bool,
    /// A recovery went on without it, so it serves nothing.
    pub shut_out: bool,
    pub program: crate::upgrade::ProgramStatus,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellCounts {
    pub total: u64,
    pub busy: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// A group gets a new number whenever it moves or splits.
    pub group: u32,
    pub leads: bool,
    pub votes: bool,
    pub holds_route_lease: bool,
    /// The replicas that it must hear from before it votes, as nothing else proves its disk current.
    pub waits_for: Vec<Name>,
    pub term: u64,
    pub applied: u64,
}

/// The answer to `GET /v1/cluster`: the cluster as the node that was asked sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub map_epoch: u64,
    pub members: Vec<MemberStatus>,
    pub groups: Vec<GroupStatus>,
    /// Groups that are being moved or split.
    pub moves: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: Name,
    pub zone: String,
    pub peer: String,
    pub alive: bool,
    pub ready: bool,
    pub membership: Membership,
    /// The groups that it replicates, or is about to.
    pub groups: u32,
    /// It is being drained or removed, and has yet to say that the calls which it had have ended.
    pub finishing: bool,
    /// Differs after each start of its process. None if it has not been heard.
    pub boot: Option<String>,
    /// Why it is given no replica just now, if that is for its disk.
    pub disk: Option<DiskTrouble>,
    /// None if it is not heard.
    pub program: Option<crate::upgrade::ProgramStatus>,
    pub sick: Option<Sickness>,
    /// The members that it reaches only through a third.
    #[serde(default)]
    pub unreached: Vec<Name>,
}

/// What makes a node serve much worse than the other replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sickness {
    Disk,
    Cpu,
    Network,
}

impl Sickness {
    pub const ALL: [Sickness; 3] = [Sickness::Disk, Sickness::Cpu, Sickness::Network];

    pub fn symptom(self) -> &'static str {
        match self {
            Sickness::Disk => "its disk syncs slowly",
            Sickness::Cpu => "it waits for its processor",
            Sickness::Network => "its packets are lost or late",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskTrouble {
    Short,
    Hangs,
}

/// A component of which no whole copy can be had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostCode {
    pub component: Digest,
    /// One that names it, as `tenant/service`.
    pub service: String,
}

impl MemberStatus {
    pub fn is_drained(&self) -> bool {
        self.membership >= Membership::Draining && self.groups == 0 && !self.finishing
    }
}

/// What the root has decided about a member. Only an active one is given replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// Admitted, and not heard from yet.
    Joining,
    Active,
    /// Silent for so long that it is being replaced. It is active again once it answers.
    Dead,
    /// Gives up its replicas, and goes on taking calls as an entry.
    Draining,
    /// Gives up its replicas, and is then removed.
    Leaving,
}

/// The body of `PUT /v1/cluster/members/{name}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinBody {
    /// The ID of the cluster that the member's certificate will be for.
    pub cluster: Name,
    pub zone: String,
    pub peer: String,
}

/// The answer to that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    pub map_epoch: u64,
    /// In hex, as the root stores it. The member starts from it.
    pub map: String,
}

/// Each can be repeated without harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberChange {
    Join { name: Name, zone: String, peer: String },
    Drain { name: Name },
    Remove { name: Name },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: u32,
    /// Every other group is a shard.
    pub root: bool,
    pub leader: Option<Name>,
    pub replicas: Vec<Name>,
    /// The silent replicas without which the others cannot prove their disks current.
    pub waits_for: Vec<Name>,
    /// While it may name such code, it is taken off no node that may have the last of that.
    pub lost_code: Option<LostCode>,
}

/// The body of `POST /v1/cluster/trust-disks`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrustDisksBody {
    /// The members that the order is for, each with its [`MemberStatus::boot`]. None for all that run.
    pub boots: Option<std::collections::BTreeMap<Name, String>>,
}

/// The answer to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisksTrusted {
    /// For each member that stopped waiting, the groups in which it did.
    pub trusted: std::collections::BTreeMap<Name, Vec<u32>>,
    /// The members that did not answer.
    pub silent: Vec<Name>,
}

/// The current generation, and one to roll back to.
pub const PRUNE_KEEP_DEFAULT: NonZeroU32 = NonZeroU32::new(2).unwrap();
/// When a change was sent, in seconds since 1970. An error has it too, by the clock of its node.
pub const SENT_HEADER: &str = "torpor-sent";
/// In the answer to a change, once for each warning of the top-level code that was run for it.
pub const WARNING_HEADER: &str = "torpor-warning";

/// The body of `POST S/prune`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PruneBody {
    /// How many of the newest generations stay.
    pub keep: Option<NonZeroU32>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(json: &str) -> Result<Change, Invalid> {
        let json = json.replace("DIGEST", &Digest::of(b"x").to_string());
        serde_json::from_str::<ChangeBody>(&json).unwrap().try_into()
    }

    #[test]
    fn a_body_names_exactly_one_change() {
        let revision = Revision::of(Digest::of(b"x"));
        assert_eq!(
            change(r#"{"component":"DIGEST"}"#),
            Ok(Change::Deploy { revision, percent: 100 })
        );
        assert_eq!(change(r#"{"rollout":0}"#), Ok(Change::Rollout { percent: 0 }));
        for bad in [
            "{}",
            r#"{"component":"DIGEST","rollback_to":1}"#,
            r#"{"component":"DIGEST","canary":0}"#,
            r#"{"rollback_to":1,"limits":{}}"#,
            r#"{"rollout":101}"#,
            r#"{"rollback":false}"#,
            r#"{"rollback":true,"rollback_to":1}"#,
            r#"{"rollout":0,"with_secrets":true}"#,
        ] {
            assert!(change(bad).is_err(), "{bad}");
        }
    }
}
