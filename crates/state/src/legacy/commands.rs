//! The commands that only old logs hold.

use serde::{Deserialize, Serialize};
use torpor_model::api::Change;
use torpor_model::files::Role;
use torpor_model::{Generation, ServiceId};

use super::Rules;
use crate::rows::{DiskError, RowsMut};
use crate::tenants::{roster, token_key};
use crate::{
    ChangeCommand, CodeCommand, Command, Finish, GroupClock, KeyValueCommand, PruneCommand,
    Receipt, ShardResponse, TenantAction, TenantCommand, Token, code, key_value, put_new, sweep,
};

/// A change as release 0.1.0 logged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnonymousChange(ServiceId, Change, Receipt, Option<Generation>, u64, u32);

impl From<AnonymousChange> for ChangeCommand {
    fn from(old: AnonymousChange) -> ChangeCommand {
        let AnonymousChange(service, change, receipt, if_generation, unix_ms, history_generations) =
            old;
        let author = None;
        ChangeCommand {
            service,
            change,
            receipt,
            if_generation,
            unix_ms,
            history_generations,
            author,
        }
    }
}

/// A prune as releases up to 0.3.0 logged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnonymousPrune(pub ServiceId, pub u32, pub Token);

impl From<AnonymousPrune> for PruneCommand {
    fn from(AnonymousPrune(service, keep, token): AnonymousPrune) -> PruneCommand {
        PruneCommand { service, keep, token, author: None, unix_ms: 0 }
    }
}

/// Applies an old command that changes no route, and has no present form.
pub(crate) fn apply(
    command: Command,
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
) -> Result<ShardResponse, DiskError> {
    match command {
        Command::Sweep0_4 => sweep(rows, clock, Rules::V0_4),
        Command::RecordCode { service, component, facts } => {
            code::record(rows, &service, component, (facts, Role::Component))
        }
        Command::PutTenant { tenant } => {
            Ok(ShardResponse::Stored { created: roster::create(rows, &tenant)? })
        }
        Command::AddToken { tenant, token } => put_new(rows, token_key(&tenant, token), &()),
        Command::Tenant0_4(command) => command.apply(rows, clock, Rules::V0_4, None),
        Command::Prune0_4(prune) => PruneCommand::from(prune).apply(rows, clock, Rules::V0_4, None),
        Command::EraseWithoutTraces(erasure) => erasure.apply(rows, clock, false),
        other => unreachable!("{other:?} is no such command"),
    }
}

impl Command {
    /// The rules of the earlier release that logged it, if it is such a change.
    pub(crate) fn legacy_change(&self) -> Option<Rules> {
        match self {
            Command::AnonymousChange(_) => Some(Rules::V0_1),
            Command::Change0_3(_) => Some(Rules::V0_3),
            Command::Change0_4(_) => Some(Rules::V0_4),
            Command::Change0_6(_) => Some(Rules::Current),
            _ => None,
        }
    }

    /// The bytes of values that it may read, if it is a batch.
    pub(crate) fn read_bytes_max(&self) -> usize {
        if let Command::KeyValue0_6(_) = self { usize::MAX } else { key_value::READ_BYTES_MAX }
    }

    /// The present form of a command that has only gained a field since it was logged.
    pub(crate) fn updated(self) -> Command {
        match self {
            Command::Finish0_4(service, key, token, recorded) => {
                Command::Finish(Finish { service, key, token, recorded, wrote: None })
            }
            Command::KeyValue0_4(access, token, quota_bytes) => {
                Command::KeyValue(KeyValueCommand::new(access, token, quota_bytes))
            }
            Command::KeyValue0_5(access, token, quota_bytes, claims) => {
                Command::KeyValue(KeyValueCommand {
                    claims,
                    ..KeyValueCommand::new(access, token, quota_bytes)
                })
            }
            Command::KeyValue0_6(write) => Command::KeyValue(write),
            Command::Code(CodeCommand::Record0_4(service, component, facts, age)) => {
                let role = Role::Component;
                Command::Code(CodeCommand::Record { service, component, facts, age, role })
            }
            Command::Tenant(
                ref it @ TenantCommand {
                    action: TenantAction::EarlyReport(node, ref usage, growth),
                    ..
                },
            ) => {
                let usage = usage.iter().map(|(name, it)| (name.clone(), (*it).into())).collect();
                let action = TenantAction::Report { node, usage, oldest: Generation(0), growth };
                Command::Tenant(TenantCommand { action, ..it.clone() })
            }
            Command::Tenant(
                ref it @ TenantCommand {
                    action: TenantAction::Report0_5(node, ref usage, oldest, growth),
                    ..
                },
            ) => {
                let usage = usage.iter().map(|(name, it)| (name.clone(), (*it).into())).collect();
                let action = TenantAction::Report { node, usage, oldest, growth };
                Command::Tenant(TenantCommand { action, ..it.clone() })
            }
            other => other,
        }
    }
}
