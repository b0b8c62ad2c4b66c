//! `torpor.toml`. Nothing in it is ignored: what is not understood is an error with its line.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use serde::Deserialize;
use toml::Spanned;
use torpor_model::call::job::JobSettings;
use torpor_model::files::{Files, HtmlHandling, Pages, WrittenFiles};
use torpor_model::{Capabilities, Limits, Name, Schedule, text_file};

use crate::builds::Build;
use crate::bundle;
use crate::exit::Exit;
use crate::input::{MANIFEST_NAME, read_at_most};
use crate::site::Folder;
use crate::worker::stores::Namespace;
use crate::worker::{Worker, config};

const BYTES_MAX: usize = 1 << 20;

#[derive(Debug, PartialEq)]
pub struct Manifest {
    pub name: Name,
    /// Each with its path prefix.
    pub routes: Vec<(String, Source)>,
    /// The top-level one, and then those of the routes.
    pub builds: Vec<Build>,
    pub limits: Limits,
    pub variables: BTreeMap<String, String>,
    pub capabilities: Capabilities,
    pub schedules: Vec<Schedule>,
    pub sticky_header: Option<String>,
    pub credential_headers: Option<Vec<String>>,
    pub streaming: Option<bool>,
    pub websockets: Option<bool>,
    pub jobs: Option<JobSettings>,
    /// Only a Worker has this list. They get their stores at the deploy.
    pub namespaces: Option<Vec<Namespace>>,
}

