//! The simulator's runner has a host's limits, on virtual time, and repeats itself exactly.

use std::process::Command;
use std::time::Duration;

use torpor_cell::DeterministicRunner;
use torpor_model::activation::{Activation, Ending};
use torpor_model::{Code, Digest, Instant, Size, Span};

use crate::fixture::*;

const START: Instant = Instant(1_000_000_000);
const HOUR: Duration = Duration::from_secs(3600);
const MILLISECOND: Duration = Duration::from_millis(1);

fn call(component: &[u8], target: &str) -> Activation {
    let mut call = get(component, target);
    (call.lease.start_by.0, call.lease.deadline.0) = (START + MILLISECOND, START + HOUR);
    (call.limits.cpu, call.limits.memory) = (Span(50 * MILLISECOND), Size(8 << 20));
    call
}

#[test]
fn limits_hold_on_virtual_time() {
    let mut runner = DeterministicRunner::new();
    let mut run = |probe, target| runner.run(probe, &call(probe, target), START, 1);
    for probe in [PROBE, PROBE_P3] {
        let (ending, took) = run(probe, "/sleep/1800000");
        assert_eq!(text(ending), "slept");
        assert!((HOUR / 2..HOUR / 2 + MILLISECOND).contains(&took), "{took:?}");

        let (ending, took) = run(probe, "/sleep/7200000");
        assert_failed(ending, Code::DeadlineExceeded, "deadline");
        assert!((HOUR..HOUR + MILLISECOND).contains(&took), "{took:?}");

        let (ending, took) = run(probe, "/spin");
        assert_failed(ending, Code::CpuExceeded, "50ms");
        assert_eq!(took, 50 * MILLISECOND);

        assert_eq!(text(run(probe, "/bytes/200000").0).len(), 200_000);
    }
    assert_failed(run(PROBE, "/hog").0, Code::MemoryExceeded, "8MiB");
    assert_failed(run(b"junk", "/").0, Code::InvalidComponent, "not WebAssembly");
    assert_eq!(runner.run(PROBE, &call(PROBE, "/"), START + MILLISECOND, 1).0, Ending::TooLate);
}

#[test]
fn the_seed_alone_decides_the_randomness() {
    let mut runner = DeterministicRunner::new();
    let mut nonce = |seed| text(runner.run(PROBE, &call(PROBE, "/nonce"), START, seed).0);
    let first = nonce(1);
    assert_ne!(nonce(2), first);
    assert_eq!(nonce(1), first);
}

/// Runs itself again as a child, which must come to the same digest.
#[test]
fn another_process_gets_the_same_results() {
    const EXPECTED: &str = "TORPOR_TEST_EXPECTED_DIGEST";
    let mut runner = DeterministicRunner::new();
    let mut results = Vec::new();
    for probe in [PROBE, PROBE_P3] {
        for target in ["/nonce", "/clock", "/sleep/7", "/bytes/300000", "/trap-mid-body", "/hog"] {
            results.push(runner.run(probe, &call(probe, target), START, 42));
        }
    }
    let digest = Digest::of(format!("{results:?}").as_bytes()).hex();
    if let Ok(expected) = std::env::var(EXPECTED) {
        return assert_eq!(digest, expected);
    }
    let child = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "deterministic::another_process_gets_the_same_results"])
        .env(EXPECTED, digest)
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&child.stdout);
    assert!(report.contains("ok. 1 passed"), "{report}");
}
