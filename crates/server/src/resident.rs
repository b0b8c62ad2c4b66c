//! How much memory the node's processes really hold, as the kernel counts it.

use std::fs;

/// Of this process and its children, without pages of files, which the kernel can take back.
pub(crate) fn node_bytes() -> usize {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().chain(["self"]).filter_map(process_bytes).sum()
}

/// None if it has just ended.
fn process_bytes(pid: &str) -> Option<usize> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = |name| {
        let value = status.lines().find_map(|line| line.strip_prefix(name))?;
        value.trim_end_matches("kB").trim().parse::<usize>().ok()
    };
    Some((kib("RssAnon:")? + kib("RssShmem:")?) << 10)
}
