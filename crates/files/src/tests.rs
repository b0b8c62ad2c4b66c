//! Whole requests, against a site that lies in memory.

mod pages;

use std::collections::BTreeMap;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use torpor_model::activation::{ActivationId, Ending};
use torpor_model::call::{Request, Response};
use torpor_model::files::{Asker, FileOrder, Files, part_name};
use torpor_model::stream::{Duplex, Frame, Streams, Writer};
use torpor_model::{Code, Digest, Generation, Instant, MachineTime, ServiceId};

use super::*;

/// It stands for [`Ending::NoFile`].
const FOR_THE_COMPONENT: Code = Code::NotFound;

#[derive(Default)]
struct Memory {
    records: BTreeMap<Digest, Vec<u8>>,
    /// What a repair finds.
    elsewhere: BTreeMap<Digest, Vec<u8>>,
    bytes_read: usize,
    streamed: Option<(Response, Vec<u8>)>,
    duplex: Duplex,
}

impl Host for Memory {
    async fn read(&mut self, read: Read) -> Option<Bytes> {
        let record = self.records.get(&read.name)?;
        let extent = read.extent(record.len());
        self.bytes_read += extent.len();
        read.verify(extent.start, &record[extent])
    }

    async fn repair(&mut self, name: Digest, _: Instant) -> bool {
        self.elsewhere.remove(&name).map(|it| self.records.insert(name, it)).is_some()
    }

    fn send_head(&mut self, head: Response) {
        (self.streamed, self.duplex) = (Some((head.clone(), head.body.into())), Duplex::default());
    }

    async fn writer<T>(&mut self, mut work: impl FnMut(&mut Writer) -> Option<T>) -> T {
        loop {
            let done = work(&mut self.duplex.writer);
            while let Some(frame) = self.duplex.transmit() {
                match frame {
                    Frame::Data(bytes) => self.streamed.as_mut().unwrap().1.extend(&bytes[..]),
                    _ => self.duplex.receive(Frame::Taken),
                }
            }
            match done {
                Some(done) => return done,
                None => self.duplex.receive(Frame::Credit(300_001)),
            }
        }
    }
}

struct Site {
    host: Memory,
    order: FileOrder,
}

impl Site {
    fn of<'a>(files: impl IntoIterator<Item = (&'a str, &'a [u8])>, settings: Files) -> Site {
        let (files, mut host) = (BTreeMap::from_iter(files), Memory::default());
        let contents = files.iter().map(|(path, it)| (path.to_string(), Content::of(it))).collect();
        let plan = Plan::new(&contents, &[]);
        let store = |segments: &Vec<Segment>| {
            let cut =
                |it: &Segment| &files[&*it.path][it.range.start as usize..it.range.end as usize];
            let bytes = Vec::from_iter(segments.iter().map(cut)).concat();
            let (digest, name) = (Digest::of(&bytes), part_name(Digest::of(&bytes)));
            host.records.insert(name, store_part(name, &bytes));
            digest
        };
        let json = plan.listing(&Vec::from_iter(plan.new_parts.iter().map(store))).to_json();
        let listing = Digest::of(&json);
        host.records.insert(listing, store_listing(listing, &Listing::parse(&json).unwrap()));
        let order = FileOrder {
            id: ActivationId(1),
            service: ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() },
            generation: Generation(1),
            listing,
            prefix_bytes: "/site".len(),
            other_prefixes: Vec::new(),
            files: settings.into(),
            asker: Asker::Client,
            refuse_by: MachineTime::NEVER,
            response_bytes_max: 1 << 20,
            request: Request { streams: Streams::Response, ..Request::default() },
        };
        Site { host, order }
    }

    /// Each file has its own path in it.
    fn named(paths: &[&str], settings: Files) -> Site {
        Site::of(paths.iter().map(|path| (*path, path.as_bytes())), settings)
    }

    fn ask(
        &mut self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
    ) -> Result<Response, Code> {
        let request = &mut self.order.request;
        (request.method, request.target) = (method.into(), format!("/site{path}").into());
        request.headers = headers.iter().copied().collect();
        let context = &mut Context::from_waker(Waker::noop());
        let ending = pin!(serve(&self.order, &mut self.host)).poll(context);
        match (ending, self.host.streamed.take()) {
            (Poll::Ready(Ending::Failed(problem)), _) => Err(problem.code),
            (Poll::Ready(Ending::NoFile), _) => Err(FOR_THE_COMPONENT),
            (Poll::Ready(Ending::Answered(response)), None) => Ok(response),
            (Poll::Ready(_), Some((head, body))) => Ok(Response { body: body.into(), ..head }),
            other => panic!("{other:?}"),
        }
    }

    fn get(&mut self, path: &str, headers: &[(&str, &str)]) -> Response {
        self.ask("GET", path, headers).unwrap()
    }
}

