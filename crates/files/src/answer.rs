//! From a request to the head of its answer, and the bytes of which file follow.
//!
//! A path is only ever a key of the listing. It meets no file system.

use std::ops::Range;

use bytes::Bytes;
use percent_encoding::percent_decode_str;
use torpor_model::Problem;
use torpor_model::call::{HeadersBuilder, Response};
use torpor_model::files::{Asker, FileOrder, is_of_server, spelling, validate_path};

use crate::conditions::{Asked, accepts, evaluate};
use crate::pages::Lookup;
use crate::rules::{head_too_large, local};
use crate::site::{Host, Lacking, Site};
use crate::table::Entry;

const CACHE_CONTROL: &str = "cache-control";
const CONTENT_TYPE: &str = "content-type";
/// So that a switch of generations reaches browsers and proxies too.
const REVALIDATE: &str = "no-cache";
const METHODS: (&str, &str) = ("allow", "GET, HEAD, OPTIONS");
/// The best first, each with the ending of its files.
pub(crate) const CODINGS: [(&str, &str); 2] = [("br", ".br"), ("gzip", ".gz")];
const USUAL_FIELDS: usize = 8;
const USUAL_TEXT_BYTES: usize = 256;

pub(crate) struct Found {
    pub path: String,
    /// Of its first segment.
    pub entry: Entry,
}

pub(crate) struct Answer {
    pub response: Response,
    /// Never empty. The response has no body of its own then.
    pub body: Option<(Found, Range<u64>)>,
}

