//! Holding a change or an upload to its tenant's quotas, before it goes to its service's shard.
//!
//! ```text
//! read the account ─► ask what it would add ─► reserve that ─► admitted
//!   │ no quotas: admitted    ▲                │ no room by the estimate
//!                            │                ▼
//!                          pause ◄── count every shard, and try again
//!                              room only if others that are under way fail
//! ```
//!
//! An upload goes through this twice. Before it is compiled it is only checked, and its shard is then
//! asked for room on the disks. An account that has missed a restore or a recovery is first told of that.
//! After either, nothing is admitted while it could land on a service of the name's last owner.

use std::time::Duration;

use bytes::Bytes;
use torpor_model::api::Change;
use torpor_model::tenant::{Holdings, Quota, Quotas};
use torpor_model::{Code, Name, Problem};
use torpor_state::map::{Hash, RecoveryEpoch};
use torpor_state::{
    Census, CensusBasis, ChangeCommand, Charge, Limit, Premise, Query, QuotaAccount, Reservation,
    ShardResponse, TenantAction, TenantQuery, Token, UploadQuery,
};

use super::gathering::{count, recount};
use super::{Admitted, Ending, Heard, Step};
use crate::config::{CONTROL_TIMEOUT, UPLOAD_TIMEOUT};
use crate::control::{ControlReply, ControlRequest};
use crate::io::Io;

/// Each later pause is twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(25);
/// A request is asked for during half of it. The rest is for a commit that is slow.
const RESERVED_FOR: Duration = CONTROL_TIMEOUT.saturating_mul(2);

pub(super) struct Admission {
    tenant: Name,
    /// None where the census itself is all that is wanted.
    subject: Option<Subject>,
    stage: Stage,
    charge: Charge,
    census: Census,
    basis: CensusBasis,
    /// Names its reservation.
    id: Token,
    shards: u64,
    limits_holdings: bool,
    quotas: Quotas,
    pauses: u32,
}

pub(in crate::control) enum Subject {
    Change(Box<(ControlRequest, ChangeCommand)>),
    Upload(Box<ControlRequest>, UploadQuery),
    /// An upload that is not compiled yet.
    Room(UploadQuery),
}

#[derive(PartialEq)]
enum Stage {
    Opening,
    /// The account is being told of the present recovery epoch.
    Entering,
    Counting,
    /// The upload's shard is being asked for room.
    Disks,
}

/// No quota ever stops a tenant from finishing a rollout, or from giving things up.
pub(in crate::control) fn needs_admission(command: &ChangeCommand) -> bool {
    use Change::{Delete, Purge, Rollout, Secret};
    !matches!(command.change, Rollout { .. } | Secret { .. } | Delete | Purge)
}

fn ask_growth(command: &ChangeCommand) -> Step {
    Step::Query(Hash::of_service(&command.service), Query::Growth(Box::new(command.clone())))
}

impl Admission {
    pub fn begin(tenant: Name, subject: Option<Subject>, io: &mut Io) -> (Self, Step) {
        let (charge, census, basis, limits_holdings, quotas, pauses) = Default::default();
        let (stage, id, shards) = (Stage::Opening, io.token(), io.config.map.shards.len() as u64);
        let mut admission = Admission {
            tenant,
            subject,
            stage,
            charge,
            census,
            basis,
            id,
            shards,
            limits_holdings,
            quotas,
            pauses,
        };
        let step = match &admission.subject {
            Some(_) if io.recovery_epoch != RecoveryEpoch::default() => {
                Step::of_tenant(&admission.tenant, TenantQuery::Lifecycle)
            }
            _ => admission.start(),
        };
        (admission, step)
    }

    /// Also after a pause.
    pub fn start(&mut self) -> Step {
        if self.subject.is_none() {
            return self.start_census();
        }
        (self.stage, self.charge) = (Stage::Opening, Charge::default());
        Step::of_tenant(&self.tenant, TenantQuery::QuotaAccount)
    }

    fn start_census(&mut self) -> Step {
        self.stage = Stage::Counting;
        Step::of_tenant(&self.tenant, TenantQuery::Settled)
    }

    /// Why its time ran out, unless a shard did not answer.
    pub fn delay(&self) -> Option<Problem> {
        let tenant = &self.tenant;
        let detail =
            format_args!("other changes of {tenant} that are under way may fill its quota");
        (self.pauses > 0).then(|| Code::Overloaded.because(detail))
    }

