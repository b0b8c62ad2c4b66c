//! A module that runs directly must behave as its component does under Wasmtime.
//!
//! The deterministic runner always runs the whole component, so it is the reference.

use std::time::Duration;

use torpor_cell::{Compiler, DeterministicRunner, HostEvent, artifact, now};
use torpor_model::activation::{Activation, Ending};
use torpor_model::call::Response;
use torpor_model::host_call::{FromGuest, HostCall, HostReply};
use torpor_model::{Code, MachineTime, Span};
use wasmtime::{Engine, Precompiled};

use crate::fixture::*;

pub const TOUR: &[u8] = include_bytes!("../../../../guests/tour.wasm");

pub async fn runs_directly(component: &[u8]) -> bool {
    let artifact = compiled(component).await.artifact;
    Engine::detect_precompiled(&artifact[artifact::HEADER_BYTES..]) == Some(Precompiled::Module)
}

/// How each call ends in a host, and as a whole component.
pub async fn both_ways(guest: &'static [u8], calls: Vec<Activation>) -> Vec<(Ending, Ending)> {
    assert!(runs_directly(guest).await);
    let (mut node, mut direct) = (Node::start(&[guest]).await, Vec::new());
    for call in &calls {
        direct.push(node.call(call.clone()).await);
    }
    let whole = std::thread::spawn(move || {
        let mut runner = DeterministicRunner::new();
        calls.iter().map(|call| runner.run(guest, call, now(), 1).0).collect::<Vec<_>>()
    });
    direct.into_iter().zip(whole.join().unwrap()).collect()
}

pub async fn log_of(node: &mut Node, call: Activation) -> String {
    node.run(call);
    let mut log = String::new();
    loop {
        match node.events.recv().await.unwrap() {
            HostEvent::Guest(_, FromGuest::Output(it)) => {
                log.extend(it.lines.into_iter().map(|it| it.1))
            }
            HostEvent::Finished(..) => return log,
            _ => {}
        }
    }
}

fn tour() -> Activation {
    let mut call = get(TOUR, "/tour?q=1");
    call.variables.insert("name".into(), "é".into());
    call.request.method = "PURGE".into();
    call.request.headers = [("x-a", "1"), ("x-a", "é")].into();
    call.request.body = "0123456789".into();
    call
}

#[tokio::test]
async fn all_run_directly_but_those_with_sockets_or_several_modules() {
    let guests: [(&[u8], bool); 9] = [
        (HELLO, true),
        (HELLO_P3, true),
        (PROBE_P3, true),
        (include_bytes!("../../../../guests/capable.wasm"), true),
        (include_bytes!("../../../../guests/capable_p3.wasm"), true),
        (include_bytes!("../../../../guests/capable_drafts.wasm"), true),
        (include_bytes!("../../../../examples/shortener/links/links.wasm"), true),
        (PROBE, false),
        (include_bytes!("../../../../guests/composed.wasm"), false),
    ];
    for (index, (guest, expected)) in guests.into_iter().enumerate() {
        assert_eq!(runs_directly(guest).await, expected, "guest {index}");
    }
}

#[tokio::test]
async fn every_import_gives_what_it_gives_a_component() {
    let errors = (0..5).map(|index| get(TOUR, &format!("/error/{index}")));
    let endings = both_ways(TOUR, [tour()].into_iter().chain(errors).collect()).await;
    for (direct, whole) in &endings {
        assert_eq!(direct, whole);
    }
    let Response { status, body, .. } = response(endings[0].0.clone());
    assert!(status == 201 && body.starts_with(b"6789environment::"), "{body:?}");
    for (index, payload) in
        ["65000", "200", "18446744073709551614", "4294967294"].iter().enumerate()
    {
        let log =
            log_of(&mut Node::start(&[TOUR]).await, get(TOUR, &format!("/error/{index}"))).await;
        assert!(
            log.contains(&format!("Some({payload})")) && (index == 2 || log.contains('é')),
            "{log}"
        );
    }
}

