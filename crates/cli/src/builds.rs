//! A manifest's `[build]` tables. Torpor runs the commands, and then takes any snapshot itself.
//!
//! They run only when the user asks for a build, never as a side effect of reading a manifest.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use serde::{Deserialize, Deserializer};
use torpor_model::text_file;
use torpor_python::Target;
use torpor_snapshot::WarmUp;
use walkdir::WalkDir;

use crate::bundle::{self, Bundle};
use crate::client::TOKEN_VARIABLE;
use crate::input::read_at_most;
use crate::oci::LOGIN_VARIABLE;
use crate::output;
use crate::worker::Worker;

/// The shell's exit code for a program that it cannot find.
const NOT_FOUND: i32 = 127;
const SOURCES: [&str; 4] = ["**/*.[jt]s", "**/*.[jt]sx", "**/*.[cm][jt]s", "**/*.json"];
const SCRIPT_BYTES_MAX: usize = 64 << 20;

#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Build {
    #[serde(default, rename = "command", deserialize_with = "one_or_more")]
    pub commands: Vec<String>,
    #[serde(default)]
    workdir: PathBuf,
    #[serde(default)]
    watch: Vec<Pattern>,
    /// A JavaScript module, which the commands may write.
    script: Option<PathBuf>,
    /// A WSGI or ASGI app of the project in `workdir`.
    python: Option<Target>,
    /// A JavaScript or TypeScript module, which is bundled into the script.
    main: Option<PathBuf>,
    /// The configuration of a Worker, which names its `main`. The commands may change it.
    #[serde(skip)]
    worker: Option<PathBuf>,
    #[serde(default)]
    warm_up: Vec<WarmUp>,
    /// The `source` beside this table, which a script or an app is made into.
    #[serde(skip)]
    source: Option<PathBuf>,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
struct Pattern(glob::Pattern);

impl TryFrom<String> for Pattern {
    type Error = String;

    fn try_from(text: String) -> Result<Pattern, String> {
        let invalid = |error: glob::PatternError| format!("{text:?} is no pattern: {}", error.msg);
        if text.split_once('{').is_some_and(|(_, rest)| rest.contains(',') && rest.contains('}')) {
            return Err(format!(
                "{text:?} has braces, which match no file: give a pattern for each"
            ));
        }
        text.parse().map(Pattern).map_err(invalid)
    }
}

fn one_or_more<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "give a command, or a list of commands")]
    enum Commands {
        One(String),
        More(Vec<String>),
    }
    Ok(match Commands::deserialize(input)? {
        Commands::One(command) => vec![command],
        Commands::More(commands) => commands,
    })
}

impl Build {
    /// For the Worker of that `file`.
    pub fn with_worker(mut self, worker: &Worker, file: &Path) -> anyhow::Result<Build> {
        let is_plain = self.script.is_none()
            && self.main.is_none()
            && self.python.is_none()
            && self.workdir == Path::new("");
        ensure!(is_plain, "a Worker's build takes no `script`, `main`, `python` or `workdir`");
        self.commands.extend(worker.command());
        self.main = worker.bundle()?.map(|it| it.main);
        Ok(Build { worker: Some(file.into()), ..self })
    }

    pub fn within(mut self, folder: &Path, source: Option<&Path>) -> anyhow::Result<Build> {
        if self.main.is_some() {
            ensure!(self.script.is_none(), "give `main` or `script`, not both");
            self.script = Some(bundle::SCRIPT.into());
            // What a command writes would start the next build.
            if self.watch.is_empty() && self.commands.is_empty() {
                self.watch.extend(SOURCES.map(|it| Pattern(it.parse().expect("it is valid"))));
            }
        }
        ensure!(
            self.script.is_none() || self.python.is_none(),
            "give `script` or `python`, not both"
        );
        let has_app = self.script.is_some() || self.python.is_some();
        if has_app {
            let app = if self.python.is_some() { "an app" } else { "a script" };
            ensure!(source.is_some(), "{app} needs one `source`: move it to its [routes.build]");
            let is_component = source.and_then(Path::extension).is_some_and(|it| it == "wasm");
            ensure!(is_component, "the build writes `source`, so its name must end in .wasm");
        }
        ensure!(
            self.warm_up.is_empty() || has_app,
            "no step of the build uses warm_up: it needs `script` or `python`"
        );
        // A manifest in the working directory has an empty folder, which no process can enter.
        let workdir = Path::new(".").join(folder).join(self.workdir);
        Ok(Build { workdir, source: source.map(|it| folder.join(it)), ..self })
    }

