//! How exactly the load tool can time a cluster, apart from its own stalls.

use std::time::Duration;

use torpor_check::Rules;

/// A signal or a cut takes effect within this long of its recorded time.
const FAULT_MARGIN: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Precision {
    /// What the way to a node and back may add to an answer before it is judged late
    #[arg(long, value_name = "MS", default_value_t = 10)]
    allowance_ms: u32,
}

impl Precision {
    pub fn rules(&self) -> Rules {
        let allowance = Duration::from_millis(self.allowance_ms.into());
        Rules { allowance, fault_margin: allowance.max(FAULT_MARGIN), ..Rules::default() }
    }
}
