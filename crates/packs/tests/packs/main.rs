//! The code store on real files.

mod collection;
mod fixture;
mod lost_slots;
mod recovery;
mod supplements;
