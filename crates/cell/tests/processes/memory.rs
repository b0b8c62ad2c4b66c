//! What a guest makes its host and its node hold counts toward its memory limit, and nothing else
//! caps it.

use torpor_cell::{HostEvent, HostsConfig};
use torpor_model::activation::{Activation, Ending, Finished};
use torpor_model::call::Response;
use torpor_model::host_call::{FromGuest, HOST_CALLS_MAX, HostReply};
use torpor_model::{Code, Size};

use crate::direct::{TOUR, both_ways};
use crate::fixture::*;

pub const TOUR_P3: &[u8] = include_bytes!("../../../../guests/tour_p3.wasm");
const MIB: u64 = 1 << 20;

fn within(mebibytes: u64, guest: &[u8], target: &str) -> Activation {
    let mut call = get(guest, target);
    call.limits.memory = Size(mebibytes * MIB);
    call
}

/// The node answers each request with this many bytes, or never.
async fn with_answers(node: &mut Node, call: Activation, bytes: Option<usize>) -> Finished {
    node.run(call);
    let headers = [("x-more", "1"); 100].into();
    let answer = bytes.map(|bytes| Response { status: 200, headers, body: vec![0; bytes].into() });
    loop {
        match (node.events.recv().await.unwrap(), &answer) {
            (HostEvent::Guest(_, FromGuest::Call(id, _)), Some(answer)) => {
                node.hosts.answer(
                    HOST,
                    id,
                    "t".parse().unwrap(),
                    Ok(HostReply::Outbound(answer.clone())),
                );
            }
            (event, _) => {
                if let Some(finished) = node.finishes(event) {
                    return finished;
                }
            }
        }
    }
}

#[track_caller]
fn assert_over(ending: Ending, limit: &str) {
    assert_failed(ending, Code::MemoryExceeded, &format!("memory limit of {limit}, with"));
}

#[tokio::test]
async fn what_handles_hold_counts_toward_the_limit_and_their_number_does_not() {
    for (kind, few, many) in [
        ("paths", 200, 400),
        ("authorities", 8, 240),
        ("methods", 8, 240),
        ("fields", 80, 240),
        ("unfinished", 8, 30),
        ("handles", 20_000, 2_000_000),
    ] {
        let calls = [few, many].map(|count| within(16, TOUR, &format!("/hoard/{kind}/{count}")));
        let [few, many] = both_ways(TOUR, calls.into()).await.try_into().unwrap();
        assert_eq!([few.0, few.1].map(text), ["Ok(())"; 2], "{kind}");
        [many.0, many.1].into_iter().for_each(|ending| assert_over(ending, "16MiB"));
    }
}

/// A turn is long enough for many more.
#[tokio::test]
async fn a_guest_is_stopped_by_the_very_function_that_passes_its_limit() {
    let calls = vec![within(16, TOUR, "/hoard/paths/10000"); 5];
    for (direct, whole) in both_ways(TOUR, calls).await {
        assert_eq!(direct, whole);
        assert_over(direct, "16MiB");
    }
}

#[tokio::test]
async fn the_same_goes_for_the_sets_and_streams_of_wasi_0_3() {
    let calls = ["many", "endless-sets", "endless-streams"];
    let calls = calls.map(|what| within(4, TOUR_P3, &format!("/misuse/{what}")));
    let [many, sets, streams] = both_ways(TOUR_P3, calls.into()).await.try_into().unwrap();
    assert_eq!([many.0, many.1].map(text), ["allowed"; 2]);
    [sets.0, sets.1, streams.0, streams.1].into_iter().for_each(|it| assert_over(it, "4MiB"));
}

#[tokio::test]
async fn a_request_counts_until_it_is_answered_and_an_answer_until_it_is_read() {
    let mut node = Node::start(&[TOUR]).await;
    let mut hoard = async |order, bytes| {
        with_answers(&mut node, within(8, TOUR, &format!("/hoard/{order}")), bytes).await.ending
    };
    assert_over(hoard("unanswered/14", None).await, "8MiB");
    assert_over(hoard("abandoned/14", None).await, "8MiB");
    assert_eq!(text(hoard("unread/2", Some(2 << 20)).await), "Ok(())");
    let refused = text(hoard("unread/10", Some(2 << 20)).await);
    assert_eq!(refused, "Err(ErrorCode::HttpResponseBodySize(None))");
}

/// A count that drifted either way would show after so many. It does miss the record of one task
/// that Wasmtime spawns for each response, which is 256 bytes.
#[tokio::test]
async fn every_host_call_that_a_guest_may_make_gives_its_memory_back() {
    let mut node = Node::start(&[TOUR]).await;
    let mut peak_after = async |fetches| {
        let call = within(16, TOUR, &format!("/hoard/read/{fetches}/methods/8"));
        let finished = with_answers(&mut node, call, Some(10_000)).await;
        assert_eq!(text(finished.ending), "Ok(())");
        finished.memory_bytes
    };
    let (first, last) = (peak_after(1).await, peak_after(HOST_CALLS_MAX).await);
    assert!(first > 8_000_000 && first.abs_diff(last) < 3 * MIB, "{first} and {last}");
}

