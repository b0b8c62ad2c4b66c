//! When a response is reported: a head as soon as it is due, and a complete one once its reader has it all.

use std::sync::Arc;
use std::task::{Context, Poll};

use torpor_model::activation::{Activation, ActivationId};
use torpor_model::call::Response;
use torpor_model::stream::{PIECE_BYTES_MAX, Streams};

use super::Outflow;
use crate::guest::host_link::HostLink;

/// `R` reports a response, with whether it is only a head.
pub(in crate::guest) struct Delivery<R> {
    link: Arc<HostLink>,
    activation: ActivationId,
    may_announce: bool,
    request_follows: bool,
    head_only: bool,
    pub outflow: Option<Arc<Outflow>>,
    pub respond: R,
}

impl<R: Fn(Response, bool)> Delivery<R> {
    pub fn new(
        link: &Arc<HostLink>,
        Activation { lease, request, .. }: &Activation,
        respond: R,
    ) -> Self {
        let may_announce = request.streams > Streams::Neither && link.router().is_some();
        let outflow = Outflow::of(link, lease.id, request);
        Delivery {
            link: link.clone(),
            activation: lease.id,
            may_announce,
            request_follows: request.streams == Streams::Both,
            head_only: request.method == "HEAD",
            outflow,
            respond,
        }
    }

    pub fn end_turn(&self, context: &Context) {
        match self.outflow.as_ref().is_some_and(|it| it.holds_head()) {
            true => context.waker().wake_by_ref(),
            false if self.head_only => self.answer_with_head(context),
            false => self.release_head(),
        }
    }

    /// Where a stream would begin, a response to `HEAD` is complete. A guest that only computes may still
    /// come to know its length.
    fn answer_with_head(&self, context: &Context) {
        let outflow = self.outflow.as_ref().filter(|_| !self.link.answer.was_preempted());
        if let Some(head) = outflow.and_then(|it| it.withdraw_head())
            && self.link.answer.give(head).is_ok()
        {
            context.waker().wake_by_ref();
        }
    }

    fn release_head(&self) {
        if let Some(outflow) = &self.outflow
            && let Some(head) = outflow.release()
        {
            (self.respond)(head, true);
            outflow.stream.note_head_sent();
        }
    }

    /// Ready once what is left of a complete `response` may be reported.
    pub fn poll(&mut self, response: &mut Response, context: &Context) -> Poll<()> {
        if self.may_announce && response.body.len() > PIECE_BYTES_MAX {
            let (outflow, head) = Outflow::announce(&self.link, self.activation, response);
            self.outflow = Some(outflow);
            (self.respond)(head, true);
        }
        self.release_head();
        let is_delivered = self.outflow.as_ref().is_none_or(|it| it.is_delivered(context.waker()));
        self.link.answer.set_awaits_reader(!is_delivered);
        if !is_delivered {
            return Poll::Pending;
        }
        if let Some(outflow) = self.outflow.as_ref().filter(|_| self.request_follows) {
            outflow.stream.cut_request();
        }
        Poll::Ready(())
    }
}
