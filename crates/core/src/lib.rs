//! Torpor's protocols, as state machines with no I/O: events and time in, effects out.

pub mod config;
pub mod control;
pub mod disk;
pub mod event;
pub mod map;
pub mod note;
pub mod planted;
pub mod state;
pub mod wire;
