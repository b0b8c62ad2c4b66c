//! The behaviours of the test guest that take another path through a host in `wasi:http` 0.3.

use wasip3::http::types::{ErrorCode, Fields, Request, Response, Scheme};
use wasip3::wit_bindgen::{FutureReader, StreamReader, StreamWriter};
use wasip3::{wit_future, wit_stream};

struct Probe;
wasip3::http::service::export!(Probe);

impl wasip3::exports::http::handler::Guest for Probe {
    async fn handle(request: Request) -> Result<Response, ErrorCode> {
        let target = request.get_path_with_query().unwrap_or_default();
        let mut segments = target.split('/').skip(1);
        let behaviour = segments.next().unwrap_or_default();
        let number: usize = segments.next().and_then(|text| text.parse().ok()).unwrap_or(0);
        match behaviour {
            "echo" => Ok(answer(Request::consume_body(request, accepted()).0.collect().await)),
            "relay" => relay(request, number, segments.next().unwrap().parse().unwrap()).await,
            "then-outbound" => {
                let response = answer(b"accepted".into());
                wasip3::spawn_local(async move {
                    wasip3::clocks::monotonic_clock::wait_for(1_000_000).await;
                    println!("{}", outbound(number).await);
                });
                Ok(response)
            }
            "bytes" => Ok(answer(vec![b'x'; number])),
            "sleep" => {
                wasip3::clocks::monotonic_clock::wait_for(number as u64 * 1_000_000).await;
                Ok(answer(b"slept".into()))
            }
            "outbound" => Ok(answer(outbound(number).await.into_bytes())),
            "trap-mid-body" => Ok(stream(async |mut writer| {
                writer.write_all(b"the first half".into()).await;
                std::process::abort();
            })),
            "spin" => loop {
                std::hint::black_box(());
            },
            "trap" => std::process::abort(),
            _ => Err(ErrorCode::ConfigurationError),
        }
    }
}

fn answer(bytes: Vec<u8>) -> Response {
    stream(async |mut writer| drop(writer.write_all(bytes).await))
}

fn stream(write: impl AsyncFnOnce(StreamWriter<u8>) + 'static) -> Response {
    let (writer, body): (_, StreamReader<u8>) = wit_stream::new();
    let (trailers_writer, trailers) = wit_future::new(|| Ok(None));
    wasip3::spawn_local(async move {
        write(writer).await;
        drop(trailers_writer);
    });
    Response::new(Fields::new(), Some(body), trailers).0
}

fn accepted() -> FutureReader<Result<(), ErrorCode>> {
    wit_future::new(|| Ok(())).1
}

/// Reads `bytes` of the request, and uploads the rest. Then does the same with the download.
async fn relay(request: Request, port: usize, bytes: usize) -> Result<Response, ErrorCode> {
    let (mut upload, _) = Request::consume_body(request, accepted());
    drop(upload.read(Vec::with_capacity(bytes)).await);
    let response = send(port, Some(upload)).await?;
    let (mut download, trailers) = Response::consume_body(response, accepted());
    drop(download.read(Vec::with_capacity(bytes)).await);
    Ok(Response::new(Fields::new(), Some(download), trailers).0)
}

async fn outbound(port: usize) -> String {
    send(port, None).await.map_or_else(|error| format!("denied: {error}"), |_| "allowed".into())
}

async fn send(port: usize, body: Option<StreamReader<u8>>) -> Result<Response, ErrorCode> {
    let (_, trailers) = wit_future::new(|| Ok(None));
    let (request, _sent) = Request::new(Fields::new(), body, trailers, None);
    request.set_scheme(Some(&Scheme::Http)).unwrap();
    request.set_authority(Some(&format!("127.0.0.1:{port}"))).unwrap();
    request.set_path_with_query(Some("/")).unwrap();
    wasip3::http::client::send(request).await
}
