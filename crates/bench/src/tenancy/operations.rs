//! Calls with key-value operations or none, with and without keys: their times, CPU and segments.
//!
//! Calls are open-loop and go to any node. A counter must give each confirmed increment its own sum,
//! and end no lower than the highest. A replay must have its first answer's text.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use futures_util::future::try_join_all;
use http::Request;
use http::header::HOST;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_model::call::header;

use crate::clock::{self, PreciseTimer};
use crate::figures::{Ms, show};
use crate::meter::Meter;
use crate::meter::cost::Usage;
use crate::pool::{Pool, Protocol};

pub const CALLED_SERVICES: usize = 30;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Kind {
    /// No operation
    Plain,
    /// Of 100 bytes
    Set,
    Increment,
    Get,
    /// Four, one after another
    Gets,
    /// No operation, and a new key
    Keyed,
    KeyedIncrement,
    /// The last calls with keys, once more
    Replay,
}

/// Calls that differ in their number, which picks their service and their key.
#[derive(Clone)]
struct Load {
    command: Bytes,
    key_prefix: Option<String>,
    rate: u32,
    seconds: u32,
}

/// The time and the guest's text of each call. None if it failed.
type Answers = Vec<Option<(Ms, String)>>;

pub struct Caller {
    pools: Vec<Arc<Pool>>,
    meter: Arc<Meter>,
}

impl Caller {
    /// Returns once every service has been woken.
    pub async fn start(nodes: &[SocketAddr]) -> Result<Caller> {
        let pools = nodes.iter().map(|node| Pool::new(*node, Protocol::Http2)).collect();
        let caller = Caller { pools, meter: Meter::start(nodes, &[])? };
        let load = Load { command: "echo".into(), key_prefix: None, rate: 1000, seconds: 1 };
        caller.send(&load).await.map(|_| caller)
    }

    /// Each `turn` has its own counters and keys.
    pub async fn time(&self, kinds: &[Kind], turn: usize, rate: u32, seconds: u32) -> Result<()> {
        let (mut counters, mut last_keyed) = (Counters::default(), None::<(Load, Answers)>);
        for (place, &kind) in kinds.iter().enumerate() {
            let command = match kind {
                Kind::Plain | Kind::Keyed | Kind::Replay => "echo".into(),
                Kind::Set => format!("kv default set k\n{:100}", ""),
                Kind::Increment | Kind::KeyedIncrement => format!("kv default increment n{turn} 1"),
                Kind::Get => format!("kv default get n{turn}"),
                Kind::Gets => format!("times 4\nkv default get n{turn}"),
            };
            let is_keyed = matches!(kind, Kind::Keyed | Kind::KeyedIncrement | Kind::Replay);
            let key_prefix = is_keyed.then(|| format!("{turn}-{place}"));
            let load = Load { command: command.into(), key_prefix, rate, seconds };
            let (load, firsts) = match last_keyed.take_if(|_| kind == Kind::Replay) {
                Some(last) => last,
                None if kind == Kind::Replay => (load.clone(), self.send(&load).await?),
                None => (load, Answers::new()),
            };
            let answers = self.measure(kind, &load).await?;
            for (number, answer) in answers.iter().enumerate() {
                let (service, text) = (number % CALLED_SERVICES, answer.as_ref().map(|it| &it.1));
                match (kind, text) {
                    (Kind::Set, Some(text)) => ensure!(text == "done", "a set gave {text:?}"),
                    (Kind::Increment | Kind::KeyedIncrement, _) => counters.add(service, text)?,
                    (Kind::Get | Kind::Gets, Some(text)) => counters.read(service, text)?,
                    (Kind::Replay, Some(text)) => {
                        let is_same = firsts[number].as_ref().is_none_or(|first| first.1 == *text);
                        ensure!(is_same, "a replay differs from its first answer");
                    }
                    _ => {}
                }
            }
            if is_keyed {
                last_keyed = Some((load, answers));
            }
        }
        Ok(())
    }

    async fn measure(&self, kind: Kind, load: &Load) -> Result<Answers> {
        let before = self.used()?;
        let answers = self.send(load).await?;
        let Usage { cpu_s, segments } = (self.used()? - before) * (1.0 / answers.len() as f64);
        let failed = answers.iter().filter(|answer| answer.is_none()).count();
        let name = kind.to_possible_value().expect("none is skipped");
        let (name, rate, cpu_us) = (name.get_name(), load.rate, cpu_s * 1e6);
        show(
            &format!("{name}, {rate}/s, {failed} failed, {cpu_us:.0} µs, {segments:.1} segments"),
            answers.iter().map(|answer| answer.as_ref().map_or(Ms(f64::INFINITY), |it| it.0)),
        );
        Ok(answers)
    }

    fn used(&self) -> Result<Usage> {
        Ok(self.meter.since(clock::now())?.last().expect("it has just read").nodes)
    }

    async fn send(&self, load: &Load) -> Result<Answers> {
        let (timer, mut random) = (PreciseTimer::new()?, SmallRng::seed_from_u64(clock::now().0));
        let (mut due, mut calls) = (clock::now(), Vec::new());
        for number in 0..load.rate as usize * load.seconds as usize {
            let gap_s = random.sample::<f64, _>(rand_distr::Exp1) / f64::from(load.rate);
            due = due + Duration::from_secs_f64(gap_s);
            let host = format!("s{}.t.localhost", number % CALLED_SERVICES);
            let mut request = Request::post(format!("http://{host}/")).header(HOST, host);
            if let Some(prefix) = &load.key_prefix {
                request = request.header(header::IDEMPOTENCY_KEY, format!("\"{prefix}-{number}\""));
            }
            let request = request.body(load.command.clone())?;
            let pool = self.pools[random.random_range(0..self.pools.len())].clone();
            timer.sleep_until(due).await?;
            calls.push(tokio::spawn(async move {
                let response = pool.connect().await?.send(request).await?;
                let text = String::from_utf8_lossy(response.body()).into_owned();
                let worked = response.status().is_success() && !text.starts_with("error");
                Ok(worked.then(|| ((clock::now() - due).into(), text)))
            }));
        }
        try_join_all(calls).await?.into_iter().collect()
    }
}

#[derive(Default)]
struct Counters {
    /// Those that each service's confirmed increments gave.
    sums: [BTreeSet<usize>; CALLED_SERVICES],
    unconfirmed: usize,
}

impl Counters {
    fn add(&mut self, service: usize, sum: Option<&String>) -> Result<()> {
        match sum {
            Some(sum) => ensure!(self.sums[service].insert(sum.parse()?), "{sum} came twice"),
            None => self.unconfirmed += 1,
        }
        Ok(())
    }

    fn read(&self, service: usize, text: &str) -> Result<()> {
        let (sums, read) = (&self.sums[service], text.parse().unwrap_or(0));
        let possible = sums.last().copied().unwrap_or(0)..=sums.len() + self.unconfirmed;
        ensure!(possible.contains(&read), "a counter is {read}, and not within {possible:?}");
        Ok(())
    }
}
