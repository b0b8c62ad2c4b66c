//! Custom domains. Each is a row at the hash of its name, and one in its shard's list for its service.
//!
//! A service's domains thus lie in every shard. Its own shard knows only that it may have some, and
//! [retires](retirement) them when it is deleted.

pub(crate) mod retirement;

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use torpor_model::domain::{DomainSummary, Host};
use torpor_model::tenant::{AuditAction, Author, TenantState, TokenId};
use torpor_model::{Code, Digest, Generation, Name, Problem, ServiceId};

use self::retirement::Retirement;
use crate::certificates::{self, Certified};
use crate::expiry::GroupClock;
use crate::map::Hash;
use crate::once::{self, Once};
use crate::rows::{DiskError, Key, Rows, RowsMut, Space, Stop};
use crate::{Item, Items, MissingStandings, ShardResponse, Standing, Terms, Token, audit};

/// What a domain is charged to its tenant's storage, with room for a certificate.
pub(crate) const DOMAIN_BYTES: u64 = 24 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    pub service: ServiceId,
    /// The generation that answered `Open`. A deletion after that one ends the binding.
    pub since: Generation,
    pub created_unix_ms: u64,
}

/// All that an entry caches of a name. Any name has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameRow {
    pub service: Option<ServiceId>,
    pub certified: Option<Arc<Certified>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DomainCommand {
    /// `Seed`: that of the tenant's challenges, which is this one unless it had one.
    Seed { tenant: Name, seed: Digest },
    /// `Opened`. It goes to the service's shard before each `Bind`.
    Open(ServiceId),
    /// `Stored`. Without proof, a tenant can only move a name that it has.
    Bind { host: Host, binding: Binding, is_proven: bool, token: Token, author: Option<TokenId> },
    /// `Stored`.
    Unbind { host: Host, service: ServiceId, token: Token, author: Author },
    /// `Retired`. It goes to every shard, and `shard` tells the sender which has answered.
    Retire { retirement: Retirement, shard: Hash },
    /// To the service's shard, once no entry can use any of its old domains.
    Close(Retirement),
    /// `Stored`. As the operator's `Bind`, but only of a name that no other service has.
    BindIfFree { host: Host, binding: Binding, token: Token },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DomainResponse {
    Seed(Digest),
    Opened(Generation),
    Listed(Vec<DomainSummary>),
    Retired {
        shard: Hash,
        has_more: bool,
    },
    /// The binding with this `since` is no repeat, and needs no more proof.
    Bindable(Generation),
    /// Its service is gone, or is another one of the same name.
    Disowned(Box<(Host, Binding)>),
}

/// Comes before a `Bind` with a client's key. The attempt with a proof has the same receipt as the one without, and
/// must not find its rejection there. Gets `Bindable`, or what the `Bind` would get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BindQuery {
    pub host: Host,
    pub binding: Binding,
    pub is_proven: bool,
    /// The `Bind`'s own, and the one that version 0.4 gave it if it had no proof.
    pub tokens: [Token; 2],
}

impl BindQuery {
    pub(crate) fn query(&self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        let (host, tenant) = (&self.host, &self.binding.service.tenant);
        for token in self.tokens {
            let is_bound = || Ok(owner(rows, host)?.as_ref() == Some(&self.binding.service));
            let receipt = receipt(host, tenant, token, None).for_any_owner_if(rows, is_bound)?;
            if let Some(answer @ (Ok(Ok(_)) | Err(_))) = receipt.replay(rows, Result::is_ok)? {
                return Ok(respond(answer.flatten()));
            }
        }
        Ok(match Stop::settle(admit(rows, host, tenant, self.is_proven))? {
            Ok(_) => ShardResponse::Domains(DomainResponse::Bindable(self.binding.since)),
            Err(problem) => ShardResponse::Rejected(problem),
        })
    }
}

fn receipt<'a>(host: &Host, tenant: &'a Name, token: Token, terms: Option<&'a Terms>) -> Once<'a> {
    Once { hash: Hash::of_host(host), token, tenant: Some(tenant), terms }
}

fn respond(result: Result<bool, Problem>) -> ShardResponse {
    result.map_or_else(ShardResponse::Rejected, |created| ShardResponse::Stored { created })
}

