//! The `torpor` binary as its users meet it: real processes, sockets and disks, all on loopback.
//!
//! One test program for all subjects, so that they share one limit on the nodes that run at once.

mod access;
mod authoring;
mod backup;
mod bad_input;
mod bare_component;
mod bodies;
mod calls;
mod capabilities;
mod changes;
mod client;
mod code;
mod console;
mod contexts;
mod disks;
mod floods;
mod founding;
mod given_up;
mod guests;
mod harness;
mod key_value;
mod keys;
mod logging;
mod main_job;
mod members;
mod metrics;
mod openapi;
mod overload;
mod processes;
mod proxies;
mod reboots;
mod recover;
mod registry;
mod released;
mod rolling;
mod rotation;
mod schedules;
mod secrets;
mod sharing;
mod simulator;
mod stickiness;
mod tenants;
mod tls;
mod unread;
mod ways_back;
