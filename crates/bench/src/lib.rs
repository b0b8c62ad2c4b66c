//! Synthetic tenants, open-loop load and faults for real clusters.
