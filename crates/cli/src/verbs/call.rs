//! `torpor call`. A call is sent once and never repeated: that is for its caller to decide.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::uri::PathAndQuery;
use http::{HeaderName, HeaderValue, Method, Request, Response, StatusCode};
use serde::Deserialize;
use torpor_model::api::RecordedOutcome;
use torpor_model::call::{REPEAT_ADVICE, header};
use torpor_model::limits::{BODY_BYTES_MAX, TIMEOUT_MAX};
use torpor_model::{CallKey, Code, Generation, Name, OutcomeKind, Problem, ServiceId, Span};

use crate::client::{self, Body, Health};
use crate::exit::{self, Exit, Stop};
use crate::input::{read_at_most, take_at_most};
use crate::output;
use crate::settings::{Naming, Settings};

/// How long past the call's deadline its answer may take to arrive.
const ANSWER_GRACE: Duration = Duration::from_secs(10);

/// The headers and the body of a request to a service.
#[derive(clap::Args)]
pub(super) struct Content {
    /// A header; may be repeated
    #[arg(short = 'H', long = "header", value_name = "NAME: VALUE", value_parser = parse_header)]
    pub headers: Vec<(HeaderName, HeaderValue)>,
    /// The body
    #[arg(short = 'd', long, value_name = "TEXT", allow_hyphen_values = true)]
    body: Option<String>,
    /// A file with the body, or - for stdin
    #[arg(long, value_name = "FILE", conflicts_with = "body")]
    body_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The service [default: the manifest's name]
    service: Option<String>,
    /// The path and the query, starting with a slash [default: /]
    path: Option<String>,
    /// The method [default: GET, or POST with a body]
    #[arg(short = 'X', long)]
    method: Option<Method>,
    #[command(flatten)]
    content: Content,
    /// The call's ID: sent again, the same key gets the same outcome without another run
    #[arg(long, value_parser = CallKey::from_header)]
    key: Option<CallKey>,
    /// The deadline, such as 500ms [default and most: the service's timeout]
    #[arg(long, value_name = "DURATION")]
    timeout: Option<Span>,
    #[command(flatten)]
    naming: Naming,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (service, target) =
        service_and_target(arguments.service.as_deref(), arguments.path.as_deref())?;
    let mut request = arguments.request(target)?;
    let Arguments { key, timeout, naming, .. } = arguments;
    let id = naming.service(service, settings)?;

    let (entry, Health { domain, cluster, .. }) = settings.client()?.entry().await?;
    let host = id.host(&domain);
    request.headers_mut().insert(http::header::HOST, host.parse()?);
    if let Some(cluster) = cluster {
        request.headers_mut().insert(header::CLUSTER, cluster.as_str().parse()?);
    }

    let wait = timeout.map_or(TIMEOUT_MAX, |timeout| timeout.min(TIMEOUT_MAX)).0 + ANSWER_GRACE;
    let advise = |stop| advise(stop, &id, key.as_ref());
    let answer = client::open(&entry, request, wait).await.map_err(advise)?;
    if is_stream(&answer) && !settings.json {
        return print_stream(answer).await;
    }
    report(&client::whole(answer).await.map_err(advise)?, settings, advise)
}

/// A lone argument is the path if it starts with a slash, which no name does.
pub(super) fn service_and_target(
    service: Option<&str>,
    path: Option<&str>,
) -> Result<(Option<Name>, PathAndQuery), Stop> {
    let (service, path) = match (service, path) {
        (Some(path), None) if path.starts_with('/') => (None, path),
        (service, path) => (service, path.unwrap_or("/")),
    };
    let service = service.map(str::parse).transpose().map_err(|it| Exit::Usage.because(it))?;
    match path.parse() {
        Ok(target) if path.starts_with('/') => Ok((service, target)),
        _ => Err(Exit::Usage.because(format_args!(
            "the path {path:?} must start with a slash, and be percent-encoded"
        ))),
    }
}

impl Content {
    pub fn body(&self, bytes_max: usize) -> anyhow::Result<Option<Vec<u8>>> {
        Ok(match &self.body_file {
            Some(path) if path.as_os_str() == "-" => {
                Some(take_at_most(std::io::stdin(), bytes_max, "a body")?)
            }
            Some(path) => Some(read_at_most(path, bytes_max, "a body")?),
            None => self.body.clone().map(String::into_bytes),
        })
    }
}

impl Arguments {
    fn request(&self, target: PathAndQuery) -> anyhow::Result<Request<Bytes>> {
        let body = self.content.body(BODY_BYTES_MAX)?;
        let usual = if body.is_some() { Method::POST } else { Method::GET };
        let mut request = Request::builder().method(self.method.clone().unwrap_or(usual));
        for (name, value) in &self.content.headers {
            request = request.header(name, value);
        }
        if let Some(key) = &self.key {
            // Quoted, so that spaces at its ends and a leading quote survive.
            request = request.header(header::IDEMPOTENCY_KEY, serde_json::to_string(key)?);
        }
        if let Some(timeout) = self.timeout {
            request = request.header(header::TIMEOUT_MS, timeout.0.as_millis().to_string());
        }
        Ok(request.uri(target).body(body.unwrap_or_default().into())?)
    }
}

fn parse_header(text: &str) -> anyhow::Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once(':').context("write it as \"Name: value\"")?;
    let name: HeaderName = name.parse()?;
    match name.as_str() {
        "host" | "content-length" | "transfer-encoding" => bail!("torpor sets {name} itself"),
        header::IDEMPOTENCY_KEY => bail!("give the key with --key"),
        _ => Ok((name, value.trim().parse()?)),
    }
}

