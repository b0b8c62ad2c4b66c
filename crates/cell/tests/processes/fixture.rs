//! One real cell host with its code folder, and the guests to run on it.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use rustix::process::{Pid, Signal};
use tokio::sync::{Mutex, mpsc};
use torpor_cell::artifact::fingerprint;
use torpor_cell::{
    ChildCommand, Compiled, Compiler, CompilerConfig, HostEvent, Hosts, HostsConfig, now,
};
use torpor_model::activation::{
    Activation, ActivationId, ActivationLease, Ending, Finished, HostId,
};
use torpor_model::call::{Request, Response};
use torpor_model::host_call::{FromGuest, HostFailure};
use torpor_model::limits::BODY_BYTES_MAX;
use torpor_model::{Code, Digest, Generation, Limits, MachineTime, ServiceId, Span};
use torpor_packs::{Codec, Draft, Options, Packs, Reader, Wait};

pub const CHILD: &str = env!("CARGO_BIN_EXE_cell-test-child");
pub const HOST: HostId = HostId(0);
/// Longer than anything takes on a loaded machine.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub const HELLO: &[u8] = include_bytes!("../../../../examples/hello/hello.wasm");
pub const HELLO_P3: &[u8] = include_bytes!("../../../../examples/hello-p3/hello.wasm");
pub const PROBE: &[u8] = include_bytes!("../../../../guests/probe.wasm");
pub const PROBE_P3: &[u8] = include_bytes!("../../../../guests/probe_p3.wasm");

/// A component whose handler has the right name and does nothing, beside `items`.
pub fn component_with(items: &str) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(component {items}
             (core module $handler (func (export "handle")))
             (core instance $handler (instantiate $handler))
             (func $handle (canon lift (core func $handler "handle")))
             (instance $export (export "handle" (func $handle)))
             (export "wasi:http/incoming-handler@0.2.0" (instance $export)))"#
    ))
    .unwrap()
}

/// Each number stands for another type.
pub fn with_function_types(numbers: std::ops::Range<usize>) -> Vec<u8> {
    let types = String::from_iter(numbers.map(|number| {
        let digits =
            (0..10).map(|place| ["i32 ", "i64 ", "f32 ", "f64 "][number >> (2 * place) & 3]);
        format!("(type (func (param {})))", String::from_iter(digits))
    }));
    component_with(&format!("(core module $m {types}) (core instance (instantiate $m))"))
}

pub fn compiler_config() -> CompilerConfig {
    CompilerConfig::new(ChildCommand::new(CHILD, ["compiler"]), 1)
}

/// Each component is compiled once for all the tests.
pub async fn compiled(component: &[u8]) -> Compiled {
    static DONE: Mutex<BTreeMap<Digest, Compiled>> = Mutex::const_new(BTreeMap::new());
    let (mut done, digest) = (DONE.lock().await, Digest::of(component));
    if let Some(compiled) = done.get(&digest) {
        return compiled.clone();
    }
    let compiler = Compiler::start(compiler_config()).unwrap();
    let compiled = compiler.compile(Bytes::copy_from_slice(component)).await.unwrap();
    done.entry(digest).or_insert(compiled).clone()
}

pub fn get(component: &[u8], target: &str) -> Activation {
    static IDS: AtomicU64 = AtomicU64::new(0);
    let far = now() + 10 * PATIENCE;
    Activation {
        kind: Default::default(),
        lease: ActivationLease {
            id: ActivationId(IDS.fetch_add(1, Ordering::Relaxed)),
            generation: Generation(1),
            granted: MachineTime(now()),
            turn_by: MachineTime(far),
            start_by: MachineTime(far),
            deadline: MachineTime(far),
            may_be_extended: false,
        },
        service: ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() },
        component: Digest::of(component),
        image: None,
        limits: Limits { cpu: Span(10 * PATIENCE), ..Limits::default() },
        variables: BTreeMap::new(),
        secrets: Default::default(),
        streaming: false,
        response_bytes_max: BODY_BYTES_MAX,
        request: Request {
            method: "GET".into(),
            authority: "s.t.localhost".into(),
            target: target.into(),
            ..Request::default()
        },
    }
}

pub fn get_as(tenant: &str, component: &[u8], target: &str) -> Activation {
    let mut call = get(component, target);
    call.service.tenant = tenant.parse().unwrap();
    call
}

pub struct Node {
    pub hosts: Hosts,
    pub events: mpsc::Receiver<HostEvent>,
    pub pid: u32,
    code: tempfile::TempDir,
    responses: BTreeMap<ActivationId, Response>,
}

impl Node {
    pub async fn start(components: &[&[u8]]) -> Node {
        Node::start_with(components, |_| ()).await
    }

    pub async fn start_with(components: &[&[u8]], adjust: impl FnOnce(&mut HostsConfig)) -> Node {
        let code = tempfile::tempdir().unwrap();
        for component in components {
            store_compiled(code.path(), component, &compiled(component).await);
        }
        let command = ChildCommand::new(CHILD, ["cell-host"]);
        let mut config = HostsConfig::new(command, 1, 64, code.path());
        adjust(&mut config);
        let (sender, events) = mpsc::channel(16);
        let hosts = Hosts::start(config, sender).unwrap();
        let mut node = Node { hosts, events, pid: 0, code, responses: BTreeMap::new() };
        node.attach().await;
        node
    }

