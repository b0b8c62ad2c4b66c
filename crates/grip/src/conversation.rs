//! What a WebSocket remembers of its guest's answers, and what each of those asks for.

use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use torpor_model::call::{Headers, Request, Response};
use torpor_model::channel::socket_call::{self, EVENTS, SocketCall};
use torpor_model::channel::{Action, Channel, Closure};

use crate::publish::{Content, Kind};
use crate::{KeepAlive, events, frames, with_parameters};

/// Of all names and values that `Set-Meta-*` has attached.
const META_BYTES_MAX: usize = 4 << 10;
/// Each such call wakes the service.
const POLL_INTERVAL_MIN: Duration = Duration::from_secs(20);
const PING: &[u8] = b"\x89\x00";

pub struct Conversation {
    /// The client's handshake, with the attachment.
    request: Request,
    /// The kind of its later calls.
    pub call: SocketCall,
    /// What starts each of the guest's messages for the client. None if it does not speak GRIP.
    prefix: Option<Box<str>>,
    pub keep_alive: KeepAlive,
    /// The guest wants a call without events after so long without any.
    pub poll_after: Option<Duration>,
    /// The guest wants no further calls.
    pub is_detached: bool,
}

/// In the order in which they are to be carried out.
#[derive(Debug, Default, PartialEq)]
pub struct Orders {
    pub subscriptions: Vec<(Channel, bool)>,
    pub frames: Vec<u8>,
    pub close: Option<Closure>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case")]
enum Control {
    Subscribe {
        channel: Channel,
        #[serde(default)]
        filters: Vec<String>,
    },
    Unsubscribe {
        channel: Channel,
    },
    KeepAlive {
        #[serde(flatten)]
        content: Content,
        #[serde(rename = "message-type")]
        kind: Option<Kind>,
        timeout: Option<u32>,
    },
    Detach,
}

impl Conversation {
    /// Whether that answer to a handshake is one of events. Any other is passed on to the client.
    pub fn is_answered_by(response: &Response) -> bool {
        let kind = response.headers.get("content-type").and_then(|it| str::from_utf8(it).ok());
        response.status == 200
            && kind.is_some_and(|it| with_parameters(it).0.eq_ignore_ascii_case(EVENTS))
    }

    pub fn is_accepted_by(response: &Response) -> bool {
        events::take(&mut &response.body[..]).is_some_and(|(kind, _)| kind == "OPEN")
    }

    /// The answer's [`Orders`] are yet to be taken.
    pub fn new(mut handshake: Request, call: SocketCall, answer: &Headers) -> Conversation {
        socket_call::remove_forged(&mut handshake);
        // It keeps no spare room.
        let headers = handshake.headers.iter().collect();
        let lines = answer.get_all("sec-websocket-extensions").flat_map(str::from_utf8);
        let mut extensions = lines.flat_map(|it| crate::split(it, ',')).map(with_parameters);
        let prefix = extensions.find(|(name, _)| *name == "grip").map(|(_, parameters)| {
            let named = parameters.into_iter().find(|(name, _)| *name == "message-prefix");
            named.map_or("m:", |(_, prefix)| prefix).into()
        });
        Conversation {
            request: Request { headers, ..handshake },
            call,
            prefix,
            keep_alive: KeepAlive::usual(PING),
            poll_after: None,
            is_detached: false,
        }
    }

    /// Whether a header of the guest's answer to a handshake is for the node, and not for the client.
    pub fn is_own(name: &str) -> bool {
        name.starts_with("set-meta-")
            || name.starts_with("grip-")
            || name.starts_with("content-")
            || matches!(name, "keep-alive-interval" | "sec-websocket-extensions")
    }

    pub fn held_bytes(&self) -> usize {
        let Request { authority, target, headers, .. } = &self.request;
        let prefix = self.prefix.as_deref().unwrap_or_default();
        authority.len() + target.len() + prefix.len() + headers.text_bytes() + 8 * headers.len()
    }

    pub fn authority(&self) -> &str {
        &self.request.authority
    }

    pub fn request(&self, events: Bytes) -> Request {
        Request { method: "POST".into(), body: events, ..self.request.clone() }
    }

    /// The error is for the service's log, and quotes nothing of the answer.
    pub fn hear(&mut self, response: &Response) -> Result<Orders, String> {
        if response.status != 200 {
            return Err(format!("its events were answered with {}, not 200", response.status));
        }
        if !response.body.is_empty() && !Conversation::is_answered_by(response) {
            return Err(format!("the answer to its events needs the Content-Type {EVENTS}"));
        }
        self.attach(&response.headers)?;
        if let Some(value) = response.headers.get("keep-alive-interval") {
            let seconds = str::from_utf8(value).ok().and_then(|it| it.parse::<u32>().ok());
            self.poll_after = seconds
                .filter(|it| *it > 0)
                .map(|it| Duration::from_secs(it.into()).max(POLL_INTERVAL_MIN));
        }
        let (mut body, mut orders) = (&response.body[..], Orders::default());
        while !body.is_empty() && orders.close.is_none() {
            let (kind, content) = events::take(&mut body).ok_or("an event is malformed")?;
            let kind = match kind {
                "OPEN" => continue,
                "TEXT" => Kind::Text,
                "BINARY" => Kind::Binary,
                "PING" => Kind::Ping,
                "PONG" => Kind::Pong,
                "CLOSE" | "DISCONNECT" => {
                    let (code, reason) = content.split_first_chunk().unwrap_or((&[0; 2], &[]));
                    let reason = String::from_utf8_lossy(reason);
                    orders.close = Some(Closure::new(u16::from_be_bytes(*code), &reason));
                    continue;
                }
                _ => return Err("an event is of no known kind".into()),
            };
            self.follow(kind, response.body.slice_ref(content), &mut orders)?;
        }
        Ok(orders)
    }

