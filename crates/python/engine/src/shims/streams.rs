//! `wasi:io`. A socket's handles go on to the host.

use std::cell::RefCell;
use std::mem::MaybeUninit;

use wasip2::cli::{stderr, stdout};

use super::files::{Stream, bytes};
use super::{
    FIRST_HANDLE, List, Opened, Outcome, READY, STDERR, STDIN, STDOUT, forget, host, shims, with,
};

/// The most that one blocking write may take.
const WRITE_BYTES_MAX: usize = 4096;

/// Its first case has an error's handle.
#[repr(C, u8)]
enum StreamError {
    #[expect(dead_code, reason = "only the host gives it")]
    Failed(u32),
    Closed,
}

type Out<'a, T> = &'a mut MaybeUninit<Outcome<T, StreamError>>;

thread_local! {
    static WATCHED: RefCell<Vec<u32>> = const { RefCell::new(Vec::new()) };
}

/// The library's next `poll` also ends when one of these pollables is ready. So an event loop can wait for
/// sockets and for bodies at once.
pub fn watch(pollables: Vec<u32>) {
    WATCHED.set(pollables);
}

pub fn print(handle: u32, bytes: &[u8]) {
    let stream = if handle == STDOUT { stdout::get_stdout() } else { stderr::get_stderr() };
    // A log that takes no more must not fail the call.
    let _ = bytes.chunks(WRITE_BYTES_MAX).try_for_each(|it| stream.blocking_write_and_flush(it));
}

fn with_stream<T>(handle: u32, act: impl FnOnce(&mut Stream) -> T) -> T {
    with(handle, |opened| match opened {
        Opened::Stream(stream) => act(stream),
        _ => unreachable!("the library knows its handles"),
    })
}

fn poll(given: &[u32]) -> Vec<u32> {
    let watched = WATCHED.take();
    let ready = Vec::from_iter((0..).zip(given).filter(|it| *it.1 == READY).map(|it| it.0));
    if !ready.is_empty() || given.len() + watched.len() == 0 {
        return ready;
    }
    let all = [given, &watched].concat();
    // SAFETY: a pollable is only its handle, and these are never dropped.
    let borrow =
        |it| std::mem::ManuallyDrop::new(unsafe { wasip2::io::poll::Pollable::from_handle(it) });
    let all = Vec::from_iter(all.into_iter().map(borrow));
    let mut ready = wasip2::io::poll::poll(&Vec::from_iter(all.iter().map(|it| &**it)));
    ready.retain(|it| (*it as usize) < given.len());
    ready
}

shims! { "wasi:cli/stdin": "get-stdin" => fn() -> u32 { STDIN } }
shims! { "wasi:cli/stdout": "get-stdout" => fn() -> u32 { STDOUT } }
shims! { "wasi:cli/stderr": "get-stderr" => fn() -> u32 { STDERR } }

shims! { "wasi:io/poll":
    "[resource-drop]pollable" => fn(handle: u32) {
        if handle != READY {
            host!("wasi:io/poll@0.2.0", "[resource-drop]pollable", handle: u32)
        }
    }
    "[method]pollable.block" => fn(handle: u32) {
        if handle != READY {
            host!("wasi:io/poll@0.2.0", "[method]pollable.block", handle: u32)
        }
    }
    "poll" => fn(start: *const u32, length: usize, out: &mut MaybeUninit<List<u32>>) {
        // SAFETY: the library passes a list, which lives until this returns.
        let given = if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(start, length) } };
        out.write(poll(given).into());
    }
}

shims! { "wasi:io/streams":
    "[resource-drop]input-stream" => fn(handle: u32) {
        match handle {
            FIRST_HANDLE.. => forget(handle),
            _ => host!("wasi:io/streams@0.2.0", "[resource-drop]input-stream", handle: u32),
        }
    }
    "[resource-drop]output-stream" => fn(handle: u32) {
        match handle {
            FIRST_HANDLE.. => forget(handle),
            _ => host!("wasi:io/streams@0.2.0", "[resource-drop]output-stream", handle: u32),
        }
    }
    "[method]input-stream.subscribe" => fn(handle: u32) -> u32 {
        match handle {
            FIRST_HANDLE.. => READY,
            _ => host!("wasi:io/streams@0.2.0", "[method]input-stream.subscribe", handle: u32 => u32),
        }
    }
    "[method]output-stream.subscribe" => fn(handle: u32) -> u32 {
        match handle {
            FIRST_HANDLE.. => READY,
            _ => host!("wasi:io/streams@0.2.0", "[method]output-stream.subscribe", handle: u32 => u32),
        }
    }
    "[method]input-stream.read" => fn(handle: u32, length: u64, out: Out<List<u8>>) {
        if handle < FIRST_HANDLE {
            return host!("wasi:io/streams@0.2.0", "[method]input-stream.read", handle: u32, length: u64, out: Out<List<u8>>);
        }
        let bytes = if handle == STDIN { None } else { with_stream(handle, |it| it.read(length)) };
        out.write(bytes.map(List::from).ok_or(StreamError::Closed).into());
    }
    "[method]output-stream.check-write" => fn(handle: u32, out: Out<u64>) {
        match handle {
            FIRST_HANDLE.. => _ = out.write(Outcome::Ok(1 << 30)),
            _ => host!("wasi:io/streams@0.2.0", "[method]output-stream.check-write", handle: u32, out: Out<u64>),
        }
    }
    "[method]output-stream.write" => fn(handle: u32, start: *const u8, length: usize, out: Out<()>) {
        if handle < FIRST_HANDLE {
            return host!("wasi:io/streams@0.2.0", "[method]output-stream.write", handle: u32, start: *const u8, length: usize, out: Out<()>);
        }
        let written = match handle {
            STDOUT | STDERR => {
                print(handle, bytes(start, length));
                Ok(())
            }
            _ => with_stream(handle, |it| it.write(bytes(start, length))),
        };
        out.write(written.or(Err(StreamError::Closed)).into());
    }
    "[method]output-stream.blocking-flush" => fn(handle: u32, out: Out<()>) {
        match handle {
            FIRST_HANDLE.. => _ = out.write(Outcome::Ok(())),
            _ => host!("wasi:io/streams@0.2.0", "[method]output-stream.blocking-flush", handle: u32, out: Out<()>),
        }
    }
}
