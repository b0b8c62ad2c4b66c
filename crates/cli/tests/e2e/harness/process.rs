//! The processes that the tests started, and their children.

use std::fs;
use std::process::{Child, Command, ExitStatus};

pub use rustix::process::Signal;

use super::{wait_for, wait_until};

/// Killed when dropped, so that a failed test leaves nothing running.
pub struct Owned(Child);

impl Owned {
    pub fn spawn(command: &mut Command) -> Owned {
        Owned(command.spawn().unwrap())
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().unwrap()
    }

    pub fn stop(&mut self, with: Signal) -> ExitStatus {
        signal(self.pid(), with);
        wait_for("a process to stop", || self.ended())
    }
}

impl Drop for Owned {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn signal(pid: u32, signal: Signal) {
    super::expect_refusals();
    let pid = rustix::process::Pid::from_raw(pid as i32).unwrap();
    rustix::process::kill_process(pid, signal).unwrap();
}

/// Whether any thread is left: a process's sockets and locks last until its last thread is gone.
pub fn is_alive(pid: u32) -> bool {
    let number = |name| status(pid, name).and_then(|value| value.parse::<u32>().ok());
    status(pid, "State:").is_some_and(|state| !state.starts_with('Z'))
        || number("Threads:") > Some(1)
}

pub fn is_stopped(pid: u32) -> bool {
    status(pid, "State:").is_some_and(|state| state.starts_with('T'))
}

/// The most memory that it has ever had resident.
pub fn peak_kib(pid: u32) -> u64 {
    status(pid, "VmHWM:").unwrap().trim_end_matches(" kB").parse().unwrap()
}

/// What it has resident now, apart from files. Nothing once it has ended.
pub fn anonymous_kib(pid: u32) -> u64 {
    status(pid, "RssAnon:").map_or(0, |kib| kib.trim_end_matches(" kB").parse().unwrap())
}

pub fn wait_gone(pids: &[u32]) {
    wait_until("processes to end", || !pids.iter().any(|pid| is_alive(*pid)));
}

/// The children of `parent` whose arguments include `word`.
pub fn children(parent: u32, word: &str) -> Vec<u32> {
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let has_word = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|line| line.split('\0').any(|it| it == word))
    };
    pids.filter(|pid| status(*pid, "PPid:") == Some(parent.to_string())).filter(has_word).collect()
}

pub fn status(pid: u32, name: &str) -> Option<String> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    text.lines().find_map(|line| Some(line.strip_prefix(name)?.trim().into()))
}

/// For a test that opens more than a thousand connections.
pub fn allow_many_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}
