//! A Python app on CPython, in the server that its `calls.toml` names. Each app has a process of its own.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;

use super::Cores;
use super::catalog::App;
use super::server::Server;
use crate::interpreter::serve;
use crate::process::Process;

/// Dropping it stops its server.
pub struct Cpython(Option<(Process, SocketAddr)>);

impl Cpython {
    /// None if the app names no server.
    pub async fn start(
        python: &Path,
        app: &App,
        cores: Cores,
        scratch: &Path,
    ) -> Result<Option<Cpython>> {
        let Some(server) = &app.cpython else { return Ok(None) };
        let python = std::path::absolute(python)?.display().to_string();
        let folder = format!("--chdir={}", app.folder.display());
        let words = ["env", &folder, &python, "-m"].into_iter().chain(server.split(' '));
        let (command, log) = (Vec::from_iter(words.chain(["app:app"])), scratch.join(&app.name));
        Ok(Some(Cpython(Some(cores.start_on(cores.server, serve(&command, &log)).await?))))
    }

    pub fn server(&self) -> Server<'_> {
        Server::new(self.0.iter().map(|(process, address)| (process, *address)), 1)
    }
}

impl Drop for Cpython {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.0.take().map(|(process, _)| process.kill()) {
            eprintln!("error: stopping CPython: {error:#}");
        }
    }
}
