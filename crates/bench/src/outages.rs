//! Finds out when each node was unwell, if somebody else injects the faults.
//!
//! Each node is asked for `/healthz` on one connection. It was well between two prompt answers,
//! unless that connection broke. A node that is only cut off from its peers still answers, so its
//! calls are judged. An outage's recorded interval covers all of it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, header::HOST};
use tokio::sync::watch;
use tokio::task::JoinSet;
use torpor_check::history::{Fault, FaultKind};
use torpor_model::Instant;

use crate::clock;
use crate::entries::Entries;
use crate::pool::{Pool, Protocol};

/// Between probes, and the longest that one may take. A freeze of twice this is always seen.
const INTERVAL: Duration = Duration::from_millis(250);

pub struct Outages {
    stop: watch::Sender<bool>,
    probers: JoinSet<Vec<Fault>>,
}

impl Outages {
    pub fn watch(entries: &Entries) -> Outages {
        let (stop, mut probers) = (watch::Sender::new(false), JoinSet::new());
        for (node, entry) in (0..).zip(&entries.nodes) {
            let pool = Pool::verifying(entry.control, Protocol::Http1, entry.control_tls.as_ref());
            probers.spawn(probe_until(stop.subscribe(), node, pool));
        }
        Outages { stop, probers }
    }

    /// Probes each node once more, so that no call has ended after its last probe began.
    pub async fn finish(self) -> Vec<Fault> {
        self.stop.send_replace(true);
        self.probers.join_all().await.concat()
    }
}

async fn probe_until(stop: watch::Receiver<bool>, node: u32, pool: Arc<Pool>) -> Vec<Fault> {
    let mut health = Health { node, well_at: None, outages: Vec::new() };
    loop {
        let (is_last, start) = (*stop.borrow(), clock::now());
        let probe = tokio::time::timeout(INTERVAL, probe(&pool)).await.unwrap_or(Probe::Failed);
        health.note(probe, start, clock::now());
        if is_last {
            return health.outages;
        }
        clock::sleep_until(start + INTERVAL).await;
    }
}

#[derive(Clone, Copy)]
enum Probe {
    Answered,
    /// Answered on a new connection. The node may have restarted since the last probe.
    Reconnected,
    Failed,
}

async fn probe(pool: &Arc<Pool>) -> Probe {
    let Ok(connection) = pool.connect().await else { return Probe::Failed };
    let answered = if connection.is_new { Probe::Reconnected } else { Probe::Answered };
    let request = Request::get("/healthz").header(HOST, pool.address.to_string());
    let request = request.body(Bytes::new()).expect("an address is a valid host");
    connection.send(request).await.map_or(Probe::Failed, |_| answered)
}

struct Health {
    node: u32,
    /// When the last probe that was answered began.
    well_at: Option<Instant>,
    /// One that goes on has no end yet.
    outages: Vec<Fault>,
}

impl Health {
    fn note(&mut self, probe: Probe, start: Instant, end: Instant) {
        let is_well = match probe {
            Probe::Answered => true,
            Probe::Reconnected => self.well_at.is_none(),
            Probe::Failed => false,
        };
        match self.outages.last_mut().filter(|outage| outage.end == Instant::NEVER) {
            Some(outage) if is_well => outage.end = end,
            None if !is_well => self.outages.push(Fault {
                node: self.node,
                kind: FaultKind::Slow,
                start: self.well_at.unwrap_or(start),
                end: Instant::NEVER,
                in_force: None,
            }),
            _ => {}
        }
        if !matches!(probe, Probe::Failed) {
            self.well_at = Some(start);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Probe::*;
    use super::*;
    use crate::mock;

    /// Each probe begins at a multiple of 10, and takes 1.
    fn outages(probes: &[Probe]) -> Vec<(u64, u64)> {
        let mut health = Health { node: 0, well_at: None, outages: Vec::new() };
        for (at, probe) in (0..).step_by(10).zip(probes) {
            health.note(*probe, Instant(at), Instant(at + 1));
        }
        health.outages.iter().map(|it| (it.start.0, it.end.0)).collect()
    }

    #[test]
    fn an_outage_lasts_from_one_good_probe_to_the_next() {
        assert_eq!(outages(&[Reconnected, Answered, Answered]), []);
        assert_eq!(outages(&[Reconnected, Answered, Failed, Reconnected, Answered]), [(10, 41)]);
        assert_eq!(outages(&[Reconnected, Answered, Reconnected, Answered]), [(10, 31)]);
        assert_eq!(outages(&[Failed, Reconnected, Failed]), [(0, 11), (10, Instant::NEVER.0)]);
    }

    #[tokio::test]
    async fn a_probe_tells_a_restart_from_a_node_that_went_on() {
        let listener = mock::Listener::bind();
        let pool = Pool::new(listener.address(), Protocol::Http1);
        let node = std::thread::spawn(move || {
            for answers in [2, 1] {
                let mut client = listener.accept();
                for _ in 0..answers {
                    client.read_request();
                    client.refuse();
                }
            }
        });
        assert!(matches!(probe(&pool).await, Reconnected));
        assert!(matches!(probe(&pool).await, Answered));
        // It may meet the old connection before it has seen that it is closed.
        let after_restart = match probe(&pool).await {
            Failed => probe(&pool).await,
            answered => answered,
        };
        assert!(matches!(after_restart, Reconnected));
        node.join().unwrap();
        assert!(matches!(probe(&pool).await, Failed));
    }
}
