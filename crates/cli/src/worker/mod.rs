//! A Cloudflare Worker's folder, as a manifest sees it.

mod compatibility;
pub mod config;
mod document;
mod keys;
mod output;
mod queues;
pub mod stores;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use serde_json::{Map, Value, json};
use torpor_model::files::{Files, HtmlHandling, Pages};
use torpor_model::{Digest, Name, Schedule};

use self::config::{Assets, Config, NotFound, Rule, WorkerFirst};
use self::document::Ordered;
use crate::bundle::{self, Bundle};
use crate::input::MANIFEST_NAME;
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
    fallback: Option<NotFound>,
    has_open_files: bool,
    stores: BTreeMap<String, Value>,
    services: BTreeMap<String, Name>,
    queues: BTreeMap<String, String>,
    sends_clones: bool,
    consumers: BTreeMap<String, queues::Limits>,
    json: Vec<String>,
    crons: BTreeMap<String, String>,
    /// Only the bundler reads these.
    rules: Vec<Rule>,
}

impl Worker {
    pub fn read(file: &Path) -> anyhow::Result<Worker> {
        let (config, file) = Config::read(file)?;
        let worker = Worker { config, file };
        worker.bindings().with_context(|| worker.file.display().to_string())?;
        Ok(worker)
    }

    /// `own` is the manifest's. If that went first, another environment's file would replace the same service.
    pub fn name(&self, own: Option<Name>) -> anyhow::Result<Name> {
        let choose = || match (self.config.name.as_deref().map(service_name).transpose()?, own) {
            (Some(name), Some(own)) if name != own => bail!(
                "it names the service {name}, but {MANIFEST_NAME} names {own}: take `name` out of one of them"
            ),
            (name, own) => name.or(own).context("it has no `name`"),
        };
        choose().with_context(|| self.file.display().to_string())
    }

    /// A custom section, which tells a component that was built with these settings from any other.
    pub fn mark(&self) -> anyhow::Result<Vec<u8>> {
        const NAME: &[u8] = b"torpor:worker";
        let Config { main, tsconfig, .. } = &self.config;
        let settings = json!([main, tsconfig, self.bindings()?, self.options()]);
        let content =
            [&[NAME.len() as u8], NAME, &Digest::of(settings.to_string().as_bytes()).0].concat();
        Ok([&[0, content.len() as u8][..], &content].concat())
    }

    /// Its own step of the build, for a shell.
    pub fn command(&self) -> Option<String> {
        let config::Build { command, cwd } = &self.config.build;
        let folder = shlex::try_quote(cwd.as_deref().unwrap_or(".")).ok()?;
        command
            .as_ref()
            .map(|it| if cwd.is_some() { format!("cd {folder} && {it}") } else { it.clone() })
    }

    /// Gives a manifest its routes, and the settings that its `text` does not have.
    pub fn add_to(
        &self,
        manifest: &mut Manifest,
        text: &str,
        project: &Path,
    ) -> anyhow::Result<()> {
        let own = text.parse::<toml::Table>()?;
        let is_written = |key: &str| own.get("jobs").is_some_and(|it| it.get(key).is_some());
        manifest.jobs = queues::settings(&self.config.queues.consumers, manifest.jobs, is_written);
        self.try_add_to(manifest, project).with_context(|| self.file.display().to_string())
    }

    fn try_add_to(&self, manifest: &mut Manifest, project: &Path) -> anyhow::Result<()> {
        let Config { main, assets, vars, .. } = &self.config;
        let component = main.as_ref().map(|_| Source::Component(project.join(bundle::COMPONENT)));
        let files = assets.as_ref().and_then(|it| Some((self.path(it.directory.as_ref()?), it)));
        let files = files.map(|(path, assets)| {
            Source::Files(
                Folder { path, publish_hidden: Vec::new() },
                files_of(assets, self.own_fallback().is_some()).into(),
            )
        });
        manifest.routes = component.into_iter().chain(files).map(|it| ("/".into(), it)).collect();
        ensure!(!manifest.routes.is_empty(), "it has neither `main` nor `assets.directory`");
        for (name, Ordered(json)) in vars {
            let text = serde_json::from_str(json).unwrap_or_else(|_| json.clone());
            manifest.variables.entry(name.clone()).or_insert(text);
        }
        let Bindings { services, crons, .. } = self.bindings()?;
        manifest.namespaces = Some(stores::namespaces_of(&self.config.kv_namespaces));
        add_new(&mut manifest.capabilities.allowed_services, services.into_values());
        for cron in crons.keys() {
            manifest.schedules.push(Schedule::new(cron.parse()?, SCHEDULED_PATH));
        }
        manifest.streaming.get_or_insert(true);
        Ok(())
    }

