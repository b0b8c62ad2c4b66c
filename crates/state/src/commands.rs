//! Every command, and what its sender and its leader must do for it.
//!
//! Those ask [`Command::describe`], and keep no lists of their own. So a new command gets an arm there, and
//! inherits the rest. A description only borrows: hashes and sizes are computed when somebody asks for them.

#![deny(clippy::wildcard_enum_match_arm)]

use serde::Serialize;
use torpor_model::api::Change;
use torpor_model::domain::Host;
use torpor_model::files::Role;
use torpor_model::key_value::KeyValueOp;
use torpor_model::{CallKey, Name, ServiceId};

use crate::certificates::{ACCOUNT_HASH, CertificateChange, Edit};
use crate::map::Hash;
use crate::schedules::ScheduleCommand;
use crate::{
    Begin, ChangeCommand, CodeCommand, Command, DomainCommand, Finish, MigrationCommand,
    RecoveryCommand, Retirement,
};

#[derive(Clone, Copy)]
pub struct Description<'a> {
    /// Whose shares and quotas it uses.
    pub tenant: Option<&'a Name>,
    pub home: Home<'a>,
    pub fence: Fence<'a>,
    pub barrier: Barrier<'a>,
    pub cost: Cost<'a>,
}

/// The shard that must get the command. Its sender follows that through splits.
#[derive(Clone, Copy)]
pub enum Home<'a> {
    Service(&'a ServiceId),
    Call(&'a ServiceId, &'a CallKey),
    Tenant(&'a Name),
    Host(&'a Host),
    Hash(Hash),
    /// The command is about a whole group, which its sender chooses.
    Group,
}

/// What the end of its sender's leases means for the command.
#[derive(Clone, Copy)]
pub enum Fence<'a> {
    /// No running call sends it. If it comes with a fence all the same, it counts as a `Write`.
    None,
    /// It is an effect of a running call. The leader drops it after its fence, and puts later reads behind it.
    Write,
    /// After its fence, the leader refuses it.
    Claim(&'a Begin),
    /// After its fence, the leader records `lease_lost` in its place.
    Outcome(&'a Finish),
}

/// The routes that the command may change, or that its answer could show. That answer waits until their changes
/// are in force on every node.
#[derive(Clone, Copy)]
pub enum Barrier<'a> {
    None,
    Service(&'a ServiceId),
    Tenant(&'a Name),
    Shard,
}

/// What the command takes of the things that tenants share.
#[derive(Clone, Copy)]
pub struct Cost<'a> {
    /// Its part whose size a tenant chooses. A large one takes turns on the links and in the log.
    pub bytes: Option<&'a dyn Payload>,
    pub growth: Growth,
    pub reporter: Reporter,
    pub work: Work,
}

pub trait Payload {
    fn size(&self) -> usize;
}

impl<T: Serialize> Payload for T {
    fn size(&self) -> usize {
        crate::size_of(self)
    }
}

/// Whether its tenant may store more after it. If so, the leader logs a [`Limit`](crate::Limit) with it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Growth {
    None,
    /// Its sender has held it to the tenant's account, or a full tenant must be able to make it.
    Admitted,
    /// The leader holds it to the quota. Calls make many, so one waits for word of the quota only near the limit.
    OfCall,
    /// The leader holds it to the quota, and waits for fresh word of that.
    OfRequest,
}

/// Who tells the tenant's account what the command has added or freed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reporter {
    Leader,
    Sender,
}

/// What applying it may take. Every replica applies entries on one thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    /// A few rows, or a batch that no tenant can ask for at will.
    Slight,
    /// So much that a tenant may have only some such entries in the log.
    Much,
    /// A service's whole history, so a tenant may have only one.
    History,
}

impl Cost<'_> {
    /// Of a small command that makes no tenant store more.
    const SLIGHT: Cost<'static> =
        Cost { bytes: None, growth: Growth::None, reporter: Reporter::Leader, work: Work::Slight };
}

impl Home<'_> {
    pub fn hash(self) -> Option<Hash> {
        match self {
            Home::Service(service) => Some(Hash::of_service(service)),
            Home::Call(service, key) => Some(Hash::of_call(service, key)),
            Home::Tenant(tenant) => Some(Hash::of_tenant(tenant)),
            Home::Host(host) => Some(Hash::of_host(host)),
            Home::Hash(hash) => Some(hash),
            Home::Group => None,
        }
    }
}

