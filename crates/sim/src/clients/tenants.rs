//! What an operator does to tenants, and what must come of it.

use torpor_core::control::{Bearer, ControlRequest, TenantRequest};
use torpor_model::secret::SecretKey;
use torpor_model::tenant::TokenId;
use torpor_model::{Code, Digest, Name};
use torpor_state::TenantAction;
use torpor_state::map::Hash;

use crate::world::{Script, World, failure};

pub const SECRET_KEY: SecretKey = SecretKey([7; 32]);

/// It is revoked only after every add was acknowledged, as a late add would bring it back.
pub struct Token {
    tenant: Name,
    digest: Digest,
    stage: Stage,
    unacknowledged_adds: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    NeverAdded,
    Adding,
    Added,
    Revoking,
    Revoked,
}

impl Token {
    pub(super) fn doubt_if(&mut self, may_lose: impl Fn(Hash) -> bool) {
        if self.stage != Stage::Revoked && may_lose(Hash::of_tenant(&self.tenant)) {
            self.stage = Stage::Revoking;
        }
    }
}

pub fn act(tenant: Name, action: TenantAction) -> ControlRequest {
    ControlRequest::Tenant(TenantRequest::Act { tenant, action, key: None })
}

impl World {
    /// A token works from its acknowledgment until it is revoked, and only for its own tenant.
    pub(super) fn use_token(&mut self, tenant: Name) {
        let count = self.clients.tokens.len() as u64;
        // Mostly a recent one, so that requests about one token race.
        let oldest = self.dice.weighted(&[(2, count.saturating_sub(2)), (1, 0)]);
        let index = self.dice.number(oldest..=count) as usize;
        if index as u64 == count {
            let (digest, stage) = (Digest::of(&count.to_le_bytes()), Stage::NeverAdded);
            let tenant = tenant.clone();
            self.clients.tokens.push(Token { tenant, digest, stage, unacknowledged_adds: 0 });
        }
        let token = &mut self.clients.tokens[index];
        let add_percent = match token.stage {
            Stage::NeverAdded => 75,
            Stage::Adding | Stage::Added => 20,
            Stage::Revoking | Stage::Revoked => 0,
        };
        if self.dice.percent(add_percent) {
            token.stage = token.stage.max(Stage::Adding);
            token.unacknowledged_adds += 1;
            let (token, label) = (token.digest, String::new());
            let add = TenantAction::AddToken { token, label, unix_ms: 0 };
            return self.change_token(index, add, Stage::Added);
        }
        if token.stage != Stage::Added || token.unacknowledged_adds > 0 || self.dice.percent(50) {
            let asker = self.dice.pick(&[tenant, token.tenant.clone()]);
            return self.check_token(index, asker);
        }
        token.stage = Stage::Revoking;
        let revoke = TenantAction::RevokeToken { id: TokenId::of(token.digest), unix_ms: 0 };
        self.change_token(index, revoke, Stage::Revoked);
    }

    /// Asks about every token whose state is known, and returns how many there are.
    pub fn audit_tokens(&mut self) -> Script<usize> {
        let known = self
            .clients
            .tokens
            .iter()
            .filter(|it| matches!(it.stage, Stage::Added | Stage::Revoked));
        let known: Vec<_> = known.map(|it| (it.tenant.clone(), it.digest, it.stage)).collect();
        for (tenant, token, stage) in known.iter().cloned() {
            let refusal = self.ask(None, &ControlRequest::CheckToken { tenant, token })?.err();
            let due = (stage == Stage::Revoked).then_some(Code::Unauthorized);
            if refusal.as_ref().map(|problem| problem.code) != due {
                return Err(failure("WrongToken", format_args!("{stage:?}, got {refusal:?}")));
            }
        }
        Ok(known.len())
    }

    fn change_token(&mut self, index: usize, action: TenantAction, done: Stage) {
        let Some(entry) = self.workload_entry() else { return };
        let tenant = self.clients.tokens[index].tenant.clone();
        self.control(
            entry,
            act(tenant.clone(), action),
            Box::new(move |world, result| match result {
                Ok(_) => {
                    let token = &mut world.clients.tokens[index];
                    token.stage = done;
                    token.unacknowledged_adds -= u32::from(done == Stage::Added);
                    world.check_token(index, tenant);
                }
                Err(problem) if problem.code.is_transient() => {}
                // A recovery has suspended it while it was being added again.
                Err(problem)
                    if (problem.code, done) == (Code::Conflict, Stage::Added)
                        && world.clients.tokens[index].stage == Stage::Revoking => {}
                Err(problem) => world.fail("WrongToken", format_args!("{index} got {problem}")),
            }),
        );
    }

    fn check_token(&mut self, index: usize, tenant: Name) {
        let Some(entry) = self.workload_entry() else { return };
        let Token { tenant: owner, digest, stage: before, .. } = &self.clients.tokens[index];
        let (is_own, before) = (*owner == tenant, *before);
        // A change that leaves all as it is must get the same answer, from its token lease.
        let (token, put) = (*digest, TenantAction::Put { quotas: Default::default(), unix_ms: 0 });
        let (bearer, request) = match self.dice.percent(50) {
            true => (None, ControlRequest::CheckToken { tenant, token }),
            false => (Some(Bearer::Tenant { tenant: tenant.clone(), token }), act(tenant, put)),
        };
        self.control_as(
            bearer,
            entry,
            request,
            Box::new(move |world, result| {
                let after = world.clients.tokens[index].stage;
                let wrong = match &result {
                    Ok(_) => !is_own || before == Stage::Revoked || after == Stage::NeverAdded,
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
