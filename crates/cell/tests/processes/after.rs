//! What a guest may do after its response, in both versions, directly and as a component.

use std::time::Duration;

use torpor_cell::{DeterministicRunner, HostEvent, now};
use torpor_model::activation::{Activation, Ending};
use torpor_model::host_call::FromGuest;
use torpor_model::{MachineTime, Size, Span};

use crate::differential::kept_whole;
use crate::direct::TOUR;
use crate::direct_p3::TOUR as TOUR_P3;
use crate::fixture::*;

const LONG_SLEEP: &str = "/then/sleep/900000";

/// All that a host says of one call.
#[derive(Debug, Default)]
struct Story {
    responded: bool,
    log: String,
    ending: Option<Ending>,
}

impl Story {
    async fn follow(&mut self, node: &mut Node, is_enough: impl Fn(&Story) -> bool) {
        while !is_enough(self) {
            assert_eq!(self.ending, None, "{self:?}");
            match tokio::time::timeout(PATIENCE, node.events.recv()).await.unwrap().unwrap() {
                HostEvent::Responded(_, it) => {
                    assert!(!self.responded && it.response.body == "accepted", "{it:?}");
                    self.responded = true;
                }
                HostEvent::Guest(_, FromGuest::Output(output)) => {
                    output.lines.iter().for_each(|(_, line)| self.log += line);
                }
                HostEvent::Finished(_, finished) => self.ending = Some(finished.ending),
                _ => {}
            }
        }
    }

    async fn until_response(node: &mut Node, call: Activation) -> Story {
        let mut story = Story::default();
        node.run(call);
        story.follow(node, |it| it.responded).await;
        story
    }

    async fn finish(mut self, node: &mut Node) -> Story {
        self.follow(node, |it| it.ending.is_some()).await;
        self
    }

    /// The response must have come once, by either way.
    async fn whole(node: &mut Node, call: Activation) -> Story {
        node.run(call);
        let story = Story::default().finish(node).await;
        match story.ending.clone().unwrap() {
            ending if story.responded => assert_eq!(ending, Ending::AfterResponse),
            ending => assert_eq!(response(ending).body, "accepted"),
        }
        story
    }
}

/// A host for one call on each path.
async fn paths() -> [(Node, &'static [u8]); 3] {
    let whole: &[u8] = kept_whole(TOUR_P3).leak();
    [
        (Node::start(&[TOUR]).await, TOUR),
        (Node::start(&[whole]).await, whole),
        (Node::start(&[TOUR_P3]).await, TOUR_P3),
    ]
}

#[tokio::test]
async fn the_response_leaves_while_the_guest_waits_or_computes() {
    for target in [LONG_SLEEP, "/then/spin"] {
        for (mut node, guest) in paths().await {
            let call = get(guest, target);
            let id = call.lease.id;
            let story = Story::until_response(&mut node, call).await;
            node.hosts.cancel(HOST, id);
            assert_eq!(story.finish(&mut node).await.ending, Some(Ending::Cancelled));
        }
    }
}

#[tokio::test]
async fn the_work_outlasts_the_calls_deadline() {
    let outlast = async |(mut node, guest): (Node, &[u8])| {
        let mut call = get(guest, "/then/sleep/2500");
        call.lease.deadline = MachineTime(now() + Duration::from_secs(2));
        let story = Story::whole(&mut node, call).await;
        assert!(story.responded && story.log == "done", "{story:?}");
    };
    let [a, b, c] = paths().await;
    tokio::join!(outlast(a), outlast(b), outlast(c));
}

#[tokio::test]
async fn a_trap_or_a_limit_is_logged_and_leaves_the_response_alone() {
    type Limit = fn(&mut Activation);
    let cases: [(&str, Limit, &str); 4] = [
        ("/then/trap", |_| (), "(guest_trapped)"),
        ("/then/spin", |it| it.limits.cpu = Span(Duration::from_millis(100)), "CPU limit of 100ms"),
        ("/then/hog", |it| it.limits.memory = Size(8 << 20), "memory limit of 8MiB"),
        (LONG_SLEEP, |it| it.limits.timeout = Span(Duration::from_millis(50)), "timeout of 50ms"),
    ];
    for (target, limit, cause) in cases {
        for (mut node, guest) in paths().await {
            let mut call = get(guest, target);
            limit(&mut call);
            let Story { log, .. } = Story::whole(&mut node, call).await;
            assert!(log.contains("stopped after its response: ") && log.contains(cause), "{log}");
        }
    }
}

#[tokio::test]
async fn a_whole_response_has_its_trailers() {
    for (mut node, guest) in paths().await {
        let ending = node.call(get(guest, "/with-trailers")).await;
        let Ending::Answered(response) = ending else { panic!("{ending:?}") };
        assert_eq!(response.headers.get("torpor-trailer"), Some(&b"grpc-status:13"[..]));
    }
}

#[tokio::test]
async fn a_guest_that_returns_at_once_is_mostly_reported_once() {
    const CALLS: usize = 50;
    let guests = [
        (TOUR, "/then/exit"),
        (TOUR_P3, "/then/exit"),
        (PROBE_P3, "/bytes/8"),
        (PROBE, "/bytes/8"),
    ];
    for (guest, target) in guests {
        let (mut node, mut reported_twice) = (Node::start(&[guest]).await, 0);
        for _ in 0..CALLS {
            node.run(get(guest, target));
            // A slice may end between the response and the return.
            while let HostEvent::Responded(..) = node.event().await {
                reported_twice += 1;
            }
        }
        assert!(reported_twice < CALLS / 2, "{target}: {reported_twice}");
    }
}

#[tokio::test]
async fn a_clean_exit_is_not_logged() {
    for (mut node, guest) in paths().await {
        assert_eq!(Story::whole(&mut node, get(guest, "/then/exit")).await.log, "");
    }
}

#[test]
fn the_deterministic_runner_times_a_call_up_to_its_response() {
    let (ending, time) =
        DeterministicRunner::new().run(TOUR, &get(TOUR, "/then/sleep/1000"), now(), 1);
    assert!(response(ending).status == 202 && time < Duration::from_secs(1), "{time:?}");
}
