//! What outlasts a job's request shows no secret.

use super::set_secret;
use crate::harness::{Cluster, PROBE, wait_for};

const SECRET: &str = "5f1c9a77e2d04b38";

#[test]
fn a_jobs_path_hides_a_secret_whole_or_cut() {
    let cluster = Cluster::start(1);
    cluster.deploy("probe", PROBE, "[jobs]");
    set_secret(&cluster, &["probe", "HOOK"], SECRET).ok();
    for start in ["/hook/".into(), "/x".repeat(44)] {
        cluster.cli(&["job", "send", "probe", &format!("{start}{SECRET}")]).ok();
    }
    let listed = wait_for("both to end", || {
        let page = cluster.control(0, "S/probe/jobs").send().json(200);
        let items = page["items"].as_array().unwrap();
        items.iter().all(|it| it["ended_unix_ms"].is_u64()).then(|| page.to_string())
    });
    assert!(!listed.contains(&SECRET[..8]) && listed.contains("/hook/[secret]"), "{listed}");
}
