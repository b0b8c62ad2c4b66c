//! The test guest for capabilities. The first line of a request's body is a command, and the rest is
//! its payload. The answer is 200 with the result, or with `error: ...`. For an empty body, as a
//! schedule sends, the variable `firing` takes its place.
//!
//! | Command | Does |
//! |---|---|
//! | `echo` | Answers with the request's headers, an empty line and the payload |
//! | `fetch URL [NAME=VALUE]...` | Posts the payload with these headers; answers with the status, the headers, an empty line and the body. The names `wait` and `gap` set the first-byte and between-bytes timeouts in ms, and `method` the method. In 0.2, `late=` writes the body before it hands the request over, and `leave=drop` or `leave=keep` does not wait for the answer. In 0.3, `transmission=` answers only with how the request's transmission ended, and `transmission=drop` does so without sending it. |
//! | `again URL` | The same, but posts the request's whole body |
//! | `print`, `complain` | Writes the payload to standard output, or to standard error |
//! | `config [NAME]`, `env NAME` | Reads settings. `leak NAME` prints one. |
//! | `sleep MS`, `trap` | |
//! | `fail NAME` | Gives an `internal-error` that quotes that setting, in place of a response |
//! | `late` | Answers with the payload, which in 0.2 is written before the response is set |
//! | `kv STORE get\|exists\|delete KEY`, `kv STORE set KEY` | The payload is the value |
//! | `kv STORE increment KEY DELTA`, `kv STORE keys\|open` | |
//! | `kv STORE append KEY` | Adds the payload by compare-and-swap, until that succeeds |
//! | `kv STORE get-many\|delete-many KEY...`, `kv STORE set-many KEY=VALUE...` | |
//! | `after MS` | Sleeps, and then runs the payload as a command |
//! | `times N` | Runs the payload as a command N times, and answers with the last result |
//! | `each` | Runs each line of the payload as a command, and answers with the last result |
//! | `together` | In 0.3, runs the lines of the payload at the same time, and answers with the first one's result. In a line, `;` parts commands that run in turn, and `\|` stands for a line break. |

#[cfg_attr(feature = "drafts", path = "drafts.rs")]
mod key_value;
#[cfg(not(feature = "p3"))]
mod p2;
#[cfg(feature = "p3")]
mod p3;

use std::time::Duration;

#[cfg(not(feature = "p3"))]
use p2 as http;
#[cfg(feature = "p3")]
use p3 as http;

#[cfg(not(feature = "drafts"))]
wit_bindgen::generate!({ path: "../../examples/wit", generate_all });

type Headers = Vec<(String, Vec<u8>)>;
type Result<T> = std::result::Result<T, String>;

#[derive(Default)]
struct Fetch<'a> {
    secure: bool,
    authority: &'a str,
    target: &'a str,
    headers: Headers,
    method: &'a str,
    wait_ns: Option<u64>,
    gap_ns: Option<u64>,
    #[cfg(not(feature = "p3"))]
    is_late: bool,
    #[cfg(not(feature = "p3"))]
    leave: Option<&'a str>,
    #[cfg(feature = "p3")]
    transmission: Option<&'a str>,
    body: &'a str,
}

fn failure(body: &[u8]) -> Option<String> {
    let value = std::env::var(str::from_utf8(body.strip_prefix(b"fail ")?).ok()?).ok()?;
    Some(format!("cannot use {value}"))
}

async fn answer(headers: Headers, body: Vec<u8>) -> Vec<u8> {
    let body = String::from_utf8_lossy(&body);
    let firing = std::env::var("firing").ok().filter(|_| body.is_empty());
    let body = firing.as_deref().unwrap_or(&body);
    let repeated = body.strip_prefix("times ").and_then(|rest| rest.split_once('\n'));
    let (times, body) = repeated.unwrap_or(("1", body));
    let mut text = String::new();
    for _ in 0..times.parse().unwrap() {
        match run(&headers, body).await {
            Ok(result) => text = result,
            Err(error) => return format!("error: {error}").into(),
        }
    }
    text.into()
}

async fn run(headers: &Headers, body: &str) -> Result<String> {
    let (command, payload) = body.split_once('\n').unwrap_or((body, ""));
    match command.split(' ').collect::<Vec<_>>()[..] {
        ["echo"] => return Ok(message(headers, payload.as_bytes())),
        ["late"] => return Ok(payload.into()),
        ["each"] => {
            let mut result = String::new();
            for line in payload.lines() {
                result = Box::pin(run(headers, line)).await?;
            }
            return Ok(result);
        }
        #[cfg(feature = "p3")]
        ["together"] => {
            let in_turn = async |line: &str| {
                let mut result = String::new();
                for command in line.split(';') {
                    result = Box::pin(run(headers, &command.replace('|', "\n"))).await?;
                }
                Ok::<_, String>(result)
            };
            let results = futures::future::try_join_all(payload.lines().map(in_turn)).await?;
            return results.into_iter().next().ok_or("no line".into());
        }
        ["fetch", url, ref settings @ ..] => return fetch(url, settings, payload).await,
        ["again", url] => return fetch(url, &[], body).await,
        ["kv", store, ref operation @ ..] => return key_value::run(store, operation, payload),
        #[cfg(not(feature = "drafts"))]
        ["config"] => return Ok(format!("{:?}", wasi::config::store::get_all().map_err(show)?)),
        #[cfg(not(feature = "drafts"))]
        ["config", name] => return wasi::config::store::get(name).map(show).map_err(show),
        ["env", name] => return std::env::var(name).map_err(show),
        ["leak", name] => println!("it is {}!", std::env::var(name).map_err(show)?),
        ["print"] => http::print(payload).await,
        ["complain"] => eprint!("{payload}"),
        ["sleep", ms] => std::thread::sleep(Duration::from_millis(ms.parse().map_err(show)?)),
        ["after", ms] => {
            std::thread::sleep(Duration::from_millis(ms.parse().map_err(show)?));
            return Box::pin(run(headers, payload)).await;
        }
        ["trap"] => panic!("as asked"),
        _ => return Err("no such command".into()),
    }
    Ok("done".into())
}

async fn fetch(url: &str, settings: &[&str], body: &str) -> Result<String> {
    let (scheme, rest) = url.split_once("://").ok_or("no scheme")?;
    let (authority, target) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    let (secure, method) = (scheme == "https", "POST");
    let mut fetch = Fetch { secure, authority, target, method, body, ..Fetch::default() };
    for (name, value) in settings.iter().filter_map(|setting| setting.split_once('=')) {
        match name {
            "wait" => fetch.wait_ns = Some(value.parse::<u64>().map_err(show)? * 1_000_000),
            "gap" => fetch.gap_ns = Some(value.parse::<u64>().map_err(show)? * 1_000_000),
            #[cfg(not(feature = "p3"))]
            "late" => fetch.is_late = true,
            #[cfg(not(feature = "p3"))]
            "leave" => fetch.leave = Some(value),
            "method" => fetch.method = value,
            #[cfg(feature = "p3")]
            "transmission" => fetch.transmission = Some(value),
            _ => fetch.headers.push((name.into(), value.into())),
        }
    }
    let (status, headers, body) = http::fetch(fetch).await?;
    Ok(format!("{status}\n{}", message(&headers, &body)))
}

fn message(headers: &Headers, body: &[u8]) -> String {
    let line = |(name, value): &(_, Vec<u8>)| format!("{name}: {}\n", value.escape_ascii());
    format!("{}\n{}", headers.iter().map(line).collect::<String>(), String::from_utf8_lossy(body))
}

fn show(value: impl std::fmt::Debug) -> String {
    format!("{value:?}")
}
