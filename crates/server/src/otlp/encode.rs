//! Records and lines as OTLP's messages, under OpenTelemetry's names where it has one.
//!
//! Each service is a resource. A span's ID is its call's, so a line finds its span though another node sends that.

use std::collections::BTreeMap;

use opentelemetry_proto::tonic::collector::logs::v1 as logs_service;
use opentelemetry_proto::tonic::collector::trace::v1 as trace_service;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use prost::Message;
use torpor_core::telemetry::calls::{Clock, Record};
use torpor_model::call::CallIds;
use torpor_model::call::requests::{Origin, is_failed};
use torpor_model::logs::{CallOutput, Stream, TraceId};
use torpor_model::{Instant, Name, ServiceId};

use crate::recorder::clock;

/// What is exported: a call's record, or a guest's output.
pub(super) trait Signal {
    type Encoded;
    const PATH: &str;

    fn service(&self) -> &ServiceId;
    /// Otherwise a client may have invented that service, and a receiver would index each such name.
    fn service_exists(&self) -> bool;
    fn heap_bytes(&self) -> usize;
    /// Of spans, or of lines.
    fn count(&self) -> u64;
    fn encode(&self, queued: Instant, node: &Name, clock: Clock, to: &mut Vec<Self::Encoded>);
    fn request(resources: impl Iterator<Item = (Resource, Vec<Self::Encoded>)>) -> Vec<u8>;
    /// How many a receiver has left out of a success, and why.
    fn rejected(answer: &[u8]) -> Option<(i64, String)>;
}

pub(super) fn request<'a, T: Signal + 'a>(
    items: impl Iterator<Item = (&'a T, Instant)>,
    node: &Name,
) -> Vec<u8> {
    let (mut services, clock) = (BTreeMap::<_, Vec<_>>::new(), clock());
    for (item, queued) in items {
        let service = item.service_exists().then(|| item.service());
        item.encode(queued, node, clock, services.entry(service).or_default());
    }
    T::request(services.into_iter().map(|(service, items)| (resource(service, node), items)))
}

fn resource(service: Option<&ServiceId>, node: &Name) -> Resource {
    let mut attributes = vec![
        text("service.name", service.map_or("torpor", |it| it.service.as_str())),
        text("service.instance.id", node.as_str()),
    ];
    attributes.extend(service.map(|it| text("service.namespace", it.tenant.as_str())));
    Resource { attributes, ..Resource::default() }
}

fn scope() -> Option<InstrumentationScope> {
    let (name, version) = ("torpor".into(), env!("CARGO_PKG_VERSION").into());
    Some(InstrumentationScope { name, version, ..InstrumentationScope::default() })
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), key_strindex: 0 }
}

fn text(key: &str, value: impl Into<String>) -> KeyValue {
    attribute(key, Value::StringValue(value.into()))
}

fn number(key: &str, value: u64) -> KeyValue {
    attribute(key, Value::IntValue(value as i64))
}

/// Calls that came with no trace are in one for the call that began their chain.
fn trace_id(given: Option<TraceId>, ids: CallIds) -> Vec<u8> {
    let given = given.filter(|it| it.0 != [0; _]);
    given.map_or_else(|| ids.root().0.repeat(2), |it| it.0.into())
}

impl Signal for (ServiceId, Record) {
    type Encoded = Span;
    const PATH: &str = "/v1/traces";

    fn service(&self) -> &ServiceId {
        &self.0
    }

    fn service_exists(&self) -> bool {
        self.1.generation().is_some()
    }

    fn heap_bytes(&self) -> usize {
        self.1.text_bytes()
    }

    fn count(&self) -> u64 {
        1
    }

