//! One call's link to its node, which all its capabilities share.
//!
//! Wasmtime's own tasks may keep the link a moment past the call's end. So the call hangs up by a guard
//! of its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use rand::rngs::StdRng;
use tokio::sync::{Notify, Semaphore};
use torpor_model::activation::{Activation, ActivationId, Secrets};
use torpor_model::call::header;
use torpor_model::host_call::{
    FromGuest, HOST_CALLS_AT_ONCE_MAX, HOST_CALLS_MAX, HostCall, HostCallId, HostFailure,
    HostResult, NetworkFailure,
};
use torpor_model::limits::TIMEOUT_MAX;
use torpor_model::logs::{Output, Stream, TraceId};
use torpor_model::{Digest, Generation, Instant, ServiceId};

use super::console::Console;
use super::exchange::Answer;
use super::mask::Mask;
use super::memory::Holding;
use super::sending::Sending;
use super::{Machine, Reading};
use crate::heap;
use crate::host::HostCallRouter;

pub(super) struct HostLink {
    machine: Arc<dyn Machine>,
    pub holding: Arc<Holding>,
    pub answer: Answer,
    /// Whether the guest's requests may stream.
    pub is_streaming: bool,
    /// One has, so its body may outlast its answer.
    pub has_streamed_upload: AtomicBool,
    pub service: ServiceId,
    component: Digest,
    generation: Generation,
    activation: ActivationId,
    trace_id: Option<TraceId>,
    variables: BTreeMap<String, String>,
    secrets: Secrets,
    /// Made when it is first needed.
    mask: OnceLock<Mask>,
    hung_up: AtomicBool,
    next_number: AtomicU32,
    /// Those that the guest dropped stay counted.
    requests_unanswered: AtomicI32,
    /// Wakes a guest that runs directly when one of its requests has ended.
    pub answered: Notify,
    /// Made by the first host call, so that other calls do not pay for it.
    at_once: OnceLock<Arc<Semaphore>>,
    pub sending: Sending,
    console: Mutex<Console>,
}

impl HostLink {
    /// Takes the activation's variables and secrets.
    pub fn open(
        machine: Arc<dyn Machine>,
        holding: &Arc<Holding>,
        activation: &mut Activation,
    ) -> OpenHostLink {
        OpenHostLink(Arc::new(HostLink {
            machine,
            holding: holding.clone(),
            answer: Answer::default(),
            is_streaming: activation.streaming,
            has_streamed_upload: AtomicBool::new(false),
            service: activation.service.clone(),
            component: activation.component,
            generation: activation.lease.generation,
            activation: activation.lease.id,
            trace_id: activation.request.header(header::TRACEPARENT).and_then(TraceId::of),
            variables: std::mem::take(&mut activation.variables),
            secrets: std::mem::take(&mut activation.secrets),
            mask: OnceLock::new(),
            hung_up: AtomicBool::new(false),
            next_number: AtomicU32::new(0),
            requests_unanswered: AtomicI32::new(0),
            answered: Notify::new(),
            at_once: OnceLock::new(),
            sending: Sending::default(),
            console: Mutex::default(),
        }))
    }

    pub fn now(&self) -> Instant {
        self.machine.now()
    }

    pub fn router(&self) -> Option<&HostCallRouter> {
        self.machine.router()
    }

    pub async fn sleep(&self, span: Duration) {
        self.machine.sleep_until(self.now() + span).await
    }

    pub fn random(&self) -> StdRng {
        self.machine.random()
    }

