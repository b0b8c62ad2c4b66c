//! Uses every import of `wasi:http` 0.3 that a host provides directly, and no other. The first
//! segment of the path names a behaviour, and any unknown one is the tour.

mod misuse;
#[path = "../../tour/src/work.rs"]
mod work;

use std::fmt::Write;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;

use http_body_util::{BodyExt, Full};
use wasip3::http::types::{ErrorCode, Fields, Request, Response};
use wasip3::http_compat::{http_from_wasi_request, http_into_wasi_response};
use wasip3::wit_bindgen::{FutureReader, FutureWriter, StreamReader, StreamWriter, yield_async};
use wasip3::{spawn_local, wit_future, wit_stream};

struct Tour;
wasip3::http::service::export!(Tour);

type Trailers = Result<Option<Fields>, ErrorCode>;

macro_rules! note {
    ($log:ident: $($value:expr),* $(,)?) => {
        $(writeln!($log, "{} = {:?}", stringify!($value), $value).unwrap();)*
    };
}

impl wasip3::exports::http::handler::Guest for Tour {
    async fn handle(request: Request) -> Result<Response, ErrorCode> {
        let path = request.get_path_with_query().unwrap();
        let (behaviour, rest) = path[1..].split_once('/').unwrap_or((&path[1..], ""));
        let declared = || Fields::from_list(&[("content-length".into(), rest.into())]).unwrap();
        Ok(match behaviour {
            "error" => return Err(ErrorCode::HttpResponseBodySize(Some(u64::MAX - 1))),
            "compat" => {
                let request = http_from_wasi_request(request)?;
                std::hint::black_box(request.extensions().clone());
                let body = request.into_body().collect().await?.to_bytes();
                http_into_wasi_response(http::Response::new(Full::new(body)))?
            }
            "pass-on" => {
                let (body, trailers) = consume(request);
                Response::new(Fields::new(), Some(body), trailers).0
            }
            "pass-on-declared" => {
                let (body, trailers) = consume(request);
                Response::new(declared(), Some(body), trailers).0
            }
            "pass-on-rest" => {
                let (mut body, trailers) = consume(request);
                drop(body.read(Vec::with_capacity(rest.parse().unwrap())).await);
                Response::new(Fields::new(), Some(body), trailers).0
            }
            "pass-on-abandoned" => {
                let trailers = wit_future::new(|| Err(ErrorCode::HttpResponseIncomplete)).1;
                Response::new(Fields::new(), Some(consume(request).0), trailers).0
            }
            "pass-trailers" => {
                let (body, trailers) = consume(request);
                let (mut writer, contents) = wit_stream::new();
                spawn_local(async move { drop(writer.write_all(body.collect().await).await) });
                Response::new(Fields::new(), Some(contents), trailers).0
            }
            "read-exactly" => {
                let (mut body, trailers) = consume(request);
                let mut bytes = Vec::with_capacity(rest.parse().unwrap());
                while bytes.len() < bytes.capacity() {
                    bytes = body.read(bytes).await.1;
                }
                trailers.await?;
                answer(Fields::new(), bytes, Ok(None))
            }
            "declare" => answer(declared(), b"four".into(), Ok(None)),
            "describe" => Response::new(declared(), None, no_trailers().1).0,
            "frame" => frame(rest),
            "then" => then(rest.into()),
            "bytes" => answer(Fields::new(), vec![b'x'; rest.parse().unwrap()], Ok(None)),
            "trailers" => answer(Fields::new(), b"whole".into(), Ok(Some(Fields::new()))),
            "with-trailers" => answer(Fields::new(), b"accepted".into(), Ok(Some(trailer()))),
            "abandon" => {
                answer(Fields::new(), b"half".into(), Err(ErrorCode::InternalError(Some(path))))
            }
            "trap-mid-body" => stream(Fields::new(), async |mut writer| {
                writer.write_all(b"half".into()).await;
                std::process::abort()
            }),
            "unwind" => stream(Fields::new(), async |mut writer| {
                writer.write_all(b"half".into()).await;
                yield_async().await;
                drop(writer);
                std::process::abort()
            }),
            "write-too-soon" => {
                let (mut writer, contents) = wit_stream::new();
                let response = Response::new(Fields::new(), Some(contents), no_trailers().1).0;
                writer.write_all(b"early".into()).await;
                response
            }
            "never-end" => stream(Fields::new(), async |writer| std::mem::forget(writer)),
            "yield" => loop {
                yield_async().await;
            },
            "misuse" => {
                misuse::misuse(rest);
                answer(Fields::new(), b"allowed".into(), Ok(None))
            }
            _ => tour(request).await,
        })
    }
}

fn trailer() -> Fields {
    Fields::from_list(&[("grpc-status".into(), "13".into())]).unwrap()
}

fn no_trailers() -> (FutureWriter<Trailers>, FutureReader<Trailers>) {
    wit_future::new(|| Ok(None))
}

