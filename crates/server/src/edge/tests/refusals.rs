//! HTTP/2 connections on which many requests are refused.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use futures_util::{StreamExt, stream};
use http_body_util::Full;
use torpor_model::overload::Overload;

use super::shared::{CANCEL, End, POST, Proxy, block, frame, got};
use super::*;
use crate::edge::frames::{DATA, END_HEADERS, END_STREAM, HEADERS, RESET, SETTINGS, WINDOW_UPDATE};

const WHOLE: u8 = END_HEADERS | END_STREAM;

/// Refuses the host `full`, and answers the host `large` with a mebibyte. It counts its early refusals.
struct Refusing(Measuring, Arc<AtomicUsize>);

fn refusal(has_key: bool) -> Reply {
    let call = Some(torpor_model::call::CallUid([7; 8]));
    Reply { call, ..Reply::unrecorded(Overload::CoreQueue.into(), has_key) }
}

impl Edge for Refusing {
    async fn answer(&self, head: &Parts, body: &mut Body, slot: &ConnectionSlot) -> Answer {
        crate::workers::note_refusal(torpor_cell::now() + WAIT_MAX);
        let has_key = head.headers.contains_key(headers::IDEMPOTENCY_KEY);
        match head.uri.host() {
            Some("full") => reply::render(refusal(has_key), &head.method),
            Some("large") => answer_of(StatusCode::OK, "text/plain", vec![0; MIB]),
            Some("chained") => answer_of(StatusCode::OK, "text/plain", vec![b'x'; 300]),
            _ => self.0.answer(head, body, slot).await,
        }
    }

    fn refuse(&self, head: &Parts, problem: Problem) -> Answer {
        self.0.refuse(head, problem)
    }

    fn refuse_early(&self, head: &Summary, _: ArrivalTime, _: Instant) -> Option<Reply> {
        let refusal = (head.authority == "full").then(|| refusal(head.has_key));
        refusal.inspect(|_| _ = self.1.fetch_add(1, Relaxed))
    }
}

async fn start_refusing() -> (SocketAddr, Arc<AtomicUsize>) {
    let ((listener, address), early) = (bind(8).await, Arc::default());
    let edge = Refusing(Measuring(Budget::new(64 * MIB)), Arc::clone(&early));
    tokio::spawn(listener.serve(edge, Workers::of([Handle::current()])));
    (address, early)
}

/// It has granted a large window, and has had an answer.
async fn settled_proxy(address: SocketAddr) -> Proxy {
    let mut proxy = Proxy::to(address).await;
    proxy.send(&update(0, 1 << 30)).await;
    assert_eq!(proxy.ask(&block(&POST)).await, got(1));
    proxy
}

fn update(stream: u32, bytes: u32) -> Vec<u8> {
    frame(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes())
}

fn post_to(host: &str, length: &str) -> Vec<u8> {
    let more = [(&b":authority"[..], host.as_bytes()), (b"content-length", length.as_bytes())];
    [block(&POST), block(&more)].concat()
}

fn is_refusal(end: End) -> bool {
    matches!(end, End::Body(body) if body.contains("overloaded"))
}

#[tokio::test]
async fn early_refusals_are_like_others_and_keep_both_windows_beside_downloads() {
    for window in [65_535, 300_000, MIB as u32] {
        let (address, early) = start_refusing().await;
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut client = http2::Builder::new(TokioExecutor::new());
        let client = client.initial_connection_window_size(window).header_table_size(0);
        let (sender, driver) = client.handshake(TokioIo::new(socket)).await.unwrap();
        tokio::spawn(driver);
        let ask = async |number: usize| {
            let host = ["large", "open"].get(number % 1000).unwrap_or(&"full");
            let (has_key, is_head) = (number.is_multiple_of(3), number % 100 == 2);
            let request = Request::builder().method(if is_head { "HEAD" } else { "POST" });
            let request = request.header(if has_key { "idempotency-key" } else { "x" }, "key");
            let body = Full::new(Bytes::from_static(&[0; 1000]));
            let request = request.uri(format!("http://{host}/a")).body(body).unwrap();
            let (mut head, body) = sender.clone().send_request(request).await.unwrap().into_parts();
            let body = body.collect().await.unwrap().to_bytes();
            match *host {
                "large" => assert_eq!(body.len(), MIB),
                "open" => assert_eq!(body, "got 1000"),
                _ if is_head => assert_eq!((head.status.as_u16(), body.len()), (503, 0)),
                _ => {
                    let mut usual = reply::render(refusal(has_key), &http::Method::POST);
                    reply::frame(&mut usual, &http::Method::POST);
                    head.headers.remove("date");
                    let usual = (usual.status(), usual.headers(), usual.body());
                    assert_eq!((head.status, &head.headers, &body), usual);
                }
            }
        };
        // More than fits the connection's window, in either direction.
        let asked = stream::iter(0..20_000).for_each_concurrent(100, &ask);
        tokio::time::timeout(4 * WAIT_MAX, asked).await.unwrap();
        assert!(window < MIB as u32 || early.load(Relaxed) > 5000, "{early:?}");
    }
}

