//! What closes a connection, and with which code.

use std::io::Write;
use std::time::{Duration, Instant};

use http::Version;
use tungstenite::Message;

use super::{
    Client, GUEST, HOST, TAKES, has_logged, hold, open, open_with, publish, serving, upgrade,
};
use crate::harness::process::{Signal, allow_many_files, signal};
use crate::harness::{expect_refusals, raw, wait_until};

#[test]
fn a_clients_or_a_guests_fault_closes_with_its_code_after_what_came_before() {
    let cluster = serving(1);
    let hello = b"\x81\x82\0\0\0\0hi";
    let over_limit = [&b"\x82\xff"[..], &(1_u64 << 20 | 1).to_be_bytes(), &[0; 4]].concat();
    for (frame, code) in
        [(&b"\x81\x00"[..], 1002), (b"\x81\x81\0\0\0\0\xff", 1007), (&over_limit, 1009)]
    {
        let mut client = open(&cluster, 0, "/ws/");
        client.0.get_mut().write_all(&[hello, frame].concat()).unwrap();
        assert_eq!([client.next(), client.next()], [Ok("hi".into()), Err(code)]);
    }
    for command in ["!trap", "!raw TEXT 9", &format!("!attach {}", "x".repeat(5000))] {
        let mut client = open(&cluster, 0, "/ws/");
        client.send(command);
        assert_eq!(client.next(), Err(1011));
    }
    has_logged(&cluster, "closed a WebSocket: an event is malformed");
    let order =
        format!(r#"c:{{"type":"subscribe","channel":"a","more":[{}0]}}"#, "[],".repeat(9000));
    let mut client = open(&cluster, 0, "/ws/");
    client.send(&format!("!raw TEXT {:x}\r\n{order}\r\n", order.len()));
    client.send("heard?");
    assert_eq!(client.next(), Err(1011));
    let channels = Vec::from_iter((0..65).map(|it| it.to_string())).join(",");
    assert_eq!(open(&cluster, 0, &format!("/ws/{channels}")).next(), Err(1011));
}

#[test]
fn a_slow_reader_is_closed_without_a_gap_and_holds_up_nobody() {
    let cluster = serving(1);
    let mut slow = open_with(|| raw::connect_narrowly(&cluster.file.nodes[0].calls), HOST, "/ws/a");
    let mut quick = open(&cluster, 0, "/ws/a");
    let message = |number: usize| format!("{number} {}", "x".repeat(60_000));
    for number in 0..60 {
        publish(&cluster, 0, "a", &message(number));
        assert_eq!(quick.next(), Ok(message(number)));
    }
    let mut count = 0;
    while let Ok(Message::Text(text)) = slow.0.read() {
        assert_eq!(text, message(count));
        count += 1;
    }
    assert!((1..30).contains(&count), "{count}");
}

#[test]
fn a_suspension_a_hold_a_deletion_and_a_domains_move_close_idle_connections() {
    let cluster = serving(3);
    cluster.deploy("other", GUEST, TAKES);
    let all = || {
        (
            open(&cluster, 0, "/ws/"),
            open(&cluster, 1, "/ws/a"),
            hold(&cluster, 2, "/events/a", Version::HTTP_2),
        )
    };
    let assert_closed =
        |(mut plain, mut subscribed, mut stream): (Client, Client, crate::harness::Flow), code| {
            assert_eq!([plain.next(), subscribed.next()], [Err(code), Err(code)]);
            assert_eq!(stream.read_to_end().0, b"");
        };
    let held = all();
    cluster.cli(&["tenant", "suspend", "default"]).ok();
    assert_closed(held, 1008);
    cluster.control(0, "S/chat/channels/a").post("").send().problem(403, "tenant_suspended");
    cluster.cli(&["tenant", "resume", "default"]).ok();

    let held = all();
    cluster.cli(&["hold", "chat"]).ok();
    assert_closed(held, 1008);
    cluster.control(0, "S/chat/channels/a").post("").send().problem(403, "tenant_suspended");
    cluster.cli(&["hold", "chat", "--lift"]).ok();

    let (held, address) = (all(), &cluster.file.nodes[0].calls);
    cluster.control(0, "S/chat/domains/chat.example").method("PUT").send();
    let mut by_domain = open_with(|| raw::connect(address), "chat.example", "/ws/");
    assert_eq!(by_domain.ask("hi"), "hi");
    cluster.control(0, "S/other/domains/chat.example").method("PUT").send();
    assert_eq!(by_domain.next(), Err(1001));
    assert_eq!(publish(&cluster, 0, "b", "the others are still there"), 0);

    let mut bystander = open_with(|| raw::connect(address), "other.default.localhost", "/ws/a");
    cluster.change(&["delete", "chat"]);
    assert_closed(held, 1001);
    assert_eq!(bystander.ask("hi"), "hi");
}

#[test]
fn a_restore_that_erases_a_service_closes_its_connections() {
    let cluster = crate::harness::Cluster::start(1);
    cluster.deploy("chat", GUEST, &format!("{TAKES}capabilities.key_value_stores = ['default']"));
    cluster.cli(&["kv", "put", "chat", "k", "--value", &"v".repeat(20_000)]).ok();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    let mut subscribed = open(&cluster, 0, "/ws/a");
    assert_eq!(subscribed.ask("hi"), "hi");
    // The quota stops it after the erasure.
    cluster.cli(&["tenant", "quota", "--key-value", "10KiB"]).ok();
    let restore = ["tenant", "restore", "saved", "default", "--service", "chat", "--replace"];
    cluster.cli(&restore).fails(5, "quota_exceeded");
    assert_eq!(subscribed.next(), Err(1001));
}

#[test]
fn a_node_that_misses_a_delete_and_the_next_deploy_still_closes_the_old_connections() {
    let cluster = serving(3);
    let mut clients = Vec::from_iter(cluster.nodes().map(|node| open(&cluster, node, "/ws/")));
    expect_refusals();
    signal(cluster.pid(2), Signal::STOP);
    let routes =
        cluster.control(0, "S/chat").send().json(200)["release"]["stable"]["routes"].take();
    let deploy = serde_json::json!({"routes": routes, "websockets": true}).to_string();
    let changes = [
        cluster.control(0, "S/chat?purge=true").method("DELETE").key("purge"),
        cluster.control(0, "S/chat/generations").post(deploy).key("deploy"),
    ];
    changes.iter().for_each(|it| wait_until("the change", || it.send().status < 300));
    signal(cluster.pid(2), Signal::CONT);
    for client in &mut clients {
        // Pings would keep a plain read waiting for ever.
        let code = crate::harness::wait_for("its close", || match client.0.read().unwrap() {
            Message::Close(frame) => frame.map(|it| u16::from(it.code)),
            _ => None,
        });
        assert_eq!(code, 1001);
    }
}

fn assert_spread(clients: Vec<Client>) {
    let ends = std::thread::scope(|scope| {
        let wait = |mut it: Client| scope.spawn(move || (it.next(), Instant::now()));
        Vec::from_iter(
            Vec::from_iter(clients.into_iter().map(wait)).into_iter().map(|it| it.join().unwrap()),
        )
    });
    assert!(ends.iter().all(|(end, _)| *end == Err(1001)), "{ends:?}");
    let times = || ends.iter().map(|(_, time)| *time);
    // Ten close in each tick. A stall can shorten the span only by the time that it lasts.
    assert!(times().max().unwrap() - times().min().unwrap() > Duration::from_millis(500));
}

#[test]
fn a_drain_and_a_stop_spread_their_closes_and_leave_other_nodes_sockets_alone() {
    let cluster = serving(4);
    let mut staying = open(&cluster, 0, "/ws/a");
    let many = |node| Vec::from_iter((0..300).map(|_| open(&cluster, node, "/ws/a")));
    let drained = many(3);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_spread(drained));
        cluster.cli(&["node", "drain", "n4"]).ok();
    });
    let stopped = many(2);
    signal(cluster.pid(2), Signal::TERM);
    assert_spread(stopped);
    expect_refusals();
    assert_eq!(publish(&cluster, 0, "a", "still here"), 1);
    assert_eq!(staying.next().unwrap(), "still here");
}