impl<'a> Description<'a> {
    /// The tenant that may store more after the command.
    pub fn growing_tenant(self) -> Option<&'a Name> {
        self.tenant.filter(|_| self.cost.growth != Growth::None)
    }

    /// Of a command that lies with its service.
    fn of_service(
        service: &'a ServiceId,
        fence: Fence<'a>,
        barrier: Barrier<'a>,
        cost: Cost<'a>,
    ) -> Self {
        let (tenant, home) = (Some(&service.tenant), Home::Service(service));
        Description { tenant, home, fence, barrier, cost }
    }

    /// Of a command by which the cluster keeps its own books: no call sends it, and no tenant pays for it.
    fn of_upkeep(home: Home<'a>, barrier: Barrier<'a>) -> Self {
        Description { tenant: None, home, fence: Fence::None, barrier, cost: Cost::SLIGHT }
    }
}

impl Command {
    pub fn describe(&self) -> Description<'_> {
        match self {
            Command::Begin(begin) => Description {
                tenant: Some(&begin.service.tenant),
                home: Home::Call(&begin.service, &begin.key),
                fence: Fence::Claim(begin),
                barrier: Barrier::None,
                cost: Cost {
                    bytes: begin.recorded.as_ref().map(|it| it as _),
                    growth: Growth::OfCall,
                    reporter: Reporter::Leader,
                    work: Work::Slight,
                },
            },
            Command::Finish(finish) => Description {
                tenant: Some(&finish.service.tenant),
                home: Home::Call(&finish.service, &finish.key),
                fence: Fence::Outcome(finish),
                barrier: Barrier::None,
                // It has had room since its `Begin`.
                cost: Cost { bytes: Some(&finish.recorded), ..Cost::SLIGHT },
            },
            Command::KeyValue(write) => {
                // The leader frees a job's room, and so must also be the one who tells of it.
                let is_job = matches!(write.access.call.op, KeyValueOp::Job(_));
                let cost = Cost {
                    bytes: Some(&write.access),
                    growth: Growth::OfCall,
                    reporter: if is_job { Reporter::Leader } else { Reporter::Sender },
                    work: if write.access.reads_several_values() {
                        Work::Much
                    } else {
                        Work::Slight
                    },
                };
                Description::of_service(&write.access.service, Fence::Write, Barrier::None, cost)
            }
            Command::Change(change) | Command::Change0_6(change) | Command::Change0_4(change) => {
                describe_change(change)
            }
            Command::UndoWrites(service, _) => {
                Description::of_upkeep(Home::Group, Barrier::Service(service))
            }
            Command::RestoreOutcome(it) => Description {
                tenant: Some(&it.service.tenant),
                home: Home::Call(&it.service, &it.saved.key),
                fence: Fence::None,
                barrier: Barrier::None,
                // Its key must not run again for want of room.
                cost: Cost { bytes: Some(&it.saved), growth: Growth::Admitted, ..Cost::SLIGHT },
            },
            Command::Prune(prune) => {
                let cost = Cost { work: Work::History, ..Cost::SLIGHT };
                let barrier = Barrier::Service(&prune.service);
                Description::of_service(&prune.service, Fence::None, barrier, cost)
            }
            Command::Tenant(command) => Description {
                tenant: Some(&command.tenant),
                home: Home::Tenant(&command.tenant),
                fence: Fence::None,
                barrier: Barrier::None,
                cost: Cost::SLIGHT,
            },
            Command::Standing(tenant, _) => {
                Description::of_upkeep(Home::Group, Barrier::Tenant(tenant))
            }
            Command::Erase(erasure) | Command::EraseWithoutTraces(erasure) => Description {
                tenant: Some(&erasure.tenant),
                home: Home::Group,
                fence: Fence::None,
                barrier: Barrier::None,
                // The account goes too.
                cost: Cost { reporter: Reporter::Sender, ..Cost::SLIGHT },
            },
            Command::Code(command) => describe_code(command),
            Command::Domain(command) => describe_domain(command),
            Command::Certificates(change, _) => describe_certificate(change),
            Command::Schedules(command) => describe_schedule(command),
            // Others than the leader visit one service at a time.
            Command::Jobs(crate::jobs::JobsCommand { visits, .. })
            | Command::Jobs0_6(_, visits) => {
                let home = visits.first().map(|it| Home::Service(&it.service));
                Description::of_upkeep(home.unwrap_or(Home::Group), Barrier::None)
            }
            Command::Recovery(command) => describe_recovery(command),
            Command::Migration(MigrationCommand::Check(tenant, _)) => {
                Description::of_upkeep(Home::Tenant(tenant), Barrier::None)
            }
            Command::Placement(_) | Command::Migration(_) | Command::RaiseChannelEpoch => {
                Description::of_upkeep(Home::Group, Barrier::None)
            }
            Command::Mark | Command::Sweep => Description::of_upkeep(Home::Group, Barrier::Shard),
            // Nobody sends these any more.
            Command::Sweep0_4
            | Command::PublishMap(_)
            | Command::RecordCode { .. }
            | Command::AnonymousChange(_)
            | Command::Finish0_4(..)
            | Command::PutTenant { .. }
            | Command::AddToken { .. }
            | Command::Change0_3(_)
            | Command::KeyValue0_4(..)
            | Command::KeyValue0_5(..)
            | Command::KeyValue0_6(_)
            | Command::Tenant0_4(_)
            | Command::Prune0_4(_) => Description::of_upkeep(Home::Group, Barrier::Shard),
        }
    }
}

