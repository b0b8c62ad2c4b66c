//! The compiler and the cell hosts that run guests.
