//! Tenants share a host's CPU and memory, and what does not fit is refused before it starts.

use std::time::Duration;

use rustix::process::Signal;
use torpor_cell::{HostEvent, now};
use torpor_model::activation::{Activation, Ending};
use torpor_model::{Code, Instant, MachineTime, Size};

use crate::direct::TOUR;
use crate::fixture::*;
use crate::memory::TOUR_P3;

const MIB: u64 = 1 << 20;

/// Starts with this much memory, and never ends.
fn holder(mebibytes: u64) -> Vec<u8> {
    component_with(&format!(
        "(core module $m (memory {}) (func $start (loop br 0)) (start $start))
         (core instance (instantiate $m))",
        mebibytes * 16
    ))
}

#[tokio::test]
async fn a_service_full_of_spinners_refuses_more_and_loads_nothing_for_them() {
    let mut node = Node::start(&[PROBE, HELLO, HELLO_P3]).await;
    text(node.call(get(PROBE, "/counter")).await);
    (0..7).for_each(|_| _ = node.run(get(PROBE, "/spin")));
    assert_eq!(text(node.call(get(PROBE, "/counter")).await), "1");
    // The eighth fills the service. The next call is first in line, so it joins and has its whole wait.
    node.run(get(PROBE, "/spin"));
    let mut refused = get(HELLO_P3, "/");
    refused.lease.turn_by = MachineTime(now() + Duration::from_millis(100));
    let (turn_by, id) = (refused.lease.turn_by, node.run(refused));
    (0..20).for_each(|_| _ = node.run(get(PROBE, "/spin")));
    let finished = node.finished().await;
    assert!(finished.id == id && now() >= turn_by.0, "{finished:?}");
    assert!(finished.run.is_zero() && finished.wake.is_none());
    assert_failed(finished.ending, Code::Overloaded, "CPU");

    let cancelled = node.run(get(HELLO, "/"));
    node.hosts.cancel(HOST, cancelled);
    let finished = node.finished().await;
    assert_eq!((finished.id, finished.ending, finished.wake), (cancelled, Ending::Cancelled, None));

    let other_tenant = node.finish(get_as("other", HELLO, "/")).await;
    assert!(other_tenant.wake.is_some());
    text(other_tenant.ending);
    let mut other_service = get(HELLO, "/");
    other_service.service.service = "other".parse().unwrap();
    text(node.call(other_service).await);
}

#[tokio::test]
async fn a_modest_tenant_overtakes_a_flood_which_is_then_absorbed() {
    const FLOOD: usize = 500;
    let mut node = Node::start_with(&[PROBE], |config| config.cells = 512).await;
    text(node.call(get(PROBE, "/counter")).await);
    (0..FLOOD).for_each(|_| _ = node.run(get_as("flood", PROBE, "/log/2000000")));
    let modest = node.run(get(PROBE, "/counter"));
    for place in 0..=FLOOD {
        let finished = node.finished().await;
        assert!(finished.id != modest || place < FLOOD, "the modest call came last");
        text(finished.ending);
    }
}

#[tokio::test]
async fn the_hosts_budget_bounds_starts_growth_and_responses() {
    let large = holder(17);
    let mut node =
        Node::start_with(&[PROBE, &large], |config| config.memory_bytes_max = 16 * MIB).await;
    for _nothing_leaks in 0..3 {
        assert_failed(node.call(get(&large, "/")).await, Code::Overloaded, "too little memory");
        for target in ["/hog", "/bytes/16000000"] {
            assert_failed(
                node.call(get(PROBE, target)).await,
                Code::MemoryExceeded,
                "host is short",
            );
        }
        let mut limited = get(PROBE, "/hog");
        limited.limits.memory = Size(15 * MIB);
        assert_failed(node.call(limited).await, Code::MemoryExceeded, "limit of 15MiB");
        assert_eq!(text(node.call(get(PROBE, "/bytes/4000000")).await).len(), 4_000_000);
    }
}

#[tokio::test]
async fn a_newcomer_is_refused_and_no_running_call_is_ended_to_make_room() {
    let (large, small) = (holder(55), holder(7));
    let mut node =
        Node::start_with(&[PROBE, &large, &small], |config| config.memory_bytes_max = 64 * MIB)
            .await;
    for component in [&large, &small] {
        let mut loads = get_as("hog", component, "/");
        loads.limits.cpu.0 = Duration::from_millis(1);
        assert_failed(node.call(loads).await, Code::CpuExceeded, "1ms");
    }
    let hog = node.run(get_as("hog", &large, "/"));
    assert_failed(node.call(get_as("hog", &small, "/")).await, Code::Overloaded, "memory");
    assert_eq!(text(node.call(get(PROBE, "/counter")).await), "1");

    let newcomers = ["one", "other"].map(|tenant| node.run(get_as(tenant, &small, "/")));
    let refused = node.finished().await;
    assert_failed(refused.ending, Code::Overloaded, "memory");
    for id in newcomers.into_iter().filter(|id| *id != refused.id).chain([hog]) {
        node.hosts.cancel(HOST, id);
        let finished = node.finished().await;
        assert_eq!((finished.id, finished.ending), (id, Ending::Cancelled));
    }
    assert_eq!(text(node.call(get_as("hog", PROBE, "/counter")).await), "1");
}

