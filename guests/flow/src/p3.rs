//! In WASI 0.3, where a relay hands its streams over unread.

use wasip3::clocks::monotonic_clock::wait_for;
use wasip3::http::types::{ErrorCode, Fields, Method, Request, Response, Scheme};
use wasip3::wit_bindgen::{FutureReader, StreamReader, StreamResult, StreamWriter};
use wasip3::{wit_future, wit_stream};

use crate::{Behaviour, CHUNK_BYTES, Headers, Script};

struct Flow;
wasip3::http::service::export!(Flow);

impl wasip3::exports::http::handler::Guest for Flow {
    async fn handle(request: Request) -> Result<Response, ErrorCode> {
        let behaviour = crate::behaviour(&request.get_path_with_query().unwrap());
        let (mut body, trailers) = Request::consume_body(request, accepted());
        Ok(match behaviour {
            Behaviour::Write(script) => play(script),
            Behaviour::Count => play(count(body, trailers).await),
            Behaviour::Accept { answer, pause_ns } => {
                wasip3::spawn_local(async move {
                    wait_for(pause_ns).await;
                    count(body, trailers).await;
                });
                play(answer)
            }
            Behaviour::Relay { authority, target } => {
                send(&authority, &target, (body, trailers), false).await?
            }
            Behaviour::Post { authority, target, bytes, is_late } => {
                play(crate::say(post(&authority, &target, bytes, is_late).await))
            }
            Behaviour::Pass { is_ok } => {
                let (end, own) = wit_future::new(|| Ok(None));
                let fields = Fields::from_list(&crate::headers(&[("x-own", "1")])).unwrap();
                let ending = is_ok.then_some(Some(fields)).ok_or(ErrorCode::InternalError(None));
                wasip3::spawn_local(async { _ = end.write(ending).await });
                Response::new(Fields::new(), Some(body), own).0
            }
            Behaviour::Skip => {
                drop(body);
                play(crate::say(format!("{:?}", trailers.await.map(|it| it.is_some()))))
            }
            Behaviour::Wait { span_ns } => {
                wait_for(span_ns).await;
                play(crate::say("waited".into()))
            }
            Behaviour::Echo => respond(crate::echo_headers(), async move |writer| {
                while let Some(chunk) = read(&mut body).await {
                    writer.write_all(chunk).await;
                }
                let trailers = trailers.await?.map(|it| it.copy_all());
                Ok(crate::echo_trailers(trailers.unwrap_or_default()))
            }),
        })
    }
}

type Trailers = FutureReader<Result<Option<Fields>, ErrorCode>>;

async fn count(mut body: StreamReader<u8>, trailers: Trailers) -> Script {
    let mut bytes = 0;
    while let Some(chunk) = read(&mut body).await {
        bytes += chunk.len();
    }
    crate::counted(bytes, trailers.await.is_ok())
}

async fn send(
    authority: &str,
    target: &str,
    (body, trailers): (StreamReader<u8>, Trailers),
    prints_verdict: bool,
) -> Result<Response, ErrorCode> {
    let headers = Fields::from_list(&crate::relay_headers()).unwrap();
    let (request, sent) = Request::new(headers, Some(body), trailers, None);
    if prints_verdict {
        wasip3::spawn_local(async { println!("transmission: {:?}", sent.await) });
    }
    request.set_method(&Method::Post).unwrap();
    request.set_scheme(Some(&Scheme::Http)).unwrap();
    request.set_authority(Some(authority)).unwrap();
    request.set_path_with_query(Some(target)).unwrap();
    wasip3::http::client::send(request).await
}

async fn post(authority: &str, target: &str, bytes: usize, is_late: bool) -> String {
    let (mut writer, body) = wit_stream::new();
    let no_trailers = wit_future::new(|| Ok(None)).1;
    let mut writing = Some(async move {
        for chunk in crate::filling(bytes) {
            writer.write_all(chunk).await;
        }
    });
    if let Some(writing) = writing.take_if(|_| !is_late) {
        wasip3::spawn_local(writing);
    }
    let answer = send(authority, target, (body, no_trailers), target == "/verdict").await;
    let status = format!("{:?}", answer.map(|it| it.get_status_code()));
    if let Some(writing) = writing {
        writing.await;
    }
    status
}

fn play(Script { headers, chunks, pause_ns, trailers }: Script) -> Response {
    respond(headers, async move |writer| {
        for chunk in chunks {
            writer.write_all(chunk).await;
            if pause_ns > 0 {
                wait_for(pause_ns).await;
            }
        }
        Ok(trailers.unwrap_or_else(|| std::process::abort()))
    })
}

/// `write` returns the trailers.
fn respond(
    headers: Headers,
    write: impl AsyncFnOnce(&mut StreamWriter<u8>) -> Result<Headers, ErrorCode> + 'static,
) -> Response {
    let (mut writer, body) = wit_stream::new();
    let (end, trailers) = wit_future::new(|| Ok(None));
    wasip3::spawn_local(async move {
        let written = write(&mut writer).await;
        drop(writer);
        let fields = |it: Headers| (!it.is_empty()).then(|| Fields::from_list(&it).unwrap());
        let _nobody_reads = end.write(written.map(fields)).await;
    });
    Response::new(Fields::from_list(&headers).unwrap(), Some(body), trailers).0
}

async fn read(body: &mut StreamReader<u8>) -> Option<Vec<u8>> {
    let (result, chunk) = body.read(Vec::with_capacity(2 * CHUNK_BYTES)).await;
    matches!(result, StreamResult::Complete(_)).then_some(chunk)
}

fn accepted() -> FutureReader<Result<(), ErrorCode>> {
    wit_future::new(|| Ok(())).1
}