fn header<'a>(response: &'a Response, name: &str) -> &'a str {
    str::from_utf8(response.headers.get(name).unwrap_or_default()).unwrap()
}

fn noise(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251 + at / 65_521) as u8).collect()
}

#[test]
fn a_path_finds_its_file_or_its_index_and_nothing_outside() {
    let paths = ["index.html", "a b/ü+%.css", "docs/index.html", "docs/x"];
    let mut site = Site::named(&paths, Files::default());
    for (target, path) in
        ["/?a=/", "/a%20b/%C3%BC+%25.css", "/docs/", "/docs/x?y"].iter().zip(paths)
    {
        assert_eq!(site.get(target, &[]).body, path);
    }
    for (target, location) in [("", "/site/"), ("/docs?a", "/site/docs/?a")] {
        let moved = site.get(target, &[]);
        assert_eq!((moved.status, header(&moved, "location")), (301, location));
    }
    for missing in ["/a%20b", "/a%20b/", "/docs/x/", "/INDEX.html", "/%252e%252e/x"] {
        assert_eq!(site.get(missing, &[]).status, 404, "{missing}");
    }
    for bad in [
        "/..",
        "/docs/../index.html",
        "/%2e%2E/x",
        "/docs%2Fx",
        "//docs",
        "//",
        "/.",
        "/%5c",
        "/%00",
        "/%ff",
    ] {
        assert_eq!(site.get(bad, &[]).status, 400, "{bad}");
    }
    let [post, options] = ["POST", "OPTIONS"].map(|it| site.ask(it, "/", &[]).unwrap());
    assert_eq!(
        (post.status, options.status, header(&post, "allow")),
        (405, 204, "GET, HEAD, OPTIONS")
    );
}

#[test]
fn a_servers_files_are_withheld_even_if_the_listing_has_them() {
    let paths =
        ["_worker.js/index.js", "_Worker.js.map", "_headers", "_redirects.gz", "a/_worker.js"];
    let mut site = Site::named(&paths, Files::default());
    assert_eq!(paths.map(|it| site.get(&format!("/{it}"), &[]).status), [404, 404, 404, 404, 200]);
}

#[test]
fn no_spelling_gets_past_another_routes_prefix() {
    let mut site = Site::named(&["b/x", "bx", "ü/x"], Files::default());
    site.order.other_prefixes = ["/", "/site/b/", "/site/%C3%BC"].map(String::from).into();
    let statuses =
        ["/%62/x", "/%62", "/%c3%bc/x", "/ü/x", "/%62x"].map(|it| site.get(it, &[]).status);
    assert_eq!(statuses, [400, 400, 400, 400, 307]);
}

