//! Many tenants' messages over one ring, without a large one holding up the others.
//!
//! A small message is one frame, and goes at once. A large one waits in its tenant's line, and the
//! lines take turns to send one piece. The messages of one activation keep their order, so a small
//! one also waits while an earlier one of its activation does.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use torpor_model::Name;
use torpor_model::activation::ActivationId;

use super::frames::{FRAME_BYTES_MAX, Incoming, Outgoing};

/// A message of up to this size is small.
const PIECE_BYTES: usize = 32 << 10;
/// The large messages that are under way at once. Each is a copy on both sides of the ring.
const STREAMS: usize = 4;
/// A frame begins with this, or with the number of the stream that it is a piece of.
const WHOLE: u8 = STREAMS as u8;

/// `T` is a message as it waits.
pub(crate) struct Outbox<T> {
    frames: Outgoing,
    /// In the order of their turns. Only the first [`STREAMS`] have begun a message.
    lines: VecDeque<Line<T>>,
    /// For each activation with messages in a line: whose line that is, and how many they are.
    waiting: BTreeMap<ActivationId, (Option<Name>, usize)>,
    waiting_messages: usize,
}

struct Line<T> {
    tenant: Option<Name>,
    messages: VecDeque<(ActivationId, T)>,
    begun: Option<Stream>,
}

struct Stream {
    number: u8,
    activation: ActivationId,
    rest: Outgoing,
}

impl<T> Default for Outbox<T> {
    fn default() -> Outbox<T> {
        let (frames, lines, waiting) = Default::default();
        Outbox { frames, lines, waiting, waiting_messages: 0 }
    }
}

impl<T: Into<Outgoing>> Outbox<T> {
    /// If this fails, the message has to [`wait`](Outbox::wait).
    pub fn try_push(&mut self, activation: Option<ActivationId>, message: &impl Serialize) -> bool {
        activation.is_none_or(|it| !self.waiting.contains_key(&it))
            && self.frames.push_within(&(WHOLE, message), PIECE_BYTES)
    }

    /// The activation's first message to wait decides whose line the others join.
    pub fn wait(&mut self, activation: ActivationId, tenant: Option<Name>, message: T) {
        let (tenant, count) = self.waiting.entry(activation).or_insert((tenant, 0));
        (*count, self.waiting_messages) = (*count + 1, self.waiting_messages + 1);
        let place =
            self.lines.iter().position(|line| line.tenant == *tenant).unwrap_or_else(|| {
                self.lines.push_back(Line {
                    tenant: tenant.clone(),
                    messages: [].into(),
                    begun: None,
                });
                self.lines.len() - 1
            });
        self.lines[place].messages.push_back((activation, message));
    }

    pub fn waiting_messages(&self) -> usize {
        self.waiting_messages
    }

    /// What has to be written before anything else.
    pub fn unsent(&self) -> &[u8] {
        self.frames.unsent()
    }

    pub fn advance(&mut self, sent: usize) {
        self.frames.advance(sent);
    }

    /// Adds the next piece to what is [`unsent`](Outbox::unsent), if that is empty.
    pub fn cut_piece(&mut self) {
        if self.lines.is_empty() || !self.unsent().is_empty() {
            return;
        }
        let mut line = self.lines.pop_front().expect("there is one");
        let mut stream = line.begun.take().unwrap_or_else(|| {
            let in_use =
                |number| self.lines.iter().flat_map(|it| &it.begun).any(|it| it.number == number);
            let number =
                (0..WHOLE).find(|it| !in_use(*it)).expect("only the first lines have begun");
            let (activation, message) =
                line.messages.pop_front().expect("an empty line is dropped");
            Stream { number, activation, rest: message.into() }
        });
        let rest = stream.rest.unsent();
        let piece = &rest[..rest.len().min(PIECE_BYTES)];
        self.frames.push_bytes(stream.number, piece);
        if piece.len() < rest.len() {
            stream.rest.advance(piece.len());
            line.begun = Some(stream);
            return self.lines.insert(self.lines.len().min(STREAMS - 1), line);
        }
        let (_, count) = self.waiting.get_mut(&stream.activation).expect("it was counted");
        (*count, self.waiting_messages) = (*count - 1, self.waiting_messages - 1);
        if *count == 0 {
            self.waiting.remove(&stream.activation);
        }
        self.lines.extend((!line.messages.is_empty()).then_some(line));
    }
}

impl Outbox<Outgoing> {
    /// The tenants that have a line.
    pub fn tenants(&self) -> impl Iterator<Item = &Name> {
        self.lines.iter().flat_map(|line| &line.tenant)
    }

