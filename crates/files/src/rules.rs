//! What a route's `_redirects` and `_headers` make of a request. No rule can grow a head past its limit.

use std::collections::BTreeMap;

use torpor_model::domain::without_port;
use torpor_model::files::pattern::{Address, NoRoom};
use torpor_model::files::{Asker, Redirect};
use torpor_model::limits::{HEADER_BYTES_MAX, HEADERS_MAX};
use torpor_model::{Code, Problem, Size};

use crate::site::Site;

/// In a component's request for its own file, the host that its client named.
const ASKED_HOST: &str = "asked-host";

pub(crate) fn head_too_large() -> Problem {
    Code::ResponseTooLarge.because(format_args!(
        "the headers for this path are over the limit of {}, or there are over {HEADERS_MAX}",
        Size(HEADER_BYTES_MAX as u64)
    ))
}

/// Two slashes would name a host of the client's choice.
pub(crate) fn local(mut target: String) -> String {
    let slashes = target.len() - target.trim_start_matches('/').len();
    target.drain(..slashes.saturating_sub(1));
    target
}

impl<'a, H> Site<'a, H> {
    /// The first rule that matches, and its target.
    pub fn redirect_for(
        &self,
        path: &str,
        query: &str,
    ) -> Result<Option<(&'a Redirect, String)>, Problem> {
        let rules = &self.order.files.pages.redirects;
        if rules.is_empty() {
            return Ok(None);
        }
        let address = Address::new("", path);
        let Some((rule, captures)) =
            rules.iter().find_map(|it| Some((it, address.matches(&it.from)?)))
        else {
            return Ok(None);
        };
        let filled = captures.fill(&rule.to, &mut { HEADER_BYTES_MAX });
        let mut to = local(filled.map_err(|NoRoom| head_too_large())?);
        if !to.contains('?') && rule.status != 200 {
            to.insert_str(to.find('#').unwrap_or(to.len()), query);
        }
        Ok(Some((rule, to)))
    }

    /// The route's own headers, as the rules that match have changed them. None stands for one that they remove.
    pub fn ruled_headers(&self, path: &str) -> Result<BTreeMap<&'a str, Option<String>>, Problem> {
        let (files, mut ruled) = (&*self.order.files, BTreeMap::<_, Option<String>>::new());
        if !files.pages.header_rules.is_empty() {
            let (host, mut room) = (self.host_name(), HEADER_BYTES_MAX);
            let address = Address::new(&host, path);
            for rule in &files.pages.header_rules {
                let Some(captures) = address.matches(&rule.path) else { continue };
                ruled.extend(rule.remove.iter().map(|name| (&**name, None)));
                for (name, value) in &rule.set {
                    let value =
                        captures.fill(value, &mut room).map_err(|NoRoom| head_too_large())?;
                    match ruled.entry(name).or_default() {
                        Some(earlier) => earlier.extend([", ", &value]),
                        none => *none = Some(value),
                    }
                }
            }
        }
        for (name, value) in &files.headers {
            ruled.entry(name).or_insert_with(|| Some(value.clone()));
        }
        Ok(ruled)
    }

    fn host_name(&self) -> String {
        let request = &self.order.request;
        let asked = request.header(ASKED_HOST).filter(|_| self.order.asker == Asker::Component);
        let authority = asked.and_then(|it| str::from_utf8(it).ok()).unwrap_or(&request.authority);
        without_port(authority).trim_end_matches('.').to_ascii_lowercase()
    }
}
