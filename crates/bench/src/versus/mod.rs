//! `torpor-bench versus`: warm calls to one component, on Torpor and on other servers in turn.
//!
//! Each server has the same cores for all its processes, and the clients have the others. Every
//! answer must equal the first that Torpor gave.

pub mod press;
mod servers;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rustix::thread::{sched_getaffinity, sched_setaffinity};

use self::press::{Press, Style};
use self::servers::{Running, Server};
use crate::control::{PATIENCE, POLL_INTERVAL};
use crate::{clock, process, runtime};

const WARM_UP: Duration = Duration::from_millis(700);

#[derive(clap::Args)]
pub struct Options {
    /// Components, each with the path to call if that is not /
    #[arg(required = true, value_name = "FILE[:PATH]")]
    guests: Vec<String>,
    /// The cores of each server. The clients get the rest, or share if there are none
    #[arg(long, value_delimiter = ',', default_value = "1", value_parser = clap::value_parser!(u16).range(1..))]
    cores: Vec<u16>,
    /// The `wasmtime` command, which is run with each of its best settings
    #[arg(long, value_name = "PATH")]
    wasmtime: Option<PathBuf>,
    /// The `workerd` command, which is run on one core
    #[arg(long, value_name = "PATH")]
    workerd: Option<PathBuf>,
    /// A binary to run; may be repeated [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Vec<PathBuf>,
    /// Calls in flight for each core of the server. Each server is tried with each number
    #[arg(long, value_delimiter = ',', default_value = "8,32", value_parser = clap::value_parser!(u16).range(1..))]
    clients: Vec<u16>,
    #[arg(long, default_value = "http1")]
    protocol: Style,
    /// Sent with a POST, unless it is 0
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=64 << 20))]
    body_bytes: u32,
    /// The length of each measurement
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=600))]
    seconds: u64,
    /// How often the servers take turns
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
}

pub fn run(options: &Options) -> Result<()> {
    runtime::run_until_interrupted(async {
        for guest in &options.guests {
            for &cores in &options.cores {
                writeln!(std::io::stdout(), "{guest} on {cores} cores")?;
                let mut expected = None;
                for server in (0..options.rounds).flat_map(|_| options.servers(cores)) {
                    let measured = options.measure(&server, guest, cores.into(), &mut expected);
                    measured.await.with_context(|| format!("measuring {}", server.name()))?;
                }
            }
        }
        Ok(())
    })
}

impl Options {
    fn servers(&self, cores: u16) -> Vec<Server> {
        let mut servers: Vec<_> =
            self.torpor.iter().cloned().map(Some).map(Server::Torpor).collect();
        if servers.is_empty() {
            servers.push(Server::Torpor(None));
        }
        for (scans, reuses) in [(true, false), (false, false), (true, true)] {
            let serve = |wasmtime| Server::Serve { wasmtime, scans, reuses };
            servers.extend(self.wasmtime.clone().map(serve));
        }
        servers.extend(self.workerd.clone().filter(|_| cores == 1).map(Server::Workerd));
        servers
    }

    async fn measure(
        &self,
        server: &Server,
        guest: &str,
        cores: usize,
        expected: &mut Option<Bytes>,
    ) -> Result<()> {
        let (file, path) = guest.split_once(":/").unwrap_or((guest, ""));
        let all = sched_getaffinity(None)?;
        let (server_cores, client_cores) = process::split_cores(&all, cores);
        sched_setaffinity(None, &server_cores)?;
        let running = server.start(Path::new(file), expected.as_deref().unwrap_or_default()).await;
        sched_setaffinity(None, &all)?;
        let running = running?;
        let mut press = Press {
            address: running.address,
            host: running.host.into(),
            path: format!("/{path}"),
            body: vec![b'x'; self.body_bytes as usize].into(),
            style: self.protocol,
            expected: Bytes::new(),
        };
        press.expected = expected.get_or_insert(first_answer(&running, &press).await?).clone();
        for clients in self.clients.iter().map(|per_core| usize::from(*per_core) * cores) {
            let (press, start) = (press.clone(), clock::now() + WARM_UP);
            let during = [start, start + Duration::from_secs(self.seconds)];
            let run = tokio::task::spawn_blocking(move || press.run(clients, client_cores, during));
            clock::sleep_until(during[0]).await;
            let before = running.cpu()?;
            clock::sleep_until(during[1]).await;
            let (cpu, mut pressed) = (running.cpu()?.saturating_sub(before), run.await??);
            pressed.micros.sort_unstable();
            let (good, others) = (pressed.micros.len(), pressed.others);
            let ms = |percent| {
                pressed.micros.get(good * percent / 100).map_or(0.0, |it| *it as f32 / 1e3)
            };
            writeln!(
                std::io::stdout(),
                "  {:<24}{clients:>4} clients {:>7}/s {:>6.1} µs CPU, p50 {:.2} p99 {:.2} ms{}",
                server.name(),
                good as u64 / self.seconds,
                cpu.as_secs_f64() * 1e6 / good as f64,
                ms(50),
                ms(99),
                if others > 0 { format!(", {others} not 200") } else { String::new() },
            )?;
        }
        Ok(())
    }
}

async fn first_answer(running: &Running, press: &Press) -> Result<Bytes> {
    let give_up = clock::now() + PATIENCE;
    while tokio::net::TcpStream::connect(press.address).await.is_err() && clock::now() < give_up {
        if let Some(words) = running.last_words() {
            bail!("it has exited:\n{words}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    tokio::time::timeout(PATIENCE, press.once()).await?
}
