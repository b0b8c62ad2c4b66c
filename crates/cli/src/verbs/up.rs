//! `torpor up`. It starts the nodes once and stops them at the end. It never restarts one, so that
//! a fault that somebody caused stays until they undo it.

use std::path::PathBuf;

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};
use torpor_model::cluster_file::{ClusterFile, DEFAULT_DIR, FILE_NAME};
use torpor_model::{Code, Generation, Span};

use crate::client::{Address, Client, service_path};
use crate::local::nodes::Nodes;
use crate::local::{Folder, Shape, readiness};
use crate::package::Package;
use crate::settings::Settings;
use crate::{exit, output};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's folder. A cluster that is already there is reopened
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIR)]
    data: PathBuf,
    #[command(flatten)]
    shape: Shape,
    /// Deploy this component, manifest or folder, unless its service exists; may be repeated
    #[arg(long, value_name = "PATH")]
    deploy: Vec<PathBuf>,
    /// How long the nodes may take to become ready
    #[arg(long, value_name = "DURATION", default_value = "2m")]
    wait: Span,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let packages = arguments.deploy.iter().map(|path| Package::read(path, None));
    let packages = packages.collect::<anyhow::Result<Vec<_>>>()?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;

    let folder = Folder::open(&arguments.data, &arguments.shape)?;
    output::progress(format_args!("Starting {folder}"));
    let mut nodes = Nodes::start(&folder)?;
    let result = tokio::select! {
        // Ctrl-C also reaches the nodes, whose ends are then no news.
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        result = serve(&folder, &mut nodes, packages, arguments.wait, settings) => result,
    };
    nodes.stop().await;
    result
}

/// Returns only with an error.
async fn serve(
    folder: &Folder,
    nodes: &mut Nodes,
    packages: Vec<Package>,
    wait: Span,
    settings: &Settings,
) -> anyhow::Result<()> {
    let file = ClusterFile { token: folder.token.clone(), nodes: nodes.entries() };
    tokio::select! {
        biased;
        death = nodes.next_death() => anyhow::bail!("{death:#}"),
        ready = readiness::wait(&file, wait) => {
            ready.with_context(|| format!("see the logs in {}", folder.dir.display()))?;
        }
    }
    // The file comes after the deploys, so that whoever waits for it also finds the services.
    let examples = deploy(folder, &file, packages, settings).await?;
    let path = folder.dir.join(FILE_NAME);
    torpor_server::write_durably(&path, &serde_json::to_vec_pretty(&file)?)
        .with_context(|| format!("cannot write {}", path.display()))?;

    let rows = file.nodes.iter().map(|node| {
        [node.name.clone(), node.calls.clone(), node.control.clone(), node.pid.to_string()]
    });
    let table = output::table(["NODE", "CALLS", "CONTROL", "PID"], rows);
    let value = serde_json::json!({"cluster": path, "nodes": file.nodes});
    output::result(settings, &value, format_args!("{table}\n{examples}"))?;
    output::progress("The cluster is ready. Ctrl-C stops it.");
    loop {
        output::progress(nodes.next_death().await);
    }
}

/// Returns a command for each service that calls it.
async fn deploy(
    folder: &Folder,
    file: &ClusterFile,
    packages: Vec<Package>,
    settings: &Settings,
) -> anyhow::Result<String> {
    let client = Client::new(Address::controls(file)?, Some(file.token.clone()))?;
    let mut examples = String::new();
    for package in packages {
        let id = settings.service(package.name.clone());
        match client.get::<serde::de::IgnoredAny>(service_path(&id)).await {
            Ok(_) => output::progress(format_args!("{id} exists, and is left as it is")),
            Err(error) if exit::is(&error, Code::ServiceNotFound) => {
                package.deploy(&client, &id, Some(Generation(0))).await?;
            }
            Err(error) => return Err(error),
        }
        let host = format!("{}.{}.{}", id.service, id.tenant, folder.nodes[0].config.domain);
        examples += &format!("curl -H 'Host: {host}' http://{}/\n", file.nodes[0].calls);
    }
    Ok(examples)
}
