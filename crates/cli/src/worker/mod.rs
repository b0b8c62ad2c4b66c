//! A Cloudflare Worker's folder, as a manifest sees it.

pub mod config;
mod output;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde_json::{Map, Value, json};
use torpor_model::call::job::JobSettings;
use torpor_model::files::{Files, HtmlHandling, Pages};
use torpor_model::{Name, Schedule, Span};

use self::config::{Assets, Config, Consumer, NotFound, WorkerFirst};
use crate::bundle::{self, Bundle};
use crate::manifest::{Manifest, Source};
use crate::site::Folder;

/// A client that asks for it gets the Worker's `fetch`, as only a firing has the header of a schedule.
const SCHEDULED_PATH: &str = "/__scheduled";
const WEEKDAYS: [&str; 7] = ["SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"];

pub struct Worker {
    config: Config,
    /// The paths in `config` start from its folder.
    file: PathBuf,
}

/// What the engine's module `torpor:worker` is told. Its `Settings` describe them.
#[derive(Debug, PartialEq, Serialize)]
pub struct Bindings {
    has_node: bool,
    assets: Option<String>,
    stores: BTreeMap<String, String>,
    services: BTreeMap<String, Name>,
    queues: BTreeMap<String, String>,
    json: Vec<String>,
    crons: BTreeMap<String, String>,
}

impl Worker {
    pub fn read(file: &Path) -> anyhow::Result<Worker> {
        let (config, file) = Config::read(file)?;
        let worker = Worker { config, file };
        worker.bindings().with_context(|| worker.file.display().to_string())?;
        Ok(worker)
    }

    pub fn name(&self) -> anyhow::Result<Name> {
        let name = self.config.name.as_deref().context("it has no `name`");
        name.and_then(service_name).with_context(|| self.file.display().to_string())
    }

    /// Its own step of the build, for a shell.
    pub fn command(&self) -> Option<String> {
        let config::Build { command, cwd } = &self.config.build;
        let folder = shlex::try_quote(cwd.as_deref().unwrap_or(".")).ok()?;
        command
            .as_ref()
            .map(|it| if cwd.is_some() { format!("cd {folder} && {it}") } else { it.clone() })
    }

    /// Gives a manifest its routes, and the settings that it does not have itself.
    pub fn add_to(&self, manifest: &mut Manifest, project: &Path) -> anyhow::Result<()> {
        self.try_add_to(manifest, project).with_context(|| self.file.display().to_string())
    }

    fn try_add_to(&self, manifest: &mut Manifest, project: &Path) -> anyhow::Result<()> {
        let Config { main, assets, vars, .. } = &self.config;
        let component = main.as_ref().map(|_| Source::Component(project.join(bundle::COMPONENT)));
        let files = assets.as_ref().and_then(|it| Some((self.path(it.directory.as_ref()?), it)));
        let files = files.map(|(path, assets)| {
            Source::Files(Folder { path, publish_hidden: Vec::new() }, files_of(assets).into())
        });
        manifest.routes = component.into_iter().chain(files).map(|it| ("/".into(), it)).collect();
        ensure!(!manifest.routes.is_empty(), "it has neither `main` nor `assets.directory`");
        for (name, value) in vars {
            let text = value.as_str().map_or_else(|| value.to_string(), String::from);
            manifest.variables.entry(name.clone()).or_insert(text);
        }
        let (Bindings { stores, services, crons, .. }, granted) =
            (self.bindings()?, &mut manifest.capabilities);
        add_new(&mut granted.key_value_stores, stores.into_values());
        add_new(&mut granted.allowed_services, services.into_values());
        for cron in crons.keys() {
            manifest.schedules.push(Schedule::new(cron.parse()?, SCHEDULED_PATH));
        }
        manifest.jobs = manifest.jobs.or(jobs_of(&self.config.queues.consumers));
        manifest.streaming.get_or_insert(true);
        Ok(())
    }

