//! How many connections there may be, and whose they are.
//!
//! An HTTP/1 connection counts for the tenant of its latest request, because it carries only one
//! request at a time. Beyond the bound, a few more connections are accepted only to be told so.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use http::Version;
use http::request::Parts;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use torpor_model::{Name, Problem};

use super::closing::{Closing, HANDSHAKES_END_WITHIN, ignore_new_connections};
use super::{Certificates, Client, Edge, Proxies, connection};
use crate::metrics::Level;
use crate::net::{self, Backlog};
use crate::shares::{Claim, Shares, no_room_for};
use crate::workers::Workers;

/// One in this many connections is kept for refusals.
const REFUSING_SHARE: usize = 8;

pub(crate) struct Listener {
    socket: TcpListener,
    refusing: Arc<Semaphore>,
    occupancy: Arc<Occupancy>,
    certificates: Option<Arc<Certificates>>,
    proxies: Proxies,
}

pub(crate) struct Occupancy {
    backlog: Backlog,
    serving: Arc<Semaphore>,
    serving_max: usize,
    tenants: Shares,
    closing: Arc<Closing>,
}

/// One connection's place.
pub(crate) struct Occupant {
    _permit: OwnedSemaphorePermit,
    unwelcome: bool,
    /// Whether what it carries is hidden from the network.
    pub(super) private: bool,
    pub(super) client: Client,
    pub(super) closing: Arc<Closing>,
    tenants: Shares,
    charge: Mutex<Charge>,
}

enum Charge {
    Nobody,
    Tenant(Claim),
    OverShare,
}

impl Listener {
    pub fn new(socket: TcpListener, connections_max: usize) -> io::Result<Listener> {
        let refusing_max = connections_max / REFUSING_SHARE;
        let serving_max = connections_max - refusing_max;
        let occupancy = Arc::new(Occupancy {
            backlog: Backlog::of(&socket)?,
            serving: Arc::new(Semaphore::new(serving_max)),
            serving_max,
            tenants: Shares::new(serving_max),
            closing: Arc::default(),
        });
        let refusing = Arc::new(Semaphore::new(refusing_max));
        Ok(Listener {
            socket,
            refusing,
            occupancy,
            certificates: None,
            proxies: Proxies::default(),
        })
    }

    /// The same port then takes TLS too.
    pub fn with_tls(self, certificates: &Arc<Certificates>) -> Listener {
        Listener { certificates: Some(certificates.clone()), ..self }
    }

    pub fn behind(self, proxies: Proxies) -> Listener {
        Listener { proxies, ..self }
    }

    pub fn occupancy(&self) -> Arc<Occupancy> {
        self.occupancy.clone()
    }

    /// Returns after [`Occupancy::close`], once its connections have ended.
    pub async fn serve(self, edge: impl Edge, workers: Workers) {
        let closed = async {
            self.occupancy.closing.begun().await;
            if let Err(error) = ignore_new_connections(&self.socket) {
                tracing::warn!(event = "ListenerClosesAbruptly", %error, "connections may be reset as the listener closes");
            }
            tokio::time::sleep(HANDSHAKES_END_WITHIN).await;
        };
        tokio::select! {
            biased;
            () = self.accept(edge, workers) => {}
            () = closed => {}
        }
        drop(self.socket);
        let Occupancy { serving, serving_max, .. } = &*self.occupancy;
        let _all_places = serving.acquire_many(*serving_max as u32).await;
    }

    async fn accept(&self, edge: impl Edge, workers: Workers) {
        let (edge, http) = (Arc::new(edge), Arc::new(connection::protocols()));
        loop {
            let socket = net::accept(&self.socket).await.into_std();
            let (Ok(socket), Some(occupant)) = (socket, self.occupy()) else { continue };
            let (edge, http) = (edge.clone(), http.clone());
            let (certificates, proxies) = (self.certificates.clone(), self.proxies.clone());
            workers.spawn(async move {
                // A socket is watched by the runtime that it is made in.
                if let Ok(socket) = TcpStream::from_std(socket) {
                    connection::serve(socket, certificates, proxies, occupant, &http, edge).await;
                }
            });
        }
    }

    fn occupy(&self) -> Option<Occupant> {
        let (_permit, unwelcome) = match self.occupancy.serving.clone().try_acquire_owned() {
            Ok(permit) => (permit, false),
            Err(_) => (self.refusing.clone().try_acquire_owned().ok()?, true),
        };
        let tenants = self.occupancy.tenants.clone();
        Some(Occupant {
            _permit,
            unwelcome,
            private: false,
            client: Client::default(),
            closing: self.occupancy.closing.clone(),
            tenants,
            charge: Mutex::new(Charge::Nobody),
        })
    }
}

impl Occupancy {
    pub fn close(&self) {
        self.closing.begin();
    }

    pub fn levels(
        &self,
        backlog: &'static str,
        connections: &'static str,
    ) -> impl Iterator<Item = Level> + use<> {
        let connections = Level::of_permits(connections, &self.serving, self.serving_max);
        self.backlog.level(backlog).into_iter().chain([connections])
    }
}

impl Occupant {
    /// Counts the connection for the tenant of this request.
    pub(super) fn serve(&self, head: &Parts, tenant: Option<&Name>) -> Result<(), Problem> {
        if head.version == Version::HTTP_2 {
            return Ok(());
        }
        let mut charge = self.charge();
        if !matches!(&*charge, Charge::Tenant(claim) if claim.tenant().as_ref() == tenant) {
            *charge = Charge::OverShare;
            let claim = self.tenants.try_claim(tenant.cloned(), 1);
            *charge = Charge::Tenant(claim.ok_or_else(|| no_room_for("connections"))?);
        }
        Ok(())
    }

    /// It was accepted only to be refused.
    pub(super) fn is_unwelcome(&self) -> bool {
        self.unwelcome
    }

    pub(super) fn must_leave(&self) -> bool {
        self.unwelcome || self.closing.has_begun() || matches!(*self.charge(), Charge::OverShare)
    }

    fn charge(&self) -> MutexGuard<'_, Charge> {
        self.charge.lock().expect("a panic ends the process")
    }
}
