//! The servers that are compared, and how each is started on one component.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use http::Method;
use tempfile::TempDir;
use torpor_model::{Digest, ServiceId};

use crate::cluster::Cluster;
use crate::control::{Ask, Control, PATIENCE};
use crate::process::Process;
use crate::replay;

const SERVICE_HOST: &str = "guest.versus.localhost";
/// The best settings found for fresh instances. Whether the scan helps depends on the guest.
const POOLING: &str = "pooling-allocator=y,pooling-memory-keep-resident=16777216,\
    pooling-table-keep-resident=1048576,pooling-async-stack-keep-resident=65536";
const REUSES: u32 = 1_000_000;

#[derive(Clone)]
pub enum Server {
    /// None for the binary beside this one.
    Torpor(Option<PathBuf>),
    Serve {
        wasmtime: PathBuf,
        scans: bool,
        reuses: bool,
    },
    /// It runs no component, but a script that gives the same answer, in one isolate.
    Workerd(PathBuf),
}

/// Dropping it stops the server.
pub struct Running {
    pub address: SocketAddr,
    pub host: &'static str,
    cluster: Cluster,
    peer: Option<(Process, TempDir)>,
}

impl Server {
    pub fn name(&self) -> String {
        match self {
            Server::Torpor(None) => "torpor".into(),
            Server::Torpor(Some(path)) => {
                path.file_name().unwrap_or_default().display().to_string()
            }
            Server::Serve { reuses: true, .. } => "serve, instance reused".into(),
            Server::Serve { scans: true, .. } => "serve, fresh, scan".into(),
            Server::Serve { .. } => "serve, fresh".into(),
            Server::Workerd(_) => "workerd, isolate reused".into(),
        }
    }

    /// It may not listen yet. It inherits the cores of this thread.
    pub async fn start(&self, component: &Path, answer: &[u8]) -> Result<Running> {
        let folder = TempDir::with_prefix("torpor-bench-")?;
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let text = |path: &Path| path.display().to_string();
        let command = match self {
            Server::Torpor(binary) => return start_torpor(binary.as_deref(), component).await,
            Server::Serve { wasmtime, scans, reuses } => vec![
                text(wasmtime),
                "serve".into(),
                "-Scli,p3".into(),
                format!("-O{POOLING},pooling-pagemap-scan={}", if *scans { "yes" } else { "no" }),
                format!("--max-instance-reuse-count={}", if *reuses { REUSES } else { 1 }),
                format!("--addr={address}"),
                text(component),
            ],
            Server::Workerd(workerd) => {
                let config = write_worker(folder.path(), address, answer)?;
                vec![text(workerd), "serve".into(), text(&config)]
            }
        };
        let peer = Some((Process::spawn(&command, &folder.path().join("log"))?, folder));
        Ok(Running { address, host: SERVICE_HOST, cluster: Cluster::default(), peer })
    }
}

async fn start_torpor(binary: Option<&Path>, component: &Path) -> Result<Running> {
    let (cluster, described) = Cluster::start(replay::up_command(binary, 1)?, None).await?;
    let entries = described.entries()?;
    let (address, control) = (entries.nodes[0].calls, Control::new(entries, described.token));
    let service = ServiceId::from_host(SERVICE_HOST, "localhost")?;
    let tenant = Ask::new(Method::PUT, format!("/v1/tenants/{}", service.tenant));
    control.require(&Ask { body: "{}".into(), ..tenant }).await?;

    let bytes = std::fs::read(component).with_context(|| format!("reading {component:?}"))?;
    let digest = Digest::of(&bytes);
    let upload = Ask::about(Method::PUT, &service, &format!("/components/{digest}"));
    let content_type = "application/wasm";
    control.require(&Ask { body: bytes.into(), content_type, timeout: PATIENCE, ..upload }).await?;
    let body = serde_json::json!({"component": digest}).to_string().into();
    control.require(&Ask { body, ..Ask::about(Method::POST, &service, "/generations") }).await?;
    Ok(Running { address, host: SERVICE_HOST, cluster, peer: None })
}

fn write_worker(folder: &Path, address: SocketAddr, answer: &[u8]) -> Result<PathBuf> {
    let answer = serde_json::to_string(&String::from_utf8_lossy(answer))?;
    let script = format!("export default {{ fetch: () => new Response({answer}) }};");
    std::fs::write(folder.join("worker.js"), script)?;
    let config = format!(
        r#"using Workerd = import "/workerd/workerd.capnp";
const config :Workerd.Config = (
  services = [(name = "guest", worker = (
    compatibilityDate = "2025-01-01", modules = [(name = "guest", esModule = embed "worker.js")]))],
  sockets = [(name = "calls", address = "{address}", http = (), service = "guest")]);"#
    );
    let path = folder.join("config.capnp");
    std::fs::write(&path, config)?;
    Ok(path)
}

impl Running {
    /// Of all its processes.
    pub fn cpu(&self) -> Result<Duration> {
        match &self.peer {
            Some((process, _)) => process.cpu(),
            None => Ok(self.cluster.cpu()?.unwrap_or_default()),
        }
    }

    /// The end of a peer's output, if it has exited.
    pub fn last_words(&self) -> Option<String> {
        let (_, folder) = self.peer.as_ref().filter(|(process, _)| process.has_exited())?;
        Some(crate::node::tail(&folder.path().join("log")))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.peer.take().map(|(process, _)| process.kill()) {
            eprintln!("error: stopping a server: {error:#}");
        }
    }
}