fn describe_change(ChangeCommand { service, change, .. }: &ChangeCommand) -> Description<'_> {
    let (growth, reporter, work) = match change {
        Change::Deploy { .. } | Change::FinishRestore(_) => {
            (Growth::Admitted, Reporter::Sender, Work::Much)
        }
        Change::BeginRestore(_) | Change::Restore0_6(_) => {
            (Growth::Admitted, Reporter::Sender, Work::History)
        }
        Change::Delete | Change::Purge | Change::Hold { .. } => {
            (Growth::Admitted, Reporter::Leader, Work::Much)
        }
        Change::RollbackToPrevious { .. } => (Growth::OfRequest, Reporter::Leader, Work::History),
        Change::Rollout { .. }
        | Change::Rollback { .. }
        | Change::RollbackWithSecrets { .. }
        | Change::Secret { .. } => (Growth::OfRequest, Reporter::Leader, Work::Much),
    };
    let cost = Cost { bytes: Some(change), growth, reporter, work };
    Description::of_service(service, Fence::None, Barrier::Service(service), cost)
}

fn describe_code(command: &CodeCommand) -> Description<'_> {
    match command {
        // It is part of a change, and some changes need no admission.
        CodeCommand::Record { service, role: Role::Image(recipe), .. } => {
            let cost = Cost { bytes: Some(recipe), growth: Growth::OfRequest, ..Cost::SLIGHT };
            Description::of_service(service, Fence::None, Barrier::None, cost)
        }
        CodeCommand::Record { service, .. } | CodeCommand::Record0_4(service, ..) => {
            let (growth, reporter) = (Growth::Admitted, Reporter::Sender);
            let cost = Cost { growth, reporter, ..Cost::SLIGHT };
            Description::of_service(service, Fence::None, Barrier::None, cost)
        }
        CodeCommand::Collect { .. } | CodeCommand::Collect0_4 { .. } => {
            Description::of_upkeep(Home::Group, Barrier::None)
        }
    }
}

