//! Times commits, reads and opening on a real disk: `measure <empty folder> [services]`.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use torpor_core::disk::{GroupWrite, LogEntry, LogPosition, Read, ReadResult, Write};
use torpor_core::map::{GroupId, NodeId};
use torpor_core::state::{ChangeCommand, Command, Found, GroupTime, Query, Receipt};
use torpor_model::activation::ComponentFacts;
use torpor_model::api::Change;
use torpor_model::{Digest, Generation, Revision, ServiceId};
use torpor_store::{Options, RealDisk, Store};

const GROUP: GroupId = GroupId(1);
const SERVICES: u64 = 100_000;
const BATCH_SERVICES: u64 = 250;
const SAMPLES: u64 = 2000;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn main() -> Outcome {
    let mut arguments = std::env::args().skip(1);
    let folder = PathBuf::from(arguments.next().ok_or("name an empty folder")?);
    let services = arguments.next().map_or(Ok(SERVICES), |count| count.parse())?;
    let open = || -> Outcome<Store> {
        let disk = RealDisk::new(&folder.join("data"), &folder.join("witness"), |_| true)?;
        Ok(Store::open(Arc::new(disk), &Options::new(Digest::of(b"measure"), NodeId(1), 0))?.store)
    };

    let store = open()?;
    let batches = services / BATCH_SERVICES;
    time("durable commit of a batch", 0..batches, |batch| {
        let log = deploys(batch * BATCH_SERVICES..(batch + 1) * BATCH_SERVICES);
        let compact = log.last().map(|entry| entry.position);
        commit(
            &store,
            GroupWrite { append: log.clone(), apply: log, compact, ..Default::default() },
        )
    })?;
    let services = batches * BATCH_SERVICES;
    println!("{} bytes per service", folder.join("data/store").metadata()?.len() / services);
    drop(store);
    time("open from a cold page cache", 0..3, |_| open().map(drop))?;

    let store = open()?;
    time("read a route", 0..10 * SAMPLES, |sample| read(&store, sample * 7919 % services))?;
    time("read it again", 0..10 * SAMPLES, |_| read(&store, 0))?;
    time("durable append of one deploy", services..services + SAMPLES, |number| {
        commit(&store, GroupWrite { append: deploys(number..number + 1), ..Default::default() })
    })?;
    time("non-durable apply of it", services..services + SAMPLES, |number| {
        commit(&store, GroupWrite { apply: deploys(number..number + 1), ..Default::default() })
    })
}

fn time(what: &str, samples: std::ops::Range<u64>, run: impl Fn(u64) -> Outcome) -> Outcome {
    let sample = |number| {
        let start = Instant::now();
        run(number).map(|()| start.elapsed())
    };
    let mut times = samples.map(sample).collect::<Outcome<Vec<Duration>>>()?;
    times.sort();
    let at = |percent: usize| times.get(times.len() * percent / 100).ok_or("too few services");
    println!("{what}: p50 {:.1?}, p99 {:.1?}", at(50)?, at(99)?);
    Ok(())
}

fn commit(store: &Store, write: GroupWrite) -> Outcome {
    store.write(&Write { groups: [(GROUP, write)].into(), ..Write::default() })?;
    Ok(())
}

fn read(store: &Store, number: u64) -> Outcome {
    let query = Query::Generations { service: service(number), from: Generation(1), limit: 1 };
    match store.read(&Read::Query { group: GROUP, query })? {
        ReadResult::Query(Found::Generations(found)) if found.len() == 1 => Ok(()),
        other => Err(format!("service {number} has {other:?}").into()),
    }
}

fn service(number: u64) -> ServiceId {
    let name = |text: String| text.parse().expect("the name is plain");
    ServiceId {
        tenant: name(format!("tenant-{}", number / 50)),
        service: name(format!("service-{number}")),
    }
}

/// An upload and a deploy for each service.
fn deploys(numbers: std::ops::Range<u64>) -> Vec<LogEntry> {
    let commands = |number: u64| {
        let (service, component) = (service(number), Digest::of(&number.to_be_bytes()));
        let change = Command::Change(ChangeCommand {
            service: service.clone(),
            change: Change::Deploy { revision: Revision::of(component), percent: 100 },
            receipt: Receipt { name: component, retention: Duration::from_secs(600) },
            if_generation: None,
            unix_ms: 1 << 40,
            history_generations: 100,
            author: None,
        });
        let facts = ComponentFacts { size_bytes: 100_000, memory_bytes_min: 1 << 20 };
        [Command::RecordCode { service, component, facts }, change]
    };
    let entry = |(index, command)| LogEntry {
        position: LogPosition { term: 1, index },
        data: postcard::to_stdvec(&(GroupTime(index), command)).expect("it encodes").into(),
    };
    (2 * numbers.start + 1..).zip(numbers.flat_map(commands)).map(entry).collect()
}
