//! Connections that their guests are done with, until their servers close too.
//!
//! The server's machine has all of the guest's bytes, but its program may not have read them. A closed socket would
//! answer that program's next reply with a reset, and it would give up the rest. So replies are discarded here.
//! These sockets are in no tenant's share. They use what open connections leave, and give way to a new one:
//! the tenant with the most then loses its oldest.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use torpor_model::Name;

use super::transport::Transport;

/// A server that says more is sending a download.
const REPLY_BYTES_MAX: u64 = 16 << 20;

#[derive(Clone, Default)]
pub(super) struct Closing(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    count: usize,
    number: u64,
    /// No tenant's is empty.
    tasks: BTreeMap<Name, BTreeMap<u64, AbortHandle>>,
}

/// How one guest's connection is to end.
pub(super) struct Closer<'a> {
    pub pool: &'a Closing,
    pub tenant: Name,
    /// Its service's, after which the server is no longer waited for.
    pub timeout: Duration,
}

/// Dropping it ends the guest's direction of the connection, and leaves that to the pool.
pub(super) struct GentleClose<'a>(&'a Closer<'a>, Option<Transport>);

impl Closer<'_> {
    pub fn gently(&self, transport: Transport) -> GentleClose<'_> {
        GentleClose(self, Some(transport))
    }
}

impl GentleClose<'_> {
    pub fn forgo(mut self) {
        self.1 = None;
    }
}

impl Drop for GentleClose<'_> {
    fn drop(&mut self) {
        let GentleClose(Closer { pool, tenant, timeout }, transport) = self;
        if let Some(transport) = transport.take().filter(|it| it.end_writing().is_ok()) {
            let timeout = *timeout;
            pool.add(tenant, async move {
                let (mut replies, mut nowhere) =
                    (transport.take(REPLY_BYTES_MAX), tokio::io::sink());
                _ = tokio::time::timeout(timeout, tokio::io::copy(&mut replies, &mut nowhere))
                    .await;
            });
        }
    }
}

impl Closing {
    pub fn shrink_to(&self, count_max: usize) {
        let mut table = self.table();
        while table.count > count_max {
            table.evict();
        }
    }

    /// Its socket has been an open connection's, so the node has no more of them than before.
    fn add(&self, tenant: &Name, work: impl Future<Output = ()> + Send + 'static) {
        let Ok(runtime) = Handle::try_current() else { return };
        // Held over the spawn, so that a quick task finds its own entry.
        let table = &mut *self.table();
        (table.count, table.number) = (table.count + 1, table.number + 1);
        let (pool, own, number) = (self.clone(), tenant.clone(), table.number);
        let task = runtime.spawn(async move {
            work.await;
            pool.table().remove(&own, number);
        });
        table.tasks.entry(tenant.clone()).or_default().insert(number, task.abort_handle());
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Table {
    fn evict(&mut self) -> Option<()> {
        let oldest = |tasks: &BTreeMap<u64, _>| tasks.keys().next().copied();
        let (tenant, tasks) =
            self.tasks.iter().max_by_key(|(_, it)| (it.len(), std::cmp::Reverse(oldest(it))))?;
        self.remove(&tenant.clone(), oldest(tasks)?).map(|task| task.abort())
    }

    fn remove(&mut self, tenant: &Name, number: u64) -> Option<AbortHandle> {
        let tasks = self.tasks.get_mut(tenant)?;
        let task = tasks.remove(&number)?;
        if tasks.is_empty() {
            self.tasks.remove(tenant);
        }
        self.count -= 1;
        Some(task)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_tenant_that_floods_the_pool_loses_only_its_own_oldest() {
        let pool = Closing::default();
        let mut servers = ["light", "heavy", "heavy", "heavy", "heavy"].map(|tenant| {
            let (server, closed) = oneshot::channel::<()>();
            pool.add(&tenant.parse().unwrap(), async { _ = closed.await });
            server
        });
        pool.shrink_to(3);
        servers[1].closed().await;
        servers[2].closed().await;
        assert_eq!(servers.each_ref().map(|it| it.is_closed()), [false, true, true, false, false]);
        drop(servers);
        while Arc::strong_count(&pool.0) > 1 {
            tokio::task::yield_now().await;
        }
        let table = pool.table();
        assert_eq!((table.count, table.tasks.len()), (0, 0));
    }
}