#[tokio::test]
async fn what_the_abi_forbids_is_a_trap() {
    let misuses = "no-handle unknown-handle other-handle dropped-handle outside too-much not-text \
        result-outside result-misaligned wait-for-other no-case exit exit-with-code";
    let call = |what| {
        let mut call = get(TOUR, &format!("/misuse/{what}"));
        call.lease.deadline = MachineTime(now() + PATIENCE);
        call
    };
    for (direct, whole) in both_ways(TOUR, misuses.split(' ').map(call).collect()).await {
        assert_failed(direct, Code::GuestTrapped, "");
        assert_failed(whole, Code::GuestTrapped, "");
    }
}

#[tokio::test]
async fn a_request_goes_out_and_its_response_comes_back() {
    let mut node = Node::start(&[TOUR]).await;
    node.run(tour());
    let (id, outbound) = loop {
        let event = node.events.recv().await.unwrap();
        assert!(!matches!(event, HostEvent::Finished(..)), "{event:?}");
        if let HostEvent::Guest(_, FromGuest::Call(id, HostCall::Outbound(outbound))) = event {
            break (id, outbound);
        }
    };
    assert_eq!((&*outbound.request.method, &*outbound.request.body), ("PURGE", &b"asked"[..]));
    assert_eq!(outbound.connect_timeout, Some(Duration::from_nanos(1 << 40)));
    let answer = Response { status: 418, headers: [("a", "b")].into(), body: "c".into() };
    node.hosts.answer(HOST, id, "t".parse().unwrap(), Ok(HostReply::Outbound(answer)));
    let log = String::from_utf8(response(node.finished().await.ending).body.into()).unwrap();
    assert!(
        log.contains(r#"response = Ok((418, [("a", [98]), ("content-length", [49])], Ok([99])))"#),
        "{log}"
    );
}

#[tokio::test]
async fn a_poll_reports_an_elapsed_timer_beside_what_else_is_ready() {
    let mut node = Node::start(&[TOUR]).await;
    assert_eq!(response(node.call(get(TOUR, "/poll-both")).await).status, 202);
}

#[tokio::test]
async fn a_spinner_is_stopped() {
    let (mut node, mut call) = (Node::start(&[TOUR]).await, get(TOUR, "/spin"));
    call.limits.cpu = Span(Duration::from_millis(20));
    assert_failed(node.call(call).await, Code::CpuExceeded, "20ms");
}

#[tokio::test]
async fn an_import_of_the_wrong_type_is_still_refused() {
    // A field of a record, which no core signature shows.
    let mut wrong = HELLO.to_vec();
    let places = wrong.windows(9).enumerate().filter(|(_, it)| it == b"info-code");
    for at in places.map(|(at, _)| at).collect::<Vec<_>>() {
        wrong[at] = b'o';
    }
    let compiler = Compiler::start(compiler_config()).unwrap();
    let problem = compiler.compile(wrong.into()).await.unwrap_err();
    assert!(problem.detail.contains("an import that Torpor does not provide"), "{problem}");
}

#[tokio::test]
async fn an_unknown_import_is_refused_before_any_instruction_is_compiled() {
    let refusal = async |imports: &str| {
        let wrong =
            "(core module $m (func (result i32) i64.const 0)) (core instance (instantiate $m))";
        let component = wat::parse_str(format!("(component {imports} {wrong})")).unwrap();
        let compiler = Compiler::start(compiler_config()).unwrap();
        compiler.compile(component.into()).await.unwrap_err().detail
    };
    assert!(refusal("").await.contains("cannot be compiled"));
    let detail = refusal(r#"(import "spin:llm/llm" (instance (export "infer" (func))))"#).await;
    assert!(detail.contains("does not provide") && detail.contains("spin:llm/llm"), "{detail}");
}
