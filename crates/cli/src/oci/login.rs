//! Passwords for registries, each bound to the hosts that the user has named with it.
//!
//! A login is used only in a pull from one of its hosts, and is sent only to those. So a registry
//! gets neither another's password, nor a token that another's token service gave for it.

use base64::prelude::{BASE64_STANDARD, Engine};
use http::uri::Authority;

/// Lines of `HOST[,HOST]=USER:PASSWORD`. Not a flag, because other users of a machine can read a
/// process's arguments.
pub const LOGIN_VARIABLE: &str = "TORPOR_REGISTRY_LOGIN";

pub(super) struct Login {
    hosts: Vec<Authority>,
    /// The value of `Authorization`.
    basic: String,
}

pub(super) fn is_same_host(one: &Authority, other: &Authority) -> bool {
    let port = |host: &Authority| host.port_u16().unwrap_or(443);
    one.host().eq_ignore_ascii_case(other.host()) && port(one) == port(other)
}

impl Login {
    /// The first of `logins` that names `registry`. A line that names no host is for none.
    pub fn find(logins: &str, registry: &Authority) -> Option<Login> {
        let parse = |line: &str| {
            let (hosts, secret) = line.trim().split_once('=').filter(|(_, it)| it.contains(':'))?;
            let hosts = hosts.split(',').map(|host| host.trim().parse().ok());
            let basic = format!("Basic {}", BASE64_STANDARD.encode(secret));
            Some(Login { hosts: hosts.collect::<Option<_>>()?, basic })
        };
        logins.lines().filter_map(parse).find(|login| login.for_host(registry).is_some())
    }

    pub fn for_host(&self, host: &Authority) -> Option<&str> {
        self.hosts.iter().any(|own| is_same_host(own, host)).then_some(&self.basic)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_is_for_exactly_the_hosts_that_it_names() {
        let logins = "me:pw\r\n A.example, auth.example:8443=a:b=c,d\r\nb.example=b:b\n";
        let secret = |host: &str| {
            let host = host.parse().unwrap();
            let basic = Login::find(logins, &host)?.for_host(&host)?.replace("Basic ", "");
            String::from_utf8(BASE64_STANDARD.decode(basic).unwrap()).ok()
        };
        for host in ["a.example", "a.example:443", "auth.example:8443"] {
            assert_eq!(secret(host).unwrap(), "a:b=c,d");
        }
        assert_eq!(secret("b.example").unwrap(), "b:b");
        for host in ["me", "a.example:5000", "auth.example", "x.a.example", "a.example.org"] {
            assert_eq!(secret(host), None, "{host}");
        }
    }
}
