//! A Worker's `wrangler.jsonc`, `.json` or `.toml`, or what stands for one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use torpor_model::files::HtmlHandling;

use super::compatibility::Compatibility;
use super::document::{Document, Ordered};
use super::{keys, output};

/// In the order in which they count.
pub const NAMES: [&str; 3] = ["wrangler.json", "wrangler.jsonc", "wrangler.toml"];
/// A framework's build writes this, to name the configuration that it has made.
const REDIRECT: &str = ".wrangler/deploy/config.json";
/// With it, wrangler deploys one of the file's named environments.
const ENVIRONMENT_VARIABLE: &str = "CLOUDFLARE_ENV";

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Config {
    pub name: Option<String>,
    pub main: Option<PathBuf>,
    #[serde(skip)]
    pub compatibility: Compatibility,
    workers_dev: Option<bool>,
    pub assets: Option<Assets>,
    /// Each as JSON.
    #[serde(skip)]
    pub vars: BTreeMap<String, Ordered>,
    pub kv_namespaces: Vec<Namespace>,
    pub services: Vec<Service>,
    pub triggers: Triggers,
    pub queues: Queues,
    pub build: Build,
    pub alias: BTreeMap<String, String>,
    pub define: BTreeMap<String, String>,
    pub rules: Vec<Rule>,
    pub tsconfig: Option<PathBuf>,
    pub jsx_factory: Option<String>,
    pub jsx_fragment: Option<String>,
}

/// Read apart from the rest, to keep the order of their keys.
#[derive(Deserialize)]
struct Variables {
    #[serde(default)]
    vars: BTreeMap<String, Ordered>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assets {
    /// A framework's build may fill it in.
    pub directory: Option<PathBuf>,
    pub binding: Option<String>,
    pub html_handling: Option<HtmlHandling>,
    #[serde(default)]
    pub not_found_handling: NotFound,
    pub run_worker_first: Option<WorkerFirst>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NotFound {
    #[default]
    None,
    SinglePageApplication,
    #[serde(rename = "404-page")]
    Page,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "run_worker_first is true, false or a list of patterns")]
pub enum WorkerFirst {
    Always(bool),
    For(Vec<String>),
}

#[derive(Deserialize)]
pub struct Namespace {
    pub binding: String,
    pub id: Option<String>,
}

#[derive(Deserialize)]
pub struct Service {
    pub binding: String,
    pub service: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Triggers {
    pub crons: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Build {
    pub command: Option<String>,
    pub cwd: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Queues {
    pub producers: Vec<Producer>,
    pub consumers: Vec<Consumer>,
}

#[derive(Deserialize)]
pub struct Producer {
    pub binding: String,
    pub queue: String,
}

#[derive(Deserialize)]
pub struct Consumer {
    pub queue: String,
    pub max_retries: Option<u32>,
    pub max_concurrency: Option<u32>,
    pub retry_delay: Option<u64>,
    #[serde(rename = "type")]
    kind: Option<String>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Rule {
    #[serde(rename = "type")]
    kind: ModuleKind,
    globs: Vec<String>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
enum ModuleKind {
    #[serde(rename = "CommonJS")]
    CommonJs,
    CompiledWasm,
    Data,
    #[serde(rename = "ESModule")]
    EsModule,
    Text,
}

/// Whether it is such a file, by its name, which may be as `wrangler.staging.toml` is.
pub fn is_config(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    name.ends_with(".json")
        || name.ends_with(".jsonc")
        || name == output::SOURCE
        || name.starts_with("wrangler.") && name.ends_with(".toml")
}

/// The file of the Worker in that folder, which may be the one that only names another.
pub fn find(folder: &Path) -> Option<PathBuf> {
    // A project that has moved to the newer file may still have the older.
    let built = folder.join(output::CONFIG).is_file().then_some(output::SOURCE);
    let names = built.into_iter().chain(NAMES).chain([REDIRECT, output::SOURCE]);
    names.map(|name| folder.join(name)).find(|it| it.is_file())
}

/// The folder that a file from [`find`] lies in, or is for.
pub fn project_of(file: &Path) -> &Path {
    let levels = if file.ends_with(REDIRECT) { Path::new(REDIRECT).iter().count() } else { 1 };
    file.ancestors().nth(levels).unwrap_or(Path::new(""))
}

impl Config {
    /// Also returns the file that counts: one that a framework has made goes before the usual ones.
    pub fn read(file: &Path) -> anyhow::Result<(Config, PathBuf)> {
        let redirect = project_of(file).join(REDIRECT);
        let is_usual = NAMES.iter().chain(&[REDIRECT]).any(|it| file.ends_with(it));
        let mut file = file.to_owned();
        if is_usual && redirect.is_file() {
            let value = Document::read(&redirect)?.parse::<Value>();
            let value = value.with_context(|| redirect.display().to_string())?;
            let named = value["configPath"].as_str().map(PathBuf::from);
            let named =
                named.with_context(|| format!("{} has no configPath", redirect.display()))?;
            // Its folder has two levels, which would show in every message.
            let within = named.strip_prefix("../..").map(|it| project_of(&file).join(it));
            file = within.unwrap_or_else(|_| redirect.with_file_name(&named));
        }
        let is_output = file.ends_with(output::SOURCE);
        if is_output {
            let made = file.with_file_name(output::CONFIG);
            ensure!(made.is_file(), "{} has no build output: run `vite build`", file.display());
            file = made;
        }
        let document = Document::read(&file)?;
        let parse = || {
            let value: Value = document.parse()?;
            if let Ok(name) = std::env::var(ENVIRONMENT_VARIABLE) {
                ensure!(
                    value["env"].get(&name).is_none(),
                    "{ENVIRONMENT_VARIABLE} names its environment {name:?}, but Torpor would deploy its top \
                     level: give that environment a file of its own, and name it with -f"
                );
            }
            let (value, vars) = match is_output {
                true => (output::as_wrangler(value, &file)?, output::variables(&document)?),
                false => (value, document.parse::<Variables>()?.vars),
            };
            let mut lacking = keys::lacking(&value)?;
            let compatibility = serde_path_to_error::deserialize(&value)?;
            let config = Config { compatibility, vars, ..serde_path_to_error::deserialize(value)? };
            lacking.extend(config.lacking());
            let list = lacking.join("\n  ");
            ensure!(lacking.is_empty(), "Torpor does not have these, so take them out:\n  {list}");
            Ok(config)
        };
        Ok((parse().with_context(|| file.display().to_string())?, file))
    }

    /// The values that we lack, of keys that we have.
    fn lacking(&self) -> impl Iterator<Item = String> {
        let Queues { producers, consumers } = &self.queues;
        let private = (self.workers_dev == Some(false)).then(|| {
            "workers_dev = false (every service has a public address, so a private Worker must check \
             the header Torpor-Caller itself)"
                .into()
        });
        // A message is a job of the service that sends it.
        let foreign =
            producers.iter().filter(|it| !consumers.iter().any(|own| own.queue == it.queue));
        let pulled =
            consumers.iter().filter(|it| it.kind.as_ref().is_some_and(|it| it != "worker"));
        private
            .into_iter()
            .chain(
                foreign.map(|it| {
                    format!("a consumer in another Worker, for the queue {:?}", it.queue)
                }),
            )
            .chain(
                pulled.map(|it| {
                    format!("a consumer that is no Worker, for the queue {:?}", it.queue)
                }),
            )
            .chain(self.compatibility.lacking())
    }
}
