//! Which file a path stands for, by the route's [`Pages`](torpor_model::files::Pages).

use torpor_model::files::{Files, HtmlHandling, pattern};

use crate::answer::Found;
use crate::site::{Host, Lacking, Site};

const HTML: &str = ".html";

pub(crate) enum Lookup {
    File(Found),
    /// Its page is served at this path of the route.
    Elsewhere(String),
    Nothing,
}

impl<H: Host> Site<'_, H> {
    /// `path` is within the route, and `is_folder` says that it ended in a slash.
    pub async fn look_for(&mut self, path: &str, is_folder: bool) -> Result<Lookup, Lacking> {
        let handling = self.order.files.pages.html_handling;
        let is_exact = matches!(handling, None | Some(HtmlHandling::None)) || !path.ends_with(HTML);
        if is_exact
            && !(is_folder || path.is_empty())
            && let Some(found) = self.find(path.into()).await?
        {
            return Ok(Lookup::File(found));
        }
        let asked = [path, if is_folder && !path.is_empty() { "/" } else { "" }].concat();
        let page = match handling {
            Some(HtmlHandling::None) => None,
            Some(handling) => self.page(&asked, handling).await?,
            None => self.index_of(path).await?.map(|found| (found, with_slash(path))),
        };
        let Some((found, own)) = page else { return Ok(Lookup::Nothing) };
        if own == asked {
            // Without the slash, the page's relative links would lead out of its folder.
            return Ok(if path.is_empty() && !is_folder {
                Lookup::Elsewhere(own)
            } else {
                Lookup::File(found)
            });
        }
        // Two pages may want one path. The other stays at the name of its file.
        let winner = match handling {
            Some(handling) if found.path == asked => self.page(&own, handling).await?,
            _ => None,
        };
        let is_displaced = winner.is_some_and(|(it, _)| it.path != found.path);
        Ok(if is_displaced { Lookup::File(found) } else { Lookup::Elsewhere(own) })
    }

    /// The page that any of its paths names, and the one path at which it is served.
    async fn page(
        &mut self,
        asked: &str,
        handling: HtmlHandling,
    ) -> Result<Option<(Found, String)>, Lacking> {
        let index = &self.order.files.index;
        let (above, name) = asked.rsplit_once('/').unwrap_or(("", asked));
        let is_index = name.is_empty() || name == index || Some(name) == index.strip_suffix(HTML);
        let stem = if is_index { above } else { asked.strip_suffix(HTML).unwrap_or(asked) };
        for is_index in [is_index, !is_index] {
            let found = match is_index {
                true => self.index_of(stem).await?,
                false => self.find([stem, HTML].concat()).await?,
            };
            let has_slash = match handling {
                HtmlHandling::AutoTrailingSlash => is_index,
                other => other == HtmlHandling::ForceTrailingSlash,
            };
            if let Some(found) = found {
                return Ok(Some((found, if has_slash { with_slash(stem) } else { stem.into() })));
            }
        }
        Ok(None)
    }

    async fn index_of(&mut self, folder: &str) -> Result<Option<Found>, Lacking> {
        self.find(with_slash(folder) + &self.order.files.index).await
    }

    pub async fn fallback_for(&mut self, path: &str) -> Result<Option<Found>, Lacking> {
        /// Each takes a read.
        const FOLDERS_MAX: usize = 16;
        let Files { fallback: Some(name), pages, .. } = &*self.order.files else { return Ok(None) };
        let ends = path.match_indices('/').map(|(at, _)| at + 1).filter(|_| pages.nearest_fallback);
        for end in Vec::from_iter([0].into_iter().chain(ends).take(FOLDERS_MAX)).into_iter().rev() {
            if let Some(found) = self.find([&path[..end], name].concat()).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The status and the target of the first redirect that matches.
    pub fn redirect_for(&self, path: &str, query: &str) -> Option<(u16, String)> {
        self.order.files.pages.redirects.iter().find_map(|rule| {
            let mut to = pattern::matches(&rule.from, "", path)?.fill(&rule.to);
            // Two slashes would name a host of the client's choice.
            while to.starts_with("//") {
                to.remove(0);
            }
            if !to.contains('?') && rule.status != 200 {
                to.insert_str(to.find('#').unwrap_or(to.len()), query);
            }
            Some((rule.status, to))
        })
    }

    /// The route's own headers, as the rules that match have changed them. None stands for one that they remove.
    pub fn ruled_headers(&self, path: &str) -> Vec<(&str, Option<String>)> {
        let (files, authority) = (&*self.order.files, &self.order.request.authority);
        let mut ruled: Vec<(&str, Option<String>)> = Vec::new();
        for rule in &files.pages.header_rules {
            let Some(captures) = pattern::matches(&rule.path, authority, path) else { continue };
            let set = rule.set.iter().map(|(name, value)| (name, Some(captures.fill(value))));
            for (name, value) in rule.remove.iter().map(|name| (name, None)).chain(set) {
                match (ruled.iter_mut().find(|it| it.0 == name), value) {
                    (Some((_, Some(earlier))), Some(value)) => earlier.extend([", ", &value]),
                    (Some((_, earlier)), value) => *earlier = value,
                    (None, value) => ruled.push((name, value)),
                }
            }
        }
        for (name, value) in &files.headers {
            if ruled.iter().all(|it| it.0 != name) {
                ruled.push((name, Some(value.clone())));
            }
        }
        ruled
    }
}

fn with_slash(folder: &str) -> String {
    [folder, if folder.is_empty() { "" } else { "/" }].concat()
}
