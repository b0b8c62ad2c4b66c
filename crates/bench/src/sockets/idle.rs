//! Idle connections. A process may open only so many files, so each node's clients are a process of their own.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::Request;
use http_body_util::BodyExt;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tokio::task::{JoinSet, block_in_place, spawn_blocking};
use tokio::time::sleep;

use super::client::Client;
use super::{Target, host};
use crate::figures::{Ms, show};

const BYSTANDER_GAP: Duration = Duration::from_millis(1);
const ACCEPTED_WITHIN: Duration = Duration::from_millis(200);
/// For routes, records and code to leave the caches' first tiers, and for sessions to be quiet.
const SETTLING: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 20_000)]
    connections: u32,
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub services: u32,
    /// Each connection is pinged once in 50 s
    #[arg(long, default_value_t = 50)]
    seconds: u32,
}

/// The clients of one node.
#[derive(clap::Args)]
pub struct Share {
    address: SocketAddr,
    first: u32,
    count: u32,
    services: u32,
}

struct Clients(Child);

impl Clients {
    fn start(Share { address, first, count, services }: Share) -> Result<Clients> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["sockets", "hold", &address.to_string()]);
        command.args([first, count, services].map(|it| it.to_string()));
        Ok(Clients(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?))
    }

    fn order(&mut self, order: &str) -> Result<()> {
        Ok(writeln!(self.0.stdin.as_mut().expect("it is piped"), "{order}")?)
    }

    fn wait(&mut self) -> Result<()> {
        let mut done = BufReader::new(self.0.stdout.as_mut().expect("it is piped"));
        ensure!(done.read_line(&mut String::new())? > 0, "some clients have failed");
        Ok(())
    }
}

fn order_all(all: &mut [Clients], order: &str) -> Result<()> {
    all.iter_mut().try_for_each(|it| it.order(order))?;
    block_in_place(|| all.iter_mut().try_for_each(Clients::wait))
}

pub async fn measure(options: &Options, target: &Target) -> Result<()> {
    let Options { connections, services, seconds } = *options;
    let count = connections / target.calls.len() as u32;
    let shares = (0..).zip(&target.calls).map(|(place, &address)| {
        Clients::start(Share { address, first: place * count, count, services })
    });
    let (mut all, total) = (shares.collect::<Result<Vec<_>>>()?, count * target.calls.len() as u32);
    // So the services' code is loaded before the first reading.
    order_all(&mut all, "visit")?;
    sleep(SETTLING).await;
    let (memory, cores) = (front_bytes(target)?, cores_over(target, seconds / 5).await?);
    order_all(&mut all, "open")?;
    sleep(SETTLING).await;
    let busy = cores_over(target, seconds).await?;
    let each_kib = front_bytes(target)?.saturating_sub(memory) as f64 / 1024.0 / f64::from(total);
    println!("{total} idle connections to {services} services: {each_kib:.1} KiB each");
    println!("{busy:.3} cores with them, and {cores:.3} without");
    order_all(&mut all, "check")?;

    // It connects first, or it would wait behind them all to be accepted.
    let (mut calls, socket) = (JoinSet::new(), TcpStream::connect(target.calls[0]).await?);
    socket.set_nodelay(true)?;
    let (sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await?;
    tokio::spawn(connection);
    sleep(ACCEPTED_WITHIN).await;
    let (began, mut first) = (Instant::now(), all.swap_remove(0));
    let storm = spawn_blocking(move || first.order("storm").and_then(|()| first.wait()));
    let mut pace = tokio::time::interval(BYSTANDER_GAP);
    while !storm.is_finished() {
        let (start, mut sender) = (pace.tick().await, sender.clone());
        let request = Request::get(format!("http://{}/", host(services))).body(String::new())?;
        calls.spawn(async move {
            let response = sender.send_request(request).await.ok()?.map(BodyExt::collect);
            let is_good = response.status().is_success() && response.into_body().await.is_ok();
            is_good.then(|| Ms(start.elapsed().as_secs_f64() * 1e3))
        });
    }
    storm.await??;
    let (took, calls) = (began.elapsed(), calls.join_all().await);
    let good = calls.iter().flatten().count();
    println!(
        "{count} reconnected in {took:.1?}, while {good} of {} bystanders' calls succeeded",
        calls.len()
    );
    show("bystanders", calls.into_iter().flatten());
    Ok(())
}

/// Of the nodes' own processes, as connections take nothing of cell hosts.
fn front_bytes(target: &Target) -> Result<u64> {
    let processes = target.cluster.nodes.iter().filter_map(|node| node.process.as_ref());
    let anonymous_kib =
        |pid| procfs::process::Process::new(pid)?.status()?.rssanon.context("no size");
    processes.map(|it| Ok(anonymous_kib(it.pid as i32)? << 10)).sum()
}

async fn cores_over(target: &Target, seconds: u32) -> Result<f64> {
    let (before, span) = (target.cpu()?, Duration::from_secs(seconds.max(1).into()));
    sleep(span).await;
    Ok((target.cpu()? - before).div_duration_f64(span))
}

/// Carries out the orders on its input, and prints a line after each.
pub async fn hold(share: &Share) -> Result<()> {
    let (numbers, mut held) = (share.first..share.first + share.count, Vec::new());
    let open = async |number: u32| {
        let (host, channel) = (host(number % share.services), format!("c{number}"));
        // A client that is refused comes again, as browsers' libraries do.
        for pause_ms in (0..60).map(|_| 100 + u64::from(number) % 900) {
            match Client::open(share.address, &host, &channel).await {
                Err(refusal) if refusal.to_string().starts_with("HTTP/1.1 503") => {}
                other => return other,
            }
            sleep(Duration::from_millis(pause_ms)).await;
        }
        Client::open(share.address, &host, &channel).await
    };
    let all = || stream::iter(numbers.clone());
    while let Some(order) = block_in_place(|| std::io::stdin().lines().next()) {
        match &*order? {
            "visit" => all().map(open).buffered(8).try_for_each(async |_| Ok(())).await?,
            "open" => held = all().map(open).buffered(8).try_collect().await?,
            "storm" => {
                held.clear();
                held = all().map(open).buffer_unordered(numbers.len()).try_collect().await?;
            }
            _ => {
                let echoes = stream::iter(&mut held).map(|it| it.echo("still there"));
                echoes.buffered(8).try_collect::<()>().await?;
            }
        }
        println!("done");
    }
    Ok(())
}
