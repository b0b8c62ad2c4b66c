//! What a tenant's own shard keeps: that it exists, its tokens, its quotas and its usage.

mod account;
pub(super) mod erased;
mod erasure;
mod grant;
mod lasting;
pub(super) mod lifecycle;
mod missing;
mod reservations;
pub(super) mod roster;
mod standing;
pub(super) mod tokens;
pub(super) mod usage;

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{
    AuditAction, Day, EarlyUsage, QuotaChanges, TenantState, TokenId, Usage, Usage0_5,
};
use torpor_model::{Code, Digest, Generation, Name, Problem};

pub use self::account::{Census, CensusBasis, Charge, Growth, LISTED_ACCOUNTS_MAX, QuotaAccount};
pub use self::erasure::Erasure;
pub use self::grant::{Demand, QuotaGrant, Share};
pub use self::lasting::LastingDeletion;
pub use self::lifecycle::{Lifecycle, PendingOrder, Progress, Stage};
pub use self::missing::MissingStandings;
pub use self::reservations::Reservation;
pub use self::standing::{NewStanding, Standing};
pub use self::tokens::TokenTerms;
pub(super) use self::tokens::{
    find as find_token, summary as token_summary, suspend as suspend_token, token_key,
};
use super::expiry::{GroupClock, GroupTime};
use super::legacy::{Rules, UnsealedDeletion};
use super::once::{Once, used_by_earlier_owner};
use super::rows::{DiskError, Key, Rows, RowsMut, Space};
use super::{ShardResponse, Terms, Token, audit};
use crate::map::{Hash, NodeId, RecoveryEpoch};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantCommand {
    pub tenant: Name,
    pub token: Token,
    pub action: TenantAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantAction {
    Put {
        quotas: QuotaChanges,
        unix_ms: u64,
    },
    AddToken {
        token: Digest,
        label: String,
        unix_ms: u64,
    },
    RevokeToken {
        id: TokenId,
        unix_ms: u64,
    },
    Charge(Charge),
    /// Only in logs of build 5cd6a74 and before, which never sent one again after its receipt had gone.
    Report0_4 {
        usage: Vec<(Name, EarlyUsage)>,
        grown_bytes: i64,
    },
    /// Makes a token good again that a recovery has suspended.
    ReinstateToken {
        id: TokenId,
        unix_ms: u64,
    },
    /// Only in logs of build 14d1862.
    EarlyReport(NodeId, Vec<(Name, EarlyUsage)>, Growth),
    /// As `Charge`, for growth that a census must not miss.
    Reserve(Charge, Reservation),
    Release(Token),
    /// Answers as `Charge` would, and charges nothing.
    Check(Charge),
    /// Tells the account of a restore or a recovery, which may have changed what any shard holds.
    Enter(RecoveryEpoch),
    /// A `Charge`, `Reserve` or `Check` with a census. On another basis it asks for a new one.
    Counted(CensusBasis, Box<TenantAction>),
    Order {
        state: TenantState,
        unix_ms: u64,
        recovery_epoch: RecoveryEpoch,
    },
    /// Of the order with this number.
    Advance(u64, Progress),
    AddLimitedToken {
        token: Digest,
        label: String,
        terms: TokenTerms,
        unix_ms: u64,
    },
    /// Only in logs of release 0.5.0 and before.
    Report0_5(NodeId, Vec<(Name, Usage0_5)>, Generation, Growth),
    /// As `Release`, for a deploy that was charged and then not made.
    Refund(Token),
    /// A `Report`, which also counts toward that day.
    OnDay(Day, Box<TenantAction>),
    /// Accepts the deletion for which the tenant is in doubt. The next order erases all that its former owner has left.
    ConfirmDeletion,
    /// What one node has metered since its last report. It may come again at any later time.
    Report {
        node: NodeId,
        usage: Vec<(Name, Usage)>,
        /// The oldest generation in `usage`. If that was a deleted tenant's, none of it is billed.
        oldest: Generation,
        growth: Growth,
    },
    /// A `Report` whose day is in dispute. Only its growth counts, and its node gets `Nothing` and keeps the usage.
    Undated(Box<TenantAction>),
}

/// The result of an action, as its receipt keeps it.
#[derive(Serialize, Deserialize)]
enum Verdict {
    Done {
        created: bool,
    },
    Rejected(Problem),
    /// Nothing was charged: only a census can tell whether there is room. Or a report's usage is handed back.
    Uncounted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantQuery {
    QuotaAccount,
    /// The same, for a node that wants its share of the tenant's calls.
    QuotaGrant {
        calls: Demand,
    },
    Status,
    Tokens {
        after: Option<TokenId>,
        limit: usize,
    },
    Usage {
        after: Option<Name>,
        limit: usize,
    },
    /// The account, whose `charged` lacks what is still reserved. A census begins with it.
    Settled,
    Lifecycle,
}

impl TenantAction {
    /// Without what each node adds to a client's request: the time, and the token that it draws.
    pub fn as_asked(&self) -> TenantAction {
        let mut asked = self.clone();
        match &mut asked {
            TenantAction::AddToken { token, unix_ms, .. }
            | TenantAction::AddLimitedToken { token, unix_ms, .. } => {
                (*token, *unix_ms) = (Digest([0; 32]), 0);
            }
            TenantAction::Put { unix_ms, .. }
            | TenantAction::RevokeToken { unix_ms, .. }
            | TenantAction::ReinstateToken { unix_ms, .. } => *unix_ms = 0,
            TenantAction::Order { unix_ms, recovery_epoch, .. } => {
                (*unix_ms, *recovery_epoch) = Default::default();
            }
            _ => {}
        }
        asked
    }

    fn without_basis(&self) -> &TenantAction {
        if let TenantAction::Counted(_, action)
        | TenantAction::OnDay(_, action)
        | TenantAction::Undated(action) = self
        {
            action
        } else {
            self
        }
    }

    /// The time of its entry in the audit trail.
    pub fn unix_ms(&mut self) -> Option<&mut u64> {
        match self {
            TenantAction::Put { unix_ms, .. }
            | TenantAction::AddToken { unix_ms, .. }
            | TenantAction::AddLimitedToken { unix_ms, .. }
            | TenantAction::RevokeToken { unix_ms, .. }
            | TenantAction::Order { unix_ms, .. }
            | TenantAction::ReinstateToken { unix_ms, .. } => Some(unix_ms),
            _ => None,
        }
    }
}

impl TenantCommand {
    pub fn hash(&self) -> Hash {
        Hash::of_tenant(&self.tenant)
    }

    pub(super) fn apply(
        &self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
        rules: Rules,
        terms: Option<&Terms>,
    ) -> Result<ShardResponse, DiskError> {
        let now = clock.now;
        let mut is_first = false;
        let act = |rows: &mut _| {
            is_first = true;
            self.act(rows, now, rules, terms)
        };
        let was_done = |verdict: &_| matches!(verdict, Verdict::Done { .. });
        // Here the name is its last owner's until it is free, though this shard may be erased.
        let is_deleting = Lifecycle::load(rows, &self.tenant)?.state() == TenantState::Deleting;
        let once = Once {
            hash: self.hash(),
            token: self.token,
            tenant: (!is_deleting).then_some(&self.tenant),
            terms,
        }
        .for_any_owner_if(rows, || self.is_in_effect(rows))?;
        let verdict = once.apply(rows, clock, act, was_done)?.unwrap_or_else(Verdict::Rejected);
        if let TenantAction::Reserve(charge, reservation) = self.action.without_basis()
            && is_first
            && was_done(&verdict)
        {
            reservation.keep(rows, clock, &self.tenant, charge.growth)?;
        }
        if let (TenantAction::RevokeToken { id, .. }, Some(_)) = (&self.action, terms)
            && is_first
            && was_done(&verdict)
        {
            tokens::remember_revoked(rows, clock, &self.tenant, *id)?;
        }
        let is_deletion =
            matches!(self.action, TenantAction::Order { state: TenantState::Deleting, .. });
        Ok(match verdict {
            // What its receipt tells of is being erased, and the request may be meant for the next owner.
            Verdict::Done { .. } if is_deleting && !is_deletion && self.token.is_a_clients() => {
                ShardResponse::Rejected(used_by_earlier_owner())
            }
            Verdict::Done { .. } if self.shows_no_token(rows)? => {
                let detail = "this key has made a token already, and a token is shown only once";
                ShardResponse::Rejected(Code::KeyReused.because(detail))
            }
            Verdict::Done { created } => ShardResponse::Stored { created },
            Verdict::Rejected(problem) => ShardResponse::Rejected(problem),
            Verdict::Uncounted => ShardResponse::Nothing,
        })
    }

    fn is_in_effect(&self, rows: &impl Rows) -> Result<bool, DiskError> {
        let tenant = &self.tenant;
        let exists = rows.get(&tenant_key(tenant).0)?.is_some();
        Ok(match &self.action {
            TenantAction::Put { quotas, .. } => {
                let present = QuotaAccount::load(rows, tenant)?.quotas;
                exists && quotas.iter().all(|(quota, limit)| present.get(quota) == limit.as_ref())
            }
            TenantAction::AddToken { token, .. } | TenantAction::AddLimitedToken { token, .. } => {
                rows.get(&token_key(tenant, *token).0)?.is_some()
            }
            TenantAction::RevokeToken { id, .. } => tokens::row(rows, tenant, *id)?.is_none(),
            TenantAction::Order { state, .. } => {
                exists && Lifecycle::load(rows, tenant)?.state() == *state
            }
            _ => false,
        })
    }

    /// Whether it repeats a request for a token, and the first attempt made another one than this.
    fn shows_no_token(&self, rows: &impl Rows) -> Result<bool, DiskError> {
        let (TenantAction::AddToken { token, .. } | TenantAction::AddLimitedToken { token, .. }) =
            self.action
        else {
            return Ok(false);
        };
        Ok(self.token.is_a_clients() && rows.get(&token_key(&self.tenant, token).0)?.is_none())
    }

    fn act(
        &self,
        rows: &mut impl RowsMut,
        now: GroupTime,
        rules: Rules,
        terms: Option<&Terms>,
    ) -> Result<Verdict, DiskError> {
        let tenant = &self.tenant;
        if let TenantAction::Counted(basis, _) = &self.action
            && *basis != QuotaAccount::load(rows, tenant)?.census_basis()
        {
            return Ok(Verdict::Uncounted);
        }
        let lifecycle = Lifecycle::load(rows, tenant)?;
        let (is_deleting, done) =
            (lifecycle.state() == TenantState::Deleting, Verdict::Done { created: false });
        let is_undated = matches!(self.action, TenantAction::Undated(_));
        match self.action.without_basis() {
            TenantAction::Advance(number, progress) => {
                lifecycle.advance(rows, tenant, *number, *progress).map(|()| done)
            }
            TenantAction::Report { .. }
            | TenantAction::Order { state: TenantState::Deleting, .. }
                if is_deleting =>
            {
                Ok(done)
            }
            _ if is_deleting => {
                let detail = format_args!("the tenant {tenant} is being deleted");
                Ok(Verdict::Rejected(Code::Conflict.because(detail)))
            }
            TenantAction::Put { .. }
            | TenantAction::AddToken { .. }
            | TenantAction::AddLimitedToken { .. }
            | TenantAction::ReinstateToken { .. }
                if terms.is_some() && lifecycle.may_erase(rows, tenant)? =>
            {
                let detail = "since the last recovery, not every shard has confirmed that no earlier tenant of this name is left";
                Ok(Verdict::Rejected(Code::ShardUnavailable.because(detail)))
            }
            TenantAction::Order { .. }
                if rows.get(&tenant_key(tenant).0)?.is_none()
                    && let Some(refusal) = MissingStandings::refusal_of_change(rows)? =>
            {
                Ok(Verdict::Rejected(refusal))
            }
            TenantAction::Order { state, unix_ms, recovery_epoch } => {
                let lifecycle = Lifecycle { recovery_epoch: *recovery_epoch, ..lifecycle };
                lifecycle.order(rows, tenant, *state, (*unix_ms, rules)).map(|()| done)
            }
            TenantAction::ConfirmDeletion => {
                Ok(UnsealedDeletion::confirm(rows, tenant)?
                    .map_or_else(Verdict::Rejected, |()| done))
            }
            TenantAction::EarlyReport(..) | TenantAction::Report0_5(..) => {
                unreachable!("it was updated")
            }
            TenantAction::Counted(..) | TenantAction::OnDay(..) | TenantAction::Undated(_) => {
                unreachable!("an action is wrapped once at most")
            }
            TenantAction::Put { quotas, unix_ms } => {
                put(rows, tenant, quotas, (*unix_ms, rules), terms)
            }
            TenantAction::AddToken { token, label, unix_ms } => tokens::add(
                rows,
                tenant,
                *token,
                (label, &TokenTerms::default()),
                (*unix_ms, rules),
                terms.is_some(),
            ),
            TenantAction::AddLimitedToken { token, label, terms: limits, unix_ms } => tokens::add(
                rows,
                tenant,
                *token,
                (label, limits),
                (*unix_ms, rules),
                terms.is_some(),
            ),
            TenantAction::RevokeToken { id, unix_ms } => {
                tokens::change(rows, tenant, *id, AuditAction::RevokeToken, (*unix_ms, rules))
            }
            TenantAction::ReinstateToken { id, unix_ms } => {
                tokens::change(rows, tenant, *id, AuditAction::ReinstateToken, (*unix_ms, rules))
            }
            TenantAction::Charge(charge) => QuotaAccount::edit(rows, tenant, |account| {
                account.charge(tenant, charge, now, rules)
            }),
            TenantAction::Reserve(charge, reservation) => {
                QuotaAccount::edit(rows, tenant, |account| {
                    account.reserve(tenant, charge, reservation.unreported_bytes(), now)
                })
            }
            TenantAction::Check(charge) => {
                QuotaAccount::edit(rows, tenant, |account| account.check(tenant, charge, now))
            }
            TenantAction::Enter(recovery_epoch) => {
                QuotaAccount::edit(rows, tenant, |account| account.enter(*recovery_epoch))?;
                Ok(Verdict::Done { created: false })
            }
            TenantAction::Refund(id) => {
                QuotaAccount::edit(rows, tenant, QuotaAccount::refund_deploy)?;
                reservations::release(rows, tenant, *id).map(|()| done)
            }
            TenantAction::Release(id) => {
                reservations::release(rows, tenant, *id).map(|()| Verdict::Done { created: false })
            }
            TenantAction::Report { node, .. }
                if !usage::is_new_report(rows, tenant, (*node, self.token), is_undated)? =>
            {
                let was_handed_back = usage::was_handed_back(rows, tenant, *node, self.token)?;
                Ok(if was_handed_back { Verdict::Uncounted } else { done })
            }
            TenantAction::Report { growth, .. } if is_undated => {
                QuotaAccount::edit(rows, tenant, |account| account.report(*growth, now))?;
                Ok(Verdict::Uncounted)
            }
            TenantAction::Report { usage, oldest, growth, .. } => {
                if !lifecycle.standing.ownership().came_after(*oldest) {
                    usage::add(rows, tenant, usage)?;
                    if let (TenantAction::OnDay(day, _), false) = (&self.action, usage.is_empty()) {
                        usage::add_to_day(
                            rows,
                            (*day, tenant, lifecycle.standing.deletion),
                            usage,
                        )?;
                    }
                }
                QuotaAccount::edit(rows, tenant, |account| account.report(*growth, now))?;
                Ok(Verdict::Done { created: false })
            }
            TenantAction::Report0_4 { usage, grown_bytes } => {
                usage::add(rows, tenant, usage)?;
                QuotaAccount::edit(rows, tenant, |account| account.grow(*grown_bytes))?;
                Ok(Verdict::Done { created: false })
            }
        }
    }
}

pub(super) fn tenant_key(tenant: &Name) -> Key {
    Key::of_tenant(Space::Tenant, tenant)
}

fn put(
    rows: &mut impl RowsMut,
    tenant: &Name,
    changes: &QuotaChanges,
    dated: (u64, Rules),
    terms: Option<&Terms>,
) -> Result<Verdict, DiskError> {
    let created = roster::create(rows, tenant)?;
    if created {
        audit::record_tenant(rows, tenant, dated, AuditAction::CreateTenant, String::new())?;
    }
    if QuotaAccount::edit(rows, tenant, |account| account.change_quotas(changes, dated.1, terms))? {
        let settings = changes.iter().map(|(quota, limit)| {
            format!("{}={}", quota.as_str(), limit.map_or("none".into(), |it| it.to_string()))
        });
        let detail = settings.collect::<Vec<_>>().join(" ");
        audit::record_tenant(rows, tenant, dated, AuditAction::SetQuotas, detail)?;
    }
    Ok(Verdict::Done { created })
}

impl TenantQuery {
    pub(super) fn query(
        &self,
        rows: &impl Rows,
        tenant: &Name,
    ) -> Result<ShardResponse, DiskError> {
        Ok(match self {
            TenantQuery::QuotaAccount | TenantQuery::QuotaGrant { .. } => {
                ShardResponse::QuotaAccount(QuotaAccount::load(rows, tenant)?)
            }
            TenantQuery::Settled => {
                let mut account = QuotaAccount::load(rows, tenant)?;
                account.charged = account.charged.less(reservations::sum(rows, tenant)?);
                ShardResponse::QuotaAccount(account)
            }
            TenantQuery::Lifecycle => ShardResponse::Lifecycle(Lifecycle::load(rows, tenant)?),
            TenantQuery::Status => ShardResponse::Tenant {
                lifecycle: Lifecycle::load(rows, tenant)?,
                created: rows.get(&tenant_key(tenant).0)?.is_some(),
                quotas: QuotaAccount::load(rows, tenant)?.quotas,
                usage: usage::total(rows, tenant)?,
            },
            TenantQuery::Tokens { after, limit } => {
                ShardResponse::Tokens(tokens::list(rows, tenant, *after, *limit)?)
            }
            TenantQuery::Usage { after, limit } => {
                ShardResponse::Usage(usage::list(rows, tenant, after.as_ref(), *limit)?)
            }
        })
    }
}
