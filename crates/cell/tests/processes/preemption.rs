//! An engine that runs directly has no epoch checks, and must share its host all the same.

use std::time::Duration;

use torpor_model::activation::{Activation, Ending};
use torpor_model::{Code, Span};

use crate::fixture::*;
use crate::split::Splitting;

/// What a guest does for ever.
const SPINS: [&str; 8] = [
    "",
    // These are mostly entering or leaving a function: their own, or the allocator that the host calls.
    "(call $brief)",
    "(call $hop)",
    "(call $random (i64.const 1) (i32.const 0))",
    // These are nearly always in the host's code.
    "(memory.fill (i32.const 0) (i32.const 1) (i32.const 131072))",
    "(memory.copy (i32.const 1) (i32.const 0) (i32.const 20000000))",
    "(call $random (i64.const 100000) (i32.const 0))",
    "(drop (memory.grow (i32.const 60000)))",
];

/// Its handler has this body, and 20 MiB of memory.
fn component(body: &str, data: &str) -> Vec<u8> {
    // More than fit in registers.
    let (zeros, numbers) = ("(i64.const 0)".repeat(40), "i64 ".repeat(40));
    wat::parse_str(format!(
        r#"(component
  (import "wasi:http/types@0.2.0" (instance $http
    (export "incoming-request" (type (sub resource))) (export "response-outparam" (type (sub resource)))))
  (alias export $http "incoming-request" (type $request))
  (alias export $http "response-outparam" (type $out))
  (import "wasi:random/random@0.2.0" (instance $wasi
    (export "get-random-bytes" (func (param "len" u64) (result (list u8))))))
  (core module $heap (memory (export "memory") 320) (data (i32.const 0) "{data}")
    (func (export "allocate") (param i32 i32 i32 i32) (result i32) i32.const 8))
  (core instance $heap (instantiate $heap))
  (core func $random (canon lower (func $wasi "get-random-bytes")
    (memory (core memory $heap "memory")) (realloc (core func $heap "allocate"))))
  (core module $main (import "heap" "memory" (memory 1)) (import "wasi" "random" (func $random (param i64 i32)))
    (func $brief)
    (func $hop (return_call $hop_back {zeros}))
    (func $hop_back (param {numbers}) (return_call $hop))
    (func $recurse (call $recurse))
    (func $descend (param $depth i32)
      (if (i32.eqz (local.get $depth)) (then (loop (call $random (i64.const 100) (i32.const 0)) br 0)))
      (call $descend (i32.sub (local.get $depth) (i32.const 1))))
    (func (export "handle") (param i32 i32) (local $count i64) (local $sum f64) {body}))
  (core instance $main (instantiate $main
    (with "heap" (instance $heap)) (with "wasi" (instance (export "random" (func $random))))))
  (func $handle (param "request" (own $request)) (param "response-out" (own $out))
    (canon lift (core func $main "handle")))
  (instance $export (export "handle" (func $handle)))
  (export "wasi:http/incoming-handler@0.2.0" (instance $export)))"#
    ))
    .unwrap()
}

async fn call_of(split: &mut Splitting, body: &str) -> Activation {
    split.upload("t", &component(body, "a")).await;
    let upload = component(body, "b");
    let needs = split.upload("t", &upload).await.unwrap();
    assert!(split.runs_directly(needs));
    let mut call = get(&upload, "/");
    (call.limits.cpu, call.limits.timeout) = (Span(PATIENCE), Span(PATIENCE));
    call
}

#[tokio::test]
async fn a_spinner_ends_close_to_its_cpu_limit_wherever_it_spends_its_time() {
    let mut split = Splitting::start().await;
    for spin in SPINS {
        let call = call_of(&mut split, &format!("(loop {spin} br 0)")).await;
        let mut used = Vec::new();
        for _ in 0..9 {
            let mut call = Activation { component: call.component, ..get(&[], "/") };
            call.limits.cpu = Span(Duration::from_millis(20));
            let finished = split.node.finish(call).await;
            assert_failed(finished.ending, Code::CpuExceeded, "20ms");
            used.push(finished.cpu);
        }
        used.sort();
        assert!(used[used.len() / 2] < Duration::from_millis(40), "{spin} {used:?}");
    }
}

#[tokio::test]
async fn a_guest_is_preempted_at_the_very_end_of_its_stack() {
    let mut split = Splitting::start().await;
    let (mut fits, mut overflows) = (0, 1 << 16);
    while fits + 1 < overflows {
        let depth = (fits + overflows) / 2;
        let mut call = call_of(&mut split, &format!("(call $descend (i32.const {depth}))")).await;
        call.limits.cpu = Span(Duration::from_millis(50));
        match split.node.call(call).await {
            Ending::Failed(problem) if problem.code == Code::CpuExceeded => fits = depth,
            ending => {
                assert_failed(ending, Code::GuestTrapped, "stack");
                overflows = depth;
            }
        }
    }
    assert!(fits > 1000, "{fits}");
}

