//! Who orders which name's certificate, and when.
//!
//! Each name has one due time in an index. Claiming an order moves that a little ahead, and so does each
//! word from the node that works on it. So the order of a node that has died simply comes due again.
//! Only the newest claim counts, and an upload or a change of owner ends it. No clock matters to that.
//!
//! A second index has the times from which those due times were counted. One that lies ahead shows that the
//! shard's clocks were set back, and its order gets a new due time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::certificate::{CertificateFacts, CertificateName, OrderStatus};
use torpor_model::domain::Host;
use torpor_model::{Code, Digest, Name};

use super::Certificate;
use super::record::{Index, Record};
use crate::planted::{Bug, Planted};
use crate::rows::{DiskError, Key, RowsMut, Space, Stop};
use crate::{Standing, Terms, Token, domains};

/// How long a claim lasts after its last step.
pub const CLAIM_TIME: Duration = Duration::from_secs(10);
/// In each shard, a tenant may start this many orders at once, and then one in each [`ORDER_GAP`].
pub const ORDERS_AT_ONCE: u32 = 10;
pub const ORDER_GAP: Duration = Duration::from_secs(60);
/// Each further failure waits four times as long. Let's Encrypt allows a name about five an hour.
const RETRY_MIN: Duration = Duration::from_secs(5);
const RETRY_MAX: Duration = Duration::from_secs(12 * 3600);
const WHILE_SUSPENDED: Duration = Duration::from_secs(3600);
/// By how much a shard's time may go back unnoticed, as between two leaders.
pub(super) const SETBACK_MAX_MS: u64 = 10_000;
/// Due orders that one entry looks at.
const LOOKS_MAX: usize = 64;
const ERROR_CHARS_MAX: usize = 400;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Order {
    /// Zero for at once.
    pub due_ms: u64,
    /// When that was set.
    pub dated_ms: u64,
    stage: Stage,
    failures: u32,
    error: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Waiting,
    /// Its due time is its turn among its tenant's orders. Only entries of store format 5 give turns ahead.
    HasTurn,
    Claimed {
        token: Token,
        challenge: Option<Digest>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderClaim {
    pub host: Host,
    pub token: Token,
    /// The shard's time at the claim. For each step, its holder adds what has passed since.
    pub unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderStep {
    Working,
    Challenge(Digest),
    Issued(Certificate),
    Failed(String),
}

fn after(unix_ms: u64, span: Duration) -> u64 {
    unix_ms + span.as_millis() as u64
}

/// After two thirds of the time that is left.
fn renewal(facts: CertificateFacts, now_ms: u64) -> Duration {
    Duration::from_millis(facts.expires_unix_ms.saturating_sub(now_ms)) * 2 / 3
}

impl OrderClaim {
    pub fn after(&self, elapsed: Duration) -> OrderClaim {
        OrderClaim { unix_ms: after(self.unix_ms, elapsed), ..self.clone() }
    }
}

impl Order {
    pub fn challenge(&self) -> Option<Digest> {
        let Stage::Claimed { challenge, .. } = self.stage else { return None };
        challenge
    }

    /// None until some node has looked at it, which none does while ACME is off.
    pub fn status(&self) -> Option<OrderStatus> {
        let is_ahead = self.due_ms > 0 && !matches!(self.stage, Stage::Claimed { .. });
        (*self != Order::default()).then(|| OrderStatus {
            next_unix_ms: is_ahead.then_some(self.due_ms),
            failures: self.failures,
            error: self.error.clone(),
        })
    }

    pub fn hasten(&mut self) {
        if self.stage == Stage::Waiting {
            self.due_ms = 0;
        }
    }

    fn failed(self, cause: &str, now_ms: u64) -> Order {
        let wait = RETRY_MIN.saturating_mul(4u32.saturating_pow(self.failures)).min(RETRY_MAX);
        Order {
            due_ms: after(now_ms, wait),
            dated_ms: now_ms,
            stage: Stage::Waiting,
            failures: self.failures.saturating_add(1),
            error: Some(cause.chars().take(ERROR_CHARS_MAX).collect()),
        }
    }
}

/// Gives new due times to some orders that were dated by clocks which have since been set back.
fn date_again(rows: &mut impl RowsMut, now_ms: u64) -> Result<(), DiskError> {
    for _ in 0..LOOKS_MAX {
        let latest = Index::Dates.first(rows)?;
        let ahead = latest.filter(|(dated_ms, _)| *dated_ms > now_ms + SETBACK_MAX_MS);
        let Some((_, CertificateName { host, .. })) = ahead else { break };
        let mut record = Record::load(rows, &host)?;
        let order = record.order.take();
        let order = order.ok_or_else(|| DiskError::Damaged("a date has no order".into()))?;
        let (stage, wait) = match (order.stage, record.exact) {
            (Stage::Claimed { .. }, _) => (order.stage, CLAIM_TIME),
            (_, Some(facts)) if order.error.is_none() => (Stage::Waiting, renewal(facts, now_ms)),
            _ => (Stage::Waiting, Duration::ZERO),
        };
        let order = Order { due_ms: after(now_ms, wait), dated_ms: now_ms, stage, ..order };
        Record { order: Some(order), ..record }.store(rows, &host)?;
    }
    Ok(())
}

pub(super) fn claim(
    rows: &mut impl RowsMut,
    (token, terms): (Token, Option<&Terms>),
    now_ms: u64,
    planted: Planted,
) -> Result<Option<OrderClaim>, DiskError> {
    date_again(rows, now_ms)?;
    let claimed = Stage::Claimed { token, challenge: None };
    for _ in 0..LOOKS_MAX {
        let due = Index::Orders.first(rows)?.filter(|(due_ms, _)| *due_ms <= now_ms);
        let Some((_, CertificateName { host, .. })) = due else { break };
        let mut record = Record::load(rows, &host)?;
        let (order, owner) = (record.order.take().zip(domains::owner(rows, &host)?))
            .ok_or_else(|| DiskError::Damaged("an order is due for no domain".into()))?;
        let tenant = &owner.tenant;
        let order = match (order.stage, Standing::load(rows, tenant)?.refusal(tenant)) {
            (Stage::Claimed { .. }, _) => {
                order.failed("the node that was ordering it stopped, or was cut off", now_ms)
            }
            (_, Some(refusal)) => {
                let (due_ms, error) = (after(now_ms, WHILE_SUSPENDED), refusal.detail.to_string());
                Order { due_ms, stage: Stage::Waiting, error: Some(error), ..order }
            }
            (stage, None) => {
                let has_turn = stage == Stage::HasTurn || planted.has(Bug::UnpacedOrders);
                match if has_turn { now_ms } else { take_turn(rows, tenant, now_ms, terms)? } {
                    due_ms if due_ms > now_ms && terms.is_some() => Order { due_ms, ..order },
                    due_ms if due_ms > now_ms => Order { due_ms, stage: Stage::HasTurn, ..order },
                    _ => Order { due_ms: after(now_ms, CLAIM_TIME), stage: claimed, ..order },
                }
            }
        };
        let is_claimed = order.stage == claimed;
        Record { order: Some(Order { dated_ms: now_ms, ..order }), ..record }.store(rows, &host)?;
        if is_claimed {
            return Ok(Some(OrderClaim { host, token, unix_ms: now_ms }));
        }
    }
    Ok(None)
}

/// When the tenant's next order may start. Its row is a leaky bucket: a time, and what it held then.
/// Only an order that starts now fills it. Each other comes due just after the last, so they keep their places in line.
fn take_turn(
    rows: &mut impl RowsMut,
    tenant: &Name,
    now_ms: u64,
    terms: Option<&Terms>,
) -> Result<u64, DiskError> {
    let key = Key::new(Space::OrderPace).name(tenant.as_str());
    let ((then_ms, held), last_due_ms): ((u64, Duration), Option<u64>) =
        key.get_extended(rows)?.unwrap_or_default();
    let held = if terms.is_some() { held.min(ORDER_GAP * ORDERS_AT_ONCE) } else { held };
    let held = held.saturating_sub(Duration::from_millis(now_ms.saturating_sub(then_ms)));
    let wait = held.saturating_sub(ORDER_GAP * (ORDERS_AT_ONCE - 1));
    if wait.is_zero() || terms.is_none() {
        return key.put(rows, &(now_ms, held + ORDER_GAP)).map(|()| after(now_ms, wait));
    }
    let last_due_ms = last_due_ms.filter(|_| then_ms <= now_ms).unwrap_or(0);
    let due_ms = after(now_ms, wait).max(last_due_ms + 1);
    key.put(rows, &((now_ms, held), due_ms)).map(|()| due_ms)
}

pub(super) fn advance(
    rows: &mut impl RowsMut,
    OrderClaim { host, token, unix_ms }: OrderClaim,
    step: OrderStep,
    planted: Planted,
) -> Result<(), Stop> {
    let mut record = Record::load(rows, &host)?;
    let order = record.order.take().unwrap_or_default();
    let is_held = matches!(order.stage, Stage::Claimed { token: it, .. } if it == token);
    if !is_held && !planted.has(Bug::OrderWithoutClaim) {
        return Err(Code::LeaseLost.because("the order is no longer this node's").into());
    }
    let due_ms = order.due_ms.max(after(unix_ms, CLAIM_TIME));
    let order = match step {
        OrderStep::Working => Order { due_ms, ..order },
        OrderStep::Challenge(answer) => {
            Order { due_ms, stage: Stage::Claimed { token, challenge: Some(answer) }, ..order }
        }
        OrderStep::Failed(cause) => order.failed(&cause, unix_ms),
        OrderStep::Issued(certificate) => {
            record.set(rows, &CertificateName::exact(host.clone()), Some(&certificate))?;
            // It is new. If the shard's clocks say otherwise, they are wrong.
            let CertificateFacts { starts_unix_ms, expires_unix_ms, .. } = certificate.facts;
            let is_valid = (starts_unix_ms..expires_unix_ms).contains(&unix_ms);
            let issued_ms = if is_valid { unix_ms } else { starts_unix_ms };
            let rest = renewal(certificate.facts, issued_ms).max(RETRY_MIN);
            Order { due_ms: after(unix_ms, rest), ..Order::default() }
        }
    };
    record.order = Some(Order { dated_ms: order.dated_ms.max(unix_ms), ..order });
    Ok(record.store(rows, &host)?)
}
