//! What a WebSocket remembers of its guest's answers, and what each of those asks for.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use serde::de::IgnoredAny;
use torpor_model::Digest;
use torpor_model::call::{Headers, Request, Response};
use torpor_model::channel::socket_call::{self, EVENTS, SocketCall};
use torpor_model::channel::{Action, Channel, Closure, SUBSCRIPTIONS_MAX};

use crate::publish::{Kind, action_of};
use crate::{KeepAlive, encoding, events, frames, with_parameters};

/// Of all names and values that `Set-Meta-*` has attached.
const META_BYTES_MAX: usize = 4 << 10;
/// Each such call wakes the service.
const POLL_INTERVAL_MIN: Duration = Duration::from_secs(20);
/// The largest that is valid is a keep-alive, and JSON can take six bytes for each of its own.
const CONTROL_BYTES_MAX: usize = 8 * KeepAlive::BYTES_MAX;
/// An answer is heard in steps, which end with the first event that passes this.
const STEP_BYTES: usize = 64 << 10;
const PING: &[u8] = b"\x89\x00";

pub struct Conversation {
    /// The client's handshake, with the attachment.
    request: Request,
    /// The kind of its later calls.
    pub call: SocketCall,
    /// What starts each of the guest's messages for the client. None if it does not speak GRIP.
    prefix: Option<Box<str>>,
    /// A hash of each, which takes less room than its name.
    channels: Vec<u64>,
    pub keep_alive: KeepAlive,
    /// The guest wants a call without events after so long without any.
    pub poll_after: Option<Duration>,
    /// The guest wants no further calls.
    pub is_detached: bool,
}

