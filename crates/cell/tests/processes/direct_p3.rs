//! A 0.3 guest that runs directly must behave as it does under Wasmtime's own tasks and streams.

use std::time::Duration;

use torpor_cell::now;
use torpor_model::activation::{Activation, Ending};
use torpor_model::{Code, MachineTime, Span};

use crate::direct::{both_ways, log_of};
use crate::fixture::*;

pub const TOUR: &[u8] = include_bytes!("../../../../guests/tour_p3.wasm");

fn post(target: &str, body: &[u8]) -> Activation {
    let mut call = get(TOUR, target);
    call.request.method = "PURGE".into();
    call.request.headers = [("x-a", "1"), ("x-a", "é")].into();
    call.request.body = body.to_vec().into();
    call
}

/// How each call ends, which must be the same both ways.
async fn alike<const N: usize>(calls: [Activation; N]) -> [Ending; N] {
    let endings = both_ways(TOUR, calls.into()).await;
    let agree = |(direct, whole)| {
        assert_eq!(direct, whole);
        direct
    };
    endings.into_iter().map(agree).collect::<Vec<_>>().try_into().unwrap()
}

#[tokio::test]
async fn every_import_gives_what_it_gives_a_component() {
    let [tour, _] =
        alike([post("/tour?q=1", b"0123456789"), post("/tour", b"")]).await.map(response);
    let log = String::from_utf8_lossy(&tour.body);
    assert!(tour.status == 201 && log.contains("= (Complete(3), [48, 49, 50])"), "{log}");
}

#[tokio::test]
async fn a_body_comes_back_whole_however_the_guest_moves_it() {
    let large: Vec<u8> = (0..300_000_u32).map(|it| (it % 251) as u8).collect();
    let targets = ["/compat", "/pass-on", "/pass-trailers"];
    let bodies: [&[u8]; 3] = [b"", b"small", &large];
    let calls: [_; 9] = std::array::from_fn(|it| post(targets[it / 3], bodies[it % 3]));
    for (ending, body) in alike(calls).await.into_iter().zip(bodies.iter().cycle()) {
        assert!(response(ending).body == body);
    }
}

#[tokio::test]
async fn the_trailers_come_without_a_read_of_the_bodys_end() {
    let bodies: [&[u8]; 3] = [b"", b"small", &[7; 300_000]];
    let calls = bodies.map(|body| {
        let mut call = post(&format!("/read-exactly/{}", body.len()), body);
        call.lease.deadline = MachineTime(now() + PATIENCE / 2);
        call
    });
    for (ending, body) in alike(calls).await.into_iter().zip(bodies) {
        assert!(response(ending).body == body);
    }
}

#[tokio::test]
async fn a_body_that_is_passed_on_is_held_to_its_declared_length() {
    let call = |(method, length): (&str, u32)| {
        let mut call = post(&format!("/pass-on-declared/{length}"), b"four");
        call.request.method = method.into();
        call
    };
    let calls = [("POST", 4), ("HEAD", 3), ("POST", 3), ("POST", 5), ("POST", 0)].map(call);
    let [exact, described, long, short, none] = alike(calls).await;
    assert_eq!([exact, described].map(text), ["four", ""]);
    assert_failed(long, Code::GuestTrapped, "content-length of 3");
    assert_failed(short, Code::GuestTrapped, "content-length of 5");
    assert_failed(none, Code::GuestTrapped, "content-length of 0");
}

#[tokio::test]
async fn a_body_that_is_passed_on_after_a_read_keeps_its_rest() {
    let large: Vec<u8> = (0..300_000_u32).map(|it| (it % 251) as u8).collect();
    let cases: [(usize, &[u8]); 4] =
        [(4, b"0123456789"), (0, b"0123456789"), (4, &large), (0, &large)];
    let calls = cases.map(|(read, body)| post(&format!("/pass-on-rest/{read}"), body));
    for (ending, (read, body)) in alike(calls).await.into_iter().zip(cases) {
        assert!(response(ending).body == body[read..], "after {read} of {}", body.len());
    }
}

