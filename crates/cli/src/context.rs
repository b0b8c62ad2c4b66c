//! Saved contexts: a cluster's servers with a tenant and its token, each in a file of mode 0600.
//!
//! None is ever current. A context applies only where it is named, so a command meant for a local
//! cluster cannot reach production. Its token goes only to its own servers.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use torpor_model::{Name, text_file};
use torpor_tls::{Authority, Members};

use crate::client::{Address, Client};
use crate::exit::Exit;

/// Version 1 names no removed members.
pub const VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct Context {
    pub version: u32,
    pub servers: Vec<String>,
    pub tenant: Name,
    pub ca: Option<PathBuf>,
    pub token: String,
    /// The members that had been removed when it was saved. `ca` alone would go on vouching for them.
    #[serde(default)]
    pub removed: Vec<String>,
}

fn folder() -> anyhow::Result<PathBuf> {
    let named = std::env::var_os("XDG_CONFIG_HOME").map(PathBuf::from);
    let usual = || Some(std::env::home_dir()?.join(".config"));
    let base = named.filter(|path| path.is_absolute()).or_else(usual);
    Ok(base.context("there is no home folder: set XDG_CONFIG_HOME")?.join("torpor/contexts"))
}

fn path(name: &Name) -> anyhow::Result<PathBuf> {
    Ok(folder()?.join(format!("{name}.json")))
}

fn on_file<T>(name: &Name, act: fn(PathBuf) -> std::io::Result<T>) -> anyhow::Result<T> {
    let path = path(name)?;
    act(path.clone()).map_err(|error| match error.kind() {
        ErrorKind::NotFound => Exit::Usage
            .because(format_args!("there is no context {name}: see `torpor context list`"))
            .into(),
        _ => anyhow::Error::from(error).context(path.display().to_string()),
    })
}

impl Context {
    pub fn names() -> anyhow::Result<Vec<Name>> {
        let entries = fs::read_dir(folder()?).into_iter().flatten().flatten();
        let name = |it: fs::DirEntry| it.file_name().to_str()?.strip_suffix(".json")?.parse().ok();
        let mut names: Vec<Name> = entries.filter_map(name).collect();
        names.sort();
        Ok(names)
    }

    pub fn load(name: &Name) -> anyhow::Result<Context> {
        let damaged = || format!("the context {name} is damaged: save it again, or delete it");
        let bytes = on_file(name, fs::read)?;
        let text = text_file::decode(&bytes).with_context(damaged)?;
        let context: Context = serde_json::from_str(text).ok().with_context(damaged)?;
        ensure!(context.version <= VERSION, "the context {name} is from a newer torpor");
        Ok(context)
    }

    pub fn save(&self, name: &Name) -> anyhow::Result<PathBuf> {
        let path = path(name)?;
        let write = || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(folder()?)?;
            anyhow::Ok(torpor_server::write_durably(&path, &serde_json::to_vec_pretty(self)?)?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    pub fn delete(name: &Name) -> anyhow::Result<()> {
        on_file(name, fs::remove_file)
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        let members = Members::AllButRemoved(self.removed.clone());
        let authority =
            self.ca.clone().map_or(Authority::System, |file| Authority::File { file, members });
        let address = |text: &String| anyhow::Ok(text.parse::<Address>()?.trusting(&authority));
        let servers = self.servers.iter().map(address).collect::<Result<_, _>>()?;
        Client::new(servers, Some(self.token.clone()))
    }
}
