//! A deterministic world that drives real nodes through faults.
