//! A guest's requests to [`STORES_HOST`], which has all that its key-value stores can do. WASI has only a part.

use percent_encoding::percent_decode_str;
use torpor_http::stores::StoreRoute;
use torpor_http::{Answer, invalid, problem_answer};
use torpor_model::call::Request;
use torpor_model::host_call::{HostCall, HostFailure, HostReply};
use torpor_model::key_value::{KeyValueCall, STORES_HOST};
use torpor_model::{Code, Problem};

use super::HostLink;
use super::key_value::store_name;

/// None if the guest may make no further host call.
pub(super) async fn ask(link: &HostLink, head: &Request, body: &[u8]) -> Option<Answer> {
    let answer = match parse(head, body) {
        Ok((route, call)) => match link.call_within(HostCall::KeyValue(call), None, None).await {
            Ok(HostReply::KeyValue(reply)) => route.answer(reply),
            Err(HostFailure::Denied(cause)) => Err(Code::Forbidden.because(cause)),
            Err(HostFailure::Problem(problem)) => Err(problem),
            _ => return None,
        },
        Err(problem) if link.skip_call() => Err(problem),
        Err(_) => return None,
    };
    Some(answer.unwrap_or_else(|it| problem_answer(&it, it.code.is_transient())))
}

fn parse(head: &Request, body: &[u8]) -> Result<(StoreRoute, KeyValueCall), Problem> {
    let (path, query) = head.target.split_once('?').unwrap_or((&head.target, ""));
    let segments = path.split('/').skip(1).map(|it| percent_decode_str(it).decode_utf8());
    let segments: Vec<_> =
        segments.collect::<Result<_, _>>().map_err(|_| invalid("a key must be UTF-8"))?;
    let segments = Vec::from_iter(segments.iter().map(|it| &**it));
    let found = segments.split_first().and_then(|(store, rest)| {
        StoreRoute::find(&head.method, rest).map(|route| (store_name(store), route))
    });
    // A 404 says that a key is absent.
    let (store, route) = found.ok_or_else(|| {
        let paths = "/STORE/keys, /STORE/keys/KEY, /STORE/entries and /STORE/batch";
        invalid(format_args!("{STORES_HOST} has no such request; its paths are {paths}"))
    })?;
    let call = KeyValueCall { store, op: route.operation(query, body)? };
    call.validate().map(|()| (route, call))
}