    /// None for one that has only files.
    pub fn bundle(&self) -> anyhow::Result<Option<Bundle>> {
        let Config { main, alias, define, rules, tsconfig, jsx_factory, jsx_fragment, .. } =
            &self.config;
        let Some(main) = main else { return Ok(None) };
        let whole = |path: &Path| std::path::absolute(self.path(path));
        let mut loader = BTreeMap::new();
        for (kind, glob) in
            rules.iter().flat_map(|rule| rule.globs.iter().map(|it| (&*rule.kind, it)))
        {
            let ending = glob.rfind('.').map(|at| &glob[at..]);
            let chosen = [("Text", "text"), ("Data", "binary")].into_iter().find(|it| it.0 == kind);
            loader.extend(ending.zip(chosen.map(|it| it.1)));
        }
        let tsconfig = tsconfig.as_deref().map(whole).transpose()?;
        let options = [
            ("alias", json!(alias)),
            ("define", json!(define)),
            ("loader", json!(loader)),
            ("tsconfig", json!(tsconfig)),
            ("jsxFactory", json!(jsx_factory)),
            ("jsxFragment", json!(jsx_fragment)),
        ];
        let given = options.into_iter().filter(|it| !it.1.is_null());
        let esbuild: Map<String, Value> = given.map(|(name, value)| (name.into(), value)).collect();
        Ok(Some(Bundle { main: whole(main)?, worker: Some(self.bindings()?), esbuild }))
    }

    fn bindings(&self) -> anyhow::Result<Bindings> {
        let Config { compatibility_flags, assets, vars, kv_namespaces, services, triggers, .. } =
            &self.config;
        // A store is named after the first binding of its namespace.
        let stores = kv_namespaces.iter().map(|own| {
            let first = kv_namespaces.iter().find(|it| it.id.is_some() && it.id == own.id);
            (own.binding.clone(), first.unwrap_or(own).binding.clone())
        });
        let services =
            services.iter().map(|it| Ok((it.binding.clone(), service_name(&it.service)?)));
        let crons = triggers.crons.iter().map(|it| Ok((cron_of(it)?, it.clone())));
        Ok(Bindings {
            has_node: compatibility_flags.iter().any(|it| it.starts_with("nodejs_compat")),
            assets: assets.as_ref().and_then(|it| it.binding.clone()),
            stores: stores.collect(),
            services: services.collect::<anyhow::Result<_>>()?,
            queues: BTreeMap::from_iter(
                self.config
                    .queues
                    .producers
                    .iter()
                    .map(|it| (it.binding.clone(), it.queue.clone())),
            ),
            json: vars.iter().filter(|it| !it.1.is_string()).map(|it| it.0.clone()).collect(),
            crons: crons.collect::<anyhow::Result<_>>()?,
        })
    }

    fn path(&self, path: &Path) -> PathBuf {
        // A file in the working directory has an empty folder.
        Some(self.file.with_file_name(path)).filter(|it| it != Path::new("")).unwrap_or(".".into())
    }
}

fn service_name(name: &str) -> anyhow::Result<Name> {
    Ok(name.replace('_', "-").parse()?)
}

fn add_new<T: PartialEq>(list: &mut Vec<T>, items: impl Iterator<Item = T>) {
    for item in items {
        if !list.contains(&item) {
            list.push(item);
        }
    }
}

/// A service has one set of them, so each is the largest that any of its queues asks for.
fn jobs_of(consumers: &[Consumer]) -> Option<JobSettings> {
    const USUAL_RETRIES: u32 = 3;
    let (usual, each) = (JobSettings::default(), || consumers.iter());
    let retries = each().map(|it| it.max_retries.unwrap_or(USUAL_RETRIES)).max()?;
    let concurrency = each().map(|it| it.max_concurrency.unwrap_or(usual.concurrency)).max()?;
    let delay = each().filter_map(|it| it.retry_delay).max().filter(|it| *it > 0);
    let backoff = delay.map_or(usual.backoff, |it| Span(Duration::from_secs(it)));
    Some(JobSettings { attempts: retries.saturating_add(1), concurrency, backoff, ..usual })
}

