//! Recent calls: counted and recorded by the node that answered them, and gathered from all for a reader.
//!
//! ```text
//! Record ─► Batch ─► History, and the stored log ─► Report ─► the reader's node
//! ```
//!
//! A driver keeps the batches and the history, because most refusals never reach the core, and so that no
//! sum is made in its turn. The core only gathers. Nothing is sent while nobody reads.

mod allowance;
mod batch;
mod gather;
mod history;
mod own;
mod record;
mod report;
mod top;

pub use self::batch::Batch;
pub use self::gather::GatherMessage;
pub(crate) use self::gather::Gathering;
pub use self::history::{Clock, History};
pub(crate) use self::own::OwnCalls;
pub(super) use self::record::Kind;
pub use self::record::{Begun, Record, TEXT_BYTES_MAX};
pub use self::report::{Answer, Inquiry, Question, Report, Survey, Surveyed};
pub use self::top::TopQuestion;
