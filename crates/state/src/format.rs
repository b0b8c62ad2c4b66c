//! The numbers of the store's formats.

/// Covers the store's files, and the rows and log entries of this crate. Formats 2 to 5 have the same
/// layout, and fewer kinds of rows and entries.
pub const FORMAT: u32 = 6;
/// An earlier store gets this format when it is opened. It gets a later one only if its cluster was founded
/// with that, or once the operator has confirmed it.
pub const UNCONFIRMED_FORMAT: u32 = 5;
