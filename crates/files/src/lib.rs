//! Static files: how they are packed, listed, found and served. Nothing here does I/O.
//!
//! | Who | Does what |
//! |---|---|
//! | A client | Makes a [`Plan`] of the parts that it must upload, and then a [`Listing`] |
//! | The node that takes an upload | Turns it into blocks: [`store_part`], [`store_listing`] |
//! | A call's holder | Runs [`serve`], which reads one block of the listing and then the file's own |

mod answer;
mod blocks;
mod conditions;
mod listing;
mod pages;
mod plan;
mod rules;
mod serve;
mod site;
mod table;
#[cfg(test)]
mod tests;

pub use self::blocks::{Read, store_part};
pub use self::listing::{
    Content, FILES_MAX, LISTING_BYTES_MAX, Listing, PART_BYTES_MAX, Part, SITE_BYTES_MAX,
};
pub use self::plan::{Plan, Segment};
pub use self::serve::serve;
pub use self::site::Host;
pub use self::table::store_listing;
