//! A process and its descendants. Signals go through pidfds, so none reaches a reused pid.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::process::{Stat, Task, all_processes};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use rustix::thread::CpuSet;

/// A killed process may first have to finish a slow write.
const EXIT_TIMEOUT_S: i64 = 60;
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Process {
    pub pid: u32,
    handle: OwnedFd,
    /// For reaping, if we started it.
    child: Option<Child>,
}

impl Process {
    /// Starts a command in a group of its own, so that a Ctrl-C reaches only the load tool.
    pub fn spawn(command: &[String], log: &Path) -> Result<Process> {
        let (program, arguments) = command.split_first().context("the command is empty")?;
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child =
            command.process_group(0).spawn().with_context(|| format!("running {program}"))?;
        let process = Process::open(child.id())?;
        Ok(Process { child: Some(child), ..process })
    }

    /// Takes charge of a process, provided that it runs this very command.
    pub fn adopt(pid: u32, command: &[String]) -> Result<Process> {
        let process = Process::open(pid).with_context(|| format!("there is no process {pid}"))?;
        let running = procfs::process::Process::new(pid as i32)?.cmdline()?;
        ensure!(running == command, "the process {pid} does not run {command:?}");
        Ok(process)
    }

    pub fn open(pid: u32) -> Result<Process> {
        let raw = i32::try_from(pid).ok().and_then(Pid::from_raw).context("not a pid")?;
        Ok(Process { pid, handle: pidfd_open(raw, PidfdFlags::empty())?, child: None })
    }

    pub fn has_exited(&self) -> bool {
        self.exits_within(0)
    }

    fn exits_within(&self, tv_sec: i64) -> bool {
        let mut watched = [PollFd::new(&self.handle, PollFlags::IN)];
        let timeout = Timespec { tv_sec, tv_nsec: 0 };
        rustix::io::retry_on_intr(|| poll(&mut watched, Some(&timeout))) == Ok(1)
    }

    /// This process and then its descendants. Empty once it has exited.
    pub fn tree(&self) -> Result<Vec<Stat>> {
        let tree = tree(self.pid as i32, &all()?);
        Ok(if self.has_exited() { Vec::new() } else { tree })
    }

    /// Stops this process first, so that it can start no child that we would miss.
    fn signal_tree(&self, signal: Signal) -> Result<Vec<Process>> {
        // A signal fails only for a process that has exited, which needs none.
        let _ = pidfd_send_signal(&self.handle, Signal::STOP);
        let tree = self.tree()?.into_iter().filter_map(|stat| Process::open(stat.pid as u32).ok());
        let tree: Vec<_> = tree.collect();
        for process in &tree {
            let _ = pidfd_send_signal(&process.handle, signal);
        }
        Ok(tree)
    }

    /// Asks only this process to end.
    pub fn terminate(&self) {
        let _has_exited = pidfd_send_signal(&self.handle, Signal::TERM);
    }

