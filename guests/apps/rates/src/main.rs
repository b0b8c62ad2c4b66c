//! Prices for parcels, on axum, as a plain `cargo build --release` gives it.

use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};

const ZONES: [(&str, u32); 3] = [("de", 1), ("fr", 2), ("us", 5)];

#[derive(Deserialize)]
struct Parcel {
    grams: u32,
}

#[derive(Serialize)]
struct Quote {
    zone: u32,
    cents: u32,
}

#[wstd_axum::http_server]
fn main() -> Router {
    let one = async |Path(country), Query(parcel)| quote(country, vec![parcel]);
    let many = async |Path(country), Json(parcels)| quote(country, parcels);
    Router::new().route("/rates/{country}", get(one)).route("/quotes/{country}", post(many))
}

fn quote(country: String, parcels: Vec<Parcel>) -> Result<Json<Quote>, StatusCode> {
    let (_, zone) = ZONES.into_iter().find(|it| it.0 == country).ok_or(StatusCode::NOT_FOUND)?;
    let cents = parcels.iter().map(|it| 300 + it.grams.div_ceil(500) * 90 * zone).sum();
    Ok(Json(Quote { zone, cents }))
}
