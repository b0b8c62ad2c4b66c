//! Real builds of a guest, made into many services by writing over a blank in their data.

use std::path::Path;

use anyhow::{Context, Result, ensure};

pub struct Marked {
    bytes: Vec<u8>,
    /// An interpreter's snapshot may hold the text more than once.
    places: Vec<usize>,
}

impl Marked {
    pub fn read(file: &Path, blank: &[u8]) -> Result<Marked> {
        let bytes = std::fs::read(file).with_context(|| format!("reading {file:?}"))?;
        let marked = Marked::new(bytes, blank);
        ensure!(!marked.places.is_empty(), "{file:?} has no blank, so it is not the right guest");
        Ok(marked)
    }

    pub fn new(bytes: Vec<u8>, blank: &[u8]) -> Marked {
        // From the end, as a text ends with a zero or a quote, and any byte may stand before it.
        let places = memchr::memmem::rfind_iter(&bytes, blank).collect();
        Marked { bytes, places }
    }

    /// `mark` is as long as the blank.
    pub fn with(&self, mark: &str) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        for at in &self.places {
            bytes[*at..][..mark.len()].copy_from_slice(mark.as_bytes());
        }
        bytes
    }
}
