//! Room for transfers at the control listener. Each has all of its room before its first byte, and waits for that in
//! its tenant's turn. Those that make no headway give way to one that finds none.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use torpor_cell::now;
use torpor_fair::{Permit, Tenant};
use torpor_model::Problem;

use super::ControlEdge;
use crate::budget::no_room_for;
use crate::edge::Body;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A third of the least time that a body has to arrive.
const UPLOAD_WAIT_MAX: Duration = Duration::from_secs(10);
/// A publish, a key's value or a deploy's settings. If it fits, it passes its tenant's uploads that do not.
const PASSING_BYTES_MAX: usize = 1 << 20;

impl ControlEdge {
    fn make_room(&self, tenant: &Tenant, bytes: usize) {
        self.watched.control.give_up_laggards(tenant, self.uploads.shortfall(tenant, bytes));
    }

    async fn making_room<T>(
        &self,
        tenant: &Tenant,
        bytes: usize,
        wait: impl Future<Output = T>,
    ) -> T {
        let mut wait = pin!(wait);
        loop {
            match tokio::time::timeout(LOOK_AGAIN_AFTER, &mut wait).await {
                Ok(room) => return room,
                Err(_) => self.make_room(tenant, bytes),
            }
        }
    }

    /// The caller bounds the wait.
    pub(super) async fn room_for_download(&self, tenant: Tenant, bytes: usize) -> Permit {
        self.making_room(&tenant, bytes, self.uploads.acquire(tenant.clone(), bytes, now())).await
    }

    pub(super) async fn read_in_turn(
        &self,
        tenant: Tenant,
        body: &mut Body,
        bytes_max: usize,
        time_max: Duration,
    ) -> Result<Bytes, Problem> {
        let declared = body.declared_length().map(|it| it as usize);
        // One that is too large is refused by its first read.
        let ahead = declared.filter(|it| *it <= bytes_max.min(self.uploads.permit_max()));
        let reading = async {
            let (mut permit, bytes) = (self.uploads.open(tenant.clone()), ahead.unwrap_or(0));
            if bytes > PASSING_BYTES_MAX || !permit.try_grow(bytes) {
                let room = self.making_room(&tenant, bytes, permit.grow(bytes, now()));
                body.await_room(UPLOAD_WAIT_MAX, room).await?;
            }
            body.read(bytes_max, time_max, permit).await
        };
        reading.await.inspect_err(|problem| {
            // So a repeat gets through.
            if *problem == no_room_for("bodies") {
                self.make_room(&tenant, declared.unwrap_or(bytes_max));
            }
        })
    }
}
