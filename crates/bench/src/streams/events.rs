//! How late each event is that a guest relays from a server.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Buf, BytesMut};
use http_body_util::{BodyExt, Empty};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use torpor_model::Instant;

use super::service::{Service, body_of};
use crate::clock;
use crate::figures::{Ms, show};

pub async fn time(flow: &Service, origin: SocketAddr) -> Result<()> {
    let server = tokio::spawn(send_times(TcpListener::bind(origin).await?));
    let request = flow.request(&format!("/relay/{origin}/"), Empty::new().boxed());
    let mut body = body_of(flow.http1().await?.send_request(request).await?).await?;
    let (mut unread, mut delays) = (BytesMut::new(), Vec::new());
    while let Some(frame) = body.frame().await {
        unread.extend_from_slice(&frame?.into_data().unwrap_or_default());
        while let Ok(sent) = unread.try_get_u64() {
            delays.push(Ms::from(clock::now() - Instant(sent)));
        }
    }
    ensure!(delays.len() == server.await??, "some events were lost");
    show("from the server to the client", delays.into_iter());
    Ok(())
}

/// Answers one request with the time, a hundred times a second. Returns how often.
async fn send_times(listener: TcpListener) -> Result<usize> {
    const EVENTS: usize = 1000;
    let mut socket = listener.accept().await?.0;
    socket.set_nodelay(true)?;
    ensure!(socket.read(&mut [0; 4096]).await? > 0, "the guest sent no request");
    socket.write_all(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n").await?;
    for _ in 0..EVENTS {
        tokio::time::sleep(Duration::from_millis(10)).await;
        socket.write_all(&[&b"8\r\n"[..], &clock::now().0.to_be_bytes(), b"\r\n"].concat()).await?;
    }
    socket.write_all(b"0\r\n\r\n").await?;
    Ok(EVENTS)
}
