//! A node's durable state, on a real or a simulated disk.
