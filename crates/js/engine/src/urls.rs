//! URLs, by the WHATWG's standard. The crate `url` parses only hosts here: its paths differ from the standard's.

use std::borrow::Cow;
use std::fmt::Write;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use rquickjs::convert::List;
use url::{Host, form_urlencoded};

use crate::values::{Result, export};

export!(
    parse_query(query),
    parse_url(text, base),
    set_url_part(url, part, value),
    write_query(pairs),
);

const MARKUP: &AsciiSet = &CONTROLS.add(b' ').add(b'"').add(b'<').add(b'>');
const FRAGMENT: &AsciiSet = &MARKUP.add(b'`');
const QUERY: &AsciiSet = &MARKUP.add(b'#');
const SPECIAL_QUERY: &AsciiSet = &QUERY.add(b'\'');
const PATH: &AsciiSet = &QUERY.add(b'?').add(b'^').add(b'`').add(b'{').add(b'}');
const USER: &AsciiSet = &PATH
    .add(b'/')
    .add(b':')
    .add(b';')
    .add(b'=')
    .add(b'@')
    .add(b'[')
    .add(b'\\')
    .add(b']')
    .add(b'|');

/// Each part is percent-encoded.
#[derive(Clone, Default)]
struct Url {
    scheme: String,
    username: String,
    password: String,
    host: Option<String>,
    port: Option<u16>,
    /// Unless it is opaque, a slash starts each segment.
    path: String,
    is_opaque: bool,
    query: Option<String>,
    fragment: Option<String>,
}

impl Url {
    fn parse(text: &str, base: Option<&Url>) -> Option<Url> {
        let whole = without_breaks(text.trim_matches(|it| it <= ' '));
        let (text, fragment) = cut(&whole, '#');
        let (text, query) = cut(text, '?');
        let (scheme, rest) = match (split_scheme(text), base) {
            (Some(split), _) => split,
            (None, Some(base)) if base.is_opaque && whole.starts_with('#') => {
                let fragment = fragment.map(|it| encoded(it, FRAGMENT));
                return Some(Url { fragment, ..base.clone() });
            }
            (None, Some(base)) if !base.is_opaque => (base.scheme.clone(), text),
            (None, _) => return None,
        };
        let mut url = Url { scheme, ..Url::default() };
        let is_relative = rest.len() == text.len() || url.is_special();
        let base = base.filter(|it| is_relative && it.scheme == url.scheme);
        let rooted = url.after_slash(rest);
        match (rooted.and_then(|it| url.after_slash(it)), base) {
            (Some(rest), _) if url.is_file() => url.read_file_host(rest)?,
            (Some(rest), _) => url.read_authority(rest)?,
            (None, Some(base)) => url.resolve(rest, base),
            (None, None) if url.is_file() => {
                url.host = Some(String::new());
                url.start_path(rest);
            }
            (None, None) if url.is_special() => url.read_authority(rest)?,
            (None, None) if rooted.is_some() => url.start_path(rest),
            (None, None) => {
                (url.path, url.is_opaque) = (encoded(rest, CONTROLS), true);
                if url.path.ends_with(' ') {
                    url.path.replace_range(url.path.len() - 1.., "%20");
                }
            }
        }
        if query.is_some() {
            url.set_query(query);
        }
        url.fragment = fragment.map(|it| encoded(it, FRAGMENT));
        Some(url)
    }

    fn is_file(&self) -> bool {
        self.scheme == "file"
    }

    fn is_special(&self) -> bool {
        is_special(&self.scheme)
    }

