//! Seeded conversations over HTTP/2. However requests are framed, compressed and mixed, each keeps its meaning.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use httlib_hpack::Encoder;
use tokio::io::ReadBuf;

use super::shared::{CANCEL, End, POST, Proxy, frame};
use super::*;
use crate::edge::frames::{
    Allowance, CONTINUATION, DATA, END_HEADERS, END_STREAM, Frames, GOAWAY, HEADER_BYTES, HEADERS,
    Header, PADDED, PING, RESET, SETTINGS, WINDOW_UPDATE,
};
use crate::edge::hpack::plain_fields;
use crate::edge::screen::Screen;

const SEEDS: u64 = 300;
const HAS_PRIORITY: u8 = 0x20;

type Fields = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Debug, Default, PartialEq)]
struct Message {
    head: Fields,
    body: Vec<u8>,
    trailers: Option<Fields>,
    is_whole: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Good,
    BadHead,
    BadTrailers,
    Cancelled,
}

enum Step {
    Fields(u8, Fields),
    Data(u8, Vec<u8>),
    Cancel,
}

struct Client {
    random: Rng,
    encoder: Encoder<'static>,
}

impl Client {
    fn new(seed: u64) -> Client {
        Client { random: Rng::with_seed(seed), encoder: Encoder::default() }
    }

    /// Mostly small, as small frames take the most ways.
    fn size(&mut self, most: usize) -> usize {
        let bound = [2, 40, 400, most][self.random.usize(..4)];
        self.random.usize(..=bound.min(most))
    }

    fn text(&mut self, most: usize) -> Vec<u8> {
        (0..self.size(most)).map(|_| self.random.alphanumeric() as u8).collect()
    }

    fn fields(&mut self, is_bad: bool) -> Fields {
        let name = |number| format!("x-{number}").into_bytes();
        let fields = (0..self.random.usize(1..4)).map(|it| (name(it), self.text(5000)));
        fields.chain(is_bad.then(|| (name(0), b"\x01".into()))).collect()
    }

    fn request(&mut self, kind: Kind) -> (Message, VecDeque<Step>) {
        let pseudo = POST.map(|(name, value)| (name.to_vec(), value.to_vec()));
        let head = [pseudo.into(), self.fields(kind == Kind::BadHead)].concat();
        let pieces = Vec::from_iter((0..self.random.usize(..8)).map(|_| self.text(6000)));
        let has_trailers = kind == Kind::BadTrailers || self.random.bool();
        let trailers = has_trailers.then(|| self.fields(kind == Kind::BadTrailers));
        let mut steps = VecDeque::from([Step::Fields(0, head.clone())]);
        steps.extend(pieces.iter().map(|it| Step::Data(0, it.clone())));
        match (&trailers, steps.back_mut()) {
            _ if kind == Kind::Cancelled => steps.push_back(Step::Cancel),
            (Some(trailers), _) => steps.push_back(Step::Fields(END_STREAM, trailers.clone())),
            (None, Some(Step::Fields(flags, _) | Step::Data(flags, _))) => *flags = END_STREAM,
            (None, _) => unreachable!("it has a head"),
        }
        (Message { head, body: pieces.concat(), trailers, is_whole: true }, steps)
    }

    fn maybe_padded(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        if self.random.u8(..4) > 0 {
            return frame(kind, flags, stream, payload);
        }
        let padding = vec![0; self.size(255)];
        frame(kind, flags | PADDED, stream, &[&[padding.len() as u8], payload, &padding].concat())
    }

    fn encode(&mut self, stream: u32, step: Step) -> Vec<u8> {
        let (mut flags, fields) = match step {
            Step::Cancel => return frame(RESET, 0, stream, &CANCEL),
            Step::Data(flags, bytes) => return self.maybe_padded(DATA, flags, stream, &bytes),
            Step::Fields(flags, fields) => (flags, fields),
        };
        let mut block = Vec::new();
        if self.random.bool() {
            (flags, block) = (flags | HAS_PRIORITY, vec![0, 0, 0, 0, 16]);
        }
        let start = block.len();
        for (name, value) in fields {
            self.encoder.encode((name, value, self.random.u8(..32)), &mut block).unwrap();
        }
        let (first, mut rest) = block.split_at(start + self.size(block.len() - start));
        let mut frames = self.maybe_padded(HEADERS, flags, stream, first);
        while self.random.bool() {
            let part = rest.split_off(..self.size(rest.len())).unwrap();
            frames.extend(frame(CONTINUATION, 0, stream, part));
        }
        [frames, frame(CONTINUATION, END_HEADERS, stream, rest)].concat()
    }

