//! The bytes of an envelope: the version, its head, and then each message with its length and its kind.
//! A length has four bytes, and is filled in afterwards. A large body comes last, so that neither end copies it.
//!
//! A kind is two bytes, the tags of the protocol and of its variant. A node skips a kind that it does not
//! know, and whatever follows the last field that it knows. So a later release may add a hint, as a new
//! last variant or field, and keep [`VERSION`]. Anything that a peer must not miss needs a new version.

use bytes::Bytes;

use super::{Envelope, Lane, Message};

/// The first byte of every encoded envelope. Nodes speak only their own version, so an upgrade that raises
/// it switches all nodes together (`docs/upgrading.md`).
pub const VERSION: u8 = 9;

const KIND_BYTES: usize = 2;
const LENGTH_BYTES: usize = size_of::<u32>();
/// Most envelopes fit in this.
const USUAL_BYTES: usize = 2 << 10;

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error("the peer speaks wire format {0}, and this node speaks {VERSION}")]
    Version(u8),
    #[error("a malformed envelope: {0}")]
    Malformed(#[from] postcard::Error),
}

pub fn encode(envelope: &Envelope) -> Vec<u8> {
    let (start, body) = encode_apart(envelope);
    [&start[..], &body].concat()
}

/// The same bytes in two parts, of which the second is a large body or empty.
pub fn encode_apart(envelope: &Envelope) -> (Vec<u8>, Bytes) {
    let (Lane::Bodies, [Message::Call(message)]) = (envelope.lane, &envelope.messages[..]) else {
        return (encode_with(envelope, &envelope.messages), Bytes::new());
    };
    let mut message = message.clone();
    let body = message.bytes_mut().map(std::mem::take).unwrap_or_default();
    (encode_with(envelope, &[message.into()]), body)
}

fn encode_with(envelope: &Envelope, messages: &[Message]) -> Vec<u8> {
    let head = (VERSION, Envelope { messages: Vec::new(), ..*envelope }, messages.len());
    let mut bytes =
        postcard::to_extend(&head, Vec::with_capacity(USUAL_BYTES)).expect("our types encode");
    for message in messages {
        bytes.extend([0; LENGTH_BYTES]);
        let start = bytes.len();
        bytes = postcard::to_extend(message, bytes).expect("our types encode");
        let length = u32::try_from(bytes.len() - start).expect("no message has 4 GiB");
        bytes[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }
    bytes
}

/// A large body keeps `bytes` alive.
pub fn decode(bytes: impl Into<Bytes>) -> Result<Envelope, WireError> {
    let bytes = bytes.into();
    let ((mut envelope, count), mut rest): ((Envelope, usize), _) =
        match postcard::take_from_bytes(&bytes)? {
            (VERSION, rest) => postcard::take_from_bytes(rest)?,
            (other, _) => return Err(WireError::Version(other)),
        };
    envelope.messages.reserve_exact(count.min(1));
    for _ in 0..count {
        let message;
        (message, rest) = split_message(rest).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        match postcard::from_bytes(message) {
            Err(_) if is_unknown_kind(message) => {}
            decoded => envelope.messages.push(decoded?),
        }
    }
    if let (Lane::Bodies, [Message::Call(message)]) = (envelope.lane, &mut envelope.messages[..])
        && let Some(body) = message.bytes_mut().filter(|_| !rest.is_empty())
    {
        *body = bytes.slice_ref(rest);
    }
    Ok(envelope)
}

fn split_message(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*length) as usize)
}

/// A kind by itself is a whole message or a short one, unless serde has no variant for one of its tags.
fn is_unknown_kind(message: &[u8]) -> bool {
    let kind = message.get(..KIND_BYTES).map(postcard::from_bytes::<Message>);
    matches!(kind, Some(Err(postcard::Error::SerdeDeCustom)))
}

#[cfg(test)]
mod tests {
    use torpor_model::Instant;
    use torpor_model::stream::Frame;
    use torpor_state::Incarnation;

    use super::*;
    use crate::call::StreamMessage;
    use crate::event::RequestId;
    use crate::wire::{CallMessage, Stamp};

    fn known() -> Message {
        CallMessage::Disown { id: RequestId(300) }.into()
    }

    fn envelope(messages: Vec<Message>) -> Envelope {
        let sent = Stamp { incarnation: Incarnation(1), at: Instant(2) };
        let (echo, to, bound, recovery_epoch, load) = Default::default();
        let (lane, sequence, hails) = (Lane::Calls, 3, false);
        Envelope { sent, recovery_epoch, echo, to, bound, lane, sequence, hails, load, messages }
    }

    /// As a peer would send them, whose messages are these bytes.
    fn received(messages: &[&[u8]]) -> Result<Vec<Message>, WireError> {
        let mut head = encode(&envelope(Vec::new()));
        assert_eq!(head.pop(), Some(0), "it ends with the count of its messages");
        head.push(messages.len() as u8);
        for message in messages {
            head.extend((message.len() as u32).to_le_bytes());
            head.extend(*message);
        }
        Ok(decode(head)?.messages)
    }

    #[test]
    fn an_envelope_decodes_to_itself_and_no_part_of_it_does() {
        let sent = envelope(vec![known(), known()]);
        let bytes = Bytes::from(encode(&sent));
        assert_eq!(decode(bytes.clone()).unwrap(), sent);
        assert!((0..bytes.len()).all(|length| decode(bytes.slice(..length)).is_err()));
    }

    #[test]
    fn its_sender_counts_all_of_an_envelope_but_its_framing() {
        let sent = envelope(vec![known(), known()]);
        assert_eq!(encode(&sent).len(), 2 + torpor_state::size_of(&sent) + 2 * LENGTH_BYTES);
    }

    #[test]
    fn a_large_body_is_copied_at_neither_end() {
        let body = Bytes::from(vec![7; 1 << 20]);
        let (place, message) = (body.as_ptr(), StreamMessage::ToEntry(1, Frame::Data(body)));
        let message = CallMessage::Stream { id: RequestId(1), message }.into();
        let sent = Envelope { lane: Lane::Bodies, ..envelope(vec![message]) };
        assert_eq!(encode_apart(&sent).1.as_ptr(), place);

        let frame = Bytes::from(encode(&sent));
        let mut received = decode(frame.clone()).unwrap();
        assert_eq!(received, sent);
        let Message::Call(message) = &mut received.messages[0] else { panic!("another kind") };
        assert!(frame.as_ptr_range().contains(&message.bytes_mut().unwrap().as_ptr()));
    }

    #[test]
    fn kinds_and_last_fields_of_a_later_release_are_skipped() {
        let bytes = postcard::to_stdvec(&known()).unwrap();
        let (new_protocol, new_variant) = ([100, 0, 7, 7], [bytes[0], 100, 7, 7]);
        let longer = [&bytes[..], &[7, 7]].concat();
        let messages = received(&[&new_protocol, &bytes, &new_variant, &longer]);
        assert_eq!(messages.unwrap(), [known(), known()]);
    }

    #[test]
    fn a_known_kind_that_is_cut_short_fails_its_envelope() {
        let bytes = postcard::to_stdvec(&known()).unwrap();
        for length in 0..bytes.len() {
            assert!(received(&[&bytes[..length], &bytes]).is_err(), "{length} bytes");
        }
    }
}
