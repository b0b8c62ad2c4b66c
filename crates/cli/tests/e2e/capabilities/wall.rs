//! The children of a real node are confined. The tests of `torpor-cell` show what that means.

use std::fs;

use super::{deploy_both, result};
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
