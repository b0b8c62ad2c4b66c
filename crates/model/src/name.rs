//! Names that users choose: tenants, services and call keys.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, StrExt};

use crate::limits::KEY_BYTES_MAX;
use crate::text::{Invalid, quote, serde_as_text};

/// A DNS label, in lower case. A short one needs no allocation, and no count that threads share.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(SmolStr);
serde_as_text!(Name);

impl Name {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Name {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let rule = if !text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-') {
            "may hold only letters, digits and hyphens"
        } else if !(1..=63).contains(&text.len()) {
            "must be 1 to 63 characters long"
        } else if text.starts_with('-') || text.ends_with('-') {
            "may not start or end with a hyphen"
        } else {
            return Ok(Name(text.to_ascii_lowercase_smolstr()));
        };
        Err(Invalid(format!("the name {} {rule}", quote(text))))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServiceId {
    pub tenant: Name,
    pub service: Name,
}

impl ServiceId {
    /// The host name at which it answers.
    pub fn host(&self, domain: &str) -> String {
        [self.service.as_str(), self.tenant.as_str(), domain].join(".")
    }

    /// Reads `<service>.<tenant>.<domain>` or `<service>--<tenant>.<domain>` from a host without its port.
    /// The second is only for names without `--`, so that no host can mean two services.
    pub fn from_host(host: &str, domain: &str) -> Result<Self, Invalid> {
        let labels = host.strip_suffix('.').unwrap_or(host).split_once('.');
        let names = labels.and_then(|(first, rest)| match rest.split_once('.') {
            Some((tenant, rest)) if rest.eq_ignore_ascii_case(domain) => Some((first, tenant)),
            _ if rest.eq_ignore_ascii_case(domain) => {
                first.split_once("--").filter(|(_, tenant)| !tenant.contains("--"))
            }
            _ => None,
        });
        match names {
            Some((service, tenant)) => {
                Ok(ServiceId { tenant: tenant.parse()?, service: service.parse()? })
            }
            None => Err(Invalid(format!(
                "the host {} is not of the form <service>.<tenant>.{domain}",
                quote(host)
            ))),
        }
    }
}

impl fmt::Display for ServiceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.tenant, self.service)
    }
}

/// A client's ID for a call or a change: printable ASCII, compared exactly.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallKey(Arc<str>);
serde_as_text!(CallKey);

impl CallKey {
    /// Reads an `Idempotency-Key` value. It is bare, or else the string of a structured field
    /// (RFC 9651), whose parameters mean nothing here.
    pub fn from_header(value: &str) -> Result<Self, Invalid> {
        if !value.starts_with('"') {
            return value.parse();
        }
        let item = sfv::Parser::new(value).parse::<sfv::Item>().ok();
        match item.as_ref().and_then(|item| item.bare_item.as_string()) {
            Some(key) => key.as_str().parse(),
            None => Err(Invalid(format!("the key {} is badly quoted", quote(value)))),
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for CallKey {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        if !(1..=KEY_BYTES_MAX).contains(&text.len()) {
            let length = text.len();
            return Err(Invalid(format!("a key is 1 to {KEY_BYTES_MAX} bytes long, not {length}")));
        }
        if !text.bytes().all(|byte| (b' '..=b'~').contains(&byte)) {
            return Err(Invalid(format!("the key {} is not printable ASCII", quote(text))));
        }
        Ok(CallKey(text.into()))
    }
}

impl fmt::Display for CallKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_ignores_case_and_a_final_dot() {
        let id = ServiceId::from_host("Hello.ACME.Apps.Example.", "apps.example").unwrap();
        assert_eq!(id.to_string(), "acme/hello");
    }

    #[test]
    fn a_host_needs_exactly_a_service_a_tenant_and_the_domain() {
        for host in ["localhost", "a.localhost", "a.b.c.localhost", "a..localhost", "a.b.other"] {
            assert!(ServiceId::from_host(host, "localhost").is_err(), "{host}");
        }
    }

    #[test]
    fn a_host_of_one_label_means_one_service_or_none() {
        let read = |host| ServiceId::from_host(host, "apps.example").ok().map(|it| it.to_string());
        assert_eq!(read("My-Shop--AC-me.Apps.Example.").unwrap(), "ac-me/my-shop");
        assert_eq!(read("a--b.c.apps.example").unwrap(), "c/a--b");
        for host in [
            "a--b--c.apps.example",
            "a---b.apps.example",
            "--b.apps.example",
            "a--.apps.example",
            "a--b.example",
            "a--b",
        ] {
            assert_eq!(read(host), None, "{host}");
        }
    }

    #[test]
    fn a_bad_name_is_told_its_rule() {
        let error = |text: &str| text.parse::<Name>().unwrap_err().0;
        assert!(error("my_service").contains("only letters, digits and hyphens"));
        assert!(error(&"a".repeat(64)).contains("1 to 63"));
        assert!(error("-a").contains("start or end"));
    }

    #[test]
    fn a_quoted_key_may_have_parameters() {
        for spelling in [r#""k";a"#, r#""k"; a=1;b="x;\"y";c=?0"#, r#""k" "#] {
            assert_eq!(CallKey::from_header(spelling), "k".parse(), "{spelling}");
        }
        assert_eq!(CallKey::from_header("k;a=1").unwrap().as_str(), "k;a=1");
        for bad in [r#""k";"#, r#""k";a="#, r#""k", "l""#] {
            assert!(CallKey::from_header(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_key_is_the_same_quoted_or_bare() {
        assert_eq!(CallKey::from_header(r#""a\"b""#), CallKey::from_header(r#"a"b"#));
        for bad in ["", "\"\"", "\"open", "\"a\"b\"", "\"a\\b\"", "é", &"k".repeat(256)] {
            assert!(CallKey::from_header(bad).is_err(), "{bad}");
        }
    }
}
