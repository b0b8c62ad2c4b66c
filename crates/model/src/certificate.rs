//! Certificates that the cluster stores: their names, and what the API shows of them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Invalid;
use crate::domain::Host;

/// A chain with its key, as PEM.
pub const CERTIFICATE_BYTES_MAX: usize = 32 << 10;

/// `shop.example.com`, or `*.example.com` for all names one label below that host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CertificateName {
    pub host: Host,
    pub is_wildcard: bool,
}

impl CertificateName {
    pub fn exact(host: Host) -> CertificateName {
        CertificateName { host, is_wildcard: false }
    }

    /// The wildcard that would cover `host`.
    pub fn above(host: &Host) -> Option<CertificateName> {
        Some(CertificateName { host: host.parent()?, is_wildcard: true })
    }
}

impl FromStr for CertificateName {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<CertificateName, Invalid> {
        let below = text.strip_prefix("*.");
        Ok(CertificateName { host: below.unwrap_or(text).parse()?, is_wildcard: below.is_some() })
    }
}

impl fmt::Display for CertificateName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", if self.is_wildcard { "*." } else { "" }, self.host.as_str())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Operator,
    Tenant,
    Acme,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateFacts {
    pub source: Source,
    /// Of the whole chain, in DER.
    pub digest: crate::Digest,
    /// Between these two, every certificate of the chain is valid.
    pub starts_unix_ms: u64,
    pub expires_unix_ms: u64,
}

/// How ordering a name's certificate by ACME is going.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderStatus {
    /// None while an order is under way, or about to be.
    pub next_unix_ms: Option<u64>,
    /// In a row, with the cause of the last.
    pub failures: u32,
    pub error: Option<String>,
}

/// The answer to `GET /v1/certificates/{name}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateStatus {
    pub certificate: Option<CertificateFacts>,
    pub order: Option<OrderStatus>,
}

/// The body of `PUT /v1/cluster/acme`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AcmeBody {
    pub directory: String,
    /// PEM. Trusted for the directory's own HTTPS, in place of the public roots.
    #[serde(default)]
    pub directory_ca: Option<String>,
}

/// The answer to `GET /v1/cluster/acme`. Both are absent while ACME is off.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcmeStatus {
    pub directory: Option<String>,
    pub account: Option<String>,
}
