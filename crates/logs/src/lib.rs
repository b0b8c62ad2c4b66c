//! A bounded log of services' entries, in a folder of one node.
//!
//! ```text
//! Buffer ─► the open table, and its file ─► segments, sorted by service
//! ```
//!
//! Writers only touch the [`Buffer`], so none waits for the disk. Room is made at the cost of the tenants that keep
//! most. Whatever is dropped or damaged leaves a [`Loss`], so a reader may be told of a gap too many, but of none too few.
//! Memory holds the open table and a summary of each segment, and nothing for a service.
//!
//! It reads no clock, and reaches its files through a [`Folder`].

mod buffer;
mod codec;
mod erasure;
mod eviction;
mod filter;
mod folder;
mod open_file;
mod reading;
mod segment;
mod store;
mod table;
#[cfg(test)]
mod tests;
mod upkeep;

pub use self::buffer::Buffer;
pub use self::folder::{Folder, MemoryFolder};
pub use self::reading::{Excerpt, Found, Query};
pub use self::store::{LogStore, Opening};
pub use self::table::{Entry, Span};
pub use self::upkeep::Bounds;