/// What a request gets, before its headers.
enum Verdict {
    File(Found),
    /// A file that answers for many paths, with its status.
    StandIn(Found, u16),
    /// A file is there, at the path's plain spelling.
    Misspelled,
    Moved(u16, String),
    Plain(u16, &'static str),
    /// The same, unless the route's component can take the request.
    Unserved(u16, &'static str),
}

const AT_GUARDED_PATH: Verdict = Verdict::Plain(404, "Ask for this file at its guarded path.\n");
const NO_FILE: Verdict = Verdict::Unserved(404, "There is no such file.\n");

impl<H: Host> Site<'_, H> {
    /// None leaves the request to the route's component.
    pub async fn answer(&mut self) -> Result<Option<Answer>, Problem> {
        let (asked, query) = split_query(&self.order.request.target);
        let answer = match self.order.request.method.as_str() {
            "GET" | "HEAD" => match self.judge(asked, query).await? {
                Verdict::Unserved(..) if self.order.asker == Asker::ClientOfBoth => {
                    return Ok(None);
                }
                Verdict::Plain(status, text) | Verdict::Unserved(status, text) => {
                    self.plain(status, &[], text)?
                }
                Verdict::Moved(status, to) => self.plain(status, &[("location", &to)], "")?,
                Verdict::Misspelled => {
                    let (prefix, path) = asked.split_at(self.order.prefix_bytes);
                    let to = local([prefix, &spelling::plain(path), query].concat());
                    self.plain(307, &[("location", &to)], "")?
                }
                Verdict::File(found) => self.present(found, 200).await?,
                Verdict::StandIn(found, status) => self.present(found, status).await?,
            },
            "OPTIONS" => self.plain(204, &[METHODS], "")?,
            _ => self.plain(405, &[METHODS], "Files can only be read.\n")?,
        };
        answer.response.headers.fit_a_head().then_some(Some(answer)).ok_or_else(head_too_large)
    }

    /// A file has one spelling, so that a component which guards it may compare the path as text.
    async fn judge(&mut self, asked: &str, query: &str) -> Result<Verdict, Problem> {
        let FileOrder { files, asker, prefix_bytes, .. } = self.order;
        let is_guarded = |path| files.pages.guarded_among(&[path]).is_some();
        let is_components = || *asker == Asker::ClientOfBoth && is_guarded(asked);
        let verdict = self.resolve(asked, query).await?;
        // The route's one fallback is the same for every path, so no spelling gains anything by it.
        let is_disguised = spelling::is_disguised(&asked[*prefix_bytes..])
            && (matches!(verdict, Verdict::Misspelled)
                || files.pages.nearest_fallback
                || self.redirect_for(asked, query)?.is_some());
        let leads_behind_guard = match &verdict {
            Verdict::Moved(_, to) if *asker == Asker::Component => {
                let path = to.split(['?', '#']).next().unwrap_or_default();
                files.pages.guarded_among(&[path]).is_some() && !is_guarded(asked)
            }
            _ => false,
        };
        Ok(match verdict {
            // A component's client may follow a redirect by itself, so it gets none of these two.
            _ if is_disguised && *asker == Asker::Component => {
                Verdict::Plain(400, "This path has an escape that it does not need.\n")
            }
            _ if leads_behind_guard => AT_GUARDED_PATH,
            Verdict::Misspelled => Verdict::Misspelled,
            _ if is_disguised && is_components() => Verdict::Misspelled,
            _ if !spelling::is_plain(asked) && is_components() => NO_FILE,
            verdict => verdict,
        })
    }

    async fn resolve(&mut self, asked: &str, query: &str) -> Result<Verdict, Problem> {
        let FileOrder { request, files, asker, prefix_bytes, .. } = self.order;
        let rewrite = match self.redirect_for(asked, query)? {
            Some((rule, to)) if rule.status != 200 => return Ok(Verdict::Moved(rule.status, to)),
            rewrite => rewrite,
        };
        let (prefix, target) =
            (&asked[..*prefix_bytes], rewrite.as_ref().map_or(asked, |it| split_query(&it.1).0));
        let Some((path, is_folder)) = target.strip_prefix(prefix).and_then(decode) else {
            return Ok(Verdict::Unserved(400, "No file can have this path.\n"));
        };
        if self.belongs_elsewhere(asked) {
            return Ok(Verdict::Plain(400, "This path, spelled otherwise, has another route.\n"));
        }
        let url_of = |path: &str| format!("{prefix}/{}", spelling::of_file(path));
        let Some(Lookup { file, elsewhere }) = self.look_for(&path, is_folder).await? else {
            // Beside a component that may have any path, the fallback is only for a browser's address bar.
            let is_for_fallback = *asker != Asker::ClientOfBoth
                || !files.pages.component_first.is_empty()
                || request.header("sec-fetch-mode") == Some(b"navigate");
            let folder = [&*path, if is_folder { "/" } else { "" }].concat();
            return Ok(match is_for_fallback {
                true => self
                    .fallback_for(&folder)
                    .await?
                    .map_or(NO_FILE, |file| self.stand_in(file, files.fallback_status, url_of)),
                false => NO_FILE,
            });
        };
        if rewrite.as_ref().is_some_and(|(rule, to)| rule.to == *to) {
            return Ok(self.stand_in(file, 200, url_of));
        }
        if !spelling::is_plain(&asked[*prefix_bytes..]) {
            return Ok(Verdict::Misspelled);
        }
        let is_in_place = elsewhere.is_none() || rewrite.is_some();
        Ok(match self.guarded_path(&file, url_of) {
            Some(guarded)
                if files.pages.guarded_among(&[asked]).is_none()
                    || !is_in_place && guarded != asked =>
            {
                Verdict::Moved(307, guarded + query)
            }
            None if let Some(own) = elsewhere.filter(|_| !is_in_place) => {
                match files.pages.html_handling {
                    None => Verdict::Moved(301, format!("{asked}/{query}")),
                    Some(_) => Verdict::Moved(307, url_of(&own) + query),
                }
            }
            _ => Verdict::File(file),
        })
    }

    /// It has no redirect to its own path. So if it is guarded, the component decides.
    fn stand_in(&self, file: Found, status: u16, url_of: impl Fn(&str) -> String) -> Verdict {
        match self.order.asker == Asker::ClientOfBoth && self.guarded_path(&file, url_of).is_some()
        {
            true => NO_FILE,
            false => Verdict::StandIn(file, status),
        }
    }

    /// Whether a route with a longer prefix would take the path, if there were no escapes.
    fn belongs_elsewhere(&self, path: &str) -> bool {
        let decoded = |text: &str| Vec::from_iter(percent_decode_str(text.trim_end_matches('/')));
        self.order.other_prefixes.iter().map(|other| decoded(other)).any(|other| {
            let is_below = |rest: &[u8]| matches!(rest, [] | [b'/', ..]);
            other.len() > decoded(&path[..self.order.prefix_bytes]).len()
                && decoded(path).strip_prefix(&other[..]).is_some_and(is_below)
        })
    }

    pub async fn find(&mut self, path: String) -> Result<Option<Found>, Lacking> {
        let top = path.split('/').next().unwrap_or_default();
        let original = CODINGS.iter().find_map(|(_, ending)| top.strip_suffix(ending));
        if is_of_server(original.unwrap_or(top)) {
            return Ok(None);
        }
        Ok(self.look_up(&path, 0).await?.map(|entry| Found { path, entry }))
    }

    /// The file that goes in the place of `found`, and its coding.
    async fn negotiate(&mut self, found: Found) -> Result<(Found, Option<&'static str>), Lacking> {
        for (coding, ending) in CODINGS {
            if self.order.files.precompressed
                && accepts(&self.order.request, coding)
                && let Some(smaller) = self.find([&found.path, ending].concat()).await?
            {
                return Ok((smaller, Some(coding)));
            }
        }
        Ok((found, None))
    }

    async fn present(&mut self, found: Found, status: u16) -> Result<Answer, Problem> {
        let (request, files) = (&self.order.request, &*self.order.files);
        let content_type = type_of(&found.path);
        let (found, coding) = self.negotiate(found).await?;
        let size = found.entry.file_bytes;
        let etag = ["\"", &hex::encode(found.entry.tag.to_be_bytes()), "\""].concat();
        let asked = if status == 200 { evaluate(request, &etag, size) } else { Asked::Whole };
        let (status, range) = match asked {
            Asked::Whole => (status, 0..size),
            Asked::Part(range) => (206, range),
            Asked::NotModified => (304, 0..0),
            Asked::PreconditionFailed => {
                return self.plain(412, &[], "The file has changed.\n");
            }
            Asked::Unsatisfiable => {
                let size = ("content-range", &*format!("bytes */{size}"));
                return self.plain(416, &[size], "The file has no such range.\n");
            }
        };
        let mut headers =
            self.common_headers(status != 404, (status != 304).then_some(&content_type))?;
        let mut push = |name, value: &str| headers.push(name, value.as_bytes());
        if status != 404 {
            push("etag", &etag);
            push("accept-ranges", "bytes");
        }
        if status != 304 {
            push("content-length", &(range.end - range.start).to_string());
            coding.into_iter().for_each(|coding| push("content-encoding", coding));
        }
        if status == 206 {
            push("content-range", &format!("bytes {}-{}/{size}", range.start, range.end - 1));
        }
        if files.precompressed {
            push("vary", "accept-encoding");
        }
        let response = Response { status, headers: headers.build(), body: Bytes::new() };
        let is_read = request.method == "GET" && !range.is_empty();
        Ok(Answer { response, body: is_read.then_some((found, range)) })
    }

    /// The route's headers, and the defaults that they leave. Its type and caching are only for its files.
    fn common_headers(
        &self,
        is_file: bool,
        content_type: Option<&str>,
    ) -> Result<HeadersBuilder, Problem> {
        let mut headers = HeadersBuilder::with_capacity(USUAL_FIELDS, USUAL_TEXT_BYTES);
        let mut own = self.ruled_headers(split_query(&self.order.request.target).0)?;
        own.retain(|name, _| is_file || ![CACHE_CONTROL, CONTENT_TYPE].contains(name));
        let defaults = [(CACHE_CONTROL, REVALIDATE), ("x-content-type-options", "nosniff")];
        for (name, value) in content_type.map(|it| (CONTENT_TYPE, it)).into_iter().chain(defaults) {
            if !own.contains_key(name) {
                headers.push(name, value.as_bytes());
            }
        }
        for (name, value) in own {
            value.into_iter().for_each(|it| headers.push(name, it.as_bytes()));
        }
        Ok(headers)
    }

    /// An answer with no file in it.
    fn plain(
        &self,
        status: u16,
        more: &[(&str, &str)],
        text: &'static str,
    ) -> Result<Answer, Problem> {
        let content_type = (!text.is_empty()).then_some("text/plain; charset=utf-8");
        let mut headers = self.common_headers(false, content_type)?;
        more.iter().for_each(|(name, value)| headers.push(name, value.as_bytes()));
        Ok(Answer {
            response: Response { status, headers: headers.build(), body: text.into() },
            body: None,
        })
    }
}

/// The query keeps its question mark.
fn split_query(target: &str) -> (&str, &str) {
    target.split_at(target.find('?').unwrap_or(target.len()))
}

/// Takes what follows a route's prefix. Returns the path, and whether it ended in a slash.
fn decode(rest: &str) -> Option<(String, bool)> {
    if matches!(rest, "" | "/") {
        return Some((String::new(), rest == "/"));
    }
    let (encoded, is_folder) = rest.strip_suffix('/').map_or((rest, false), |it| (it, true));
    let path = percent_decode_str(encoded.strip_prefix('/')?).decode_utf8().ok()?;
    // An encoded slash would get past the prefixes of other routes.
    let has_same_names = path.split('/').count() == encoded.matches('/').count();
    (has_same_names && validate_path(&path).is_ok()).then(|| (path.into(), is_folder))
}

fn type_of(path: &str) -> String {
    let known = mime_guess::from_path(path).first_raw().unwrap_or("application/octet-stream");
    // RFC 9239 has retired this name, which the table still has for modules. It lacks CommonJS.
    let is_script = known == "application/javascript" || path.ends_with(".cjs");
    let known = if is_script { "text/javascript" } else { known };
    [known, if known.starts_with("text/") { "; charset=utf-8" } else { "" }].concat()
}
