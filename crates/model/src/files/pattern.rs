//! Patterns of paths, as `_headers` and `_redirects` write them: `/blog/:year/*`.
//!
//! A pattern has one `*` at most, and one placeholder in each segment. So matching never backtracks, and takes
//! time by the pattern's length alone. Both sides are compared without their escapes, so that no spelling of a
//! path gets past a rule. A placeholder takes its text as it was sent.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;

use super::spelling::{self, ESCAPE_BYTES, unescape};
use crate::text::{Invalid, quote};

const SPLAT: &str = "splat";

/// What a request names, split once for all patterns.
pub struct Address<'a> {
    host: Segments<'a>,
    path: Segments<'a>,
}

struct Segments<'a> {
    text: &'a str,
    separator: char,
    ends: Vec<usize>,
}

/// What each placeholder has matched.
#[derive(Debug, Default, PartialEq)]
pub struct Captures<'a>(BTreeMap<&'a str, &'a str>);

/// The text would be larger than its room.
#[derive(Debug, PartialEq)]
pub struct NoRoom;

pub(super) fn validate(pattern: &str) -> Result<(), Invalid> {
    let (host, path) = split_host(pattern);
    let fault = if !path.starts_with('/') {
        "must start with a slash"
    } else if path.contains(['?', '#']) {
        "can match only a path, and no query"
    } else if [host.unwrap_or(""), path].iter().any(|it| it.matches('*').count() > 1) {
        "may have only one *"
    } else if path.split('/').any(|it| wildcard(it).is_some_and(|it| wildcard(it.2).is_some())) {
        "may have only one * or placeholder between two slashes"
    } else {
        return Ok(());
    };
    Err(Invalid(format!("the pattern {} {fault}", quote(pattern))))
}

impl<'a> Address<'a> {
    /// `host` is in lower case, and `path` has no query.
    pub fn new(host: &'a str, path: &'a str) -> Address<'a> {
        Address { host: Segments::of(host, '.'), path: Segments::of(path, '/') }
    }

    /// A pattern that starts with `https://` also names a host.
    pub fn matches(&self, pattern: &'a str) -> Option<Captures<'a>> {
        let (host, path) = split_host(pattern);
        let mut captures = Captures::default();
        if let Some(host) = host {
            captures.add(host, &self.host)?;
        }
        captures.add(path, &self.path).map(|()| captures)
    }
}

impl<'a> Segments<'a> {
    fn of(text: &'a str, separator: char) -> Segments<'a> {
        let ends = text.match_indices(separator).map(|(at, _)| at).chain([text.len()]).collect();
        Segments { text, separator, ends }
    }

    fn span(&self, first: usize, last: usize) -> Option<&'a str> {
        let end = *self.ends.get(last).filter(|_| first <= last)?;
        Some(&self.text[first.checked_sub(1).map_or(0, |before| self.ends[before] + 1)..end])
    }
}

fn split_host(pattern: &str) -> (Option<&str>, &str) {
    let Some(rest) = pattern.strip_prefix("https://") else { return (None, pattern) };
    let (host, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    (Some(host), path)
}

/// What `text` has after `start`, however either is escaped.
fn after<'a>(text: &'a str, start: &str) -> Option<&'a str> {
    let (bytes, mut at) = (text.as_bytes(), 0);
    for wanted in percent_decode_str(start) {
        let escaped = bytes.get(at..at + ESCAPE_BYTES).and_then(unescape);
        (escaped.or(bytes.get(at).copied())? == wanted).then_some(())?;
        at += escaped.map_or(1, |_| ESCAPE_BYTES);
    }
    text.get(at..)
}

/// Likewise, what it has before `end`.
fn before<'a>(text: &'a str, end: &str) -> Option<&'a str> {
    let mut rest = text.as_bytes();
    for wanted in Vec::from_iter(percent_decode_str(end)).into_iter().rev() {
        let escaped = rest.last_chunk::<ESCAPE_BYTES>().and_then(|it| unescape(it));
        (escaped.or(rest.last().copied())? == wanted).then_some(())?;
        rest = &rest[..rest.len() - escaped.map_or(1, |_| ESCAPE_BYTES)];
    }
    text.get(..rest.len())
}

