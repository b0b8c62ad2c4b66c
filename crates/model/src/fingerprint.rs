//! What the ledger keeps of a key's first request, so that only that request gets its outcome.
//!
//! The same request has the same custom domain, method, target and body, and the same credentials. Of those only a
//! keyed hash is kept, so that a disk or a backup is of no help in guessing a password.
//!
//! A fingerprint names the headers that it took for credentials. So a duplicate is judged as the
//! revision that ran would have judged it, whatever has become of the service since.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::call::job::asks_for_job;
use crate::call::{Call, Headers, Request, header};
use crate::domain::Host;
use crate::removed_headers::{FORWARDED_FOR, FORWARDED_PROTO, reaches_guest, replacement};
use crate::revision_format::next;
use crate::secret::SecretKey;
use crate::{CallKey, Code, Digest, Outcome, Problem, ServiceId};

/// In a stored list of names, it stands for every header but those that differ between attempts.
/// Stored hashes depend on the three lists below, so a change to them needs another marker.
const NEARLY_ALL: &str = "*";
/// In that list it comes before the request's custom domain, or stands alone for a service's own addresses.
/// Records of 0.4.0 and earlier lack it, and match any.
const SITE: char = '@';
/// In that list, it marks a request that one release runs as a call, and another keeps as a job.
const CALL_OR_JOB: &str = "?";
/// What clients, proxies and tracers set anew for each attempt. None of it says who is asking.
const PER_ATTEMPT: [&str; 38] = [
    "accept",
    "accept-encoding",
    "akamai-grn",
    "amz-sdk-invocation-id",
    "amz-sdk-request",
    "b3",
    "baggage",
    "cache-control",
    "cdn-loop",
    "cf-ray",
    "content-length",
    "date",
    "elastic-apm-traceparent",
    "grpc-timeout",
    "newrelic",
    "pragma",
    "priority",
    "queued-at",
    "request-context",
    "sentry-trace",
    header::DEPTH,
    header::TRACEPARENT,
    header::TRACESTATE,
    header::TRAILER,
    "user-agent",
    "via",
    "x-amz-cf-id",
    "x-azure-ref",
    "x-cloud-trace-context",
    "x-envoy-expected-rq-timeout-ms",
    FORWARDED_FOR,
    "x-forwarded-port",
    FORWARDED_PROTO,
    "x-forwarded-server",
    "x-queue-start",
    "x-request-start",
    "x-timer",
    "x-varnish",
];
const PER_ATTEMPT_STARTS: [&str; 2] = ["x-b3-", "x-datadog-"];
const PER_ATTEMPT_ENDS: [&str; 7] = [
    "request-id",
    "correlation-id",
    "trace-id",
    "attempt",
    "attempt-count",
    "retry",
    "retry-count",
];

/// A record that names no headers is of an earlier version. Its credentials are `Cookie` and the
/// headers whose names hold one of these.
const CREDENTIAL_WORDS: [&str; 4] = ["auth", "token", "key", "session"];

/// No client or guest can set it, and no guest sees it.
const DIGEST_HEADER: &str = "torpor-digest";
/// A smaller body takes a few microseconds.
const HASHED_AHEAD_BYTES_MIN: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    request: Digest,
    /// None in what versions up to 0.3 stored.
    credentials: Option<Credentials>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Credentials {
    /// Which headers count. None in what earlier versions stored by default.
    headers: Option<Vec<String>>,
    hash: [u8; 16],
}

/// As much of a request with a key as it takes to make a fingerprint, or to match one.
pub struct KeyedRequest {
    pub service: ServiceId,
    pub key: CallKey,
    request: Digest,
    site: String,
    headers: Headers,
    is_call_or_job: bool,
}

impl Fingerprint {
    /// Whether a repeat can be told from a stranger's request only with the key of secrets.
    pub fn needs_key(&self) -> bool {
        self.credentials.as_ref().is_some_and(|it| it.hash != [0; 16])
    }
}

fn digest_of(request: &Request) -> Digest {
    let mut parts = vec![request.method.as_bytes(), request.target.as_bytes(), &request.body];
    // Or a client who guessed the key could have the answer that was meant for a service.
    parts.extend(request.header(header::CALLER));
    Digest::of_parts(&parts)
}

impl Call {
    /// Hashes a large request with a key on this thread. In its holder's core, that would hold up all other calls.
    pub fn hash_ahead(&mut self) {
        if self.key.is_some() && self.request.body.len() >= HASHED_AHEAD_BYTES_MIN {
            let Digest(digest) = digest_of(&self.request);
            self.request.headers.push(DIGEST_HEADER, digest);
        }
    }
}

