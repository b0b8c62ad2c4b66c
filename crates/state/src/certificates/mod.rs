//! Certificates, and the [orders](orders) that renew them.
//!
//! A name's rows lie at its hash, beside its binding. So the entry that stores a certificate also checks
//! who owns the name, and the entry that takes a name from its tenant also takes the certificate.
//! A wildcard lies at the hash of the name that follows its star. Private keys arrive sealed.

mod orders;
mod record;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::certificate::{AcmeBody, CertificateFacts, CertificateName, CertificateStatus};
use torpor_model::domain::Host;
use torpor_model::secret::Sealed;
use torpor_model::tenant::{AuditAction, Author};
use torpor_model::{Code, Digest, Name, ServiceId};

use self::orders::Order;
pub use self::orders::{CLAIM_TIME, ORDER_GAP, ORDERS_AT_ONCE, OrderClaim, OrderStep};
pub use self::record::CertificateOutlook;
use self::record::Record;
use crate::map::Hash;
use crate::once::{self, Once};
use crate::planted::{Bug, Planted};
use crate::rows::{DiskError, Key, Rows, RowsMut, Space, Stop};
use crate::{GroupClock, ShardResponse, Standing, Terms, Token, audit, domains};

/// Where the cluster's one ACME account lies.
pub(crate) const ACCOUNT_HASH: Hash = Hash(0);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub facts: CertificateFacts,
    /// DER, from the leaf on.
    pub chain: Vec<Bytes>,
    pub key: Sealed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcmeAccount {
    pub authority: AcmeBody,
    pub url: String,
    pub key: Sealed,
}

/// What a handshake must know of a name. It is small, as entries read it again for each lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified {
    pub exact: Option<Digest>,
    pub wildcard: Option<Digest>,
    /// The answer to the challenge of an order that is under way.
    pub challenge: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CertificateChange {
    /// `by` is None for the operator.
    Edit {
        name: CertificateName,
        by: Option<Name>,
        edit: Edit,
        author: Author,
    },
    /// None turns ACME off.
    Account(Option<AcmeAccount>),
    /// Claims an order that is due in the shard with this hash, if there is one.
    Claim {
        shard: Hash,
        unix_ms: u64,
    },
    Order(OrderClaim, OrderStep),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    Put(Certificate),
    Delete,
    /// Makes its order due.
    Renew,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CertificateQuery {
    Status { name: CertificateName, by: Option<Name> },
    Certificate(CertificateName),
    Account,
}

/// Receipts store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CertificateReply {
    Nothing,
    Status(CertificateStatus),
    Certificate(Certificate),
    Account(AcmeAccount),
    Claimed(OrderClaim),
    /// Of all the shards that a node leads.
    Outlook {
        is_due: bool,
        first_expiry: Option<(u64, CertificateName)>,
    },
}

fn account_key() -> Key {
    Key::new(Space::Certificate).number(ACCOUNT_HASH.0).name("")
}

fn respond(result: Result<CertificateReply, torpor_model::Problem>) -> ShardResponse {
    result.map_or_else(ShardResponse::Rejected, |it| ShardResponse::Certificates(it.into()))
}

impl CertificateChange {
    pub fn hash(&self) -> Hash {
        match self {
            CertificateChange::Edit { name, .. } => Hash::of_host(&name.host),
            CertificateChange::Account(_) => ACCOUNT_HASH,
            CertificateChange::Claim { shard, .. } => *shard,
            CertificateChange::Order(claim, _) => Hash::of_host(&claim.host),
        }
    }

    pub(crate) fn apply<R: RowsMut>(
        self,
        rows: &mut R,
        clock: &mut GroupClock,
        (token, terms): (Token, Option<&Terms>),
        planted: Planted,
    ) -> Result<ShardResponse, DiskError> {
        let owner = match &self {
            CertificateChange::Edit { name, .. } if !name.is_wildcard => {
                domains::owner(rows, &name.host)?
            }
            _ => None,
        };
        let once =
            Once { hash: self.hash(), token, tenant: owner.as_ref().map(|it| &it.tenant), terms };
        if let (CertificateChange::Edit { edit: Edit::Renew, .. }, Some(_)) = (&self, terms)
            && let Some(refusal) = once::count_uncharged(rows, clock, once)?
        {
            return Ok(ShardResponse::Rejected(refusal));
        }
        let (deed, mut is_made) = (self.deed(), false);
        let make = |rows: &mut R| {
            Stop::settle(self.make(rows, (token, terms), planted))
                .inspect(|it| is_made = it.is_ok())
        };
        let result = once.apply(rows, clock, make, Result::is_ok)?.flatten();
        if let Some((host, author, action)) = deed.filter(|_| is_made)
            && let Some(service) = owner
        {
            audit::record_domain(rows, clock, (&service, &host), (author, token), action)?;
        }
        Ok(respond(result))
    }

    /// What the audit trail of the name's owner gets, if it has one.
    fn deed(&self) -> Option<(Host, Author, AuditAction)> {
        let CertificateChange::Edit { name, edit, author, .. } = self else { return None };
        let action = match edit {
            Edit::Put(_) => AuditAction::SetCertificate,
            Edit::Delete => AuditAction::DeleteCertificate,
            Edit::Renew => return None,
        };
        (!name.is_wildcard).then(|| (name.host.clone(), *author, action))
    }