    /// None for one that has only files.
    pub fn bundle(&self) -> anyhow::Result<Option<Bundle>> {
        let Config { main, tsconfig, .. } = &self.config;
        let Some(main) = main else { return Ok(None) };
        let whole = |path: &Path| std::path::absolute(self.path(path));
        let mut esbuild = self.options();
        if let Some(tsconfig) = tsconfig {
            esbuild.insert("tsconfig".into(), json!(whole(tsconfig)?));
        }
        Ok(Some(Bundle { main: whole(main)?, worker: Some(self.bindings()?), esbuild }))
    }

    /// Those for esbuild that name no place on this machine.
    fn options(&self) -> Map<String, Value> {
        let Config { alias, define, jsx_factory, jsx_fragment, .. } = &self.config;
        let options = [
            ("alias", json!(alias)),
            ("define", json!(define)),
            ("jsxFactory", json!(jsx_factory)),
            ("jsxFragment", json!(jsx_fragment)),
        ];
        options.into_iter().filter(|it| !it.1.is_null()).map(|it| (it.0.into(), it.1)).collect()
    }

    /// A route gives its fallback page to each navigation. If those are for the Worker, only its binding has that page.
    fn own_fallback(&self) -> Option<NotFound> {
        let Config { main, assets, compatibility, .. } = &self.config;
        let Assets { not_found_handling, run_worker_first, .. } = assets.as_ref()?;
        let is_routed = !worker_first(run_worker_first).is_empty();
        let is_own = main.is_some() && !compatibility.prefers_files() && !is_routed;
        Some(*not_found_handling).filter(|it| is_own && *it != NotFound::None)
    }

    fn bindings(&self) -> anyhow::Result<Bindings> {
        let Config { compatibility, assets, vars, kv_namespaces, services, triggers, .. } =
            &self.config;
        let namespaces = stores::namespaces_of(kv_namespaces);
        let stores = namespaces.iter().flat_map(|stores::Namespace { id, bindings }| {
            bindings.iter().map(move |it| (it.clone(), json!({"id": id, "first": bindings[0]})))
        });
        let services =
            services.iter().map(|it| Ok((it.binding.clone(), service_name(&it.service)?)));
        let crons = triggers.crons.iter().map(|it| Ok((cron_of(it)?, it.clone())));
        Ok(Bindings {
            has_node: compatibility.has_node(),
            assets: assets.as_ref().and_then(|it| it.binding.clone()),
            fallback: self.own_fallback(),
            has_open_files: assets.as_ref().is_some_and(|it| {
                it.directory.is_some()
                    && worker_first(&it.run_worker_first).is_empty()
                    && it.not_found_handling != NotFound::SinglePageApplication
            }),
            stores: stores.collect(),
            services: services.collect::<anyhow::Result<_>>()?,
            queues: BTreeMap::from_iter(
                self.config
                    .queues
                    .producers
                    .iter()
                    .map(|it| (it.binding.clone(), it.queue.clone())),
            ),
            sends_clones: compatibility.sends_clones(),
            consumers: queues::limits(&self.config.queues.consumers),
            json: vars
                .iter()
                .filter(|it| !it.1.0.starts_with('"'))
                .map(|it| it.0.clone())
                .collect(),
            crons: crons.collect::<anyhow::Result<_>>()?,
            rules: self.config.rules.clone(),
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

fn worker_first(setting: &Option<WorkerFirst>) -> Vec<String> {
    match setting {
        Some(WorkerFirst::Always(true)) => vec!["/*".into()],
        Some(WorkerFirst::For(patterns)) => patterns.clone(),
        _ => Vec::new(),
    }
}

fn files_of(assets: &Assets, has_own_fallback: bool) -> Files {
    let Assets { html_handling, run_worker_first, .. } = assets;
    let not_found_handling =
        if has_own_fallback { &NotFound::None } else { &assets.not_found_handling };
    let (fallback, fallback_status) = match not_found_handling {
        NotFound::None => (None, 200),
        NotFound::SinglePageApplication => (Some("index.html".into()), 200),
        NotFound::Page => (Some("404.html".into()), 404),
    };
    let pages = Pages {
        html_handling: Some(html_handling.unwrap_or(HtmlHandling::AutoTrailingSlash)),
        nearest_fallback: *not_found_handling == NotFound::Page,
        component_first: worker_first(run_worker_first),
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
mod tests;
