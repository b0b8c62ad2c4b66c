//! Tenants: their quotas, tokens, audit trail and usage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::text::{Invalid, quote, serde_as_text};
use crate::{Digest, Generation, Limits, Name, Size, Span};

/// What one service may keep in its key-value stores, unless its tenant has a quota for that.
pub const KEY_VALUE_BYTES_DEFAULT: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Quota {
    Services,
    /// Uploads, history, recorded outcomes and key-value data.
    StorageBytes,
    /// For each service.
    KeyValueBytes,
    DeploysPerMinute,
    ConcurrentCalls,
    CallsPerSecond,
    /// This and the next three are ceilings on the limits of each new revision.
    MaxMemoryBytes,
    MaxTimeoutMs,
    MaxCpuMs,
    MaxKeyRetentionMs,
    CpuMsPerSecond,
    /// WebSockets and event streams that nodes hold.
    Connections,
    DeliveriesPerSecond,
}

impl Quota {
    pub fn as_str(self) -> &'static str {
        match self {
            Quota::Services => "services",
            Quota::StorageBytes => "storage_bytes",
            Quota::KeyValueBytes => "key_value_bytes",
            Quota::DeploysPerMinute => "deploys_per_minute",
            Quota::ConcurrentCalls => "concurrent_calls",
            Quota::CallsPerSecond => "calls_per_second",
            Quota::CpuMsPerSecond => "cpu_ms_per_second",
            Quota::Connections => "connections",
            Quota::DeliveriesPerSecond => "deliveries_per_second",
            Quota::MaxMemoryBytes => "max_memory_bytes",
            Quota::MaxTimeoutMs => "max_timeout_ms",
            Quota::MaxCpuMs => "max_cpu_ms",
            Quota::MaxKeyRetentionMs => "max_key_retention_ms",
        }
    }

    pub fn is_ceiling(self) -> bool {
        (Quota::MaxMemoryBytes..=Quota::MaxKeyRetentionMs).contains(&self)
    }
}

/// What is absent has no limit.
pub type Quotas = BTreeMap<Quota, u64>;

/// The body of `PUT /v1/tenants/{tenant}`. `null` lifts a quota, and one that is absent stays.
pub type QuotaChanges = BTreeMap<Quota, Option<u64>>;

pub fn validate(changes: &QuotaChanges) -> Result<(), Invalid> {
    let needs_one = |it: Quota| {
        it.is_ceiling()
            || matches!(it, Quota::ConcurrentCalls | Quota::CallsPerSecond | Quota::CpuMsPerSecond)
            || it == Quota::DeliveriesPerSecond
    };
    match changes.iter().find(|(quota, limit)| needs_one(**quota) && **limit == Some(0)) {
        Some((quota, _)) => Err(Invalid(format!("{} must be at least 1", quota.as_str()))),
        None => Ok(()),
    }
}

/// Names the first of the limits that is above its ceiling.
pub fn check_ceilings(limits: &Limits, quotas: &Quotas) -> Result<(), Invalid> {
    fn within<T: Ord + fmt::Display>(key: &str, it: T, ceiling: Option<T>) -> Result<(), Invalid> {
        let too_high =
            |most| Invalid(format!("limits.{key} is {it}, and this tenant may set at most {most}"));
        ceiling.filter(|most| it > *most).map(too_high).map_or(Ok(()), Err)
    }
    let span = |quota| quotas.get(&quota).map(|ms| Span(Duration::from_millis(*ms)));
    within("memory", limits.memory, quotas.get(&Quota::MaxMemoryBytes).copied().map(Size))?;
    within("timeout", limits.timeout, span(Quota::MaxTimeoutMs))?;
    within("cpu", limits.cpu, span(Quota::MaxCpuMs))?;
    within("key_retention", limits.key_retention, span(Quota::MaxKeyRetentionMs))
}

/// What a tenant's quotas on services and storage are measured against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub services: u64,
    pub storage_bytes: u64,
}

impl Holdings {
    pub fn plus(self, other: Holdings) -> Holdings {
        self.combine(other, u64::saturating_add)
    }

    /// Stops at zero.
    pub fn less(self, other: Holdings) -> Holdings {
        self.combine(other, u64::saturating_sub)
    }

    fn combine(self, other: Holdings, by: fn(u64, u64) -> u64) -> Holdings {
        Holdings {
            services: by(self.services, other.services),
            storage_bytes: by(self.storage_bytes, other.storage_bytes),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TenantState {
    #[default]
    Active,
    Suspended,
    Deleting,
}

impl TenantState {
    /// Completes "the tenant is".
    pub fn describe(self) -> &'static str {
        match self {
            TenantState::Active => "active",
            TenantState::Suspended => "suspended",
            TenantState::Deleting => "being deleted",
        }
    }
}

/// One tenant's time with its name. A name can be deleted and given out again, and word of that can come late.
/// So whoever uses something that a tenant has left compares its number, or its generation, with this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// Zero for the name's first owner. A later one has the number of the deletion before it.
    pub number: u64,
    /// Generations up to this were an earlier owner's.
    pub floor: Generation,
}

impl Ownership {
    pub fn came_after(self, generation: Generation) -> bool {
        self.floor > Generation(0) && generation <= self.floor
    }
}

/// A tenant by its name and the number of its [`Ownership`]: `acme` for the name's first owner, or else `acme@3`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Owner {
    pub tenant: Name,
    pub number: u64,
}

