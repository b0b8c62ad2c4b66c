//! The last check of whatever leaves this node for a guest: a lookup, an attempt to connect, or bytes.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use crate::driver::End;

/// Of one request, lookup or connection. Once it has passed, its reader asks the core for a later one.
#[derive(Clone)]
pub(super) struct Fence(pub Arc<End>);

impl Fence {
    /// Ready while the guest may act. Fails once it never may again.
    pub fn poll_open(&self, context: &Context) -> Poll<io::Result<()>> {
        let over = || io::ErrorKind::ConnectionAborted.into();
        self.0.poll_fence(context).map(|is_open| is_open.then_some(()).ok_or_else(over))
    }

    /// Starts `act` directly after the check.
    pub async fn guard<T>(&self, act: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        poll_fn(|context| self.poll_open(context)).await?;
        act.await
    }
}
