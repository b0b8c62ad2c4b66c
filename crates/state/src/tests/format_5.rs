//! What a leader of release 0.5.0 logged in store format 5, so that tests can make its rows.

use super::*;
use crate::legacy::countersign::{Countersign, SIGNER};

pub fn erase(erasure: Erasure, format: u32) -> Command {
    if format == 5 { Command::EraseWithoutTraces(erasure) } else { Command::Erase(erasure) }
}

/// What it knows of an entry before that is applied.
pub struct Countersigner {
    owned: Option<Countersign>,
    ended: Option<Countersign>,
    operators_receipts: Vec<Vec<u8>>,
}

impl Countersigner {
    pub fn new(group: &Group, command: &Command) -> Countersigner {
        let tenant = service("s").tenant;
        let receipt = match command {
            Command::KeyValue(it) => Some(it.token),
            Command::Tenant(it) if it.tenant == tenant => Some(it.token),
            Command::Certificates(_, token) => Some(*token),
            Command::Domain(it) if let DomainCommand::Bind { token, .. } = **it => Some(token),
            _ => None,
        };
        let deletion = Standing::load(group, &tenant).unwrap().deletion;
        let owned = receipt.filter(|it| it.is_from_a_key() && deletion > 0);
        let ended = match command {
            Command::EraseWithoutTraces(it) => Some(Countersign::ended(&tenant, it.deletion)),
            _ => None,
        };
        let is_operators = |key: &&Vec<u8>| {
            key[0] == Space::Receipt as u8 && change::may_be_operators(group, key).unwrap()
        };
        let receipts = group.rows.keys().filter(|_| ended.is_some()).filter(is_operators);
        Countersigner {
            owned: owned.map(|it| Countersign::owned(&tenant, deletion, it)),
            operators_receipts: receipts.cloned().collect(),
            ended,
        }
    }

    pub fn follow(self, group: &mut Group, found: &ShardResponse) {
        if matches!(found, ShardResponse::Rejected(_)) {
            return;
        }
        let dropped = self.operators_receipts.iter().filter(|key| !group.rows.contains_key(*key));
        let mut all: Vec<_> = dropped.map(|key| Countersign::dropped(key)).collect();
        all.extend(
            self.ended.filter(|_| matches!(found, ShardResponse::Erased { next: None, .. })),
        );
        for Countersign(token) in all.into_iter().chain(self.owned) {
            let (tenant, action) = (SIGNER.parse().unwrap(), TenantAction::Release(token));
            group.run(Command::Tenant(TenantCommand { tenant, token, action }));
        }
    }
}
