//! Patterns of paths, as `_headers` and `_redirects` write them: `/blog/:year/*`.
//!
//! A pattern has one `*` at most, and one placeholder in each segment. So matching never backtracks.
//! Both sides are compared without their escapes, so that no spelling of a path gets past a rule.

use std::borrow::Cow;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};

use crate::text::{Invalid, quote};

const SPLAT: &str = "splat";
const UNSAFE_IN_PATH: &AsciiSet =
    &CONTROLS.add(b' ').add(b'"').add(b'#').add(b'%').add(b'<').add(b'>').add(b'?').add(b'\\');

/// What each placeholder has matched, with its escapes.
#[derive(Debug, Default, PartialEq)]
pub struct Captures<'a>(Vec<(&'a str, String)>);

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

/// `path` has no query. A pattern that starts with `https://` also names a host.
pub fn matches<'a>(pattern: &'a str, authority: &str, path: &str) -> Option<Captures<'a>> {
    let (host, wanted) = split_host(pattern);
    let mut captures = Captures::default();
    if let Some(host) = host {
        let name = authority.split(':').next()?.trim_end_matches('.').to_ascii_lowercase();
        captures.add(host, &name, '.')?;
    }
    captures.add(wanted, &decoded(path), '/').map(|()| captures)
}

fn split_host(pattern: &str) -> (Option<&str>, &str) {
    let Some(rest) = pattern.strip_prefix("https://") else { return (None, pattern) };
    let (host, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    (Some(host), path)
}

pub fn escaped(path: &str) -> String {
    utf8_percent_encode(path, UNSAFE_IN_PATH).to_string()
}

fn decoded(text: &str) -> Cow<'_, str> {
    percent_decode_str(text).decode_utf8_lossy()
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
    fn add(&mut self, pattern: &'a str, text: &str, separator: char) -> Option<()> {
        let (mut rest, mut left) = (Some(text), pattern.matches(separator).count());
        for wanted in pattern.split(separator) {
            let (all, parts) = (rest?, wildcard(wanted));
            // A splat takes all but the segments that follow it.
            let end = match parts {
                Some((_, "*", _)) if left == 0 => None,
                Some((_, "*", _)) => Some(all.rmatch_indices(separator).nth(left - 1)?.0),
                _ => all.find(separator),
            };
            let segment = &all[..end.unwrap_or(all.len())];
            (rest, left) = (end.map(|at| &all[at + 1..]), left.saturating_sub(1));
            let Some((before, name, after)) = parts else {
                (segment == decoded(wanted)).then_some(())?;
                continue;
            };
            let value = segment.strip_prefix(&*decoded(before))?.strip_suffix(&*decoded(after))?;
            (name == "*" || !value.is_empty()).then_some(())?;
            let name = if name == "*" { SPLAT } else { name };
            self.0.push((name, escaped(value)));
        }
        rest.is_none().then_some(())
    }

    /// Replaces each `:name` that has matched.
    pub fn fill(&self, mut template: &str) -> String {
        let mut filled = String::new();
        while let Some((before, name, after)) = wildcard(template) {
            let written = &template[before.len()..template.len() - after.len()];
            let value = self.0.iter().find(|it| it.0 == name).map_or(written, |it| &it.1);
            filled.extend([before, value]);
            template = after;
        }
        filled + template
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
            ("/a/*", "/%61/b/c%20%0d", Some(":x b/c%20%0D")),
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
            let filled = matches(pattern, "Shop.test:80", path).map(|it| it.fill(":x :splat"));
            assert_eq!(filled.as_deref(), expected, "{pattern} {path}");
        }
        assert!(["a", "/*/*", "/:a-:b", "/a?b"].iter().all(|it| validate(it).is_err()));
    }
}