    /// The files that `watch` names now. A folder, or a final `**`, stands for all that is in it.
    /// A wildcard matches no hidden file, and no `node_modules`. A Python app adds its project's files.
    pub fn watched(&self) -> impl Iterator<Item = PathBuf> {
        let main = self.main.iter().filter(|_| self.commands.is_empty());
        let mut found =
            Vec::from_iter(main.map(|it| self.workdir.join(it)).chain(self.worker.clone()));
        for Pattern(pattern) in &self.watch {
            let mut parts =
                Vec::from_iter(Path::new(pattern.as_str()).iter().flat_map(OsStr::to_str));
            if parts.last() == Some(&"**") || self.workdir.join(pattern.as_str()).is_dir() {
                parts.extend(["**", "*"]);
                parts.dedup_by(|a, b| (*a, *b) == ("**", "**"));
            }
            expand(self.workdir.clone(), &parts, &mut found);
        }
        if let (Some(_), Some(source)) = (&self.python, &self.source) {
            found.extend(torpor_python::watched(&self.workdir, source));
        }
        found.into_iter()
    }

    async fn run(&self, secrets: &[String]) -> anyhow::Result<()> {
        ensure!(self.workdir.is_dir(), "the workdir {} is no folder", self.workdir.display());
        for command in &self.commands {
            output::progress(format_args!("Running {command}"));
            let status = self.program("sh", secrets).args(["-c", command]).status().await;
            let status = status.context("cannot start sh")?;
            let advice = match status.code() {
                Some(NOT_FOUND) => "install the program that it lacks",
                _ => "its output above says why",
            };
            ensure!(status.success(), "the build failed at `{command}` ({status}): {advice}");
        }
        let worker = self.worker.as_deref().map(Worker::read).transpose()?;
        let bundle = match &worker {
            Some(worker) => worker.bundle()?,
            None => self.main.clone().map(|main| Bundle { main, ..Bundle::default() }),
        };
        if let Some(bundle) = bundle {
            bundle.write(&self.workdir, self.program("node", secrets)).await?;
        }
        let Some(source) = &self.source else { return Ok(()) };
        let (mut component, log) = match (&self.script, &self.python) {
            (Some(script), _) => self.componentize(script).await?,
            (_, Some(target)) => self.import(target, source, secrets).await?,
            (None, None) => return Ok(()),
        };
        log.lines().for_each(output::progress);
        component.extend(worker.map(|it| it.mark()).transpose()?.unwrap_or_default());
        std::fs::write(source, component)
            .with_context(|| format!("cannot write {}", source.display()))
    }

    /// A Worker's component holds its bindings and its triggers, so those must be the ones that are deployed with it.
    pub fn check(&self, code: &[u8]) -> anyhow::Result<()> {
        let (Some(file), Some(source)) = (&self.worker, &self.source) else { return Ok(()) };
        let mark = Worker::read(file)?.mark()?;
        ensure!(
            code.windows(mark.len()).rev().any(|it| it == mark),
            "{} was built with other settings than {} has now, or by an older release: build it again, \
             as by `torpor deploy --build`",
            source.display(),
            file.display()
        );
        Ok(())
    }

    fn program(&self, name: &str, secrets: &[String]) -> tokio::process::Command {
        let mut program = tokio::process::Command::new(name);
        program.current_dir(&self.workdir).kill_on_drop(true);
        // Stdout is for the result, and a dependency's build script has no use for tokens.
        program.stdin(Stdio::null()).stdout(std::io::stderr());
        program.env_remove(TOKEN_VARIABLE).env_remove(LOGIN_VARIABLE);
        secrets.iter().for_each(|variable| _ = program.env_remove(variable));
        program
    }

