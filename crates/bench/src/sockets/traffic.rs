//! Echoes and deliveries, each of which is checked.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{Request, Uri};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::client::Client;
use super::{Target, host};
use crate::figures::{Ms, show};

const MESSAGE_BYTES: usize = 100;
/// After the last publish is due.
const DELIVERED_WITHIN: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Echo {
    #[arg(long, default_value_t = 64)]
    connections: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

#[derive(clap::Args)]
pub struct Publish {
    /// They take the channels and the nodes in turn
    #[arg(long, default_value_t = 10_000)]
    connections: u32,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    channels: u32,
    /// Publishes a second, to each channel. One begins only once the last has succeeded
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

async fn connect(
    target: &Target,
    count: u32,
    channel: impl Fn(u32) -> String,
) -> Result<Vec<Client>> {
    let open = async |number: u32| {
        let dial = &target.calls[number as usize % target.calls.len()];
        Client::open(dial, &host(0), &channel(number)).await
    };
    stream::iter(0..count).map(open).buffered(32).try_collect().await
}

fn ms(span: Duration) -> Ms {
    Ms(span.as_secs_f64() * 1e3)
}

async fn gather(mut tasks: JoinSet<Result<Vec<Ms>>>) -> Result<Vec<Ms>> {
    let mut times = Vec::new();
    while let Some(ended) = tasks.join_next().await {
        times.extend(ended??);
    }
    Ok(times)
}

pub async fn echo(&Echo { connections, seconds }: &Echo, target: &Target) -> Result<()> {
    let clients = connect(target, connections, |_| String::new()).await?;
    let (cpu, end) = (target.cpu()?, Instant::now() + Duration::from_secs(seconds.into()));
    let converse = async move |mut client: Client| {
        let mut times = Vec::new();
        while let Some(start) = Some(Instant::now()).filter(|it| *it < end) {
            client.echo(&format!("{:0MESSAGE_BYTES$}", times.len())).await?;
            times.push(ms(start.elapsed()));
        }
        Ok(times)
    };
    let tasks = clients.into_iter().map(|it| async move { converse(it).await });
    let times = gather(tasks.collect()).await?;
    println!("{} echoes a second", times.len() / seconds.max(1) as usize);
    target.report_cost("echoes", times.len(), cpu)?;
    show("round trip", times.into_iter());
    Ok(())
}

pub async fn publish(options: &Publish, target: &Target) -> Result<()> {
    let Publish { connections, channels, rate, seconds } = *options;
    let channel_of = |number: u32| number / target.calls.len() as u32 % channels;
    let clients = connect(target, connections, |it| format!("c{}", channel_of(it))).await?;
    // A shard's first publish waits for entries that may have sockets from an earlier term.
    send(target.publish_at[0].clone(), target.token.clone(), channels, vec![Instant::now()])
        .await?;
    let (start, count) = (Instant::now() + Duration::from_secs(1), rate * seconds);
    let due = move |channel: u32, number: u32| {
        start + Duration::from_secs(1) * (number * channels + channel) / (rate * channels)
    };
    let mut tasks = JoinSet::new();
    for (channel, mut client) in (0..).map(channel_of).zip(clients) {
        tasks.spawn(async move {
            let mut times = Vec::with_capacity(count as usize);
            for number in 0..count {
                let message = client.receive().await?;
                let got = str::from_utf8(&message)?.trim_end().parse::<u32>()?;
                ensure!(got == number, "message {got} came in place of {number}");
                times.push(ms(due(channel, number).elapsed()));
            }
            // No close disturbs the others.
            std::mem::forget(client);
            Ok(times)
        });
    }
    for channel in 0..channels {
        let url = target.publish_at[channel as usize % target.publish_at.len()].clone();
        let times = (0..count).map(|number| due(channel, number)).collect();
        tasks.spawn(send(url, target.token.clone(), channel, times));
    }
    sleep_until(start).await;
    let (cpu, end) = (target.cpu()?, due(0, count) + DELIVERED_WITHIN);
    let times = timeout_at(end, gather(tasks)).await.context("some messages never came")??;
    println!("{:.0} deliveries a second", times.len() as f64 / start.elapsed().as_secs_f64());
    target.report_cost("deliveries", times.len(), cpu)?;
    show("from when the publish was due", times.into_iter());
    Ok(())
}

async fn dial(authority: &str) -> Result<http1::SendRequest<String>> {
    let socket = TcpStream::connect(authority).await?;
    socket.set_nodelay(true)?;
    let (sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn send(url: Uri, token: String, channel: u32, times: Vec<Instant>) -> Result<Vec<Ms>> {
    let authority = url.authority().context("the URL needs a host")?.as_str();
    let mut sender = dial(authority).await?;
    for (number, time) in times.into_iter().enumerate() {
        sleep_until(time).await;
        let formats =
            serde_json::json!({"ws-message": {"content": format!("{number:<MESSAGE_BYTES$}")}});
        let body =
            serde_json::json!({"items": [{"channel": format!("c{channel}"), "formats": formats}]});
        let request = Request::post(url.path())
            .header("host", authority)
            .header("authorization", format!("Bearer {token}"))
            .body(body.to_string())?;
        // Pushpin closes it after each.
        if sender.ready().await.is_err() {
            sender = dial(authority).await?;
        }
        let response = sender.send_request(request).await?;
        let is_done = response.status().is_success();
        let body = http_body_util::BodyExt::collect(response).await?.to_bytes();
        ensure!(is_done, "a publish got {body:?}");
    }
    Ok(Vec::new())
}
