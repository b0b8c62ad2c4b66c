//! How tenants share a node's room, and services their tenant's: the largest are cut down to one level.
//!
//! With very many of them that level would leave none enough to be of use. So it has a floor, below which
//! those that were called longest ago go whole.

use std::cmp::Reverse;

use torpor_model::{Instant, Name};

use crate::timed::NameTable;

pub(super) trait Sharer {
    fn bytes(&self) -> usize;
    fn last_called(&self) -> Instant;
    fn shrink(&mut self, bytes_max: usize);
}

/// Fits the sharers that are `chosen` into `bytes_max`, and returns at least what they take.
pub(super) fn fit<S: Sharer>(
    sharers: &mut NameTable<Name, S>,
    chosen: impl Fn(&S) -> bool,
    (bytes_max, level_min): (usize, usize),
    mut evicted: impl FnMut(&S),
) -> usize {
    let all = sharers.values().enumerate().filter(|(_, it)| chosen(it));
    let mut sizes: Vec<_> = all.map(|(at, it)| (it.bytes(), it.last_called(), at)).collect();
    let bytes = sizes.iter().map(|(bytes, ..)| bytes).sum();
    if bytes <= bytes_max {
        return bytes;
    }
    sizes.sort_unstable();
    let (mut left, mut level) = (bytes_max, 0);
    for (done, (bytes, ..)) in sizes.iter().enumerate() {
        level = left / (sizes.len() - done);
        left -= level.min(*bytes);
    }
    let level = level.max(level_min.min(bytes_max));

    sizes.sort_unstable_by_key(|&(_, last_called, at)| Reverse((last_called, at)));
    let (mut wanted, mut stays) = (0, vec![true; sharers.len()]);
    for (bytes, _, at) in sizes {
        wanted += bytes.min(level);
        if wanted > bytes_max {
            evicted(&sharers[at]);
            stays[at] = false;
        } else if bytes > level {
            sharers[at].shrink(level);
        }
    }
    let mut stays = stays.into_iter();
    sharers.retain(|_, _| stays.next().expect("each has one"));
    sharers.shrink_to(2 * sharers.len());
    wanted.min(bytes_max)
}
