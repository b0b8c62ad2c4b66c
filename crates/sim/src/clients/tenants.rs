//! What an operator does to tenants, and what must come of it.

use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_core::state::TenantAction;
use torpor_model::secret::SecretKey;
use torpor_model::tenant::TokenId;
use torpor_model::{Code, Digest, Name};

use crate::world::World;

pub const SECRET_KEY: SecretKey = SecretKey([7; 32]);

/// Each is added once, and revoked only after that was acknowledged.
pub struct Token {
    tenant: Name,
    digest: Digest,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Adding,
    Added,
    Revoking,
    Revoked,
}

pub(super) fn act(tenant: Name, action: TenantAction) -> ControlRequest {
    ControlRequest::Tenant(TenantRequest::Act { tenant, action })
}

impl World {
    /// A token works from its acknowledgment until it is revoked, and only for its own tenant.
    pub(super) fn use_token(&mut self, tenant: Name) {
        let count = self.clients.tokens.len() as u64;
        let index = self.dice.number(count.saturating_sub(2)..=count) as usize;
        let Some(token) = self.clients.tokens.get_mut(index) else {
            let digest = Digest::of(&count.to_le_bytes());
            self.clients.tokens.push(Token { tenant, digest, stage: Stage::Adding });
            let add = TenantAction::AddToken { token: digest, label: String::new(), unix_ms: 0 };
            return self.change_token(index, add, Stage::Added);
        };
        if token.stage != Stage::Added || self.dice.percent(50) {
            return self.check_token(index, tenant);
        }
        token.stage = Stage::Revoking;
        let revoke = TenantAction::RevokeToken { id: TokenId::of(token.digest), unix_ms: 0 };
        self.change_token(index, revoke, Stage::Revoked);
    }

    fn change_token(&mut self, index: usize, action: TenantAction, done: Stage) {
        let Some(entry) = self.workload_entry() else { return };
        let tenant = self.clients.tokens[index].tenant.clone();
        self.control(
            entry,
            act(tenant.clone(), action),
            Box::new(move |world, result| match result {
                Ok(_) => {
                    world.clients.tokens[index].stage = done;
                    world.check_token(index, tenant);
                }
                Err(problem) if problem.code.is_transient() => {}
                Err(problem) => world.fail("WrongToken", format_args!("{index} got {problem}")),
            }),
        );
    }

    fn check_token(&mut self, index: usize, tenant: Name) {
        let Some(entry) = self.workload_entry() else { return };
        let Token { tenant: owner, digest, stage: before } = &self.clients.tokens[index];
        let (is_own, before) = (*owner == tenant, *before);
        self.control(
            entry,
            ControlRequest::CheckToken { tenant, token: *digest },
            Box::new(move |world, result| {
                let after = world.clients.tokens[index].stage;
                let wrong = match &result {
                    Ok(_) => !is_own || before == Stage::Revoked,
                    Err(problem) if problem.code.is_transient() => false,
                    Err(problem) => {
                        let works = is_own && [before, after] == [Stage::Added; 2];
                        works || problem.code != Code::Unauthorized
                    }
                };
                if wrong {
                    world.fail("WrongToken", format_args!("{index}, {before:?}, got {result:?}"));
                }
            }),
        );
    }
}
