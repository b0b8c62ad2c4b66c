//! Every way that a guest can fail has its code, and leaves its cell free.

use std::time::Duration;

use torpor_cell::{HostsConfig, now};
use torpor_model::activation::Ending;
use torpor_model::{Code, Size, Span};

use crate::fixture::*;

const MIB: u64 = 1 << 20;

/// With one cell, a failure that kept any slot would fail the next call.
async fn one_cell(components: &[&[u8]]) -> Node {
    Node::start_with(components, |config| config.cells = 1).await
}

fn with_start_function(items: &str, body: &str) -> Vec<u8> {
    component_with(&format!(
        "(core module $m {items} (func $start {body}) (start $start))
         (core instance (instantiate $m))"
    ))
}

#[tokio::test]
async fn a_guest_that_gives_no_whole_response_has_trapped() {
    let mut node = one_cell(&[PROBE, PROBE_P3]).await;
    let failures = [
        (PROBE, "/trap", "unreachable"),
        (PROBE, "/trap-mid-body", "unreachable"),
        (PROBE, "/no-response", "no response"),
        (PROBE, "/exit", "xit"),
        (PROBE, "/error-code", "ConfigurationError"),
        (PROBE, "/status/103", "interim status 103"),
        (PROBE, "/short-body", "content-length of 9"),
        (PROBE_P3, "/trap", "unreachable"),
        (PROBE_P3, "/trap-mid-body", "unreachable"),
        (PROBE_P3, "/error-code", "ConfigurationError"),
    ];
    for (probe, target, cause) in failures {
        assert_failed(node.call(get(probe, target)).await, Code::GuestTrapped, cause);
        assert_eq!(text(node.call(get(probe, "/bytes/1")).await), "x");
    }
}

#[tokio::test]
async fn the_memory_limit_covers_growth_and_all_memories_together() {
    let two = with_start_function("(memory 16) (memory 16)", "unreachable");
    let recovers = with_start_function(
        "(memory 1)",
        "(if (i32.lt_s (memory.grow (i32.const 9999)) (i32.const 0)) (then (loop br 0)))",
    );
    let mut node = one_cell(&[PROBE, &two, &recovers]).await;
    let cases = [
        (PROBE, 16 * MIB, Code::MemoryExceeded, "16MiB"),
        (&two, 2 * MIB - 1, Code::MemoryExceeded, "memory limit"),
        (&two, 2 * MIB, Code::GuestTrapped, "unreachable"),
        (&recovers, MIB, Code::CpuExceeded, "CPU limit"),
    ];
    for (component, bytes, code, cause) in cases {
        let mut call = get(component, "/hog");
        call.limits.memory = Size(bytes);
        if code == Code::CpuExceeded {
            call.limits.cpu = Span(Duration::from_millis(20));
        }
        assert_failed(node.call(call).await, code, cause);
    }
    assert_failed(node.call(get(PROBE, "/handles")).await, Code::MemoryExceeded, "in its handles");
}

#[tokio::test]
async fn the_cpu_limit_stops_handlers_and_start_functions_but_not_sleepers() {
    let spins_at_start = with_start_function("", "(loop br 0)");
    let mut node = one_cell(&[PROBE, PROBE_P3, &spins_at_start]).await;
    let limited = |component: &[u8], target| {
        let mut call = get(component, target);
        call.limits.cpu = Span(Duration::from_millis(200));
        call
    };
    for component in [PROBE, PROBE_P3, &spins_at_start] {
        let finished = node.finish(limited(component, "/spin")).await;
        assert!(finished.run >= Duration::from_millis(200));
        assert_failed(finished.ending, Code::CpuExceeded, "200ms");
    }
    for probe in [PROBE, PROBE_P3] {
        let finished = node.finish(limited(probe, "/sleep/300")).await;
        assert!(finished.run >= Duration::from_millis(300));
        assert_eq!(text(finished.ending), "slept");
    }
}

#[tokio::test]
async fn the_deadline_stops_a_guest_that_runs_or_waits() {
    let mut node = one_cell(&[PROBE, PROBE_P3]).await;
    for probe in [PROBE, PROBE_P3] {
        for target in ["/spin", "/sleep/4000000000"] {
            let mut call = get(probe, target);
            let deadline = now() + Duration::from_millis(50);
            call.lease.deadline.0 = deadline;
            assert_failed(node.call(call).await, Code::DeadlineExceeded, "deadline");
            assert!(now() >= deadline);
        }
    }
}

