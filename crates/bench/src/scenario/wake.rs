//! Wakes from cold while the cluster runs at 70% of its warm capacity, beside what Wasmtime alone
//! needs for the same components on an idle machine.
//!
//! The senders have cores of their own, so that the capacity is the cluster's.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use super::stage::{Shape, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary, capacity};
use crate::control::PATIENCE;
use crate::figures::{Ms, Percentiles};
use crate::process::Process;
use crate::trace::Kind;
use crate::{clock, component, disk};

const DORMANT_SERVICES: u32 = 10_000;
const WARM_SERVICES: u32 = 200;
const TENANTS: u32 = 20;
const FIRST_CALLS_PER_S: u32 = 30_000;
/// Of the warm capacity. The first is the peak, for which the targets are stated.
const LOAD_PERCENTS: [u32; 3] = [70, 35, 1];
/// The warm services have until then to be woken.
const WAKING_S: std::ops::Range<f64> = 2.0..6.0;
const WAKES: usize = 1;

const SAMPLES: u32 = 100;
const CONNECT_PAUSE: Duration = Duration::from_micros(100);
const SERVE_TIMES_MIN: f64 = 10.0;
const BARE_TIMES_MAX: f64 = 3.0;
const TAIL_TIMES_MAX: f64 = 5.0;

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let cores = (std::thread::available_parallelism()?.get() * 2).div_ceil(3);
    let shape = Shape { cores: Some(cores), ..Shape::default() };
    let mut stage = Stage::open(setting, "wake", shape).await?;
    let dormant = Fleet::new("dormant", Kind::Echo, setting.scaled(DORMANT_SERVICES), TENANTS);
    let warm = Fleet::new("warm", Kind::Echo, setting.scaled(WARM_SERVICES), TENANTS);
    stage.deploy(&[&dormant, &warm]).await?;
    let traffic = |rate, during| Stream::new(&warm, rate, during);
    let first = setting.scaled(FIRST_CALLS_PER_S);
    let capacity = capacity::search(&mut stage, "warm", first, traffic, summary).await?;
    summary.note(format_args!("wake: the nodes have {cores} cores, and answer {capacity}/s"));

    let mut peak = None;
    for percent in LOAD_PERCENTS {
        let wakes = Stream { calls: dormant.services.len(), ..Stream::new(&dormant, 0, WAKING_S) };
        let streams = vec![traffic(capacity * percent / 100, 0.0..WAKING_S.end), wakes];
        stage.restart_cold().await?;
        let played = stage.play("wakes", &Phase { streams, ..Phase::default() }, summary).await?;
        let wakes = played.stream(WAKES);
        let tail = Percentiles::of(wakes.0.iter().map(|it| it.overhead)).context("no wakes")?;
        let (parts, p999) = (wakes.parts(), tail.p999.0);
        summary.note(format_args!("       at {percent}%: {wakes}, p99.9 {p999:.1} ms ({parts})"));
        peak.get_or_insert((tail, wakes.good() * 10_000 >= wakes.0.len() * 9999));
    }
    drop(stage);
    let (tail, succeeded) = peak.expect("there is a first load");
    summary.target(succeeded, "99.99% of the wakes at peak succeed");
    compare(setting, &dormant, &tail, summary)
}

fn compare(
    setting: &Setting,
    fleet: &Fleet,
    ours: &Percentiles,
    summary: &mut Summary,
) -> Result<()> {
    let (folder, p99) = (TempDir::with_prefix_in("samples-", setting.folder)?, ours.p99.0);
    let mut files = Vec::new();
    for service in fleet.services.iter().take(SAMPLES as usize) {
        let file = folder.path().join(format!("{}.wasm", service.service));
        std::fs::write(
            &file,
            component::synthesize(service, fleet.kind, 1, setting.options.size_kb),
        )?;
        files.push(file);
    }
    if let Some(wasmtime) = &setting.options.wasmtime {
        let theirs = serve(wasmtime, &files)?.p99.0;
        let text = format_args!("p99 {p99:.2} ms, against {theirs:.2} to start `wasmtime serve`");
        summary.target(p99 * SERVE_TIMES_MIN <= theirs, text);
    }
    if let Some(bare) = &setting.options.bare {
        let micros = output(Command::new(bare).args(&files))?;
        let times = micros.lines().flat_map(str::parse).map(|it| Duration::from_micros(it).into());
        let theirs = Percentiles::of(times).context("it gave no times")?.p99.0;
        let text = format_args!("p99 {p99:.2} ms, against {theirs:.2} in bare Wasmtime");
        summary.target(p99 <= BARE_TIMES_MAX * theirs, text);
        let (p999, limit) = (ours.p999.0, TAIL_TIMES_MAX * BARE_TIMES_MAX * theirs);
        summary.target(
            p999 <= limit,
            format_args!("p99.9 {p999:.2} ms, against a limit of {limit:.2}"),
        );
    }
    Ok(())
}

fn output(command: &mut Command) -> Result<String> {
    let output =
        command.output().with_context(|| format!("running {:?}", command.get_program()))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// From the start of the process to its first answer, with only the precompiled file cold.
fn serve(wasmtime: &Path, files: &[PathBuf]) -> Result<Percentiles> {
    let mut times = Vec::<Ms>::new();
    for file in files {
        let native = file.with_extension("cwasm");
        output(Command::new(wasmtime).arg("compile").arg(file).arg("-o").arg(&native))?;
        disk::evict(&native)?;
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let [wasmtime, native] = [wasmtime, &native].map(|path| path.display().to_string());
        let flags = ["serve", "-Scli", "--allow-precompiled", &format!("--addr={address}")];
        let command = [vec![wasmtime], flags.map(String::from).into(), vec![native]].concat();
        let began = clock::now();
        let server = Process::spawn(&command, &file.with_extension("log"))?;
        let answer = first_answer(address, &server);
        times.push((clock::now() - began).into());
        server.kill()?;
        ensure!(answer?.starts_with("HTTP/1.1 200"), "`wasmtime serve` gave a wrong answer");
    }
    Percentiles::of(times.into_iter()).context("there are no samples")
}

fn first_answer(address: std::net::SocketAddr, server: &Process) -> Result<String> {
    let give_up = clock::now() + PATIENCE;
    let mut socket = loop {
        match TcpStream::connect(address) {
            Ok(socket) => break socket,
            Err(_) => ensure!(!server.has_exited() && clock::now() < give_up, "it never listened"),
        }
        std::thread::sleep(CONNECT_PAUSE);
    };
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n")?;
    let mut answer = String::new();
    socket.read_to_string(&mut answer)?;
    Ok(answer)
}
