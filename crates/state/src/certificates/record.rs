//! The small row that says what a name has, and the indexes by time that follow it.

use serde::{Deserialize, Serialize};
use torpor_model::certificate::{CertificateFacts, CertificateName, CertificateStatus, Source};
use torpor_model::domain::Host;

use super::orders::SETBACK_MAX_MS;
use super::{Certificate, Order};
use crate::map::Hash;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};

#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    pub exact: Option<CertificateFacts>,
    pub wildcard: Option<CertificateFacts>,
    /// Exactly while the name is bound and has no uploaded certificate.
    pub order: Option<Order>,
}

/// Each row holds a Unix time in milliseconds, and a name.
#[derive(Clone, Copy)]
pub(super) enum Index {
    Orders = 1,
    /// Only of what the operator has uploaded, and so must renew.
    Expiries = 2,
    /// When orders got their due times, from the latest.
    Dates = 3,
}

/// The first row of each index, which a shard's leader keeps in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CertificateOutlook {
    next_order_ms: Option<u64>,
    latest_date_ms: Option<u64>,
    pub first_expiry: Option<(u64, CertificateName)>,
}

fn record_key(host: &Host) -> Key {
    Key::new(Space::Certified).number(Hash::of_host(host).0).name(host.as_str())
}

pub(super) fn certificate_key(name: &CertificateName) -> Key {
    Key::new(Space::Certificate).number(Hash::of_host(&name.host).0).name(&name.to_string())
}

impl Index {
    fn all(self) -> Key {
        Key::new(Space::CertificateTime).bytes(&[self as u8])
    }

    fn key(self, (unix_ms, name): &(u64, CertificateName)) -> Key {
        let place = if matches!(self, Index::Dates) { !unix_ms } else { *unix_ms };
        self.all().number(place).name(&name.to_string()).number(Hash::of_host(&name.host).0)
    }

    pub fn first(self, rows: &impl Rows) -> Result<Option<(u64, CertificateName)>, DiskError> {
        Ok(self.all().scan(rows, &self.all().end(), 1)?.pop())
    }
}

impl CertificateOutlook {
    pub(crate) fn read(rows: &impl Rows) -> Result<Box<CertificateOutlook>, DiskError> {
        Ok(Box::new(CertificateOutlook {
            next_order_ms: Index::Orders.first(rows)?.map(|(unix_ms, _)| unix_ms),
            latest_date_ms: Index::Dates.first(rows)?.map(|(unix_ms, _)| unix_ms),
            first_expiry: Index::Expiries.first(rows)?,
        }))
    }

    /// Since when a claim has had work, if it has any.
    pub fn due_since(&self, now_ms: u64) -> Option<u64> {
        let was_set_back = self.latest_date_ms > Some(now_ms + SETBACK_MAX_MS);
        self.next_order_ms.filter(|it| *it <= now_ms).or(was_set_back.then_some(now_ms))
    }
}

impl Record {
    pub fn load(rows: &impl Rows, host: &Host) -> Result<Record, DiskError> {
        Ok(record_key(host).get(rows)?.unwrap_or_default())
    }

    pub fn store(&self, rows: &mut impl RowsMut, host: &Host) -> Result<(), DiskError> {
        for (index, row) in Record::load(rows, host)?.index_rows(host) {
            rows.delete(&index.key(&row).0)?;
        }
        for (index, row) in self.index_rows(host) {
            index.key(&row).put(rows, &row)?;
        }
        match *self == Record::default() {
            true => rows.delete(&record_key(host).0),
            false => record_key(host).put(rows, self),
        }
    }

    fn index_rows(&self, host: &Host) -> impl Iterator<Item = (Index, (u64, CertificateName))> {
        let expiry = |facts: Option<CertificateFacts>| {
            facts.filter(|it| it.source == Source::Operator).map(|it| it.expires_unix_ms)
        };
        let times = [
            (Index::Orders, self.order.as_ref().map(|order| order.due_ms), false),
            (Index::Dates, self.order.as_ref().map(|it| it.dated_ms).filter(|it| *it > 0), false),
            (Index::Expiries, expiry(self.exact), false),
            (Index::Expiries, expiry(self.wildcard), true),
        ];
        times.into_iter().filter_map(|(index, unix_ms, is_wildcard)| {
            Some((index, (unix_ms?, CertificateName { host: host.clone(), is_wildcard })))
        })
    }

    /// Stores or deletes one of its certificates. The record itself has yet to be stored.
    pub fn set(
        &mut self,
        rows: &mut impl RowsMut,
        name: &CertificateName,
        certificate: Option<&Certificate>,
    ) -> Result<(), DiskError> {
        let facts = if name.is_wildcard { &mut self.wildcard } else { &mut self.exact };
        *facts = certificate.map(|it| it.facts);
        match certificate {
            Some(certificate) => certificate_key(name).put(rows, certificate),
            None => rows.delete(&certificate_key(name).0),
        }
    }

    pub fn status(&self, name: &CertificateName) -> CertificateStatus {
        match name.is_wildcard {
            true => CertificateStatus { certificate: self.wildcard, order: None },
            false => CertificateStatus {
                certificate: self.exact,
                order: self.order.as_ref().and_then(Order::status),
            },
        }
    }
}