#[tokio::test]
async fn a_deadline_that_may_be_extended_is_left_to_the_node() {
    let mut node = one_cell(&[PROBE, PROBE_P3]).await;
    for probe in [PROBE, PROBE_P3] {
        let overdue = |target| {
            let mut call = get(probe, target);
            (call.lease.deadline.0, call.lease.may_be_extended) = (now(), true);
            call
        };
        assert_eq!(text(node.call(overdue("/sleep/50")).await), "slept");
        let mut endless = overdue("/sleep/4000000000");
        endless.limits.timeout = Span(Duration::from_millis(50));
        assert_failed(node.call(endless).await, Code::DeadlineExceeded, "deadline");
    }
}

#[tokio::test]
async fn a_response_may_reach_its_limits_but_not_pass_them() {
    let mut node = one_cell(&[PROBE, PROBE_P3]).await;
    for probe in [PROBE, PROBE_P3] {
        let limited = |target| {
            let mut call = get(probe, target);
            call.response_bytes_max = 100_000;
            call
        };
        assert_eq!(text(node.call(limited("/bytes/100000")).await).len(), 100_000);
        assert_failed(node.call(limited("/bytes/100001")).await, Code::ResponseTooLarge, "body");
    }
    assert_eq!(response(node.call(get(PROBE, "/big-header/65000")).await).headers.len(), 1);
    for target in ["/big-header/65536", "/big-header/500000"] {
        assert_failed(node.call(get(PROBE, target)).await, Code::ResponseTooLarge, "headers");
    }
}

#[tokio::test]
async fn a_guest_does_not_start_after_start_by() {
    let traps_at_start = with_start_function("", "unreachable");
    let mut node = one_cell(&[&traps_at_start]).await;
    for _cold_then_warm in 0..2 {
        let mut call = get(&traps_at_start, "/");
        call.lease.start_by.0 = now();
        assert_eq!(node.call(call).await, Ending::TooLate);
    }
}

#[tokio::test]
async fn short_calls_pass_busy_ones_and_cancelling_frees_every_cell() {
    const CELLS: usize = 40;
    let mut node = Node::start_with(&[PROBE, PROBE_P3], |config| config.cells = CELLS as u32).await;
    for _round in 0..2 {
        let kinds = ["/spin", "/sleep/4000000"].map(|it| [get(PROBE, it), get(PROBE_P3, it)]);
        let kinds = kinds.as_flattened().iter().cycle().take(CELLS - 1);
        let endless = kinds.enumerate().map(|(index, kind)| {
            let mut call = kind.clone();
            call.service.service = format!("s{}", index % 8).parse().unwrap();
            call.lease = get(b"", "/").lease;
            node.run(call)
        });
        let endless: Vec<_> = endless.collect();
        assert_eq!(text(node.call(get(PROBE, "/sleep/30")).await), "slept");
        for id in endless {
            node.hosts.cancel(HOST, id);
            node.hosts.cancel(HOST, id);
            let finished = node.finished().await;
            assert_eq!((finished.id, finished.ending), (id, Ending::Cancelled));
        }
    }
}

