//! Hosts beat, die, are replaced, and never outlive their node.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use torpor_cell::HostEvent;

use crate::fixture::*;

#[tokio::test]
async fn a_busy_host_beats_with_few_threads_and_no_environment() {
    let mut node = Node::start(&[PROBE]).await;
    for _ in 0..10 {
        node.run(get(PROBE, "/spin"));
    }
    for _ in 0..3 {
        let event = tokio::time::timeout(PATIENCE, node.events.recv()).await.unwrap();
        assert!(matches!(event, Some(HostEvent::Beat(HOST))), "{event:?}");
    }
    // The loop, the ticker, and readers if the code was not cached.
    assert!(count_in_proc(node.pid, "task") <= 6);
    assert_eq!(std::fs::read(format!("/proc/{}/environ", node.pid)).unwrap(), b"");
}

#[tokio::test]
async fn a_replacement_gets_none_of_the_old_hosts_calls() {
    let mut node = Node::start(&[PROBE]).await;
    let old = node.pid;
    node.run(get(PROBE, "/spin"));
    signal(old, Signal::KILL);
    assert!(matches!(node.event().await, HostEvent::Down(HOST)));
    assert_eq!(process_state(old), None);

    // The replacement is up, but the node has not handled that yet.
    let HostEvent::Up(HOST, link) = node.event().await else { panic!("no replacement") };
    node.run(get(PROBE, "/counter"));
    node.hosts.kill(HOST);
    node.hosts.attach(link);
    assert_eq!(text(node.call(get(PROBE, "/sleep/30")).await), "slept");
}

#[tokio::test]
async fn a_frozen_host_with_a_full_socket_can_be_killed() {
    let mut node = Node::start(&[PROBE]).await;
    signal(node.pid, Signal::STOP);
    let mut call = get(PROBE, "/echo");
    call.request.body = vec![0; 8 << 20].into();
    node.run(call);
    node.hosts.kill(HOST);
    assert!(matches!(node.event().await, HostEvent::Down(HOST)));
    node.attach().await;
    assert_eq!(text(node.call(get(PROBE, "/counter")).await), "1");
}

#[tokio::test]
async fn dropping_the_handle_reaps_the_hosts() {
    let node = Node::start(&[]).await;
    let pid = node.pid;
    drop(node);
    assert_eq!(process_state(pid), None);
}

#[tokio::test]
async fn a_stopped_host_dies_with_its_killed_parent() {
    let mut parent = Command::new(CHILD).arg("parent").stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(parent.stdout.as_mut().unwrap()).lines().next();
    let host = line.unwrap().unwrap().parse().unwrap();
    signal(host, Signal::STOP);
    eventually(|| process_state(host).filter(|state| *state == 'T')).await;
    parent.kill().unwrap();
    parent.wait().unwrap();
    eventually(|| matches!(process_state(host), None | Some('Z')).then_some(())).await;
}
