//! Which tenants are known to exist.
//!
//! Seats, bodies and connections are shared by the tenant's name, which anybody can invent. So names that are
//! not known get only the first half of a node's seats and room between them, and cannot hold on to it by
//! withholding a body. In either case the cluster is asked whether the call's service has ever existed.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use http::request::Parts;
use tokio::sync::Semaphore;
use torpor_cell::now;
use torpor_core::control::ControlRequest;
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Name, Problem, ServiceId};

use super::CallEdge;
use crate::edge::Edge;
use crate::edge::activity::request_weight;

/// A tenant that loses its place to another is asked about again.
const PLACES: usize = 1 << 16;
/// They take a small part of the core's room for control requests.
const QUESTIONS_MAX: usize = 64;
const QUESTION_TIME_MAX: Duration = Duration::from_secs(2);
/// Most bodies have come by then.
const BODY_PATIENCE: Duration = Duration::from_millis(50);

pub(crate) struct KnownTenants {
    marks: Box<[AtomicU32]>,
    hasher: RandomState,
    questions: Arc<Semaphore>,
}

impl Default for KnownTenants {
    fn default() -> KnownTenants {
        KnownTenants {
            marks: (0..PLACES).map(|_| AtomicU32::new(0)).collect(),
            hasher: RandomState::new(),
            questions: Semaphore::new(QUESTIONS_MAX).into(),
        }
    }
}

impl KnownTenants {
    fn place(&self, tenant: &Name) -> (&AtomicU32, u32) {
        let hash = self.hasher.hash_one(tenant);
        (&self.marks[hash as usize % PLACES], (hash >> 32) as u32 | 1)
    }

    pub(super) fn contains(&self, tenant: &Name) -> bool {
        let (place, mark) = self.place(tenant);
        place.load(Relaxed) == mark
    }

    pub(super) fn insert(&self, tenant: &Name) {
        let (place, mark) = self.place(tenant);
        // Threads can share a line of the cache only while none writes to it.
        if place.load(Relaxed) != mark {
            place.store(mark, Relaxed);
        }
    }
}

impl CallEdge {
    pub(super) fn is_crowded(&self) -> bool {
        self.inputs.has_few_seats() || self.room.bodies.used() > self.room.bodies.bound() / 2
    }

    /// For a call that has no seat yet.
    pub(super) async fn prove(
        &self,
        service: &ServiceId,
        head: &Parts,
        by: Instant,
    ) -> Result<(), Problem> {
        let _claim = self.claim_for_nobody(head)?;
        self.ask_about(service, by).await
    }

    /// Memory for a request whose tenant is being looked up.
    pub(super) fn claim_for_nobody(&self, head: &Parts) -> Result<torpor_fair::Permit, Problem> {
        let claim = self.room.bodies.try_acquire(None, Self::TASK_BYTES + request_weight(head));
        Ok(claim.ok_or(Overload::HostNames)?)
    }

    /// For while a body is awaited. It ends only if the call may wait no longer.
    pub(super) async fn doubt(&self, service: &ServiceId) -> Problem {
        while !self.known.contains(&service.tenant) {
            tokio::time::sleep(BODY_PATIENCE).await;
            match self.ask_about(service, Instant::NEVER).await {
                Err(it) if it.code == Code::ServiceNotFound || self.is_crowded() => return it,
                _ => {}
            }
        }
        std::future::pending().await
    }

    async fn ask_about(&self, service: &ServiceId, by: Instant) -> Result<(), Problem> {
        let silent = || {
            Code::RouteUnavailable
                .because(format_args!("no replica can answer for {service} just now"))
        };
        let ask = async {
            let turn = self.known.questions.clone().acquire_owned().await;
            if self.known.contains(&service.tenant) {
                return Ok(());
            }
            // A deleted service has a history too, and its keys are still replayed.
            let request =
                ControlRequest::History { service: service.clone(), after: None, limit: 1 };
            let inputs = self.inputs.clone();
            // The core works on it even if the call is given up.
            let asking = tokio::spawn(async move {
                let _turn = turn;
                inputs.lookup_seat(None)?.ask(request, None).await
            });
            match asking.await.map_err(|_| silent())? {
                Ok(_) => self.known.insert(&service.tenant),
                Err(problem) if problem.code == Code::ServiceNotFound => return Err(problem),
                Err(_) => return Err(silent()),
            }
            Ok(())
        };
        tokio::time::timeout((by - now()).min(QUESTION_TIME_MAX), ask)
            .await
            .map_err(|_| silent())?
    }
}