impl TryFrom<String> for Owner {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Owner, Invalid> {
        let (tenant, number) = text.split_once('@').unwrap_or((&text, "0"));
        let number = number.parse().map_err(|_| {
            Invalid(format!(
                "{} needs a number after its @, as `torpor tenant show` gives it",
                quote(&text)
            ))
        })?;
        Ok(Owner { tenant: tenant.parse()?, number })
    }
}

impl From<Owner> for String {
    fn from(Owner { tenant, number }: Owner) -> String {
        if number == 0 { tenant.to_string() } else { format!("{tenant}@{number}") }
    }
}

/// The answer to `GET /v1/tenants/{tenant}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantStatus {
    pub tenant: Name,
    /// The number of its [`Ownership`].
    #[serde(default)]
    pub ownership: u64,
    pub state: TenantState,
    pub quotas: Quotas,
    pub holdings: Holdings,
    pub usage: Usage,
}

/// The answer to `GET /v1/tenants/{tenant}/state`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TenantStanding {
    pub ownership: u64,
    pub state: TenantState,
}

/// An item of `GET /v1/tenants`, which is ordered by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantSummary {
    pub tenant: Name,
    /// A restore or a recovery has suspended it, as it may have been deleted. The operator's next order ends that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub in_doubt: bool,
}

/// Totals that only rise, so a bill is the difference of two readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub calls: u64,
    pub cpu_us: u64,
    /// Each call's peak memory in mebibytes, times the microseconds that it ran.
    pub memory_mib_us: u64,
    /// Of bodies.
    pub request_bytes: u64,
    pub response_bytes: u64,
    pub key_value_operations: u64,
    /// How long each of its WebSockets and event streams was held.
    #[serde(default)]
    pub connection_ms: u64,
    /// Each published message, times its subscribers.
    #[serde(default)]
    pub deliveries: u64,
}

/// The fields of [`Usage`] that release 0.5.0 had.
pub type Usage0_5 = [u64; 6];

impl From<Usage0_5> for Usage {
    fn from([early @ .., request_bytes, response_bytes, key_value_operations]: Usage0_5) -> Usage {
        Usage { request_bytes, response_bytes, key_value_operations, ..early.into() }
    }
}

/// The first fields of [`Usage`], which are all that builds up to 14d1862 stored.
pub type EarlyUsage = [u64; 3];

impl From<EarlyUsage> for Usage {
    fn from([calls, cpu_us, memory_mib_us]: EarlyUsage) -> Usage {
        Usage { calls, cpu_us, memory_mib_us, ..Usage::default() }
    }
}

impl Usage {
    pub fn of_call(cpu: Duration, run: Duration, memory_bytes: u64) -> Usage {
        let memory_mib_us = ((u128::from(memory_bytes) * run.as_micros()) >> 20) as u64;
        Usage { calls: 1, cpu_us: cpu.as_micros() as u64, memory_mib_us, ..Usage::default() }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Usage) {
        self.calls = self.calls.saturating_add(other.calls);
        self.cpu_us = self.cpu_us.saturating_add(other.cpu_us);
        self.memory_mib_us = self.memory_mib_us.saturating_add(other.memory_mib_us);
        self.request_bytes = self.request_bytes.saturating_add(other.request_bytes);
        self.response_bytes = self.response_bytes.saturating_add(other.response_bytes);
        self.key_value_operations =
            self.key_value_operations.saturating_add(other.key_value_operations);
        self.connection_ms = self.connection_ms.saturating_add(other.connection_ms);
        self.deliveries = self.deliveries.saturating_add(other.deliveries);
    }
}

/// An item of `GET /v1/tenants/{tenant}/usage`, which is ordered by service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceUsage {
    pub service: Name,
    pub usage: Usage,
}

/// In UTC, counted from the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day(pub u32);
serde_as_text!(Day);

impl Day {
    const SECONDS: u64 = 24 * 3600;
    /// The end of the year 9999, beyond which RFC 3339 has no spelling.
    pub const LAST: Day = Day(2_932_896);

    pub fn at(unix: Duration) -> Day {
        Day((unix.as_secs() / Day::SECONDS).min(Day::LAST.0.into()) as u32)
    }
}

