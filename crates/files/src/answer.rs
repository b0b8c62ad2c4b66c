//! From a request to the head of its answer, and the bytes of which file follow.
//!
//! A path is only ever a key of the listing. It meets no file system.

use std::ops::Range;

use bytes::Bytes;
use percent_encoding::percent_decode_str;
use torpor_model::call::{HeadersBuilder, Response};
use torpor_model::files::{FileOrder, pattern, validate_path};

use crate::conditions::{Asked, accepts, evaluate};
use crate::pages::Lookup;
use crate::site::{Host, Lacking, Site};
use crate::table::Entry;

const CACHE_CONTROL: &str = "cache-control";
const CONTENT_TYPE: &str = "content-type";
/// So that a switch of generations reaches browsers and proxies too.
const REVALIDATE: &str = "no-cache";
const METHODS: (&str, &str) = ("allow", "GET, HEAD, OPTIONS");
/// The best first, each with the ending of its files.
const CODINGS: [(&str, &str); 2] = [("br", ".br"), ("gzip", ".gz")];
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

impl<H: Host> Site<'_, H> {
    /// None leaves the request to the route's component.
    pub async fn answer(&mut self) -> Result<Option<Answer>, Lacking> {
        let FileOrder { request, files, has_component, prefix_bytes, .. } = self.order;
        match request.method.as_str() {
            "GET" | "HEAD" => {}
            "OPTIONS" => return Ok(Some(self.plain(204, &[METHODS], ""))),
            _ => return Ok(Some(self.plain(405, &[METHODS], "Files can only be read.\n"))),
        }
        let (asked, query) = split_query(&request.target);
        let rewritten = match self.redirect_for(asked, query) {
            Some((200, to)) => Some(to),
            Some((status, to)) => return Ok(Some(self.plain(status, &[("location", &to)], ""))),
            None => None,
        };
        let (prefix, target) =
            (&asked[..*prefix_bytes], rewritten.as_deref().map_or(asked, |it| split_query(it).0));
        let unless_component =
            |site: &Self, status, text| (!has_component).then(|| site.plain(status, &[], text));
        let Some((path, is_folder)) = target.strip_prefix(prefix).and_then(decode) else {
            return Ok(unless_component(self, 400, "No file can have this path.\n"));
        };
        if self.belongs_elsewhere(asked) {
            return Ok(Some(self.plain(
                400,
                &[],
                "This path, spelled otherwise, has another route.\n",
            )));
        }
        let mut lookup = self.look_for(&path, is_folder).await?;
        if let (Lookup::Elsewhere(own), Some(_)) = (&lookup, &rewritten) {
            lookup = self
                .look_for(own.trim_end_matches('/'), own.is_empty() || own.ends_with('/'))
                .await?;
        }
        match lookup {
            Lookup::File(found) => return self.present(found, 200).await.map(Some),
            Lookup::Elsewhere(own) => {
                let (status, to) = match files.pages.html_handling {
                    None => (301, format!("{asked}/{query}")),
                    Some(_) => (307, format!("{prefix}/{}{query}", pattern::escaped(&own))),
                };
                return Ok(Some(self.plain(status, &[("location", &to)], "")));
            }
            Lookup::Nothing => {}
        }
        // Beside a component that may have any path, the fallback is only for a browser's address bar.
        let is_for_fallback = !has_component
            || !files.pages.component_first.is_empty()
            || request.header("sec-fetch-mode") == Some(b"navigate");
        let folder = [&*path, if is_folder { "/" } else { "" }].concat();
        if is_for_fallback && let Some(found) = self.fallback_for(&folder).await? {
            return self.present(found, files.fallback_status).await.map(Some);
        }
        Ok(unless_component(self, 404, "There is no such file.\n"))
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

    async fn present(&mut self, found: Found, status: u16) -> Result<Answer, Lacking> {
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
                return Ok(self.plain(412, &[], "The file has changed.\n"));
            }
            Asked::Unsatisfiable => {
                let size = ("content-range", &*format!("bytes */{size}"));
                return Ok(self.plain(416, &[size], "The file has no such range.\n"));
            }
        };
        let mut headers =
            self.common_headers(status != 404, (status != 304).then_some(&content_type));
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
    fn common_headers(&self, is_file: bool, content_type: Option<&str>) -> HeadersBuilder {
        let mut headers = HeadersBuilder::with_capacity(USUAL_FIELDS, USUAL_TEXT_BYTES);
        let mut own = self.ruled_headers(split_query(&self.order.request.target).0);
        own.retain(|(name, _)| is_file || ![CACHE_CONTROL, CONTENT_TYPE].contains(name));
        let defaults = [(CACHE_CONTROL, REVALIDATE), ("x-content-type-options", "nosniff")];
        for (name, value) in content_type.map(|it| (CONTENT_TYPE, it)).into_iter().chain(defaults) {
            if own.iter().all(|it| it.0 != name) {
                headers.push(name, value.as_bytes());
            }
        }
        for (name, value) in own {
            value.into_iter().for_each(|it| headers.push(name, it.as_bytes()));
        }
        headers
    }

    /// An answer with no file in it.
    fn plain(&self, status: u16, more: &[(&str, &str)], text: &'static str) -> Answer {
        let content_type = (!text.is_empty()).then_some("text/plain; charset=utf-8");
        let mut headers = self.common_headers(false, content_type);
        more.iter().for_each(|(name, value)| headers.push(name, value.as_bytes()));
        Answer {
            response: Response { status, headers: headers.build(), body: text.into() },
            body: None,
        }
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
