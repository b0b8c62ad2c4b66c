//! The JavaScript apps on workerd. It has every source in memory, and makes an isolate at a copy's
//! first call. It runs all its isolates on one thread, so a load gives it a process for each core.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http::Request;
use http::header::HOST;

use super::Cores;
use super::catalog::{App, Service};
use super::server::Server;
use crate::interpreter::serve;
use crate::process::Process;

const LOADER: &str = include_str!("../../../../guests/apps/workerd.js");
const NO_TELEMETRY: [&str; 4] = ["env", "-u", "WORKERD_OTEL", "DO_NOT_TRACK=1"];
/// Of the memory. The rest is for the heaps of those isolates, which grow with their calls.
const FILLED_PERCENT: u64 = 70;
/// How many isolates each process makes between two looks at the memory.
const FILL_STEP: usize = 25;

/// Dropping it stops its processes.
pub struct Workerd {
    processes: Vec<(Process, SocketAddr)>,
}

impl Workerd {
    pub async fn start(
        program: &Path,
        apps: &[Arc<App>],
        processes: u32,
        cores: Cores,
        scratch: &Path,
    ) -> Result<Workerd> {
        let mut bindings = String::from(r#"(name = "loader", workerLoader = ())"#);
        for (name, bundle) in apps.iter().filter_map(|it| Some((&it.name, it.bundle.as_ref()?))) {
            fs::copy(bundle, scratch.join(format!("{name}.js")))?;
            bindings += &format!(r#", (name = "{name}", text = embed "{name}.js")"#);
        }
        for name in apps.iter().filter(|it| it.is_framework).map(|it| &it.name) {
            bindings += &format!(r#", (name = "{name}-flags", json = "[\"nodejs_compat\"]")"#);
        }
        let configuration = format!(
            r#"using Workerd = import "/workerd/workerd.capnp";
            const config :Workerd.Config = (
              sockets = [(name = "http", service = "main")],
              services = [(name = "main", worker = (
                compatibilityDate = "2026-01-01",
                modules = [(name = "main", esModule = embed "workerd.js")],
                bindings = [{bindings}]))]);"#
        );
        let file = scratch.join("workerd.capnp");
        fs::write(&file, configuration)?;
        fs::write(file.with_extension("js"), LOADER)?;
        let program = std::path::absolute(program)?.display().to_string();
        let words = [&program, "serve", "--experimental", "--socket-addr", "http=ADDRESS", "WASM"];
        let command = [&NO_TELEMETRY[..], &words].concat();
        let mut workerd = Workerd { processes: Vec::new() };
        for _ in 0..processes {
            workerd.processes.push(cores.start_on(cores.server, serve(&command, &file)).await?);
        }
        Ok(workerd)
    }

    pub fn server(&self) -> Server<'_> {
        let all = self.processes.iter().map(|(process, address)| (process, *address));
        Server::new(all, self.processes.len() as u32)
    }

    /// Gives lasting isolates to as many of these as fit, in this order, and returns their number.
    /// Any other service then gets a new isolate for each call.
    pub async fn fill(&self, services: &[Service], memory_bytes: u64) -> Result<usize> {
        let (server, mut kept) = (self.server(), 0);
        for step in services.chunks(FILL_STEP * server.cores) {
            server.call_each(step).await?;
            kept += step.len();
            if server.memory_bytes()? * 100 >= memory_bytes * FILLED_PERCENT {
                break;
            }
        }
        for pool in &server.pools {
            let full = Request::get("/").header(HOST, "full").body(Bytes::new())?;
            let response = pool.connect().await?.send(full).await?;
            ensure!(response.status().is_success(), "workerd's loader answered {response:?}");
        }
        Ok(kept)
    }
}

impl Drop for Workerd {
    fn drop(&mut self) {
        for (process, _) in self.processes.drain(..) {
            if let Err(error) = process.kill() {
                eprintln!("error: stopping workerd: {error:#}");
            }
        }
    }
}
