//! Where records keep a component's [archives](torpor_split::archives), so that a host can read them.
//!
//! Invariant: a service's record lists only archives that its own upload has. So a guest reads nothing
//! else of a base that it shares.

use memchr::memmem;
use torpor_packs::{Record, SEEKABLES_MAX, Seekable};
use torpor_split::{ARCHIVES_MAX, BaseNotes, archives};

const _: () = assert!(ARCHIVES_MAX <= SEEKABLES_MAX);

/// `rest` is the record's.
fn with_archives<'a>(
    record: Record,
    rest: &[u8],
    own: impl Iterator<Item = &'a [u8]>,
    of_base: &[&[u8]],
) -> Record {
    let place = |archive: &[u8]| match of_base.iter().position(|it| *it == archive) {
        Some(number) => Seekable::Needed(number),
        None => (memmem::find(rest, archive))
            .map_or(Seekable::Absent, |start| Seekable::Own(start..start + archive.len())),
    };
    record.with_seekables(rest, &Vec::from_iter(own.map(place)))
}

pub(super) fn for_whole(record: Record, upload: &[u8]) -> Record {
    with_archives(record, upload, archives(upload), &[])
}

pub(super) fn for_base(record: Record, rest: &[u8], notes: &BaseNotes) -> Record {
    with_archives(record, rest, notes.archives(), &[])
}

pub(super) fn for_service(record: Record, rest: &[u8], upload: &[u8], notes: &BaseNotes) -> Record {
    with_archives(record, rest, archives(upload), &Vec::from_iter(notes.archives()))
}
