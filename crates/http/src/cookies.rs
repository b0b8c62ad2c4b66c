//! Keeps a service from setting or clearing cookies for other tenants' addresses.
//!
//! Clients disagree on which of several `Domain` attributes counts, and some decode quotes, escapes or
//! Unicode in one. So every attribute must be harmless, and only a plain name can be.

use http::header::{Entry, SET_COOKIE};
use http::{HeaderMap, HeaderName, HeaderValue};
use torpor_model::domain::{is_under, without_port};
use torpor_model::{Name, ServiceId};

/// Browsers ignore it, but Java's client does not.
const SET_COOKIE2: HeaderName = HeaderName::from_static("set-cookie2");
const CLEAR_SITE_DATA: HeaderName = HeaderName::from_static("clear-site-data");
/// What a browser clears for one origin. It clears cookies for the whole registrable domain.
const OF_ONE_ORIGIN: [&str; 6] = [
    r#""cache""#,
    r#""clientHints""#,
    r#""executionContexts""#,
    r#""prefetchCache""#,
    r#""prerenderCache""#,
    r#""storage""#,
];

/// Removes the cookies that could reach beyond `tenant`, in a cluster with `domain`. Says whether there were any.
pub fn confine(fields: &mut HeaderMap, tenant: &Name, domain: &str) -> bool {
    let is_own = |cookie: &[u8]| domains(cookie).all(|it| is_confined(it, tenant, domain));
    let mut has_dropped = false;
    for name in [SET_COOKIE, SET_COOKIE2] {
        if !fields.get_all(&name).iter().all(|it| is_own(it.as_bytes()))
            && let Entry::Occupied(cookies) = fields.entry(&name)
        {
            let kept =
                Vec::from_iter(cookies.remove_entry_mult().1.filter(|it| is_own(it.as_bytes())));
            fields.extend(kept.into_iter().map(|it| (name.clone(), it)));
            has_dropped = true;
        }
    }
    has_dropped
}

/// Leaves of `Clear-Site-Data` what spares other tenants, in an answer for `authority`. Says whether it asked for more.
pub fn confine_clearing(fields: &mut HeaderMap, authority: &str, domain: &str) -> bool {
    let asks_for = |kind: &str| {
        let mut values = fields.get_all(CLEAR_SITE_DATA).iter();
        values.any(|it| String::from_utf8_lossy(it.as_bytes()).contains(kind))
    };
    let is_shared = || {
        let host = without_port(authority).trim_end_matches('.').to_ascii_lowercase();
        psl::domain_str(&host).is_some_and(|site| is_under(domain, site))
    };
    let asks_for_all = asks_for("*");
    if !(asks_for_all || asks_for("cookies")) || !is_shared() {
        return false;
    }
    let kept = Vec::from_iter(OF_ONE_ORIGIN.into_iter().filter(|it| asks_for_all || asks_for(it)));
    fields.remove(CLEAR_SITE_DATA);
    fields.extend(kept.into_iter().map(|it| (CLEAR_SITE_DATA, HeaderValue::from_static(it))));
    true
}

/// The values of its `Domain` attributes.
fn domains(cookie: &[u8]) -> impl Iterator<Item = &[u8]> {
    cookie.split(|byte| *byte == b';').skip(1).filter_map(|attribute| {
        let (name, value) = attribute.split_at(attribute.iter().position(|byte| *byte == b'=')?);
        // Some clients take bytes beyond ASCII for white space.
        let letters = name.iter().filter(|it| it.is_ascii_graphic()).map(u8::to_ascii_lowercase);
        letters.eq(*b"domain").then(|| value[1..].trim_ascii())
    })
}

fn is_confined(value: &[u8], tenant: &Name, domain: &str) -> bool {
    let is_plain =
        |it: &&str| it.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it));
    let Some(name) = str::from_utf8(value).ok().filter(is_plain) else { return false };
    match name.trim_matches('.') {
        "" => value.is_empty(),
        name if is_under(domain, name) => false,
        // An old tenant `shop--acme` has the short address of another's service above its own.
        name if let Ok(service) = ServiceId::from_host(name, domain) => service.tenant == *tenant,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_kept(tenant: &str, cookie: &[u8]) -> bool {
        let cookie = HeaderValue::from_bytes(cookie).unwrap();
        let mut fields =
            HeaderMap::from_iter([(SET_COOKIE, cookie.clone()), (SET_COOKIE2, cookie)]);
        let has_dropped = confine(&mut fields, &tenant.parse().unwrap(), "apps.example.com");
        assert_eq!(fields.len(), if has_dropped { 0 } else { 2 });
        !has_dropped
    }

    #[test]
    fn cookies_are_cleared_only_where_no_other_tenant_has_any() {
        let left = |value, authority, domain| {
            let value = HeaderValue::from_static(value);
            let mut fields = HeaderMap::from_iter([(CLEAR_SITE_DATA, value)]);
            confine_clearing(&mut fields, authority, domain);
            Vec::from_iter(fields.values().map(|it| it.to_str().unwrap())).join(", ")
        };
        let both = r#""cookies", "storage""#;
        for (authority, domain, expected) in [
            ("shop.acme.apps.example.com:443", "apps.example.com", r#""storage""#),
            ("WWW.Example.com.", "apps.example.com", r#""storage""#),
            ("shop.co.uk", "hosting.co.uk", both),
            ("shop.acme.github.io", "github.io", both),
            ("shop.acme.localhost:3000", "localhost", both),
        ] {
            assert_eq!(left(both, authority, domain), expected, "{authority}");
        }
        assert_eq!(left(r#""*""#, "a--b.example.com", "example.com"), OF_ONE_ORIGIN.join(", "));
    }

    #[test]
    fn no_spelling_of_a_shared_domain_passes() {
        for attributes in [
            "Domain=apps.example.com",
            "Path=/;dOmAiN \t=\t .Apps.Example.COM. ; Secure",
            "Domain=example.com",
            "Domain=..com",
            "Domain=.",
            "Domain=example.com; Domain=acme.apps.example.com",
            "Domain=acme.apps.example.com; Domain=example.com; Domain=",
            "Domain=\"example.com\"",
            "Domain=%65xample.com",
            "Domain=exam\tple.com",
            "Domain=ｅxample。com",
            "Domain=example.com:443",
            "Domain=example.com, b=2",
            "Path=/, b=2; Domain=example.com",
            "Path=\"/; Domain=example.com",
        ] {
            assert!(!is_kept("acme", format!("a=1; {attributes}").as_bytes()), "{attributes}");
        }
        assert!(!is_kept("acme", b"; Domain=example.com"));
        assert!(!is_kept("acme", b"a=1;\xa0Domain=example.com"));
        assert!(!is_kept("shop--acme", b"a=1; Domain=shop--acme.apps.example.com"));
    }

    #[test]
    fn a_tenants_own_cookies_pass() {
        for cookie in [
            "a=é",
            "domain=example.com; Path=/domain=example.com",
            "a=1; Domain; Domain=",
            "a=1; Domain=.acme.apps.example.com",
            "a=1; Domain=shop.acme.apps.example.com",
            "a=1; Domain=Shop--Acme.apps.example.com",
            "a=1; Domain=www.example.com",
            "a=1; Domain=ample.com",
            "a=1; Domain=xn--bcher-kva.example; Expires=Wed, 21 Oct 2037 07:28:00 GMT",
        ] {
            assert!(is_kept("acme", cookie.as_bytes()), "{cookie}");
        }
    }
}
