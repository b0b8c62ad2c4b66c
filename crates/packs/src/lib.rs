//! A node's code on disk: append-only packs of [`Record`]s, and a hash index of their names.
//!
//! One process writes, through [`Packs`]. Any number read, through [`Reader`], with no lock and no
//! right to write. Neither keeps anything in memory for a record, or visits one when it starts.
//!
//! The packs are the truth. The index names only what is durable in them, and can be made again from
//! them. So no pack is deleted on the index's word alone. A record's bytes never change while it has a slot. Unless a copy links
//! to a pack, a full disk may have its end cut off, and its dropped records hollowed out. A pack's number is never used twice.

mod ahead;
mod codec;
mod collect;
mod headless;
mod index;
mod layout;
mod open;
mod packs;
mod pieces;
mod put;
mod reader;
mod record;
mod remains;
mod scrub;
mod search;
mod seekable;
mod supplement;
mod uploads;
mod walk;
mod window;
mod writer;

pub use self::ahead::{Listed, list_records, take_packs};
pub use self::codec::Codec;
pub use self::collect::{Collected, Marks};
pub use self::packs::{Holding, Options, Packs};
pub use self::pieces::{Piece, Pieces, Span, Spans};
pub use self::put::PutError;
pub use self::reader::{Found, ReadError, Reader, Run, Wait};
pub use self::record::{Damaged, Draft, HEADER_BYTES, Header, NEEDS_MAX, Record};
pub use self::remains::Strays;
pub use self::scrub::{ScrubPlace, Scrubbed};
pub use self::seekable::{Extent, SEEKABLES_MAX, SeekTable, Seekable};
pub use self::supplement::supplement_name;
