//! `torpor cluster metrics-token` and `map-token`.

use serde::{Deserialize, Serialize};

use crate::output;
use crate::settings::Settings;

#[derive(Serialize, Deserialize)]
struct Answer {
    token: String,
}

pub async fn run(what: &str, settings: &Settings) -> anyhow::Result<()> {
    let answer: Answer = settings.client()?.get(format!("/v1/cluster/{what}-token")).await?;
    output::result(settings.json, &answer, &answer.token)
}
