//! Bundles a service's code and its packages into one script. Node runs `bundle.mjs` for that.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::output;
use crate::worker::Bindings;

/// Within the project, as are the next four.
const FOLDER: &str = ".build";
pub const SCRIPT: &str = ".build/app.js";
pub const COMPONENT: &str = ".build/app.wasm";
const PROGRAM: &str = ".build/bundle.mjs";
const ORDER: &str = ".build/bundle.json";

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Bundle {
    /// Absolute, or within the project.
    pub main: PathBuf,
    pub worker: Option<Bindings>,
    /// Further options.
    pub esbuild: Map<String, Value>,
}

impl Bundle {
    /// Writes [`SCRIPT`]. `node` is that program's command, in the project's folder.
    pub async fn write(
        &self,
        project: &Path,
        mut node: tokio::process::Command,
    ) -> anyhow::Result<()> {
        let main = project.join(&self.main);
        let shown = std::path::absolute(&main)?;
        let shown = shown.strip_prefix(std::env::current_dir()?).unwrap_or(&shown).display();
        ensure!(
            main.is_file(),
            "{shown} does not exist: if a framework makes it, run that build first"
        );
        output::progress(format_args!("Bundling {shown}"));
        let (folder, mut order) = (project.join(FOLDER), serde_json::to_value(self)?);
        order["output"] = SCRIPT.into();
        let prepare = || {
            fs::create_dir_all(&folder)?;
            fs::write(folder.join(".gitignore"), "*\n")?;
            fs::write(project.join(ORDER), order.to_string())?;
            fs::write(project.join(PROGRAM), include_str!("bundle.mjs"))
        };
        prepare().with_context(|| format!("cannot write to {}", folder.display()))?;
        let status = node.args([PROGRAM, ORDER]).status().await;
        let status = status.context("cannot start node: install Node 20 or later")?;
        ensure!(status.success(), "{shown} cannot be bundled: the output above says why");
        Ok(())
    }
}