    async fn componentize(&self, script: &Path) -> anyhow::Result<(Vec<u8>, String)> {
        output::progress(format_args!("Loading {}", script.display()));
        let bytes = read_at_most(&self.workdir.join(script), SCRIPT_BYTES_MAX, "a script")?;
        let (warm_up, now, seed) = (self.warm_up.clone(), SystemTime::now(), rand::random());
        let build =
            move || torpor_js::componentize(text_file::decode(&bytes)?, &warm_up, now, seed);
        let built = tokio::task::spawn_blocking(build).await?;
        built.map(|it| (it.component, it.log)).with_context(|| script.display().to_string())
    }

    async fn import(
        &self,
        target: &Target,
        source: &Path,
        secrets: &[String],
    ) -> anyhow::Result<(Vec<u8>, String)> {
        let (folder, target, output) = (self.workdir.clone(), target.clone(), source.to_owned());
        let (warm_ups, mut hidden) = (self.warm_up.clone(), secrets.to_vec());
        hidden.extend([TOKEN_VARIABLE, LOGIN_VARIABLE].map(String::from));
        let build = move || {
            let build = torpor_python::Build {
                folder: &folder,
                target: &target,
                output: &output,
                warm_ups: &warm_ups,
                hidden_variables: &hidden,
                progress: &|line| output::progress(line),
            };
            build.run(SystemTime::now(), rand::random())
        };
        tokio::task::spawn_blocking(build).await?.map(|it| (it.component, it.log))
    }
}

/// The crate `glob` would walk every package's folder, several times a second.
fn expand(path: PathBuf, parts: &[&str], found: &mut Vec<PathBuf>) {
    let Some((&part, rest)) = parts.split_first() else {
        found.extend(path.exists().then_some(path));
        return;
    };
    let pattern = match glob::Pattern::new(part) {
        Ok(pattern) if glob::Pattern::escape(part) != part => pattern,
        _ => return expand(path.join(part), rest, found),
    };
    if part == "**" {
        expand(path.clone(), rest, found);
    }
    let entries = WalkDir::new(&path).min_depth(1).max_depth(1).sort_by_file_name();
    for entry in entries.into_iter().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if pattern.matches(&name) && !name.starts_with('.') && name != "node_modules" {
            expand(entry.into_path(), if part == "**" { parts } else { rest }, found);
        }
    }
}

/// Runs them in order, and stops at the first command that fails.
pub async fn run(builds: &[Build]) -> anyhow::Result<()> {
    run_without(builds, &[]).await
}

/// The same, where the commands get none of the environment variables that hold `secrets`.
pub async fn run_without(builds: &[Build], secrets: &[String]) -> anyhow::Result<()> {
    for build in builds {
        build.run(secrets).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::ffi::OsStrExt;

    use super::*;

    #[test]
    fn a_folder_stands_for_all_that_is_in_it() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(folder.path().join("src/sub")).unwrap();
        let files = ["src/a.rs", "src/sub/b.rs"].map(|name| folder.path().join(name));
        files.iter().for_each(|file| std::fs::write(file, "").unwrap());
        let build =
            |pattern| toml::from_str::<Build>(&format!("command = []\nwatch = ['{pattern}']"));
        for pattern in ["src/**", "src", "src/", "**"] {
            let build = build(pattern).unwrap().within(folder.path(), None).unwrap();
            assert_eq!(
                build.watched().filter(|it| it.is_file()).collect::<Vec<_>>(),
                files,
                "{pattern}"
            );
        }
        assert!(build("*.{js,ts}").is_err());
    }

    #[test]
    fn only_a_pattern_that_names_a_hidden_file_or_a_package_matches_it() {
        let folder = tempfile::Builder::new().prefix(".a[1]").tempdir().unwrap();
        std::fs::create_dir(folder.path().join(".venv")).unwrap();
        std::fs::create_dir(folder.path().join("node_modules")).unwrap();
        for name in
            [&b"a.py"[..], b"node_modules/c.py", b".a.py", b".venv/b.py", b".env", b"caf\xe9"]
        {
            std::fs::write(folder.path().join(OsStr::from_bytes(name)), "").unwrap();
        }
        let build: Build = toml::from_str("command = []\nwatch = ['**/*.py', '.env']").unwrap();
        let watched: Vec<_> = build.within(folder.path(), None).unwrap().watched().collect();
        assert_eq!(watched, ["a.py", ".env"].map(|name| folder.path().join(name)));
    }
}
