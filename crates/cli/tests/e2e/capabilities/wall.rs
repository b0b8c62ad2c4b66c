//! The children of a real node are confined. The tests of `torpor-cell` show what that means.

use std::env::consts::ARCH;
use std::fs;

use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use super::{deploy_both, result};
use crate::harness::process::Owned;
use crate::harness::{Cluster, process};

#[test]
fn every_thread_that_touches_a_guest_is_under_seccomp() {
    let cluster = Cluster::start(1);
    deploy_both(&cluster, "");
    assert_eq!(result(&cluster, "p3", "print"), "done");
    for role in ["cell-host", "compiler"] {
        let children = process::children(cluster.pid(0), role);
        assert!(!children.is_empty(), "{role}");
        for pid in children {
            // A compiler that was not needed may still be starting.
            crate::harness::wait_until("a child to be confined", || {
                let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
                let mut all =
                    tasks.filter_map(|it| fs::read_to_string(it.path().join("status")).ok());
                all.all(|it| it.contains("\nNoNewPrivs:\t1\n") && it.contains("\nSeccomp:\t2\n"))
            });
        }
    }
}

#[test]
fn a_node_runs_without_landlock_only_if_it_is_told_to() {
    // Those that create a ruleset, add a rule to it, and enforce it.
    [444, 445, 446].into_iter().for_each(starts_only_unconfined_without);
}

fn starts_only_unconfined_without(system_call: i64) {
    let absent = SeccompAction::Errno(rustix::io::Errno::NOSYS.raw_os_error() as u32);
    let (rules, machine) = ([(system_call, Vec::new())], ARCH.try_into().unwrap());
    let filter = SeccompFilter::new(rules.into(), SeccompAction::Allow, absent, machine).unwrap();
    // The filter binds only this thread, and the processes that it starts.
    let without_landlock = || {
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        let mut cluster = Cluster::unfounded(1);
        let flags = ["--port", "0", "--nodes", "1", "--cores", "1"];
        let log = fs::File::create(cluster.path("refused.log")).unwrap();
        let mut up = Owned::spawn(cluster.command(&["up"]).args(flags).stderr(log));
        assert!(!crate::harness::wait_for("a refusal", || up.ended()).success());
        assert!(fs::read_to_string(cluster.path("refused.log")).unwrap().contains("--unconfined"));

        cluster.up(&["--unconfined"]);
        deploy_both(&cluster, "");
        assert_eq!(result(&cluster, "p2", "print"), "done");
    };
    std::thread::spawn(without_landlock).join().unwrap();
}