#[test]
fn a_tenant_gets_only_its_share_of_connections_and_calls_still_have_room() {
    allow_many_files();
    let mut cluster = serving(1);
    cluster.cli(&["tenant", "create", "second"]).ok();
    cluster.change(&["deploy", "--tenant", "second"]);
    cluster.configure(0, "memory", "1GiB");
    cluster.power_cut();
    expect_refusals();
    let address = &cluster.file.nodes[0].calls;
    let mut held = vec![open(&cluster, 0, "/ws/")];
    wait_until("the tenant's share to be used up", || {
        held.extend(std::iter::from_fn(|| {
            upgrade(raw::connect(address), (HOST, "/ws/"), &[]).ok()
        }));
        let refusal = cluster
            .call(0, "chat", "/ws/")
            .header("connection", "upgrade")
            .header("upgrade", "websocket");
        String::from_utf8_lossy(&refusal.once().unwrap().body)
            .contains("no room for more connections")
    });
    // At 8 KiB each. Counted as other connections, fewer than 900 fit.
    assert!(held.len() > 2000, "{} are held", held.len());
    assert_eq!(cluster.call(0, "chat", "/").send().status, 200);
    let mut other = open_with(|| raw::connect(address), "chat.second.localhost", "/ws/");
    assert_eq!([other.ask("hi"), held[0].ask("hi")], ["hi", "hi"]);
}

#[test]
fn quotas_bound_a_tenants_connections_and_deliveries_and_both_are_billed() {
    let cluster = serving(1);
    expect_refusals();
    let set = |quota, limit| cluster.cli(&["tenant", "quota", "default", quota, limit]).ok();
    set("--connections", "2");
    let [mut older, mut newer] = [(); 2].map(|()| open(&cluster, 0, "/ws/a"));
    wait_until("a refused handshake", || {
        match upgrade(raw::connect(&cluster.file.nodes[0].calls), (HOST, "/ws/"), &[]) {
            Ok(mut beyond) => assert_eq!(beyond.next(), Err(1013)),
            Err(status) => return status == 429,
        }
        false
    });
    assert_eq!(cluster.call(0, "chat", "/").send().status, 200);
    assert_eq!([older.ask("hi"), newer.ask("hi")], ["hi", "hi"]);
    set("--connections", "1");
    assert_eq!(newer.next(), Err(1013));

    set("--deliveries-per-second", "1");
    let mut delivered = 0;
    wait_until("a refused publish", || {
        let answer = cluster.control(0, "S/chat/channels/a").post("news").once().unwrap();
        delivered += u64::from(answer.status == 200);
        answer.status == 429
    });
    (0..delivered).for_each(|_| assert_eq!(older.next().unwrap(), "news"));
    wait_until("a guest's refused publish", || {
        let answer = older.ask("!publish a more");
        if answer == "more" {
            delivered += 1;
            assert!(older.next().unwrap().starts_with("200"));
        }
        answer.starts_with("429")
    });
    wait_until("the bill", || {
        let usage = &cluster.cli(&["tenant", "usage", "--json"]).json()[0]["usage"];
        usage["deliveries"] == delivered && usage["connection_ms"].as_u64() > Some(0)
    });
}
