//! Makes a component of a JavaScript module.

pub mod snapshot;
