//! A job: a call that is kept, and made later until it succeeds.

mod settings;

pub use self::settings::{BACKOFF_MAX, JobSettings};