#[tokio::test]
async fn a_full_pool_has_room_for_the_largest_shape() {
    // So many segments send a component to the engine that maps images.
    fill_every_cell(&format!("(core module {})", r#"(data "")"#.repeat(300))).await;
    fill_every_cell("").await;
}

#[tokio::test]
async fn a_memory_keeps_neither_the_bytes_nor_the_size_of_the_last_guests() {
    let starting_with = |code: &str| {
        component_with(&format!(
            "(core module $m (memory 1) (func $start (local $at i32) {code}) (start $start))
             (core instance (instantiate $m))"
        ))
    };
    let grow = "(drop (memory.grow (i32.const 3)))";
    let writer = starting_with(&format!(
        "{grow} (memory.fill (i32.const 0) (i32.const 7) (i32.const 0x40000)) unreachable"
    ));
    // It reads until it finds something, or runs off the end.
    let search = "(loop (if (i64.ne (i64.load (local.get $at)) (i64.const 0)) (then unreachable))
                    (local.set $at (i32.add (local.get $at) (i32.const 8))) (br 0))";
    let reader = starting_with(&format!("{grow} {search}"));
    let trespasser = starting_with("(drop (i32.load8_u (i32.const 0x10000))) unreachable");
    let mut node = Node::start(&[&writer, &reader, &trespasser]).await;
    for next in [&reader, &trespasser].repeat(4) {
        assert_failed(node.call(get(&writer, "/")).await, Code::GuestTrapped, "unreachable");
        assert_failed(node.call(get(next, "/")).await, Code::GuestTrapped, "out of bounds");
    }
}

async fn fill_every_cell(items: &str) {
    let cells = torpor_cell::CELLS_MAX;
    // The last instance to start holds every slot, and spins until it is cancelled.
    let largest = component_with(&format!(
        "{items} (core module $table (table 131072 funcref)) {}
         (core module $empty) {}
         (core module $m (memory 1) (memory 1) (memory 1) (memory 1)
           (func $start (loop br 0)) (start $start))
         (core instance (instantiate $m))",
        "(core instance (instantiate $table))".repeat(16),
        "(core instance (instantiate $empty))".repeat(110),
    ));
    let roomy =
        |config: &mut HostsConfig| (config.cells, config.memory_bytes_max) = (cells, u64::MAX);
    let mut node = Node::start_with(&[&largest], roomy).await;
    // A tenant for each, or the host would not start so many spinners.
    let held: Vec<_> =
        (1..cells).map(|index| node.run(get_as(&format!("t{index}"), &largest, "/"))).collect();
    let mut last = get(&largest, "/");
    last.limits.cpu = Span(Duration::from_millis(4));
    assert_failed(node.call(last).await, Code::CpuExceeded, "4ms");
    held.iter().for_each(|id| node.hosts.cancel(HOST, *id));
    for _ in held {
        assert_eq!(node.finished().await.ending, Ending::Cancelled);
    }
}

#[tokio::test]
async fn a_call_gets_no_more_stacks_than_its_cell_has() {
    asks_for_many_stacks("").await;
    // With so much data, another component would run in Wasmtime's pool.
    asks_for_many_stacks(&"x".repeat(600 << 10)).await;
}

async fn asks_for_many_stacks(data: &str) {
    let each = |text: &str| String::from_iter((0..20).map(|it| text.replace('#', &it.to_string())));
    let nap = r#"async (param "how-long" u64)"#;
    let component = wat::parse_str(format!(
        r#"(component
  (import "wasi:clocks/monotonic-clock@0.3.0" (instance $clock (export "wait-for" (func {nap}))))
  (import "wasi:http/types@0.2.0" (instance $http
    (export "incoming-request" (type (sub resource))) (export "response-outparam" (type (sub resource)))))
  (component $relay (import "nap" (func $nap {nap})) (core func $blocks (canon lower (func $nap)))
    (func (export "nap") {nap} (canon lift (core func $blocks))))
  {}
  (component $main
    (import "request" (type $request (sub resource))) (import "out" (type $out (sub resource))) {}
    (core module $code {} (data "{data}") (func (export "handle") (param i32 i32) {}))
    (core instance $code (instantiate $code (with "" (instance {}))))
    (func (export "handle") (param "request" (own $request)) (param "response-out" (own $out))
      (canon lift (core func $code "handle"))))
  (instance $main (instantiate $main
    (with "request" (type $http "incoming-request")) (with "out" (type $http "response-outparam")) {}))
  (export "wasi:http/incoming-handler@0.2.0" (instance $main)))"#,
        each(r#"(instance $r# (instantiate $relay (with "nap" (func $clock "wait-for"))))"#),
        each(&format!(r#"(import "n#x" (func $n# {nap})) (core func $n# (canon lower (func $n#) async))"#)),
        each(r#"(import "" "n#x" (func $n# (param i64) (result i32)))"#),
        each("(drop (call $n# (i64.const 900000000000)))"),
        each(r#"(export "n#x" (func $n#))"#),
        each(r#"(with "n#x" (func $r# "nap"))"#),
    ))
    .unwrap();
    let mut node = Node::start(&[&component]).await;
    assert_failed(node.call(get(&component, "/")).await, Code::GuestTrapped, "wait at once");
}
