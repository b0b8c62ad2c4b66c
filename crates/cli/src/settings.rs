//! The flags that several verbs share, and how they pick a cluster and a service.
//!
//! A token from a cluster file goes only to the servers that the same file lists.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use torpor_model::cluster_file::{ClusterFile, ClusterFileNode, DEFAULT_DIR, FILE_NAME};
use torpor_model::{Name, ServiceId, text_file};
use torpor_tls::{Authority, Members};

use crate::client::{Address, Client, TOKEN_VARIABLE};
use crate::context::Context as Saved;
use crate::exit::Exit;
use crate::local::STARTING_FILE_NAME;
use crate::manifest::{self, Manifest};

#[derive(Args)]
#[command(next_help_heading = "Shared settings (the token comes from TORPOR_TOKEN)")]
pub struct Settings {
    /// A node's control address, or several with commas [default: the cluster file's]
    #[arg(long, global = true, env = "TORPOR_SERVER", value_name = "HOST:PORT")]
    #[arg(value_delimiter = ',')]
    pub server: Vec<Address>,
    /// The cluster file, or its folder [default: the nearest .torpor/cluster.json]
    #[arg(long, global = true, env = "TORPOR_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The authority that vouches for nodes over TLS [default: ca.pem beside the cluster file, or
    /// with no such file the system's]
    #[arg(long, global = true, env = "TORPOR_CA", value_name = "PEM FILE")]
    pub ca: Option<PathBuf>,
    /// A saved context, in place of the settings above and the token
    #[arg(long, global = true, env = "TORPOR_CONTEXT", value_name = "NAME")]
    pub context: Option<Name>,
    #[arg(skip)]
    saved: Option<Saved>,
    /// The tenant whose services are meant [default: the context's, or "default"]
    #[arg(id = "tenant", long, global = true, env = "TORPOR_TENANT")]
    tenant_given: Option<Name>,
    #[arg(skip = "default".parse::<Name>().expect("it is letters"))]
    pub tenant: Name,
    /// Print the result as one line of JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// Whether the command may be what a `torpor up` needs to become ready.
    #[arg(skip)]
    pub before_ready: bool,
}

pub fn token() -> anyhow::Result<Option<String>> {
    let token = std::env::var_os(TOKEN_VARIABLE);
    let token = token.map(|token| token.to_string_lossy().trim().to_owned());
    // A script that failed to get its tenant's token must not carry on with the operator's.
    if token.as_deref() == Some("") {
        anyhow::bail!(Exit::Usage.because(format_args!("{TOKEN_VARIABLE} is set, but empty")));
    }
    Ok(token)
}

impl Settings {
    /// Reads the context, and settles the tenant.
    pub fn resolve(mut self) -> anyhow::Result<Settings> {
        if let Some(name) = &self.context {
            if !self.server.is_empty() || self.cluster.is_some() || self.ca.is_some() {
                anyhow::bail!(Exit::Usage.because(format_args!(
                    "give the context {name}, or --server, --cluster and --ca, not both \
                     (TORPOR_ variables count as flags)"
                )));
            }
            self.saved = Some(Saved::load(name)?);
        }
        let saved = self.saved.as_ref().map(|saved| saved.tenant.clone());
        self.tenant = self.tenant_given.take().or(saved).unwrap_or(self.tenant);
        Ok(self)
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        if let Some(saved) = &self.saved {
            return saved.client();
        }
        let token = token()?;
        let client = |servers: &[Address], token, usual: Authority| {
            let authority = self.authority(usual);
            Client::new(servers.iter().map(|it| it.clone().trusting(&authority)).collect(), token)
        };
        if token.is_some() && !self.server.is_empty() && self.cluster.is_none() {
            return client(&self.server, token, Authority::System);
        }
        let Some((path, file)) = self.cluster_path()?.zip(self.cluster_file()?) else {
            if self.server.is_empty() {
                anyhow::bail!(Exit::Usage.because(format_args!(
                    "there is no {DEFAULT_DIR}/{FILE_NAME} in this folder or above it: \
                     start a cluster with `torpor up`, or give --server, --cluster or --context"
                )));
            }
            return client(&self.server, None, Authority::System);
        };
        let listed = Address::controls(&file)?;
        let servers = if self.server.is_empty() { &listed } else { &self.server };
        let authority = Authority::of_members(&path, &file);
        match servers.iter().all(|server| listed.contains(server)) {
            true => client(servers, token.or(Some(file.token)), authority),
            false => client(servers, token, Authority::System),
        }
    }

    /// `--ca` takes the place of the `usual` one, and vouches for no more members than that would.
    fn authority(&self, usual: Authority) -> Authority {
        match (self.ca.clone(), usual) {
            (None, usual) => usual,
            (Some(file), Authority::Cluster { members, .. }) => Authority::File { file, members },
            (Some(file), _) => Authority::File { file, members: Members::ALL },
        }
    }

    /// Like [`Self::client`]. If that could ask `member`, this asks the cluster file's other nodes.
    pub fn client_beside(&self, member: &Name) -> anyhow::Result<Client> {
        let Some((path, mut file)) = self.cluster_path()?.zip(self.cluster_file()?) else {
            return self.client();
        };
        let listed = Address::controls(&file)?;
        file.nodes.retain(|node| node.name != member.as_str());
        let others = Address::controls(&file)?;
        let asks_member =
            self.server.is_empty() || !self.server.iter().all(|it| others.contains(it));
        if !asks_member || others.is_empty() || !self.server.iter().all(|it| listed.contains(it)) {
            return self.client();
        }
        let authority = self.authority(Authority::of_members(&path, &file));
        let others = others.into_iter().map(|it| it.trusting(&authority)).collect();
        Client::new(others, token()?.or(Some(file.token)))
    }

