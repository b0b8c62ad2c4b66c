//! A large body gets through whole, or its guest learns that it did not.

use super::outbound::granting;
use super::{GUESTS, result};
use crate::harness::{Origin, wait_until};

/// More than the sockets' buffers take.
fn large() -> String {
    "x".repeat(14 << 20)
}

#[test]
fn a_server_that_accepts_a_request_early_still_gets_all_of_it() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    for (sent, (service, _)) in GUESTS.into_iter().enumerate() {
        let command = format!("fetch {}/early/202/read\n{}", origin.url, large());
        assert!(result(&cluster, service, &command).starts_with("202"));
        wait_until("the upload", || {
            origin.requests().len() > sent || !origin.has_open_connections()
        });
        assert!(origin.requests().get(sent).is_some_and(|it| it.ends_with(&large())));
    }
}

#[test]
fn an_upload_that_is_cut_is_not_reported_as_sent() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    let post = |service, rest| {
        result(&cluster, service, &format!("fetch {}/early/{rest}\n{}", origin.url, large()))
    };
    for (service, _) in GUESTS {
        assert_eq!(post(service, "202/close"), "error: ErrorCode::HttpProtocolError");
        assert_eq!(post(service, "202/stall wait=300"), "error: ErrorCode::ConnectionWriteTimeout");
        assert!(post(service, "413/stall").starts_with("413"));
    }
    let cut = "ErrorCode::HttpProtocolError";
    assert_eq!(post("p3", "413/stall transmission="), format!("error: (Err({cut}), None)"));
    assert_eq!(post("p3", "202/close transmission="), format!("error: (Err({cut}), Some({cut}))"));
}

#[test]
fn a_large_request_leaves_its_room_to_a_large_answer() {
    let origin = Origin::start("http");
    let mut cluster = granting(&[&origin]);
    cluster.configure(0, "memory", "1GiB");
    cluster.power_cut();
    let command = format!("fetch {}/ transmission=\n{}", origin.url, "x".repeat(12 << 20));
    assert_eq!(result(&cluster, "p3", &command), "error: (Ok(()), None)");
}

#[test]
fn a_body_may_be_written_before_its_head_is_handed_over() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    assert!(result(&cluster, "p2", &format!("late\n{}", large())) == large());
    let body = "y".repeat(3 << 20);
    let echo = result(&cluster, "p2", &format!("fetch {}/ late=\n{body}", origin.url));
    assert!(echo.ends_with(&format!("\n\n{body}")));
}

#[test]
fn a_request_that_is_told_as_sent_in_part_does_not_arrive_whole() {
    let origin = Origin::start("http");
    let cluster = granting(&[&origin]);
    let command = format!("fetch {}/early/202/read wait=400\n{}", origin.url, "x".repeat(500_000));
    let is_sent = result(&cluster, "p2", &command).starts_with("202");
    wait_until("the connection's end", || !origin.has_open_connections());
    assert_eq!(origin.requests().len(), usize::from(is_sent));
}