impl FromStr for Day {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Day, Invalid> {
        let start = humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok();
        let unix = start.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        unix.map(Day::at)
            .ok_or_else(|| Invalid(format!("{} is no day, such as 2027-01-31", quote(text))))
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let start = UNIX_EPOCH + Duration::from_secs(u64::from(self.0) * Day::SECONDS);
        f.pad(&humantime::format_rfc3339_seconds(start).to_string()[..10])
    }
}

/// An item of `GET /v1/usage`, which is ordered by day and then by tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantDay {
    pub day: Day,
    pub tenant: Name,
    /// The number of its [`Ownership`].
    pub ownership: u64,
    pub usage: Usage,
}

/// The first eight bytes of a token's SHA-256. It names the token, and cannot stand in for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TokenId(pub u64);
serde_as_text!(TokenId);

impl TokenId {
    pub fn of(token: Digest) -> TokenId {
        TokenId(token.prefix())
    }
}

impl FromStr for TokenId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<TokenId, Invalid> {
        let mut bytes = [0; 8];
        // The text is not repeated, because it may be the token itself.
        let invalid = |_| Invalid("a token's ID is 16 hex digits, as the list shows it".into());
        hex::decode_to_slice(text, &mut bytes).map_err(invalid)?;
        Ok(TokenId(u64::from_be_bytes(bytes)))
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What a token may do for its tenant. Stored by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Every token has it.
    Read,
    Logs,
    Deploy,
    Delete,
    Data,
}

impl Scope {
    pub const ALL: [Scope; 5] =
        [Scope::Read, Scope::Logs, Scope::Deploy, Scope::Delete, Scope::Data];

    pub fn as_str(self) -> &'static str {
        match self {
            Scope::Read => "read",
            Scope::Logs => "logs",
            Scope::Deploy => "deploy",
            Scope::Delete => "delete",
            Scope::Data => "data",
        }
    }
}

impl FromStr for Scope {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Scope, Invalid> {
        let unknown =
            || Invalid(format!("the scopes are {}", Scope::ALL.map(Scope::as_str).join(", ")));
        Scope::ALL.into_iter().find(|scope| scope.as_str() == text).ok_or_else(unknown)
    }
}

/// An item of `GET /v1/tenants/{tenant}/tokens`, which is ordered by ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSummary {
    pub id: TokenId,
    pub label: String,
    /// None for a token from a version that did not record it.
    pub created_unix_ms: Option<u64>,
    /// It opens nothing, because a recovery may have lost its revocation.
    pub suspended: bool,
    /// None if it may do all that its tenant may.
    pub scopes: Option<BTreeSet<Scope>>,
    pub expires_unix_ms: Option<u64>,
}

/// The body of `POST /v1/tenants/{tenant}/tokens`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TokenBody {
    pub label: String,
    /// The token's random part, in hex. A client that draws it has the same token in each attempt.
    pub secret: Option<String>,
    pub scopes: Option<BTreeSet<Scope>>,
    pub expires_in: Option<Span>,
}

impl TokenBody {
    pub const SECRET_BYTES: usize = 32;

    pub fn validate(&self) -> Result<(), Invalid> {
        const BYTES_MAX: usize = 128;
        let digits = 2 * Self::SECRET_BYTES;
        let is_secret =
            |it: &String| it.len() == digits && it.bytes().all(|it| it.is_ascii_hexdigit());
        if !self.secret.as_ref().is_none_or(is_secret) {
            return Err(Invalid(format!("the secret must be {digits} random hex digits")));
        }
        if self.scopes.as_ref().is_some_and(BTreeSet::is_empty) {
            return Err(Invalid("scopes must name at least one, or be left out for all".into()));
        }
        if self.expires_in.is_some_and(|Span(span)| span < Duration::from_secs(1)) {
            return Err(Invalid("expires_in must be at least 1s".into()));
        }
        if self.label.len() <= BYTES_MAX && !self.label.contains(char::is_control) {
            return Ok(());
        }
        let label = quote(&self.label);
        Err(Invalid(format!("the label {label} is not one line of up to {BYTES_MAX} bytes")))
    }
}

/// Who has asked for a change, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// None for the operator.
    pub token: Option<TokenId>,
    pub unix_ms: u64,
}

/// An item of `GET /v1/tenants/{tenant}/audit`, which is ordered from the newest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    pub unix_ms: u64,
    /// The tenant's token that asked for it. None for the operator's.
    pub token: Option<TokenId>,
    pub action: AuditAction,
    pub service: Option<Name>,
    pub generation: Option<Generation>,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAction {
    Deploy,
    Rollout,
    Rollback,
    Delete,
    SetSecret,
    DeleteSecret,
    CreateTenant,
    SetQuotas,
    AddToken,
    RevokeToken,
    ReinstateToken,
    Prune,
    SuspendTenant,
    ResumeTenant,
    AddDomain,
    RemoveDomain,
    /// It has gone to another tenant, whose token is not shown.
    LoseDomain,
    SetCertificate,
    DeleteCertificate,
    Hold,
    LiftHold,
}
