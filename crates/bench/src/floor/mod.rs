//! The floor: the least that a call costs on these machines and this network.
//!
//! A bare forwarder beside each node answers calls with no HTTP, guest or heartbeat, itself or
//! after one hop. A replay sends it the trace's own calls, through the same senders.

mod client;
mod forwarder;
mod frame;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use serde_json::json;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use torpor_model::Instant;

pub use self::client::{Client, Route};
use self::forwarder::Status;
pub use self::forwarder::{Options, run};
use self::frame::{Frame, Kind};
use crate::control::PATIENCE;
use crate::meter::{self, Reading};
use crate::process::Process;
use crate::{clock, pool};

const STATUS_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// One forwarder for each node.
pub struct Floor {
    pub forwarders: Arc<[SocketAddr]>,
    /// If we started them. They end with it.
    processes: Vec<Process>,
    _scratch: Option<TempDir>,
}

impl Floor {
    pub fn at(forwarders: Vec<SocketAddr>) -> Floor {
        Floor { forwarders: forwarders.into(), processes: Vec::new(), _scratch: None }
    }

    /// Starts them on this machine.
    pub async fn start(nodes: usize) -> Result<Floor> {
        // A socket that is bound and does not listen keeps its port free for the forwarder.
        let reserve = |_| {
            let socket = TcpSocket::new_v4()?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            socket.set_reuseaddr(true)?;
            Ok((socket.local_addr()?, socket))
        };
        let (addresses, _reserved): (Vec<_>, Vec<_>) =
            (0..nodes).map(reserve).collect::<Result<_>>()?;
        let scratch = TempDir::with_prefix("torpor-bench-")?;
        let (file, log) = (scratch.path().join("floor.json"), scratch.path().join("floor.log"));
        let node = |(name, at): (usize, _)| json!({"name": name.to_string(), "calls": at, "control": at, "floor": at});
        let described: Vec<_> = addresses.iter().enumerate().map(node).collect();
        std::fs::write(&file, json!({"token": "", "nodes": described}).to_string())?;
        let mut floor = Floor::at(addresses);
        floor._scratch = Some(scratch);
        let [program, file] = [std::env::current_exe()?, file].map(|it| it.display().to_string());
        for name in 0..nodes {
            let command = [&program, "floor", "--no-meter", &file, &name.to_string()];
            floor.processes.push(Process::spawn(&command.map(String::from), &log)?);
        }
        floor.settle().await.with_context(|| crate::node::tail(&log))?;
        Ok(floor)
    }

    /// With no hop, and then with one if there are two nodes.
    pub fn routes(&self) -> impl Iterator<Item = Route> {
        let route = |hops| Route { forwarders: self.forwarders.clone(), hops };
        [false, true].map(route).into_iter().take(self.forwarders.len())
    }

    /// Waits until every forwarder is connected to all the others.
    pub async fn settle(&self) -> Result<()> {
        let (give_up, others) = (clock::now() + PATIENCE, self.forwarders.len() - 1);
        let settle = async |node: usize| loop {
            let settled =
                self.status(node, Duration::ZERO).await.and_then(|Status { peers, .. }| {
                    ensure!(peers == others, "it reaches {peers} of the {others} others");
                    Ok(())
                });
            if settled.is_ok() || clock::now() > give_up {
                let address = self.forwarders[node];
                return settled.with_context(|| format!("`torpor-bench floor` at {address}"));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        };
        try_join_all((0..=others).map(settle)).await.map(drop)
    }

    /// The readings since `time` of each meter that answers, on our clock.
    pub async fn readings(&self, time: Instant) -> Vec<Vec<Reading>> {
        let fetch = async |node: usize| {
            // The question may be as slow as this, and must still reach back to `time`.
            let status = self.status(node, clock::now() - time + STATUS_TIMEOUT).await;
            let complain = |error: &_| eprintln!("no readings from node {node}: {error:#}");
            let Status { now_s, readings, .. } = status.inspect_err(complain).ok()?;
            let shift = meter::seconds(clock::now()) - now_s;
            Some(readings.iter().map(|it| Reading { at_s: it.at_s + shift, ..*it }).collect())
        };
        join_all((0..self.forwarders.len()).map(fetch)).await.into_iter().flatten().collect()
    }

    async fn status(&self, node: usize, span: Duration) -> Result<Status> {
        let ask = async {
            let (mut inbox, outbox) = frame::open(pool::dial(self.forwarders[node]).await?)?;
            outbox.send(&Frame::new(Kind::Status, 0, span.as_millis() as u64));
            let answer = inbox.receive().await?;
            ensure!(answer.node == node as u32, "it is node {} in its cluster file", answer.node);
            Ok(serde_json::from_slice(&answer.body)?)
        };
        tokio::time::timeout(STATUS_TIMEOUT, ask).await?
    }
}

impl Drop for Floor {
    fn drop(&mut self) {
        for error in self.processes.drain(..).filter_map(|process| process.kill().err()) {
            eprintln!("error: ending a forwarder: {error:#}");
        }
    }
}
