//! The store's formats: their numbers, and what a log may hold in each.

use crate::{Command, PlacementCommand, TenantAction, TenantCommand};

/// Covers the store's files, and the rows and log entries of this crate. Formats 2 to 5 have the same
/// layout, and fewer kinds of rows and entries.
pub const FORMAT: u32 = 6;
/// An earlier store gets this format when it is opened. It gets a later one only if its cluster was founded
/// with that, or once the operator has confirmed it.
pub const UNCONFIRMED_FORMAT: u32 = 5;

impl Command {
    /// What a leader logs for it, in a cluster that has confirmed `format`.
    pub fn lowered_to(self, format: u32) -> Command {
        match self {
            Command::Erase(erasure) if format < 6 => Command::EraseWithoutTraces(erasure),
            Command::Schedules(it) if format < 6 => Command::Schedules(it.in_format_5()),
            Command::Tenant(it @ TenantCommand { action: TenantAction::Refund(id), .. })
                if format < 6 =>
            {
                Command::Tenant(TenantCommand { action: TenantAction::Release(id), ..it })
            }
            Command::Placement(PlacementCommand::KeyedUpgrade(order, _)) if format < 6 => {
                Command::Placement(PlacementCommand::Upgrade(order))
            }
            Command::KeyValue(mut write) if format < 6 => {
                write.claims.truncate(1);
                Command::KeyValue(write)
            }
            command => command,
        }
    }

    /// Whether its entry has [`Terms`](crate::Terms). Those that calls make have no use for them.
    pub fn takes_terms(&self, format: u32) -> bool {
        match self {
            Command::Begin(_) | Command::Finish(_) => false,
            Command::KeyValue(write) if !write.token.is_from_a_key() => false,
            _ => format >= 6,
        }
    }
}

/// Whether schedules can be taken back while ticks are claimed.
pub fn rewinds_beside_claims(format: u32) -> bool {
    format >= 6
}

/// Whether a log may hold [`StandingsRefreshed`](crate::RecoveryCommand::StandingsRefreshed), which has no earlier form.
pub fn records_refreshes(format: u32) -> bool {
    format >= 6
}

/// Whether only the last entry of a prune leaves its client's receipt, and not the first.
pub fn resumes_prunes(format: u32) -> bool {
    format >= 6
}

/// Whether the entry of a change is rejected if it repeats one of the name's last owner. Otherwise only a query is.
pub fn rejects_late_changes(format: u32) -> bool {
    format >= 6
}