#[tokio::test]
async fn only_an_engine_that_asks_for_it_has_a_deep_stack() {
    let (mut split, asks) = (Splitting::start().await, r#") (func (export "torpor-deep-stack")"#);
    for (depth, asks, code, cause) in [
        (1 << 16, "", Code::GuestTrapped, "stack"),
        (1 << 16, asks, Code::CpuExceeded, "50ms"),
        (1 << 20, asks, Code::GuestTrapped, "stack"),
    ] {
        let body = format!("(call $descend (i32.const {depth})) {asks}");
        let mut call = call_of(&mut split, &body).await;
        call.limits.cpu = Span(Duration::from_millis(50));
        assert_failed(split.node.call(call).await, code, cause);
    }
}

#[tokio::test]
async fn a_guest_keeps_its_registers_while_others_spin_trap_and_are_cancelled() {
    let mut split = Splitting::start().await;
    let counts = "(loop
        (local.set $sum (f64.add (local.get $sum) (f64.const 1)))
        (br_if 0 (i64.ne (i64.const 50000000) (local.tee $count (i64.add (local.get $count) (i64.const 1))))))
      (if (f64.ne (local.get $sum) (f64.const 50000000)) (then unreachable))";
    let (mut spinners, mut others) = (Vec::new(), Vec::new());
    for (number, spin) in SPINS.iter().enumerate() {
        let mut call = call_of(&mut split, &format!("(loop {spin} br 0)")).await;
        // A host runs only a few spinners of one service.
        call.service.service = format!("s{number}").parse().unwrap();
        spinners.push(call);
    }
    let strays = "(drop (i32.load (i32.const -8)))";
    for (body, cause) in
        [(counts, "without finishing"), (strays, "bounds"), ("call $recurse", "stack")]
    {
        others.push((call_of(&mut split, body).await, cause));
    }
    let spinners = Vec::from_iter(spinners.into_iter().map(|call| split.node.run(call)));
    for spinner in spinners {
        for (call, cause) in &others {
            let call = Activation { lease: get(&[], "/").lease, ..call.clone() };
            assert_failed(split.node.call(call).await, Code::GuestTrapped, cause);
        }
        split.node.hosts.cancel(HOST, spinner);
        assert_eq!(split.node.finished().await.id, spinner);
    }
}

#[tokio::test]
async fn known_issue_a_long_string_between_composed_components_takes_one_turn() {
    let composed = wat::parse_str(
        r#"(component
  (import "wasi:http/types@0.2.0" (instance $http
    (export "incoming-request" (type (sub resource))) (export "response-outparam" (type (sub resource)))))
  (alias export $http "incoming-request" (type $request))
  (alias export $http "response-outparam" (type $out))
  (component $callee
    (core module $main (memory (export "memory") 6200) (func (export "take") (param i32 i32))
      (func (export "allocate") (param i32 i32 i32 i32) (result i32) i32.const 0))
    (core instance $main (instantiate $main))
    (func (export "take") (param "text" string) (canon lift (core func $main "take") string-encoding=utf16
      (memory (core memory $main "memory")) (realloc (core func $main "allocate")))))
  (instance $callee (instantiate $callee))
  (component $caller (import "take" (func $take (param "text" string)))
    (core module $heap (memory (export "memory") 3100))
    (core instance $heap (instantiate $heap))
    (core func $take (canon lower (func $take) (memory (core memory $heap "memory"))))
    (core module $main (import "" "take" (func $take (param i32 i32)))
      (func $start (loop (call $take (i32.const 0) (i32.const 200000000)) br 0)) (start $start))
    (core instance (instantiate $main (with "" (instance (export "take" (func $take)))))))
  (instance (instantiate $caller (with "take" (func $callee "take"))))
  (core module $main (func (export "handle") (param i32 i32)))
  (core instance $main (instantiate $main))
  (func $handle (param "request" (own $request)) (param "response-out" (own $out))
    (canon lift (core func $main "handle")))
  (instance $export (export "handle" (func $handle)))
  (export "wasi:http/incoming-handler@0.2.0" (instance $export)))"#,
    )
    .unwrap();
    let (mut node, mut call) = (Node::start(&[&composed]).await, get(&composed, "/"));
    (call.limits.cpu, call.limits.timeout) = (Span(Duration::from_millis(20)), Span(PATIENCE));
    call.limits.memory = "1GiB".parse().unwrap();
    let finished = node.finish(call).await;
    assert_failed(finished.ending, Code::CpuExceeded, "20ms");
    torpor_check::expect_failure("Wasmtime converts it in one native call", || {
        assert!(finished.cpu < Duration::from_millis(40));
    });
}
