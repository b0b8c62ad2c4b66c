//! Breaks one rule of streams, futures and sets.

use wasip3::wit_bindgen::{FutureReader, StreamReader};
use wasip3::wit_future::FuturePayload;
use wasip3::wit_stream::StreamPayload;

use crate::{Fields, Response, Trailers, no_trailers};

#[link(wasm_import_module = "$root")]
unsafe extern "C" {
    #[link_name = "[waitable-set-new]"]
    fn new_set() -> u32;
    #[link_name = "[waitable-set-drop]"]
    fn drop_set(set: u32);
    #[link_name = "[waitable-set-poll]"]
    fn poll(set: u32, event: *mut [u32; 2]) -> u32;
    #[link_name = "[waitable-join]"]
    fn join(end: u32, set: u32);
}

pub fn misuse(what: &str) {
    let (stream, future) = (<u8 as StreamPayload>::VTABLE, <Trailers as FuturePayload>::VTABLE);
    let (mut room, outside) = ([0_u64; 8], u32::MAX as *mut u8);
    let room: *mut u8 = room.as_mut_ptr().cast();
    let halves = |both: u64| (both as u32, (both >> 32) as u32);
    // SAFETY: none of this is safe, and the host must trap before any harm is done.
    unsafe {
        let ((reader, writer), (awaiter, promiser)) =
            (halves((stream.new)()), halves((future.new)()));
        let read = || (stream.start_read)(reader, room, 1);
        let send_trailers = |value| {
            (future.start_write)(promiser, value);
            return_now(Response::new(Fields::new(), None, FutureReader::new(awaiter, future)).0);
        };
        match what {
            "no-handle" => (stream.drop_readable)(0),
            "unknown-handle" => (stream.drop_readable)(1001),
            "other-side" => (stream.drop_readable)(writer),
            "other-type" => (stream.drop_readable)(awaiter),
            "set-as-end" => (stream.drop_readable)(new_set()),
            "end-as-set" => join(reader, writer),
            "drop-twice" => (0..2).for_each(|_| (stream.drop_readable)(reader)),
            "read-twice" => _ = [read(), read()],
            "drop-busy" => _ = (read(), (stream.drop_readable)(reader)),
            "read-past-end" => _ = ((stream.drop_writable)(writer), read(), read()),
            "cancel-idle" => _ = (stream.cancel_read)(reader),
            "outside" => {
                read();
                (stream.start_write)(writer, outside, 2);
            }
            "misaligned" => send_trailers(room.add(1)),
            "event-outside" => _ = poll(new_set(), outside.cast()),
            "drop-unwritten" => (future.drop_writable)(promiser),
            "future-to-itself" => {
                (future.start_write)(promiser, room);
                (future.start_read)(awaiter, room);
            }
            "drop-full-set" => {
                let set = new_set();
                join(reader, set);
                drop_set(set);
            }
            "use-given" => {
                let contents = Some(StreamReader::new(reader, stream));
                std::mem::forget(Response::new(Fields::new(), contents, no_trailers().1));
                read();
            }
            "no-case" => {
                room.write(7);
                send_trailers(room);
            }
            "return-twice" => return_now(Response::new(Fields::new(), None, forgotten()).0),
            "many" => (0..5000).for_each(|_| _ = new_set()),
            "endless-sets" => (0..u32::MAX).for_each(|_| _ = new_set()),
            "endless-streams" => (0..u32::MAX).for_each(|_| _ = (stream.new)()),
            _ => {}
        }
    }
}

/// Trailers that never come.
fn forgotten() -> FutureReader<Trailers> {
    let (writer, reader) = no_trailers();
    std::mem::forget(writer);
    reader
}

fn return_now(response: Response) {
    #[link(wasm_import_module = "[export]wasi:http/handler@0.3.2")]
    unsafe extern "C" {
        #[link_name = "[task-return]handle"]
        fn task_return(case: u32, _: u32, _: u32, _: u64, _: u32, _: u32, _: u32, _: u32);
    }
    // SAFETY: these are the flat values of `Ok(response)`.
    unsafe { task_return(0, response.take_handle(), 0, 0, 0, 0, 0, 0) }
}
