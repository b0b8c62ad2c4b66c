//! What a revision's capabilities allow. Whatever is not listed is denied.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::ops::Range;
use std::str::FromStr;

use ipnet::IpNet;

use crate::Capabilities;
use crate::call::Scheme;
use crate::host_call::HostCall;
use crate::host_call::socket::{Resolved, SocketCall};
use crate::text::{Invalid, quote};

/// For each of the three lists.
const GRANTS_MAX: usize = 64;
pub const STORE_NAME_BYTES_MAX: usize = 63;
const HOST_BYTES_MAX: usize = 253;
/// A guest reaches its tenant's service `billing` at `http://billing.torpor.internal/`.
pub const SERVICE_DOMAIN: &str = ".torpor.internal";
/// In place of a service's name, it reaches the caller's own files. That needs no grant.
pub const OWN_FILES: &str = "own-files";

pub fn validate_store(name: &str) -> Result<(), Invalid> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    match name.len() <= STORE_NAME_BYTES_MAX && name.bytes().all(plain) {
        true => Ok(()),
        false => Err(Invalid(format!(
            "the store {} needs a name of up to {STORE_NAME_BYTES_MAX} letters, digits, \
             hyphens and underscores",
            quote(name)
        ))),
    }
}

impl Capabilities {
    pub fn validate(&self) -> Result<(), Invalid> {
        let Capabilities { allowed_outbound_hosts, allowed_services, key_value_stores } = self;
        for (list, count) in [
            ("allowed_outbound_hosts", allowed_outbound_hosts.len()),
            ("allowed_services", allowed_services.len()),
            ("key_value_stores", key_value_stores.len()),
        ] {
            if count > GRANTS_MAX {
                return Err(Invalid(format!("{list} has up to {GRANTS_MAX} entries, not {count}")));
            }
        }
        for pattern in allowed_outbound_hosts {
            pattern.parse::<Pattern>()?;
        }
        key_value_stores.iter().try_for_each(|store| validate_store(store))
    }

    /// The error names the grant that is missing.
    pub fn check(&self, call: &HostCall, resolved: &Resolved) -> Result<(), String> {
        let (wanted, list) = match call {
            HostCall::Outbound(it) if self.allows(it.request.scheme, &it.request.authority) => {
                return Ok(());
            }
            HostCall::Service(it) if self.allowed_services.contains(&it.service) => return Ok(()),
            HostCall::Service(it) if it.service.as_str() == OWN_FILES => return Ok(()),
            HostCall::KeyValue(it) if self.key_value_stores.contains(&it.store) => return Ok(()),
            HostCall::Publish(_) => return Ok(()),
            HostCall::Outbound(it) => {
                let origin = format!("{}://{}", it.request.scheme.as_str(), it.request.authority);
                (origin, "allowed_outbound_hosts")
            }
            HostCall::Socket(it) => match self.missing_for(it, resolved) {
                Some(target) => (format!("tcp://{target}"), "allowed_outbound_hosts"),
                None => return Ok(()),
            },
            HostCall::Service(it) => (it.service.to_string(), "allowed_services"),
            HostCall::KeyValue(it) => (it.store.clone(), "key_value_stores"),
        };
        Err(format!("{} is not in the service's {list}", quote(&wanted)))
    }

    fn allows(&self, scheme: Scheme, authority: &str) -> bool {
        Origin::new(scheme, authority)
            .is_some_and(|origin| self.patterns().any(|it| it.matches(&origin)))
    }

    /// The host and the port of the grant that it lacks. For a lookup, any port will do.
    fn missing_for(&self, call: &SocketCall, resolved: &Resolved) -> Option<String> {
        let allows = |host: Host, port: Option<u16>| {
            self.patterns().any(|it| it.matches_socket(&host, port))
        };
        match call {
            SocketCall::Lookup(name) => {
                let is_granted = Host::parse(name).is_some_and(|host| allows(host, None));
                (!is_granted).then(|| format!("{name}:PORT"))
            }
            SocketCall::Connect(to) => {
                let (hosts, port) = (|| resolved.hosts_of(to.ip()), to.port());
                let is_granted = hosts().any(|host| allows(host, Some(port)));
                hosts().next().filter(|_| !is_granted).map(|host| format!("{host}:{port}"))
            }
        }
    }

    fn patterns(&self) -> impl Iterator<Item = Pattern> {
        self.allowed_outbound_hosts.iter().filter_map(|it| it.parse().ok())
    }
}

