//! `torpor-bench waits`: how long one user waits for each command and for each kind of call.
//!
//! Commands are whole runs of the `torpor` binary. Everything goes one at a time to an idle cluster.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tempfile::TempDir;
use torpor_model::ServiceId;
use torpor_model::limits::BODY_BYTES_MAX;

use crate::cluster::{Cluster, Description};
use crate::figures::{Ms, show};
use crate::trace::Kind;
use crate::versus::press::{Press, Style};
use crate::{clock, component, replay, runtime};

const ECHO_HOST: &str = "echo.default.localhost";
const COMPONENT_KB: u32 = 72;
/// Starting a cluster is repeated less often than the rest.
const STARTS: u32 = 3;
const WARM_UP: Duration = Duration::from_millis(200);
/// The largest leaves room for the head, which the guest echoes too.
const BODY_BYTES: [usize; 5] = [0, 1 << 10, 64 << 10, 1 << 20, BODY_BYTES_MAX - (1 << 10)];

#[derive(clap::Args)]
pub struct Options {
    /// The guest that answers /echo with the request
    #[arg(default_value = "guests/probe.wasm", value_name = "WASM")]
    guest: PathBuf,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// How often each command is run
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Option<PathBuf>,
}

pub fn run(options: &Options) -> Result<()> {
    runtime::run_until_interrupted(async {
        let up = replay::up_command(options.torpor.as_deref(), options.nodes.into())?;
        time_starts(&up).await?;
        let (cluster, described) = Cluster::start(up.clone(), None).await?;
        let user = User { torpor: &up[0], cluster: &cluster.file, repeats: options.repeats };
        user.time_commands(TempDir::with_prefix("torpor-bench-")?.path())?;
        user.run(&["deploy", &options.guest.to_string_lossy(), "--name", "echo"])?;
        time_calls(&described).await
    })
}

async fn time_starts(up: &[String]) -> Result<()> {
    let mut times = [("up, a new cluster", Vec::new()), ("up, after a crash", Vec::new())];
    for _ in 0..STARTS {
        let folder = TempDir::with_prefix("torpor-bench-")?;
        for (_, times) in &mut times {
            let began = clock::now();
            let _killed_when_dropped = Cluster::reopen(up.to_vec(), folder.path()).await?;
            times.push(Ms::from(clock::now() - began));
        }
    }
    times.into_iter().for_each(|(name, times)| show(name, times.into_iter()));
    Ok(())
}

struct User<'a> {
    torpor: &'a str,
    cluster: &'a Path,
    repeats: u32,
}

impl User<'_> {
    fn run(&self, arguments: &[&str]) -> Result<Ms> {
        let (mut command, began) = (Command::new(self.torpor), clock::now());
        let output = command.args(arguments).env("TORPOR_CLUSTER", self.cluster).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`torpor {}` failed: {said}", arguments.join(" "));
        Ok((clock::now() - began).into())
    }

    /// Each turn has a service of its own, which `{}` in `command` stands for.
    fn time(&self, name: &str, command: &[&str]) -> Result<()> {
        let turn = |turn| {
            let service = format!("s{turn}");
            let words: Vec<_> = command.iter().map(|word| word.replace("{}", &service)).collect();
            self.run(&words.iter().map(String::as_str).collect::<Vec<_>>())
        };
        show(name, (0..self.repeats).map(turn).collect::<Result<Vec<_>>>()?.into_iter());
        Ok(())
    }

    fn time_commands(&self, folder: &Path) -> Result<()> {
        let file = |version: u64, service: &str| folder.join(format!("{service}-{version}.wasm"));
        for service in (0..self.repeats).map(|turn| format!("s{turn}")) {
            let id = ServiceId { tenant: "default".parse()?, service: service.parse()? };
            let own = component::synthesize(&id, Kind::Echo, 1, COMPONENT_KB);
            std::fs::write(file(1, &service), own)?;
            std::fs::write(file(2, &service), component::copy(&id, Kind::Echo, 2, COMPONENT_KB))?;
        }
        let [own, copy] = [1, 2].map(|version| file(version, "{}").display().to_string());
        self.time("--version", &["--version"])?;
        self.time("deploy, new code", &["deploy", &own, "--name", "{}"])?;
        self.time("deploy, a template with new data", &["deploy", &copy, "--name", "{}"])?;
        self.time("deploy, uploaded before", &["deploy", &own, "--name", "{}"])?;
        self.time("rollback", &["rollback", "{}"])?;
        self.time("list", &["list"])?;
        self.time("status", &["status", "{}"])?;
        self.time("history", &["history", "{}"])?;
        self.time("logs", &["logs", "{}"])?;
        self.time("call", &["call", "{}"])?;
        self.time("cluster status", &["cluster", "status"])?;
        self.time("delete", &["delete", "{}"])
    }
}

async fn time_calls(described: &Description) -> Result<()> {
    let (address, cores) =
        (described.entries()?.nodes[0].calls, rustix::thread::sched_getaffinity(None)?);
    let kinds = [(Style::Http1, "HTTP/1.1"), (Style::Http2, "HTTP/2")];
    let kinds = kinds.into_iter().flat_map(|kind| BODY_BYTES.map(|bytes| (kind, bytes)));
    for ((style, name), bytes) in kinds.chain([((Style::Reconnect, "a new connection"), 0)]) {
        let (host, path, body) = (ECHO_HOST.into(), "/echo".into(), vec![b'x'; bytes].into());
        let mut press = Press { address, host, path, body, style, expected: Bytes::new() };
        press.expected = press.once().await.context(name)?;
        ensure!(press.expected.ends_with(&press.body), "{name}: the echo is another body");
        let start = clock::now() + WARM_UP;
        let during = [start, start + Duration::from_secs(1)];
        let pressed = tokio::task::spawn_blocking(move || press.run(1, cores, during)).await??;
        ensure!(pressed.others == 0, "{name}: {} calls failed", pressed.others);
        let times = pressed.micros.into_iter().map(|micros| Ms(f64::from(micros) / 1e3));
        show(&format!("{name}, {} KiB each way", bytes >> 10), times);
    }
    Ok(())
}
