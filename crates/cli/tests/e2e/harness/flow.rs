//! A request whose bodies a test writes and reads piece by piece.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use http::{HeaderMap, Response};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::{Ask, PATIENCE};

type Piece = Result<Frame<Bytes>, &'static str>;

/// Dropping it closes its connection.
pub struct Flow {
    runtime: Runtime,
    upload: Option<mpsc::UnboundedSender<Piece>>,
    asked: JoinHandle<anyhow::Result<Response<Incoming>>>,
    response: Option<Response<Incoming>>,
    pub trailers: HeaderMap,
}

struct Upload(mpsc::UnboundedReceiver<Piece>);

impl Body for Upload {
    type Data = Bytes;
    type Error = &'static str;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Piece>> {
        self.0.poll_recv(context)
    }
}

fn patiently<T>(runtime: &Runtime, work: impl Future<Output = T>) -> T {
    runtime.block_on(async { tokio::time::timeout(PATIENCE, work).await }).unwrap()
}

impl Flow {
    /// Sends only the head.
    pub fn open(ask: &Ask) -> Flow {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let ((upload, pieces), ask) = (mpsc::unbounded_channel(), ask.clone());
        let asked = runtime.spawn(async move { ask.begin(|_| Upload(pieces)).await });
        Flow { runtime, upload: Some(upload), asked, response: None, trailers: HeaderMap::new() }
    }

    /// Opens one and lets `start` write, until the answer's head invites no retry.
    pub fn admitted(ask: &Ask, start: impl Fn(&mut Flow)) -> Flow {
        super::refusals::until_admitted(|| {
            let mut flow = Flow::open(ask);
            start(&mut flow);
            // A refusal can close the connection in mid-upload.
            let response =
                patiently(&flow.runtime, &mut flow.asked).unwrap().map_err(|it| it.to_string())?;
            if response.headers().contains_key("retry-after") {
                return Err(format!("{response:?}"));
            }
            flow.response = Some(response);
            Ok(flow)
        })
    }

    pub fn write(&mut self, bytes: impl Into<Bytes>) {
        self.send(Ok(Frame::data(bytes.into())));
    }

    pub fn write_trailer(&mut self, name: &'static str, value: &str) {
        self.send(Ok(Frame::trailers(
            [(name.parse().unwrap(), value.parse().unwrap())].into_iter().collect(),
        )));
    }

    pub fn finish(&mut self) {
        self.upload = None;
    }

    fn send(&mut self, piece: Piece) {
        let _was_refused = self.upload.as_ref().unwrap().send(piece);
    }

    pub fn header(&self, name: &str) -> &str {
        self.response.as_ref().unwrap().headers()[name].to_str().unwrap()
    }

    /// None at a clean end.
    pub fn read(&mut self) -> hyper::Result<Option<Bytes>> {
        let body = self.response.as_mut().unwrap().body_mut();
        let Some(frame) = patiently(&self.runtime, body.frame()).transpose()? else {
            return Ok(None);
        };
        self.trailers.extend(frame.trailers_ref().cloned().unwrap_or_default());
        frame
            .into_data()
            .ok()
            .filter(|it| !it.is_empty())
            .map_or_else(|| self.read(), |it| Ok(Some(it)))
    }

    #[track_caller]
    pub fn expect(&mut self, text: &str) {
        let mut read = Vec::new();
        while read.len() < text.len() {
            read.extend(self.read().unwrap().expect("more is due"));
        }
        assert_eq!(String::from_utf8_lossy(&read), text);
    }

    /// The rest, and whether it has ended cleanly.
    pub fn read_to_end(&mut self) -> (Vec<u8>, bool) {
        let mut rest = Vec::new();
        loop {
            match self.read() {
                Ok(Some(bytes)) => rest.extend_from_slice(&bytes),
                end => return (rest, end.is_ok()),
            }
        }
    }
}
