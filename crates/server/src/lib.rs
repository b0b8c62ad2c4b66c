//! Sockets, disks, clocks and HTTP around the core.
