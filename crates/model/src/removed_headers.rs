//! The headers that a node removes from a request before its guest, or any setting, sees it.

use std::borrow::Cow;

use crate::call::header::PREFIX;

pub const FORWARDED_FOR: &str = "x-forwarded-for";
pub const FORWARDED_PROTO: &str = "x-forwarded-proto";

/// Also those that describe a transfer which Torpor has finished, or will frame itself.
const HOP_BY_HOP: [&str; 13] = [
    "connection",
    "content-length",
    "expect",
    "host",
    "http2-settings",
    "keep-alive",
    "proxy-authenticate",
    "proxy-authorization",
    "proxy-connection",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// Where libraries look for a client's address, and for its scheme. A proxy that sets one of these
/// passes on the others as its client sent them, so none is kept, whoever it comes from.
const ADDRESS_CLAIMS: [&str; 17] = [
    FORWARDED_FOR,
    "cf-connecting-ip",
    "cf-connecting-ipv6",
    "cf-pseudo-ipv4",
    "client-ip",
    "fastly-client-ip",
    "fly-client-ip",
    "forwarded",
    "forwarded-for",
    "true-client-ip",
    "x-appengine-user-ip",
    "x-client-ip",
    "x-cluster-client-ip",
    "x-envoy-external-address",
    "x-forwarded",
    "x-original-forwarded-for",
    "x-real-ip",
];
const SCHEME_CLAIMS: [&str; 8] = [
    FORWARDED_PROTO,
    "cf-visitor",
    "front-end-https",
    "x-forwarded-protocol",
    "x-forwarded-scheme",
    "x-forwarded-ssl",
    "x-scheme",
    "x-url-scheme",
];

/// WSGI, CGI and PHP take an underscore or another sign for a dash, and proxies do not.
fn as_guests_read(name: &str) -> Cow<'_, str> {
    let is_sign = |it: char| it != '-' && !it.is_ascii_alphanumeric();
    if name.contains(is_sign) { name.replace(is_sign, "-").into() } else { name.into() }
}

/// False for a header that never passes through Torpor, in either direction.
pub fn crosses(name: &str) -> bool {
    let is_torpors = name.starts_with('t') && as_guests_read(name).starts_with(PREFIX);
    !(is_torpors || HOP_BY_HOP.contains(&name))
}

/// The header in which a guest is told the truth, for one in which a client can only claim it.
pub fn replacement(name: &str) -> Option<&'static str> {
    replacement_of_plain(&as_guests_read(name))
}

fn replacement_of_plain(name: &str) -> Option<&'static str> {
    [&ADDRESS_CLAIMS[..], &SCHEME_CLAIMS].into_iter().find(|it| it.contains(&name)).map(|it| it[0])
}

/// Whether a header that `crosses` is kept in a client's request.
pub fn client_may_say(name: &str, is_trusted_proxy: bool) -> bool {
    let read = as_guests_read(name);
    let is_proxys = read.starts_with("x-forwarded-");
    replacement_of_plain(&read).is_none() && (!is_proxys || (is_trusted_proxy && read == name))
}

/// Whether a library could take this header for the word of a node that holds connections.
pub(crate) fn is_of_grip(name: &str, value: &[u8]) -> bool {
    const EVENTS: &[u8] = b"websocket-events";
    match &*as_guests_read(name) {
        "connection-id" => true,
        "content-type" => value.windows(EVENTS.len()).any(|it| it.eq_ignore_ascii_case(EVENTS)),
        name => name.starts_with("meta-") || name.starts_with("grip-"),
    }
}

/// Whether a client's request can come to its guest with such a header, be it the node's own.
pub(crate) fn reaches_guest(name: &str, through_trusted_proxy: bool) -> bool {
    [FORWARDED_FOR, FORWARDED_PROTO, "content-length"].contains(&name)
        || (crosses(name) && client_may_say(name, through_trusted_proxy))
}
