//! The test guest for streams.
//!
//! | Path | Does |
//! |---|---|
//! | `/events/N/MS` | Sends N server-sent events, each followed by a pause, and the trailer `x-events` |
//! | `/broken/N/MS` | The same, but traps in place of the end |
//! | `/bytes/N` | Sends N bytes with no declared length |
//! | `/declared/N` | Declares N bytes, sends them, and traps a moment later |
//! | `/count` | Reads the request, and prints and answers `N bytes`, with `, cut` if it was broken |
//! | `/relay/HOST/PATH` | Passes the request's body on to there, and the answer back |
//! | `/post/HOST/N/PATH` | Posts N bytes to there, drops the answer unread, and answers with its status. In 0.3 and with the path `verdict`, it prints whether the request was transmitted. |
//! | `/post-late/HOST/N/PATH` | The same, but writes only after it has dropped the answer |
//! | `/glance/HOST/PATH` | As `/count` for the answer from there, with a long pause after each empty read. Only in 0.2. |
//! | `/accept/N/MS` | Answers with N bytes, pauses, and only then reads the request and prints as `/count` does |
//! | `/complain/N` | Sends N bytes, writes the request to standard error, flushes and finishes. Only in 0.2. |
//! | `/pass/ok`, `/pass/error` | Hands the request's stream to the response, and at once ends that with the trailer `x-own`, or with an error. Only in 0.3. |
//! | `/skip` | Drops the request's stream, and answers with how it ended. Only in 0.3. |
//! | `/missing/N` | Answers 404, declares N bytes, pauses, and ends with none. Only in 0.2. |
//! | `/wait/MS` | Answers after that time |
//! | Any other | Echoes the body as it comes, as a gRPC service does, and then its trailers |

#[cfg(not(feature = "p3"))]
mod p2;
#[cfg(feature = "p3")]
mod p3;

const CHUNK_BYTES: usize = 64 << 10;
const NANOSECONDS_PER_MS: u64 = 1_000_000;

type Headers = Vec<(String, Vec<u8>)>;

enum Behaviour {
    Write(Script),
    Count,
    Relay {
        authority: String,
        target: String,
    },
    Post {
        authority: String,
        target: String,
        bytes: usize,
        is_late: bool,
    },
    #[cfg(not(feature = "p3"))]
    Glance {
        authority: String,
        target: String,
    },
    #[cfg(not(feature = "p3"))]
    Missing(Headers),
    Accept {
        answer: Script,
        pause_ns: u64,
    },
    Wait {
        span_ns: u64,
    },
    #[cfg(not(feature = "p3"))]
    Complain {
        bytes: usize,
    },
    #[cfg(feature = "p3")]
    Pass {
        is_ok: bool,
    },
    #[cfg(feature = "p3")]
    Skip,
    Echo,
}

struct Script {
    headers: Headers,
    chunks: Box<dyn Iterator<Item = Vec<u8>>>,
    pause_ns: u64,
    /// None for a trap.
    trailers: Option<Headers>,
}

fn headers(pairs: &[(&str, &str)]) -> Headers {
    pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect()
}

fn behaviour(target: &str) -> Behaviour {
    let mut parts = target[1..].splitn(3, '/').chain(std::iter::repeat(""));
    let [name, first, rest] = [(); 3].map(|()| parts.next().unwrap());
    let count: usize = first.parse().unwrap_or(0);
    let pause_ns = rest.parse().unwrap_or(0) * NANOSECONDS_PER_MS;
    let events = |trailers| Script {
        headers: headers(&[("content-type", "text/event-stream"), ("trailer", "x-events")]),
        chunks: Box::new((0..count).map(|it| format!("data: {it}\n\n").into())),
        pause_ns,
        trailers,
    };
    let chunks = Box::new(filling(count));
    Behaviour::Write(match name {
        "events" => events(Some(headers(&[("x-events", first)]))),
        "broken" => events(None),
        "bytes" => plain(chunks),
        "declared" => {
            let headers = headers(&[("content-length", first)]);
            Script { headers, chunks, pause_ns: 200 * NANOSECONDS_PER_MS, trailers: None }
        }
        "count" => return Behaviour::Count,
        "relay" => return Behaviour::Relay { authority: first.into(), target: format!("/{rest}") },
        "post" | "post-late" => {
            let (bytes, path) = rest.split_once('/').unwrap_or((rest, ""));
            let (bytes, is_late) = (bytes.parse().unwrap(), name == "post-late");
            return Behaviour::Post {
                authority: first.into(),
                target: format!("/{path}"),
                bytes,
                is_late,
            };
        }
        #[cfg(not(feature = "p3"))]
        "glance" => {
            return Behaviour::Glance { authority: first.into(), target: format!("/{rest}") };
        }
        #[cfg(not(feature = "p3"))]
        "missing" => return Behaviour::Missing(headers(&[("content-length", first)])),
        "accept" => return Behaviour::Accept { answer: plain(chunks), pause_ns },
        #[cfg(not(feature = "p3"))]
        "complain" => return Behaviour::Complain { bytes: count },
        #[cfg(feature = "p3")]
        "pass" => return Behaviour::Pass { is_ok: first == "ok" },
        #[cfg(feature = "p3")]
        "skip" => return Behaviour::Skip,
        "wait" => return Behaviour::Wait { span_ns: count as u64 * NANOSECONDS_PER_MS },
        _ => return Behaviour::Echo,
    })
}

fn filling(bytes: usize) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes).step_by(CHUNK_BYTES).map(move |at| vec![b'x'; CHUNK_BYTES.min(bytes - at)])
}

fn say(text: String) -> Script {
    plain(Box::new(std::iter::once(text.into())))
}

fn plain(chunks: Box<dyn Iterator<Item = Vec<u8>>>) -> Script {
    Script { headers: Vec::new(), chunks, pause_ns: 0, trailers: Some(Vec::new()) }
}

fn counted(bytes: usize, is_whole: bool) -> Script {
    let text = format!("{bytes} bytes{}", if is_whole { "" } else { ", cut" });
    println!("{text}");
    say(text)
}

fn relay_headers() -> Headers {
    headers(&[("trailer", "x-sum")])
}

fn echo_headers() -> Headers {
    headers(&[("content-type", "application/grpc"), ("trailer", "grpc-status")])
}

fn echo_trailers(of_request: Headers) -> Headers {
    [headers(&[("grpc-status", "0")]), of_request].concat()
}