    pub fn hear(&mut self, heard: Heard, recovery_epoch: RecoveryEpoch) -> Step {
        match heard {
            _ if self.stage == Stage::Disks => {
                Step::End(Ok(Ending::Reply(ControlReply::Stored { created: false }.into())))
            }
            _ if self.stage == Stage::Entering => self.start(),
            Heard::ShardResponse(ShardResponse::Lifecycle(lifecycle)) => lifecycle
                .check_erased(recovery_epoch)
                .map_or_else(|it| Step::End(Err(it)), |()| self.start()),
            Heard::ShardResponse(ShardResponse::QuotaAccount(account))
                if account.has_missed(recovery_epoch) =>
            {
                self.stage = Stage::Entering;
                Step::Act(self.tenant.clone(), TenantAction::Enter(recovery_epoch), None)
            }
            Heard::ShardResponse(ShardResponse::QuotaAccount(account))
                if self.stage == Stage::Counting =>
            {
                self.census = Census { counted: Holdings::default(), charged: account.charged };
                self.basis = account.census_basis();
                match self.subject {
                    Some(_) => count(&self.tenant, Bytes::new()),
                    None => recount(&self.tenant),
                }
            }
            Heard::ShardResponse(ShardResponse::QuotaAccount(account)) => self.open(&account),
            Heard::ShardResponse(ShardResponse::Growth { growth, is_deploy }) => {
                self.charge = Charge { is_deploy, growth, census: None };
                if is_deploy || growth != Holdings::default() { self.pay() } else { self.end() }
            }
            Heard::ShardResponse(ShardResponse::Nothing) if self.stage == Stage::Counting => {
                self.pauses += 1;
                Step::Pause(FIRST_PAUSE * (1 << (self.pauses - 1).min(5)))
            }
            Heard::ShardResponse(ShardResponse::Nothing) => self.start_census(),
            Heard::Gathered(services) => {
                services.count_into(&self.tenant, &mut self.census.counted).unwrap_or_else(|| {
                    self.charge.census = Some(self.census);
                    self.pay()
                })
            }
            Heard::ShardResponse(ShardResponse::Stored { .. }) => self.end(),
            Heard::ShardResponse(other) => {
                unreachable!("{other:?} answers no step of an admission")
            }
        }
    }

    fn open(&mut self, account: &QuotaAccount) -> Step {
        (self.limits_holdings, self.quotas) = (account.limits_holdings(), account.quotas.clone());
        match &self.subject {
            Some(Subject::Change(change)) if account.quotas.keys().any(|it| it.is_ceiling()) => {
                let growth =
                    Query::GrowthWithin(Box::new(change.1.clone()), account.quotas.clone());
                Step::Query(Hash::of_service(&change.1.service), growth)
            }
            Some(Subject::Change(change)) if self.is_charged() => ask_growth(&change.1),
            Some(Subject::Upload(_, upload) | Subject::Room(upload))
                if account.quota(Quota::StorageBytes).is_some() =>
            {
                ask_about(upload.clone())
            }
            _ => self.end(),
        }
    }

    fn is_charged(&self) -> bool {
        self.limits_holdings || self.quotas.contains_key(&Quota::DeploysPerMinute)
    }

    fn reservation(&self) -> Option<Reservation> {
        let lasts = match self.subject.as_ref()? {
            Subject::Change(_) => RESERVED_FOR,
            Subject::Upload(..) => UPLOAD_TIMEOUT + RESERVED_FOR,
            Subject::Room(_) => return None,
        };
        let is_needed = self.limits_holdings && self.charge.growth != Holdings::default();
        is_needed.then_some(Reservation { id: self.id, lasts, shards: self.shards })
    }

    fn pay(&self) -> Step {
        let action = match (&self.subject, self.reservation()) {
            (_, Some(reservation)) => TenantAction::Reserve(self.charge, reservation),
            (Some(Subject::Room(_)), _) => TenantAction::Check(self.charge),
            _ => TenantAction::Charge(self.charge),
        };
        let action = match self.charge.census {
            Some(_) => TenantAction::Counted(self.basis, action.into()),
            None => action,
        };
        Step::Act(self.tenant.clone(), action, None)
    }

    fn end(&mut self) -> Step {
        let Holdings { services, storage_bytes } = self.charge.growth;
        let has_reserved = self.reservation().is_some();
        let admitted = |added: u64| Admitted {
            tenant: self.tenant.clone(),
            id: self.id,
            has_reserved,
            has_paid: self.charge.is_deploy && self.quotas.contains_key(&Quota::DeploysPerMinute),
            premise: match self.quotas.is_empty() {
                true => Premise::None,
                false => Premise::Admitted { quotas: self.quotas.clone(), may_add: added > 0 },
            },
        };
        Step::End(Ok(match self.subject.take() {
            None => Ending::Own,
            Some(Subject::Change(change)) => Ending::Change(change, admitted(services)),
            Some(Subject::Upload(request, _)) => Ending::Upload(request, admitted(storage_bytes)),
            Some(Subject::Room(upload)) => {
                self.stage = Stage::Disks;
                return ask_about(UploadQuery { limit: Some(Limit::Disks(u64::MAX)), ..upload });
            }
        }))
    }
}

fn ask_about(upload: UploadQuery) -> Step {
    Step::Query(Hash::of_service(&upload.service), Query::Upload(upload))
}