impl KeyedRequest {
    /// Takes its delay out of the `request`, and what [`Call::hash_ahead`] has put there. `domain` is the cluster's own.
    pub fn new(
        service: ServiceId,
        key: CallKey,
        request: &mut Request,
        domain: &str,
    ) -> KeyedRequest {
        let ahead = request.header(DIGEST_HEADER).and_then(|it| it.try_into().ok());
        let digest = ahead.map_or_else(|| digest_of(request), Digest);
        request.headers.retain(|name| name != DIGEST_HEADER);
        let custom = Host::custom(&request.authority, domain);
        let site = format!("{SITE}{}", custom.as_ref().map_or("", Host::as_str));
        let is_call_or_job = asks_for_job(request) && request.header(header::DELAY_MS).is_none();
        // A sender that repeats a job may ask for what is left of its delay.
        request.headers.retain(|name| name != header::DELAY_MS);
        let headers = request.headers.clone();
        KeyedRequest { service, key, request: digest, site, headers, is_call_or_job }
    }

    pub fn fingerprint(&self, named: Option<&[String]>, secret: Option<&SecretKey>) -> Fingerprint {
        let mut headers = self.credential_names(named);
        headers.push(self.site.clone());
        headers.extend(self.is_call_or_job.then(|| CALL_OR_JOB.into()));
        let hash = self.hash(Some(&headers), secret.unwrap_or(&SecretKey::NONE));
        let credentials = Some(Credentials { headers: Some(headers), hash });
        Fingerprint { request: self.request, credentials }
    }

    /// A named header that the node may have removed tells nobody apart, so others count in its place.
    fn credential_names(&self, named: Option<&[String]>) -> Vec<String> {
        let Some(named) = named else { return vec![NEARLY_ALL.into()] };
        let is_lost =
            |name: &&String| !reaches_guest(name, false) && self.headers.get(name).is_none();
        let others =
            named.iter().filter(is_lost).flat_map(|it| [Some(NEARLY_ALL), replacement(it)]);
        let others: BTreeSet<&str> = others.flatten().collect();
        named.iter().cloned().chain(others.into_iter().map(String::from)).collect()
    }

    /// Whether the request that left `first` had its method, path and body.
    pub fn resembles(&self, first: &Fingerprint) -> bool {
        self.request == first.request
    }

    /// Whether that request may have been this one, which a release with or without `[jobs]` took the other way.
    pub fn may_repeat_otherwise(&self, first: &Fingerprint) -> bool {
        let mut names = first.credentials.iter().flat_map(|it| it.headers.iter().flatten());
        self.resembles(first) && names.any(|it| it == CALL_OR_JOB)
    }

    /// Whether this may wait for, and be given, the `outcome` of the request that left `first`.
    pub fn check(
        &self,
        first: &Fingerprint,
        outcome: Option<&Outcome>,
        secret: Option<&SecretKey>,
    ) -> Result<(), Problem> {
        let is_same = |Credentials { headers, hash }: &Credentials| {
            secret
                .into_iter()
                .chain([&SecretKey::NONE])
                .any(|it| self.hash(headers.as_deref(), it) == *hash)
        };
        // Credentials come first, so that no stranger learns whether they guessed the body.
        let detail = match (&first.credentials, outcome) {
            (Some(credentials), _) if !is_same(credentials) => {
                "this key already ran under other credentials, as which most headers count by \
                 default: if that call was yours, a new key would run it a second time"
            }
            (Some(Credentials { headers: Some(names), .. }), _)
                if names.iter().any(|it| it.starts_with(SITE) && *it != self.site) =>
            {
                "this key already ran at another domain: \
                 if that call was yours, a new key would run it a second time"
            }
            _ if first.request != self.request => {
                "this key was used with another method, path, query or body"
            }
            // Its owner and a stranger can send the same bytes, so nothing tells them apart.
            (None, Some(Outcome::Success(_))) => {
                "this key already ran under an earlier release, which did not record for whom: \
                 if that call was yours, a new key would run it a second time"
            }
            _ => return Ok(()),
        };
        Err(Code::KeyReused.because(detail))
    }