    pub fn service(&self, service: Name) -> ServiceId {
        ServiceId { tenant: self.tenant.clone(), service }
    }

    pub fn cluster_path(&self) -> anyhow::Result<Option<PathBuf>> {
        match &self.cluster {
            None if self.saved.is_some() => Ok(None),
            Some(folder) if folder.is_dir() => Ok(Some(self.or_starting(folder.join(FILE_NAME)))),
            Some(file) => Ok(Some(self.or_starting(file.clone()))),
            None => self.nearest_cluster_file(),
        }
    }

    fn or_starting(&self, file: PathBuf) -> PathBuf {
        let starting = file.with_file_name(STARTING_FILE_NAME);
        let is_due = self.before_ready && file.ends_with(FILE_NAME) && !file.exists();
        if is_due && starting.exists() { starting } else { file }
    }

    fn nearest_cluster_file(&self) -> anyhow::Result<Option<PathBuf>> {
        let Some(dir) = nearest_cluster_folder()? else { return Ok(None) };
        let (file, dir) = (self.or_starting(dir.join(FILE_NAME)), dir.display());
        match file.exists() {
            true => Ok(Some(file)),
            false if !self.server.is_empty() && token()?.is_some() => Ok(None),
            false => anyhow::bail!(Exit::Refused.because(format_args!(
                "the cluster in {dir} is not ready: wait for `torpor up`, or start it again"
            ))),
        }
    }

    pub fn cluster_file(&self) -> anyhow::Result<Option<ClusterFile>> {
        let read = |path: &Path| {
            anyhow::Ok(serde_json::from_str(text_file::decode(&std::fs::read(path)?)?)?)
        };
        let read =
            |path: PathBuf| read(&path).with_context(|| format!("cannot read {}", path.display()));
        self.cluster_path()?.map(read).transpose()
    }

    /// Keeps the list of nodes up to date, in the file that named the cluster.
    pub fn edit_cluster_file(
        &self,
        edit: impl FnOnce(&mut Vec<ClusterFileNode>),
    ) -> anyhow::Result<()> {
        let named_by_file = self.server.is_empty() || self.cluster.is_some();
        let Some(path) = self.cluster_path()?.filter(|_| named_by_file) else { return Ok(()) };
        self.edit_cluster_file_at(&path, |file| edit(&mut file.nodes))
    }

    /// `path` is [`Self::cluster_path`].
    pub fn edit_cluster_file_at(
        &self,
        path: &Path,
        edit: impl FnOnce(&mut ClusterFile),
    ) -> anyhow::Result<()> {
        let write = || {
            // The file itself is replaced, so a lock on it would not hold the next editor back.
            let lock = std::fs::File::create(path.with_extension("lock"))?;
            lock.lock()?;
            let mut file = self.cluster_file()?.expect("it has a path");
            edit(&mut file);
            anyhow::Ok(torpor_server::write_durably(path, &serde_json::to_vec_pretty(&file)?)?)
        };
        write().with_context(|| format!("cannot update {}", path.display()))
    }
}

/// Stops at the first folder, even if its cluster is still starting and has no file yet: a change
/// must not go to some other cluster further up. Other users' folders do not count, or anybody
/// could attract deploys by making `/tmp/.torpor`.
fn nearest_cluster_folder() -> anyhow::Result<Option<PathBuf>> {
    let user = rustix::process::geteuid().as_raw();
    let ours = |dir: &PathBuf| dir.metadata().is_ok_and(|dir| dir.is_dir() && dir.uid() == user);
    let here = std::env::current_dir().context("cannot find the working directory")?;
    Ok(here.ancestors().map(|folder| folder.join(DEFAULT_DIR)).find(ours))
}

/// The ways to name a service other than by the verb's first argument.
#[derive(Args)]
pub struct Naming {
    /// The service, in place of the argument
    #[arg(long, value_name = "SERVICE")]
    name: Option<Name>,
    /// The manifest that names the service [default: torpor.toml]
    #[arg(short = 'f', long = "file", value_name = "MANIFEST")]
    manifest: Option<PathBuf>,
}

impl Naming {
    pub fn service(self, argument: Option<Name>, settings: &Settings) -> anyhow::Result<ServiceId> {
        let name = match (argument, self.name) {
            (Some(argument), Some(name)) if argument != name => {
                anyhow::bail!(
                    Exit::Usage.because(format_args!("give {argument} or {name}, not both"))
                )
            }
            (Some(name), _) | (None, Some(name)) => name,
            (None, None) => {
                let path = manifest::given_or_here(self.manifest, "name a service")?;
                Manifest::read(&path)?.name
            }
        };
        Ok(settings.service(name))
    }
}

/// The arguments of a verb that takes a service and no other argument.
#[derive(Args)]
pub struct Service {
    /// The service [default: the manifest's name]
    service: Option<Name>,
    #[command(flatten)]
    naming: Naming,
}

impl Service {
    pub fn id(self, settings: &Settings) -> anyhow::Result<ServiceId> {
        self.naming.service(self.service, settings)
    }
}
