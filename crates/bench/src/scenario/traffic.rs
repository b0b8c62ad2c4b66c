//! What a scenario deploys and sends, and the trace that this makes.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use indexmap::IndexMap;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};
use torpor_model::ServiceId;

use crate::clock;
use crate::trace::{CallLine, ChangeLine, Kind, Line};

const BODY_BYTES: u32 = 200;
const DEADLINE_MS: u32 = 1000;

/// Services of one kind, dealt out among tenants that have no others.
#[derive(Clone)]
pub struct Fleet {
    pub kind: Kind,
    pub services: Vec<ServiceId>,
}

impl Fleet {
    pub fn new(name: &str, kind: Kind, services: u32, tenants: u32) -> Fleet {
        let label = |text: String| text.parse().expect("a word and a number are a name");
        let id = |index| ServiceId {
            tenant: label(format!("{name}{}", index % tenants)),
            service: label(format!("s{index}")),
        };
        Fleet { kind, services: (0..services).map(id).collect() }
    }
}

/// Poisson arrivals at some services, which take turns.
#[derive(Clone)]
pub struct Stream<'a> {
    pub kind: Kind,
    pub services: &'a [ServiceId],
    /// Seconds from the phase's start.
    pub during: Range<f64>,
    pub calls: usize,
    pub work: Duration,
    pub deadline_ms: u32,
    pub keyed: bool,
    /// The services do not take turns, but are drawn by Zipf's law.
    pub skewed: bool,
}

impl<'a> Stream<'a> {
    pub fn new(fleet: &'a Fleet, per_second: u32, during: Range<f64>) -> Stream<'a> {
        Stream {
            kind: fleet.kind,
            services: &fleet.services,
            calls: (f64::from(per_second) * (during.end - during.start)).round() as usize,
            during,
            work: Duration::ZERO,
            deadline_ms: DEADLINE_MS,
            keyed: false,
            skewed: false,
        }
    }

    /// Given how many there are, Poisson arrivals are random gaps stretched to fit.
    fn times_us(&self, random: &mut SmallRng) -> Vec<u64> {
        let mut total = 0.0;
        let mut next = || {
            total += random.sample::<f64, _>(Exp1);
            total
        };
        let sums: Vec<f64> = (0..self.calls).map(|_| next()).collect();
        let (total, Range { start, end }) = (next(), &self.during);
        sums.iter().map(|sum| ((start + (end - start) * sum / total) * 1e6) as u64).collect()
    }
}

/// What is sent at once.
#[derive(Default)]
pub struct Phase<'a> {
    pub streams: Vec<Stream<'a>>,
    /// New services, all uploaded at time 0.
    pub uploads: &'a [ServiceId],
}

impl Phase<'_> {
    /// Returns the trace, and the stream of each of its calls. `serial` differs between phases.
    pub fn trace(&self, serial: u64, size_kb: u32) -> Result<(File, Vec<usize>)> {
        let mut file = BufWriter::new(tempfile::tempfile()?);
        let mut write = |line: Line| -> Result<()> {
            serde_json::to_writer(&mut file, &line)?;
            Ok(file.write_all(b"\n")?)
        };
        let called = self.streams.iter().flat_map(|it| it.services.iter().map(|id| (id, it.kind)));
        for (id, kind) in called.collect::<IndexMap<_, _>>() {
            let ServiceId { tenant, service } = id.clone();
            write(Line::Service { tenant, service, kind, size_kb })?;
        }
        for ServiceId { tenant, service } in self.uploads.iter().cloned() {
            write(Line::Deploy(ChangeLine { at_us: 0, tenant, service, size_kb: None }))?;
        }
        let arrivals = self.arrivals(serial);
        for (number, &(at_us, stream, turn)) in arrivals.iter().enumerate() {
            let Stream { services, work, deadline_ms, keyed, .. } = self.streams[stream];
            let ServiceId { tenant, service } = services[turn % services.len()].clone();
            let key = || format!("{:x}-{serial}-{number}", clock::run_id()).parse();
            let (call_id, work_us) = (keyed.then(key).transpose()?, work.as_micros() as u32);
            let body_bytes = BODY_BYTES;
            let call =
                CallLine { at_us, tenant, service, body_bytes, work_us, deadline_ms, call_id };
            write(Line::Call(call))?;
        }
        Ok((file.into_inner()?, arrivals.into_iter().map(|(_, stream, _)| stream).collect()))
    }

    /// Each call's time, stream and turn within it, in order of time.
    fn arrivals(&self, seed: u64) -> Vec<(u64, usize, usize)> {
        let (mut random, mut arrivals) = (SmallRng::seed_from_u64(seed), Vec::new());
        for (index, stream) in self.streams.iter().enumerate() {
            let times = stream.times_us(&mut random).into_iter().enumerate();
            let ranks = Zipf::new(stream.services.len().max(1) as f64, 1.0).expect("it has a rank");
            let mut pick =
                |turn| if stream.skewed { random.sample(ranks) as usize - 1 } else { turn };
            arrivals.extend(times.map(|(turn, at_us)| (at_us, index, pick(turn))));
        }
        arrivals.sort();
        arrivals
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::plan::Plan;

    #[test]
    fn a_stream_calls_each_service_in_turn_within_its_time() {
        let (cold, warm) = (Fleet::new("a", Kind::Echo, 500, 7), Fleet::new("b", Kind::Cpu, 3, 1));
        let streams = vec![Stream::new(&warm, 10, 0.0..3.0), Stream::new(&cold, 500, 1.0..2.0)];
        let (trace, streams) = Phase { streams, ..Phase::default() }.trace(1, 72).unwrap();
        assert_eq!(Plan::read(&trace, 1).unwrap().calls, 530);
        let (mut streams, mut woken) = (streams.into_iter(), HashSet::new());
        crate::trace::read(&trace, |line| {
            if let Line::Call(call) = line
                && streams.next() == Some(1)
            {
                assert!((1_000_000..2_000_000).contains(&call.at_us));
                assert!(woken.insert(call.service));
            }
            Ok(())
        })
        .unwrap();
        assert_eq!(woken.len(), 500);
    }
}