    fn encode(&self, _: Instant, node: &Name, clock: Clock, to: &mut Vec<Span>) {
        let (ServiceId { tenant, service }, record) = self;
        let (shown, ids) = (record.show(node, clock), record.begun.ids);
        let (origin, kind) = match shown.origin {
            Origin::Client => ("client", SpanKind::Server),
            Origin::Service => ("service", SpanKind::Server),
            Origin::Job => ("job", SpanKind::Consumer),
            Origin::Schedule => ("schedule", SpanKind::Internal),
        };
        let mut attributes = vec![
            text("http.request.method", &shown.method),
            text("url.path", shown.path),
            number("http.response.status_code", shown.status.into()),
            text("torpor.tenant", tenant.as_str()),
            text("torpor.service", service.as_str()),
            text("torpor.call_id", shown.id.to_string()),
            text("torpor.origin", origin),
            number("torpor.queue_us", shown.parts.queue_us),
            number("torpor.wake_us", shown.parts.wake_us),
            number("torpor.guest_us", shown.parts.guest_us),
            number("torpor.host_us", shown.parts.host_us),
        ];
        let flag = |key, is_set: bool| is_set.then(|| attribute(key, Value::BoolValue(true)));
        let optional = [
            shown.outcome.map(|it| text("torpor.outcome", it.as_str())),
            shown.code.map(|it| text("error.type", it.as_str())),
            shown.generation.map(|it| number("torpor.generation", it.0)),
            shown.revision.map(|it| text("torpor.revision", it.to_string())),
            flag("torpor.canary", shown.canary),
            flag("torpor.replayed", shown.replayed),
        ];
        attributes.extend(optional.into_iter().flatten());
        // A callee inherits its caller's `traceparent`, which names the client's span.
        let parent = shown.caller.map(|it| it.0).or(record.begun.trace.and_then(|it| it.span));
        let error =
            || Status { code: StatusCode::Error.into(), message: shown.detail.unwrap_or_default() };
        // Clients invent methods, and receivers index names.
        let is_usual = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS"]
            .contains(&shown.method.as_str());
        to.push(Span {
            trace_id: trace_id(shown.trace_id, ids),
            span_id: ids.own.0.into(),
            parent_span_id: parent.map(Vec::from).unwrap_or_default(),
            name: if is_usual { shown.method } else { "HTTP".into() },
            kind: kind.into(),
            start_time_unix_nano: shown.unix_us * 1000,
            end_time_unix_nano: (shown.unix_us + shown.total_us) * 1000,
            attributes,
            status: is_failed(shown.status).then(error),
            ..Span::default()
        });
    }

    fn request(resources: impl Iterator<Item = (Resource, Vec<Span>)>) -> Vec<u8> {
        let resource_spans = resources.map(|(resource, spans)| ResourceSpans {
            resource: Some(resource),
            scope_spans: vec![ScopeSpans { scope: scope(), spans, ..ScopeSpans::default() }],
            ..ResourceSpans::default()
        });
        let resource_spans = resource_spans.collect();
        trace_service::ExportTraceServiceRequest { resource_spans }.encode_to_vec()
    }

    fn rejected(answer: &[u8]) -> Option<(i64, String)> {
        let answer = trace_service::ExportTraceServiceResponse::decode(answer).unwrap_or_default();
        answer.partial_success.map(|it| (it.rejected_spans, it.error_message))
    }
}

impl Signal for CallOutput {
    type Encoded = LogRecord;
    const PATH: &str = "/v1/logs";

    fn service(&self) -> &ServiceId {
        &self.output.service
    }

    fn service_exists(&self) -> bool {
        true
    }

    fn heap_bytes(&self) -> usize {
        let lines = &self.output.lines;
        let texts: usize = lines.iter().map(|(_, text)| text.capacity()).sum();
        lines.capacity() * size_of::<(Stream, String)>() + texts
    }

    fn count(&self) -> u64 {
        self.output.lines.len() as u64
    }

    fn encode(&self, queued: Instant, _: &Name, clock: Clock, to: &mut Vec<LogRecord>) {
        let CallOutput { ids, output } = self;
        // A receiver keeps lines in order only by their times.
        let times = clock.unix_at(queued).as_nanos() as u64..;
        to.extend(output.lines.iter().zip(times).map(|((stream, line), time)| LogRecord {
            time_unix_nano: time,
            observed_time_unix_nano: time,
            body: Some(AnyValue { value: Some(Value::StringValue(line.clone())) }),
            attributes: vec![
                text("log.iostream", stream.as_str()),
                number("torpor.generation", output.generation.0),
            ],
            trace_id: trace_id(output.trace_id, *ids),
            span_id: ids.own.0.into(),
            ..LogRecord::default()
        }));
    }

    fn request(resources: impl Iterator<Item = (Resource, Vec<LogRecord>)>) -> Vec<u8> {
        let resource_logs = resources.map(|(resource, log_records)| ResourceLogs {
            resource: Some(resource),
            scope_logs: vec![ScopeLogs { scope: scope(), log_records, ..ScopeLogs::default() }],
            ..ResourceLogs::default()
        });
        let resource_logs = resource_logs.collect();
        logs_service::ExportLogsServiceRequest { resource_logs }.encode_to_vec()
    }

    fn rejected(answer: &[u8]) -> Option<(i64, String)> {
        let answer = logs_service::ExportLogsServiceResponse::decode(answer).unwrap_or_default();
        answer.partial_success.map(|it| (it.rejected_log_records, it.error_message))
    }
}