    pub fn read_archive(&self, archive: usize, wanted: Range<usize>) -> Reading<'_> {
        self.machine.read_archive(self.component, archive, wanted)
    }

    /// The variables and the secrets, as the guest sees them.
    pub fn settings(&self) -> impl Iterator<Item = (&String, &String)> {
        let unshadowed = self.variables.iter().filter(|it| !self.secrets.0.contains_key(it.0));
        unshadowed.chain(&self.secrets.0)
    }

    pub async fn call(&self, call: HostCall) -> HostResult {
        self.call_within(call, None, None).await
    }

    /// `queue_timeout` bounds the wait behind the guest's other host calls. A denial also goes to the
    /// log, because the guest's error has no room for its reason.
    pub async fn call_within(
        &self,
        call: HostCall,
        queue_timeout: Option<Duration>,
        stream: Option<&Arc<super::Stream>>,
    ) -> HostResult {
        let no_node = || Err(HostFailure::Denied("this guest has no line to a node".into()));
        let router = self.machine.router().filter(|_| !self.hung_up.load(Ordering::Relaxed));
        let Some(router) = router else { return no_node() };
        let at_once = self.at_once.get_or_init(|| Semaphore::new(HOST_CALLS_AT_ONCE_MAX).into());
        let waited_out = async {
            let Some(queue_timeout) = queue_timeout else { return std::future::pending().await };
            self.sleep(queue_timeout.min(TIMEOUT_MAX.0)).await;
        };
        let permit = tokio::select! {
            biased;
            permit = at_once.clone().acquire_owned() => permit,
            () = waited_out => return Err(NetworkFailure::ConnectTimeout.into()),
        };
        let Ok(permit) = permit else { return no_node() };
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let id = HostCallId { activation: self.activation, number };
        stream.inspect(|it| it.connect(id.into()));
        let _callee = matches!(call, HostCall::Service(_)).then(|| self.holding.await_callee());
        let result = router.call(id, call, permit, self.holding.clone()).await;
        let result = result.unwrap_or_else(no_node);
        if let Err(HostFailure::Denied(reason)) = &result {
            self.remark(format_args!("denied: {reason}"));
        }
        result
    }

    /// For a request that the host answers itself. False once the guest has made all its host calls.
    pub fn skip_call(&self) -> bool {
        self.next_number.fetch_add(1, Ordering::Relaxed) < HOST_CALLS_MAX
    }

    pub fn print(&self, stream: Stream, bytes: &[u8]) {
        self.console().print(stream, bytes, self.mask());
    }

    pub fn remark(&self, text: impl std::fmt::Display) {
        self.console().remark(|| self.masked(&text.to_string()));
    }

    /// For [`NetworkFailure::AddressProhibited`], with its text.
    pub fn remark_on_closed(&self, host: impl std::fmt::Display, why: &str) {
        self.remark(format_args!("denied: {host} has an address that is closed to guests: {why}"));
    }

    pub fn has_remarks_to_spare(&self) -> bool {
        self.console().has_remarks_to_spare()
    }

    /// For Torpor's own words, where they quote the guest's.
    pub fn masked(&self, text: &str) -> String {
        self.mask().quoted(text)
    }

    /// Its size is the secrets', so it is left out of what the host holds for the guest.
    pub fn mask(&self) -> &Mask {
        self.mask.get_or_init(|| heap::weigh(|| Mask::new(&self.secrets)).0)
    }

    pub fn count_unanswered(&self, change: i32) {
        self.requests_unanswered.fetch_add(change, Ordering::Relaxed);
    }

    pub fn has_unanswered(&self) -> bool {
        self.requests_unanswered.load(Ordering::Relaxed) > 0
    }

    /// Whether the body of the response, or of a request, may be half written.
    pub fn is_sending(&self) -> bool {
        self.answer.is_open()
            || self.has_unanswered()
            || self.has_streamed_upload.load(Ordering::Relaxed)
    }

    /// Whether the guest gets no turn until it is known what becomes of its growth.
    pub fn must_pause(&self) -> bool {
        self.holding.may_wait() && !self.answer.is_held()
    }

    /// For a guest that has returned, which calls its requests off.
    pub fn remark_on_unanswered(&self) {
        let count = self.requests_unanswered.load(Ordering::Relaxed);
        if count > 0 {
            self.remark(format_args!(
                "the guest returned without waiting for {count} of its requests, which may not be delivered"
            ));
        }
    }

    /// Sends what the guest printed. Call it after each of its turns.
    pub fn send_lines(&self) {
        let mut console = self.console();
        if console.has_lines()
            && let Some(router) = self.machine.router()
        {
            router.notify(FromGuest::Output(Box::new(Output {
                service: self.service.clone(),
                generation: self.generation,
                activation: self.activation,
                trace_id: self.trace_id,
                lines: console.take_lines(),
            })));
        }
    }

    fn console(&self) -> MutexGuard<'_, Console> {
        self.console.lock().expect("a panic ends the host")
    }
}

