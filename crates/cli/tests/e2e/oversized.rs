//! Requests whose parts are up to ten times as large as they may be get a refusal that names the cause.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use torpor_model::call::job::BODY_BYTES_MAX;
use torpor_model::limits::HEADER_BYTES_MAX;

use crate::harness::{Cluster, PROBE, process};
use crate::overload::upload;

const PREAMBLE: &[u8] = b"\0asm\x0d\0\x01\0";
const NESTED_COMPONENT: u8 = 4;
const TYPES: u8 = 7;

/// In five bytes, however small it is.
fn length(bytes: usize) -> [u8; 5] {
    [0, 1, 2, 3, 4].map(|at| (bytes >> (7 * at)) as u8 & 0x7f | u8::from(at < 4) << 7)
}

#[test]
fn a_component_that_nests_without_end_reaches_no_compiler() {
    const LEVELS: usize = 100_000;
    let cluster = Cluster::start(1);
    let level =
        |below| [PREAMBLE, &[NESTED_COMPONENT], &length(PREAMBLE.len() + 14 * below)].concat();
    let components = (0..LEVELS).rev().flat_map(level).chain(PREAMBLE.iter().copied()).collect();
    let instance_types = [&[1], &[0x42, 1, 1].repeat(LEVELS)[..], &[0x7f]].concat();
    let types = [PREAMBLE, &[TYPES], &length(instance_types.len()), &instance_types].concat();
    for (component, cause) in [(components, "nests components"), (types, "nests types")] {
        let answer = upload(&cluster, "default", &component).send();
        let text = String::from_utf8_lossy(&answer.body);
        assert!(text.contains("invalid_component") && text.contains(cause), "{text}");
    }
}

#[test]
fn a_job_is_taken_only_if_each_of_its_parts_is_within_its_limit() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", PROBE, "[jobs]");
    let limits = [256, HEADER_BYTES_MAX / 2, HEADER_BYTES_MAX / 2, BODY_BYTES_MAX];
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut sizes = limits.map(|limit| random.random_range(1..limit - 100));
        let is_oversized = seed % 5 < 4;
        if is_oversized {
            let part = seed as usize % 5;
            sizes[part] = random.random_range(2 * limits[part] + 1..10 * limits[part]);
        }
        let [method, path, header, body] = sizes.map(|bytes| "X".repeat(bytes));
        let job = json!({
            "method": method, "path": format!("/{path}"), "headers": {"x": header}, "body": body, "delay_ms": 3_600_000,
        });
        let status = cluster.control(0, "S/a/jobs").post(job.to_string()).send().status;
        let expected: &[u16] = if is_oversized { &[400, 413] } else { &[202] };
        assert!(expected.contains(&status), "seed {seed}: {status} for {sizes:?}");
    }
}

#[test]
fn a_batch_of_many_small_values_takes_little_memory() {
    let cluster = Cluster::start(1);
    cluster.deploy("a", PROBE, "capabilities.key_value_stores = [\"default\"]");
    let before_kib = process::peak_kib(cluster.pid(0));
    for seed in 0..4 {
        let depth = StdRng::seed_from_u64(seed).random_range(1..100);
        let list = format!("{}0{},", "[".repeat(depth), "]".repeat(depth));
        let lists = list.repeat(3_500_000 / list.len());
        let batch = format!(r#"{{"writes": [{{"op": "delete", "key": [{lists}0]}}]}}"#);
        cluster
            .control(0, "S/a/stores/default/batch")
            .post(batch)
            .send()
            .problem(400, "invalid_request");
    }
    let grown_mib = (process::peak_kib(cluster.pid(0)) - before_kib) >> 10;
    assert!(grown_mib < 64, "{grown_mib} MiB");
}