fn key(host: &Host) -> Key {
    Key::new(Space::Domain).number(Hash::of_host(host).0).name(host.as_str())
}

fn listing_key(service: &ServiceId, host: &Host) -> Key {
    Key::of_service(Space::DomainListing, service).name(host.as_str()).number(Hash::of_host(host).0)
}

fn binding(rows: &impl Rows, host: &Host) -> Result<Option<Binding>, DiskError> {
    key(host).get(rows)
}

pub(crate) fn owner(rows: &impl Rows, host: &Host) -> Result<Option<ServiceId>, DiskError> {
    Ok(binding(rows, host)?.map(|it| it.service))
}

/// Its row has the hash of the last tenant that has lost the name or given it up, until any tenant gets the name.
fn former_owner_key(host: &Host) -> Key {
    Key::new(Space::LostDomain).number(Hash::of_host(host).0)
}

/// Its row counts how often the name has passed from the tenant to another. It outlasts both.
fn losses_key(tenant: Hash, host: &Host) -> Key {
    former_owner_key(host).number(tenant.0)
}

/// A record that a former owner has left in DNS must not take the name from its next one.
pub(crate) fn challenge(
    rows: &impl Rows,
    tenant: &Name,
    host: &Host,
    seed: Digest,
) -> Result<ShardResponse, DiskError> {
    let losses: Option<u64> = losses_key(Hash::of_tenant(tenant), host).get(rows)?;
    let seed = losses.map_or(seed, |it| Digest::of_parts(&[&seed.0, &it.to_be_bytes()]));
    Ok(ShardResponse::Domains(DomainResponse::Seed(seed)))
}

/// The one place where a name changes hands. An entry of store format 5 `leaves_traces` of no earlier owner.
pub(crate) fn replace(
    rows: &mut impl RowsMut,
    host: &Host,
    next: Option<&Binding>,
    leaves_traces: bool,
) -> Result<(), DiskError> {
    let earlier = owner(rows, host)?;
    if let Some(earlier) = &earlier {
        rows.delete(&listing_key(earlier, host).0)?;
    }
    if earlier.as_ref().map(|it| &it.tenant) != next.map(|it| &it.service.tenant) {
        if let Some(ServiceId { tenant, .. }) = earlier.as_ref().filter(|_| leaves_traces) {
            former_owner_key(host).put(rows, &Hash::of_tenant(tenant))?;
            once::void_certificates(rows, Hash::of_host(host))?;
        }
        if let Some(next) = next.filter(|_| leaves_traces)
            && let Some(former) = former_owner_key(host).get::<Hash>(rows)?
        {
            rows.delete(&former_owner_key(host).0)?;
            if former != Hash::of_tenant(&next.service.tenant) {
                let losses = losses_key(former, host);
                losses.put(rows, &(losses.get(rows)?.unwrap_or(0) + 1u64))?;
            }
        }
        earlier.iter().try_for_each(|_| certificates::released(rows, host))?;
        next.iter().try_for_each(|_| certificates::acquired(rows, host))?;
    }
    let Some(next) = next else { return rows.delete(&key(host).0) };
    listing_key(&next.service, host).put(rows, host)?;
    key(host).put(rows, next)
}

impl NameRow {
    pub(crate) fn query(rows: &impl Rows, host: &Host) -> Result<ShardResponse, DiskError> {
        let name = NameRow::read(rows, host)?;
        let refusal = |it: &ServiceId| MissingStandings::refusal_of_domain(rows, it);
        let refusal = name.service.as_ref().map_or(Ok(None), refusal)?;
        Ok(refusal.map_or(ShardResponse::Name(name), ShardResponse::Rejected))
    }

    pub(crate) fn read(rows: &impl Rows, host: &Host) -> Result<NameRow, DiskError> {
        let mut service = owner(rows, host)?;
        // So no lease on it outlasts the erasure, and meets the next tenant of that name.
        if let Some(owner) = &service
            && Standing::load(rows, &owner.tenant)?.state == TenantState::Deleting
        {
            service = None;
        }
        Ok(NameRow { service, certified: Certified::read(rows, host)?.map(Arc::new) })
    }
}

