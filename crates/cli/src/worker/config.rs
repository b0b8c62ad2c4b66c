//! A Worker's `wrangler.jsonc`, `.json` or `.toml`, or what stands for one. A key that would change what the Worker does, and that we lack, is an error.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use serde::Deserialize;
use serde_json::Value;
use torpor_model::files::HtmlHandling;
use torpor_model::text_file;

use super::output;
use crate::input::read_at_most;

/// In the order in which they count.
pub const NAMES: [&str; 3] = ["wrangler.json", "wrangler.jsonc", "wrangler.toml"];
/// A framework's build writes this, to name the configuration that it has made.
const REDIRECT: &str = ".wrangler/deploy/config.json";
const BYTES_MAX: usize = 1 << 20;

/// They concern an account, an address, a named environment, or wrangler's own work.
const IGNORED: &str = "$schema account_id base_dir compatibility_date compliance_region configPath \
    definedEnvironments dev env find_additional_modules keep_names keep_vars legacy_env limits logpush migrations \
    minify no_bundle observability placement preserve_file_names preview_urls previews python_modules route routes \
    secrets send_metrics targetEnvironment topLevelName upload_source_maps userConfigPath workers_dev";
/// What to use in place of some that we lack.
const ADVICE: [(&str, &str); 5] = [
    ("d1_databases", "D1: use PostgreSQL, or KV"),
    ("durable_objects", "Durable Objects"),
    ("hyperdrive", "Hyperdrive: put the database's URL into a secret"),
    ("r2_buckets", "R2: use an S3 client"),
    ("site", "Workers Sites: use `assets`"),
];

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Config {
    pub name: Option<String>,
    pub main: Option<PathBuf>,
    pub compatibility_flags: Vec<String>,
    pub assets: Option<Assets>,
    pub vars: BTreeMap<String, Value>,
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
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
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

#[derive(Default, Deserialize, PartialEq)]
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
    pub entrypoint: Option<String>,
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
    pub delivery_delay: Option<u32>,
}

#[derive(Deserialize)]
pub struct Consumer {
    pub queue: String,
    pub max_retries: Option<u32>,
    pub max_concurrency: Option<u32>,
    pub retry_delay: Option<u64>,
    pub dead_letter_queue: Option<String>,
}

#[derive(Deserialize)]
pub struct Rule {
    #[serde(rename = "type")]
    pub kind: String,
    pub globs: Vec<String>,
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
            let named = read_value(&redirect)?["configPath"].as_str().map(PathBuf::from);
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
        let value = read_value(&file)?;
        let parse = || {
            let value = if is_output { output::as_wrangler(value, &file)? } else { value };
            let config: Config = serde_path_to_error::deserialize(value)?;
            config.refuse_lacking().map(|()| config)
        };
        Ok((parse().with_context(|| file.display().to_string())?, file))
    }

    fn refuse_lacking(&self) -> anyhow::Result<()> {
        let is_lacking = |(key, value): &(&String, &Value)| {
            !is_empty(value) && !IGNORED.split_whitespace().any(|it| it == *key)
        };
        let describe = |(key, _): (&String, _)| match ADVICE.iter().find(|it| it.0 == key) {
            Some((_, advice)) => format!("\n  {key} ({advice})"),
            None => format!("\n  {}", key.escape_debug()),
        };
        let entrypoints = self.services.iter().filter(|it| it.entrypoint.is_some());
        let entrypoints =
            entrypoints.map(|it| format!("\n  the entrypoint of the service {:?}", it.service));
        let lacking = String::from_iter(
            self.others
                .iter()
                .filter(is_lacking)
                .map(describe)
                .chain(entrypoints)
                .chain(self.queues.lacking()),
        );
        ensure!(lacking.is_empty(), "Torpor does not have these, so take them out:{lacking}");
        Ok(())
    }
}

impl Queues {
    /// A message is a job of the service that sends it.
    fn lacking(&self) -> impl Iterator<Item = String> {
        let of_producers =
            self.producers.iter().filter_map(|Producer { queue, delivery_delay, .. }| {
                let fault = match self.consumers.iter().any(|it| it.queue == *queue) {
                    true => delivery_delay.filter(|it| *it > 0).map(|_| "a delivery_delay")?,
                    false => "a consumer in another Worker",
                };
                Some((fault, queue))
            });
        let with_dead = self.consumers.iter().filter(|it| it.dead_letter_queue.is_some());
        let all = of_producers.chain(with_dead.map(|it| ("a dead_letter_queue", &it.queue)));
        all.map(|(fault, queue)| format!("\n  {fault}, for the queue {queue:?}"))
    }
}

/// Frameworks write every key that there is, such as `"durable_objects": {"bindings": []}`.
fn is_empty(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.is_empty(),
        Value::Object(members) => members.values().all(is_empty),
        other => matches!(other, Value::Null | Value::Bool(false)),
    }
}

fn read_value(file: &Path) -> anyhow::Result<Value> {
    let bytes = read_at_most(file, BYTES_MAX, "a Worker's configuration")?;
    let parse = || {
        let text = text_file::decode(&bytes)?.replace("\r\n", "\n");
        match file.extension().is_some_and(|it| it.eq_ignore_ascii_case("toml")) {
            true => Ok(toml::from_str(&text)?),
            false => jsonc_parser::parse_to_serde_value(&text, &Default::default())
                .map_err(|it| anyhow!("{it}")),
        }
    };
    parse().with_context(|| file.display().to_string())
}