#[test]
fn the_webs_usual_files_have_their_types() {
    for (path, expected) in [
        ("a.HTML", "text/html; charset=utf-8"),
        ("a.js", "text/javascript; charset=utf-8"),
        ("a.cjs", "text/javascript; charset=utf-8"),
        ("a.mjs", "text/javascript; charset=utf-8"),
        ("a.json", "application/json"),
        ("a.wasm", "application/wasm"),
        ("a.svg", "image/svg+xml"),
        ("a.avif", "image/avif"),
        ("a.woff2", "font/woff2"),
        ("a.webmanifest", "application/manifest+json"),
        ("a.css/LICENSE", "application/octet-stream"),
    ] {
        let response = Site::named(&[path], Files::default()).get(&format!("/{path}"), &[]);
        assert_eq!(header(&response, "content-type"), expected);
    }
}

#[test]
fn conditions_and_ranges_follow_the_standard() {
    let mut site = Site::of([("a", &b"0123456789"[..]), ("empty", b"")], Files::default());
    let head = site.ask("HEAD", "/a", &[("range", "bytes=0-0")]).unwrap();
    assert_eq!((head.status, header(&head, "content-length"), head.body.len()), (200, "10", 0));
    let (etag, range) = (header(&head, "etag"), |text| ("range", text));
    let weak = format!("\"other\", W/{etag}");
    for (headers, status, content_range, body) in [
        (&[("if-none-match", &*weak)][..], 304, "", Some("")),
        (&[("if-none-match", "*"), range("bytes=0-0")], 304, "", Some("")),
        (&[("if-none-match", "\"other\""), ("if-match", etag)], 200, "", Some("0123456789")),
        (&[("if-match", &weak)], 412, "", None),
        (&[range("bytes=2-4"), ("if-range", etag)], 206, "bytes 2-4/10", Some("234")),
        (&[range("bytes=2-4"), ("if-range", "\"other\"")], 200, "", Some("0123456789")),
        (&[range("bytes=8-")], 206, "bytes 8-9/10", Some("89")),
        (&[range("bytes=-3")], 206, "bytes 7-9/10", Some("789")),
        (&[range("bytes=-99")], 206, "bytes 0-9/10", Some("0123456789")),
        (&[range("bytes=9-99999999999999999999999")], 206, "bytes 9-9/10", Some("9")),
        (&[range("bytes=10-")], 416, "bytes */10", None),
        (&[range("bytes=-0")], 416, "bytes */10", None),
    ] {
        let got = site.get("/a", headers);
        assert_eq!(
            (got.status, header(&got, "content-range")),
            (status, content_range),
            "{headers:?}"
        );
        assert!(body.is_none_or(|body| got.body == body), "{headers:?}");
    }
    for ignored in ["bytes=4-2", "bytes=0-1,3-4", "bytes=+1-2", "bytes=-", "pages=1-2", ""] {
        assert_eq!(site.get("/a", &[range(ignored)]).status, 200, "{ignored}");
    }
    let empty = site.get("/empty", &[range("bytes=0-")]);
    assert_eq!((empty.status, empty.body.len()), (200, 0));
}

#[test]
fn a_fallback_answers_for_missing_files_and_a_404_is_never_cached() {
    let headers = [("cache-control", "immutable"), ("x-frame-options", "deny")];
    let headers = headers.map(|(name, value)| (name.into(), value.into())).into();
    let settings = Files { fallback: Some("app.html".into()), headers, ..Files::default() };
    for (fallback_status, caching) in [(200, "immutable"), (404, "no-cache")] {
        let mut site = Site::named(&["app.html"], Files { fallback_status, ..settings.clone() });
        let got = site.get("/users/7.png", &[]);
        assert_eq!((got.status, &got.body[..]), (fallback_status, &b"app.html"[..]));
        let said = ["cache-control", "x-frame-options", "content-type"].map(|it| header(&got, it));
        assert_eq!(said, [caching, "deny", "text/html; charset=utf-8"]);
        assert_eq!(got.headers.get_all("cache-control").count(), 1);
    }
}