    fn follow(
        &mut self,
        kind: Kind,
        mut content: Bytes,
        orders: &mut Orders,
    ) -> Result<(), String> {
        if let (Some(prefix), Kind::Text | Kind::Binary) = (&self.prefix, kind) {
            if let (Some(json), Kind::Text) = (content.strip_prefix(b"c:"), kind) {
                return self.control(json, orders);
            }
            if !content.starts_with(prefix.as_bytes()) {
                return Err("with the extension grip, a message starts with m: or c:".into());
            }
            content = content.slice(prefix.len()..);
        }
        frames::encode(&kind.with(content)?, &mut orders.frames);
        Ok(())
    }

    fn control(&mut self, json: &[u8], orders: &mut Orders) -> Result<(), String> {
        let unknown = "a control message must be a subscribe or an unsubscribe with a channel of \
            up to 255 bytes, a keep-alive or a detach";
        match serde_json::from_slice(json).or(Err(unknown))? {
            Control::Subscribe { filters, .. } if !filters.is_empty() => {
                return Err("subscriptions have no filters".into());
            }
            Control::Subscribe { channel, .. } => orders.subscriptions.push((channel, true)),
            Control::Unsubscribe { channel } => orders.subscriptions.push((channel, false)),
            Control::KeepAlive { content, kind, timeout } => {
                let action = content.into_action(kind)?.unwrap_or(Action::Ping(Bytes::new()));
                let mut frame = Vec::new();
                frames::encode(&action, &mut frame);
                self.keep_alive = KeepAlive::new(&frame, timeout)?;
            }
            Control::Detach => self.is_detached = true,
        }
        Ok(())
    }

    /// An empty value removes its name.
    fn attach(&mut self, answer: &Headers) -> Result<(), String> {
        let set = answer.iter().filter(|(name, _)| name.starts_with("set-meta-"));
        let set = Vec::from_iter(set.map(|(name, value)| (&name["set-".len()..], value)));
        if set.is_empty() {
            return Ok(());
        }
        let kept = self.request.headers.iter().filter(|it| set.iter().all(|new| new.0 != it.0));
        let all: Headers = kept.chain(set.iter().copied().filter(|it| !it.1.is_empty())).collect();
        let meta = all.iter().filter(|(name, _)| name.starts_with("meta-"));
        if meta.map(|(name, value)| name.len() + value.len()).sum::<usize>() > META_BYTES_MAX {
            return Err(format!("a connection's attachment may have {META_BYTES_MAX} bytes"));
        }
        self.request.headers = all;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::Generation;

    use super::*;

    fn answer(headers: &[(&str, &str)], body: &'static str) -> Response {
        let headers = headers.iter().copied().chain([("content-type", EVENTS)]).collect();
        Response { status: 200, headers, body: body.into() }
    }

    fn conversation(extensions: &str) -> Conversation {
        let handshake = Request { headers: [("meta-user", "root")].into(), ..Request::default() };
        let answer = [("sec-websocket-extensions", extensions)].into();
        Conversation::new(handshake, SocketCall::Events(1, Generation(1)), &answer)
    }

    #[test]
    fn prefixes_are_the_guests_choice() {
        let body = "TEXT 4\r\nm:hi\r\nTEXT 24\r\nc:{\"type\":\"subscribe\",\"channel\":\"a\"}\r\n";
        let heard = |extensions| conversation(extensions).hear(&answer(&[], body)).unwrap();
        let subscriptions = vec![("a".parse().unwrap(), true)];
        assert_eq!(
            heard("grip"),
            Orders { subscriptions, frames: b"\x81\x02hi".into(), close: None }
        );
        assert_eq!(heard("grip; message-prefix=\"\"").frames, b"\x81\x04m:hi");
        assert!(heard("").subscriptions.is_empty());
    }

    #[test]
    fn only_the_guest_attaches_and_it_can_take_back() {
        let mut it = conversation("grip");
        let user = |it: &Conversation| it.request(Bytes::new()).header("meta-user").map(Vec::from);
        assert_eq!(user(&it), None);
        it.hear(&answer(&[("set-meta-user", "ann")], "")).unwrap();
        assert_eq!(user(&it), Some("ann".into()));
        it.hear(&answer(&[("set-meta-user", "")], "")).unwrap();
        assert_eq!(user(&it), None);
        assert!(it.hear(&answer(&[("set-meta-user", &"x".repeat(5000))], "")).is_err());
    }

    #[test]
    fn what_cannot_be_carried_out_is_an_error() {
        for body in
            ["TEXT 9\r\nm:\r\n", "TEXT 2\r\nhi\r\n", "TEXT 4\r\nc:{}\r\n", "HELLO\r\n", "TEXT"]
        {
            assert!(conversation("grip").hear(&answer(&[], body)).is_err(), "{body}");
        }
    }
}
