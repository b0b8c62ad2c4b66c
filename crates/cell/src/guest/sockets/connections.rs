//! A call's connections. Each has a task, which lasts until the node has written the guest's last byte.
//!
//! A write or a close never waits for the node, and still nothing that was written is lost: a guest
//! that returns keeps its cell until these tasks have ended.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::task::AbortHandle;
use torpor_model::host_call::socket::SocketCall;
use wasmtime_wasi::runtime::{AbortOnDropJoinHandle, spawn};

use super::{Awaited, ask};
use crate::guest::Stream;
use crate::guest::host_link::HostLink;
use crate::guest::memory::Counted;

/// For a server that has stopped reading. It leaves time to renew any lease.
const LINGER_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(in crate::guest) struct Connections(Mutex<Vec<Connection>>);

struct Connection {
    stream: Weak<Stream>,
    task: AbortOnDropJoinHandle<()>,
}

impl Connections {
    /// With a handle that calls the attempt off.
    pub(super) fn open(
        link: &Arc<HostLink>,
        to: SocketAddr,
    ) -> (Awaited<Arc<Stream>>, AbortHandle) {
        let ((connected, settle), stream) = (Awaited::new(), Stream::for_connection(link));
        let (weak, own_link) = (Arc::downgrade(&stream), link.clone());
        let task = spawn(Counted::new(link.holding.clone(), async move {
            let reply = ask(&own_link, (SocketCall::Connect(to), to), Some(&stream)).await;
            if reply.is_ok() {
                stream.open_window()
            } else {
                stream.close()
            }
            settle(&own_link, reply.map(|_| stream.clone()));
            stream.delivered().await;
        }));
        let (abort, mut all) = (task.abort_handle(), link.connections.all());
        if all.len() == all.capacity() {
            all.retain(|it| !it.task.is_finished());
            let open = all.len();
            all.reserve(open);
        }
        all.push(Connection { stream: weak, task });
        (connected, abort)
    }

    pub fn is_empty(&self) -> bool {
        self.all().is_empty()
    }

    /// For a guest that has returned. Closes them, and waits until the node has written the rest.
    pub async fn linger(link: &HostLink) {
        let all = std::mem::take(&mut *link.connections.all());
        let close = |it: &Connection| it.stream.upgrade().is_some_and(|it| it.end_connection());
        let open = Vec::from_iter(all.into_iter().filter(close));
        let delivered = async {
            for mut connection in open {
                _ = (&mut *connection.task).await;
            }
        };
        tokio::select! {
            biased;
            () = delivered => {}
            () = link.sleep(LINGER_MAX) => {
                link.remark("reset a connection, as its server did not take the guest's last bytes")
            }
        }
    }

    pub fn hang_up(&self) {
        self.all().clear();
    }

    fn all(&self) -> MutexGuard<'_, Vec<Connection>> {
        self.0.lock().expect("a panic ends the host")
    }
}
