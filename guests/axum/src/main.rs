//! A guest on a common web framework, for measurements.

use std::hint::black_box;

use axum::Router;
use axum::routing::get;

/// Well beyond the initial memory, so that every call grows it and dirties the new pages.
const GROWTH_BYTES: usize = 256 << 10;

#[wstd_axum::http_server]
fn main() -> Router {
    Router::new().route("/", get(async || "Hello from axum!\n")).route("/grow", get(grow))
}

async fn grow() -> String {
    format!("{}\n", black_box(vec![1_u8; GROWTH_BYTES]).len())
}
