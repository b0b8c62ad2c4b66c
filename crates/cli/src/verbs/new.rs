//! `torpor new`. The sources are the repository's examples, so whatever tests those tests these.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use torpor_model::Name;

use crate::exit::{self, Exit};
use crate::output;
use crate::package::name_or;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Arguments {
    /// The project's folder, which must be new or empty
    folder: PathBuf,
    #[arg(long, short, visible_alias = "lang", value_enum, ignore_case = true)]
    #[arg(default_value = "rust", help = "The language of its source")]
    language: Language,
    /// The service [default: the folder's name]
    #[arg(long, value_name = "SERVICE")]
    name: Option<Name>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    #[value(alias = "rs")]
    Rust,
    #[value(alias = "js")]
    Javascript,
    #[value(alias = "ts")]
    Typescript,
    #[value(alias = "py")]
    Python,
}

macro_rules! example {
    ($path:literal) => {
        include_str!(concat!("../../../../examples/", $path))
    };
}

macro_rules! template {
    ($path:literal) => {
        include_str!(concat!("../../templates/", $path))
    };
}

impl Language {
    fn needs(self) -> &'static str {
        match self {
            Language::Rust => "Rust, and `rustup target add wasm32-wasip2`",
            Language::Javascript | Language::Typescript => "Node 20 or later",
            Language::Python => "Python 3 with venv, to install packages",
        }
    }

    /// The package is always `app`, because not every service's name is valid in every toolchain.
    fn files(self, name: &Name) -> Vec<(&'static str, String)> {
        let manifest = |text: &str| ("torpor.toml", text.replace("NAME", name.as_str()));
        let package = |text: &str| text.replace("hello-js", "app").replace("hello", "app");
        let scripted = |entry, source: &str| {
            let example = example!("hello-js/torpor.toml").replace("app.js", entry);
            vec![
                manifest(&example.replace("hello-js", "NAME").replace("Torpor", "NAME")),
                (".gitignore", template!("javascript/gitignore").into()),
                ("package.json", package(example!("hello-js/package.json"))),
                (entry, source.into()),
                ("tsconfig.json", example!("hello-js/tsconfig.json").into()),
                ("torpor.d.ts", example!("hello-js/torpor.d.ts").into()),
            ]
        };
        match self {
            Language::Rust => vec![
                manifest(template!("rust/torpor.toml")),
                (".gitignore", template!("rust/gitignore").into()),
                ("Cargo.toml", package(example!("hello/Cargo.toml"))),
                ("src/lib.rs", example!("hello/src/lib.rs").into()),
            ],
            Language::Javascript => scripted("app.js", example!("hello-js/app.js")),
            Language::Typescript => scripted("app.ts", template!("typescript/app.ts")),
            Language::Python => vec![
                manifest(template!("python/torpor.toml")),
                (".gitignore", template!("python/gitignore").into()),
                ("requirements.txt", template!("python/requirements.txt").into()),
                ("app.py", example!("hello-py/app.py").into()),
            ],
        }
    }
}

pub fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { folder, language, name } = arguments;
    let whole = std::path::absolute(&folder)?;
    let name = name_or(name, &whole.file_name().unwrap_or_default().to_string_lossy())?;
    let shown = folder.to_string_lossy();
    let mut entries = fs::read_dir(&folder).into_iter().flatten().flatten();
    if let Some(entry) = entries.find(|entry| entry.file_name() != ".git") {
        let held = entry.file_name();
        bail!(Exit::Conflict.because(format_args!("{shown} holds {held:?}: name a new folder")));
    }
    let files = language.files(&name);
    for (path, text) in &files {
        let path = folder.join(path);
        write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    exit::took_effect(format_args!("The project is in {shown}."));
    let paths: Vec<_> = files.iter().map(|(path, _)| path).collect();
    let value = serde_json::json!({"service": name, "folder": shown, "files": paths});
    let (needs, quoted) = (language.needs(), shlex::try_quote(&shown)?);
    let next = format!("cd {quoted} && torpor dev --watch");
    output::result(
        settings.json,
        &value,
        format_args!("{name} created. It needs {needs}. Next:\n  {next}"),
    )
}

fn write(path: &Path, text: &str) -> std::io::Result<()> {
    fs::create_dir_all(path.parent().expect("it lies in the project's folder"))?;
    fs::write(path, text)
}
