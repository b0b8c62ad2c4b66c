//! Accepts connections while there is room for them, and gives each to a thread.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};

use super::closing::{HANDSHAKES_END_WITHIN, refuse_new_connections};
use super::{
    Certificates, ConnectionTable, Crowd, Edge, History, Passed, Proxies, connection, roaming,
};
use crate::net::{self, Backlog};
use crate::workers::{Workers, is_flooded};

/// Without it the kernel would take megabytes of answers for each client that reads none.
const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// For each thread. The others wait in the kernel, where they delay no connection that is being served.
const ACCEPTS_PER_PASS: usize = 64;
/// So a thread that is busy with a flood cannot keep newcomers out.
const PASS_WAIT_MAX: Duration = Duration::from_millis(50);

pub(crate) struct Listener {
    socket: TcpListener,
    table: Arc<ConnectionTable>,
    certificates: Option<Arc<Certificates>>,
    proxies: Proxies,
    inherited: Option<Vec<Passed>>,
}

impl Listener {
    pub fn new(socket: TcpListener, bound: Crowd) -> io::Result<Listener> {
        // Its connections inherit this.
        SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        let table = Arc::new(ConnectionTable::new(Backlog::of(&socket)?, bound));
        Ok(Listener {
            socket,
            table,
            certificates: None,
            proxies: Proxies::default(),
            inherited: None,
        })
    }

    /// The same port then takes TLS too.
    pub fn with_tls(self, certificates: &Arc<Certificates>) -> Listener {
        Listener { certificates: Some(certificates.clone()), ..self }
    }

    pub fn behind(self, proxies: Proxies) -> Listener {
        Listener { proxies, ..self }
    }

    /// Some if the program has taken over from another. It serves these before it accepts any.
    pub fn inheriting(self, inherited: Option<Vec<Passed>>) -> Listener {
        Listener { inherited, ..self }
    }

    pub fn connection_table(&self) -> Arc<ConnectionTable> {
        self.table.clone()
    }

    /// Returns after [`ConnectionTable::close`], once its connections have ended, or as soon as it passes them on.
    pub async fn serve(self, edge: impl Edge, workers: Workers) {
        self.serve_shared(Arc::new(edge), workers).await;
    }

    pub async fn serve_shared(mut self, edge: Arc<impl Edge>, workers: Workers) {
        let (inherited, passing) = (self.inherited.take(), &self.table.passing);
        if inherited.is_some() {
            self.table.catching_up.begin(workers.main_threads());
        }
        let closed = async {
            self.table.listener_closing.begun().await;
            if passing.has_begun() {
                return;
            }
            if let Err(error) = refuse_new_connections(&self.socket) {
                tracing::warn!(event = "ListenerClosesAbruptly", %error, "connections may be reset as the listener closes");
            }
            tokio::time::sleep(HANDSHAKES_END_WITHIN).await;
        };
        tokio::select! {
            biased;
            () = self.accept(inherited.unwrap_or_default(), edge, workers) => {}
            () = closed => {}
        }
        drop(self.socket);
        if !passing.has_begun() {
            self.table.vacated().await;
        }
    }

    async fn accept(&self, mut inherited: Vec<Passed>, edge: Arc<impl Edge>, workers: Workers) {
        let http = Arc::new(connection::http1());
        let mut accepted = 0;
        loop {
            if accepted == ACCEPTS_PER_PASS * workers.main_threads() {
                let _it_may_be_busy =
                    tokio::time::timeout(PASS_WAIT_MAX, workers.await_pass()).await;
                accepted = 0;
            }
            let (socket, history) = match inherited.pop() {
                Some(Passed { socket, history }) => (Ok(socket), history),
                None => {
                    accepted += 1;
                    (net::accept(&self.socket).await.into_std(), History::default())
                }
            };
            let Ok(socket) = socket else { continue };
            let slot = self.table.admit().await;
            let (edge, http) = (edge.clone(), http.clone());
            let (certificates, proxies) = (self.certificates.clone(), self.proxies.clone());
            roaming::spawn(workers.place(), is_flooded, async move {
                // A socket is watched by the runtime that it is made in.
                if let Ok(socket) = TcpStream::from_std(socket) {
                    connection::serve((socket, history), certificates, proxies, slot, &http, edge)
                        .await;
                }
            });
        }
    }
}
