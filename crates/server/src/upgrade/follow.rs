//! Carrying out the cluster's orders: keeping each, converting the store, preparing, and pausing for a switch.

use std::sync::Arc;

use tokio::time::{Instant, sleep_until, timeout};
use torpor_core::event::Event;
use torpor_core::upgrade::{CUT_MAX, DRAIN_MAX, NOTICE, RESUME_MAX, UpgradeEvent};
use torpor_model::upgrade::{Check, Order};
use torpor_store::Store;

use super::ahead;
use super::{Found, Places, Sockets, this_program};
use crate::driver::Inputs;
use crate::durable::remove_folder;
use crate::edge::Timeouts;
use crate::links::Links;
use crate::pool::Pool;
use crate::stop::Serving;

pub(crate) struct Follower {
    pub places: Places,
    pub links: Arc<Links>,
    pub inputs: Inputs,
    pub store: Arc<Store>,
    pub files: Pool,
}

impl Follower {
    /// Returns the program that is to take over now.
    pub async fn until_switch(&self) -> Found {
        let mut orders = self.links.orders.latest.subscribe();
        loop {
            let order = *orders.borrow_and_update();
            tokio::select! {
                Some(program) = self.follow(order), if order.number > 0 => return program,
                _ = orders.changed() => {}
            }
        }
    }

    async fn follow(&self, order: Order) -> Option<Found> {
        let heard = Instant::now();
        self.tell(UpgradeEvent::Ordered(order)).await;
        // The operator may have named the next program since the start.
        let places = Places::of(&self.places.file).unwrap_or_else(|_| self.places.clone());
        let check = match (self.keep(order).await, order.replacement(this_program())) {
            // The others will switch in any case, and can tell it again.
            (_, Some(wanted)) => match places.find(wanted).await {
                Ok(program) => {
                    sleep_until(heard + NOTICE).await;
                    return Some(program);
                }
                Err(error) => Err(error),
            },
            (Ok(()), None) => places.prepare(order.prepare?).await,
            (Err(error), None) => Err(error),
        };
        let check = match check {
            Ok(program) => {
                tracing::info!(event = "ProgramPrepared", %program, "can switch to another program");
                Check::Passed(program)
            }
            Err(error) => {
                let cause = format!("{error:#}");
                tracing::warn!(event = "UpgradeFailed", cause, "cannot follow the cluster's order");
                Check::Failed(cause)
            }
        };
        self.tell(UpgradeEvent::Checked(order.number, check)).await;
        None
    }

    /// The order comes first, since the installed program must find it where it cannot open the store.
    async fn keep(&self, order: Order) -> anyhow::Result<()> {
        let (places, store) = (self.places.clone(), self.store.clone());
        let keep = move || {
            if places.kept_order() != order {
                places.keep(order)?;
            }
            if order.prepare.is_none() && order.replacement(this_program()).is_none() {
                remove_folder(&ahead::folder(&places.data))?;
            }
            Ok(store.convert(order.store_format.min(this_program().store_format))?)
        };
        self.files.run(keep).await
    }

    /// Waits for the short calls of all nodes. Idle and new connections join the `sockets`.
    pub async fn pause(&self, listeners: [Serving; 2], timeouts: Timeouts, sockets: &mut Sockets) {
        tracing::info!(event = "Switching", "lets clients wait until the next program runs");
        let [Serving(calls, accepts_calls), Serving(control, accepts_control)] = listeners;
        tokio::join!(calls.begin_passing(accepts_calls), control.begin_passing(accepts_control));
        sockets.begin_leaving([calls.clone(), control.clone()], timeouts);
        let drain = async {
            tokio::join!(calls.drained(), control.drained(), self.tell(UpgradeEvent::Closing));
            self.proceed_after(UpgradeEvent::Closed).await;
        };
        if timeout(DRAIN_MAX, drain).await.is_err() {
            tracing::warn!(event = "SwitchCutsCalls", "switches while long calls are in flight");
            self.tell(UpgradeEvent::Cut).await;
            let _some_remain = timeout(CUT_MAX, calls.answered()).await;
        }
    }

    /// For the program that has taken over: waits until calls can be answered.
    pub async fn resume(&self) {
        let began = Instant::now();
        let is_ready =
            timeout(RESUME_MAX, self.proceed_after(UpgradeEvent::Resuming)).await.is_ok();
        let waited = began.elapsed();
        tracing::info!(event = "Resumed", is_ready, ?waited, "serves its clients again");
    }

    async fn proceed_after(&self, event: UpgradeEvent) {
        let proceed = self.links.orders.proceed.notified();
        self.tell(event).await;
        proceed.await;
    }

    async fn tell(&self, event: UpgradeEvent) {
        self.inputs.complete(Event::Upgrade(event)).await;
    }
}