    /// Requests from stream 3 on, and all their frames in a random order.
    fn conversation(&mut self) -> (BTreeMap<u32, (Kind, Message)>, Vec<u8>) {
        let (mut requests, mut open, mut bytes) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut streams = (3..self.random.u32(4..60)).step_by(2).peekable();
        while streams.peek().is_some() || !open.is_empty() {
            let next = self.random.usize(..open.len() + usize::from(streams.peek().is_some()));
            if let Some(stream) = streams.next_if(|_| next == open.len()) {
                let faults = [Kind::BadHead, Kind::BadTrailers, Kind::Cancelled];
                let kind = *faults.get(self.random.usize(..9)).unwrap_or(&Kind::Good);
                let (message, steps) = self.request(kind);
                requests.insert(stream, (kind, message));
                open.push((stream, steps));
            }
            bytes.extend(self.encode(open[next].0, open[next].1.pop_front().unwrap()));
            open.retain(|(_, steps)| !steps.is_empty());
            bytes.extend(match self.random.u8(..30) {
                0 => frame(PING, 0, 0, &[0; 8]),
                1 => frame(SETTINGS, 0, 0, &[]),
                2 => frame(WINDOW_UPDATE, 0, 0, &self.random.u32(1..100_000).to_be_bytes()),
                _ => continue,
            });
        }
        (requests, bytes)
    }

    /// What hyper would read, if the bytes came in pieces of any size.
    fn screened(&mut self, mut bytes: &[u8]) -> Vec<u8> {
        let (mut screen, mut frames) = (Screen::default(), Frames::without_preface());
        while !bytes.is_empty() {
            let mut allowance = Allowance { frames: 9, heads: 3, head_bytes: 9000 };
            let piece = &bytes[..self.size(bytes.len())];
            bytes = &bytes
                [frames.pass_to(piece, &mut allowance, |it, left| screen.take(it, left, None))..];
            screen.end_batch();
            if frames.is_between_frames() && (bytes.is_empty() || self.random.bool()) {
                screen.release_small_frames(true);
            }
        }
        let (mut output, mut buffer) = (Vec::new(), [0; 4096]);
        while screen.has_output() {
            let mut buffer = ReadBuf::new(&mut buffer);
            screen.give(&mut buffer);
            output.extend_from_slice(buffer.filled());
        }
        output
    }
}

fn messages(mut bytes: &[u8]) -> BTreeMap<u32, Message> {
    let (mut messages, mut block) = (BTreeMap::<_, Message>::new(), Vec::new());
    while let Some(header) = bytes.split_off(..HEADER_BYTES) {
        let header = Header(header.try_into().unwrap());
        let payload = bytes.split_off(..header.length()).unwrap();
        let message = messages.entry(header.stream()).or_default();
        match header.kind() {
            DATA => message.body.extend(payload),
            HEADERS | CONTINUATION => block.extend(payload),
            _ => continue,
        }
        message.is_whole |= header.has(END_STREAM);
        if header.has(END_HEADERS) {
            let block = std::mem::take(&mut block);
            let fields = plain_fields(&block).map(|(name, value)| (name.into(), value.into()));
            match message.head.is_empty() {
                true => message.head = fields.collect(),
                false => message.trailers = Some(fields.collect()),
            }
        }
    }
    messages
}

#[test]
fn hyper_reads_each_good_request_as_it_was_sent() {
    for seed in 0..SEEDS {
        let mut client = Client::new(seed);
        let (requests, bytes) = client.conversation();
        let read = messages(&client.screened(&bytes));
        for (stream, (_, sent)) in requests.iter().filter(|(_, (kind, _))| *kind == Kind::Good) {
            assert!(read[stream] == *sent, "seed {seed}, stream {stream}");
        }
    }
}

#[test]
fn damaged_frames_cause_no_panic() {
    for seed in 0..SEEDS {
        let mut client = Client::new(seed);
        let (_, bytes) = client.conversation();
        let mut starts = vec![0];
        Frames::without_preface().find_starts(&bytes, |header| {
            starts.push(starts.last().unwrap() + HEADER_BYTES + header.length());
        });
        for _ in 0..8 {
            let at =
                client.random.choice(&starts).unwrap() + client.random.usize(..2 * HEADER_BYTES);
            let mut damaged = bytes.clone();
            damaged[at % bytes.len()] ^= 1 << client.random.u8(..8);
            client.screened(&damaged);
        }
    }
}

#[tokio::test]
async fn each_request_of_a_shared_connection_ends_by_its_own_merits() {
    let address = start(1024, &Budget::new(256 * MIB)).await;
    for seed in 0..SEEDS {
        let (mut client, mut proxy) = (Client::new(seed), Proxy::to(address).await);
        let (mut requests, bytes) = client.conversation();
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            proxy.send(rest.split_off(..client.size(rest.len())).unwrap()).await;
            tokio::task::yield_now().await;
        }
        while requests.values().any(|(kind, _)| *kind != Kind::Cancelled) {
            let (header, payload) = proxy.next_frame().await;
            let end = match header.kind() {
                GOAWAY => panic!("seed {seed} ends the connection"),
                RESET => End::Reset,
                DATA => End::Body(String::from_utf8(payload).unwrap()),
                _ => continue,
            };
            let Some((kind, sent)) = requests.remove(&header.stream()) else { continue };
            let is_right = match kind {
                Kind::Good => end == super::shared::got(sent.body.len()),
                _ => !matches!(&end, End::Body(text) if text.starts_with("got")),
            };
            assert!(is_right, "seed {seed}, stream {}: {end:?}", header.stream());
        }
        proxy.finish().await;
    }
}
