//! The drafts of `wasi:keyvalue` that other toolchains build against.

use super::result;
use crate::harness::Cluster;

fn filled(keys: u32) -> Cluster {
    let cluster = Cluster::start(1);
    let manifest = "capabilities.key_value_stores = ['default']\nlimits.timeout = '2min'";
    cluster.deploy("drafts", "guests/capable_drafts.wasm", manifest);
    assert_eq!(result(&cluster, "drafts", &format!("kv default fill {keys}")), "()");
    cluster
}

#[test]
fn get_many_may_have_the_standards_shape() {
    let found = result(&filled(1), "drafts", "kv default get-many 0000 absent");
    assert_eq!(found, r#"[Some(("0000", [118])), None]"#);
}

#[test]
fn a_cursor_of_the_older_draft_is_good_in_another_call() {
    let cluster = filled(1002);
    let page = |cursor: &str| result(&cluster, "drafts", &format!("kv default page {cursor}"));
    let first = page("0");
    let [_, last, cursor] = first.split(' ').collect::<Vec<_>>()[..] else { panic!("{first}") };
    let next = last.parse::<u32>().unwrap() + 1;
    assert_eq!(page(cursor), format!("{next:04} 1001 end"));
    assert!(page("7").contains("(invalid_request)"));
}