    fn slashes(&self) -> &'static [char] {
        if self.is_special() { &['/', '\\'] } else { &['/'] }
    }

    fn after_slash<'a>(&self, text: &'a str) -> Option<&'a str> {
        text.strip_prefix(self.slashes())
    }

    fn split_at_slash<'a>(&self, text: &'a str) -> (&'a str, &'a str) {
        text.split_at(text.find(self.slashes()).unwrap_or(text.len()))
    }

    fn read_authority(&mut self, text: &str) -> Option<()> {
        let text = if self.is_special() { text.trim_start_matches(self.slashes()) } else { text };
        let (authority, path) = self.split_at_slash(text);
        let (user, address) = authority.rsplit_once('@').unwrap_or(("", authority));
        let (username, password) = user.split_once(':').unwrap_or((user, ""));
        (self.username, self.password) = (encoded(username, USER), encoded(password, USER));
        let (host, port) = split_port(address);
        require(!host.is_empty() || authority.is_empty())?;
        self.set_host(host)?;
        if let Some(port) = port.filter(|it| !it.is_empty()) {
            require(port.bytes().all(|it| it.is_ascii_digit()))?;
            self.set_port(port)?;
        }
        self.start_path(path);
        Some(())
    }

    fn read_file_host(&mut self, text: &str) -> Option<()> {
        let (host, path) =
            if starts_with_drive(text) { ("", text) } else { self.split_at_slash(text) };
        self.set_host(host)?;
        self.start_path(path);
        Some(())
    }

    /// For a text with no host of its own.
    fn resolve(&mut self, text: &str, base: &Url) {
        self.clone_from(base);
        if text.is_empty() {
            return;
        }
        self.query = None;
        let rooted = self.after_slash(text);
        let text = rooted.unwrap_or(text);
        if self.is_file() && starts_with_drive(text) {
            self.path.clear();
        } else if rooted.is_some() {
            self.path.truncate(self.drive_length());
        } else {
            self.drop_segment();
        }
        self.add_segments(text);
    }

    /// That of a first segment such as `/C:`, which `..` does not remove from a file's path.
    fn drive_length(&self) -> usize {
        if self.is_file() && self.path.get(1..).is_some_and(starts_with_drive) { 3 } else { 0 }
    }

    fn drop_segment(&mut self) {
        self.path.truncate(self.path.rfind('/').unwrap_or(0).max(self.drive_length()));
    }

    fn start_path(&mut self, text: &str) {
        self.path.clear();
        if !text.is_empty() || self.is_special() || self.host.is_none() {
            self.add_segments(self.after_slash(text).unwrap_or(text));
        }
    }

    fn add_segments(&mut self, text: &str) {
        let mut ends_in_dots = false;
        for segment in text.split(self.slashes()) {
            let is_any = |forms: &[&str]| forms.iter().any(|it| segment.eq_ignore_ascii_case(it));
            let goes_up = is_any(&["..", ".%2e", "%2e.", "%2e%2e"]);
            ends_in_dots = goes_up || is_any(&[".", "%2e"]);
            if goes_up {
                self.drop_segment();
            } else if self.is_file() && self.path.is_empty() && starts_with_drive(segment) {
                self.path = format!("/{}:", &segment[..1]);
            } else if !ends_in_dots {
                self.path.push('/');
                self.path.extend(utf8_percent_encode(segment, PATH));
            }
        }
        if ends_in_dots {
            self.path.push('/');
        }
    }

    fn set_host(&mut self, text: &str) -> Option<()> {
        let host = match self.is_special() {
            true if self.is_file() && text.is_empty() => String::new(),
            true => special_host(text)?,
            false => Host::parse_opaque(text).ok()?.to_string(),
        };
        self.host = Some(if self.is_file() && host == "localhost" { String::new() } else { host });
        Some(())
    }

    /// It ignores whatever follows the digits.
    fn set_port(&mut self, text: &str) -> Option<()> {
        let port = text.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()?;
        self.port = Some(port).filter(|it| Some(*it) != default_port(&self.scheme));
        Some(())
    }

    fn set_query(&mut self, text: Option<&str>) {
        let escaped = if self.is_special() { SPECIAL_QUERY } else { QUERY };
        self.query = text.map(|it| encoded(it, escaped));
    }

    fn has_user(&self) -> bool {
        !self.username.is_empty() || !self.password.is_empty()
    }

    /// Gives nothing if the standard's setter would change nothing.
    fn set(&mut self, part: &str, given: &str) -> Option<()> {
        let value = &*without_breaks(given);
        let is_bare = !self.has_user() && self.port.is_none();
        let has_server = !self.is_file() && self.host.as_ref().is_some_and(|it| !it.is_empty());
        let after = |mark| {
            (!given.is_empty()).then(|| without_breaks(given.strip_prefix(mark).unwrap_or(given)))
        };
        match part {
            "protocol" => {
                let (scheme, _) = split_scheme(&format!("{value}:"))?;
                require(is_special(&scheme) == self.is_special())?;
                require(scheme != "file" || is_bare)?;
                require(!self.is_file() || self.host.as_deref() != Some(""))?;
                self.port = self.port.filter(|it| Some(*it) != default_port(&scheme));
                self.scheme = scheme;
            }
            "username" if has_server => self.username = encoded(given, USER),
            "password" if has_server => self.password = encoded(given, USER),
            "host" | "hostname" if !self.is_opaque => {
                let (address, _) = self.split_at_slash(value.split(['?', '#']).next()?);
                let (host, port) = split_port(address);
                require(port.is_none() || part == "host" && !host.is_empty() && !self.is_file())?;
                require(!host.is_empty() || is_bare)?;
                self.set_host(host)?;
                _ = port.map(|it| self.set_port(it));
            }
            "port" if has_server && given.is_empty() => self.port = None,
            "port" if has_server => self.set_port(value)?,
            "pathname" if !self.is_opaque => self.start_path(value),
            "search" => self.set_query(after('?').as_deref()),
            "hash" => self.fragment = after('#').map(|it| encoded(&it, FRAGMENT)),
            _ => return None,
        }
        Some(())
    }

    /// The host and the port.
    fn address(&self) -> String {
        let mut address = self.host.clone().unwrap_or_default();
        _ = self.port.map(|port| write!(address, ":{port}"));
        address
    }

    fn origin(&self) -> String {
        let inner = (self.scheme == "blob").then(|| Url::parse(&self.path, None)).flatten();
        match inner.filter(|it| matches!(&*it.scheme, "http" | "https")).as_ref().unwrap_or(self) {
            url if default_port(&url.scheme).is_some() => {
                [&url.scheme, "://", &url.address()].concat()
            }
            _ => "null".into(),
        }
    }

    /// In the order of `PARTS` in `web/urls.ts`.
    fn parts(self) -> Vec<String> {
        let (address, origin) = (self.address(), self.origin());
        let marked =
            |mark, text: Option<&str>| text.map_or(String::new(), |it| [mark, it].concat());
        let search = marked("?", self.query.as_deref());
        let hash = marked("#", self.fragment.as_deref());
        let password = marked(":", Some(&*self.password).filter(|it| !it.is_empty()));
        let slashes = match self.host {
            Some(_) => "//",
            None if self.path.starts_with("//") => "/.",
            None => "",
        };
        let (protocol, at) = (self.scheme.clone() + ":", if self.has_user() { "@" } else { "" });
        let href = [
            &protocol,
            slashes,
            &self.username,
            &password,
            at,
            &address,
            &self.path,
            &search,
            &hash,
        ];
        let unless_empty =
            |text: &String| if text.len() > 1 { text.clone() } else { String::new() };
        vec![
            href.concat(),
            protocol,
            self.username,
            self.password,
            address,
            self.host.unwrap_or_default(),
            self.port.map_or(String::new(), |it| it.to_string()),
            self.path,
            unless_empty(&search),
            unless_empty(&hash),
            origin,
        ]
    }
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