impl Scheme {
    pub fn as_str(self) -> &'static str {
        match self {
            Scheme::Http => "http",
            Scheme::Https => "https",
        }
    }

    fn port(self) -> u16 {
        match self {
            Scheme::Http => 80,
            Scheme::Https => 443,
        }
    }
}

/// Where a request goes. The grant is checked on this, and the connection is made to this, so the
/// two cannot read an authority differently.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin {
    pub scheme: Scheme,
    pub host: Host,
    pub port: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// In lower case, without a final dot.
    Name(String),
    Address(IpAddr),
}

impl Origin {
    /// None for anything but a host and an optional port, so also for one with a user.
    pub fn new(scheme: Scheme, authority: &str) -> Option<Origin> {
        let (host, port) = split_port(authority);
        let port = port.map_or(Some(scheme.port()), port_number)?;
        Some(Origin { scheme, host: Host::parse(host)?, port })
    }
}

impl fmt::Display for Host {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Host::Name(name) => name.fmt(to),
            Host::Address(IpAddr::V4(address)) => address.fmt(to),
            Host::Address(IpAddr::V6(address)) => write!(to, "[{address}]"),
        }
    }
}

impl Host {
    pub fn parse(text: &str) -> Option<Host> {
        if let Some(inner) = text.strip_prefix('[') {
            return Some(Host::Address(inner.strip_suffix(']')?.parse::<Ipv6Addr>().ok()?.into()));
        }
        if let Ok(address) = text.parse() {
            return Some(Host::Address(IpAddr::V4(address)));
        }
        let name = text.strip_suffix('.').unwrap_or(text);
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let is_label = |label: &str| !label.is_empty() && label.bytes().all(plain);
        // Resolvers read a name that ends in a number as an address in some older notation.
        let numeric = name.rsplit('.').next()?.starts_with(|it: char| it.is_ascii_digit());
        (name.len() <= HOST_BYTES_MAX && name.split('.').all(is_label) && !numeric)
            .then(|| Host::Name(name.to_ascii_lowercase()))
    }
}

fn split_port(authority: &str) -> (&str, Option<&str>) {
    match authority.rsplit_once(':') {
        Some((host, port)) if !port.contains(']') => (host, Some(port)),
        _ => (authority, None),
    }
}

fn port_number(text: &str) -> Option<u16> {
    text.bytes().all(|byte| byte.is_ascii_digit()).then(|| text.parse().ok())?
}

/// One entry of `allowed_outbound_hosts`.
struct Pattern {
    hosts: Hosts,
    protocol: Protocol,
}

/// Neither allows the other. The scheme `*` stands only for those of HTTP.
enum Protocol {
    Http {
        /// None for either.
        scheme: Option<Scheme>,
        /// None for the scheme's own.
        ports: Option<Range<u32>>,
    },
    Tcp {
        ports: Range<u32>,
    },
}

enum Hosts {
    Any,
    One(Host),
    /// With its leading dot.
    Under(String),
    Network(IpNet),
}

impl Hosts {
    fn contain(&self, host: &Host) -> bool {
        match (self, host) {
            (Hosts::Any, _) => true,
            (Hosts::One(one), host) => one == host,
            (Hosts::Under(suffix), Host::Name(name)) => name.ends_with(suffix),
            (Hosts::Network(network), Host::Address(address)) => network.contains(address),
            _ => false,
        }
    }
}

impl Pattern {
    fn matches_socket(&self, host: &Host, port: Option<u16>) -> bool {
        let Protocol::Tcp { ports } = &self.protocol else { return false };
        self.hosts.contain(host) && port.is_none_or(|port| ports.contains(&port.into()))
    }

    fn matches(&self, origin: &Origin) -> bool {
        let Protocol::Http { scheme, ports } = &self.protocol else { return false };
        let port = match ports {
            Some(ports) => ports.contains(&origin.port.into()),
            None => origin.port == origin.scheme.port(),
        };
        port && self.hosts.contain(&origin.host) && scheme.is_none_or(|it| it == origin.scheme)
    }
}

