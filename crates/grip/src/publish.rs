//! The two ways to publish, for guests and owners alike: a plain message to one channel, and GRIP's items.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::Deserialize;
use serde::de::IgnoredAny;
use torpor_model::channel::{
    self, Action, Channel, Closure, Item, PUBLISH_BYTES_MAX, PUBLISH_ITEMS_MAX,
};
use torpor_model::{Code, Problem};

use crate::at_most::AtMost;
use crate::frames::CONTROL_BYTES_MAX;

/// JSON can take six bytes for one, and an item has two formats.
pub const BODY_BYTES_MAX: usize = 13 * PUBLISH_BYTES_MAX;

/// The body of the answer.
pub fn receipt(subscribers: u64) -> String {
    format!("{{\"subscribers\":{subscribers}}}\n")
}

/// A WebSocket gets the message as it is, and a stream gets text as one event.
pub fn message(channel: Channel, content_type: &[u8], body: &[u8]) -> Result<Vec<Item>, Problem> {
    if body.len() > PUBLISH_BYTES_MAX {
        return Err(channel::too_large());
    }
    let is_binary = content_type.to_ascii_lowercase().starts_with(b"application/octet-stream");
    let bytes = Bytes::copy_from_slice(body);
    let (websocket, stream) = match str::from_utf8(body) {
        Ok(_) if !is_binary => (Action::Text(bytes.clone()), Action::Event(bytes)),
        _ => (Action::Binary(bytes.clone()), Action::Binary(bytes)),
    };
    let items = vec![Item { channel, websocket: Some(websocket), stream: Some(stream) }];
    channel::validate(&items).map(|()| items)
}

/// As a stream gets it. No line of the text can end the event, or be a field of its own.
pub fn encode_event(text: &[u8], to: &mut Vec<u8>) {
    let mut rest = Some(text);
    while let Some(text) = rest {
        let (line, end) = text.split_at(text.iter().take_while(|it| !b"\r\n".contains(it)).count());
        [b"data: ", line, b"\n"].iter().for_each(|part| to.extend_from_slice(part));
        rest = end.strip_prefix(b"\r\n").or(end.get(1..));
    }
    to.push(b'\n');
}

pub fn items(json: &[u8]) -> Result<Vec<Item>, Problem> {
    let invalid =
        |why| Code::InvalidRequest.because(format_args!("this is no GRIP publish: {why}"));
    let Body { items: AtMost(items) } =
        serde_json::from_slice(json).map_err(|it| invalid(it.to_string()))?;
    let items = items.into_iter().map(GripItem::into_item).collect::<Result<Vec<_>, _>>();
    let items = items.map_err(invalid)?;
    channel::validate(&items).map(|()| items)
}

/// None of these has `flatten` or a tag, for which serde would first copy all that it is given into a tree.
#[derive(Deserialize)]
struct Body {
    items: AtMost<GripItem, PUBLISH_ITEMS_MAX>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct GripItem {
    channel: Channel,
    formats: Option<Formats>,
    /// Older libraries put the formats here.
    ws_message: Option<Format>,
    http_stream: Option<Format>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Formats {
    ws_message: Option<Format>,
    http_stream: Option<Format>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Format {
    action: Option<Verb>,
    content: Option<String>,
    content_bin: Option<String>,
    #[serde(rename = "type")]
    kind: Option<Kind>,
    code: Option<u16>,
    reason: Option<String>,
    #[serde(default)]
    content_filters: Vec<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Verb {
    Send,
    Close,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Kind {
    Text,
    Binary,
    Ping,
    Pong,
}

impl GripItem {
    fn into_item(self) -> Result<Item, String> {
        let beside = Formats { ws_message: self.ws_message, http_stream: self.http_stream };
        let Formats { ws_message, http_stream } = self.formats.unwrap_or(beside);
        if ws_message.is_none() && http_stream.is_none() {
            return Err("an item needs the format ws-message or http-stream".into());
        }
        let [websocket, stream] = [ws_message, http_stream].map(|it| it.map(Format::into_action));
        Ok(Item {
            channel: self.channel,
            websocket: websocket.transpose()?,
            stream: stream.transpose()?,
        })
    }
}

impl Format {
    fn into_action(self) -> Result<Action, String> {
        if !self.content_filters.is_empty() {
            return Err("messages have no filters".into());
        }
        if let Some(Verb::Close) = self.action {
            let reason = self.reason.unwrap_or_default();
            return Ok(Action::Close(Closure::new(self.code.unwrap_or(0), &reason)));
        }
        let action = action_of(self.content, self.content_bin, self.kind)?;
        Ok(action.ok_or("a format needs content or content-bin")?)
    }
}

pub(crate) fn action_of(
    content: Option<String>,
    content_bin: Option<String>,
    kind: Option<Kind>,
) -> Result<Option<Action>, String> {
    let (usual, bytes) = match (content_bin, content) {
        (Some(it), _) => {
            (Kind::Binary, BASE64_STANDARD.decode(it).or(Err("content-bin is not Base64"))?)
        }
        (None, Some(text)) => (Kind::Text, text.into()),
        (None, None) => return Ok(None),
    };
    kind.unwrap_or(usual).with(bytes.into()).map(Some)
}

impl Kind {
    /// A client would fail its connection for a frame that this refuses.
    pub(crate) fn with(self, content: Bytes) -> Result<Action, String> {
        match self {
            Kind::Text if str::from_utf8(&content).is_err() => Err("text must be UTF-8".into()),
            Kind::Ping | Kind::Pong if content.len() > CONTROL_BYTES_MAX => {
                Err(format!("a ping or a pong may have {CONTROL_BYTES_MAX} bytes"))
            }
            Kind::Text => Ok(Action::Text(content)),
            Kind::Binary => Ok(Action::Binary(content)),
            Kind::Ping => Ok(Action::Ping(content)),
            Kind::Pong => Ok(Action::Pong(content)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_stays_one_event() {
        let mut event = Vec::new();
        encode_event(b"a\r\n\nid: 7\rb\n", &mut event);
        assert_eq!(event, b"data: a\ndata: \ndata: id: 7\ndata: b\ndata: \n\n");
    }

    #[test]
    fn formats_may_lie_in_either_place_and_bad_ones_are_refused() {
        let parsed =
            |item: &str| items(format!(r#"{{"items":[{{"channel":"a",{item}}}]}}"#).as_bytes());
        let nested = parsed(r#""id":"1","formats":{"ws-message":{"content-bin":"AQ=="}}"#).unwrap();
        assert_eq!(nested[0].websocket, Some(Action::Binary(vec![1].into())));
        assert_eq!(parsed(r#""ws-message":{"content-bin":"AQ=="}"#).unwrap(), nested);
        for bad in [
            r#""http-response":{"body":""}"#,
            r#""ws-message":{}"#,
            r#""ws-message":{"action":"refresh"}"#,
            r#""ws-message":{"type":"text","content-bin":"/w=="}"#,
        ] {
            assert_eq!(parsed(bad).unwrap_err().code, Code::InvalidRequest, "{bad}");
        }
    }
}
