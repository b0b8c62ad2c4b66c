//! Cell hosts as threads of one process, against a process for each.
//!
//! Usage: `cargo run --release -p torpor-cell --example threads -- WORKERS COMPONENT.wasm [TARGET]`

mod support;

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, bail};
use torpor_cell::now;
use torpor_model::activation::{Activation, ActivationId, ActivationLease};
use torpor_model::call::Request;
use torpor_model::{Generation, Instant, Limits, ServiceId};

use self::support::{copy, store};

const COPIES: u32 = 300;
const LEAD: Duration = Duration::from_millis(1000);
const PHASE: Duration = Duration::from_millis(1000);
/// A name, the copies that are called in turn, and the size of the cache.
const WORKS: [(&str, u32, u64); 3] =
    [("one", 1, 1 << 30), ("hundred", 100, 1 << 30), ("wakes", COPIES, 8 << 20)];

fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [role] if role == "compiler" => torpor_cell::compiler_main(),
        [role, code, work, start, target] if role == "worker" => {
            println!("{}", work_on(code.as_ref(), work.parse()?, Instant(start.parse()?), target)?);
            Ok(())
        }
        [workers, file, target @ ..] => {
            let code = tempfile::tempdir()?;
            store(code.path(), std::fs::read(file)?, &(0..COPIES).map(copy).collect::<Vec<_>>())?;
            compare(code.path(), workers.parse()?, target.first().map_or("/", String::as_str))
        }
        _ => bail!("give a number of workers and a component"),
    }
}

fn compare(code: &Path, workers: usize, target: &str) -> Result<()> {
    for (work, (name, ..)) in WORKS.iter().enumerate() {
        let start = now() + LEAD;
        let threads = std::thread::scope(|scope| {
            let spawn = |_| scope.spawn(move || work_on(code, work, start, target));
            let threads: Vec<_> = (0..workers).map(spawn).collect();
            threads.into_iter().map(|it| it.join().expect("it does not panic")).sum::<Result<u32>>()
        })?;
        let mut worker = Command::new(std::env::current_exe()?);
        worker.arg("worker").arg(code).arg(work.to_string()).arg((now() + LEAD).0.to_string());
        worker.arg(target).stdout(Stdio::piped());
        let children = (0..workers).map(|_| worker.spawn()).collect::<Result<Vec<_>, _>>()?;
        let mut processes = 0;
        for child in children {
            processes +=
                String::from_utf8(child.wait_with_output()?.stdout)?.trim().parse::<u32>()?;
        }
        println!("{name}: {workers} threads {threads}/s, {workers} processes {processes}/s");
    }
    Ok(())
}

fn work_on(code: &Path, work: usize, start: Instant, target: &str) -> Result<u32> {
    let ((_, copies, cache_bytes), never) = (WORKS[work], Instant::NEVER);
    let (names, mut sent) = ((0..copies).map(copy).collect::<Vec<_>>(), 0);
    let service = ServiceId { tenant: "t".parse()?, service: "s".parse()? };
    let next = || {
        sent += 1;
        let (id, generation) = (ActivationId(sent), Generation(1));
        let (method, authority, target) = ("GET".into(), "s.t.localhost".into(), target.into());
        Activation {
            lease: ActivationLease {
                id,
                generation,
                turn_by: never,
                start_by: never,
                deadline: never,
            },
            service: service.clone(),
            component: names[sent as usize % names.len()],
            limits: Limits::default(),
            variables: Default::default(),
            secrets: Default::default(),
            response_bytes_max: 1 << 20,
            request: Request { method, authority, target, headers: Vec::new(), body: "".into() },
        }
    };
    let ready = || {
        assert!(now() < start, "the warm-up took too long");
        std::thread::sleep(start - now());
        start + PHASE
    };
    torpor_cell::run_in_process(code, cache_bytes, copies.min(100), next, ready)
}