#[tokio::test]
async fn a_body_that_is_passed_on_still_ends_as_its_trailers_say() {
    let [ending] = alike([post("/pass-on-abandoned", b"half")]).await;
    assert_failed(ending, Code::GuestTrapped, "mid-body");
}

#[tokio::test]
async fn a_response_is_held_to_its_limit_and_its_own_headers() {
    let mut limited = get(TOUR, "/bytes/1001");
    limited.response_bytes_max = 1000;
    let [exact, trailed, empty, short, long, abandoned, error] = [
        "/declare/4",
        "/trailers",
        "/describe/0",
        "/declare/5",
        "/declare/3",
        "/abandon",
        "/error",
    ]
    .map(|target| get(TOUR, target));
    let [exact, trailed, empty, limited, short, long, abandoned, error] =
        alike([exact, trailed, empty, limited, short, long, abandoned, error]).await;
    assert_eq!([exact, trailed, empty].map(text), ["four", "whole", ""]);
    assert_failed(limited, Code::ResponseTooLarge, "body is over the limit");
    assert_failed(short, Code::GuestTrapped, "content-length of 5");
    assert_failed(long, Code::GuestTrapped, "content-length of 3");
    assert_failed(abandoned, Code::GuestTrapped, "mid-body");
    assert_failed(error, Code::GuestTrapped, "HttpResponseBodySize");
    let log = log_of(&mut Node::start(&[TOUR]).await, get(TOUR, "/error")).await;
    assert!(log.contains("Some(18446744073709551614)"), "{log}");
}

#[tokio::test]
async fn an_answer_to_head_need_not_have_the_length_that_it_declares() {
    let head = |target| {
        let mut call = get(TOUR, target);
        call.request.method = "HEAD".into();
        call
    };
    let calls = ["/describe/4", "/declare/3", "/declare/4"].map(head);
    for (response, length) in alike(calls).await.map(response).into_iter().zip(["4", "3", "4"]) {
        assert!(response.body.is_empty());
        assert_eq!(response.headers.get("content-length"), Some(length.as_bytes()));
    }
}

#[tokio::test]
async fn a_guest_that_never_completes_its_body_fails() {
    let mut node = Node::start(&[TOUR]).await;
    assert_failed(node.call(get(TOUR, "/trap-mid-body")).await, Code::GuestTrapped, "unreachable");
    for target in ["/write-too-soon", "/never-end"] {
        let mut call = get(TOUR, target);
        call.lease.deadline = MachineTime(now() + Duration::from_millis(200));
        assert_failed(node.call(call).await, Code::DeadlineExceeded, "");
    }
    let mut call = get(TOUR, "/yield");
    call.limits.cpu = Span(Duration::from_millis(20));
    assert_failed(node.call(call).await, Code::CpuExceeded, "20ms");
}

/// The causes are ours, so they also show that the guest did run directly.
#[tokio::test]
async fn what_the_component_model_forbids_is_a_trap() {
    let misuses = [
        ("no-handle unknown-handle set-as-end drop-twice use-given", "is no stream or future"),
        ("other-side other-type", "has another type"),
        ("end-as-set", "is no set"),
        ("read-twice drop-busy", "is busy"),
        ("read-past-end", "has ended"),
        ("cancel-idle", "nothing to cancel"),
        ("outside misaligned event-outside", "out of the memory's bounds"),
        ("drop-unwritten", "before it wrote"),
        ("future-to-itself", "cannot pass itself"),
        ("drop-full-set", "before it was empty"),
        ("no-case", "is no case"),
        ("return-twice", "returned twice"),
    ];
    let each = || misuses.iter().flat_map(|(all, cause)| all.split(' ').map(move |it| (it, cause)));
    let calls = each().map(|(what, _)| get(TOUR, &format!("/misuse/{what}")));
    for ((direct, whole), (what, cause)) in
        both_ways(TOUR, calls.collect()).await.into_iter().zip(each())
    {
        assert!(
            matches!(&whole, Ending::Failed(it) if it.code == Code::GuestTrapped),
            "{what}: {whole:?}"
        );
        assert_failed(direct, Code::GuestTrapped, cause);
    }
    assert_eq!(alike([get(TOUR, "/misuse/nothing")]).await.map(text), ["allowed"]);
}