fn describe_domain(command: &DomainCommand) -> Description<'_> {
    let (tenant, home, barrier, cost) = match command {
        DomainCommand::Seed { tenant, .. } => {
            (tenant, Home::Tenant(tenant), Barrier::None, Cost::SLIGHT)
        }
        DomainCommand::Open(service) => {
            (&service.tenant, Home::Service(service), Barrier::Service(service), Cost::SLIGHT)
        }
        DomainCommand::Bind { host, binding, .. }
        | DomainCommand::BindIfFree { host, binding, .. } => {
            // It may count all receipts of its name.
            let cost = Cost { growth: Growth::OfRequest, work: Work::Much, ..Cost::SLIGHT };
            (&binding.service.tenant, Home::Host(host), Barrier::None, cost)
        }
        DomainCommand::Unbind { host, service, .. } => {
            (&service.tenant, Home::Host(host), Barrier::None, Cost::SLIGHT)
        }
        DomainCommand::Retire { retirement, .. } => {
            (&retirement.service.tenant, Home::Group, Barrier::None, Cost::SLIGHT)
        }
        DomainCommand::Close(Retirement { service, .. }) => {
            (&service.tenant, Home::Service(service), Barrier::None, Cost::SLIGHT)
        }
    };
    Description { tenant: Some(tenant), home, fence: Fence::None, barrier, cost }
}

fn describe_certificate(change: &CertificateChange) -> Description<'_> {
    let home = match change {
        CertificateChange::Edit { name, by, edit, .. } => {
            let cost = match edit {
                Edit::Put(_) => Cost { growth: Growth::OfRequest, ..Cost::SLIGHT },
                // It may count all receipts of its name.
                Edit::Renew => Cost { work: Work::Much, ..Cost::SLIGHT },
                Edit::Delete => Cost::SLIGHT,
            };
            let (tenant, home) = (by.as_ref(), Home::Host(&name.host));
            return Description { tenant, home, fence: Fence::None, barrier: Barrier::None, cost };
        }
        CertificateChange::Account(_) => Home::Hash(ACCOUNT_HASH),
        CertificateChange::Claim { shard, .. } => Home::Hash(*shard),
        CertificateChange::Order(claim, _) => Home::Host(&claim.host),
    };
    Description::of_upkeep(home, Barrier::None)
}

fn describe_schedule(command: &ScheduleCommand) -> Description<'_> {
    let service = match command {
        // Others than the leader record one firing at a time.
        ScheduleCommand::Record(ended) => ended.first().map(|it| &it.service),
        ScheduleCommand::Record7(ended) => ended.first().map(|it| &it.service),
        ScheduleCommand::GiveBack { service, .. } => Some(service),
        ScheduleCommand::Recover
        | ScheduleCommand::Claim { .. }
        | ScheduleCommand::Rewind0_4 { .. }
        | ScheduleCommand::ClaimExcept { .. }
        | ScheduleCommand::Expire { .. }
        | ScheduleCommand::Expire7 { .. }
        | ScheduleCommand::Resume5 { .. }
        | ScheduleCommand::ClaimDue5 { .. }
        | ScheduleCommand::GiveBackAll(_)
        | ScheduleCommand::Rewind5 { .. }
        | ScheduleCommand::Resume { .. }
        | ScheduleCommand::ClaimDue { .. }
        | ScheduleCommand::ReserveDue { .. }
        | ScheduleCommand::ClaimReserved { .. }
        | ScheduleCommand::Rewind { .. }
        | ScheduleCommand::Leap { .. } => None,
    };
    Description::of_upkeep(service.map_or(Home::Group, Home::Service), Barrier::None)
}

fn describe_recovery(command: &RecoveryCommand) -> Description<'_> {
    let (home, barrier) = match command {
        RecoveryCommand::CheckStanding(tenant, _) | RecoveryCommand::CheckDeletion(tenant, _) => {
            (Home::Tenant(tenant), Barrier::None)
        }
        RecoveryCommand::EnforceDeletion(tenant, _) => (Home::Group, Barrier::Tenant(tenant)),
        RecoveryCommand::CheckDomain(it) => (Home::Service(&it.1.service), Barrier::None),
        RecoveryCommand::DropDomain(it) => (Home::Host(&it.0), Barrier::None),
        RecoveryCommand::Resume { .. }
        | RecoveryCommand::Map(_)
        | RecoveryCommand::ForgetCode(_)
        | RecoveryCommand::Reopen { .. }
        | RecoveryCommand::NoteBackup { .. }
        | RecoveryCommand::ReopenAfter0_5 { .. }
        | RecoveryCommand::ReopenAfter { .. }
        | RecoveryCommand::StandingsRefreshed0_5(_)
        | RecoveryCommand::StandingsRefreshed(_) => (Home::Group, Barrier::None),
    };
    Description::of_upkeep(home, barrier)
}
