//! The check of all cookies that leave for a client: a guest's, a replay's or a route's, in a head or in trailers.

use http::HeaderMap;
use http::request::Parts;
use torpor_core::event::Event;
use torpor_http::trailers::Trailers;
use torpor_http::{cookies, headers};
use torpor_model::activation::ActivationId;
use torpor_model::call::{CallIds, Reply};
use torpor_model::logs::{CallOutput, Output, Stream, TraceId};
use torpor_model::{Generation, ServiceId};

use super::underway::Opened;
use crate::driver::Inputs;
use crate::edge::Answer;

/// The entry does not know which activation ran the call, if any did.
const NO_ACTIVATION: ActivationId = ActivationId(0);

/// The call whose answer may set cookies.
pub(super) struct Author {
    service: ServiceId,
    generation: Option<Generation>,
    ids: CallIds,
    trace_id: Option<TraceId>,
}

impl Author {
    pub fn of((service, begun): &Opened, reply: &Reply) -> Option<Author> {
        let (generation, trace_id) = (reply.generation, begun.trace.map(|it| it.trace));
        Some(Author { service: service.clone()?, generation, ids: begun.ids, trace_id })
    }

    pub fn confine_answer(&self, head: &Parts, answer: &mut Answer, domain: &str, inputs: &Inputs) {
        self.confine(answer.headers_mut(), domain, inputs);
        let authority = headers::authority(head).unwrap_or_default();
        if cookies::confine_clearing(answer.headers_mut(), authority, domain) {
            let line = format!(
                "took cookies out of Clear-Site-Data, as it would clear those of all tenants under {domain}: expire each with Set-Cookie"
            );
            self.remark(line, inputs);
        }
        if let Some(Trailers(mut trailers)) = answer.extensions_mut().remove() {
            self.confine(&mut trailers, domain, inputs);
            if !trailers.is_empty() {
                answer.extensions_mut().insert(Trailers(trailers));
            }
        }
    }

    /// Drops the cookies that would reach other tenants. The log's line quotes none, as the entry cannot mask secrets.
    pub fn confine(&self, fields: &mut HeaderMap, domain: &str, inputs: &Inputs) {
        if cookies::confine(fields, &self.service.tenant, domain) {
            let line = format!(
                "dropped a cookie: its Domain must be a plain name that covers no other tenant's address under {domain}"
            );
            self.remark(line, inputs);
        }
    }

    /// Adds a line to the service's log.
    pub fn remark(&self, line: String, inputs: &Inputs) {
        if let Some(generation) = self.generation {
            let output = Output {
                service: self.service.clone(),
                generation,
                activation: NO_ACTIVATION,
                trace_id: self.trace_id,
                lines: vec![(Stream::Torpor, line)],
            };
            inputs.post(Event::Remark(Box::new(CallOutput { ids: self.ids, output })));
        }
    }
}
