//! A response that is held open. After its guest's body, it carries what is published to its channels.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use h2::SendStream;
use http::header::{CONNECTION, CONTENT_ENCODING, CONTENT_LENGTH, TRAILER};
use http::request::Parts;
use http::{HeaderValue, Method, StatusCode, Version};
use torpor_fair::Permit;
use torpor_grip::KeepAlive;
use torpor_grip::hold::{self, Hold};
use torpor_model::call::{CallUid, Reply};
use torpor_model::channel::MESSAGE_BYTES_MAX;
use torpor_model::stream::Piece;
use torpor_model::{Code, Name, Problem};

use super::outlet::{Http1, Outlet, Transport};
use super::wire::Wire;
use super::{Held, Holding, Wish, remove_headers, subscribe};
use crate::edge::call::Download;
use crate::edge::payload::Unwritten;
use crate::edge::{Answer, ConnectionSlot, ConnectionTable, reply};
use crate::sockets::Socket;

pub(in crate::edge) struct HeldStream {
    socket: Socket,
    keep_alive: Option<KeepAlive>,
    place: Option<Permit>,
    holding: Arc<Holding>,
    tenant: Name,
    table: Arc<ConnectionTable>,
}

impl HeldStream {
    /// Without a stream, `answer` is whole.
    pub(super) async fn accept(
        holding: &Arc<Holding>,
        wish: &Wish,
        answer: &mut Answer,
        (head, slot): (&Parts, &ConnectionSlot),
    ) -> Option<Held> {
        let Hold { channels, status, keep_alive } = match gather(holding, wish, answer).await {
            Ok(hold) => hold,
            Err(problem) => {
                let (call, generation) =
                    (Some(CallUid(wish.id.to_be_bytes())), Some(wish.generation));
                let failed = Reply { call, generation, ..Reply::unrecorded(problem, false) };
                *answer = reply::render(failed, &head.method);
                return None;
            }
        };
        remove_headers(answer.headers_mut(), |name| {
            name.starts_with("grip-") || name == CONTENT_ENCODING
        });
        status
            .and_then(|it| StatusCode::from_u16(it).ok())
            .inspect(|it| *answer.status_mut() = *it);
        if head.method == Method::HEAD || reply::has_no_body(answer.status().as_u16()) {
            *answer.body_mut() = Bytes::new();
            return None;
        }
        remove_headers(answer.headers_mut(), |name| name == CONTENT_LENGTH || name == TRAILER);
        if head.version != Version::HTTP_2 {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let (socket, place) = holding.open(wish, 0, (head, slot));
        holding.put(&socket, &wish.service, std::mem::take(answer.body_mut()).into());
        subscribe(&socket, channels.into_iter().map(|it| (it, true)).collect()).await;
        let (holding, tenant) = (holding.clone(), wish.service.tenant.clone());
        let table = slot.table.clone();
        Some(Held::Stream(HeldStream { socket, keep_alive, place, holding, tenant, table }))
    }

    pub(super) fn spawn(
        self,
        head: Bytes,
        transport: Box<dyn Transport>,
        keeps: impl Send + 'static,
    ) {
        self.socket.mailbox.with(|outbox| outbox.put_first(head));
        self.socket.runtime().clone().spawn(self.serve(Http1(transport), keeps));
    }

    /// After its head was sent.
    pub async fn serve_http2(self, stream: SendStream<Unwritten>, keeps: impl Send) {
        self.serve(stream, keeps).await
    }

    async fn serve(self, outlet: impl Outlet, keeps: impl Send) {
        let HeldStream { socket, keep_alive, place, holding, tenant, table } = self;
        let (mut wire, _kept) = (Wire::new(outlet, socket, keep_alive), (keeps, place));
        poll_fn(|context| {
            if wire.pump(context, |outbox| outbox.is_open()) {
                std::task::ready!(wire.writer.outlet.poll_hang_up(context, |_| {}));
                wire.socket.mailbox.with(|outbox| outbox.broke());
            }
            Poll::Ready(())
        })
        .await;
        Box::pin(holding.storms.end(&tenant, wire.finish(&table, |_| false))).await;
    }
}

/// Reads the instructions, and makes the body whole and plain.
async fn gather(holding: &Holding, wish: &Wish, answer: &mut Answer) -> Result<Hold, Problem> {
    let (download, headers) =
        (answer.extensions_mut().remove::<Arc<Download>>(), &wish.response.headers);
    let fault = |why| {
        wish.author.remark(format!("could not hold a response: {why}"), &holding.caller.inputs);
        Code::GuestTrapped.because(why)
    };
    let hold = Hold::parse(headers).map_err(fault)?;
    let body = whole_body(holding, wish, answer, download).await?;
    *answer.body_mut() = hold::plain_start(headers, body).map_err(fault)?;
    Ok(hold)
}

async fn whole_body(
    holding: &Holding,
    wish: &Wish,
    answer: &mut Answer,
    download: Option<Arc<Download>>,
) -> Result<Bytes, Problem> {
    let Some(download) = download else {
        // Its first fence may have failed.
        let is_failure = answer.status() != wish.response.status;
        return match is_failure.then(|| serde_json::from_slice(answer.body()).ok()).flatten() {
            Some(problem) => Err(problem),
            None => Ok(std::mem::take(answer.body_mut())),
        };
    };
    let mut body = Vec::new();
    let mut permit = holding.caller.room.bodies.open(Some(wish.service.tenant.clone()));
    while let Piece::Data(piece) = poll_fn(|context| download.poll_read(context)).await? {
        if body.len() + piece.len() > MESSAGE_BYTES_MAX || !permit.try_grow(piece.len()) {
            return Err(Code::ResponseTooLarge.because("a held response may begin with 1 MiB"));
        }
        body.extend_from_slice(&piece);
    }
    Ok(body.into())
}