impl FromStr for Pattern {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Pattern, Invalid> {
        let invalid = |rule: &str| Invalid(format!("the outbound host {} {rule}", quote(text)));
        let Some((scheme, rest)) = text.split_once("://") else {
            return Err(invalid("needs a scheme, as in \"https://api.example.com\""));
        };
        let rest = rest.strip_suffix('/').unwrap_or(rest);
        // An IPv6 network has colons of its own.
        let (host, port) =
            if rest.parse::<IpNet>().is_ok() { (rest, None) } else { split_port(rest) };
        let lower = host.to_ascii_lowercase();
        if lower == "self" || lower.ends_with(SERVICE_DOMAIN) || lower.ends_with(".spin.internal") {
            return Err(invalid("names a service, which belongs in allowed_services"));
        }
        let hosts = hosts(host).ok_or_else(|| {
            invalid("needs a name, *.name, an address, a network or *, and may have no path")
        })?;
        let bad_port = || invalid("needs a port such as 8080, 8000..8100 or *");
        let ports = port.map(|port| ports(port).ok_or_else(bad_port)).transpose()?;
        let tcp = |usual: u32| Protocol::Tcp { ports: ports.clone().unwrap_or(usual..usual + 1) };
        let protocol = match scheme.to_ascii_lowercase().as_str() {
            "*" => Protocol::Http { scheme: None, ports },
            "http" => Protocol::Http { scheme: Some(Scheme::Http), ports },
            "https" => Protocol::Http { scheme: Some(Scheme::Https), ports },
            "tcp" => Protocol::Tcp { ports: ports.ok_or_else(bad_port)? },
            "postgres" => tcp(5432),
            "mysql" => tcp(3306),
            "redis" => tcp(6379),
            _ => {
                return Err(invalid(
                    "needs the scheme http, https or *, or for sockets tcp, postgres, mysql or redis",
                ));
            }
        };
        Ok(Pattern { hosts, protocol })
    }
}

fn hosts(text: &str) -> Option<Hosts> {
    if text == "*" {
        return Some(Hosts::Any);
    }
    if let Some(parent) = text.strip_prefix("*.") {
        let Host::Name(name) = Host::parse(parent)? else { return None };
        return Some(Hosts::Under(format!(".{name}")));
    }
    text.parse().ok().map(Hosts::Network).or_else(|| Host::parse(text).map(Hosts::One))
}

/// The end of a range is not in it.
fn ports(text: &str) -> Option<Range<u32>> {
    let number = |text| port_number(text).map(u32::from);
    let range = match text.split_once("..") {
        None if text == "*" => 0..1 << u16::BITS,
        None => number(text)?..number(text)? + 1,
        Some((start, end)) => number(start)?..number(end)?,
    };
    (!range.is_empty()).then_some(range)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn granting(pattern: &str) -> Capabilities {
        Capabilities { allowed_outbound_hosts: vec![pattern.into()], ..Capabilities::default() }
    }

    #[test]
    fn a_pattern_allows_exactly_its_origins() {
        let cases: [(&str, &[&str], &[&str]); 7] = [
            (
                "https://API.example.com/",
                &["https://api.example.com", "https://Api.Example.com.:443"],
                &["http://api.example.com", "https://api.example.com:8443", "https://example.com"],
            ),
            (
                "*://*.example.com",
                &["http://a.example.com", "https://a.b.example.com"],
                &["http://example.com", "http://aexample.com", "http://a.example.com:443"],
            ),
            ("http://a.test:80..82", &["http://a.test", "http://a.test:81"], &["http://a.test:82"]),
            ("http://192.0.2.0/24:*", &["http://192.0.2.9:7"], &["http://198.51.100.1"]),
            ("http://2001:db8::/32", &["http://[2001:db8::1]"], &["http://[2001:db9::1]"]),
            ("http://[2001:db8::1]:81", &["http://[2001:db8:0::1]:81"], &["http://[2001:db8::1]"]),
            (
                "*://*:*",
                &["http://a.test:1"],
                &[
                    "http://me@a.test",
                    "http://0x7f.1",
                    "http://a.test:+1",
                    "http://",
                    "http://a..b",
                ],
            ),
        ];
        for (pattern, allowed, denied) in cases {
            assert_eq!(granting(pattern).validate(), Ok(()));
            for url in allowed.iter().chain(denied) {
                let (scheme, authority) = url.split_once("://").unwrap();
                let scheme = if scheme == "http" { Scheme::Http } else { Scheme::Https };
                let allows = granting(pattern).allows(scheme, authority);
                assert_eq!(allows, allowed.contains(url), "{pattern} and {url}");
            }
        }
    }

    #[test]
    fn a_bad_pattern_is_told_its_rule() {
        for (pattern, rule) in [
            ("example.com", "needs a scheme"),
            ("udp://example.com:53", "http, https or *, or for sockets tcp"),
            ("tcp://example.com", "needs a port"),
            ("postgres://me@example.com/shop", "no path"),
            ("https://example.com/api", "no path"),
            ("https://a.*.com", "*.name"),
            ("https://example.com:99999", "needs a port"),
            ("http://billing.spin.internal", "allowed_services"),
        ] {
            let error = granting(pattern).validate().unwrap_err().0;
            assert!(error.contains(rule), "{error}");
        }
    }
}
