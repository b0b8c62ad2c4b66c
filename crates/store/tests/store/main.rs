//! The store through its public interface, on a disk that fails on cue and on real files.

mod changes;
mod contract;
mod damage;
mod faults;
mod faulty;
mod files;
mod flips;
mod handover;
mod model;
mod released;
mod room;
mod rows;
mod witness;
