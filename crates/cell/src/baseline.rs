//! The instructions that native code may use. It is part of the engine's fingerprint.

use std::sync::OnceLock;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

static CHOSEN: OnceLock<CpuBaseline> = OnceLock::new();

/// On other architectures there is only the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CpuBaseline {
    #[default]
    #[serde(rename = "x86-64-v2")]
    V2,
    #[serde(rename = "x86-64-v3")]
    V3,
}

impl CpuBaseline {
    /// Holds for this process and its children. It must come before any use of the engine.
    pub fn choose(self) -> anyhow::Result<()> {
        ensure!(self == CpuBaseline::V2 || has_v3(), "this machine's CPU is not x86-64-v3");
        assert_eq!(*CHOSEN.get_or_init(|| self), self, "the engine is in use already");
        Ok(())
    }

    pub(crate) fn chosen() -> CpuBaseline {
        *CHOSEN.get_or_init(CpuBaseline::default)
    }

    #[cfg(target_arch = "x86_64")]
    pub(crate) fn preset(self) -> &'static str {
        match self {
            CpuBaseline::V2 => "x86-64-v2",
            CpuBaseline::V3 => "x86-64-v3",
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn has_v3() -> bool {
    use std::is_x86_feature_detected as has;
    has!("avx2") && has!("fma") && has!("bmi1") && has!("bmi2") && has!("lzcnt")
}

#[cfg(not(target_arch = "x86_64"))]
fn has_v3() -> bool {
    false
}
