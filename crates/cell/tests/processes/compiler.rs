//! The compiler names why it refuses, and survives its caps.

use std::time::Duration;

use bytes::Bytes;
use rustix::process::Signal;
use torpor_cell::{Allowance, Compiler, CompilerConfig, Source, artifact, now};
use torpor_model::limits::COMPONENT_BYTES_MAX;
use torpor_model::{Code, Digest, Problem};

use crate::fixture::*;

async fn assert_invalid(compiler: &Compiler, bytes: impl Into<Bytes>, cause: &str) {
    let problem = compiler.compile(bytes.into()).await.map(drop).expect_err(cause);
    assert_eq!(problem.code, Code::InvalidComponent, "{problem}");
    assert!(problem.detail.contains(cause), "{problem}, not {cause:?}");
}

fn instantiating(module: &str, times: usize) -> Vec<u8> {
    let instances = "(core instance (instantiate $m))".repeat(times);
    component_with(&format!("(core module $m {module}) {instances}"))
}

#[tokio::test]
async fn an_artifact_is_sealed_for_its_component_and_comes_with_facts() {
    let component = instantiating("(memory 2) (memory 3)", 2);
    let compiled = compiled(&component).await;
    assert_eq!(artifact::verify(&compiled.artifact, Digest::of(&component)), Ok(()));
    assert_eq!(compiled.facts.size_bytes, component.len() as u64);
    assert_eq!(compiled.facts.memory_bytes_min, 10 << 16);
}

