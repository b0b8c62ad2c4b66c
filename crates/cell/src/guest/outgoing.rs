//! A guest's own HTTP requests, in `wasi:http` 0.2 and 0.3: to other services, and to the outside.
//!
//! A request leaves once its body is complete, and its response comes back whole. Another service's
//! reply reads as it would for any client, refusals and failures included.

use std::sync::Arc;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, RETRY_AFTER};
use http::{HeaderName, HeaderValue, StatusCode};
use http_body_util::{BodyExt, Full};
use torpor_model::call::{Headers, Reply, Request, Response, Scheme, Standing, header};
use torpor_model::grants::SERVICE_DOMAIN;
use torpor_model::host_call::{
    HostCall, HostFailure, HostReply, NetworkFailure, Outbound, ServiceCall,
};
use torpor_model::limits::{BODY_BYTES_MAX, HEADER_BYTES_MAX};
use torpor_model::{Code, Outcome, Problem};
use wasmtime_wasi_http::{Error, RequestOptions, WasiHttpHooks};

use super::line::Line;
use super::memory::Counted;
use super::state::Body;

pub(super) const BODY_CHUNK_BYTES: usize = 64 << 10;

pub(super) struct Outgoing(pub Arc<Line>);

type Attempt<T> = Box<dyn Future<Output = Result<T, Error>> + Send>;

impl WasiHttpHooks for Outgoing {
    fn send_request(
        &mut self,
        request: http::Request<Body>,
        options: Option<RequestOptions>,
        _delivery: Attempt<()>,
    ) -> Attempt<(http::Response<Body>, Attempt<()>)> {
        let line = self.0.clone();
        Box::new(Counted::new(line.holding.clone(), async move {
            let response = send(&line, request, options.unwrap_or_default()).await?;
            Ok((to_http(response)?, Box::new(async { Ok(()) }) as Attempt<()>))
        }))
    }

    fn p2_outgoing_body_chunk_size(&mut self) -> usize {
        BODY_CHUNK_BYTES
    }

    fn p3_outgoing_body_chunk_size(&mut self) -> usize {
        BODY_CHUNK_BYTES
    }
}

async fn send(
    line: &Arc<Line>,
    request: http::Request<Body>,
    options: RequestOptions,
) -> Result<Response, Error> {
    let host = request.uri().host().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase();
    let request = collect(request).await?;
    let call = match host.strip_suffix(SERVICE_DOMAIN) {
        Some(service) => HostCall::Service(ServiceCall {
            service: service.parse().map_err(|_| Error::HttpRequestUriInvalid)?,
            request,
            timeout: options.first_byte_timeout,
        }),
        None => HostCall::Outbound(Outbound {
            request,
            connect_timeout: options.connect_timeout,
            first_byte_timeout: options.first_byte_timeout,
            between_bytes_timeout: options.between_bytes_timeout,
        }),
    };
    match line.call(call).await {
        Ok(HostReply::Outbound(response)) => Ok(response),
        Ok(HostReply::Service { reply, valid_until }) => {
            Ok(from_service(reply.fenced(valid_until, line.now())))
        }
        Ok(HostReply::KeyValue(_)) => unreachable!("a reply has the variant of its call"),
        Err(HostFailure::Denied(_)) => Err(Error::HttpRequestDenied),
        Err(HostFailure::Problem(problem)) => Err(from_problem(problem)),
        Err(HostFailure::Network(failure)) => {
            if failure == NetworkFailure::AddressProhibited {
                line.remark(format_args!("denied: {host} has an address that is closed to guests"));
            }
            Err(from_network(failure))
        }
    }
}