#[test]
fn a_precompressed_file_goes_only_to_clients_that_take_it() {
    let paths = ["a.css", "a.css.br", "a.css.gz"];
    let mut site = Site::named(&paths, Files { precompressed: true, ..Files::default() });
    for (accepted, coding, body) in [
        ("gzip, br", "br", "a.css.br"),
        ("br;q=0, GZIP; q=0.5", "gzip", "a.css.gz"),
        ("zstd", "", "a.css"),
    ] {
        let got = site.get("/a.css", &[("accept-encoding", accepted)]);
        let said = ["content-encoding", "vary", "content-type"].map(|it| header(&got, it));
        assert_eq!(said, [coding, "accept-encoding", "text/css; charset=utf-8"]);
        assert_eq!(got.body, body);
    }
    let plain = Site::named(&paths, Files::default()).get("/a.css", &[("accept-encoding", "br")]);
    assert_eq!(plain.body, "a.css");
}

#[test]
fn a_request_reads_one_block_of_a_listing_of_any_size() {
    for count in [1, 107, 108, 20_000] {
        let paths = Vec::from_iter((0..count).map(|number| format!("{number:08}")));
        let mut site = Site::named(&Vec::from_iter(paths.iter().map(|it| &**it)), Files::default());
        for path in &paths {
            assert_eq!(site.get(&format!("/{path}"), &[]).body, *path);
            assert!(std::mem::take(&mut site.host.bytes_read) <= 16 << 10);
        }
    }
}

#[test]
fn a_large_file_streams_across_its_parts_or_else_comes_in_ranges() {
    let film = noise(2 * PART_BYTES_MAX + 777);
    let mut site = Site::of([("a", &b"first"[..]), ("film", &film)], Files::default());
    assert!(site.get("/film", &[]).body == film);
    for streams in [Streams::Response, Streams::Announced, Streams::Neither] {
        site.order.request.streams = streams;
        for bytes in [1000, 500_000] {
            let got = site.get("/film", &[("range", &format!("bytes=-{bytes}"))]);
            assert!(got.body == film[film.len() - bytes..]);
        }
    }
    assert_eq!(site.ask("GET", "/film", &[]), Err(Code::ResponseTooLarge));
}

#[test]
fn damaged_bytes_are_repaired_or_else_never_served() {
    let film = noise(400_000);
    let mut site = Site::of([("film", &film[..])], Files::default());
    let (sound, part) = (site.host.records.clone(), part_name(Digest::of(&film)));
    for (name, at, code) in [
        (site.order.listing, 50, Code::RouteUnavailable),
        (part, 8190, Code::RouteUnavailable),
        (part, 399_999, Code::LeaseLost),
    ] {
        site.host.records.get_mut(&name).unwrap()[at] ^= 1;
        assert_eq!(site.ask("GET", "/film", &[]).err(), Some(code));
        site.host.elsewhere.insert(name, sound[&name].clone());
        assert!(site.get("/film", &[]).body == film);
    }
}

#[test]
fn a_bad_listing_is_told_its_fault() {
    let digest = Digest::of(b"");
    let (part, file) = (
        format!(r#"{{"digest":"{digest}","size":9}}"#),
        format!(r#""a":{{"digest":"{digest}","size":4,"at":[[0,5]]}}"#),
    );
    let good = format!(r#"{{"parts":[{part}],"files":{{{file}}}}}"#);
    Listing::parse(good.as_bytes()).unwrap();
    for (from, to, fault) in [
        ("[0,5]", "[0,6]", "lies outside"),
        ("[0,5]", "[1,5]", "lies outside"),
        ("[0,5]", "", "one place"),
        ("\"size\":4", "\"size\":18446744073709551615", "may take 4GiB"),
        ("\"a\"", "\"../a\"", "must be relative"),
        ("\"a\"", "\"/a\"", "must be relative"),
        ("\"a\"", "\"a\\n\"", "control character"),
        (&file, "", "1 to 100000 files"),
        (&part, &format!("{part},{part}"), "each part once"),
        ("\"files\"", "\"paths\"", "unknown field"),
    ] {
        let error = Listing::parse(good.replace(from, to).as_bytes()).unwrap_err().0;
        assert!(error.contains(fault), "{error}");
    }
}
