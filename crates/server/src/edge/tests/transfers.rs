//! Uploads and answers that stall.

use super::*;
use crate::budget::tie;
use crate::responses::Wanted;

/// Reads a body, and answers with a megabyte. Both take the memory of the tenant that the path names.
struct Generous(Budget);

impl Edge for Generous {
    async fn answer(&self, head: &Parts, body: &mut Body, _: &ConnectionSlot) -> Answer {
        let tenant = tenant(head.uri.path().trim_start_matches('/'));
        body.count_for(tenant.as_ref().unwrap());
        match body.read(MIB, 10 * WAIT_MAX, self.0.open(tenant.clone())).await {
            Ok(_) => Answer::new(tie(vec![0; MIB], self.0.try_acquire(tenant, MIB).unwrap())),
            Err(problem) => self.refuse(head, problem),
        }
    }

    fn refuse(&self, _: &Parts, problem: Problem) -> Answer {
        problem_answer(&problem, false)
    }
}

type Upload = StreamBody<futures_util::stream::BoxStream<'static, std::io::Result<Frame<Bytes>>>>;

/// Its body ends when the sender is dropped.
fn upload(tenant: &str) -> (Request<Upload>, oneshot::Sender<()>) {
    let (end, ended) = oneshot::channel();
    let piece = || Ok(Frame::data(Bytes::from_static(b"piece")));
    let last =
        futures_util::stream::once(
            async move { ended.await.map_or_else(|_| piece(), |()| piece()) },
        );
    let body = futures_util::StreamExt::chain(futures_util::stream::iter([piece()]), last);
    let request = Request::post(format!("http://node/{tenant}"));
    (request.body(StreamBody::new(Box::pin(body) as _)).unwrap(), end)
}

fn whole(tenant: &str) -> Request<Upload> {
    upload(tenant).0
}

async fn generous() -> (SocketAddr, Budget, std::sync::Arc<ConnectionTable>) {
    let ((listener, address), budget) = (bind(64).await, Budget::new(64 * MIB));
    let table = listener.connection_table();
    tokio::spawn(listener.serve(Generous(budget.clone()), Workers::of([Handle::current()])));
    (address, budget, table)
}

/// Each stream's window holds a small part of an answer.
async fn connect(address: SocketAddr) -> http2::SendRequest<Upload> {
    let stream = TokioIo::new(TcpStream::connect(address).await.unwrap());
    let mut builder = http2::Builder::new(TokioExecutor::new());
    let (sender, connection) =
        builder.initial_stream_window_size(16 << 10).handshake(stream).await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn until(mut is_so: impl FnMut() -> bool) {
    let wait = async {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(WAIT_MAX, wait).await.unwrap();
}

#[tokio::test]
async fn an_answer_that_is_not_taken_costs_only_its_own_stream() {
    let (address, budget, _) = generous().await;
    let mut sender = connect(address).await;
    let (request, end) = upload("other");
    let other = sender.send_request(request);
    let untaken = sender.send_request(whole("lazy")).await.unwrap();
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(61)).await;
    tokio::time::resume();
    until(|| budget.held(&tenant("lazy")) == 0).await;

    assert!(untaken.collect().await.is_err());
    drop(end);
    assert_eq!(other.await.unwrap().collect().await.unwrap().to_bytes().len(), MIB);
}

#[tokio::test]
async fn stalled_transfers_of_a_tenant_give_up_their_memory_and_anothers_stay() {
    let (address, budget, table) = generous().await;
    let mut sender = connect(address).await;
    let (request, _end) = upload("acme");
    let unfinished = sender.send_request(request);
    let _untaken = sender.send_request(whole("acme")).await.unwrap();
    let (request, end) = upload("other");
    let other = sender.send_request(request);
    until(|| budget.held(&tenant("other")) > 0 && budget.held(&tenant("acme")) > MIB).await;
    // It stands for the response that wants memory.
    let _running = budget.try_acquire(tenant("acme"), MIB).unwrap();
    let mut http1 = TcpStream::connect(address).await.unwrap();
    http1.write_all(&b"GET /acme HTTP/1.1\r\n\r\n".repeat(64)).await.unwrap();
    http1.read_exact(&mut [0]).await.unwrap();

    until(|| {
        let wanted =
            Wanted { tenant: tenant("acme"), bytes: usize::MAX, stalled_for: Duration::ZERO };
        table.reclaim(wanted);
        budget.held(&tenant("acme")) == MIB
    })
    .await;
    assert_eq!(unfinished.await.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
    drop(end);
    assert_eq!(other.await.unwrap().collect().await.unwrap().to_bytes().len(), MIB);
}

#[tokio::test]
async fn no_transfer_is_given_up_for_another_tenant() {
    let (address, _, table) = generous().await;
    let download = connect(address).await.send_request(whole("acme")).await.unwrap();
    let wanted = Wanted { tenant: tenant("other"), bytes: usize::MAX, stalled_for: Duration::ZERO };
    table.reclaim(wanted);
    assert_eq!(download.collect().await.unwrap().to_bytes().len(), MIB);
}

#[tokio::test(start_paused = true)]
async fn a_transfer_in_large_steps_makes_headway_and_a_trickle_does_not() {
    use crate::edge::activity::{Shared, Stage};
    for (bytes, pause_ms, makes_headway) in [(64 << 10, 1500, true), (1, 40, false)] {
        let activity = Shared::new();
        activity.lock().begin_poll(std::task::Waker::noop());
        let mut exchange = activity.begin(Stage::Uploading, 0).0;
        exchange.begin_transfer(false, 0);
        for _ in 0..120_000 / pause_ms {
            exchange.note_progress(bytes);
            tokio::time::advance(Duration::from_millis(pause_ms)).await;
        }
        let (mut activity, now) = (activity.lock(), tokio::time::Instant::now());
        assert_eq!(activity.candidate(now).unwrap().makes_headway, makes_headway);
        assert_eq!(activity.laggards(now).count(), usize::from(!makes_headway));
    }
}
