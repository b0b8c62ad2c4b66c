//! `torpor cluster metrics-token`.

use serde::{Deserialize, Serialize};

use crate::output;
use crate::settings::Settings;

#[derive(Serialize, Deserialize)]
struct Answer {
    token: String,
}

pub async fn run(settings: &Settings) -> anyhow::Result<()> {
    let answer: Answer = settings.client()?.get("/v1/cluster/metrics-token".into()).await?;
    output::result(settings.json, &answer, &answer.token)
}
