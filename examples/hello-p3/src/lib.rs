//! A `wasi:http` 0.3 service that answers every call with its `greeting` variable.

use wasip3::http::types::{ErrorCode, Fields, Request, Response};
use wasip3::{wit_future, wit_stream};

struct Hello;
wasip3::http::service::export!(Hello);

impl wasip3::exports::http::handler::Guest for Hello {
    async fn handle(_request: Request) -> Result<Response, ErrorCode> {
        let greeting = std::env::var("greeting").unwrap_or_else(|_| "Hello from Torpor!".into());

        let headers = [("content-type".into(), b"text/plain; charset=utf-8".into())];
        let headers = Fields::from_list(&headers).expect("valid headers");
        let (mut writer, body) = wit_stream::new();
        let (trailers_writer, trailers) = wit_future::new(|| Ok(None));
        let (response, _delivery) = Response::new(headers, Some(body), trailers);

        // The host reads the body only once it has the response, so write it from another task.
        wasip3::spawn_local(async move {
            writer.write_all(format!("{greeting}\n").into_bytes()).await;
            drop(writer);
            drop(trailers_writer);
        });
        Ok(response)
    }
}