    pub fn unsent_bytes(&self) -> usize {
        let of_line = |line: &Line<Outgoing>| {
            let waiting = line.messages.iter().map(|(_, message)| message);
            waiting
                .chain(line.begun.iter().map(|it| &it.rest))
                .map(|it| it.unsent().len())
                .sum::<usize>()
        };
        self.unsent().len() + self.lines.iter().map(of_line).sum::<usize>()
    }
}

/// It trusts nothing that it is given.
#[derive(Default)]
pub(crate) struct Inbox {
    pub frames: Incoming,
    streams: [Incoming; STREAMS],
}

impl Inbox {
    pub fn take<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Inbox { frames, streams } = self;
        loop {
            let taken = frames.take_with(|frame| match frame.split_first() {
                Some((&WHOLE, message)) => {
                    postcard::from_bytes(message).map_err(io::Error::other).map(Some)
                }
                Some((&number, piece)) if number < WHOLE => {
                    add_piece(streams, number.into(), piece)
                }
                _ => Err(io::Error::other("a frame belongs to no stream")),
            })?;
            match taken {
                Some(None) => {}
                other => return Ok(other.flatten()),
            }
        }
    }
}

fn add_piece<T: DeserializeOwned>(
    streams: &mut [Incoming],
    number: usize,
    piece: &[u8],
) -> io::Result<Option<T>> {
    if streams.iter().map(|it| it.0.len()).sum::<usize>() + piece.len() > FRAME_BYTES_MAX {
        return Err(io::Error::other("the unfinished messages are too long"));
    }
    let stream = &mut streams[number];
    stream.0.extend_from_slice(piece);
    let message = stream.take()?;
    if message.is_some() {
        *stream = Incoming::default();
    }
    Ok(message)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// Sends each as (activation, tenant, bytes). Returns their indices as they arrive, with the bytes sent by then.
    fn arrivals(messages: &[(u64, &str, usize)]) -> Vec<(usize, usize)> {
        let (mut outbox, mut inbox) = (Outbox::<Outgoing>::default(), Inbox::default());
        let body = |index: usize| {
            Bytes::from_iter((0..messages[index].2).map(|at| (at % 251 + index) as u8))
        };
        for (index, (activation, tenant, _)) in messages.iter().enumerate() {
            let (activation, message) = (ActivationId(*activation), (index, body(index)));
            if !outbox.try_push(Some(activation), &message) {
                outbox.wait(activation, tenant.parse().ok(), Outgoing::of(&message));
            }
        }
        let (mut arrivals, mut sent) = (Vec::new(), 0);
        while outbox.unsent_bytes() > 0 {
            outbox.cut_piece();
            let bytes = outbox.unsent().len().min(10_007);
            inbox.frames.0.extend_from_slice(&outbox.unsent()[..bytes]);
            outbox.advance(bytes);
            sent += bytes;
            while let Some((index, got)) = inbox.take::<(usize, Bytes)>().unwrap() {
                assert!(got == body(index));
                arrivals.push((index, sent));
            }
        }
        assert!(outbox.waiting.is_empty() && outbox.waiting_messages() == 0);
        arrivals
    }

    fn order(messages: &[(u64, &str, usize)]) -> Vec<usize> {
        arrivals(messages).into_iter().map(|(index, _)| index).collect()
    }

    #[test]
    fn a_small_message_passes_large_ones_but_not_those_of_its_activation() {
        let large = 5 * PIECE_BYTES;
        assert_eq!(
            order(&[(0, "a", large), (1, "a", large), (0, "", 1), (2, "a", 1)]),
            [3, 0, 1, 2]
        );
    }

    #[test]
    fn tenants_share_the_ring_piece_by_piece() {
        let [(first, sent), ..] =
            arrivals(&[(0, "a", 4 << 20), (1, "a", 4 << 20), (2, "b", 100_000)])[..]
        else {
            panic!("none came");
        };
        assert!(first == 2 && sent < 300_000, "{first} after {sent}");
    }

    #[test]
    fn more_tenants_than_streams_each_get_one_message_through_before_any_gets_two() {
        let tenants = ["a", "b", "c", "d", "e", "f", "g"];
        let messages =
            Vec::from_iter((0..21).map(|it| (it, tenants[it as usize / 3], 3 * PIECE_BYTES)));
        let order = order(&messages);
        assert!(order.len() == 21 && order[..7].iter().all(|index| index % 3 == 0), "{order:?}");
    }

    #[test]
    fn a_frame_of_no_stream_is_an_error() {
        for frame in [&[0, 0, 0, 0][..], &[1, 0, 0, 0, WHOLE + 1]] {
            let mut inbox = Inbox::default();
            inbox.frames.0.extend_from_slice(frame);
            assert!(inbox.take::<u8>().is_err());
        }
    }
}
