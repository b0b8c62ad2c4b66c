//! Makes a component of a Python project.
//!
//! The component is the engine with four archives: the library, a framework, the other packages and the project.
//! [`torpor_snapshot`] then imports the app from those, and takes its memory. `engine/` has the source of
//! `engine.wasm.zst`, and `runtime/` the Python that stands between the engine and an app.

mod archive;
mod cache;
mod engine;
#[path = "../engine/src/format.rs"]
mod format;
mod frameworks;
mod git;
mod install;
mod local;
mod packages;
mod patterns;
mod project;
mod selection;

use std::path::Path;
use std::time::SystemTime;

use anyhow::ensure;
use torpor_model::Size;
use torpor_model::limits::COMPONENT_BYTES_MAX;
pub use torpor_snapshot::Built;
use torpor_snapshot::{Program, WarmUp};

use crate::cache::Cache;
use crate::engine::Engine;
use crate::packages::Packages;
use crate::project::Project;
pub use crate::project::watched;
use crate::selection::OWN_RULES;

/// The engine has room for this much.
const TARGET_BYTES_MAX: usize = 256;

/// Names an app as servers do: `module:name`, or `module:function()` for what that gives.
#[derive(Clone, Debug, PartialEq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Target(String);

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Target, String> {
        let is_name =
            |it: &str| !it.is_empty() && it.chars().all(|it| it.is_alphanumeric() || it == '_');
        let is_path = |it: &str| it.split('.').all(is_name);
        let is_valid = text.split_once(':').is_some_and(|(module, name)| {
            is_path(module)
                && !module.ends_with(".py")
                && is_path(name.strip_suffix("()").unwrap_or(name))
        });
        let advice = r#"give a module and a name in it, such as "app:app" for `app` in app.py"#;
        (is_valid && text.len() <= TARGET_BYTES_MAX)
            .then(|| Target(text.clone()))
            .ok_or_else(|| format!("{text:?} names no app: {advice}"))
    }
}

pub struct Build<'a> {
    pub folder: &'a Path,
    pub target: &'a Target,
    /// Where the component will be written, which is no file of the project.
    pub output: &'a Path,
    pub warm_ups: &'a [WarmUp],
    /// Environment variables that no package's installer may see.
    pub hidden_variables: &'a [String],
    pub progress: &'a (dyn Fn(&str) + Sync),
}

impl Build<'_> {
    /// `seed` is for the random numbers of top-level code.
    pub fn run(&self, now: SystemTime, seed: [u8; 32]) -> anyhow::Result<Built> {
        let cache = Cache::open()?;
        let project = Project::read(self.folder, self.output)?;
        project.notes().for_each(|it| (self.progress)(&it));
        let resolution = install::install(self, &cache)?;
        let engine = Engine::load(&cache, self.progress)?;
        let packages = Packages::pack(self, &engine, &resolution)?;
        let project = archive::pack(project.tree, &engine.compiler(), now)?;
        let component = packages.component(&engine, &project);
        ensure!(
            component.len() < COMPONENT_BYTES_MAX,
            "the component would take over {}: name the files that no call needs in {OWN_RULES}",
            Size(COMPONENT_BYTES_MAX as u64)
        );
        (self.progress)(&format!("Importing {}", self.target.0));
        let program =
            Program { input: self.target.0.clone().into(), warm_ups: self.warm_ups.into() };
        engine.preparer.build(&component, &program, now, seed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_is_a_module_and_a_name() {
        for valid in ["app:app", "site.wsgi:application", "app:create_app()", "a:b.c", "größe:a"]
        {
            assert!(Target::try_from(valid.to_owned()).is_ok(), "{valid}");
        }
        let long = format!("a:{}", "b".repeat(TARGET_BYTES_MAX));
        for invalid in
            ["", "app", "app:", ":app", "app.py:app", "src/app:app", "a:b(1)", "a:b:c", &long]
        {
            assert!(Target::try_from(invalid.to_owned()).is_err(), "{invalid}");
        }
    }
}
