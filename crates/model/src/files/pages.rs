//! The settings with which a route's files answer as those of a framework's host do.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::pattern::{self, Address};
use super::{spelling, validate_header};
use crate::text::{Invalid, quote};

const REDIRECT_STATUSES: [u16; 6] = [200, 301, 302, 303, 307, 308];
/// Each call may try them all.
const RULES_MAX: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pages {
    /// Without it, only the route's `index` answers for another path than its own.
    pub html_handling: Option<HtmlHandling>,
    /// The fallback is looked for in the path's folder first, and then in each one above.
    pub nearest_fallback: bool,
    /// Patterns of paths that go straight to the route's component. One that starts with `!` takes paths out again.
    pub component_first: Vec<String>,
    /// The first that matches counts.
    pub redirects: Vec<Redirect>,
    /// All that match count, in order.
    pub header_rules: Vec<HeaderRule>,
}

/// The one path at which a page is served. Its other paths redirect to that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HtmlHandling {
    /// `/about` for `about.html`, and `/docs/` for `docs/index.html`.
    AutoTrailingSlash,
    ForceTrailingSlash,
    DropTrailingSlash,
    /// Each file has only its own path.
    None,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Redirect {
    pub from: String,
    pub to: String,
    /// With 200, the file of that path answers.
    pub status: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HeaderRule {
    pub path: String,
    /// In lower case, as are the names in `set`. They go before those are set.
    pub remove: Vec<String>,
    pub set: BTreeMap<String, String>,
}

impl Pages {
    /// `path` has no query. The files see each other spelling than the plain one, so that they can redirect it.
    pub fn is_component_first(&self, path: &str) -> bool {
        self.guarded_among(&[path]).is_some() && spelling::is_plain(path)
    }

    /// Of the paths of one file, the first that is the component's. None is if a pattern takes any of them out again.
    pub fn guarded_among<'a>(&self, paths: &[&'a str]) -> Option<&'a str> {
        self.guarded_with_aliases(paths, &[])
    }

    /// `aliases` only lead to the file. They count if a pattern spells them out, as `/blog/*` says nothing of `blog.html`.
    pub fn guarded_with_aliases<'a>(
        &self,
        paths: &[&'a str],
        aliases: &[&'a str],
    ) -> Option<&'a str> {
        if self.component_first.is_empty() {
            return None;
        }
        let first_named = |is_negative: bool| {
            let is_named = |path: &str, is_alias: bool| {
                let (address, patterns) = (Address::new("", path), self.component_first.iter());
                patterns
                    .filter(|it| it.starts_with('!') == is_negative)
                    .filter_map(|it| address.matches(it.trim_start_matches('!')))
                    .any(|captures| !is_alias || captures == Default::default())
            };
            let own = paths.iter().find(|it| is_named(it, false));
            own.or_else(|| aliases.iter().find(|it| !is_negative && is_named(it, true))).copied()
        };
        first_named(false).filter(|_| first_named(true).is_none())
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        let count = self.component_first.len() + self.redirects.len() + self.header_rules.len();
        if count > RULES_MAX {
            return Err(Invalid(format!("a route has up to {RULES_MAX} rules, not {count}")));
        }
        self.component_first.iter().try_for_each(|it| validate_path(it.trim_start_matches('!')))?;
        self.redirects.iter().try_for_each(Redirect::validate)?;
        self.header_rules.iter().try_for_each(HeaderRule::validate)
    }
}

fn validate_path(text: &str) -> Result<(), Invalid> {
    match text.starts_with('/') {
        true => pattern::validate(text),
        false => Err(Invalid(format!("the pattern {} must start with a slash", quote(text)))),
    }
}

impl Redirect {
    pub fn validate(&self) -> Result<(), Invalid> {
        validate_path(&self.from)?;
        let is_path = self.to.starts_with('/') && !self.to.starts_with("//");
        let rule = if !REDIRECT_STATUSES.contains(&self.status) {
            "a redirect's status is 301, 302, 303, 307 or 308, or 200 to serve another file"
        } else if !self.to.bytes().all(|it| it.is_ascii_graphic()) {
            "a redirect's target may have only printable ASCII"
        } else if !is_path && self.status == 200 {
            "with the status 200, a redirect's target is a path of the same route"
        } else if !is_path && !["http://", "https://"].iter().any(|it| self.to.starts_with(it)) {
            "a redirect's target starts with a slash, http:// or https://"
        } else {
            return Ok(());
        };
        Err(Invalid(rule.into()))
    }
}

impl HeaderRule {
    pub fn validate(&self) -> Result<(), Invalid> {
        pattern::validate(&self.path)?;
        let removed = self.remove.iter().map(|name| (name, ""));
        removed.chain(self.set.iter().map(|(name, value)| (name, &**value))).try_for_each(
            |(name, value)| match name.bytes().any(|it| it.is_ascii_uppercase()) {
                true => Err(Invalid(format!("write the header {} in lower case", quote(name)))),
                false => validate_header(name, value),
            },
        )
    }
}
