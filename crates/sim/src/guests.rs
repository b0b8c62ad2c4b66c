//! Components, and what their guests do: as modelled here, or for real.
//!
//! A model behaves like the probe guest, by the path of its request. Every response gains a header
//! that tells which component ran for which request, and with it the run's nonce.

use std::cell::LazyCell;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use torpor_cell::DeterministicRunner;
use torpor_check::history::{GuestReply, Record, Run};
use torpor_core::event::Event;
use torpor_core::wire::SMALL_BODY_BYTES_MAX;
use torpor_model::activation::{Activation, Ending, Secrets};
use torpor_model::call::{Headers, Request, Response};
use torpor_model::host_call::FromGuest;
use torpor_model::logs::{Output, Stream};
use torpor_model::stream::Streams;
use torpor_model::{Code, Digest, ServiceId};
use torpor_state::map::NodeId;
use xxhash_rust::xxh3::xxh3_64;

use crate::dice::{ms, us};
use crate::files::{Sites, is_for_a_file};
use crate::observer::{Actor, Purpose, node_index};
use crate::trace::trace;
use crate::world::World;

/// The request header with the client's number for the request.
pub const CALL_HEADER: &str = "x-request-id";
/// The request header with its credentials.
pub const USER_HEADER: &str = "x-user";
const RUN_HEADER: &str = "x-run";

/// The variable in which a revision repeats the version of its component.
pub const VERSION_VARIABLE: &str = "version";
/// A revision has this variable if it has a route with files.
pub const SITE_VARIABLE: &str = "site";
/// The one secret of a service. It holds a number.
pub const SECRET: &str = "secret";

const REAL: [&[u8]; 3] = [
    include_bytes!("../../../guests/probe.wasm"),
    include_bytes!("../../../examples/hello/hello.wasm"),
    include_bytes!("../../../examples/hello-p3/hello.wasm"),
];

thread_local! {
    /// Outlives a run only so that each component is compiled once.
    static RUNNER: RefCell<LazyCell<DeterministicRunner>> =
        RefCell::new(LazyCell::new(DeterministicRunner::new));
}

/// The components that clients have, each with its version.
pub struct Components {
    real: bool,
    versions: BTreeMap<Digest, u64>,
    pub sites: Sites,
}

impl Components {
    pub fn new(real: bool) -> Components {
        Components { real, versions: BTreeMap::new(), sites: Sites::default() }
    }

    /// The same number gives the same component. There are only a few real ones.
    pub fn get(&mut self, number: u64) -> Digest {
        // Half of them are the probe, because only it can misbehave.
        let version = if self.real { (number % 4).saturating_sub(1) } else { number };
        let modelled = version.to_le_bytes();
        let component = Digest::of(if self.real { REAL[version as usize] } else { &modelled });
        self.versions.insert(component, version);
        component
    }

    pub fn version(&self, component: Digest) -> u64 {
        self.versions[&component]
    }
}

pub fn hash_of(request: &Request) -> u64 {
    let Request { method, target, body, .. } = request;
    let user = request.header(USER_HEADER).unwrap_or_default();
    xxh3_64(&[method.as_bytes(), target.as_bytes(), user, body].join(&b' '))
}

fn header<T: serde::de::DeserializeOwned>(headers: &Headers, name: &str) -> Option<T> {
    serde_json::from_slice(headers.get(name)?).ok()
}

pub fn secret_of(secrets: &Secrets) -> Option<u64> {
    secrets.0.get(SECRET).map(|value| value.parse().expect("it holds a number"))
}

pub fn call_of(request: &Request) -> u64 {
    header(&request.headers, CALL_HEADER).expect("a request keeps its headers")
}

pub fn reply_of(response: &Response) -> Option<GuestReply> {
    header(&response.headers, RUN_HEADER)
}

/// Tells in a response which run has made it.
pub fn sign(response: &mut Response, call: (&ServiceId, &Request), version: u64, nonce: u64) {
    let (service, request) = (call.0.clone(), hash_of(call.1));
    let reply = GuestReply { service, version, request, nonce, clock: None };
    response.headers.push(RUN_HEADER, serde_json::to_vec(&reply).expect("our types encode"));
}

impl World {
    fn log_as_guest(&mut self, node: NodeId, Activation { service, lease, .. }: &Activation) {
        let (service, lines) = (service.clone(), vec![(Stream::Stdout, "it ran".into())]);
        let (generation, activation) = (lease.generation, lease.id);
        let output = Output { service, generation, activation, trace_id: None, lines };
        let host = self.host_of(node, activation).expect("it is starting");
        self.tell(node, Event::Guest(host, FromGuest::Output(Box::new(output))));
    }

