//! Who may stay on a crowded listener.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::BytesMut;
use tokio::task::JoinSet;

use super::*;
use crate::edge::frames::{DATA, END_HEADERS, END_STREAM, HEADERS, put_frame};
use crate::edge::hpack::encode_plain;

/// Opens an HTTP/2 connection with a call that runs, and answers that it has no window for.
async fn hoard(address: SocketAddr, answers: usize, connections: &mut JoinSet<()>) {
    let stream = TokioIo::new(TcpStream::connect(address).await.unwrap());
    let mut builder = http2::Builder::new(TokioExecutor::new());
    let (mut sender, connection) =
        builder.initial_stream_window_size(0).handshake(stream).await.unwrap();
    let mut send = |path: &str| {
        let request = Request::get(format!("http://node{path}")).body(String::new());
        sender.send_request(request.unwrap())
    };
    let asked: Vec<_> =
        ["/flood?forever"].into_iter().chain(vec!["/flood"; answers]).map(&mut send).collect();
    connections.spawn(async move {
        let _closed = connection.await;
        drop((sender, asked));
    });
}

#[tokio::test]
async fn a_flood_of_untaken_answers_closes_no_connection_of_others() {
    let (listener, address) = bind_within(Crowd { connections: 1024, bytes: 4 * MIB }).await;
    let edge = Measuring(Budget::new(MIB));
    tokio::spawn(listener.serve(edge, Workers::of([Handle::current()])));
    let mut silent = TcpStream::connect(address).await.unwrap();
    let mut uploading = TcpStream::connect(address).await.unwrap();
    let head = "POST /acme HTTP/1.1\r\nconnection: close\r\ncontent-length: 1\r\n";
    uploading.write_all(format!("{head}expect: 100-continue\r\n\r\n").as_bytes()).await.unwrap();
    uploading.read_exact(&mut [0]).await.unwrap();

    // Their sizes differ, so that the room which they leave over is sometimes too little for anybody.
    let (mut flood, mut sizes, mut closed) = (JoinSet::new(), (6..23).cycle(), 0);
    while closed < 100 {
        hoard(address, sizes.next().unwrap(), &mut flood).await;
        closed += std::iter::from_fn(|| flood.try_join_next()).count();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for (stream, rest) in [(&mut uploading, "x"), (&mut silent, &format!("{head}\r\nx"))] {
        let mut answer = String::new();
        stream.write_all(rest.as_bytes()).await.unwrap();
        stream.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("got 1"), "{answer}");
    }
}

#[tokio::test]
async fn an_unwelcome_client_that_is_slow_gets_its_refusal() {
    let address = start(8, &Budget::new(MIB)).await;
    let _working = put_to_work(address, 7).await;
    let (mut slow, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
    tokio::time::sleep(Duration::from_millis(1500)).await;
    slow.write_all(b"GET /acme HTTP/1.1\r\n\r\n").await.unwrap();
    slow.read_to_string(&mut answer).await.unwrap();
    assert!(answer.contains("too many connections"), "{answer}");
}

#[tokio::test]
async fn one_tenants_running_calls_over_http2_leave_connections_to_others() {
    let (listener, address) = bind_within(Crowd { connections: 4096, bytes: 4 * MIB }).await;
    tokio::spawn(listener.serve(Measuring(Budget::new(MIB)), Workers::of([Handle::current()])));
    let mut running = Vec::new();
    loop {
        let stream = TokioIo::new(TcpStream::connect(address).await.unwrap());
        let (mut sender, connection) =
            http2::handshake(TokioExecutor::new(), stream).await.unwrap();
        tokio::spawn(connection);
        // Once the second is answered, the first has begun.
        let [first, second] = ["/flood?forever", "/flood"].map(|path| {
            let request = Request::get(format!("http://node{path}")).body(String::new());
            sender.send_request(request.unwrap())
        });
        if second.await.unwrap().status() != StatusCode::OK {
            break;
        }
        running.push((sender, first));
    }
    let answer = post(address, "", 1).await;
    assert!(running.len() > 32 && answer.ends_with("got 1"), "{}: {answer}", running.len());
}

#[tokio::test]
async fn one_tenants_large_open_requests_leave_connections_to_others() {
    let (listener, address) = bind_within(Crowd { connections: 4096, bytes: 4 * MIB }).await;
    tokio::spawn(listener.serve(Measuring(Budget::new(MIB)), Workers::of([Handle::current()])));
    let heads = format!(
        "GET /flood HTTP/1.1\r\n\r\nGET /flood?forever HTTP/1.1\r\nx: {}\r\n\r\n",
        "x".repeat(6000)
    );
    let mut flood = Vec::new();
    for _ in 0..200 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(heads.as_bytes()).await.unwrap();
        let _answered_or_evicted = stream.read(&mut [0]).await;
        flood.push(stream);
    }
    let answer = post(address, "", 1).await;
    assert!(answer.ends_with("got 1"), "{answer}");
}

async fn visit(address: SocketAddr, tenant: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    ask_again(&mut stream, tenant).await;
    stream
}