/// The standard takes an ASCII name whatever its Punycode means, and the crate does not.
fn special_host(text: &str) -> Option<String> {
    Host::parse(text).map(|it| it.to_string()).ok().or_else(|| {
        let name = percent_decode_str(text).decode_utf8().ok()?.to_ascii_lowercase();
        require(name.is_ascii() && !name.contains('%'))?;
        matches!(Host::parse(&name.replace("xn--", "x")), Ok(Host::Domain(_))).then_some(name)
    })
}

fn default_port(scheme: &str) -> Option<u16> {
    match scheme {
        "http" | "ws" => Some(80),
        "https" | "wss" => Some(443),
        "ftp" => Some(21),
        _ => None,
    }
}

fn is_special(scheme: &str) -> bool {
    default_port(scheme).is_some() || scheme == "file"
}

fn encoded(text: &str, escaped: &'static AsciiSet) -> String {
    utf8_percent_encode(text, escaped).collect()
}

fn without_breaks(text: &str) -> Cow<'_, str> {
    match memchr::memchr3(b'\t', b'\n', b'\r', text.as_bytes()) {
        Some(_) => text.replace(['\t', '\n', '\r'], "").into(),
        None => text.into(),
    }
}

fn cut(text: &str, mark: char) -> (&str, Option<&str>) {
    text.split_once(mark).map_or((text, None), |(before, after)| (before, Some(after)))
}

fn split_scheme(text: &str) -> Option<(String, &str)> {
    let (scheme, rest) = text.split_once(':')?;
    require(scheme.starts_with(|it: char| it.is_ascii_alphabetic()))?;
    require(scheme.bytes().all(|it| it.is_ascii_alphanumeric() || b"+-.".contains(&it)))?;
    Some((scheme.to_ascii_lowercase(), rest))
}

fn split_port(address: &str) -> (&str, Option<&str>) {
    let start = if address.starts_with('[') { address.find(']').unwrap_or(0) } else { 0 };
    let (before, port) = cut(&address[start..], ':');
    (&address[..start + before.len()], port)
}

fn starts_with_drive(text: &str) -> bool {
    let (letter, rest) = text.as_bytes().split_first().unwrap_or((&0, &[]));
    letter.is_ascii_alphabetic() && matches!(rest, [b':' | b'|'] | [b':' | b'|', b'/' | b'\\', ..])
}

fn parse_url(text: String, base: Option<String>) -> Result<Option<Vec<String>>> {
    let url = match base {
        Some(base) => Url::parse(&base, None).and_then(|base| Url::parse(&text, Some(&base))),
        None => Url::parse(&text, None),
    };
    Ok(url.map(Url::parts))
}

/// Gives nothing for a value that the part cannot have.
fn set_url_part(url: String, part: String, value: String) -> Result<Option<Vec<String>>> {
    if part == "href" {
        return Ok(Some(Url::parse(&value, None).ok_or(format!("Invalid URL: {value}"))?.parts()));
    }
    let mut url = Url::parse(&url, None).ok_or("Invalid URL")?;
    Ok(url.set(&part, &value).map(|()| url.parts()))
}

fn parse_query(query: String) -> Result<Vec<List<(String, String)>>> {
    Ok(form_urlencoded::parse(query.as_bytes()).into_owned().map(List).collect())
}

fn write_query(pairs: Vec<List<(String, String)>>) -> Result<String> {
    let mut query = form_urlencoded::Serializer::new(String::new());
    Ok(query.extend_pairs(pairs.into_iter().map(|List(pair)| pair)).finish())
}
