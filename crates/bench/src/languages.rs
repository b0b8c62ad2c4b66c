//! Which of a trace's services are written in another language than the template's.

use std::sync::Arc;

use anyhow::{Context, Result};
use torpor_model::ServiceId;
use xxhash_rust::xxh64::xxh64;

use crate::component::Copies;
use crate::trace::Kind;

#[derive(Clone)]
pub struct Language {
    pub file: String,
    pub copies: Arc<Copies>,
    every: u64,
}

impl Language {
    /// From `FILE:N`.
    pub fn parse(text: &str) -> Result<Language> {
        let (file, every) = text.rsplit_once(':').context("write it as WASM:N")?;
        let every = every.parse::<std::num::NonZeroU64>().context("N must be 1 or more")?.get();
        Ok(Language { file: file.into(), copies: Arc::new(Copies::read(file.as_ref())?), every })
    }
}

/// The place of the first language that draws this service. Their guests only echo.
pub fn draw(languages: &[Language], id: &ServiceId, kind: Kind) -> Option<usize> {
    let draws = |(language, seed): (&Language, u64)| {
        kind == Kind::Echo && xxh64(id.to_string().as_bytes(), seed).is_multiple_of(language.every)
    };
    languages.iter().zip(1..).position(draws)
}
