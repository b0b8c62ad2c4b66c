//! Uses every import that a host provides directly, and no other, and answers with what each gave.
//!
//! | Path | What it does |
//! |---|---|
//! | `/error/N` | Gives one of five errors in place of a response |
//! | `/frame/STATUS/LENGTH/BODY` | Answers with a `content-length` that may be wrong |
//! | `/hoard/KIND/N` | Makes its host hold N things |
//! | `/misuse/WHAT` | Breaks a rule of the canonical ABI |
//! | `/one-write/N` | Answers with N bytes in one write, whatever it was permitted |
//! | `/pieces/first`, `/pieces/last` | Answers with 15 MiB from a small buffer, and sets its response before or after that |
//! | `/poll-both` | Polls an elapsed timer and its request's body, while a request of its own is unanswered |
//! | `/spin` | Never ends |
//! | `/then/WORK` | Answers, and goes on |
//! | Any other | The tour |

mod endings;
mod hoard;
mod work;

use std::fmt::Write;

use wasip2::cli::{environment, exit, stderr, stdin, stdout};
use wasip2::cli::{terminal_stderr, terminal_stdin, terminal_stdout};
use wasip2::clocks::{monotonic_clock, wall_clock};
use wasip2::http::outgoing_handler;
use wasip2::http::types::*;
use wasip2::io::{poll, streams::StreamError};
use wasip2::random::{insecure, insecure_seed, random};

struct Tour;
wasip2::http::proxy::export!(Tour);

macro_rules! note {
    ($log:ident: $($value:expr),* $(,)?) => {
        $(writeln!($log, "{} = {:?}", stringify!($value), $value).unwrap();)*
    };
}

impl wasip2::exports::http::incoming_handler::Guest for Tour {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let path = request.path_with_query().unwrap();
        match path[1..].split_once('/').unwrap_or((&path[1..], "")) {
            ("error", index) => ResponseOutparam::set(out, Err(error(index))),
            ("frame", parts) => endings::frame(parts, out),
            ("one-write", bytes) => endings::one_write(bytes, out),
            ("outlive", mib) => endings::outlive(mib, out),
            ("pieces", order) => endings::pieces(order, out),
            ("poll-both", _) => endings::poll_both(&request, out),
            ("then", work) => endings::then(work, out),
            ("with-trailers", _) => endings::with_trailers(out),
            ("hoard", orders) => hoard::hoard(orders, out),
            ("misuse", what) => misuse(what, &request),
            ("spin", _) => loop {
                std::hint::spin_loop();
            },
            _ => {
                let log = &mut String::new();
                system(log);
                fields(log);
                outgoing(log);
                answer(log, request, out);
            }
        }
    }
}

/// One for each shape of payload.
fn error(index: &str) -> ErrorCode {
    let text = Some("é".to_string());
    match index {
        "0" => ErrorCode::DnsError(DnsErrorPayload { rcode: text, info_code: Some(65_000) }),
        "1" => ErrorCode::TlsAlertReceived(TlsAlertReceivedPayload {
            alert_id: Some(200),
            alert_message: text,
        }),
        "2" => ErrorCode::HttpResponseBodySize(Some(u64::MAX - 1)),
        "3" => ErrorCode::HttpRequestHeaderSize(Some(FieldSizePayload {
            field_name: text,
            field_size: Some(u32::MAX - 1),
        })),
        _ => ErrorCode::InternalError(text),
    }
}

#[link(wasm_import_module = "wasi:http/types@0.2.12")]
unsafe extern "C" {
    #[link_name = "[method]fields.has"]
    fn has(fields: u32, name: usize, bytes: usize) -> u32;
    #[link_name = "[method]fields.entries"]
    fn entries(fields: u32, result: usize);
    #[link_name = "[static]fields.from-list"]
    fn from_list(entries: usize, count: usize, result: usize);
    #[link_name = "[method]outgoing-request.set-method"]
    fn set_method(request: u32, case: u32, name: usize, bytes: usize) -> u32;
}

fn misuse(what: &str, request: &IncomingRequest) {
    let (fields, large) = (Fields::new(), vec![b'a'; 2 << 20]);
    let (own, address) = (fields.handle(), large.as_ptr() as usize);
    // SAFETY: none of it is safe. The host must trap.
    unsafe {
        match what {
            "no-handle" => _ = has(0, address, 1),
            "unknown-handle" => _ = has(999, address, 1),
            "other-handle" => _ = has(request.handle(), address, 1),
            "wait-for-other" => {
                wasip2::io::streams::InputStream::from_handle(own).subscribe().block()
            }
            "dropped-handle" => {
                drop(fields);
                has(own, address, 1);
            }
            "outside" => _ = has(own, usize::MAX, 2),
            "too-much" => {
                let same = [[address, 1, address, large.len()]; 100];
                from_list(same.as_ptr() as usize, same.len(), address);
            }
            "not-text" => _ = has(own, b"\xff".as_ptr() as usize, 1),
            "result-outside" => entries(own, usize::MAX - 3),
            "result-misaligned" => entries(own, address | 1),
            "no-case" => _ = set_method(OutgoingRequest::new(fields).handle(), 256, 0, 0),
            "exit" => exit::exit(Err(())),
            _ => exit::exit_with_code(7),
        }
    }
    eprintln!("the host let it pass");
    loop {
        monotonic_clock::subscribe_duration(u64::MAX).block();
    }
}