/// This shard's first domains of a service.
fn bindings(
    rows: &impl Rows,
    service: &ServiceId,
    after: Option<&Host>,
    limit: usize,
) -> Result<Vec<(Host, Binding)>, DiskError> {
    let all = Key::of_service(Space::DomainListing, service);
    let start = after.map_or(all.clone(), |after| all.clone().name(after.as_str()).end());
    let read = |host: Host| match binding(rows, &host)? {
        Some(binding) => Ok((host, binding)),
        None => Err(DiskError::Damaged(format!("the listed domain {host} has no row"))),
    };
    start.scan(rows, &all.end(), limit)?.into_iter().map(read).collect()
}

pub(crate) fn list(
    rows: &impl Rows,
    service: &ServiceId,
    after: Option<&Host>,
    limit: usize,
) -> Result<ShardResponse, DiskError> {
    let mut listed = Vec::new();
    for (host, Binding { created_unix_ms, .. }) in bindings(rows, service, after, limit)? {
        listed.push(DomainSummary {
            tls: certificates::status(rows, &host)?,
            host,
            created_unix_ms,
        });
    }
    Ok(ShardResponse::Domains(DomainResponse::Listed(listed)))
}

/// A page of this shard's domains, of the services with these hashes.
pub(crate) fn survey(
    rows: &impl Rows,
    services: &RangeInclusive<Hash>,
    after: &[u8],
    limit: usize,
) -> Result<Items, DiskError> {
    let all = || Key::new(Space::DomainListing);
    let start = all().bytes(after).bytes(&[0]).0.max(all().number(services.start().0).0);
    let mut items = Items::new();
    for row in rows.scan(&start, &all().number(services.end().0).bytes(&[u8::MAX]).0, limit)? {
        let host = crate::rows::decode(&row.value)?;
        let found = binding(rows, &host)?.map(|it| Item::Domain(Box::new((host, it))));
        items.extend(found.map(|item| (row.key.slice(1..), item)));
    }
    Ok(items)
}

/// Removes a binding that its service's shard has disowned, unless it has been made again.
pub(crate) fn disown(rows: &mut impl RowsMut, host: &Host, old: Binding) -> Result<(), DiskError> {
    if binding(rows, host)? == Some(old) { replace(rows, host, None, true) } else { Ok(()) }
}

impl DomainCommand {
    /// Given the service that its name leads to.
    fn is_in_effect(&self, owner: &Option<ServiceId>) -> bool {
        match self {
            DomainCommand::Bind { binding, .. } | DomainCommand::BindIfFree { binding, .. } => {
                owner.as_ref() == Some(&binding.service)
            }
            DomainCommand::Unbind { service, .. } => owner.as_ref() != Some(service),
            _ => false,
        }
    }

