//! A guest's requests to [`CHANNELS_HOST`], which publish to its service's channels.

use bytes::Bytes;
use http::StatusCode;
use percent_encoding::percent_decode_str;
use torpor_grip::publish;
use torpor_http::{Answer, answer_of, invalid, problem_answer};
use torpor_model::call::Request;
use torpor_model::channel::{CHANNELS_HOST, Item};
use torpor_model::host_call::{HostCall, HostFailure, HostReply};
use torpor_model::{Code, Problem};

use super::HostLink;

/// None if the guest may make no further host call.
pub(super) async fn publish(link: &HostLink, head: &Request, body: Bytes) -> Option<Answer> {
    let result = match items(head, &body) {
        Ok(items) => link.call_within(HostCall::Publish(items), None, None).await,
        Err(problem) if link.skip_call() => Err(problem.into()),
        Err(_) => return None,
    };
    match result {
        Ok(HostReply::Published(count)) => {
            Some(answer_of(StatusCode::OK, "application/json", publish::receipt(count)))
        }
        Err(HostFailure::Problem(it)) => Some(problem_answer(&it, it.code.is_transient())),
        _ => None,
    }
}

fn items(head: &Request, body: &[u8]) -> Result<Vec<Item>, Problem> {
    match (&*head.method, head.target.strip_prefix("/channels/"), &*head.target) {
        ("POST", Some(name), _) if !name.contains('?') => {
            let name = percent_decode_str(name).decode_utf8().map_err(invalid)?;
            let content_type = head.header("content-type").unwrap_or_default();
            publish::message(name.parse().map_err(invalid)?, content_type, body)
        }
        ("POST", _, "/publish" | "/publish/") if body.len() <= publish::BODY_BYTES_MAX => {
            publish::items(body)
        }
        ("POST", _, "/publish" | "/publish/") => Err(torpor_model::channel::too_large()),
        _ => Err(Code::NotFound
            .because(format_args!("{CHANNELS_HOST} takes POST /channels/NAME and POST /publish/"))),
    }
}
