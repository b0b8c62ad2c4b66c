//! HTTP and output in WASI 0.3.

use wasip3::http::types::{ErrorCode, Fields, Method, Request, RequestOptions, Response, Scheme};
use wasip3::wit_bindgen::StreamReader;
use wasip3::{wit_future, wit_stream};

use crate::{Fetch, Headers, Result, show};

struct Capable;
wasip3::http::service::export!(Capable);

impl wasip3::exports::http::handler::Guest for Capable {
    async fn handle(request: Request) -> std::result::Result<Response, ErrorCode> {
        let headers = request.get_headers().copy_all();
        let (body, _trailers) = Request::consume_body(request, wit_future::new(|| Ok(())).1);
        let order = body.collect().await;
        if let Some(text) = crate::failure(&order) {
            return Err(ErrorCode::InternalError(Some(text)));
        }
        let answer = crate::answer(headers, order).await;
        Ok(Response::new(Fields::new(), Some(stream(answer)), wit_future::new(|| Ok(None)).1).0)
    }
}

pub async fn print(text: &str) {
    wasip3::cli::stdout::write_via_stream(stream(text.into())).await.unwrap();
}

pub async fn fetch(fetch: Fetch<'_>) -> Result<(u16, Headers, Vec<u8>)> {
    let (headers, options) =
        (Fields::from_list(&fetch.headers).map_err(show)?, RequestOptions::new());
    options.set_first_byte_timeout(fetch.wait_ns).unwrap();
    options.set_between_bytes_timeout(fetch.gap_ns).unwrap();
    let (body, trailers) = (stream(fetch.body.into()), wit_future::new(|| Ok(None)).1);
    let (request, transmission) = Request::new(headers, Some(body), trailers, Some(options));
    request.set_method(&Method::Other(fetch.method.into())).unwrap();
    request.set_scheme(Some(&if fetch.secure { Scheme::Https } else { Scheme::Http })).unwrap();
    request.set_authority(Some(fetch.authority)).map_err(show)?;
    request.set_path_with_query(Some(fetch.target).filter(|it| !it.is_empty())).map_err(show)?;
    if fetch.transmission == Some("drop") {
        drop(request);
        return Err(show(transmission.await));
    }
    let response = wasip3::http::client::send(request).await;
    if fetch.transmission.is_some() {
        return Err(show((transmission.await, response.err())));
    }
    let response = response.map_err(show)?;
    let (status, headers) = (response.get_status_code(), response.get_headers().copy_all());
    let (body, _trailers) = Response::consume_body(response, wit_future::new(|| Ok(())).1);
    Ok((status, headers, body.collect().await))
}

fn stream(bytes: Vec<u8>) -> StreamReader<u8> {
    let (mut writer, reader) = wit_stream::new();
    wasip3::spawn_local(async move { drop(writer.write_all(bytes).await) });
    reader
}