    pub(crate) fn apply<R: RowsMut>(
        self,
        rows: &mut R,
        clock: &mut GroupClock,
        terms: Option<&Terms>,
    ) -> Result<ShardResponse, DiskError> {
        let leaves_traces = terms.is_some();
        if let (DomainCommand::Bind { host, binding, token, .. }, true) = (&self, leaves_traces)
            && owner(rows, host)?.as_ref() == Some(&binding.service)
            && let receipt = receipt(host, &binding.service.tenant, *token, terms)
            && let Some(refusal) = once::count_uncharged(rows, clock, receipt)?
        {
            return Ok(ShardResponse::Rejected(refusal));
        }
        let mut once =
            |rows: &mut R, (host, tenant), (author, token), change: &dyn Fn(&mut R) -> Changed| {
                let (once, earlier) = (receipt(host, tenant, token, terms), owner(rows, host)?);
                let once = once.for_any_owner_if(rows, || Ok(self.is_in_effect(&earlier)))?;
                // A receipt is stored, and so holds no `ShardResponse`.
                let result = once.apply(rows, clock, change, Result::is_ok)?;
                record(rows, clock, (host, earlier), (author, token))?;
                Ok(respond(result.flatten()))
            };
        match &self {
            DomainCommand::Seed { tenant, seed } => {
                if let Some(refusal) = Standing::load(rows, tenant)?.refusal(tenant) {
                    return Ok(ShardResponse::Rejected(refusal));
                }
                let key = Key::of_tenant(Space::ChallengeSeed, tenant);
                let seed = key.get(rows)?.unwrap_or(*seed);
                key.put(rows, &seed).map(|()| ShardResponse::Domains(DomainResponse::Seed(seed)))
            }
            DomainCommand::Open(service) => retirement::open(rows, service, terms.is_some()),
            DomainCommand::Bind { host, binding, is_proven, token, author } => {
                let author = Author { token: *author, unix_ms: binding.created_unix_ms };
                once(rows, (host, &binding.service.tenant), (author, *token), &|rows| {
                    bind(rows, host, binding, *is_proven, leaves_traces)
                })
            }
            DomainCommand::BindIfFree { host, binding, token } => {
                let author = Author { token: None, unix_ms: binding.created_unix_ms };
                once(rows, (host, &binding.service.tenant), (author, *token), &|rows| match owner(
                    rows, host,
                )?
                .filter(|it| *it != binding.service)
                {
                    Some(other) => {
                        Ok(Err(Code::Conflict.because(format_args!("{other} has {host} now"))))
                    }
                    None => bind(rows, host, binding, true, leaves_traces),
                })
            }
            DomainCommand::Unbind { host, service, token, author } => {
                once(rows, (host, &service.tenant), (*author, *token), &|rows| {
                    unbind(rows, host, service, leaves_traces)
                })
            }
            DomainCommand::Retire { retirement, shard } => {
                retirement.advance(rows, *shard, leaves_traces)
            }
            DomainCommand::Close(it) => it.close(rows).map(|()| ShardResponse::Nothing),
        }
    }
}

/// Tells the audit trails of those whom it concerns, if a command has taken a name from its `earlier` service.
fn record(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    (host, earlier): (&Host, Option<ServiceId>),
    (author, token): (Author, Token),
) -> Result<(), DiskError> {
    let next = owner(rows, host)?;
    let mut tell = |service, author, action| {
        audit::record_domain(rows, clock, (service, host), (author, token), action)
    };
    match (&earlier, &next) {
        _ if earlier == next => return Ok(()),
        (Some(earlier), Some(next)) if earlier.tenant != next.tenant => {
            tell(earlier, Author { token: None, ..author }, AuditAction::LoseDomain)?;
        }
        (Some(earlier), _) => tell(earlier, author, AuditAction::RemoveDomain)?,
        (None, _) => {}
    }
    next.iter().try_for_each(|next| tell(next, author, AuditAction::AddDomain))
}

/// Whether the service has gained a domain.
type Changed = Result<Result<bool, Problem>, DiskError>;

/// Whether the tenant may bind the name. Returns the binding that it has already.
fn admit(
    rows: &impl Rows,
    host: &Host,
    tenant: &Name,
    is_proven: bool,
) -> Result<Option<Binding>, Stop> {
    Standing::refusal_of_addition(rows, tenant)?.map_or(Ok(()), Err)?;
    let own = binding(rows, host)?.filter(|it| it.service.tenant == *tenant);
    if own.is_none() && !is_proven {
        let detail = format_args!("{tenant} has not proved that it owns {host}");
        return Err(Code::DomainUnproven.because(detail).into());
    }
    Ok(own)
}

fn bind(
    rows: &mut impl RowsMut,
    host: &Host,
    next: &Binding,
    is_proven: bool,
    leaves_traces: bool,
) -> Changed {
    match Stop::settle(admit(rows, host, &next.service.tenant, is_proven))? {
        Err(problem) => Ok(Err(problem)),
        Ok(Some(own)) if own.service == next.service => {
            let renewed = Binding { since: own.since.max(next.since), ..own };
            replace(rows, host, Some(&renewed), leaves_traces).map(|()| Ok(false))
        }
        _ => replace(rows, host, Some(next), leaves_traces).map(|()| Ok(true)),
    }
}

fn unbind(
    rows: &mut impl RowsMut,
    host: &Host,
    service: &ServiceId,
    leaves_traces: bool,
) -> Changed {
    if owner(rows, host)?.as_ref() != Some(service) {
        return Ok(Err(Code::NotFound.because(format_args!("{service} has no domain {host}"))));
    }
    replace(rows, host, None, leaves_traces).map(|()| Ok(false))
}
