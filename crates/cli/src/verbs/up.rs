//! `torpor up`. It starts the nodes once and stops them at the end. It never restarts one, so that
//! a fault that somebody caused stays until they undo it.

use std::path::{Path, PathBuf};

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};
use torpor_model::cluster_file::{ClusterFile, DEFAULT_DIR};
use torpor_model::{Code, Generation, Span};

use crate::client::{Address, Client};
use crate::local::nodes::Nodes;
use crate::local::{Folder, Shape, readiness};
use crate::output;
use crate::package::Package;
use crate::settings::Settings;

pub const WAIT_DEFAULT: &str = "2m";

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
    #[arg(long, value_name = "DURATION", default_value = WAIT_DEFAULT)]
    wait: Span,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let packages = arguments.deploy.iter().map(|path| Package::read(path, None));
    let packages = packages.collect::<anyhow::Result<Vec<_>>>()?;
    let folder = Folder::open(&arguments.data, &arguments.shape)?;
    let serve = async |folder: &Folder, file: &ClusterFile| {
        // The file comes after the deploys, so that whoever waits for it also finds the services.
        let examples = deploy(folder, file, packages, settings).await?;
        report(&folder.announce(file)?, file, &examples, settings)
    };
    host(&folder, arguments.wait, serve).await
}

/// Starts the nodes, calls `serve` once they are ready, and stops them at a signal or an error.
pub async fn host(
    folder: &Folder,
    wait: Span,
    serve: impl AsyncFnOnce(&Folder, &ClusterFile) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    output::progress(format_args!("Starting {folder}"));
    let mut nodes = Nodes::start(folder)?;
    let mut file = ClusterFile { token: folder.token.clone(), nodes: nodes.entries() };
    let work = async {
        folder.announce_start(&file)?;
        let readiness::Ready { token, shut_out } = tokio::select! {
            biased;
            death = nodes.next_death() => anyhow::bail!("{death:#}"),
            ready = readiness::wait(&folder.dir, &file.nodes, wait) => {
                ready.with_context(|| format!("see the logs in {}", folder.dir.display()))?
            }
        };
        for name in &shut_out {
            let advice = "Delete its files, unless you mean to recover again from them.";
            output::progress(format_args!("{name}: {}. {advice}", readiness::SHUT_OUT));
        }
        // The examples, and many scripts, use the first node.
        file.nodes.sort_by_key(|node| shut_out.contains(&node.name));
        file.token = token;
        tokio::try_join!(serve(folder, &file), report_deaths(&mut nodes)).map(drop)
    };
    let result = tokio::select! {
        // Ctrl-C also reaches the nodes, whose ends are then no news.
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        result = work => result,
    };
    folder.end_start();
    nodes.stop().await;
    torpor_server::shelve_usage(&folder.dir);
    result
}

/// Never returns.
async fn report_deaths(nodes: &mut Nodes) -> anyhow::Result<()> {
    loop {
        output::progress(nodes.next_death().await);
    }
}

fn report(
    path: &Path,
    file: &ClusterFile,
    examples: &str,
    settings: &Settings,
) -> anyhow::Result<()> {
    let rows = file.nodes.iter().map(|node| {
        [node.name.clone(), node.calls.clone(), node.control.clone(), node.pid.to_string()]
    });
    let table = output::table(["NODE", "CALLS", "CONTROL", "PID"], rows);
    let value = serde_json::json!({"cluster": path, "nodes": file.nodes});
    output::result(settings.json, &value, format_args!("{table}\n{examples}"))?;
    output::progress(format_args!(
        "The console is at http://{}/console/. Its token is in {}.",
        file.nodes[0].control,
        path.with_file_name("operator.token").display()
    ));
    output::progress("The cluster is ready. Ctrl-C stops it.");
    Ok(())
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
        match client.live(&id, None).await? {
            Some(_) => output::progress(format_args!("{id} exists, and is left as it is")),
            None => match package.deploy(&client, &id, Some(Generation(0))).await {
                // It is deleted and has data. Both ways on need the cluster to be running.
                Err(error) if crate::exit::is(&error, Code::Conflict) => {
                    output::progress(format_args!("not deployed: {error:#}"));
                    continue;
                }
                deployed => _ = deployed?,
            },
        }
        let host = folder.host_of(&id);
        examples += &format!("curl -H 'Host: {host}' http://{}/\n", file.nodes[0].calls);
    }
    Ok(examples)
}