#[tokio::test]
async fn no_frame_that_follows_an_early_refusal_ends_the_connection_or_makes_a_request() {
    let (address, early) = start_refusing().await;
    let mut proxy = settled_proxy(address).await;
    let endings: [fn(u32) -> Vec<u8>; 3] = [
        |stream| frame(DATA, END_STREAM, stream, b""),
        |stream| frame(HEADERS, WHOLE, stream, &block(&POST)),
        |stream| frame(RESET, 0, stream, &CANCEL),
    ];
    for (ending, is_overtaken) in endings.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let stream = proxy.next_stream();
        proxy.send(&frame(HEADERS, END_HEADERS, stream, &post_to("full", "1"))).await;
        assert!(is_refusal(proxy.end_of(stream).await));
        if is_overtaken {
            assert_eq!(proxy.ask(&block(&POST)).await, got(1));
        }
        let cancel = frame(RESET, 0, stream, &CANCEL);
        let rest = [frame(DATA, 0, stream, b"x"), update(stream, 9), ending(stream), cancel];
        let next = proxy.next_stream();
        proxy.send(&[rest.concat(), frame(HEADERS, WHOLE, next, &block(&POST))].concat()).await;
        while let (header, _) = proxy.next_frame().await
            && !(header.kind() == DATA && header.stream() == next)
        {
            assert!(header.stream() == next || header.kind() == WINDOW_UPDATE);
        }
    }
    assert_eq!(early.load(Relaxed), 6);
    proxy.finish().await;
}

#[tokio::test]
async fn a_refusal_that_might_not_fit_a_window_is_left_to_hyper() {
    let (address, early) = start_refusing().await;
    let mut proxy = settled_proxy(address).await;
    let stream = proxy.next_stream();
    proxy.send(&frame(HEADERS, END_HEADERS, stream, &post_to("full", "2000000"))).await;
    assert!(is_refusal(proxy.end_of(stream).await));
    proxy.send(&frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 1])).await;
    for _ in 0..3 {
        assert_eq!(proxy.ask(&post_to("full", "1")).await, End::Body("{".into()));
    }
    assert_eq!(early.load(Relaxed), 0);
}

#[tokio::test]
async fn a_faulty_update_of_the_connections_window_ends_it() {
    let (address, _) = start_refusing().await;
    for bytes in [update(0, 0), update(0, 1 << 30), frame(WINDOW_UPDATE, 0, 0, b"x")] {
        let mut proxy = settled_proxy(address).await;
        proxy.send(&bytes).await;
        assert_eq!(proxy.end_of(1).await, End::GoAway);
    }
}

#[tokio::test]
async fn answers_leave_while_more_requests_wait_to_be_read() {
    let (address, _) = start_refusing().await;
    let mut proxy = settled_proxy(address).await;
    // These fit one read, and take many polls. The reset is written as soon as its request is parsed.
    let streams = [(); 150].map(|()| proxy.next_stream());
    let requests = streams.map(|it| frame(HEADERS, WHOLE, it, &post_to("chained", "0")));
    let last = frame(HEADERS, WHOLE, proxy.next_stream(), &block(&[(b"connection", b"")]));
    proxy.send(&[requests.concat(), last].concat()).await;
    let mut answered = 0;
    while let (header, _) = proxy.next_frame().await
        && header.kind() != RESET
    {
        answered += usize::from(header.kind() == DATA);
    }
    assert!(answered >= 100, "{answered}");
}

/// Early refusals give hyper nothing, so whatever little is left of its buffer stays so.
#[tokio::test]
async fn refusals_come_in_batches_however_little_is_left_of_hypers_buffer() {
    const REQUESTS: usize = 100;
    const UNKNOWN_KIND: u8 = 0xff;
    let (address, early) = start_refusing().await;
    let mut proxy = settled_proxy(address).await;
    for round in 1..=400 {
        proxy.send(&frame(UNKNOWN_KIND, 0, 0, &[0; 50])).await;
        assert_eq!(proxy.ask(&block(&POST)).await, got(1));
        let streams = [(); REQUESTS].map(|()| proxy.next_stream());
        proxy
            .send(&streams.map(|it| frame(HEADERS, WHOLE, it, &post_to("full", "0"))).concat())
            .await;
        // The listener shares this thread, and gets one poll for each of this task's.
        let mut counts = std::collections::BTreeSet::new();
        std::future::poll_fn(|context| {
            counts.insert(early.load(Relaxed));
            context.waker().wake_by_ref();
            if counts.contains(&(round * REQUESTS)) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        assert!(counts.len() <= 3, "they took {} polls", counts.len() - 1);
        assert!(is_refusal(proxy.end_of(streams[REQUESTS - 1]).await));
    }
}