#[tokio::test]
async fn what_handles_hold_counts_toward_the_hosts_budget() {
    let mut node = Node::start_with(&[TOUR], |config| config.memory_bytes_max = 16 * MIB).await;
    for _nothing_leaks in 0..3 {
        let hoard = node.call(get(TOUR, "/hoard/methods/100")).await;
        assert_failed(hoard, Code::MemoryExceeded, "host is short");
        assert_eq!(text(node.call(get(TOUR, "/hoard/methods/8")).await), "Ok(())");
    }
}

/// The header is too large. With room for its copy the guest is told so, and without, its host has the blame.
#[tokio::test]
async fn a_large_value_is_no_trap_on_a_host_that_is_short() {
    for (mebibytes, code, cause) in
        [(64, Code::ResponseTooLarge, "header"), (10, Code::MemoryExceeded, "host is short")]
    {
        let mut node = Node::start_with(&[PROBE], |it| it.memory_bytes_max = mebibytes * MIB).await;
        assert_failed(node.call(get(PROBE, "/big-header/6000000")).await, code, cause);
    }
}

#[tokio::test]
async fn the_calls_own_response_does_not_count_toward_its_limit() {
    let calls = ["/pieces/first", "/pieces/last"].map(|it| within(4, TOUR, it));
    for (direct, whole) in both_ways(TOUR, calls.into()).await {
        assert_eq!([direct, whole].map(|it| text(it).len() as u64), [15 * MIB; 2]);
    }
}

/// Some adapters miscount a body that takes more than one write.
#[tokio::test]
async fn one_write_may_hold_a_whole_body_or_an_eighth_of_the_limit() {
    let mut node = Node::start(&[TOUR]).await;
    for (mebibytes, bytes) in [(128, 16 * MIB), (128, 16 * MIB), (32, 4 * MIB), (4, MIB)] {
        let call = within(mebibytes, TOUR, &format!("/one-write/{bytes}"));
        assert_eq!(text(node.call(call).await).len() as u64, bytes);
    }
}

#[tokio::test]
async fn a_body_that_is_written_in_one_piece_needs_no_room_for_a_copy() {
    let mut node = Node::start_with(&[PROBE_P3], |it| it.memory_bytes_max = 16 * MIB).await;
    for _whole_and_then_directly in 0..4 {
        assert_eq!(text(node.call(get(PROBE_P3, "/bytes/6000000")).await).len(), 6_000_000);
    }
}

#[tokio::test]
async fn calls_that_wait_count_only_with_what_they_have_touched() {
    const CALLS: usize = 150;
    let tight = |config: &mut HostsConfig| {
        (config.cells, config.narrow_cells, config.memory_bytes_max) = (1024, 1023, 64 * MIB);
    };
    let mut node = Node::start_with(&[PROBE], tight).await;
    // Each has a memory of over 1 MiB. A later call of the same service runs after its first turn.
    for _ in 0..CALLS {
        node.run(get(PROBE, "/sleep/600000"));
        assert_eq!(text(node.call(get(PROBE, "/counter")).await), "1");
    }
}

#[tokio::test]
async fn no_function_of_the_host_works_through_much_more_than_a_body() {
    for (mebibytes, cause) in [(16, "without finishing"), (18, "too much data")] {
        let component = wat::parse_str(format!(
            r#"(component
  (import "wasi:http/types@0.2.0" (instance $http
    (export "incoming-request" (type (sub resource))) (export "response-outparam" (type (sub resource)))
    (export "fields" (type $fields (sub resource)))
    (export "[constructor]fields" (func (result (own $fields))))
    (export "[method]fields.has" (func (param "self" (borrow $fields)) (param "name" string) (result bool)))))
  (alias export $http "incoming-request" (type $request))
  (alias export $http "response-outparam" (type $out))
  (core module $heap (memory (export "memory") 1000))
  (core instance $heap (instantiate $heap))
  (core func $new (canon lower (func $http "[constructor]fields")))
  (core func $has (canon lower (func $http "[method]fields.has") (memory (core memory $heap "memory"))))
  (core module $main
    (import "" "new" (func $new (result i32))) (import "" "has" (func $has (param i32 i32 i32) (result i32)))
    (func (export "handle") (param i32 i32) (drop (call $has (call $new) (i32.const 0) (i32.const {})))))
  (core instance $main
    (instantiate $main (with "" (instance (export "new" (func $new)) (export "has" (func $has))))))
  (func $handle (param "request" (own $request)) (param "response-out" (own $out))
    (canon lift (core func $main "handle")))
  (instance $export (export "handle" (func $handle)))
  (export "wasi:http/incoming-handler@0.2.0" (instance $export)))"#,
            mebibytes * MIB
        ))
        .unwrap();
        let mut node = Node::start(&[&component]).await;
        assert_failed(node.call(get(&component, "/")).await, Code::GuestTrapped, cause);
    }
}