fn is_stream<B>(answer: &Response<B>) -> bool {
    answer.headers().get(header::OUTCOME).is_some_and(|it| it == header::STREAMING)
}

/// Prints each piece as it comes. The call has succeeded only if its body ends cleanly.
async fn print_stream(mut answer: Response<Body>) -> anyhow::Result<()> {
    tell_of_status(answer.status());
    let printing = async {
        let mut printer = output::Pieces::default();
        while let Some(piece) = answer.body_mut().piece().await? {
            printer.print(&piece)?;
            ensure!(!output::reader_left(), "nobody reads the output");
        }
        printer.finish()
    };
    let Err(error) = printing.await else { return Ok(()) };
    let id = answer.headers().get(header::CALL_ID).and_then(|it| it.to_str().ok()).unwrap_or("ID");
    bail!(Exit::Unknown.because(format_args!(
        "the stream broke off: {error:#}\n`torpor requests --id {id}` shows how the call ended."
    )))
}

fn tell_of_status(status: StatusCode) {
    if !status.is_success() {
        output::progress(format_args!("The service answered {status}"));
    }
}

/// Prints a whole answer, and returns how the call ended.
fn report(
    answer: &Response<Bytes>,
    settings: &Settings,
    advise: impl Fn(Stop) -> Stop,
) -> anyhow::Result<()> {
    let text = |name| answer.headers().get(name).and_then(|value| value.to_str().ok());
    let status = answer.status();
    let stated = OutcomeKind::deserialize(serde_json::json!(text(header::OUTCOME))).ok();
    let Some(outcome) = stated.or(is_stream(answer).then_some(OutcomeKind::Success)) else {
        let foreign = format_args!("the answer, {status}, is not a Torpor node's");
        bail!(advise(Exit::Unknown.because(foreign)));
    };
    let success = outcome == OutcomeKind::Success;
    // The answer to HEAD has no body, not even a problem's.
    let problem = client::parse::<Problem>(answer).ok().filter(|_| !success);
    let printed = if settings.json {
        let lossy = |value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()).into_owned();
        let recorded = RecordedOutcome {
            outcome,
            generation: text(header::GENERATION).and_then(|it| it.parse().ok()).map(Generation),
            status: status.as_u16(),
            code: problem.as_ref().map(|problem| problem.code),
            detail: problem.as_ref().map(|problem| problem.detail.clone()),
            headers: answer.headers().iter().map(|(n, v)| (n.to_string(), lossy(v))).collect(),
            body_base64: success.then(|| BASE64_STANDARD.encode(answer.body())),
        };
        output::result(settings.json, &recorded, "")
    } else if success {
        tell_of_status(status);
        output::body(answer.body())
    } else {
        Ok(())
    };
    let exit = match outcome {
        OutcomeKind::Success => {
            exit::took_effect("The call has succeeded, and only its answer is lost.");
            return printed;
        }
        OutcomeKind::Failure => Exit::Failed,
        OutcomeKind::Refusal => Exit::Refused,
        OutcomeKind::Undecided if status == Code::KeyReused.status() => Exit::Conflict,
        OutcomeKind::Undecided => Exit::Unknown,
    };
    let cause = problem.map_or_else(|| status.to_string(), |problem| problem.to_string());
    printed.unwrap_or_else(|error| output::progress(format_args!("{error:#}")));
    bail!(advise(exit.because(format_args!("{}: {cause}", outcome.as_str()))))
}

/// Says how to find out what became of a call.
fn advise(stop: Stop, ServiceId { tenant, service }: &ServiceId, key: Option<&CallKey>) -> Stop {
    let ask = format!("`torpor outcome {service} KEY --tenant {tenant}`");
    let advice = match key {
        _ if stop.exit != Exit::Unknown => return stop,
        Some(_) if stop.to_string().contains(REPEAT_ADVICE) => &format!("Or ask {ask}."),
        Some(_) => &format!("Ask {ask}, or {REPEAT_ADVICE}."),
        None => "It may have run. Only the service can tell; a call with --key has a record.",
    };
    Exit::Unknown.because(format_args!("{stop}\n{advice}"))
}
