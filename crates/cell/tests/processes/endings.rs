//! When a response counts as whole, in both versions, directly and as a component.

use torpor_model::Code;
use torpor_model::activation::Ending;

use crate::direct::{TOUR, both_ways};
use crate::direct_p3::TOUR as TOUR_P3;
use crate::fixture::*;

/// Each case is a method, and the guest's `STATUS/LENGTH/BODY`.
async fn framed<'a>(guest: &'static [u8], cases: &[&'a str]) -> Vec<(&'a str, Ending)> {
    let call = |case: &&str| {
        let (method, parts) = case.split_once(' ').unwrap();
        let mut call = get(guest, &format!("/frame/{parts}"));
        call.request.method = method.into();
        call
    };
    let endings = both_ways(guest, cases.iter().map(call).collect()).await;
    cases.iter().zip(endings).flat_map(|(case, (a, b))| [(*case, a), (*case, b)]).collect()
}

#[tokio::test]
async fn a_length_may_be_left_over_on_an_answer_with_no_body() {
    let statuses = ["GET 301", "GET 412", "GET 204", "GET 205", "GET 304", "HEAD 200"];
    let cases = statuses.map(|it| [format!("{it}/13"), format!("{it}/13/")]);
    let cases: Vec<_> = cases.as_flattened().iter().map(String::as_str).collect();
    let unopened = framed(TOUR, &["GET 200/13"]).await;
    for (case, ending) in
        [framed(TOUR, &cases).await, framed(TOUR_P3, &cases).await, unopened].concat()
    {
        let answer = response(ending);
        assert!(case.contains(&answer.status.to_string()) && answer.body.is_empty(), "{case}");
    }
}

#[tokio::test]
async fn a_body_that_differs_from_its_length_fails() {
    let cases = [
        "GET 200/3/",
        "GET 206/3/",
        "GET 200/3/ab",
        "GET 301/3/ab",
        "GET 301/3/abcd",
        "GET 404/3/abcd",
    ];
    for guest in [TOUR, TOUR_P3] {
        for (_, ending) in framed(guest, &cases).await {
            assert_failed(ending, Code::GuestTrapped, "content-length of 3");
        }
    }
}

/// Code that unwinds from an error closes its streams too.
#[tokio::test]
async fn a_stream_that_closes_just_before_a_trap_is_not_whole() {
    let (direct, whole) = both_ways(TOUR_P3, vec![get(TOUR_P3, "/unwind")]).await.remove(0);
    assert_failed(direct, Code::GuestTrapped, "unreachable");
    assert_failed(whole, Code::GuestTrapped, "unreachable");
}