fn files_of(Assets { html_handling, not_found_handling, run_worker_first, .. }: &Assets) -> Files {
    let (fallback, fallback_status) = match not_found_handling {
        NotFound::None => (None, 200),
        NotFound::SinglePageApplication => (Some("index.html".into()), 200),
        NotFound::Page => (Some("404.html".into()), 404),
    };
    let pages = Pages {
        html_handling: Some(html_handling.unwrap_or(HtmlHandling::AutoTrailingSlash)),
        nearest_fallback: *not_found_handling == NotFound::Page,
        component_first: match run_worker_first {
            Some(WorkerFirst::Always(true)) => vec!["/*".into()],
            Some(WorkerFirst::For(patterns)) => patterns.clone(),
            _ => Vec::new(),
        },
        ..Pages::default()
    };
    Files { fallback, fallback_status, pages, ..Files::default() }
}

/// Ours for a Worker's expression. There, weekdays count from 1 for Sunday.
fn cron_of(theirs: &str) -> anyhow::Result<String> {
    let mut fields = Vec::from_iter(theirs.split_whitespace().map(String::from));
    ensure!(fields.len() >= 5, "the cron {theirs:?} needs five fields");
    let weekdays = fields.last_mut().expect("it has some");
    let name = |day: &str| match day.parse::<usize>() {
        Ok(number) => WEEKDAYS.get(number.wrapping_sub(1)).map(|it| it.to_string()),
        Err(_) => Some(day.into()),
    };
    let rename = |item: &str| {
        let (days, step) = item.split_at(item.find('/').unwrap_or(item.len()));
        let days = days.split('-').map(name).collect::<Option<Vec<_>>>()?.join("-");
        let is_open = !step.is_empty() && days != "*" && !days.contains('-');
        Some([&*days, if is_open { "-SAT" } else { "" }, step].concat())
    };
    let renamed: Option<Vec<_>> = weekdays.split(',').map(rename).collect();
    *weekdays = renamed
        .with_context(|| format!("in the cron {theirs:?}, a weekday is from 1 to 7"))?
        .join(",");
    Ok(fields.join(" "))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn read(files: &[(&str, &str)]) -> Result<Manifest, String> {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
            fs::write(folder.path().join(name), text).unwrap();
        }
        Manifest::read(folder.path()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn each_format_gives_the_same_and_a_manifest_goes_before_it() {
        let jsonc = "\u{feff}{ // a\r\n\"name\": \"my_app\", \"main\": \"a.js\", \"vars\": {\"A\": \"1\", \"B\": [2],}, \
            \"kv_namespaces\": [{\"binding\": \"X\", \"id\": \"1\"}, {\"binding\": \"Y\", \"id\": \"1\"}], }";
        let toml = "name = 'my_app'\nmain = 'a.js'\nvars = { A = '1', B = [2] }\nkv_namespaces = [{ binding = 'X' }]";
        for file in [("wrangler.jsonc", jsonc), ("wrangler.toml", toml)] {
            let own =
                ("torpor.toml", "variables.A = 'own'\ncapabilities.key_value_stores = ['default']");
            let manifest = read(&[file, own]).unwrap();
            assert_eq!(
                json!([manifest.name, manifest.variables]),
                json!(["my-app", {"A": "own", "B": "[2]"}])
            );
            assert_eq!(manifest.capabilities.key_value_stores, ["default", "X"]);
            assert_eq!(read(&[file]).unwrap().variables["A"], "1");
            let plain = read(&[file, ("torpor.toml", "name = 'b'\nsource = 'b.wasm'")]).unwrap();
            assert!(plain.variables.is_empty());
        }
    }

    #[test]
    fn the_file_that_a_framework_has_made_counts() {
        let manifest = read(&[
            (
                ".wrangler/deploy/config.json",
                r#"{"configPath": "../../dist/server/wrangler.json"}"#,
            ),
            (
                "dist/server/wrangler.json",
                r#"{"name": "made", "assets": {"directory": "../client"}, "durable_objects": {"bindings": []}}"#,
            ),
        ]);
        assert!(manifest.unwrap().routes[0].1.path().ends_with("dist/server/../client"));
    }

    #[test]
    fn the_build_output_stands_for_a_configuration_that_is_a_program() {
        let source = (output::SOURCE, "export default {}");
        assert!(read(&[source]).unwrap_err().contains("run `vite build`"));
        let with = |env: Value, triggers: Value| {
            let manifest = json!({"type": "partial", "mainModule": "index.js", "modules": {}});
            let config = json!({
                "name": "made", "compatibilityDate": "2026-11-01", "workersDev": true, "manifest": manifest,
                "assets": {"notFoundHandling": "404-page"}, "env": env, "triggers": triggers,
            });
            let file = output::CONFIG.replace("worker.config.json", "assets/a.txt");
            let old = ("wrangler.json", r#"{"name": "old"}"#);
            read(&[source, old, (&file, ""), (output::CONFIG, &config.to_string())])
        };
        let env = json!({
            "A": {"type": "text", "value": "1"}, "B": {"type": "json", "value": {"someKey": 2}}, "C": {"type": "secret"},
            "D": {"type": "kv"}, "E": {"type": "worker", "worker": "other"}, "F": {"type": "queue", "name": "mail"},
        });
        let triggers = json!([
            {"type": "scheduled", "schedule": "0 * * * 1"}, {"type": "queue", "name": "mail", "maxRetries": 7},
        ]);
        let made = with(env, triggers).unwrap();
        assert_eq!(
            json!([made.name, made.variables, made.capabilities.allowed_services]),
            json!(["made", {"A": "1", "B": r#"{"someKey":2}"#}, ["other"]])
        );
        assert_eq!(made.capabilities.key_value_stores, ["D"]);
        assert_eq!((made.schedules.len(), made.jobs.unwrap().attempts), (1, 8));
        assert!(made.routes[1].1.path().ends_with("workers/default/assets"));

        let env = json!({"DB": {"type": "d1"}, "AI": {"type": "ai"}});
        let error = with(env, json!([{"type": "email"}])).unwrap_err();
        for lacking in ["d1_databases (D1", "the binding AI (ai)", "the trigger email"] {
            assert!(error.contains(lacking), "{error}");
        }
    }

    #[test]
    fn whatever_is_lacking_or_wrong_is_named() {
        for (rest, fault) in [
            (
                r#""d1_databases": [{}], "ai": {"binding": "AI"}"#,
                "take them out:\n  ai\n  d1_databases (D1",
            ),
            (r#""assets": {"html_handling": 1}"#, "assets.html_handling: invalid type"),
            (r#""triggers": {"crons": ["0 0 * * 0"]}"#, "a weekday is from 1 to 7"),
            (r#""queues": {"producers": [{"binding": "A", "queue": "b"}]}"#, "in another Worker"),
            ("\n\n]", "line 3"),
        ] {
            let text = format!(r#"{{"name": "a", "main": "a.js", {rest}}}"#);
            let error = read(&[("wrangler.json", &text)]).unwrap_err();
            assert!(error.contains("wrangler.json") && error.contains(fault), "{error}");
        }
    }

    #[test]
    fn a_workers_week_starts_with_one_for_sunday() {
        for (theirs, ours) in [
            ("1", "SUN"),
            ("2-6,7", "MON-FRI,SAT"),
            ("2/2", "MON-SAT/2"),
            ("*/2", "*/2"),
            ("tue", "tue"),
        ] {
            assert_eq!(cron_of(&format!("1  2 * * {theirs}")).unwrap(), format!("1 2 * * {ours}"));
        }
    }
}