    /// Starts a guest. Returns its run's place in the history, and how and after how long it ends.
    pub fn run_guest(
        &mut self,
        node: NodeId,
        activation: &Activation,
        wake: Duration,
    ) -> (usize, Ending, Duration) {
        let Activation { service, request, lease, .. } = activation;
        let (version, nonce) = (self.components.version(activation.component), self.next_id());
        let now = self.clock(node);
        let (mut ending, took) = match self.setup.real_guests {
            true => RUNNER.with_borrow_mut(|runner| {
                runner.run(REAL[version as usize], activation, now, self.dice.any())
            }),
            false => {
                let own_limit = goes_on(request).then_some(activation.limits.timeout.0);
                let time_left =
                    own_limit.unwrap_or(lease.host_deadline(now, &activation.limits) - now);
                model(activation, self.dice.scale(us(50), ms(2)), time_left)
            }
        };
        if let Ending::Answered(response) = &mut ending {
            let whole = (request.streams == Streams::Both).then(|| Request {
                body: self.streaming.requests[&call_of(request)].clone(),
                ..request.clone()
            });
            sign(response, (service, whole.as_ref().unwrap_or(request)), version, nonce);
        }
        if activation.variables.get(VERSION_VARIABLE) != Some(&version.to_string())
            || (request.streams >= Streams::Response && !activation.streaming)
            || (is_for_a_file(&request.target) && activation.variables.contains_key(SITE_VARIABLE))
        {
            self.fail("MixedRevision", format_args!("version {version} ran as {activation:?}"));
        }
        // A deploy seals its version. Any other secret must have been given to this very service.
        let secret = secret_of(&activation.secrets);
        if secret != Some(version) && !self.observer.secrets.contains(&(service.clone(), secret)) {
            self.fail("WrongSecret", format_args!("{service} ran {version} with {secret:?}"));
        }
        let firing = self.firing_run(node, activation);
        let attempt = self.job_run(node, activation, (nonce, wake), &mut ending);
        let purpose = match (&firing, attempt) {
            (Some(Record::FiringRun(run)), _) => Purpose::of_firing(run),
            (_, Some(attempt)) => attempt,
            _ => Purpose::Call(call_of(request)),
        };
        let silence = if goes_on(request) { Duration::ZERO } else { sleep_of(request).min(took) };
        let actor = Actor { purpose, started: self.now, responds: self.now + silence * 9 / 10 };
        self.start_data_use(node, activation, &actor);
        if let Some(run) = firing {
            return (self.observe_run_start(node, activation, nonce, run), ending, took);
        }
        if activation.kind.is_attempt() {
            return (self.observe_attempt_start(node, activation, nonce), ending, took);
        }
        let call = call_of(request);
        if let Some(caller) = self.observer.effects.callers.get(&call).cloned() {
            self.observe_trace_of(&caller);
        }
        if request.target.ends_with("/logs") {
            self.log_as_guest(node, activation);
        }
        self.run_errand(node, activation, actor);
        trace!(self, "n{} starts a guest for call {call}, with the nonce {nonce}", node.0);
        let run = Run {
            unwarned: false,
            acted: None,
            service: service.clone(),
            call,
            holder: node_index(node),
            generation: lease.generation,
            version,
            secret,
            reads_files: false,
            nonce,
            start: self.now,
            end: self.now,
        };
        (self.observe_run_start(node, activation, nonce, run.into()), ending, took)
    }
}

fn behaviour_of(request: &Request) -> (Option<&str>, Option<u64>) {
    let mut segments = request.target.split('/').skip(1);
    (segments.next(), segments.next().and_then(|it| it.parse().ok()))
}

/// The part of a guest's time for which it needs no CPU.
pub fn sleep_of(request: &Request) -> Duration {
    if let (Some("sleep"), Some(span)) = behaviour_of(request) { ms(span) } else { Duration::ZERO }
}

/// Whether the guest responds before it sleeps.
pub fn goes_on(request: &Request) -> bool {
    request.target.split('/').nth(3) == Some("after")
}

fn model(activation: &Activation, work: Duration, time_left: Duration) -> (Ending, Duration) {
    let failed = |code: Code| Ending::Failed(code.because("so the model says"));
    let answered = |body: Bytes| match body.len() <= activation.response_bytes_max {
        true => Ending::Answered(Response { status: 200, headers: Default::default(), body }),
        false => failed(Code::ResponseTooLarge),
    };
    let (ending, took) = match behaviour_of(&activation.request) {
        (Some("work"), Some(span)) => (answered("worked".into()), us(span)),
        (Some("sleep"), Some(span)) if activation.request.target.contains("/mirror") => {
            (answered(activation.request.body.clone()), work + ms(span))
        }
        (Some("sleep"), Some(span)) if activation.request.target.ends_with("/large/data") => {
            (answered(vec![b'x'; SMALL_BODY_BYTES_MAX + 1].into()), work + ms(span))
        }
        (Some("sleep"), Some(span)) => (answered("slept".into()), work + ms(span)),
        (Some("bytes"), Some(len)) => (answered(vec![b'x'; len as usize].into()), work),
        (Some("trap"), _) => (failed(Code::GuestTrapped), work),
        (Some("hog"), _) => (failed(Code::MemoryExceeded), work),
        (Some("spin"), _) => (failed(Code::CpuExceeded), activation.limits.cpu.0),
        _ => (answered(activation.request.body.clone()), work),
    };
    if took < time_left { (ending, took) } else { (failed(Code::DeadlineExceeded), time_left) }
}