/// Splits a text at its first `*` or `:name`.
fn wildcard(text: &str) -> Option<(&str, &str, &str)> {
    let starts_name = |at: usize| text[at + 1..].starts_with(|it: char| it.is_ascii_alphabetic());
    let (at, sign) =
        text.match_indices(['*', ':']).find(|(at, it)| *it == "*" || starts_name(*at))?;
    let rest = &text[at + 1..];
    let after = rest.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || it == '_');
    Some(match sign {
        "*" => (&text[..at], "*", rest),
        _ => (&text[..at], &rest[..rest.len() - after.len()], after),
    })
}

impl<'a> Captures<'a> {
    fn add(&mut self, pattern: &'a str, segments: &Segments<'a>) -> Option<()> {
        let (count, mut next) = (segments.ends.len(), 0);
        let spare = count.checked_sub(pattern.split(segments.separator).count())?;
        for wanted in pattern.split(segments.separator) {
            let parts = wildcard(wanted);
            // A splat takes all but the segments that follow it.
            let last = next + if matches!(parts, Some((_, "*", _))) { spare } else { 0 };
            let segment = segments.span(next, last)?;
            next = last + 1;
            let Some((start, name, end)) = parts else {
                after(segment, wanted)?.is_empty().then_some(())?;
                continue;
            };
            let value = before(after(segment, start)?, end)?;
            (name == "*" || !value.is_empty()).then_some(())?;
            self.0.entry(if name == "*" { SPLAT } else { name }).or_insert(value);
        }
        (next == count).then_some(())
    }

    /// Replaces each `:name` that has matched, and takes the text's length off `room`.
    pub fn fill(&self, mut template: &str, room: &mut usize) -> Result<String, NoRoom> {
        let mut filled = String::new();
        let mut add = |text: &str| {
            *room = room.checked_sub(text.len()).ok_or(NoRoom)?;
            filled.push_str(text);
            Ok(())
        };
        while let Some((start, name, rest)) = wildcard(template) {
            add(start)?;
            match self.0.get(name) {
                Some(value) => spelling::keeping_escapes(value).try_for_each(&mut add)?,
                None => add(&template[start.len()..template.len() - rest.len()])?,
            }
            template = rest;
        }
        add(template).map(|()| filled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_matches_however_it_is_spelled() {
        for (pattern, path, expected) in [
            ("/a", "/a", Some(":x :splat")),
            ("/a", "/a/", None),
            ("/a/*", "/a", None),
            ("/a/*", "/a/", Some(":x ")),
            ("/a/*", "/%61/b/c%20%0d", Some(":x b/c%20%0d")),
            ("/:x", "/c%2B%2B%26%2F%E9", Some("c%2B%2B%26%2F%E9 :splat")),
            ("/a:x.b", "/%61%25%2E%62", Some("%25 :splat")),
            ("/:x", "/é\\", Some("%C3%A9%5C :splat")),
            ("/:x%A9", "/é", None),
            ("/*.css", "/a/b.css", Some(":x a/b")),
            ("/*/v:x", "/a/b/v2", Some("2 a/b")),
            ("/*/b/c", "/c", None),
            ("/:x/b", "//b", None),
            ("/:x", "/a/b", None),
            ("/é", "/%C3%A9", Some(":x :splat")),
            ("https://:x.test/*", "/a", Some("shop a")),
            ("https://other.test/*", "/a", None),
        ] {
            validate(pattern).unwrap();
            let captures = Address::new("shop.test", path).matches(pattern);
            let filled = captures.map(|it| it.fill(":x :splat", &mut 100).unwrap());
            assert_eq!(filled.as_deref(), expected, "{pattern} {path}");
        }
        assert!(["a", "/*/*", "/:a-:b", "/a?b"].iter().all(|it| validate(it).is_err()));
    }
}
