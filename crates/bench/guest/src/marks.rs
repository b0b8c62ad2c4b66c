//! How the load tool finds the two places in the template that it rewrites for each component.

/// Fills the bytes that become `<kind> <tenant> <service> <version>`, padded with spaces.
pub const IDENTITY: [u8; 176] = [b'?'; 176];

/// A constant in the one function whose body becomes the way into a component's own code.
pub const OWN_CODE: i64 = 0x746f_7270_6f72_c0de;

/// The request header that gives `cpu` and `sleep` their microseconds.
pub const WORK_HEADER: &str = "work-us";
