//! The gate: refuses at its entry a call that would only queue, or be refused later at a higher cost.
//!
//! One controller, the *window*, acts in two places. Each has its own estimators.
//!
//! | Place | Asked | A window holds | It follows |
//! |---|---|---|---|
//! | [`Door`] | By a driver, before it reads a call | One tenant's open calls | Their refusals and waits |
//! | `Forwarding` | By the entry, before a call takes the hop | All calls on their way to holders and back | Their transit |

mod door;
mod forwarding;
mod window;

pub use self::door::Door;
pub(crate) use self::forwarding::{Forwarding, Transit};
