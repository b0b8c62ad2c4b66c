//! Fuzzes the WASI of modules that run directly against Wasmtime's.
//!
//! `guests/wander` makes random calls from a seed, and prints what each gave. One host runs it both ways,
//! and all that it prints, sends and answers must agree. `WANDERS=FIRST..END` chooses other seeds.

mod peers;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use torpor_cell::{HostEvent, now};
use torpor_model::activation::{Activation, Ending};
use torpor_model::call::{Headers, Request, Response};
use torpor_model::host_call::{
    FromGuest, HostCall, HostFailure, HostReply, HostResult, NetworkFailure, Outbound,
};
use torpor_model::key_value::{KeyValueCall, KeyValueOp as Op, KeyValueReply as Reply};
use torpor_model::logs::Stream;
use torpor_model::{Code, Digest, MachineTime};
use wasmtime_environ::wasmparser::{Parser, Payload};

use self::peers::Peers;
use crate::direct::runs_directly;
use crate::fixture::*;
use crate::split::{Splitting, marked};

const WANDER: &[u8] = include_bytes!("../../../../guests/wander.wasm");
const WANDER_P3: &[u8] = include_bytes!("../../../../guests/wander_p3.wasm");
const WANDER_SOCKETS: &[u8] = include_bytes!("../../../../guests/wander_sockets.wasm");
const SEEDS: Range<u64> = 0..1000;
const AT_ONCE: usize = 24;

/// With one more core instance, which is empty, so that it cannot run directly.
pub fn kept_whole(component: &[u8]) -> Vec<u8> {
    let payloads = Parser::new(0).parse_all(component).map(Result::unwrap);
    let modules = payloads.filter(|it| matches!(it, Payload::ModuleSection { .. })).count();
    [component, b"\x01\x08\0asm\x01\0\0\0", &[2, 4, 1, 0, modules as u8, 0]].concat()
}

fn call(component: Digest, seed: u64, peers: &mut Option<Peers>) -> Activation {
    let mut call = Activation { component, ..get(&[], &format!("/{seed}")) };
    call.lease.deadline = MachineTime(now() + PATIENCE / 2);
    if let Some(peers) = peers {
        peers.begin(&mut call, seed);
        return call;
    }
    call.variables.insert("name".into(), "é".into());
    call.response_bytes_max = 100_000;
    call.request.method = ["POST", "HEAD", "PURGE"][seed as usize % 3].into();
    call.request.headers = [("x-a", "1"), ("upgrade", "no"), ("b", "é"), ("x-a", "")].into();
    call.request.body = (0..[0, 10, 70_000][seed as usize / 3 % 3]).map(|it| it as u8).collect();
    call
}

/// HTTP gives the order of different names no meaning, and Wasmtime's changes as it removes one.
fn sorted(headers: &Headers) -> Headers {
    let mut fields = Vec::from_iter(headers.iter());
    fields.sort_by_key(|(name, _)| *name);
    fields.into_iter().collect()
}

/// Each answer shows what was asked. None for a request that stays unanswered.
fn answer(call: HostCall) -> Option<HostResult> {
    let shown = |call: &dyn std::fmt::Debug| Digest::of(format!("{call:?}").as_bytes()).to_string();
    Some(match call {
        HostCall::Outbound(Outbound { request, .. }) if request.authority == "never.test" => None?,
        HostCall::Outbound(mut outbound) => {
            outbound.request.headers = sorted(&outbound.request.headers);
            let (text, Request { authority, headers, body, .. }) =
                (shown(&outbound), outbound.request);
            let response =
                Response { status: 203, headers, body: [text.as_bytes(), &body].concat().into() };
            match &*authority {
                "denied.test" => Err(HostFailure::Denied("no grant".into())),
                "refused.test" => Err(NetworkFailure::ConnectionRefused.into()),
                "slow.test" => Err(NetworkFailure::ResponseTimeout.into()),
                "unknown.test" => Err(NetworkFailure::NameUnknown.into()),
                "early.test" => Ok(HostReply::Early(response)),
                _ => Ok(HostReply::Outbound(response)),
            }
        }
        HostCall::Socket(_) | HostCall::Publish(_) => {
            unreachable!("only a walk with peers has sockets")
        }
        HostCall::KeyValue(call) => key_value(&call, shown(&call)).map(HostReply::KeyValue),
        HostCall::Service(call) => Err(Code::Overloaded.because(call.service.to_string()).into()),
    })
}

fn key_value(call: &KeyValueCall, text: String) -> Result<Reply, HostFailure> {
    let chance = text.as_bytes()[text.len() - 1] % 4;
    let value = |key: &String| (key.len() > 1).then(|| Bytes::from(text.clone()));
    Ok(match &call.op {
        _ if call.store == "denied" => return Err(HostFailure::Denied("no grant".into())),
        Op::Open => Reply::Done,
        _ if chance == 0 => return Err(Code::Overloaded.because(text).into()),
        Op::Set(_) | Op::Delete(_) => Reply::Done,
        Op::Get(keys) => Reply::Values(keys.iter().map(value).collect()),
        Op::Exists(_) | Op::Swap { .. } => Reply::Flag(chance == 1),
        Op::Keys { .. } => {
            Reply::Keys { keys: vec![text.clone(); 2], cursor: (chance == 1).then_some(text) }
        }
        Op::Increment { delta, .. } => Reply::Counter(!delta),
        Op::IncrementUnsigned { delta, .. } => Reply::Counter(delta.cast_signed()),
        Op::Job(_) | Op::List(_) | Op::Batch(_) => unreachable!("WASI has no such function"),
    })
}