#[derive(Debug, PartialEq)]
pub enum Source {
    Component(PathBuf),
    Files(Folder, Arc<Files>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    name: Option<Name>,
    source: Option<Spanned<PathBuf>>,
    build: Option<Build>,
    #[serde(default)]
    routes: Vec<Spanned<WrittenRoute>>,
    #[serde(default)]
    limits: Limits,
    #[serde(default)]
    variables: BTreeMap<String, String>,
    #[serde(default)]
    capabilities: Capabilities,
    #[serde(default)]
    schedules: Vec<Schedule>,
    sticky_header: Option<String>,
    credential_headers: Option<Vec<String>>,
    streaming: Option<bool>,
    websockets: Option<bool>,
    jobs: Option<JobSettings>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenRoute {
    /// `route` is Spin's name, and `prefix` the control API's.
    #[serde(alias = "prefix")]
    route: String,
    source: Option<PathBuf>,
    files: Option<PathBuf>,
    index: Option<String>,
    fallback: Option<String>,
    fallback_status: Option<u16>,
    precompressed: Option<bool>,
    headers: Option<BTreeMap<String, String>>,
    html_handling: Option<HtmlHandling>,
    #[serde(default)]
    nearest_fallback: bool,
    #[serde(default)]
    component_first: Vec<String>,
    #[serde(default)]
    publish_hidden: Vec<String>,
    build: Option<Build>,
}

/// The manifest that `-f` gave, or else the working directory's. `otherwise` is the alternative.
pub fn given_or_here(given: Option<PathBuf>, otherwise: &str) -> anyhow::Result<PathBuf> {
    match given {
        Some(path) => Ok(path),
        None if Path::new(MANIFEST_NAME).exists() => Ok(MANIFEST_NAME.into()),
        None if let Some(file) = config::find(Path::new("")) => Ok(file),
        None => bail!(Exit::Usage.because(format_args!(
            "there is no {MANIFEST_NAME} here: {otherwise}, or give a manifest with -f"
        ))),
    }
}

pub fn file_of(path: PathBuf) -> PathBuf {
    match path.join(MANIFEST_NAME) {
        _ if !path.is_dir() => path,
        own if own.exists() => own,
        own => config::find(&path).unwrap_or(own),
    }
}

impl Manifest {
    /// Reads a manifest, a Worker's configuration with the manifest beside it, or a folder's.
    pub fn read(path: &Path) -> anyhow::Result<Manifest> {
        let path = &file_of(path.into());
        let folder = config::project_of(path);
        let (own, worker) = match config::is_config(path) {
            true => (&folder.join(MANIFEST_NAME), Some(path.clone())),
            false => (path, config::find(folder)),
        };
        let is_absent = own != path && !own.exists();
        let bytes =
            if is_absent { Vec::new() } else { read_at_most(own, BYTES_MAX, "a manifest")? };
        let in_own = || own.display().to_string();
        let (text, mut written) = Written::parse(&bytes).with_context(in_own)?;
        let has_routes = written.source.is_some() || !written.routes.is_empty();
        ensure!(
            !has_routes || own == path,
            "{} has a `source` or routes, so it is not a Worker's",
            in_own()
        );
        let Some(file) = worker.filter(|_| !has_routes) else {
            return Manifest::of(written, &text, folder).with_context(in_own);
        };
        let worker = Worker::read(&file)?;
        written.name = Some(worker.name(written.name)?);
        written.source = Some(Spanned::new(0..0, bundle::COMPONENT.into()));
        written.build = Some(written.build.unwrap_or_default().with_worker(&worker, &file)?);
        let mut manifest = Manifest::of(written, &text, folder).with_context(in_own)?;
        worker.add_to(&mut manifest, &text, folder).map(|()| manifest)
    }

    fn of(written: Written, text: &str, folder: &Path) -> anyhow::Result<Manifest> {
        let Written {
            name,
            source,
            build,
            mut routes,
            limits,
            variables,
            capabilities,
            schedules,
            sticky_header,
            credential_headers,
            streaming,
            websockets,
            jobs,
        } = written;
        let name = name.context("missing field `name`")?;
        let own = build.map(|it| it.within(folder, source.as_ref().map(|it| &**it.get_ref())));
        let of_route =
            |it: &mut WrittenRoute| Some(it.build.take()?.within(folder, it.source.as_deref()));
        let builds =
            own.into_iter().chain(routes.iter_mut().map(Spanned::get_mut).filter_map(of_route));
        let builds = builds.collect::<anyhow::Result<_>>()?;
        let resolve = |route: Spanned<WrittenRoute>| {
            let span = Some(route.span());
            route.into_inner().resolve(folder).map_err(|it| locate(text, span, &it.to_string()))
        };
        let routes = match (source, routes.is_empty()) {
            (Some(source), true) => {
                vec![("/".into(), Source::Component(folder.join(source.into_inner())))]
            }
            (None, false) => {
                let each = routes.into_iter().map(resolve).collect::<Result<Vec<_>, _>>()?;
                each.into_iter().flatten().collect()
            }
            (None, true) => bail!("give the component as `source = \"FILE.wasm\"`, or [[routes]]"),
            (Some(source), false) => {
                return Err(locate(text, Some(source.span()), "give this or [[routes]], not both"));
            }
        };
        Ok(Manifest {
            name,
            routes,
            builds,
            limits,
            variables,
            capabilities,
            schedules,
            sticky_header,
            credential_headers,
            streaming,
            websockets,
            jobs,
            namespaces: None,
        })
    }
}

impl Written {
    /// Also returns the text that its places are in.
    fn parse(bytes: &[u8]) -> anyhow::Result<(String, Written)> {
        // The parser would keep the CRs inside a string of several lines.
        let text = decode(bytes)?.replace("\r\n", "\n");
        let written = toml::from_str(&text).map_err(|error| {
            let message = error.message();
            locate(&text, error.span(), &suggest(message).unwrap_or_else(|| message.into()))
        })?;
        Ok((text, written))
    }
}

impl WrittenRoute {
    /// Spin writes a prefix as `/api/...`. Here every route is a prefix, with or without the dots.
    fn resolve(self, folder: &Path) -> anyhow::Result<Vec<(String, Source)>> {
        let prefix = match self.route.strip_suffix("/...") {
            Some("") => "/",
            // A pattern is refused, and the error should show it as it was written.
            Some(prefix) if !torpor_model::Route::is_pattern(prefix) => prefix,
            _ => &self.route,
        };
        let WrittenRoute {
            index,
            fallback,
            fallback_status,
            precompressed,
            headers,
            html_handling,
            nearest_fallback,
            component_first,
            publish_hidden,
            ..
        } = self;
        let has_both = self.source.is_some() && self.files.is_some();
        let html_handling = html_handling.or(has_both.then_some(HtmlHandling::AutoTrailingSlash));
        let pages = Pages { html_handling, nearest_fallback, component_first, ..Pages::default() };
        let settings =
            WrittenFiles { index, fallback, fallback_status, precompressed, headers, pages };
        ensure!(publish_hidden.is_empty() || self.files.is_some(), "publish_hidden needs `files`");
        if let Some(name) = publish_hidden.iter().find(|it| torpor_model::files::is_of_server(it)) {
            anyhow::bail!(
                "{name} is never published, so take it out of publish_hidden, or rename the file"
            );
        }
        let has_path = publish_hidden.iter().any(|name| name.contains('/'));
        ensure!(!has_path, "publish_hidden takes names, such as \".htaccess\", and no paths");
        ensure!(self.files.as_deref() != Some(Path::new("")), "`files` names no folder");
        let files =
            settings.resolve(self.files.is_some())?.zip(self.files).map(|(settings, path)| {
                Source::Files(Folder { path: folder.join(path), publish_hidden }, settings)
            });
        let component = self.source.map(|it| Source::Component(folder.join(it)));
        let sources =
            Vec::from_iter(component.into_iter().chain(files).map(|it| (prefix.into(), it)));
        ensure!(
            !sources.is_empty(),
            "a route has `source = \"FILE.wasm\"`, `files = \"FOLDER\"`, or both"
        );
        Ok(sources)
    }
}

impl Source {
    pub fn exists(&self) -> bool {
        if let Source::Component(path) = self { path.is_file() } else { self.path().is_dir() }
    }

    pub fn path(&self) -> &Path {
        let (Source::Component(path) | Source::Files(Folder { path, .. }, _)) = self;
        path
    }
}

fn decode(bytes: &[u8]) -> anyhow::Result<&str> {
    if bytes.starts_with(b"\0asm") {
        bail!("this is WebAssembly, not a manifest");
    }
    Ok(text_file::decode(bytes)?)
}

fn locate(text: &str, span: Option<Range<usize>>, message: &str) -> anyhow::Error {
    const QUOTED_CHARS_MAX: usize = 100;
    // What concerns the whole document, such as a missing key, has an empty span at its start.
    let Some(before) = span.filter(|span| span.end > 0).and_then(|span| text.get(..span.start))
    else {
        return anyhow!("{message}");
    };
    let index = before.matches('\n').count();
    let line: String =
        text.lines().nth(index).unwrap_or("").chars().take(QUOTED_CHARS_MAX).collect();
    // Text pasted from a web page holds these, and looks right.
    let lookalike = |it: &char| !it.is_ascii() && (it.is_whitespace() || "“”‘’".contains(*it));
    let hint = line.chars().find(lookalike).map_or(String::new(), |it| {
        format!("\nThis line holds U+{:04X}, which is not a plain space or quote.", u32::from(it))
    });
    anyhow!("line {}: {message}\n    {line}{hint}", index + 1)
}

/// Rewords serde's "unknown field `a`, expected one of `b`, `c`".
fn suggest(message: &str) -> Option<String> {
    const SIMILARITY_MIN: f64 = 0.7;
    let (key, known) = message.strip_prefix("unknown field `")?.rsplit_once("`, expected ")?;
    let known: Vec<&str> = known.split('`').skip(1).step_by(2).collect();
    if key == "files" && known.contains(&"routes") {
        return Some("`files` belongs in a [[routes]] table, beside `route = \"/\"`".into());
    }
    let similarity = |known: &str| strsim::jaro(&key.to_lowercase(), known);
    let nearest = known.iter().max_by(|a, b| similarity(a).total_cmp(&similarity(b)))?;
    Some(match similarity(nearest) >= SIMILARITY_MIN {
        true => format!("unknown key {key:?}; did you mean {nearest:?}?"),
        false => format!("unknown key {key:?}; the keys here are {}", known.join(", ")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELLO: &str = "name = \"hello\"\nsource = \"hello.wasm\"\n[limits]\ncpu = \"1s\"\n";

    fn parse(text: impl AsRef<[u8]>) -> Result<Manifest, String> {
        let parsed = Written::parse(text.as_ref());
        let manifest = parsed.and_then(|(text, it)| Manifest::of(it, &text, Path::new("app")));
        manifest.map_err(|error| error.to_string())
    }

    #[test]
    fn a_source_is_the_route_for_every_path_and_lies_beside_the_manifest() {
        let manifest = parse(HELLO).unwrap();
        assert_eq!(manifest.routes, [("/".into(), Source::Component("app/hello.wasm".into()))]);
        assert_eq!(manifest.limits, Limits { cpu: "1s".parse().unwrap(), ..Limits::default() });
    }

    #[test]
    fn routes_are_prefixes_with_or_without_spins_dots() {
        let route = |line: &str| format!("[[routes]]\n{line}\nsource = 'a.wasm'\n");
        let routes = ["route = '/...'", "route = '/api/...'", "prefix = '/b'"].map(route).concat();
        let manifest = parse(format!("name = 'a'\n{routes}")).unwrap();
        let prefixes: Vec<_> = manifest.routes.iter().map(|(prefix, _)| prefix).collect();
        assert_eq!(prefixes, ["/", "/api", "/b"]);
    }

    #[test]
    fn a_route_has_a_component_or_files() {
        let route = |lines: &str| parse(format!("name = 'a'\n[[routes]]\nroute = '/'\n{lines}"));
        assert_eq!(route("files = 'dist'").unwrap().routes[0].1.path(), Path::new("app/dist"));
        let both = route("files = 'a'\nsource = 'b'").unwrap().routes;
        assert!(matches!(both[..], [(_, Source::Component(_)), (_, Source::Files(..))]));
        for (lines, expected) in [
            ("", "line 2: a route has `source"),
            ("files = ''", "line 2: `files` names no folder"),
            ("source = 'b'\nfallback = 'c'", "line 2: index, fallback"),
            ("files = 'a'\npublish_hidden = ['b/.c']", "line 2: publish_hidden takes names"),
        ] {
            let error = route(lines).unwrap_err();
            assert!(error.starts_with(expected), "{error}");
        }
        assert!(parse("name = 'a'\nfiles = 'b'").unwrap_err().contains("belongs in a [[routes]]"));
    }

    #[test]
    fn a_bom_and_crlf_change_nothing() {
        let plain = format!("{HELLO}[variables]\npoem = '''one\ntwo'''\n");
        let saved = format!("\u{feff}{}", plain.replace('\n', "\r\n"));
        assert_eq!(parse(saved).unwrap(), parse(plain).unwrap());
    }

    #[test]
    fn other_encodings_are_named() {
        let utf16: Vec<u8> = HELLO.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert!(parse(&utf16).unwrap_err().contains("UTF-16"));
        assert!(parse([&[0xff, 0xfe], &utf16[..]].concat()).unwrap_err().contains("UTF-16"));
        assert!(parse(b"name = 'a'\n# caf\xe9").unwrap_err().contains("line 2 is not UTF-8"));
    }

    #[test]
    fn a_pasted_space_or_quote_is_named() {
        assert!(parse("name =\u{a0}'a'").unwrap_err().contains("U+00A0"));
        assert!(parse("name = “a”").unwrap_err().contains("U+201C"));
    }

    #[test]
    fn a_mistake_is_told_with_its_line() {
        for (from, to, expected) in [
            ("cpu", "memroy", "line 4: unknown key \"memroy\"; did you mean \"memory\"?"),
            ("name", "NAME", "line 1: unknown key \"NAME\"; did you mean \"name\"?"),
            ("[limits]", "[limit]", "line 3: unknown key \"limit\"; did you mean \"limits\"?"),
            ("cpu", "zzz", "line 4: unknown key \"zzz\"; the keys here are memory, timeout, cpu"),
            ("\"1s\"", "\"soon\"", "line 4: \"soon\" is not a duration"),
            ("\"hello\"", "\"my_app\"", "line 1: the name \"my_app\" may hold only"),
            ("[limits]", "[[routes]]\nroute='/'\nsource='a'\n[limits]", "line 2: give this or"),
            ("source = \"hello.wasm\"", "", "give the component as `source"),
            ("[limits]", "[build]\ncommand = 1\n[limits]", "line 4: give a command, or a list"),
            ("[limits]", "build = {command='a', watch=['**a']}\n[limits]", "line 3: \"**a\" is no"),
            ("[limits]", "[[build.warm_up]]\npath='a'\n[limits]", "line 4: a path starts with /"),
            ("[limits]", "[[build.warm_up]]\npath='/'\n[limits]", "no step of the build uses"),
            (".wasm\"", ".js\"\nbuild.script='hello.js'", "the build writes `source`"),
            ("name = \"hello\"", "", "missing field `name`"),
        ] {
            let error = parse(HELLO.replacen(from, to, 1)).unwrap_err();
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