#[tokio::test]
async fn growth_on_a_full_host_waits_for_another_call_to_end() {
    let large = holder(55);
    let guests = [PROBE, PROBE_P3, TOUR, &large];
    let mut node = Node::start_with(&guests, |it| it.memory_bytes_max = 64 * MIB).await;
    let mut loads = get_as("hog", &large, "/");
    loads.limits.cpu.0 = Duration::from_millis(1);
    assert_failed(node.call(loads).await, Code::CpuExceeded, "1ms");
    // The guest's memory, and then only its response.
    let sizes = [12_000_000, 5_000_000].repeat(2).into_iter();
    let bytes =
        sizes.flat_map(|it| [PROBE, PROBE_P3].map(|guest| (guest, format!("/bytes/{it}"), it)));
    let cases = bytes.chain([(TOUR, "/hoard/methods/20".into(), 6)]);
    for (index, (guest, target, length)) in cases.enumerate() {
        let hog = node.run(get_as("hog", &large, "/"));
        assert_failed(node.call(get_as("hog", &large, "/")).await, Code::Overloaded, "memory");
        // Of a service whose growth the host has never seen.
        let mut call = get(guest, &target);
        call.service.service = format!("s{index}").parse().unwrap();
        node.run(call);
        // Time to run short in. The call must end well whether or not that was enough.
        tokio::time::sleep(Duration::from_millis(300)).await;
        node.hosts.cancel(HOST, hog);
        for _ in 0..2 {
            let finished = node.finished().await;
            assert!(finished.id == hog || text(finished.ending).len() == length, "{target}");
        }
    }
}

fn large_echo(tenant: &str) -> Activation {
    let mut call = get_as(tenant, PROBE, "/echo");
    call.request.body = vec![b'x'; 4 << 20].into();
    call
}

/// Such calls end as they arrive, so the order of their endings is that of their arrivals.
#[tokio::test]
async fn calls_pass_another_tenants_large_bodies_on_the_way_to_their_host() {
    let mut node = Node::start(&[PROBE]).await;
    text(node.call(get(PROBE, "/counter")).await);
    signal(node.pid, Signal::STOP);
    eventually(|| (process_state(node.pid) == Some('T')).then_some(())).await;
    let mut medium = get(PROBE, "/echo");
    medium.request.body = vec![b'x'; 100_000].into();
    let calls = [large_echo("big"), large_echo("big"), medium, get(PROBE, "/counter")];
    let ids = calls.map(|mut call| {
        call.lease.start_by = MachineTime(Instant(0));
        node.run(call)
    });
    signal(node.pid, Signal::CONT);
    let first = [node.finished().await.id, node.finished().await.id];
    assert!(first.contains(&ids[2]) && first.contains(&ids[3]), "{first:?} of {ids:?}");
}

#[tokio::test]
async fn a_body_whose_wait_ended_behind_its_tenants_others_is_refused_unsent() {
    let mut node = Node::start(&[PROBE]).await;
    let (first, mut second) = (node.run(large_echo("big")), large_echo("big"));
    second.lease.turn_by = MachineTime(now());
    let second = node.run(second);
    for _ in 0..2 {
        let finished = node.finished().await;
        match finished.id {
            id if id == first => _ = text(finished.ending),
            id if id == second => assert_failed(finished.ending, Code::Overloaded, "bodies"),
            id => panic!("{id:?}"),
        }
    }
}

#[tokio::test]
async fn a_response_does_not_wait_for_the_memory_of_the_work_after_it() {
    let large = holder(61);
    let guests = [TOUR, TOUR_P3, &large];
    let mut node = Node::start_with(&guests, |it| it.memory_bytes_max = 64 * MIB).await;
    let mut loads = get_as("hog", &large, "/");
    loads.limits.cpu.0 = Duration::from_millis(1);
    assert_failed(node.call(loads).await, Code::CpuExceeded, "1ms");
    node.run(get_as("hog", &large, "/"));
    assert_failed(node.call(get_as("hog", &large, "/")).await, Code::Overloaded, "memory");
    for (index, guest) in [TOUR, TOUR_P3].repeat(4).into_iter().enumerate() {
        let mut call = get(guest, "/then/hog");
        call.service.service = format!("s{index}").parse().unwrap();
        let (id, event) = (node.run(call), node.event().await);
        assert!(matches!(event, HostEvent::Responded(..)), "{event:?}");
        node.hosts.cancel(HOST, id);
        node.event().await;
    }
}