    /// Returns once no thread of the tree runs. One that sleeps in the kernel stops as it wakes.
    pub fn freeze(&self) -> Result<()> {
        let give_up = std::time::Instant::now() + STOP_TIMEOUT;
        for process in self.signal_tree(Signal::STOP)? {
            while !process.has_stopped() && !process.has_exited() {
                let pid = process.pid;
                ensure!(std::time::Instant::now() < give_up, "the process {pid} will not stop");
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(())
    }

    fn has_stopped(&self) -> bool {
        let states = threads(self.pid).filter_map(|thread| Some(thread.stat().ok()?.state));
        let states: Vec<_> = states.collect();
        states.contains(&'T') && !states.contains(&'R')
    }

    pub fn thaw(&self) -> Result<()> {
        self.signal_tree(Signal::CONT).map(drop)
    }

    /// Lets the tree run only for `share` of each `period`, until the sender is dropped.
    pub fn throttle(&self, share: Duration, period: Duration) -> Result<mpsc::Sender<()>> {
        let (tree, (goes_on, ended)) = (self.signal_tree(Signal::CONT)?, mpsc::channel());
        let signal = move |it| tree.iter().for_each(|each| _ = pidfd_send_signal(&each.handle, it));
        std::thread::spawn(move || {
            while ended.recv_timeout(share) == Err(mpsc::RecvTimeoutError::Timeout) {
                signal(Signal::STOP);
                std::thread::sleep(period - share);
                signal(Signal::CONT);
            }
        });
        Ok(goes_on)
    }

    /// Returns once the whole tree is gone, and its ports and files are free.
    pub fn kill(mut self) -> Result<()> {
        for process in self.signal_tree(Signal::KILL)? {
            ensure!(
                process.exits_within(EXIT_TIMEOUT_S),
                "the process {} will not die",
                process.pid
            );
        }
        self.child.as_mut().map(Child::wait).transpose()?;
        Ok(())
    }

    /// What the tree has used so far.
    pub fn cpu(&self) -> Result<Duration> {
        Ok(cpu(&self.tree()?))
    }

    /// As [`Process::cpu`], to the nanosecond, but only of the threads that still live.
    pub fn running_time(&self) -> Result<Duration> {
        let tree = self.tree()?;
        let times = tree.iter().flat_map(|it| threads(it.pid as u32)).flat_map(|it| it.schedstat());
        Ok(Duration::from_nanos(times.map(|it| it.sum_exec_runtime).sum()))
    }

    /// What the tree has in memory, with each shared page counted once.
    pub fn memory_bytes(&self) -> Result<u64> {
        let share = |stat: &Stat| {
            let rollup = procfs::process::Process::new(stat.pid)?.smaps_rollup()?;
            let maps = rollup.memory_map_rollup.iter();
            Ok(maps.filter_map(|it| it.extension.map.get("Pss")).sum::<u64>())
        };
        self.tree()?.iter().map(share).sum()
    }
}

/// None once the process has exited.
pub fn threads(pid: u32) -> impl Iterator<Item = Task> {
    let threads = procfs::process::Process::new(pid as i32).and_then(|it| it.tasks());
    threads.into_iter().flatten().flatten()
}

pub fn all() -> Result<Vec<Stat>> {
    Ok(all_processes()?.filter_map(|process| process.ok()?.stat().ok()).collect())
}

/// The root and then its descendants.
pub fn tree(root: i32, all: &[Stat]) -> Vec<Stat> {
    let (mut tree, mut rest): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.pid == root);
    let mut visited = 0;
    while let Some(parent) = tree.get(visited).map(|stat| stat.pid) {
        tree.extend(rest.extract_if(.., |stat| stat.ppid == parent));
        visited += 1;
    }
    tree.into_iter().cloned().collect()
}

/// What these processes have used so far, with the children that they have reaped.
pub fn cpu(processes: &[Stat]) -> Duration {
    let ticks = |it: &Stat| it.utime + it.stime + (it.cutime + it.cstime) as u64;
    Duration::from_secs(processes.iter().map(ticks).sum()) / procfs::ticks_per_second() as u32
}

/// The first `count` of these cores, and the others. With no others, all of them twice.
pub fn split_cores(all: &CpuSet, count: usize) -> (CpuSet, CpuSet) {
    let (mut first, mut others) = (CpuSet::new(), *all);
    for core in (0..CpuSet::MAX_CPU).filter(|core| all.is_set(*core)).take(count) {
        first.set(core);
        others.unset(core);
    }
    (first, if others.count() == 0 { *all } else { others })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_for(process: &Process, condition: impl Fn(&[Stat]) -> bool) {
        let give_up = std::time::Instant::now() + Duration::from_secs(60);
        while !condition(&process.tree().unwrap()) {
            assert!(std::time::Instant::now() < give_up);
            std::thread::yield_now();
        }
    }

    #[test]
    fn signals_reach_the_children_and_only_the_right_command_is_adopted() {
        let command = ["sh", "-c", "sleep 600 & wait"].map(String::from);
        let process = Process::spawn(&command, Path::new("/dev/null")).unwrap();
        wait_for(&process, |tree| tree.len() == 2);
        assert!(Process::adopt(process.pid, &command).is_ok());
        assert!(Process::adopt(process.pid, &command[..1]).is_err());
        process.freeze().unwrap();
        wait_for(&process, |tree| tree.iter().all(|it| it.state == 'T'));
        process.thaw().unwrap();
        wait_for(&process, |tree| tree.iter().all(|it| it.state != 'T'));
        let child = Process::open(process.tree().unwrap()[1].pid as u32).unwrap();
        process.kill().unwrap();
        assert!(child.has_exited());
    }
}