fn consume(request: Request) -> (StreamReader<u8>, FutureReader<Trailers>) {
    Request::consume_body(request, wit_future::new(|| Ok(())).1)
}

fn stream(headers: Fields, write: impl AsyncFnOnce(StreamWriter<u8>) + 'static) -> Response {
    let (writer, contents) = wit_stream::new();
    spawn_local(async { write(writer).await });
    Response::new(headers, Some(contents), no_trailers().1).0
}

fn answer(headers: Fields, body: Vec<u8>, trailers: Trailers) -> Response {
    let ((mut writer, contents), ending) = (wit_stream::new(), no_trailers());
    spawn_local(async move {
        writer.write_all(body).await;
        drop(writer);
        drop(ending.0.write(trailers).await);
    });
    Response::new(headers, Some(contents), ending.1).0
}

/// `STATUS/LENGTH/BODY`. With no third part, there is no stream.
fn frame(parts: &str) -> Response {
    let parts: Vec<_> = parts.split('/').collect();
    let headers = Fields::from_list(&[("content-length".into(), parts[1].into())]).unwrap();
    let response = match parts.get(2) {
        Some(&text) => answer(headers, text.into(), Ok(None)),
        None => Response::new(headers, None, no_trailers().1).0,
    };
    response.set_status_code(parts[0].parse().unwrap()).unwrap();
    response
}

/// Answers, and goes on.
fn then(work: String) -> Response {
    let ((mut writer, contents), (ending, trailers)) = (wit_stream::new(), no_trailers());
    spawn_local(async move {
        writer.write_all(b"accepted".into()).await;
        drop(writer);
        drop(ending.write(Ok(None)).await);
        work::work(&work);
    });
    let response = Response::new(Fields::new(), Some(contents), trailers).0;
    response.set_status_code(202).unwrap();
    response
}

async fn waits(mut operation: Pin<&mut impl Future>) -> bool {
    poll_fn(|context| Poll::Ready(operation.as_mut().poll(context).is_pending())).await
}

async fn tour(request: Request) -> Response {
    let mut log = String::new();
    fields(&mut log, request.get_headers());
    note!(log: request.get_method(), request.get_scheme(), request.get_authority());
    note!(log: request.get_path_with_query(), request.get_options().is_some());
    let (verdict, unread) = wit_future::new(|| Ok(()));
    let (mut body, trailers) = Request::consume_body(request, unread);
    note!(log: body.read(Vec::new()).await, body.read(Vec::with_capacity(3)).await);
    note!(log: body.collect().await, trailers.await.map(|it| it.is_some()));
    note!(log: verdict.write(Err(ErrorCode::InternalError(Some("é".into())))).await.is_ok());
    own_streams(&mut log).await;
    unsent_response(&mut log).await;

    let ((mut writer, contents), headers) = (wit_stream::new(), Fields::new());
    headers.append("x-b", b"2").unwrap();
    let (response, delivery) = Response::new(headers, Some(contents), no_trailers().1);
    note!(log: response.get_status_code(), response.get_headers().copy_all());
    note!(log: [99, 600, 201].map(|code| response.set_status_code(code)));
    note!(log: response.get_headers().append("x-c", b"3"));
    spawn_local(async move {
        note!(log: delivery.await, writer.write(Vec::new()).await.0);
        writer.write_all(log.into()).await;
    });
    response
}

fn fields(log: &mut String, given: Fields) {
    let own = given.clone();
    note!(log: given.copy_all(), given.get("x-a"), given.has("x-b"), given.delete("x-a"));
    note!(log: own.set("x-b", &[b"1".into()]), own.append("bad name", b""), own.append("host", b""));
    note!(log: own.get_and_delete("x-a"), own.delete("x-b"), own.copy_all());
    note!(log: own.append("x-long", &vec![b'x'; 900_000]));
}

async fn own_streams(log: &mut String) {
    let (mut writer, mut reader): (StreamWriter<u8>, _) = wit_stream::new();
    {
        let mut read = pin!(reader.read(Vec::with_capacity(4)));
        note!(log: waits(read.as_mut()).await, read.cancel());
        let mut write = pin!(writer.write(b"unread".into()));
        note!(log: waits(write.as_mut()).await, write.cancel().0);
    }
    spawn_local(async move {
        yield_async().await;
        writer.write_all(b"to itself".into()).await;
    });
    note!(log: reader.read(Vec::with_capacity(2)).await, reader.collect().await);
}

async fn unsent_response(log: &mut String) {
    let ((mut writer, contents), (ending, trailers)) = (wit_stream::new(), no_trailers());
    let (response, delivery) = Response::new(Fields::new(), Some(contents), trailers);
    let mut delivery = pin!(delivery.into_future());
    note!(log: waits(delivery.as_mut()).await);
    let delivery = delivery.cancel().unwrap_err();
    let mut write = pin!(writer.write(b"lost".into()));
    note!(log: waits(write.as_mut()).await);
    drop(response);
    note!(log: write.await.0, ending.write(Ok(None)).await.is_ok(), delivery.await);
}
