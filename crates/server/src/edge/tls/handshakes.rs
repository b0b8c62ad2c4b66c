//! The dear part of a TLS handshake, which runs on threads of its own and not among the calls.
//!
//! A signature with RSA 4096 takes as long as hundreds of calls. Tenants share those threads by the time that
//! their handshakes take, and the threads rank below the guests.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use rustls::{HandshakeKind, ServerConfig};
use tokio::sync::Notify;
use tokio_rustls::StartHandshake;
use tokio_rustls::server::TlsStream;
use torpor_cell::now;
use torpor_fair::{Budget, Tenant};

use crate::edge::arrival::Arrivals;
use crate::edge::linger::Lingering;
use crate::pool::Pool;

/// Between that of the guests and that of the compilers.
const NICENESS: i32 = 10;

/// The listeners' connections bound those that wait.
pub(crate) struct Handshakes {
    threads: Pool,
    turns: Budget,
}

struct Stirred(Notify);

impl Wake for Stirred {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Handshakes {
    pub fn start(threads: usize) -> io::Result<Handshakes> {
        let turns = Budget::unshared(threads);
        Ok(Handshakes { threads: Pool::start_below("handshakes", threads, NICENESS)?, turns })
    }

    /// Answers a client's hello, and completes its handshake.
    pub(super) async fn finish(
        &self,
        tenant: Tenant,
        start: StartHandshake<Lingering>,
        config: Arc<ServerConfig>,
        arrivals: &mut Arrivals,
    ) -> io::Result<TlsStream<Lingering>> {
        let answer = move || {
            let mut kind = None;
            (start.into_stream_with(config, |it| kind = it.handshake_kind()), kind)
        };
        let (mut rest, kind) = self.in_turn(&tenant, answer).await;
        if kind != Some(HandshakeKind::FullWithHelloRetryRequest) {
            return rest.await;
        }
        // The signature follows a second hello, which any read may complete.
        let stirred = Arc::new(Stirred(Notify::new()));
        loop {
            let waker = Waker::from(stirred.clone());
            let step = move || (Pin::new(&mut rest).poll(&mut Context::from_waker(&waker)), rest);
            arrivals.pause();
            rest = match self.in_turn(&tenant, step).await {
                (Poll::Ready(stream), _) => return stream,
                (Poll::Pending, rest) => rest,
            };
            arrivals.opened(true);
            stirred.0.notified().await;
        }
    }

    pub async fn in_turn<T: Send + 'static>(
        &self,
        tenant: &Tenant,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.turns.acquire(tenant.clone(), 1, now()).await;
        self.threads.run(move || turn.spend(now, work)).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::sync::mpsc::sync_channel;
    use std::time::Duration;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;
    use crate::budget::tests::tenant;

    #[tokio::test]
    async fn a_handshake_passes_another_tenants_flood() {
        let (handshakes, order) = (Handshakes::start(1).unwrap(), Arc::new(Mutex::new(Vec::new())));
        let ((release, released), flood) = (sync_channel::<()>(0), tenant("flood"));
        let mut first = Box::pin(handshakes.in_turn(&flood, move || {
            released.recv().unwrap_err();
            std::thread::sleep(Duration::from_millis(1));
        }));
        assert!((&mut first).now_or_never().is_none());
        let shake = async |name: &'static str| {
            let order = order.clone();
            handshakes.in_turn(&tenant(name), move || order.lock().unwrap().push(name)).await
        };
        let mut rest = join_all(["flood"; 20].into_iter().chain(["modest"]).map(shake));
        assert!((&mut rest).now_or_never().is_none());
        drop(release);
        rest.await;
        assert_eq!(order.lock().unwrap()[0], "modest");
    }
}