    /// The order of headers does not count, nor how their values are split into fields.
    fn hash(&self, named: Option<&[String]>, secret: &SecretKey) -> [u8; 16] {
        let mut fields = BTreeMap::<&str, Vec<&[u8]>>::new();
        for (name, value) in self.headers.iter().filter(|(name, _)| is_credential(name, named)) {
            fields.entry(name).or_default().push(value);
        }
        if fields.is_empty() {
            return [0; 16];
        }
        let join = |(name, fields): (&str, Vec<&[u8]>)| match name {
            "cookie" => [name.into(), sorted_cookies(&fields)],
            _ => [name.into(), fields.join(&b", "[..])],
        };
        let parts: Vec<Vec<u8>> = fields.into_iter().flat_map(join).collect();
        let parts: Vec<&[u8]> = parts.iter().map(Vec::as_slice).collect();
        secret.hash(&self.service, &self.key, Digest::of_parts(&parts))
    }
}

/// Cookies of one name keep their order, because a guest takes the first or the last.
fn sorted_cookies(fields: &[&[u8]]) -> Vec<u8> {
    let cookies = fields.iter().flat_map(|field| field.split(|byte| *byte == b';'));
    let mut cookies: Vec<_> = cookies.map(<[u8]>::trim_ascii).filter(|it| !it.is_empty()).collect();
    cookies.sort_by_key(|cookie| cookie.split(|byte| *byte == b'=').next());
    cookies.join(&b';')
}

fn is_credential(name: &str, named: Option<&[String]>) -> bool {
    match (name, named) {
        (header::IDEMPOTENCY_KEY, _) => false,
        (header::CALLER, _) => true,
        (_, Some(named)) => {
            named.iter().any(|it| it == name || (it == NEARLY_ALL && !is_per_attempt(name)))
        }
        (_, None) => name == "cookie" || CREDENTIAL_WORDS.iter().any(|word| name.contains(word)),
    }
}

fn is_per_attempt(name: &str) -> bool {
    let is_listed = PER_ATTEMPT.contains(&name)
        || PER_ATTEMPT_STARTS.iter().any(|start| name.starts_with(start))
        || PER_ATTEMPT_ENDS.iter().any(|end| name.ends_with(end));
    is_listed && !is_credential(name, None)
}

/// The stored form was once the request's digest alone. No digest starts with 16 zero bytes, so
/// those announce the longer form.
const ANNOUNCEMENT: [u8; 16] = [0; 16];
/// Of the longer form, its announcement included.
const FIELDS_MAX: usize = 3;

impl From<Digest> for Fingerprint {
    fn from(request: Digest) -> Fingerprint {
        Fingerprint { request, credentials: None }
    }
}