    fn make(
        self,
        rows: &mut impl RowsMut,
        (token, terms): (Token, Option<&Terms>),
        planted: Planted,
    ) -> Result<CertificateReply, Stop> {
        match self {
            CertificateChange::Edit { name, by, edit, .. } => {
                if let Some(tenant) = by.as_ref().filter(|_| !planted.has(Bug::CertifyAnyName)) {
                    check_owner(rows, &name, tenant)?;
                }
                if !name.is_wildcard
                    && (by.is_some() || terms.is_some())
                    && let Some(ServiceId { tenant, .. }) = domains::owner(rows, &name.host)?
                {
                    Standing::load(rows, &tenant)?.refusal(&tenant).map_or(Ok(()), Err)?;
                }
                return edit.make(rows, &name).map(CertificateReply::Status);
            }
            CertificateChange::Claim { unix_ms, .. } => {
                let claim = orders::claim(rows, (token, terms), unix_ms, planted)?;
                return Ok(claim.map_or(CertificateReply::Nothing, CertificateReply::Claimed));
            }
            CertificateChange::Account(Some(account)) => account_key().put(rows, &account)?,
            CertificateChange::Account(None) => rows.delete(&account_key().0)?,
            CertificateChange::Order(claim, step) => orders::advance(rows, claim, step, planted)?,
        }
        Ok(CertificateReply::Nothing)
    }
}

impl Edit {
    fn make(
        self,
        rows: &mut impl RowsMut,
        name: &CertificateName,
    ) -> Result<CertificateStatus, Stop> {
        let mut record = Record::load(rows, &name.host)?;
        let is_bound = !name.is_wildcard && domains::owner(rows, &name.host)?.is_some();
        match self {
            Edit::Put(certificate) => {
                record.set(rows, name, Some(&certificate))?;
                record.order.take_if(|_| !name.is_wildcard);
            }
            Edit::Delete if record.status(name).certificate.is_none() => {
                return Err(Code::NotFound.because(format!("{name} has no certificate")).into());
            }
            Edit::Delete => {
                record.set(rows, name, None)?;
                if is_bound {
                    record.order.get_or_insert_default().hasten();
                }
            }
            Edit::Renew => {
                let order = record.order.as_mut().filter(|_| is_bound).ok_or_else(|| {
                    Code::Conflict.because(match is_bound {
                        true => format!("{name} has an uploaded certificate: delete that first"),
                        false => {
                            format!("{name} is no custom domain, so nothing is ordered for it")
                        }
                    })
                });
                order?.hasten();
            }
        }
        record.store(rows, &name.host)?;
        Ok(record.status(name))
    }
}

/// The refusal does not tell whether another tenant has the name.
fn check_owner(rows: &impl Rows, name: &CertificateName, tenant: &Name) -> Result<(), Stop> {
    let detail = match domains::owner(rows, &name.host)? {
        _ if name.is_wildcard => "a wildcard's certificate needs the operator's token".into(),
        Some(owner) if owner.tenant == *tenant => return Ok(()),
        _ => format!("{name} is no domain of the tenant {tenant}: add it with `torpor domain add`"),
    };
    Err(Code::Forbidden.because(detail).into())
}

impl CertificateQuery {
    pub fn hash(&self) -> Hash {
        match self {
            CertificateQuery::Status { name, .. } | CertificateQuery::Certificate(name) => {
                Hash::of_host(&name.host)
            }
            CertificateQuery::Account => ACCOUNT_HASH,
        }
    }

    pub(crate) fn query(&self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        Stop::settle(self.find(rows)).map(respond)
    }

    fn find(&self, rows: &impl Rows) -> Result<CertificateReply, Stop> {
        let found = match self {
            CertificateQuery::Status { name, by } => {
                by.iter().try_for_each(|tenant| check_owner(rows, name, tenant))?;
                Some(CertificateReply::Status(Record::load(rows, &name.host)?.status(name)))
            }
            CertificateQuery::Certificate(name) => {
                record::certificate_key(name).get(rows)?.map(CertificateReply::Certificate)
            }
            CertificateQuery::Account => account_key().get(rows)?.map(CertificateReply::Account),
        };
        Ok(found.unwrap_or(CertificateReply::Nothing))
    }
}

impl crate::Row {
    /// Whether it is of no use without the key of secrets.
    pub fn has_private_key(&self) -> bool {
        self.key.starts_with(&[Space::Certificate as u8])
    }
}

impl Certified {
    /// None if there is nothing to know.
    pub(crate) fn read(rows: &impl Rows, host: &Host) -> Result<Option<Certified>, DiskError> {
        let Record { exact, wildcard, order } = Record::load(rows, host)?;
        let [exact, wildcard] = [exact, wildcard].map(|it| it.map(|facts| facts.digest));
        let found = Certified { exact, wildcard, challenge: order.and_then(|it| it.challenge()) };
        Ok(Some(found).filter(|it| *it != Certified::default()))
    }
}

pub(crate) fn status(rows: &impl Rows, host: &Host) -> Result<CertificateStatus, DiskError> {
    Ok(Record::load(rows, host)?.status(&CertificateName::exact(host.clone())))
}

/// A tenant has got the name. It needs an order, unless the operator has put a certificate there beforehand.
pub(crate) fn acquired(rows: &mut impl RowsMut, host: &Host) -> Result<(), DiskError> {
    let record = Record::load(rows, host)?;
    Record { order: record.exact.is_none().then(Order::default), ..record }.store(rows, host)
}

/// A tenant has lost the name. It may know the key, so the next owner must not be served with that.
pub(crate) fn released(rows: &mut impl RowsMut, host: &Host) -> Result<(), DiskError> {
    let mut record = Record { order: None, ..Record::load(rows, host)? };
    record.set(rows, &CertificateName::exact(host.clone()), None)?;
    record.store(rows, host)
}
