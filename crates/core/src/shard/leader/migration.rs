//! A leader's part in bringing its shard's rows to the present format (`state/legacy/migration.rs`).

use torpor_state::planted::Bug;
use torpor_state::{Command, MigrationCommand, MigrationStage, TenantAction};

use super::{Chore, Leader};
use crate::io::{Io, Signal};
use crate::wire::Op;

/// What a new leader has left to do, given what its first entry found.
pub(super) fn stage_of(first: Option<MigrationStage>, io: &Io) -> MigrationStage {
    match first {
        _ if io.planted(Bug::ErasureWithoutTraces) => MigrationStage::Done,
        stage => stage.unwrap_or(MigrationStage::Done),
    }
}

impl Leader {
    pub(super) fn walk_old_rows(&mut self, io: &Io) {
        if self.migration == MigrationStage::Walking {
            self.start_chore(Chore::Migrate, &Command::Migration(MigrationCommand::Walk), io);
        }
    }

    pub(super) fn seal_old_deletions(&self, io: &mut Io) {
        if self.migration == MigrationStage::Sealing
            && let Some(shard) = io.config.map.group(self.group)
        {
            io.signal(Signal::SealDeletions(shard.start));
        }
    }

    /// Whether it may be a late repeat that only the walk's rows can tell from a new request. Its sender will ask again.
    pub(super) fn awaits_walk(&self, op: &Op) -> bool {
        self.migration == MigrationStage::Walking
            && match op {
                Op::Command(Command::Change(change), _) => change.author.is_none(),
                Op::Command(Command::Tenant(it), _) => matches!(
                    it.action,
                    TenantAction::AddToken { .. } | TenantAction::AddLimitedToken { .. }
                ),
                _ => false,
            }
    }
}
