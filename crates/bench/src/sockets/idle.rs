//! Idle connections. A process may open only so many files, so each node's clients are a process of their own.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{Method, Request};
use http_body_util::BodyExt;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tokio::task::{JoinSet, block_in_place, spawn_blocking};
use tokio::time::sleep;
use torpor_model::Problem;
use torpor_model::api::NodeStatus;

use super::client::{Client, Dial};
use super::{Target, host};
use crate::control::Ask;
use crate::figures::{Ms, show};

const BYSTANDER_GAP: Duration = Duration::from_millis(1);
const AFTERMATH: Duration = Duration::from_secs(2);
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
    /// How often the first node's clients all reconnect
    #[arg(long, default_value_t = 5)]
    storms: u32,
}

/// The clients of one node.
#[derive(clap::Args)]
pub struct Share {
    #[command(flatten)]
    dial: Dial,
    first: u32,
    count: u32,
    services: u32,
}

struct Clients(Child);

impl Clients {
    fn start(Share { dial, first, count, services }: Share) -> Result<Clients> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["sockets", "hold", &dial.address.to_string()]);
        command.args(dial.tls.iter().flat_map(|file| ["--tls".as_ref(), file.as_os_str()]));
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
    ensure!(target.pushpin.is_none() || options.storms == 0, "with Pushpin, give --storms 0");
    let Options { connections, services, seconds, storms } = *options;
    let count = connections / target.calls.len() as u32;
    let shares = (0..).zip(&target.calls).map(|(place, dial)| {
        Clients::start(Share { dial: dial.clone(), first: place * count, count, services })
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
    println!("{} busy cells", busy_cells(target).await?);
    order_all(&mut all, "check")?;
    if storms == 0 {
        return Ok(());
    }
    reconnect(all.swap_remove(0), (storms, count), target).await
}

/// Another tenant calls meanwhile, and until the guests can have heard of all hang-ups.
async fn reconnect(
    mut clients: Clients,
    (storms, count): (u32, u32),
    target: &Target,
) -> Result<()> {
    let address = target.calls[0].address;
    // It connects first, or it would wait behind them all to be accepted.
    let (mut calls, socket) = (JoinSet::new(), TcpStream::connect(address).await?);
    socket.set_nodelay(true)?;
    let (sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await?;
    tokio::spawn(connection);
    sleep(ACCEPTED_WITHIN).await;
    let storm = spawn_blocking(move || {
        (0..storms).try_for_each(|_| {
            let began = Instant::now();
            clients.order("storm").and_then(|()| clients.wait())?;
            println!("{count} reconnected in {:.1?}", began.elapsed());
            std::thread::sleep(AFTERMATH);
            anyhow::Ok(())
        })
    });
    let mut pace = tokio::time::interval(BYSTANDER_GAP);
    while !storm.is_finished() {
        let (start, mut sender) = (pace.tick().await, sender.clone());
        let request = Request::get(format!("http://{}/", host(0))).body(String::new())?;
        calls.spawn(async move {
            let response = sender.send_request(request).await?;
            let (status, body) = (response.status(), response.collect().await?.to_bytes());
            ensure!(status.is_success(), "{}", serde_json::from_slice::<Problem>(&body)?);
            Ok(Ms(start.elapsed().as_secs_f64() * 1e3))
        });
    }
    storm.await??;
    let calls = calls.join_all().await;
    let good = calls.iter().flatten().count();
    println!("{good} of {} calls of another tenant succeeded meanwhile", calls.len());
    let mut failures = BTreeMap::<_, usize>::new();
    for error in calls.iter().filter_map(|it| it.as_ref().err()) {
        *failures.entry(error.to_string()).or_default() += 1;
    }
    failures.iter().for_each(|(error, count)| println!("  {count} got {error}"));
    show("bystanders", calls.into_iter().flatten());
    Ok(())
}

async fn busy_cells(target: &Target) -> Result<u64> {
    let (ask, mut busy) = (Ask::new(Method::GET, "/v1/node".into()), 0);
    for node in 0..target.control.nodes() {
        busy += target.control.attempt(node, &ask).await.json::<NodeStatus>()?.cells.busy as u64;
    }
    Ok(busy)
}

/// Of the nodes' own processes, as connections take nothing of cell hosts, and of any Pushpin.
fn front_bytes(target: &Target) -> Result<u64> {
    let nodes = target.cluster.nodes.iter().filter_map(|node| node.process.as_ref());
    let pushpin = target.pushpin.as_ref().map(|it| it.process().tree()).transpose()?;
    let pids = nodes.map(|it| it.pid as i32).chain(pushpin.iter().flatten().map(|it| it.pid));
    let anonymous_kib =
        |pid| procfs::process::Process::new(pid)?.status()?.rssanon.context("no size");
    pids.map(|it| Ok(anonymous_kib(it)? << 10)).sum()
}

async fn cores_over(target: &Target, seconds: u32) -> Result<f64> {
    let cpu = || anyhow::Ok(target.cpu()?.into_iter().sum::<Duration>());
    let (before, span) = (cpu()?, Duration::from_secs(seconds.max(1).into()));
    sleep(span).await;
    Ok((cpu()? - before).div_duration_f64(span))
}

/// Carries out the orders on its input, and prints a line after each.
pub async fn hold(share: &Share) -> Result<()> {
    let (numbers, mut held) = (share.first..share.first + share.count, Vec::new());
    let open = async |number: u32| {
        let (host, channel) = (host(1 + number % share.services), format!("c{number}"));
        // A client that is refused comes again, as browsers' libraries do.
        for pause_ms in (0..60).map(|_| 100 + u64::from(number) % 900) {
            match Client::open(&share.dial, &host, &channel).await {
                Err(refusal) if refusal.to_string().starts_with("HTTP/1.1 503") => {}
                other => return other,
            }
            sleep(Duration::from_millis(pause_ms)).await;
        }
        Client::open(&share.dial, &host, &channel).await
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
