//! Many open calls of one tenant over HTTP/2, and another tenant's small calls beside them.

use std::time::Duration;

use anyhow::{Result, ensure};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::service::{Service, body_of, length_of};
use super::{Usage, on_one_thread};
use crate::figures::{Ms, show};
use crate::process::Process;

const STREAMS_PER_CONNECTION: u32 = 100;
/// A crowd arrives over this time, and then all of it is open for as long.
const PHASE: Duration = Duration::from_secs(10);
const SPAN: Duration = PHASE.saturating_mul(2);

pub async fn hold(
    flow: &Service,
    bystander: &Service,
    (calls, is_waiting): (u32, bool),
    node: Option<&Process>,
) -> Result<()> {
    let (idle, bystander) = (Usage::of(node)?, bystander.clone());
    let beside = tokio::task::spawn_blocking(move || on_one_thread(time_small_calls(&bystander)));
    // Reading its memory holds a node up, so that is over before the bystander is timed.
    let watch = async {
        tokio::time::sleep(PHASE).await;
        let (full, since) = (Usage::of(node)?, Instant::now());
        beside.await??;
        if let (Some(idle), Some(full), Some(node)) = (idle, full, node) {
            let cores = (node.cpu()? - full.cpu).div_duration_f64(since.elapsed());
            let each =
                full.memory_bytes.saturating_sub(idle.memory_bytes) / u64::from(calls) / 1000;
            let idle = idle.memory_bytes / 1_000_000;
            println!("the node: {idle} MB when idle, then {each} KB a call and {cores:.2} cores");
        }
        Ok(())
    };
    tokio::try_join!(open(flow, calls, is_waiting), watch).map(drop)
}

async fn open(flow: &Service, calls: u32, is_waiting: bool) -> Result<()> {
    let path = match is_waiting {
        true => format!("/wait/{}", SPAN.as_millis()),
        false => format!("/events/{}/1000", SPAN.as_secs()),
    };
    let mut connections = Vec::new();
    for _ in 0..calls.div_ceil(STREAMS_PER_CONNECTION) {
        connections.push(flow.http2().await?);
    }
    let (mut open, start) = (JoinSet::new(), Instant::now());
    for (number, mut connection) in (0..calls).zip(connections.into_iter().cycle()) {
        let request = flow.request(&path, Empty::new().boxed());
        open.spawn(async move {
            let due = start + PHASE * number / calls;
            tokio::time::sleep_until(due).await;
            let body = body_of(connection.send_request(request).await?).await?;
            let event = |it| (format!("data: {it}\n\n"), due + Duration::from_secs(it));
            match is_waiting {
                true => expect(body, [("waited".into(), due + SPAN)]).await,
                false => expect(body, (0..SPAN.as_secs()).map(event)).await,
            }
        });
    }
    let ended = open.join_all().await;
    let first_error = ended.iter().find_map(|it| it.as_ref().err());
    let first_error = first_error.map(|it| format!("; the first other: {it}")).unwrap_or_default();
    println!("{} of {calls} calls were complete{first_error}", ended.iter().flatten().count());
    show("their pieces, beyond the guests' waits", ended.into_iter().flatten().flatten());
    Ok(())
}

/// Reads exactly these texts. Says how much later each came after it was due than the one before did.
async fn expect(
    mut body: Incoming,
    texts: impl IntoIterator<Item = (String, Instant)>,
) -> Result<Vec<Ms>> {
    let (mut unread, mut delays, mut behind) = (Vec::new(), Vec::new(), Duration::ZERO);
    for (text, due) in texts {
        while unread.len() < text.len()
            && let Some(frame) = body.frame().await
        {
            unread.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
        ensure!(unread.starts_with(text.as_bytes()), "it lacks {text:?}");
        unread.drain(..text.len());
        let before = std::mem::replace(&mut behind, due.elapsed());
        delays.push(Ms::from(behind.saturating_sub(before)));
    }
    ensure!(unread.is_empty() && body.collect().await?.to_bytes().is_empty(), "it is too long");
    Ok(delays)
}

async fn time_small_calls(service: &Service) -> Result<()> {
    let (mut connection, start) = (service.http1().await?, Instant::now());
    let (mut arriving, mut open, mut failed) = (Vec::new(), Vec::new(), 0);
    while start.elapsed() < SPAN {
        tokio::time::sleep(Duration::from_millis(2)).await;
        connection.ready().await?;
        let (request, began) = (service.request("/bytes/1", Empty::new().boxed()), Instant::now());
        failed += usize::from(length_of(connection.send_request(request).await?).await.is_err());
        let took = Ms::from(began.elapsed());
        arriving.extend((began < start + PHASE).then_some(took));
        open.extend((began > start + PHASE + PHASE / 5).then_some(took));
    }
    println!("the bystander had {failed} calls fail");
    show("  while the crowd arrived", arriving.into_iter());
    show("  while all of it was open", open.into_iter());
    Ok(())
}
