//! The readings that alerts are made of: the cluster as this node sees it, its disk, its certificates.

use std::collections::BTreeSet;
use std::path::Path;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use torpor_model::api::{ClusterStatus, GroupStatus, Membership};
use torpor_model::text_file;

use crate::metrics::Reading;

/// The files of `certificates` that one reading looks at.
const CERTIFICATES_MAX: usize = 16_384;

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

/// Waits for the disk. What cannot be read is left out.
pub(super) fn of_files(data: &Path, certificates: &Path) -> Vec<Reading> {
    let mut readings = Vec::new();
    if let Ok(disk) = rustix::fs::statvfs(data) {
        readings.extend([
            ("disk_size_bytes", "The file system of the data", disk.f_blocks * disk.f_frsize),
            ("disk_free_bytes", "The room left on it", disk.f_bavail * disk.f_frsize),
        ]);
    }
    let files = std::fs::read_dir(certificates).into_iter().flatten().flatten().map(|it| it.path());
    let files = files.filter(|path| path.extension().is_some_and(|it| it == "pem"));
    let expiry = files.take(CERTIFICATES_MAX).filter_map(|path| expiry(&path)).min();
    let help = "When the first of the installed certificates expires";
    readings.extend(expiry.map(|unix| ("certificate_expiry_timestamp_seconds", help, unix)));
    readings
}

fn expiry(file: &Path) -> Option<u64> {
    let pem = text_file::decode_ascii(&std::fs::read(file).ok()?).ok()?;
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).ok()?;
    // RFC 5280: `tbsCertificate`, its `validity`, and `notAfter` in either of its two forms.
    let item = |der: &[u8], index: usize| {
        let items = yasna::parse_der(der, |it| it.collect_sequence_of(|item| item.read_der()));
        items.ok()?.into_iter().nth(index)
    };
    let end = item(&item(&item(&certificate, 0)?, 4)?, 1)?;
    let short = yasna::parse_der(&end, |it| Ok(*it.read_utctime()?.datetime()));
    let long = |_| yasna::parse_der(&end, |it| Ok(*it.read_generalized_time()?.datetime()));
    short.or_else(long).ok()?.unix_timestamp().try_into().ok()
}