#[tokio::test]
async fn each_refusal_names_its_cause() {
    let compiler = Compiler::start(compiler_config()).unwrap();
    let importing =
        |name| component_with(&format!(r#"(import "{name}" (instance (export "open" (func))))"#));
    let composed = format!(
        "(component $c (core module $m) (core instance (instantiate $m))) {}",
        "(instance (instantiate $c))".repeat(4)
    );
    let refusal = torpor_cell::check_new_upload(&with_function_types(0..9000)).unwrap_err();
    assert!(refusal.detail.contains("9001 function types"), "{refusal}");
    let cases = [
        (Vec::new(), "empty"),
        (b"\x7fELF".into(), "not WebAssembly"),
        ("\u{feff}\r\n(component)".into(), "text format"),
        (vec![0; COMPONENT_BYTES_MAX + 1], "over the limit of 128MiB"),
        (HELLO[..6].into(), "truncated"),
        (HELLO[..HELLO.len() / 2].into(), "truncated"),
        (HELLO[..HELLO.len() - 1].into(), "truncated"),
        (wat::parse_str("(module)").unwrap(), "core module"),
        (wat::parse_str("(component)").unwrap(), "must export wasi:http/incoming-handler"),
        (importing("fermyon:spin/redis@2.0.0"), "fermyon:spin/redis@2.0.0"),
        (importing("wasi:cli/environment@0.2.0"), "`open`"),
        (instantiating("(func i32.add)", 1), "type mismatch"),
        (instantiating("(memory 1 1 shared)", 1), "threads"),
        (instantiating("(memory i64 1)", 1), "memory64"),
        (instantiating("(type (struct))", 1), "gc"),
        (instantiating("(tag)", 1), "exceptions"),
        (instantiating("(memory 1)", 5), "5 memories"),
        (instantiating("(memory 9000)", 2), "bytes of initial memory"),
        (instantiating("(table 1 funcref)", 17), "17 tables"),
        (instantiating("(table 131073 funcref)", 1), "131073 elements"),
        (instantiating("", 128), "129 core instances"),
        (component_with(&composed), "5 composed components"),
    ];
    for (bytes, cause) in cases {
        assert_invalid(&compiler, bytes, cause).await;
    }
}

#[tokio::test]
async fn any_patch_version_of_an_interface_will_do() {
    let compiler = Compiler::start(compiler_config()).unwrap();
    for version in ["0.2.0", "0.2.99"] {
        let now = r#"(instance (export "now" (func (result u64))))"#;
        let import = format!(r#"(import "wasi:clocks/monotonic-clock@{version}" {now})"#);
        assert_eq!(compiler.compile(component_with(&import).into()).await.map(drop), Ok(()));
    }
}

/// A compiler whose process can be told from those of other tests.
struct Marked {
    compiler: Compiler,
    mark: String,
}

impl Marked {
    fn start(test: &str, mut config: CompilerConfig) -> Marked {
        let mark = format!("{test}-{}", std::process::id());
        config.command.args.push(mark.clone().into());
        Marked { compiler: Compiler::start(config).unwrap(), mark }
    }

    fn pid(&self) -> Option<u32> {
        std::fs::read_dir("/proc").unwrap().find_map(|entry| {
            let pid: u32 = entry.ok()?.file_name().to_str()?.parse().ok()?;
            let command = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
            command.split('\0').any(|argument| argument == self.mark).then_some(pid)
        })
    }

    /// Asks again while the machine is too busy to give the compiler its time.
    async fn verdict(&self, component: Bytes, allowance: Allowance) -> Result<(), Problem> {
        let deadline = now() + PATIENCE;
        loop {
            let source = Source::Component(component.clone());
            match self.compiler.compile_source(source, allowance).await {
                Err(problem) if problem.detail.contains("too busy") && now() < deadline => {}
                verdict => return verdict.map(drop),
            }
        }
    }

    async fn assert_works(&self) {
        assert_eq!(self.compiler.compile(component_with("").into()).await.map(drop), Ok(()));
    }

    /// The process that will take the next job.
    async fn idle(&self) -> u32 {
        let is_confined = |pid: &u32| {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
            status.is_ok_and(|it| it.contains("Seccomp:\t2") && it.contains("State:\tS"))
        };
        eventually(|| self.pid().filter(is_confined)).await
    }
}

/// Takes seconds.
fn slow() -> Bytes {
    let function = format!("(func {})", "(loop)".repeat(2000));
    instantiating(&function.repeat(500), 1).into()
}

#[tokio::test]
async fn a_compiler_has_low_priority_and_is_replaced_when_it_dies() {
    let marked = Marked::start("dies", compiler_config());
    let pid = marked.idle().await;
    let niceness = rustix::process::getpriority_process(rustix::process::Pid::from_raw(pid as i32));
    assert!(niceness.unwrap() >= 10);
    signal(pid, Signal::KILL);
    eventually(|| marked.pid().filter(|new| *new != pid)).await;
    marked.assert_works().await;
}

#[tokio::test]
async fn a_job_past_the_time_cap_fails_alone() {
    let time_max = Duration::from_secs(3);
    let marked = Marked::start("time", CompilerConfig { time_max, ..compiler_config() });
    let one_thread = Allowance { threads: 1, ..Allowance::most() };
    let problem = marked.verdict(slow(), one_thread).await.unwrap_err();
    assert_eq!(problem.code, Code::InvalidComponent, "{problem}");
    assert!(problem.detail.contains("longer than the limit of 3s"), "{problem}");
    marked.assert_works().await;
}

/// Each cap makes another allocation or mapping the one that fails.
#[tokio::test]
async fn a_job_past_its_memory_cap_fails_alone_and_is_not_invalid() {
    let compiler = Compiler::start(compiler_config()).unwrap();
    for memory_bytes in (0..).step_by(512 << 10) {
        let allowance = Allowance { memory_bytes, threads: 2 };
        match compiler.compile_source(Source::Component(HELLO.into()), allowance).await {
            Ok(_) => return assert!(memory_bytes > 0),
            Err(problem) => assert_eq!(problem.code, Code::BodyTooLarge, "{problem}"),
        }
    }
}

#[tokio::test]
async fn a_job_outlives_a_compiler_that_is_frozen_or_killed() {
    for (test, harm) in [("frozen", Signal::STOP), ("killed", Signal::KILL)] {
        let marked = Marked::start(test, compiler_config());
        let pid = marked.idle().await;
        signal(pid, Signal::STOP);
        tokio::join!(marked.assert_works(), async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            signal(pid, harm);
        });
    }
}