/// Dropping it sends the last output, and forgets the host calls that are unanswered.
pub(super) struct OpenHostLink(pub Arc<HostLink>);

impl Drop for OpenHostLink {
    fn drop(&mut self) {
        let link = &self.0;
        if link.answer.awaits_reader() {
            link.remark(
                "stopped after its response: the call ended before its reader had all of that",
            );
        }
        link.console().close(|| link.mask());
        link.send_lines();
        link.hung_up.store(true, Ordering::Relaxed);
        link.sending.hang_up();
        if let (Some(at_once), Some(router)) = (link.at_once.get(), link.machine.router()) {
            at_once.close();
            router.hang_up(link.activation);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use torpor_model::activation::ActivationLease;
    use torpor_model::host_call::ServiceCall;
    use torpor_model::{Digest, Limits};
    use wasmtime::Store;

    use super::*;
    use crate::guest::memory::Initial;
    use crate::guest::{Budget, State, Wait};

    /// A machine that runs no guest.
    impl Machine for HostCallRouter {
        fn router(&self) -> Option<&HostCallRouter> {
            Some(self)
        }
        fn now(&self) -> Instant {
            unreachable!()
        }
        fn unix_time(&self) -> Duration {
            unreachable!()
        }
        fn sleep_until(&self, _: Instant) -> Wait<'_> {
            unreachable!()
        }
        fn random(&self) -> StdRng {
            unreachable!()
        }
        fn arm(&self, _: &mut Store<State>) {}
        fn charge(&self, _: &mut dyn FnMut()) -> Duration {
            unreachable!()
        }
    }

    fn open(router: &Arc<HostCallRouter>, budget: &Budget, id: u64) -> OpenHostLink {
        let (turn_by, start_by, deadline, may_be_extended) = Default::default();
        let (id, generation) = (ActivationId(id), Generation(1));
        let (variables, secrets, response_bytes_max, request) = Default::default();
        let mut call = Activation {
            kind: Default::default(),
            lease: ActivationLease {
                id,
                generation,
                granted: turn_by,
                turn_by,
                start_by,
                deadline,
                may_be_extended,
            },
            service: ServiceId::from_host("s.t.d", "d").unwrap(),
            component: Digest::of(b""),
            image: None,
            limits: Limits::default(),
            variables,
            secrets,
            response_bytes_max,
            streaming: false,
            request,
        };
        let holding = budget.admit(&call, Initial::default().with_pages(1), Instant(0)).unwrap();
        HostLink::open(router.clone(), &Arc::new(holding), &mut call)
    }

    fn callee() -> HostCall {
        let (service, request) = ("callee".parse().unwrap(), Default::default());
        HostCall::Service(ServiceCall { service, request, timeout: None })
    }

    #[test]
    fn a_guests_last_lines_are_sent_however_many_host_calls_wait() {
        let ((router, mut from_guests), budget) = (HostCallRouter::new(), Budget::new(u64::MAX));
        let router = Arc::new(router);
        let others: Vec<_> = (1..1000).map(|id| open(&router, &budget, id)).collect();
        let mut calls: Vec<_> = others.iter().map(|it| Box::pin(it.0.call(callee()))).collect();
        let context = &mut Context::from_waker(Waker::noop());
        assert!(calls.iter_mut().all(|call| call.as_mut().poll(context).is_pending()));

        open(&router, &budget, 0).0.print(Stream::Stdout, b"last words");
        let mut said = router.take_all(&mut from_guests);
        assert!(
            said.any(|it| matches!(it, FromGuest::Output(it) if it.lines[0].1 == "last words"))
        );
    }

    #[test]
    fn a_callee_does_not_wait_for_its_callers_memory() {
        let ((router, _from_guests), budget) = (HostCallRouter::new(), Budget::new(8 << 20));
        let router = Arc::new(router);
        let [caller, other] = [0, 1].map(|id| open(&router, &budget, id));
        assert!(caller.0.holding.take(5 << 20));
        let mut call = Box::pin(caller.0.call(callee()));
        assert!(call.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        assert!(!other.0.holding.take(5 << 20));
        drop(call);
        assert!(other.0.holding.take(5 << 20) && other.0.holding.may_wait());
    }
}