/// Trailers are dropped.
async fn collect(request: http::Request<Body>) -> Result<Request, Error> {
    let (mut head, mut frames) = request.into_parts();
    if head.method == http::Method::CONNECT {
        return Err(Error::HttpRequestMethodInvalid);
    }
    let authority = head.uri.authority().ok_or(Error::HttpRequestUriInvalid)?.to_string();
    let target = head.uri.path_and_query().map_or("/", |it| it.as_str());
    let target = format!("{}{target}", if target.starts_with('/') { "" } else { "/" });
    head.headers.remove(HOST);
    let declared = head.headers.remove(CONTENT_LENGTH).is_some();
    let own = |(name, value): (&HeaderName, &HeaderValue)| {
        (name.to_string(), Bytes::copy_from_slice(value.as_bytes()))
    };
    let mut headers: Headers = head.headers.iter().map(own).collect();
    let header_bytes: usize = headers.iter().map(|(name, value)| name.len() + value.len()).sum();
    let head_bytes = head.method.as_str().len() + authority.len() + target.len() + header_bytes;
    if head_bytes > HEADER_BYTES_MAX {
        return Err(Error::HttpRequestHeaderSectionSize(Some(HEADER_BYTES_MAX as u32)));
    }

    // In pieces, because the spare room of a growing buffer would count toward the memory limit.
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    while let Some(frame) = frames.frame().await {
        let data = frame?.into_data().unwrap_or_default();
        bytes += data.len();
        if bytes > BODY_BYTES_MAX {
            return Err(Error::HttpRequestBodySize(Some(BODY_BYTES_MAX as u64)));
        }
        pieces.push(data);
    }
    let body = pieces.concat();
    if declared || !body.is_empty() {
        headers.push((CONTENT_LENGTH.to_string(), body.len().to_string().into()));
    }
    let secure = head.uri.scheme() == Some(&http::uri::Scheme::HTTPS);
    let scheme = if secure { Scheme::Https } else { Scheme::Http };
    Ok(Request {
        method: head.method.to_string(),
        scheme,
        authority,
        target,
        headers,
        body: body.into(),
    })
}

fn from_service(reply: Reply) -> Response {
    let (kind, invites_retry) = (reply.kind(), reply.invites_retry());
    let mut response = match reply.outcome {
        Outcome::Success(response) => response,
        Outcome::Problem(problem) => Response {
            status: problem.code.status(),
            headers: vec![(CONTENT_TYPE.to_string(), "application/problem+json".into())],
            body: serde_json::to_vec(&problem).expect("our types encode").into(),
        },
    };
    response.headers.retain(|(name, _)| !name.starts_with(header::PREFIX));
    let own = [
        (header::OUTCOME, Some(kind.as_str().into())),
        (header::GENERATION, reply.generation.map(|it| Bytes::from(it.to_string()))),
        (header::REPLAYED, (reply.standing == Standing::Replayed).then(|| "true".into())),
        (RETRY_AFTER.as_str(), invites_retry.then(|| "1".into())),
    ];
    response.headers.extend(own.into_iter().filter_map(|(name, it)| Some((name.into(), it?))));
    response
}

fn to_http(response: Response) -> Result<http::Response<Body>, Error> {
    let body = Full::new(response.body);
    let mut http = http::Response::new(body.map_err(|never| match never {}).boxed_unsync());
    *http.status_mut() = StatusCode::from_u16(response.status).or(Err(Error::HttpProtocolError))?;
    for (name, value) in response.headers {
        let name = HeaderName::try_from(name).or(Err(Error::HttpProtocolError))?;
        let value = HeaderValue::from_maybe_shared(value).or(Err(Error::HttpProtocolError))?;
        http.headers_mut().try_append(name, value).or(Err(Error::HttpProtocolError))?;
    }
    Ok(http)
}

fn from_problem(problem: Problem) -> Error {
    match problem.code {
        Code::Overloaded => Error::ConnectionLimitReached,
        _ => Error::InternalError(Some(problem.to_string())),
    }
}

fn from_network(failure: NetworkFailure) -> Error {
    match failure {
        NetworkFailure::NameUnknown => Error::DnsError { rcode: None, info_code: None },
        NetworkFailure::AddressProhibited => Error::DestinationIpProhibited,
        NetworkFailure::ConnectionRefused => Error::ConnectionRefused,
        NetworkFailure::ConnectTimeout => Error::ConnectionTimeout,
        NetworkFailure::Certificate => Error::TlsCertificateError,
        NetworkFailure::Tls => Error::TlsProtocolError,
        NetworkFailure::ResponseTimeout => Error::ConnectionReadTimeout,
        NetworkFailure::ResponseIncomplete => Error::HttpResponseIncomplete,
        NetworkFailure::ResponseTooLarge => {
            Error::HttpResponseBodySize(Some(BODY_BYTES_MAX as u64))
        }
    }
}
