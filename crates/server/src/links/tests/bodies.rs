//! Tenants share the lane for bodies.

use torpor_core::event::RequestId;
use torpor_core::wire::{CallMessage, CallTiming};
use torpor_model::call::{Call, LedgerStatus, Reply, Request, Response, Scheme};
use torpor_model::{Code, Outcome, ServiceId};
use torpor_state::map::Hash;

use super::super::lines::{Lines, Waiting};
use super::*;

const MIB: usize = 1 << 20;

fn dispatch(id: u64, tenant: &str, bytes: usize) -> Message {
    let request = Request {
        method: "POST".into(),
        scheme: Scheme::Http,
        authority: "".into(),
        target: "/".into(),
        headers: Default::default(),
        body: vec![0; bytes].into(),
        streams: Default::default(),
    };
    let service = ServiceId { tenant: tenant.parse().unwrap(), service: "s".parse().unwrap() };
    let (timeout, uncertainty) = (Some(Duration::from_secs(1)), Duration::ZERO);
    let (sent, never) = (Instant(0), Instant::NEVER);
    let timing = CallTiming {
        sent,
        waited: uncertainty,
        arrived: sent,
        stamp_age: Duration::ZERO,
        accept_by: never,
        call_lease: never,
        lacks_room: false,
    };
    Message::Call(CallMessage::Dispatch {
        id: RequestId(id),
        call: Call { service, key: None, timeout, uncertainty, request },
        timing,
    })
}

fn result(id: u64, tenant: u64, bytes: usize) -> Message {
    let response =
        Response { status: 200, headers: Default::default(), body: vec![0; bytes].into() };
    let (outcome, ledger_status) = (Outcome::Success(response), LedgerStatus::Unkeyed);
    Message::Call(CallMessage::Result {
        written: Default::default(),
        id: RequestId(id),
        reply: Reply { outcome, generation: None, ledger_status, timing: Default::default() },
        valid_until: Instant::NEVER,
        lease: None,
        still_running: id % 2 == 1,
        sent: Instant(0),
        held: Duration::ZERO,
        tenant: Some(Hash(tenant)),
        timeout: None,
    })
}

fn sealed(sequence: u64, message: Message) -> Envelope {
    Envelope { lane: Lane::Bodies, messages: vec![message], ..envelope(sequence, 0) }
}

/// Queues them all at once, and takes one after each `gap`.
fn sent_as(messages: &[Message], gap: Duration) -> Vec<Message> {
    let mut lines = Lines::default();
    for (sequence, message) in (0..).zip(messages) {
        let (envelope, bytes) = (sealed(sequence, message.clone()), torpor_state::size_of(message));
        lines.push(Waiting { envelope, bytes, since: Instant(sequence) });
    }
    let sent = (0..messages.len() as u32).map(|turn| {
        let mut envelope = lines.pop(Instant(100) + gap * turn).unwrap().envelope;
        assert_eq!(envelope.sequence, u64::from(turn));
        envelope.messages.remove(0)
    });
    sent.collect()
}

#[test]
fn a_body_passes_another_tenants_but_no_word_passes_its_own_dispatch() {
    let abandon = Message::Call(CallMessage::Abandon { id: RequestId(1), lane: Lane::Bodies });
    let [large, medium] = [MIB, 64 << 10];
    let messages = [
        dispatch(0, "big", large),
        dispatch(1, "big", large),
        abandon,
        dispatch(2, "other", medium),
        dispatch(3, "other", medium),
    ];
    assert!(sent_as(&messages, Duration::ZERO) == [0, 3, 4, 1, 2].map(|it| messages[it].clone()));
}

#[test]
fn a_dispatch_that_has_waited_half_its_time_goes_without_its_body_to_be_refused() {
    let sent = sent_as(&[0, 1, 2].map(|id| dispatch(id, "big", MIB)), Duration::from_millis(300));
    let sizes = sent.iter().map(|message| match message {
        Message::Call(CallMessage::Dispatch { call, timing, .. }) => {
            (call.request.body.len(), timing.lacks_room)
        }
        _ => panic!("no dispatch"),
    });
    assert_eq!(Vec::from_iter(sizes), [(MIB, false), (MIB, false), (0, true)]);
}

#[tokio::test]
async fn a_tenant_that_fills_the_lane_loses_only_its_own_results() {
    let dir = issue(&charter_of(2));
    let (dialer, mut answerer) = pair(dir.path()).await;
    // Nothing drains the queue until this task waits.
    for id in 0..=80 {
        assert!(dialer.send(ANSWERER, Lane::Bodies, sealed(id, result(id, id / 80, MIB))));
    }
    let mut whole = Vec::new();
    for _ in 0..=80 {
        let mut envelope = answerer.next_envelope(DIALER).await.expect("the link holds");
        let Message::Call(CallMessage::Result { id, reply, still_running, .. }) =
            envelope.messages.remove(0)
        else {
            panic!("no result");
        };
        match reply.outcome {
            Outcome::Success(_) => whole.push(id.0),
            Outcome::Problem(problem) => {
                assert_eq!((problem.code, still_running), (Code::ResponseTooLarge, id.0 % 2 == 1));
            }
        }
    }
    assert!(whole[..2].contains(&80) && (40..64).contains(&whole.len()), "{whole:?}");
}

#[tokio::test]
async fn known_issue_a_tenant_that_has_filled_the_lane_loses_responses_of_guests_that_ran() {
    let dir = issue(&charter_of(2));
    let (dialer, mut answerer) = pair(dir.path()).await;
    // Nothing drains the queue until this task waits.
    for id in 0..8 {
        assert!(dialer.send(ANSWERER, Lane::Bodies, sealed(id, result(id, 0, 16 * MIB))));
    }
    let mut whole = Vec::new();
    for _ in 0..8 {
        let mut envelope = answerer.next_envelope(DIALER).await.expect("the link holds");
        let Message::Call(CallMessage::Result { reply, .. }) = envelope.messages.remove(0) else {
            panic!("no result");
        };
        whole.push(matches!(reply.outcome, Outcome::Success(_)));
    }
    assert!(whole[0]);
    torpor_check::expect_failure("the last responses are shed", || assert_eq!(whole, [true; 8]));
}
