//! How exactly the load tool can time a cluster, apart from its own stalls.

use std::time::Duration;

use torpor_check::Rules;

use crate::node::Node;
use crate::starvation::Starvation;

#[derive(clap::Args)]
pub struct Precision {
    /// What the way to a node and back may add to an answer before it is judged late
    #[arg(long, value_name = "MS", default_value_t = 10)]
    allowance_ms: u32,
    /// Other work shares this machine: excuse each call for as long as its entry waited for a processor
    #[arg(long)]
    busy_machine: bool,
}

impl Precision {
    pub fn rules(&self) -> Rules {
        Rules { allowance: Duration::from_millis(self.allowance_ms.into()), ..Rules::default() }
    }

    pub fn watch(&self, nodes: &[Node]) -> Option<Starvation> {
        let pids = || nodes.iter().map(|node| node.latest_pid.clone()).collect();
        self.busy_machine.then(|| Starvation::watch(pids()))
    }
}
