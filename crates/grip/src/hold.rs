//! The headers with which a guest has its node hold a response open.

use std::io::Read;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use flate2::bufread::{MultiGzDecoder, ZlibDecoder};
use torpor_model::call::Headers;
use torpor_model::channel::{Channel, MESSAGE_BYTES_MAX, SUBSCRIPTIONS_MAX};

use crate::{KeepAlive, encoding, split, with_parameters};

pub const HOLD: &str = "grip-hold";
/// Clients of an event stream skip it.
const COMMENT: &[u8] = b":\n";

#[derive(Debug, PartialEq)]
pub struct Hold {
    pub channels: Vec<Channel>,
    /// In place of the response's own.
    pub status: Option<u16>,
    pub keep_alive: Option<KeepAlive>,
}

impl Hold {
    /// Of a response that has the header [`HOLD`]. The error is for the service's log, and quotes nothing.
    pub fn parse(headers: &Headers) -> Result<Hold, String> {
        let text = |name| headers.get(name).map(|it| str::from_utf8(it).unwrap_or_default().trim());
        if text(HOLD) != Some("stream") {
            return Err("Grip-Hold can only be stream".into());
        }
        let mut channels = Vec::new();
        for line in headers.get_all("grip-channel") {
            let line = str::from_utf8(line).or(Err("Grip-Channel must be UTF-8"))?;
            for value in split(line, ',').take(SUBSCRIPTIONS_MAX + 1) {
                let (name, mut parameters) = with_parameters(value);
                if parameters.any(|(name, _)| name == "filter") {
                    return Err("subscriptions have no filters".into());
                }
                channels.push(name.parse().or(Err("a channel needs a name of 1 to 255 bytes"))?);
            }
        }
        if !(1..=SUBSCRIPTIONS_MAX).contains(&channels.len()) {
            return Err(format!("Grip-Channel must name 1 to {SUBSCRIPTIONS_MAX} channels"));
        }
        let status = |value: &str| {
            let code = value.split(' ').next().and_then(|it| it.parse().ok());
            code.filter(|it| (200..600).contains(it)).ok_or("Grip-Status is no status")
        };
        let is_events = text("content-type")
            .is_some_and(|it| with_parameters(it).0.eq_ignore_ascii_case("text/event-stream"));
        Ok(Hold {
            channels,
            status: text("grip-status").map(status).transpose()?,
            keep_alive: match text("grip-keep-alive") {
                Some(value) => Some(keep_alive(value)?),
                None => is_events.then_some(KeepAlive::usual(COMMENT)),
            },
        })
    }
}

/// The body of a held response as plain bytes, since what is published follows it so. A framework's middleware may
/// have compressed it, knowing nothing of the hold.
pub fn plain_start(headers: &Headers, body: Bytes) -> Result<Bytes, String> {
    let Some(name) = encoding(headers).filter(|_| !body.is_empty()) else { return Ok(body) };
    let decoder: Box<dyn Read> = match &name.to_ascii_lowercase()[..] {
        b"gzip" | b"x-gzip" => Box::new(MultiGzDecoder::new(&body[..])),
        b"deflate" => Box::new(ZlibDecoder::new(&body[..])),
        _ => return Err("its Content-Encoding can only be identity, gzip or deflate".into()),
    };
    let too_large = "it may begin with 1 MiB";
    if body.len() > MESSAGE_BYTES_MAX {
        return Err(too_large.into());
    }
    let mut plain = Vec::new();
    let read = decoder.take(MESSAGE_BYTES_MAX as u64 + 1).read_to_end(&mut plain);
    match read.or(Err("its body is not what its Content-Encoding says"))? {
        ..=MESSAGE_BYTES_MAX => Ok(plain.into()),
        _ => Err(too_large.into()),
    }
}

fn keep_alive(value: &str) -> Result<KeepAlive, String> {
    // Its content is not quoted, whatever it holds.
    let (content, rest) = value.split_at(value.find(';').unwrap_or(value.len()));
    let parameter = |wanted: &str| with_parameters(rest).1.find(|it| it.0 == wanted).map(|it| it.1);
    let bytes = match parameter("format") {
        None | Some("raw") => Some(content.into()),
        Some("cstring") => unescape(content),
        Some("base64") => BASE64_STANDARD.decode(content).ok(),
        Some(_) => None,
    };
    let malformed = "Grip-Keep-Alive is malformed";
    let seconds = parameter("timeout").map(str::parse).transpose().or(Err(malformed))?;
    KeepAlive::new(&bytes.ok_or(malformed)?, seconds)
}

fn unescape(text: &str) -> Option<Vec<u8>> {
    let (mut bytes, mut plain) = (text.bytes(), Vec::new());
    while let Some(byte) = bytes.next() {
        plain.push(match (byte == b'\\').then(|| bytes.next()) {
            None => byte,
            Some(Some(b'n')) => b'\n',
            Some(Some(b'r')) => b'\r',
            Some(Some(b't')) => b'\t',
            Some(Some(b'\\')) => b'\\',
            Some(_) => return None,
        });
    }
    Some(plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compressed_start_is_made_plain_or_refused() {
        let gzip = |plain: &[u8]| {
            let mut bytes = Vec::new();
            flate2::read::GzEncoder::new(plain, Default::default())
                .read_to_end(&mut bytes)
                .unwrap();
            Bytes::from(bytes)
        };
        let start = |name, body| plain_start(&[("content-encoding", name)].into(), body);
        assert_eq!(start("GZip", gzip(b"hi")), Ok("hi".into()));
        assert_eq!(start("identity", "hi".into()), Ok("hi".into()));
        assert!(start("br", "hi".into()).is_err());
        assert!(start("gzip", gzip(b"hi").slice(..15)).is_err());
        assert!(start("gzip", gzip(&vec![0; MESSAGE_BYTES_MAX + 1])).is_err());
    }

    #[test]
    fn a_hold_is_read_as_libraries_write_it() {
        let headers = [
            (HOLD, "stream"),
            ("grip-channel", "a; prev-id=3, b"),
            ("grip-channel", "c"),
            ("grip-keep-alive", r"event: ping\n\n; format=cstring; timeout=20"),
        ];
        let Hold { channels, keep_alive, .. } = Hold::parse(&headers.into()).unwrap();
        assert_eq!(Vec::from_iter(channels.iter().map(Channel::as_str)), ["a", "b", "c"]);
        assert_eq!(keep_alive, KeepAlive::new(b"event: ping\n\n", Some(20)).ok());
        for (hold, channel) in [("response", "a"), ("stream", ""), ("stream", "a; filter=x")] {
            assert!(Hold::parse(&[(HOLD, hold), ("grip-channel", channel)].into()).is_err());
        }
    }
}
