//! Changing this node's program.

mod orders;
mod program;

pub(crate) use self::orders::Orders;
pub(crate) use self::program::this_program;
