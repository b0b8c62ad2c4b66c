//! The core's control replies, as HTTP and JSON.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::{Method, StatusCode};
use serde::Serialize;
use torpor_core::control::ControlReply;
use torpor_model::api::{Page, RecordedOutcome};
use torpor_model::call::Reply;
use torpor_model::{Digest, Generation, GenerationRecord, Name, Outcome, ServiceId};

use crate::edge::{Answer, answer_of, json_line, reply};

#[derive(Serialize)]
struct GenerationView<'a> {
    tenant: &'a Name,
    name: &'a Name,
    /// When the stable revision has a single route.
    #[serde(skip_serializing_if = "Option::is_none")]
    component: Option<Digest>,
    #[serde(flatten)]
    record: GenerationRecord,
}

impl GenerationView<'_> {
    fn new(service: Option<&ServiceId>, record: GenerationRecord) -> GenerationView<'_> {
        let ServiceId { tenant, service: name } = service.expect("a generation has a service");
        let component = match record.release.as_ref().map(|release| &release.stable.routes[..]) {
            Some([route]) => Some(route.component),
            _ => None,
        };
        GenerationView { tenant, name, component, record }
    }
}

pub(super) fn json(status: StatusCode, value: &impl Serialize) -> Answer {
    answer_of(status, "application/json", json_line(value))
}

pub(super) fn stored(reply: ControlReply, value: &impl Serialize) -> Answer {
    let ControlReply::Stored { created } = reply else { unreachable!("{reply:?} for a store") };
    json(if created { StatusCode::CREATED } else { StatusCode::OK }, value)
}

/// `service` and `method` are those of the request.
pub(super) fn reply(reply: ControlReply, service: Option<&ServiceId>, method: &Method) -> Answer {
    const OK: StatusCode = StatusCode::OK;
    match reply {
        ControlReply::Acknowledged(acknowledgment) => {
            let status = if method == Method::POST { StatusCode::CREATED } else { OK };
            json(status, &acknowledgment)
        }
        ControlReply::Generation(record) => {
            tagged(record.generation, json(OK, &GenerationView::new(service, *record)))
        }
        ControlReply::History(Page { items, next }) => {
            let items = items.into_iter().map(|record| GenerationView::new(service, record));
            json(OK, &Page { items: items.collect(), next })
        }
        ControlReply::Services(page) => json(OK, &page),
        ControlReply::Domains(page) => json(OK, &page),
        ControlReply::Outcome(reply) => json(OK, &recorded(reply)),
        ControlReply::Schedules(items) => json(OK, &Page { items, next: None }),
        ControlReply::Logs(page) => json(OK, &page),
        ControlReply::Calls(answer) => json(OK, &answer),
        ControlReply::Tenant(reply) => json(OK, &reply),
        ControlReply::Node(status) => json(OK, &status),
        ControlReply::DisksTrusted(trusted) => json(OK, &trusted),
        ControlReply::Order(order) | ControlReply::OrderGiven(order) => json(OK, &order),
        ControlReply::Recovery(plan) => json(OK, &plan),
        ControlReply::Cluster(status) => json(OK, &status),
        ControlReply::Map(map) => json(OK, &serde_json::json!({"map_epoch": map.epoch})),
        ControlReply::Page(_)
        | ControlReply::Route(_)
        | ControlReply::KeyValue(_)
        | ControlReply::KeyValueQuota { .. }
        | ControlReply::Replicas(_)
        | ControlReply::Recipe(_)
        | ControlReply::FormerSecrets(_)
        | ControlReply::Seed(_)
        | ControlReply::Name(_)
        | ControlReply::Published(_)
        | ControlReply::Certificates(_)
        | ControlReply::Stored { .. }
        | ControlReply::Component { .. }
        | ControlReply::Scopes(_)
        | ControlReply::Authorized => {
            unreachable!("{reply:?}")
        }
    }
}

fn tagged(generation: Generation, mut answer: Answer) -> Answer {
    let tag = format!("\"{generation}\"").try_into().expect("it is ASCII");
    answer.headers_mut().insert(http::header::ETAG, tag);
    answer
}

fn recorded(reply: Reply) -> RecordedOutcome {
    let (outcome, generation) = (reply.kind(), reply.generation);
    match reply.outcome {
        Outcome::Success(mut response) => {
            reply::censor(&mut response);
            let text = |(name, value): (&str, &[u8])| {
                (name.to_owned(), String::from_utf8_lossy(value).into_owned())
            };
            RecordedOutcome {
                outcome,
                generation,
                status: response.status,
                code: None,
                detail: None,
                headers: response.headers.iter().map(text).collect(),
                body_base64: Some(BASE64_STANDARD.encode(response.body)),
            }
        }
        Outcome::Problem(problem) => RecordedOutcome {
            outcome,
            generation,
            status: problem.code.status(),
            code: Some(problem.code),
            detail: Some(problem.detail),
            headers: Vec::new(),
            body_base64: None,
        },
    }
}