/// What each call printed, and how it ended.
async fn run_all(
    node: &mut Node,
    calls: Vec<Activation>,
    peers: &mut Option<Peers>,
) -> Vec<(Vec<String>, Ending)> {
    let ids = Vec::from_iter(calls.into_iter().map(|call| node.run(call)));
    let (mut logs, mut endings) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    while endings.len() < ids.len() {
        peers.iter_mut().for_each(|it| it.transmit(&node.hosts));
        match node.events.recv().await.unwrap() {
            HostEvent::Guest(_, FromGuest::Call(id, call)) if let Some(peers) = peers => {
                peers.ask(id, call)
            }
            HostEvent::Frame(_, end, frame) if let Some(peers) = peers => {
                peers.take_frame(end, frame)
            }
            HostEvent::Responded(_, head)
                if head.is_head
                    && let Some(peers) = peers =>
            {
                peers.take_head(head)
            }
            HostEvent::Guest(_, FromGuest::Call(id, call)) => {
                if let Some(result) = answer(call) {
                    node.hosts.answer(HOST, id, "t".parse().unwrap(), result);
                }
            }
            HostEvent::Guest(_, FromGuest::Output(it)) => {
                let own = it.lines.into_iter().filter(|(stream, _)| *stream != Stream::Torpor);
                logs.entry(it.activation).or_default().extend(own.map(|(_, line)| line));
            }
            event => endings.extend(node.finishes(event).map(|it| (it.id, it.ending))),
        }
    }
    let conclude = |id| {
        let (mut log, ending) =
            (logs.remove(&id).unwrap_or_default(), endings.remove(&id).unwrap());
        let ending = peers.iter_mut().fold(ending, |ending, it| it.conclude(id, &mut log, ending));
        (log, ending)
    };
    ids.into_iter().map(conclude).collect()
}

/// Each way has words of its own for a trap. Those about the response are shared.
fn agree(direct: &Ending, whole: &Ending) -> bool {
    match (direct, whole) {
        (Ending::Answered(direct), Ending::Answered(whole)) => {
            let parts = |it: &Response| (it.status, sorted(&it.headers), it.body.clone());
            parts(direct) == parts(whole)
        }
        (Ending::Failed(direct), Ending::Failed(whole)) => {
            direct == whole || (direct.code == whole.code && !whole.detail.starts_with("the guest"))
        }
        _ => false,
    }
}

/// A host that runs the guest directly, on a shared engine if it must, and whole. With both digests.
async fn host_of(guest: &[u8]) -> (Node, [Digest; 2]) {
    let whole = kept_whole(guest);
    assert!(!runs_directly(&whole).await);
    let ways = [guest, &whole].map(Digest::of);
    if guest != WANDER_SOCKETS {
        assert!(runs_directly(guest).await);
        return (Node::start(&[guest, &whole]).await, ways);
    }
    let mut split = Splitting::on(Node::start(&[&whole]).await);
    split.upload("first", &marked(guest, "denied.test", b'0')).await;
    let needs = split.upload("t", guest).await.unwrap();
    assert!(split.runs_directly(needs));
    (split.node, ways)
}

/// With `peers`, the walks have streams and connections. The error tells the first difference.
async fn compare(guest: &[u8], mut peers: Option<Peers>) -> Result<(), String> {
    let (mut node, ways) = host_of(guest).await;
    let seeds = std::env::var("WANDERS").map_or(SEEDS, |range| {
        let (first, end) = range.split_once("..").expect("it is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (seeds, mut answered, mut steps) = (Vec::from_iter(seeds), 0, 0);
    for seeds in seeds.chunks(AT_ONCE) {
        let calls =
            seeds.iter().flat_map(|seed| ways.map(|component| call(component, *seed, &mut peers)));
        let calls = calls.collect();
        let runs = run_all(&mut node, calls, &mut peers).await;
        for (seed, [direct, whole]) in seeds.iter().zip(runs.as_chunks().0) {
            let same =
                direct.0.iter().zip(&whole.0).take_while(|(one, other)| one == other).count();
            let [ours, theirs] =
                [direct, whole].map(|(log, end)| format!("{:?}, {end:?}", log.get(same)));
            if direct.0 != whole.0 || !agree(&direct.1, &whole.1) {
                let before = direct.0[..same].join("\n");
                return Err(format!(
                    "seed {seed}, after:\n{before}\ndirectly: {ours:.600}\nwhole: {theirs:.600}"
                ));
            }
            answered += usize::from(matches!(direct.1, Ending::Answered(_)));
            steps += same;
        }
    }
    println!("{} seeds, {steps} steps, {answered} answers", seeds.len());
    let steps_min = if peers.is_some() { 6 } else { 20 };
    assert!(seeds.len() < 100 || (steps > steps_min * seeds.len() && answered > seeds.len() / 5));
    Ok(())
}

async fn fuzz(guest: &[u8], peers: Option<Peers>) {
    compare(guest, peers).await.unwrap_or_else(|difference| panic!("{difference}"));
}

#[tokio::test]
async fn wasi_0_2_gives_what_wasmtimes_gives() {
    fuzz(WANDER, None).await;
}

#[tokio::test]
async fn wasi_0_3_gives_what_wasmtimes_gives() {
    fuzz(WANDER_P3, None).await;
}

#[tokio::test]
async fn so_does_0_2_with_streams_connections_and_callees() {
    fuzz(WANDER_SOCKETS, Some(Peers::default())).await;
}

#[tokio::test]
async fn so_does_0_3_with_streams_and_callees() {
    fuzz(WANDER_P3, Some(Peers::default())).await;
}