impl Serialize for Fingerprint {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.credentials {
            Some(credentials) => (ANNOUNCEMENT, self.request, credentials).serialize(to),
            None => self.request.serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Fingerprint {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Fingerprint, D::Error> {
        from.deserialize_tuple(FIELDS_MAX, Forms)
    }
}

struct Forms;

impl<'de> Visitor<'de> for Forms {
    type Value = Fingerprint;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a fingerprint")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Fingerprint, A::Error> {
        let start: [u8; 16] = next(&mut fields)?;
        if start == ANNOUNCEMENT {
            let (request, credentials) = (next(&mut fields)?, Some(next(&mut fields)?));
            return Ok(Fingerprint { request, credentials });
        }
        let halves = [start, next(&mut fields)?];
        Ok(Digest(halves.as_flattened().try_into().expect("two halves are one digest")).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::{Response, Scheme};

    const KEY: SecretKey = SecretKey([7; 32]);

    /// From lines of `name: value`.
    fn headers(text: &str) -> Headers {
        text.lines().map(|line| line.split_once(": ").unwrap()).collect()
    }

    fn request(text: &str) -> KeyedRequest {
        let (method, authority, target, body) = Default::default();
        let (scheme, headers) = (Scheme::Http, headers(text));
        let service = ServiceId::from_host("s.t.d", "d").unwrap();
        let mut request =
            Request { method, scheme, authority, target, headers, body, ..Request::default() };
        KeyedRequest::new(service, "k".parse().unwrap(), &mut request, "localhost")
    }

    fn is_same(first: &str, second: &str) -> bool {
        let first = request(first).fingerprint(None, Some(&KEY));
        request(second).check(&first, None, Some(&KEY)).is_ok()
    }

    #[test]
    fn hashing_ahead_changes_neither_the_fingerprint_nor_what_the_guest_gets() {
        let KeyedRequest { service, key, headers, .. } = request("x-user: ann");
        let request = Request { headers, body: vec![7; 1 << 16].into(), ..Request::default() };
        let plain = Call { key: Some(key), ..Call::new(Default::default(), service, request) };
        let mut hashed = plain.clone();
        hashed.hash_ahead();
        assert_ne!(plain.request.headers, hashed.request.headers);
        let [plain, hashed] = [plain, hashed].map(|Call { service, key, mut request, .. }| {
            let keyed = KeyedRequest::new(service, key.unwrap(), &mut request, "localhost");
            (keyed.fingerprint(None, Some(&KEY)), request.headers)
        });
        assert_eq!(plain, hashed);
        assert!(!reaches_guest(DIGEST_HEADER, true));
    }

    #[test]
    fn credentials_are_the_same_however_they_are_written() {
        assert!(is_same("cookie: a=1; b=2\nx-token: t", "x-token: t\ncookie: b=2\ncookie: a=1;"));
        assert!(is_same("x-api-key: a, b", "x-api-key: a\naccept: */*\nx-api-key: b"));
        assert!(is_same("idempotency-key: k", "idempotency-key: \"k\""));
        for other in ["", "cookie: a=1", "cookie: a=2; a=1", "cookie: a=1, a=2", "x-key: a=1; a=2"]
        {
            assert!(!is_same("cookie: a=1; a=2", other), "{other}");
        }
    }

    #[test]
    fn by_default_only_what_differs_between_attempts_is_no_credential() {
        for name in ["x-user", "cf-access-jwt-assertion", "x-forwarded-user", "x-auth-request-id"] {
            let ann = format!("{name}: ann");
            assert!(!is_same(&ann, &format!("{name}: bob")) && !is_same(&ann, ""), "{name}");
        }
        for name in ["traceparent", "x-request-id", "x-b3-spanid", "x-forwarded-for", "date"] {
            assert!(is_same(&format!("x-user: ann\n{name}: 1"), "x-user: ann"), "{name}");
        }
    }

    #[test]
    fn a_record_of_the_earlier_default_is_judged_as_it_was() {
        let first = request("authorization: ann\nx-nonce: 1");
        let hash = request("authorization: ann").hash(Some(&["authorization".into()]), &KEY);
        let credentials = Some(Credentials { headers: None, hash });
        let stored = Fingerprint { request: first.request, credentials };
        let passes = |text| request(text).check(&stored, None, Some(&KEY)).is_ok();
        assert!(passes("authorization: ann\nx-nonce: 2") && !passes("authorization: bob"));
    }

    #[test]
    fn a_named_header_that_the_node_removed_opens_an_outcome_to_nobody() {
        let is_same = |name: &str, first: &str, second: &str| {
            let first = request(first).fingerprint(Some(&[name.into()]), Some(&KEY));
            request(second).check(&first, None, Some(&KEY)).is_ok()
        };
        for name in ["x-real-ip", "proxy-authorization", "x-forwarded-user"] {
            assert!(is_same(name, "authorization: ann", "authorization: ann"));
            assert!(!is_same(name, "authorization: ann", "authorization: bob"), "{name}");
        }
        assert!(!is_same("x-real-ip", "x-forwarded-for: ::1", "x-forwarded-for: ::2"));
        let proxied = "x-forwarded-user: ann";
        assert!(is_same("x-forwarded-user", &format!("{proxied}\ncookie: a=1"), proxied));
    }

    #[test]
    fn the_hash_takes_the_clusters_key_and_outlasts_getting_one() {
        let alice = request("authorization: alice");
        let (keyed, unkeyed) = (alice.fingerprint(None, Some(&KEY)), alice.fingerprint(None, None));
        assert!(alice.check(&keyed, None, None).is_err());
        assert!(alice.check(&unkeyed, None, Some(&KEY)).is_ok());
        assert!(request("authorization: bob").check(&unkeyed, None, Some(&KEY)).is_err());
    }

    #[test]
    fn an_answer_stored_without_credentials_is_given_to_nobody() {
        let stored = request("authorization: alice").request.into();
        let response = Response { status: 200, headers: headers("age: 0"), body: "hers".into() };
        let (success, failure) = (Outcome::Success(response), Code::LeaseLost.because("").into());
        for text in ["authorization: bob", "", "authorization: alice"] {
            let check = |outcome| request(text).check(&stored, Some(outcome), None);
            assert_eq!(check(&success).map_err(|it| it.code), Err(Code::KeyReused), "{text}");
            assert_eq!(check(&failure), Ok(()));
        }
    }

    #[test]
    fn both_forms_survive_and_the_first_is_a_digest() {
        let alice = request("x-user: alice");
        let old = Fingerprint::from(alice.request);
        assert_eq!(postcard::to_stdvec(&old), postcard::to_stdvec(&alice.request));
        let all = (alice.fingerprint(Some(&["x-user".into()]), Some(&KEY)), old, 7_u8);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&all).unwrap()), Ok(all));
    }
}
