//! The gate: an entry admits no call that would only queue or be refused further on.

mod door;

pub use self::door::Door;
