//! What measures a replay besides its calls: the meters, and the floor that it is compared with.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use torpor_model::Instant;

use super::LEAD_TIME;
use crate::clock;
use crate::cluster::Description;
use crate::entries::Entries;
use crate::figures::Observed;
use crate::floor::Floor;
use crate::load::{Calls, Load};
use crate::meter::cost::Metered;
use crate::meter::{self, Meter};

/// Senders stay connected for this long after their last call, so that a meter sees their sockets.
pub const LINGER: Duration = meter::PERIOD.saturating_mul(2);
/// From one playing of the trace to the next. The last calls end in it, and the meters read.
const PAUSE: Duration = Duration::from_secs(3);

pub struct Instruments {
    nodes: usize,
    floor: Option<Floor>,
    /// Only if the nodes are on this machine, and the cluster file names no forwarders.
    meter: Option<Arc<Meter>>,
}

impl Instruments {
    pub async fn open(
        described: &Description,
        entries: &Entries,
        plays_floor: bool,
    ) -> Result<Self> {
        let calls: Vec<_> = entries.nodes.iter().map(|node| node.calls).collect();
        let (nodes, is_local) = (calls.len(), calls.iter().all(|it| it.ip().is_loopback()));
        if let Some(floor) = described.floors()?.map(Floor::at) {
            if plays_floor {
                floor.settle().await?;
            }
            return Ok(Instruments { nodes, floor: Some(floor), meter: None });
        }
        ensure!(is_local || !plays_floor, "--floor needs a \"floor\" address for each node");
        let floor = if plays_floor { Some(Floor::start(nodes).await?) } else { None };
        let forwarders = floor.as_ref().map_or(&[][..], |floor| &floor.forwarders);
        let meter = is_local.then(|| Meter::start(&calls, forwarders)).transpose();
        let meter = meter.inspect_err(|error| eprintln!("{error:#}")).unwrap_or_default();
        Ok(Instruments { nodes, floor, meter })
    }

    /// Plays the trace on each of the floor's routes, and moves `load.start` to the cluster's turn.
    /// The times follow from the trace alone, so that load tools which began together stay so.
    pub async fn play_floor(&self, load: &mut Load) -> Result<Vec<Observed>> {
        let mut played = Vec::new();
        for route in self.floor.iter().flat_map(Floor::routes) {
            eprintln!("playing the floor with {}", if route.hops { "one hop" } else { "no hop" });
            let (start, floor) = (load.start, load.to_floor(route)?);
            let calls = tokio::task::spawn_blocking(|| floor.run()).await?;
            let Calls { records, samples, .. } = calls.context("the floor")?;
            played.push(Observed { records, samples, start, ..Observed::default() });
            let (planned, earliest) =
                (start + load.plan.duration + PAUSE, clock::now() + LEAD_TIME);
            if planned < earliest {
                eprintln!("the floor overran, so what follows is {:.1?} late", earliest - planned);
            }
            load.start = planned.max(earliest);
            clock::sleep_until(load.start - LEAD_TIME).await;
        }
        Ok(played)
    }

    pub async fn metered_since(&self, time: Instant) -> Result<Metered> {
        let meters = match (&self.meter, &self.floor) {
            (Some(meter), _) => vec![meter.since(time)?],
            (None, Some(floor)) => floor.readings(time).await,
            (None, None) => Vec::new(),
        };
        Ok(Metered { nodes: self.nodes, is_local: self.meter.is_some(), meters })
    }
}