fn system(log: &mut String) {
    let start = monotonic_clock::now();
    let (soon, never) = (
        monotonic_clock::subscribe_instant(start + 1_000_000),
        monotonic_clock::subscribe_duration(u64::MAX),
    );
    let (out, input) = (stdout::get_stdout(), stdin::get_stdin());
    note! { log:
        environment::get_environment(), environment::get_arguments(), environment::initial_cwd(),
        terminal_stdin::get_terminal_stdin(), terminal_stdout::get_terminal_stdout(),
        terminal_stderr::get_terminal_stderr(),
        poll::poll(&[&never, &soon, &soon]), never.ready(), soon.ready(), soon.block(),
        monotonic_clock::now() - start >= 1_000_000, monotonic_clock::resolution(),
        wall_clock::now().seconds > 1 << 30, wall_clock::resolution(),
        random::get_random_bytes(33).len(), random::get_random_u64() > u32::MAX.into(),
        insecure::get_insecure_random_bytes(0), insecure::get_insecure_random_u64() > u32::MAX.into(),
        insecure_seed::insecure_seed().1 > u32::MAX.into(),
        out.check_write(), out.write(b"a"), out.write_zeroes(1), out.flush(), out.blocking_flush(),
        out.blocking_write_zeroes_and_flush(1), out.subscribe().ready(),
        stderr::get_stderr().blocking_write_and_flush(b"b\n"),
        input.read(1), input.skip(1), input.blocking_read(1), input.subscribe().ready(),
    }
}

fn fields(log: &mut String) {
    let fields = Fields::from_list(&[("a".into(), "1".into()), ("a".into(), vec![0xff])]).unwrap();
    note! { log:
        fields.get("a"), fields.get("none"), fields.has("a"), fields.has("none"),
        fields.set("b", &["2".into(), Vec::new()]), fields.append("c", b"3"), fields.delete("a"),
        fields.append("no name", b""), fields.append("connection", b""), by_name(fields.clone()),
        Fields::from_list(&[("a".into(), "\n".into())]),
    }
}

/// Wasmtime changes the order of the other names when it removes one, and HTTP gives that no meaning.
fn by_name(fields: Fields) -> Vec<(String, Vec<u8>)> {
    let mut entries = fields.entries();
    entries.sort_by(|one, other| one.0.cmp(&other.0));
    entries
}

fn outgoing(log: &mut String) {
    let options = RequestOptions::new();
    let request = OutgoingRequest::new(Fields::from_list(&[("a".into(), "1".into())]).unwrap());
    note! { log:
        options.connect_timeout(), options.set_connect_timeout(Some(1 << 40)),
        options.set_first_byte_timeout(Some(2 << 40)), options.set_between_bytes_timeout(None),
        options.connect_timeout(), options.first_byte_timeout(), options.between_bytes_timeout(),
        request.set_method(&Method::Other("no method".into())),
        request.set_method(&Method::Other("PURGE".into())), request.method(),
        request.set_scheme(Some(&Scheme::Other("ftp".into()))), request.scheme(),
        request.set_scheme(Some(&Scheme::Https)), request.scheme(),
        request.authority(), request.set_authority(Some("example.com")), request.authority(),
        request.set_path_with_query(Some("/a?b")), request.path_with_query(),
        request.headers().entries(), request.headers().delete("a"),
        outgoing_handler::handle(OutgoingRequest::new(Fields::new()), None).err(),
    }
    let body = request.body().unwrap();
    let future = outgoing_handler::handle(request, Some(options)).unwrap();
    body.write().unwrap().blocking_write_and_flush(b"asked").unwrap();
    OutgoingBody::finish(body, Some(Fields::new())).unwrap();
    future.subscribe().block();
    let response = future.get().unwrap().unwrap().map(|response| {
        let (body, headers) = (response.consume().unwrap(), response.headers().entries());
        (response.status(), headers, body.stream().unwrap().blocking_read(100))
    });
    note! { log: response, future.get() }

    let sized = Fields::from_list(&[("content-length".into(), "1".into())]).unwrap();
    let unsent = OutgoingRequest::new(sized);
    let body = unsent.body().unwrap();
    let Err(StreamError::LastOperationFailed(error)) = body.write().unwrap().write(b"more") else {
        panic!("a body may be longer than it was declared")
    };
    note! { log:
        http_error_code(&error), error.to_debug_string().is_empty(), OutgoingBody::finish(body, None),
    }
}

/// The request's body must have a few bytes, of which the response begins with some.
fn answer(log: &mut String, request: IncomingRequest, out: ResponseOutparam) {
    let response = OutgoingResponse::new(request.headers());
    let (incoming, outgoing) = (request.consume().unwrap(), response.body().unwrap());
    let (from, to) = (incoming.stream().unwrap(), outgoing.write().unwrap());
    note! { log:
        request.method(), request.scheme(), request.authority(), request.path_with_query(),
        request.consume(), response.set_status_code(1000), response.set_status_code(201),
        response.status_code(), response.headers().entries(),
    }
    ResponseOutparam::set(out, Ok(response));
    note! { log:
        from.blocking_read(2), from.read(2), from.skip(1), from.blocking_skip(1),
        to.splice(&from, 1), to.blocking_splice(&from, u64::MAX), from.blocking_read(1),
    }
    drop(from);
    let trailers = IncomingBody::finish(incoming);
    note! { log: trailers.subscribe().block(), trailers.get(), trailers.get() }
    for piece in log.as_bytes().chunks(4096) {
        to.blocking_write_and_flush(piece).unwrap();
    }
    drop(to);
    OutgoingBody::finish(outgoing, None).unwrap();
}
