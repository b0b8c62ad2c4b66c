//! How fast large bodies pass.

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Full, StreamBody};
use hyper::body::Frame;

use super::Usage;
use super::service::{Service, length_of};
use crate::clock;
use crate::figures::{Ms, show};
use crate::process::Process;

const BYTES: usize = 1 << 30;
const CHUNK_BYTES: usize = 128 << 10;

pub async fn time_streams(flow: &Service, node: Option<&Process>) -> Result<()> {
    let (download, counted) = (format!("/bytes/{BYTES}"), format!("{BYTES} bytes").len());
    let kinds = [
        ("download", &*download, 0, BYTES),
        ("upload", "/count", BYTES, counted),
        ("echo", "/", BYTES, BYTES),
    ];
    let wake = flow.request("/bytes/1", Empty::new().boxed());
    length_of(flow.http1().await?.send_request(wake).await?).await?;
    for (version, (name, path, sent, expected)) in
        [1, 2].into_iter().flat_map(|it| kinds.map(|kind| (it, kind)))
    {
        let chunks = std::iter::repeat_n(Bytes::from(vec![b'x'; CHUNK_BYTES]), sent / CHUNK_BYTES);
        let frames = futures_util::stream::iter(chunks.map(|it| Ok(Frame::data(it))));
        let request = flow.request(path, StreamBody::new(frames).boxed());
        let (before, began) = (Usage::of(node)?, clock::now());
        let response = match version {
            1 => flow.http1().await?.send_request(request).await?,
            _ => flow.http2().await?.send_request(request).await?,
        };
        ensure!(length_of(response).await? == expected, "{name}: the answer has another length");
        let speed = BYTES as f64 / 1e9 / (clock::now() - began).as_secs_f64();
        let used = before.zip(Usage::of(node)?).map(|(before, after)| {
            let grown =
                (after.memory_bytes as f64 - before.memory_bytes as f64) / f64::from(1 << 20);
            format!(", with {:.2?} of CPU and {grown:.1} MiB more memory", after.cpu - before.cpu)
        });
        println!("{name} over HTTP/{version}: {speed:.2} GB/s{}", used.unwrap_or_default());
    }
    Ok(())
}

pub async fn time_echoes(service: &Service, sizes: &[u32]) -> Result<()> {
    let mut connection = service.http1().await?;
    for bytes in sizes.iter().map(|it| *it as usize) {
        let (body, mut times) = (Bytes::from(vec![b'x'; bytes]), Vec::new());
        for _ in 0..(BYTES / 2 / bytes.max(1)).min(2000) {
            // An answer that begins before its request has ended is the last on its connection.
            if connection.ready().await.is_err() {
                connection = service.http1().await?;
            }
            let (request, began) =
                (service.request("/", Full::new(body.clone()).boxed()), clock::now());
            let echoed = length_of(connection.send_request(request).await?).await?;
            ensure!(echoed == bytes, "the answer has another length");
            times.push(Ms::from(clock::now() - began));
        }
        show(&format!("an echo of {bytes} bytes"), times.into_iter());
    }
    Ok(())
}
