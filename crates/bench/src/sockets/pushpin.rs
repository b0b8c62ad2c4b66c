//! Debian's Pushpin, in front of a node that runs the same guest as an ordinary service.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::control::{PATIENCE, POLL_INTERVAL};
use crate::node;
use crate::process::Process;

/// Its programs find each other only a moment after they listen.
const SETTLING: Duration = Duration::from_secs(2);

pub struct Pushpin {
    pub clients: SocketAddr,
    pub publishers: SocketAddr,
    process: Option<Process>,
    _folder: TempDir,
}

impl Pushpin {
    pub async fn start(backend: SocketAddr) -> Result<Pushpin> {
        let folder = TempDir::with_prefix("torpor-pushpin-")?;
        let free = || TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
        let (clients, publishers) = (free()?, free()?);
        let addresses = (clients.local_addr()?, publishers.local_addr()?);
        drop((clients, publishers));
        let (clients, publishers) = addresses;
        let (path, log) = (folder.path().join("pushpin.conf"), folder.path().join("log"));
        std::fs::write(&path, config(&folder.path().display(), clients, publishers))?;
        std::fs::write(folder.path().join("routes"), format!("* {backend},over_http\n"))?;
        let command = ["pushpin".into(), "--config".into(), path.display().to_string()];
        let process = Process::spawn(&command, &log).context("it needs `apt install pushpin`")?;
        let pushpin = Pushpin { clients, publishers, process: Some(process), _folder: folder };
        let give_up = Instant::now() + PATIENCE;
        while [clients, publishers].iter().any(|it| TcpStream::connect(it).is_err()) {
            let may_start = !pushpin.process().has_exited() && Instant::now() < give_up;
            ensure!(may_start, "Pushpin has not started:\n{}", node::tail(&log));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        tokio::time::sleep(SETTLING).await;
        Ok(pushpin)
    }

    pub fn process(&self) -> &Process {
        self.process.as_ref().expect("it is taken only in the drop")
    }
}

impl Drop for Pushpin {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.process.take().map(Process::kill) {
            eprintln!("error: stopping Pushpin: {error:#}");
        }
    }
}

/// It logs no request, and has no limit on deliveries, of which it allows 2,500 a second by default.
fn config(folder: &impl std::fmt::Display, clients: SocketAddr, publishers: SocketAddr) -> String {
    let (host, port) = (publishers.ip(), publishers.port());
    format!(
        "[global]
include={{libdir}}/internal.conf
rundir={folder}
ipc_prefix=
[runner]
services=condure,zurl,pushpin-proxy,pushpin-handler
http_port={clients}
logdir={folder}
log_level=1
client_buffer_size=8192
client_maxconn=19000
[proxy]
routesfile=routes
updates_check=off
zurl_out_specs=ipc://{folder}/zurl-in
zurl_out_stream_specs=ipc://{folder}/zurl-in-stream
zurl_in_specs=ipc://{folder}/zurl-out
[handler]
push_in_spec=ipc://{folder}/push-in
push_in_sub_specs=ipc://{folder}/push-in-sub
push_in_http_addr={host}
push_in_http_port={port}
push_in_http_max_headers_size=10000
push_in_http_max_body_size=1000000
stats_spec=ipc://{folder}/stats
command_spec=ipc://{folder}/command
message_rate=100000000
message_hwm=100000000
"
    )
}
