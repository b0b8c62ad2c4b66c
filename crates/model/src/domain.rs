//! Host names, and the custom domains that services have among them.

use std::{fmt, str::FromStr};

use idna::uts46::{AsciiDenyList, DnsLength, Hyphens, Uts46};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::text::{Invalid, quote, serde_as_text};
use crate::{Code, Digest, Problem};

/// A DNS name in its one spelling: in lower case and Punycode, with no final dot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Host(SmolStr);
serde_as_text!(Host);

impl Host {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Without its first label.
    pub fn parent(&self) -> Option<Host> {
        self.0.split_once('.').map(|(_, parent)| Host(parent.into()))
    }

    /// Whether it is `domain` or lies below that.
    pub fn is_under(&self, domain: &str) -> bool {
        is_under(&self.0, domain)
    }

    /// The custom domain that a request's `Host` names, if it can be one in a cluster with `domain`.
    pub fn custom(authority: &str, domain: &str) -> Option<Host> {
        let host = Some(without_port(authority)).filter(|host| !is_under(host, domain))?;
        host.parse().ok().filter(|host: &Host| host.check_custom(domain).is_ok())
    }

    pub fn check_custom(&self, domain: &str) -> Result<(), Invalid> {
        if self.is_under(domain) {
            return Err(Invalid(format!("{self} is under the cluster's own domain, {domain}")));
        }
        let lone = || Invalid(format!("a custom domain needs a dot, and {self} has none"));
        self.parent().map(drop).ok_or_else(lone)
    }

    /// What a call gets if no service has this domain.
    pub fn unbound(&self, domain: &str) -> Problem {
        Code::ServiceNotFound.because(format_args!("no service has the domain {self}, and that is not of the form <service>.<tenant>.{domain}"))
    }
}

/// Whether `host` is `domain` or lies below that, in any letter case.
pub fn is_under(host: &str, domain: &str) -> bool {
    let host = host.strip_suffix('.').unwrap_or(host).as_bytes();
    let (below, end) = host.split_at(host.len().saturating_sub(domain.len()));
    end.eq_ignore_ascii_case(domain.as_bytes()) && matches!(below, [] | [.., b'.'])
}

/// What is no port stays, and so makes the host invalid.
pub fn without_port(authority: &str) -> &str {
    let is_port = |it: &str| it.is_empty() || !it.starts_with('+') && it.parse::<u16>().is_ok();
    authority.rsplit_once(':').filter(|(_, port)| is_port(port)).map_or(authority, |(host, _)| host)
}

impl FromStr for Host {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Host, Invalid> {
        /// No character takes more than four bytes, and Punycode takes quadratic time.
        const BYTES_MAX: usize = 4 * 254;
        let name = Some(text.strip_suffix('.').unwrap_or(text)).filter(|it| it.len() <= BYTES_MAX);
        let ascii = name.and_then(|name| {
            let (denied, hyphens) = (AsciiDenyList::STD3, Hyphens::CheckFirstLast);
            Uts46::new().to_ascii(name.as_bytes(), denied, hyphens, DnsLength::Verify).ok()
        });
        let rule = match ascii {
            Some(it) if ends_in_number(&it) => "is an IP address, and no name",
            Some(it) => return Ok(Host(it.into())),
            None => {
                "is no DNS name: that has up to 253 characters, in labels of 1 to 63 letters, \
                 digits and inner hyphens, and no scheme, port or wildcard"
            }
        };
        Err(Invalid(format!("{} {rule}", quote(text))))
    }
}

/// Browsers take any such host for an IPv4 address.
fn ends_in_number(name: &str) -> bool {
    let last = name.rsplit_once('.').map_or(name, |(_, last)| last);
    match last.strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|it| it.is_ascii_hexdigit()),
        None => last.bytes().all(|it| it.is_ascii_digit()),
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// An item of `GET S/domains`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainSummary {
    pub host: Host,
    pub created_unix_ms: u64,
    pub tls: crate::certificate::CertificateStatus,
}

/// The DNS TXT record by which one tenant proves that it owns one name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    pub name: String,
    pub value: String,
}

impl Proof {
    /// `seed` is drawn for each tenant, and goes with it.
    pub fn new(seed: Digest, host: &Host) -> Proof {
        let Digest(challenge) = Digest::of_parts(&[&seed.0, host.0.as_bytes()]);
        Proof { name: format!("_torpor-challenge.{host}"), value: hex::encode(&challenge[..16]) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_one_spelling() {
        for text in ["Bücher.Example.", "XN--Bcher-Kva.example:8443", "bücher。example.:"] {
            assert_eq!(Host::custom(text, "apps.test").unwrap().as_str(), "xn--bcher-kva.example");
        }
    }

    #[test]
    fn addresses_malformed_names_and_the_clusters_own_are_no_custom_domains() {
        let long = [format!("{}.com", "a".repeat(64)), "abc.".repeat(63) + "com"];
        let own = ["apps.test", "A.Apps.Test.", "a.b.c.apps.test:80", "a.ａpps。test"];
        let addresses = ["10.0.0.1", "10.1:80", "1.0x7f", "[::1]", "[::1]:80"];
        let malformed = ["", ".", "com", "a..com", "a.com..", "-a.com", "a_b.com", "*.a.com"];
        let others = ["a.com:x", "a.com:65536", "u@a.com", "a.com/", "xn--a.com", "a\0.com"];
        let texts = [&own[..], &addresses, &malformed, &others, &[&long[0], &long[1]]].concat();
        for text in texts {
            assert_eq!(Host::custom(text, "apps.test"), None, "{text}");
        }
        assert!(Host::custom("myapps.test", "apps.test").is_some());
    }
}
