//! The readings that alerts are made of: the cluster as this node sees it, its disk, its certificates.

use std::collections::BTreeSet;
use std::path::Path;

use torpor_model::api::{ClusterStatus, GroupStatus, Membership};

use crate::edge::Certificates;
use crate::metrics::Reading;

pub(super) fn of_cluster(
    ClusterStatus { members, groups, moves, .. }: &ClusterStatus,
) -> Vec<Reading> {
    let alive: BTreeSet<_> = members.iter().filter(|it| it.alive).map(|it| &it.name).collect();
    let silent = members.iter().filter(|it| !it.alive && it.membership != Membership::Joining);
    let heard = |group: &GroupStatus| group.replicas.iter().filter(|it| alive.contains(it)).count();
    let count =
        |is: &dyn Fn(&GroupStatus) -> bool| groups.iter().filter(|it| is(it)).count() as u64;
    let without_quorum = count(&|group| 2 * heard(group) <= group.replicas.len());
    let under_replicated = count(&|group| heard(group) < group.replicas.len());
    vec![
        ("members", "Members of the cluster", members.len() as u64),
        ("members_silent", "Members that have run, and are not heard", silent.count() as u64),
        ("groups", "The root and the shards", groups.len() as u64),
        ("groups_moving", "Groups being moved or split", (*moves).into()),
        ("groups_without_leader", "Groups with no known leader", count(&|it| it.leader.is_none())),
        ("groups_without_quorum", "Groups of which no majority is heard", without_quorum),
        ("groups_under_replicated", "Groups with a replica that is not heard", under_replicated),
    ]
}

/// Waits for the disk.
pub(super) fn of_files(
    data: &Path,
    certificates: &Certificates,
    stored_expiry: Option<u64>,
) -> Vec<Reading> {
    let mut readings = Vec::new();
    if let Ok(disk) = rustix::fs::statvfs(data) {
        readings.extend([
            ("disk_size_bytes", "The file system of the data", disk.f_blocks * disk.f_frsize),
            ("disk_free_bytes", "The room left on it", disk.f_bavail * disk.f_frsize),
        ]);
    }
    let survey = certificates.folder.survey();
    let expiry = survey.expiry.into_iter().chain(stored_expiry).min();
    let help = "When the first certificate that clients are shown expires";
    readings.extend(expiry.map(|unix| ("certificate_expiry_timestamp_seconds", help, unix)));
    readings.push((
        "certificates_unusable",
        "Files of certificates that it cannot use",
        survey.unusable,
    ));
    readings
}