async fn ask_again(stream: &mut TcpStream, tenant: &str) {
    let mut answer = [0; 1024];
    stream.write_all(format!("GET /{tenant} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let bytes = stream.read(&mut answer).await.unwrap();
    assert!(answer[..bytes].ends_with(b"got 0"), "{}", answer[..bytes].escape_ascii());
}

/// So many come, and then ten seconds pass.
async fn visitors(address: SocketAddr, tenant: &str, count: usize) -> Vec<TcpStream> {
    let mut idle = Vec::new();
    for _ in 0..count {
        idle.push(visit(address, tenant).await);
    }
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    idle
}

#[tokio::test]
async fn a_tenants_idle_connections_give_way_to_its_new_visitors_and_anothers_stays() {
    let address = start(64, &Budget::new(MIB)).await;
    let (mut others, mut shared) = (visit(address, "other").await, visit(address, "other").await);
    ask_again(&mut shared, "acme").await;
    let mut idle = visitors(address, "acme", 40).await;
    let _new = visitors(address, "acme", 40).await;
    assert_eq!(idle[0].read(&mut [0]).await.unwrap(), 0);
    ask_again(&mut others, "other").await;
    ask_again(&mut shared, "acme").await;
}

#[tokio::test]
async fn idle_connections_give_way_to_a_tenant_that_holds_less() {
    let address = start(64, &Budget::new(MIB)).await;
    let _idle = visitors(address, "other", 48).await;
    visitors(address, "acme", 24).await;
}

#[tokio::test]
async fn a_connection_does_not_give_way_while_the_kernel_holds_its_answers() {
    const ANSWERS: usize = 100;
    let address = start(64, &Budget::new(MIB)).await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    let mut slow = socket.connect(address).await.unwrap();
    slow.write_all(&b"GET /acme HTTP/1.1\r\n\r\n".repeat(ANSWERS)).await.unwrap();
    let _idle = [visitors(address, "acme", 48).await, visitors(address, "acme", 48).await];
    let mut answers = Vec::new();
    while answers.windows(5).filter(|it| it == b"got 0").count() < ANSWERS {
        assert!(slow.read_buf(&mut answers).await.unwrap() > 0);
    }
    ask_again(&mut slow, "acme").await;
}

/// Answers each request with how many came before it.
struct Counting(AtomicUsize);

impl Edge for Counting {
    async fn answer(&self, head: &Parts, _: &mut Body, slot: &ConnectionSlot) -> Answer {
        slot.serve(tenant(head.uri.path().trim_start_matches('/')).as_ref()).unwrap();
        answer_of(StatusCode::OK, "text/plain", format!("<{}>", self.0.fetch_add(1, Relaxed)))
    }

    fn refuse(&self, _: &Parts, problem: Problem) -> Answer {
        problem_answer(&problem, false)
    }
}

#[tokio::test]
async fn tenants_take_turns_at_a_thread_however_many_connections_they_have() {
    const FLOOD: usize = 100;
    async fn next_number(stream: &mut TcpStream) -> usize {
        let mut answer = String::new();
        while !answer.ends_with('>') {
            answer.push(stream.read_u8().await.unwrap().into());
        }
        answer[answer.rfind('<').unwrap() + 1..answer.len() - 1].parse().unwrap()
    }
    let (listener, address) = bind(1024).await;
    tokio::spawn(listener.serve(Counting(0.into()), Workers::of([Handle::current()])));
    let mut clients = Vec::new();
    for name in ["flood"; FLOOD].into_iter().chain(["acme"]) {
        let request = format!("GET /{name} HTTP/1.1\r\n\r\n");
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        next_number(&mut stream).await;
        clients.push((stream, request));
    }
    // The listener shares this thread, so all are sent before it reads any.
    for (stream, request) in &clients {
        assert_eq!(stream.try_write(request.as_bytes()).unwrap(), request.len());
    }
    let before = next_number(&mut clients[FLOOD].0).await - clients.len();
    assert!(before < FLOOD / 10, "{before}");
}

#[tokio::test]
async fn tenants_take_turns_at_a_thread_over_http2_too() {
    const FLOOD: usize = 100;
    const STREAMS: u32 = 32;
    /// Hyper's client would write only when its task has a turn of this thread.
    fn requests(path: &str, streams: std::ops::Range<u32>) -> BytesMut {
        let (mut head, mut bytes) = (Vec::new(), BytesMut::new());
        for (name, value) in
            [(":method", "GET"), (":scheme", "http"), (":authority", "node"), (":path", path)]
        {
            encode_plain(name.as_bytes(), value.as_bytes(), &mut head);
        }
        streams.for_each(|it| {
            put_frame(HEADERS, END_HEADERS | END_STREAM, 2 * it + 1, &head, &mut bytes)
        });
        bytes
    }
    async fn next_number(stream: &mut TcpStream) -> usize {
        loop {
            let mut header = [0; 9];
            stream.read_exact(&mut header).await.unwrap();
            let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            stream.read_exact(&mut payload).await.unwrap();
            if let (DATA, [b'<', number @ .., b'>']) = (header[3], &payload[..]) {
                return str::from_utf8(number).unwrap().parse().unwrap();
            }
        }
    }
    let (listener, address) = bind(1024).await;
    tokio::spawn(listener.serve(Counting(0.into()), Workers::of([Handle::current()])));
    let mut clients = Vec::new();
    for path in ["/flood"; FLOOD].into_iter().chain(["/acme"]) {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
        for number in 0..2 {
            stream.write_all(&requests(path, number..number + 1)).await.unwrap();
            next_number(&mut stream).await;
        }
        clients.push((stream, requests(path, 2..2 + STREAMS)));
    }
    // The listener shares this thread, so all are sent before it reads any.
    for (stream, requests) in &clients {
        assert_eq!(stream.try_write(requests).unwrap(), requests.len());
    }
    let before = next_number(&mut clients[FLOOD].0).await - 2 * clients.len();
    assert!(before < FLOOD * STREAMS as usize / 5, "{before}");
    for (stream, _) in &mut clients[..FLOOD] {
        for _ in 0..STREAMS {
            next_number(stream).await;
        }
    }
}
