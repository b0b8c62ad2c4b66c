//! Deleting the backups of a bucket that are not to be kept. Nothing else ever deletes one.
//!
//! Manifests go first, and then the objects that none names any more. So if it is broken off, each backup is whole or gone.
//! A manifest or an index that cannot be read may be sound the next time, so all that it could name stays.

use std::collections::HashSet;
use std::num::NonZeroUsize;

use futures_util::{StreamExt, stream};

use super::layout::{Index, ObjectName};
use super::objects::{Bucket, Damaged};
use crate::backup::manifest::Newer;

const INDEXES_AT_ONCE: usize = 16;
const HOUR_MS: u64 = 3_600_000;

/// Which backups stay. Only those that are whole count.
#[derive(Clone, Copy, Debug)]
pub struct Keep {
    pub newest: NonZeroUsize,
    /// Also the last one of each of the latest so many hours that have one.
    pub hourly: usize,
    /// The same for days, by UTC.
    pub daily: usize,
}

/// What is left to keep, as backups are seen from the newest on.
struct Quota {
    newest: usize,
    /// For each length of a period: how many are left, and the last one that got a backup.
    periods: [(u64, usize, Option<u64>); 2],
}

impl Quota {
    fn new(Keep { newest, hourly, daily }: Keep) -> Quota {
        Quota {
            newest: newest.get(),
            periods: [(HOUR_MS, hourly, None), (24 * HOUR_MS, daily, None)],
        }
    }

    fn is_spent(&self) -> bool {
        self.newest == 0 && self.periods.iter().all(|(_, left, _)| *left == 0)
    }

    fn wants(&self, unix_ms: u64) -> bool {
        let is_new =
            |(length, left, last): &(u64, usize, _)| *left > 0 && *last != Some(unix_ms / length);
        self.newest > 0 || self.periods.iter().any(is_new)
    }

    fn count(&mut self, unix_ms: u64) {
        self.newest = self.newest.saturating_sub(1);
        for (length, left, last) in &mut self.periods {
            if last.replace(unix_ms / *length) != Some(unix_ms / *length) {
                *left = left.saturating_sub(1);
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Pruned {
    pub deleted: Vec<u64>,
    /// These are kept, and do not count.
    pub damaged: Vec<u64>,
}

/// It leaves alone whatever is later than the backup `newest`, which this command has made.
pub(super) async fn prune(bucket: Bucket, newest: u64, keep: Keep) -> anyhow::Result<Pruned> {
    let (numbers, stamps) = (bucket.numbers().await?, bucket.stamps().await?);
    anyhow::ensure!(numbers.last() == Some(&newest), "another command is adding backups here");
    let (mut quota, mut pruned) = (Quota::new(keep), Pruned::default());
    // A backup names no object with a higher number than its own.
    let (mut named, mut newest_unread) = (HashSet::<ObjectName>::new(), None);
    for number in numbers.into_iter().rev() {
        if quota.is_spent() {
            pruned.deleted.push(number);
            continue;
        }
        let manifest = match bucket.manifest(number).await? {
            Ok(manifest) if quota.wants(manifest.started_unix_ms) => manifest,
            Err(error) if error.is::<Newer>() => return Err(error),
            Err(_) => {
                newest_unread.get_or_insert(number);
                pruned.damaged.push(number);
                continue;
            }
            Ok(_) => {
                pruned.deleted.push(number);
                continue;
            }
        };
        let (names, mut is_whole) = (manifest.indexes(), true);
        named.extend(&names);
        let indexes = names.into_iter().map(|name| bucket.clone().page::<Index>(name));
        let mut indexes =
            stream::iter(indexes.collect::<Vec<_>>()).buffer_unordered(INDEXES_AT_ONCE);
        while let Some(index) = indexes.next().await {
            match index {
                Ok(index) => index.objects().for_each(|it| {
                    is_whole &= stamps.get(&it.name) == Some(&it.stamp);
                    named.insert(it.name);
                }),
                Err(error) if error.is::<Damaged>() => {
                    newest_unread.get_or_insert(number);
                    is_whole = false;
                }
                Err(error) => return Err(error),
            }
        }
        match is_whole {
            true => quota.count(manifest.started_unix_ms),
            false => pruned.damaged.push(number),
        }
    }
    pruned.deleted.reverse();
    bucket.delete_manifests(&pruned.deleted).await?;
    let known = newest_unread.map_or(0, |it| it + 1)..=newest;
    let unnamed = stamps.into_keys().filter(|it| known.contains(&it.number) && !named.contains(it));
    bucket.delete_data(unnamed.collect()).await?;
    Ok(pruned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinning_after_each_backup_leaves_the_newest_and_the_last_of_each_period() {
        let keep = Keep { newest: NonZeroUsize::new(2).unwrap(), hourly: 3, daily: 3 };
        let mut kept = Vec::new();
        for minute in (0..4 * 24 * 60 + 150).step_by(10) {
            let mut quota = Quota::new(keep);
            kept.insert(0, minute);
            kept.retain(|it| quota.wants(it * 60_000).then(|| quota.count(it * 60_000)).is_some());
        }
        let day = 24 * 60;
        assert_eq!(kept, [140, 130, 110, 50, -10, -10 - day].map(|it: i64| (4 * day + it) as u64));
    }
}
