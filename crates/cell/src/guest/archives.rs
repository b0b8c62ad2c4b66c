//! `torpor:component/archives`: a guest reads the [archives](torpor_split::archives) of its own component.
//!
//! A read has no handle and no position, so a snapshot can hold files that are open.

use std::future::poll_fn;
use std::sync::Arc;

use bytes::Bytes;
use wasmtime::component::Linker;
use wasmtime::{Result, StoreContextMut};

use super::State;
use super::host_link::HostLink;
use crate::heap;

/// A longer read gives only this much.
const READ_BYTES_MAX: u32 = 256 << 10;

pub(super) async fn read(link: Arc<HostLink>, archive: u32, offset: u32, length: u32) -> Bytes {
    let wanted = offset as usize..offset as usize + length.min(READ_BYTES_MAX) as usize;
    // Other threads allocate and free for it, so only the copy of its result counts as the guest's.
    let mut reading = heap::weigh(|| link.read_archive(archive as usize, wanted)).0;
    let read = poll_fn(|context| heap::weigh(|| reading.as_mut().poll(context)).0).await;
    let copy = Bytes::copy_from_slice(&read);
    heap::weigh(|| drop((read, reading)));
    copy
}

pub(super) fn link(linker: &mut Linker<State>) -> Result<()> {
    linker.instance("torpor:component/archives@0.1.0")?.func_wrap_async(
        "read",
        |store: StoreContextMut<State>, (archive, offset, length): (u32, u32, u32)| {
            let reading = read(store.data().link.clone(), archive, offset, length);
            Box::new(async move { Ok((Vec::from(reading.await),)) })
        },
    )
}