    pub fn code_dir(&self) -> &Path {
        self.code.path()
    }

    /// The next event that is neither a beat nor from a guest. Every host call is denied.
    pub async fn event(&mut self) -> HostEvent {
        let next = async {
            loop {
                match self.events.recv().await.unwrap() {
                    HostEvent::Beat(_) | HostEvent::Guest(_, FromGuest::Output(_)) => {}
                    HostEvent::Guest(_, FromGuest::Call(id, _)) => {
                        self.hosts.answer(
                            HOST,
                            id,
                            "t".parse().unwrap(),
                            Err(HostFailure::Denied("no grant".into())),
                        );
                    }
                    event => return event,
                }
            }
        };
        tokio::time::timeout(PATIENCE, next).await.unwrap()
    }

    pub async fn attach(&mut self) {
        let event = self.event().await;
        let HostEvent::Up(HOST, link) = event else { panic!("{event:?}") };
        self.pid = link.pid();
        self.hosts.attach(link);
    }

    pub fn run(&self, activation: Activation) -> ActivationId {
        let id = activation.lease.id;
        self.hosts.run(HOST, activation);
        id
    }

    pub async fn finished(&mut self) -> Finished {
        loop {
            let event = self.event().await;
            if let Some(finished) = self.finishes(event) {
                return finished;
            }
        }
    }

    /// A response that left early, as when a slice ended before the guest returned, goes into its ending.
    pub fn finishes(&mut self, event: HostEvent) -> Option<Finished> {
        match event {
            HostEvent::Responded(HOST, it) => _ = self.responses.insert(it.id, it.response),
            HostEvent::Finished(HOST, it) => {
                let early = self.responses.remove(&it.id).map(Ending::Answered);
                assert_eq!(early.is_some(), it.ending == Ending::AfterResponse, "{it:?}");
                return Some(Finished { ending: early.unwrap_or(it.ending), ..it });
            }
            HostEvent::Beat(_) | HostEvent::Guest(..) => {}
            _ => panic!("{event:?}"),
        }
        None
    }

    /// Also asserts that no other call finishes first.
    pub async fn finish(&mut self, activation: Activation) -> Finished {
        let id = self.run(activation);
        let finished = self.finished().await;
        assert_eq!(finished.id, id, "{finished:?}");
        finished
    }

    pub async fn call(&mut self, activation: Activation) -> Ending {
        self.finish(activation).await.ending
    }
}

/// As a node stores it.
pub fn store_compiled(dir: &Path, component: &[u8], compiled: &Compiled) {
    let packs = Packs::open(dir, Options::new(fingerprint())).unwrap();
    packs.put(&[torpor_cell::parts::whole_record(Digest::of(component), &[], compiled)]).unwrap();
    packs.checkpoint().unwrap();
}

/// In one piece, as earlier releases stored it.
///
/// Takes the place of whatever was stored for the component, and overwrites that where it lies.
pub fn store(dir: &Path, component: &[u8], run: &[u8]) {
    let (name, reader) = (Digest::of(component), Reader::new(dir));
    let packs = Packs::open(dir, Options::new(fingerprint())).unwrap();
    if let Ok(old) = reader.find(name, Wait::Yes) {
        let pack = std::fs::File::options().write(true).open(reader.pack_path(old.pack)).unwrap();
        pack.write_all_at(&vec![0xcc; old.bytes], old.offset).unwrap();
    }
    let (engine, shared, shape, run_codec) = (Some(fingerprint()), false, None, Codec::Lz4);
    let draft = Draft { name, engine, shared, shape, needs: &[], run, run_codec, rest: &[] };
    packs.put(&[draft.seal()]).unwrap();
    packs.checkpoint().unwrap();
}

#[track_caller]
pub fn response(ending: Ending) -> Response {
    let Ending::Answered(response) = ending else { panic!("{ending:?}") };
    response
}

#[track_caller]
pub fn text(ending: Ending) -> String {
    let response = response(ending);
    assert_eq!(response.status, 200);
    String::from_utf8(response.body.into()).unwrap()
}

#[track_caller]
pub fn assert_failed(ending: Ending, code: Code, cause: &str) {
    let Ending::Failed(problem) = ending else { panic!("no {code} for {cause:?}") };
    assert!(problem.code == code && problem.detail.contains(cause), "{problem}, not {cause:?}");
}

pub fn signal(pid: u32, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// The letter that `ps` shows, unless the process is gone.
pub fn process_state(pid: u32) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next()
}

pub fn count_in_proc(pid: u32, folder: &str) -> usize {
    std::fs::read_dir(format!("/proc/{pid}/{folder}")).unwrap().count()
}

pub async fn eventually<T>(mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = now() + PATIENCE;
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(now() < deadline, "the condition never held");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
