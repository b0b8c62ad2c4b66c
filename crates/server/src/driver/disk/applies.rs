//! Several threads share a long apply, each with groups of its own. The core still sees one write.

use std::sync::{Arc, Mutex};

use torpor_state::disk::{Write, Written};

/// Fewer entries are applied in about the time that it takes to wake a thread for them.
const PART_ENTRIES_MIN: usize = 32;

/// Some groups of a write.
pub(super) struct Part {
    pub write: Write,
    whole: Arc<Mutex<Whole>>,
}

struct Whole {
    parts_left: usize,
    written: Written,
}

fn entries(write: &Write) -> usize {
    write.groups.values().map(|group| group.apply.len()).sum()
}

/// For a write that only applies. Each group goes to the part that has least so far, the largest first.
pub(super) fn divide(mut write: Write, threads: usize) -> Vec<Part> {
    let count = threads.min(entries(&write) / PART_ENTRIES_MIN).min(write.groups.len());
    // Word of code concerns the rows of all groups.
    let is_divisible = count > 1 && write.obtained.is_empty() && write.missing.is_empty();
    let mut parts = vec![Write::default(); if is_divisible { count } else { 1 }];
    let mut groups = Vec::from_iter(std::mem::take(&mut write.groups));
    groups.sort_by_key(|(_, group)| std::cmp::Reverse(group.apply.len()));
    parts[0] = write;
    for (id, group) in groups {
        let least = parts.iter_mut().min_by_key(|part| entries(part)).expect("there is one");
        least.groups.insert(id, group);
    }
    let whole = Whole { parts_left: parts.len(), written: Written::default() };
    let whole = Arc::new(Mutex::new(whole));
    parts.into_iter().map(|write| Part { write, whole: whole.clone() }).collect()
}

impl Part {
    /// The last part to end returns what the whole write did.
    pub fn end(self, mut written: Written) -> Option<Written> {
        let whole = &mut *self.whole.lock().expect("a panic ends the process");
        if written.order >= whole.written.order {
            std::mem::swap(&mut written, &mut whole.written);
        }
        whole.written.applied.append(&mut written.applied);
        whole.parts_left -= 1;
        (whole.parts_left == 0).then(|| std::mem::take(&mut whole.written))
    }
}

#[cfg(test)]
mod tests {
    use torpor_state::disk::{GroupWrite, LogEntry, Track};
    use torpor_state::map::GroupId;

    use super::*;

    fn write(counts: &[usize]) -> Write {
        let entry = LogEntry { position: Default::default(), data: Default::default() };
        let group = |count| GroupWrite { apply: vec![entry.clone(); count], ..Default::default() };
        let groups = (1..).map(GroupId).zip(counts.iter().copied().map(group)).collect();
        Write { groups, ..Write::default() }
    }

    #[test]
    fn only_a_long_apply_of_several_groups_is_divided_and_then_evenly() {
        let sizes = |write| Vec::from_iter(divide(write, 3).iter().map(|it| entries(&it.write)));
        assert_eq!(sizes(write(&[])), [0]);
        assert_eq!(sizes(write(&[20, 20, 20])), [60]);
        assert_eq!(sizes(write(&[500])), [500]);
        assert_eq!(sizes(write(&[10, 100, 60, 50, 40])), [100, 70, 90]);
        let obtained = vec![torpor_model::Digest::of(b"")];
        assert_eq!(sizes(Write { obtained, ..write(&[100, 100]) }), [200]);
    }

    #[test]
    fn the_whole_has_every_group_and_the_state_as_the_latest_part_left_it() {
        let end = |(part, order): (Part, u64)| {
            let applied = part.write.groups.keys().map(|id| (*id, Vec::new())).collect();
            let (track, wanted_count) = (Track::Apply, 10 * order);
            part.end(Written { track, order, wanted_count, applied, ..Written::default() })
        };
        let ends = Vec::from_iter(divide(write(&[50; 5]), 3).into_iter().zip([7, 9, 8]).map(end));
        let [None, None, Some(whole)] = &ends[..] else { panic!("{ends:?}") };
        assert_eq!((whole.track, whole.order, whole.wanted_count), (Track::Apply, 9, 90));
        assert_eq!(whole.applied.len(), 5);
    }
}
