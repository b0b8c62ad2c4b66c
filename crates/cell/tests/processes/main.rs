//! Compilers and cell hosts, tested as real child processes, and the deterministic runner.

mod answers;
mod code;
mod compiler;
mod deterministic;
mod direct;
mod direct_p3;
mod fixture;
mod lifecycle;
mod limits;
mod sharing;
mod split;
mod wall;