/// In the order in which they are to be carried out.
#[derive(Debug, Default, PartialEq)]
pub struct Orders {
    /// What the answer changes in all, and so 128 at most. Channels that the socket gives up come first.
    pub subscriptions: Vec<(Channel, bool)>,
    pub frames: Vec<u8>,
    pub close: Option<Closure>,
    unheard: Bytes,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Control {
    #[serde(rename = "type")]
    verb: Verb,
    channel: Option<Channel>,
    #[serde(default)]
    filters: Vec<IgnoredAny>,
    content: Option<String>,
    content_bin: Option<String>,
    message_type: Option<Kind>,
    timeout: Option<u32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Verb {
    Subscribe,
    Unsubscribe,
    KeepAlive,
    Detach,
}

impl Orders {
    /// Until then they need [`Conversation::hear_more`].
    pub fn is_complete(&self) -> bool {
        self.unheard.is_empty() || self.close.is_some()
    }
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
        let prefix = extensions.find(|(name, _)| *name == "grip").map(|(_, mut parameters)| {
            let named = parameters.find(|(name, _)| *name == "message-prefix");
            named.map_or("m:", |(_, prefix)| prefix).into()
        });
        Conversation {
            request: Request { headers, ..handshake },
            call,
            prefix,
            channels: Vec::new(),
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
        if !response.body.is_empty() && encoding(&response.headers).is_some() {
            return Err("the answer to its events may have no Content-Encoding".into());
        }
        self.attach(&response.headers)?;
        if let Some(value) = response.headers.get("keep-alive-interval") {
            let seconds = str::from_utf8(value).ok().and_then(|it| it.parse::<u32>().ok());
            self.poll_after = seconds
                .filter(|it| *it > 0)
                .map(|it| Duration::from_secs(it.into()).max(POLL_INTERVAL_MIN));
        }
        let mut orders = Orders { unheard: response.body.clone(), ..Orders::default() };
        self.hear_more(&mut orders).map(|()| orders)
    }

    pub fn hear_more(&mut self, orders: &mut Orders) -> Result<(), String> {
        let unheard = std::mem::take(&mut orders.unheard);
        let mut body = &unheard[..];
        while !body.is_empty() && unheard.len() - body.len() < STEP_BYTES && orders.close.is_none()
        {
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
            self.follow(kind, unheard.slice_ref(content), orders)?;
        }
        orders.unheard = unheard.slice_ref(body);
        Ok(())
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
        if json.len() > CONTROL_BYTES_MAX {
            return Err(format!("a control message may have {CONTROL_BYTES_MAX} bytes"));
        }
        let Control { verb, channel, filters, content, content_bin, message_type, timeout } =
            serde_json::from_slice(json).or(Err(unknown))?;
        match verb {
            Verb::Subscribe if !filters.is_empty() => {
                return Err("subscriptions have no filters".into());
            }
            Verb::Subscribe => self.subscribe(channel.ok_or(unknown)?, true, orders),
            Verb::Unsubscribe => self.subscribe(channel.ok_or(unknown)?, false, orders),
            Verb::KeepAlive => {
                let action = action_of(content, content_bin, message_type)?;
                let action = action.unwrap_or(Action::Ping(Bytes::new()));
                let mut frame = Vec::new();
                frames::encode(&action, &mut frame);
                self.keep_alive = KeepAlive::new(&frame, timeout)?;
            }
            Verb::Detach => self.is_detached = true,
        }
        Ok(())
    }

    fn subscribe(&mut self, channel: Channel, is_wanted: bool, orders: &mut Orders) {
        let hash = Digest::of(channel.as_str().as_bytes()).prefix();
        match (self.channels.iter().position(|it| *it == hash), is_wanted) {
            (Some(_), true) | (None, false) => return,
            (None, true) if self.channels.len() == SUBSCRIPTIONS_MAX => {
                orders.close = Some(Closure::OVERSUBSCRIBED);
                return;
            }
            (None, true) => self.channels.push(hash),
            (Some(place), false) => _ = self.channels.swap_remove(place),
        }
        let changes = &mut orders.subscriptions;
        match changes.iter().position(|(changed, _)| *changed == channel) {
            Some(opposite) => _ = changes.remove(opposite),
            None => changes.insert(if is_wanted { changes.len() } else { 0 }, (channel, is_wanted)),
        }
    }

    /// An empty value removes its name.
    fn attach(&mut self, answer: &Headers) -> Result<(), String> {
        let set = answer.iter().filter(|(name, _)| name.starts_with("set-meta-"));
        let set = Vec::from_iter(set.map(|(name, value)| (&name["set-".len()..], value)));
        if set.is_empty() {
            return Ok(());
        }
        let names = BTreeSet::from_iter(set.iter().map(|it| it.0));
        let kept = self.request.headers.iter().filter(|it| !names.contains(it.0));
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
            Orders { subscriptions, frames: b"\x81\x02hi".into(), ..Orders::default() }
        );
        assert_eq!(heard("grip; message-prefix=\"\"").frames, b"\x81\x04m:hi");
        assert!(heard("").subscriptions.is_empty());
    }

    #[test]
    fn orders_come_to_what_they_change_and_never_pass_the_limit_on_the_way() {
        let mut it = conversation("grip");
        let mut hear = |orders: &[(&str, usize)]| {
            let mut events = crate::Events::default();
            for (kind, channel) in orders {
                let text = format!(r#"c:{{"type":"{kind}subscribe","channel":"{channel}"}}"#);
                events.push("TEXT", text.as_bytes());
            }
            let heard = it.hear(&Response { body: events.into_body(), ..answer(&[], "") }).unwrap();
            let changes =
                heard.subscriptions.iter().map(|(name, is_wanted)| format!("{name} {is_wanted}"));
            (Vec::from_iter(changes), heard.close)
        };
        assert_eq!(hear(&Vec::from_iter((0..64).map(|it| ("", it)))).0.len(), 64);
        let changes = hear(&[("un", 0), ("", 64), ("un", 1), ("", 0), ("un", 99), ("", 2)]);
        assert_eq!(changes, (vec!["1 false".into(), "64 true".into()], None));
        assert_eq!(hear(&[("", 1)]).1, Some(Closure::OVERSUBSCRIBED));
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
