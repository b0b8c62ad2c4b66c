//! Carrying out the cluster's orders: keeping each, preparing, and pausing for a switch.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};
use torpor_core::event::Event;
use torpor_core::upgrade::{CUT_MAX, DRAIN_MAX, NOTICE, RESUME_MAX, UpgradeEvent};
use torpor_model::upgrade::{Check, Order, Program};

use super::ahead;
use super::{Found, Places, Sockets, this_program};
use crate::driver::Inputs;
use crate::durable::remove_folder;
use crate::edge::Timeouts;
use crate::links::Links;
use crate::pool::Pool;
use crate::stop::Serving;

/// A program that is there can fail to start on a machine that is short of memory or processes.
const FIND_AGAIN_AFTER: Duration = Duration::from_secs(30);
const KEEP_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Follower {
    pub places: Places,
    pub links: Arc<Links>,
    pub inputs: Inputs,
    pub files: Pool,
}

impl Follower {
    /// Returns the program that is to take over now.
    pub async fn until_switch(&self) -> Found {
        let mut orders = self.links.orders.latest.subscribe();
        loop {
            let order = *orders.borrow_and_update();
            tokio::select! {
                program = self.follow(order), if order.number > 0 => return program,
                _ = orders.changed() => {}
            }
        }
    }

    /// Returns only if the order is to switch.
    async fn follow(&self, order: Order) -> Found {
        let heard = Instant::now();
        self.tell(UpgradeEvent::Ordered(order)).await;
        let kept = self.keep(order).await;
        let mut is_kept = kept.is_ok();
        // The installed program needs the order at the next start.
        let keep_later = async {
            while !is_kept {
                tokio::time::sleep(KEEP_AGAIN_AFTER).await;
                is_kept = self.keep(order).await.is_ok();
            }
            pending().await
        };
        tokio::select! {
            Some(program) = self.carry_out(order, heard, kept) => program,
            never = keep_later => never,
        }
    }

    /// Looks again whenever the operator changes the node's programs, until nothing is left to wait for.
    async fn carry_out(
        &self,
        order: Order,
        heard: Instant,
        kept: anyhow::Result<()>,
    ) -> Option<Found> {
        // The others will switch even if it is not kept, and can tell it again.
        if let Some(wanted) = self.with_places(move |it| it.wanted(order)).await {
            let program = self.until_found(order, wanted).await;
            sleep_until(heard + NOTICE).await;
            return Some(program);
        }
        match (kept, order.prepare) {
            (Err(error), _) => self.report(order, Err(error)).await,
            (Ok(()), Some(slot)) => {
                let checked = self.present_places().prepare(slot).await;
                if let Ok(program) = checked {
                    tracing::info!(event = "ProgramPrepared", %program, "can switch to another program");
                }
                self.report(order, checked).await;
            }
            // It has gone back by itself, so nobody may wait for it to switch.
            (Ok(()), None) if order.replacement(this_program()).is_some() => {
                self.report(order, Ok(this_program())).await;
            }
            (Ok(()), None) => {}
        }
        if order.switch?.to == this_program() {
            self.until_installed().await;
            self.with_places(move |it| it.mark_installed(order)).await;
        }
        None
    }

    /// The operator may have named the next program since the start.
    fn present_places(&self) -> Places {
        Places::of(&self.places.file).unwrap_or_else(|_| self.places.clone())
    }

    async fn until_found(&self, order: Order, wanted: Program) -> Found {
        loop {
            let places = self.present_places();
            let changed = places.changed();
            match places.find(wanted).await {
                Ok(program) => return program,
                Err(error) => self.report(order, Err(error)).await,
            }
            let _nothing_changed = timeout(FIND_AGAIN_AFTER, changed).await;
            // The operator has then gone back by hand, and a program that is put in place is for a later switch.
            while (self.links.peers_linked() + 1) * 2 > self.links.map().members.len() {
                tokio::time::sleep(FIND_AGAIN_AFTER).await;
            }
        }
    }

    async fn until_installed(&self) {
        loop {
            let changed = self.places.changed();
            if self.places.installed_program().await == Some(this_program()) {
                return;
            }
            changed.await;
        }
    }

    async fn report(&self, order: Order, checked: anyhow::Result<Program>) {
        let failed = |error: anyhow::Error| {
            let cause = format!("{error:#}");
            tracing::warn!(event = "UpgradeFailed", cause, "cannot follow the cluster's order");
            Check::Failed(cause)
        };
        let check = checked.map_or_else(failed, Check::Passed);
        self.tell(UpgradeEvent::Checked(order.number, check)).await;
    }

    async fn with_places<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Places) -> T + Send + 'static,
    ) -> T {
        let places = self.places.clone();
        self.files.run(move || work(&places)).await
    }

    async fn keep(&self, order: Order) -> anyhow::Result<()> {
        let keep = move |places: &Places| {
            places.drop_other_marks(order);
            if places.kept_order() != order {
                places.keep(order)?;
            }
            if order.prepare.is_none() && order.replacement(this_program()).is_none() {
                remove_folder(&ahead::folder(&places.data))?;
            }
            Ok(())
        };
        self.with_places(keep).await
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
