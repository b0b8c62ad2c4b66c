//! Which file a path stands for, by the route's [`Pages`](torpor_model::files::Pages).

use torpor_model::files::{Files, HtmlHandling};

use crate::answer::{CODINGS, Found};
use crate::site::{Host, Lacking, Site};

const HTML: &str = ".html";

pub(crate) struct Lookup {
    pub file: Found,
    /// The path of the route at which its page is served, if that is another.
    pub elsewhere: Option<String>,
}

impl<H: Host> Site<'_, H> {
    /// `path` is within the route, and `is_folder` says that it ended in a slash.
    pub async fn look_for(
        &mut self,
        path: &str,
        is_folder: bool,
    ) -> Result<Option<Lookup>, Lacking> {
        let handling = self.order.files.pages.html_handling;
        let is_exact = matches!(handling, None | Some(HtmlHandling::None)) || !path.ends_with(HTML);
        if is_exact
            && !(is_folder || path.is_empty())
            && let Some(found) = self.find(path.into()).await?
        {
            return Ok(Some(Lookup { file: found, elsewhere: None }));
        }
        let asked = [path, if is_folder && !path.is_empty() { "/" } else { "" }].concat();
        let page = match handling {
            Some(HtmlHandling::None) => None,
            Some(handling) => self.page(&asked, handling).await?,
            None => self.index_of(path).await?.map(|found| (found, with_slash(path))),
        };
        let Some((found, own)) = page else { return Ok(None) };
        if own == asked {
            // Without the slash, the page's relative links would lead out of its folder.
            let elsewhere = (path.is_empty() && !is_folder).then_some(own);
            return Ok(Some(Lookup { file: found, elsewhere }));
        }
        // Two pages may want one path. The other stays at the name of its file.
        let winner = match handling {
            Some(handling) if found.path == asked => self.page(&own, handling).await?,
            _ => None,
        };
        let is_displaced = winner.is_some_and(|(it, _)| it.path != found.path);
        Ok(Some(Lookup { file: found, elsewhere: (!is_displaced).then_some(own) }))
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
            if let Some(found) = found {
                return Ok(Some((found, page_path(stem, is_index, handling))));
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

    /// The only path at which the file may be served, if `component_first` names its page or its own path.
    pub fn guarded_path(&self, file: &Found, url_of: impl Fn(&str) -> String) -> Option<String> {
        let Files { pages, index, precompressed, .. } = &*self.order.files;
        if pages.component_first.is_empty() {
            return None;
        }
        let original = CODINGS.iter().find_map(|(_, ending)| file.path.strip_suffix(ending));
        let guarded_path_of = |path: &str| {
            let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
            let page = match pages.html_handling {
                Some(HtmlHandling::None) => None,
                None => (name == index).then(|| with_slash(folder)),
                Some(handling) if name == index => Some(page_path(folder, true, handling)),
                Some(handling) => path.strip_suffix(HTML).map(|it| page_path(it, false, handling)),
            };
            let slashed = page.as_deref().map(|it| url_of(&with_slash(it.trim_end_matches('/'))));
            let aliases =
                Vec::from_iter(slashed.iter().flat_map(|it| [it.trim_end_matches('/'), it]));
            let urls = Vec::from_iter(page.as_deref().into_iter().chain([path]).map(&url_of));
            let urls = Vec::from_iter(urls.iter().map(String::as_str));
            pages.guarded_with_aliases(&urls, &aliases).map(str::to_owned)
        };
        guarded_path_of(&file.path)
            .or_else(|| guarded_path_of(original.filter(|_| *precompressed)?))
    }
}

fn page_path(stem: &str, is_index: bool, handling: HtmlHandling) -> String {
    let has_slash = match handling {
        HtmlHandling::AutoTrailingSlash => is_index,
        other => other == HtmlHandling::ForceTrailingSlash,
    };
    if has_slash { with_slash(stem) } else { stem.into() }
}

fn with_slash(folder: &str) -> String {
    [folder, if folder.is_empty() { "" } else { "/" }].concat()
}
