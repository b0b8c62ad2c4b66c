//! The driver's side of a call for a file: a task in its node's process, which stops when that does.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use torpor_check::history::Run;
use torpor_core::event::{Event, RequestId};
use torpor_files::{Host, Read};
use torpor_model::activation::{ActivationId, Ending, Finished, HostId, Responded};
use torpor_model::call::Response;
use torpor_model::files::FileOrder;
use torpor_model::limits::TIMEOUT_MAX;
use torpor_model::stream::{Duplex, Frame, Writer};
use torpor_model::{Digest, Executed, Instant};
use torpor_state::map::NodeId;

use super::PAGE;
use crate::dice::{ms, us};
use crate::guests::{call_of, sign};
use crate::observer::node_index;
use crate::process::Input;
use crate::rare::Rare;
use crate::streams::STREAM_HEADER;
use crate::world::World;

pub type FileCalls = BTreeMap<ActivationId, FileCall>;

pub struct FileCall {
    order: Rc<FileOrder>,
    ordered: Instant,
    task: Pin<Box<dyn Future<Output = Ending>>>,
    mailbox: Rc<RefCell<Mailbox>>,
    has_head: bool,
}

#[derive(Default)]
struct Mailbox {
    /// What the task has asked for since it was last polled.
    requests: Vec<Request>,
    read: Option<Option<Bytes>>,
    repaired: Option<bool>,
    /// Of the latest request for a repair.
    repair_number: u64,
    duplex: Duplex,
    is_cancelled: bool,
}

enum Request {
    Read(Read),
    Repair(Digest, Instant),
    SendHead(Response),
    Send(Frame),
}

struct Task(Rc<RefCell<Mailbox>>);

impl Task {
    async fn until<T>(&self, mut find: impl FnMut(&mut Mailbox) -> Option<T>) -> T {
        poll_fn(|_| find(&mut self.0.borrow_mut()).map_or(Poll::Pending, Poll::Ready)).await
    }

    fn ask(&self, request: Request) {
        self.0.borrow_mut().requests.push(request);
    }
}

impl Host for Task {
    async fn read(&mut self, read: Read) -> Option<Bytes> {
        self.ask(Request::Read(read));
        self.until(|it| it.read.take()).await
    }

    async fn repair(&mut self, name: Digest, until: Instant) -> bool {
        self.0.borrow_mut().repaired = None;
        self.ask(Request::Repair(name, until));
        self.until(|it| it.repaired.take()).await
    }

    fn send_head(&mut self, head: Response) {
        self.ask(Request::SendHead(head));
    }

    async fn writer<T>(&mut self, mut work: impl FnMut(&mut Writer) -> Option<T>) -> T {
        self.until(|Mailbox { duplex, requests, .. }| {
            loop {
                let (done, asked) = (work(&mut duplex.writer), requests.len());
                requests.extend(std::iter::from_fn(|| duplex.transmit()).map(Request::Send));
                if done.is_some() || requests.len() == asked {
                    return done;
                }
            }
        })
        .await
    }
}

impl World {
    pub fn serve_files(&mut self, node: NodeId, order: FileOrder) {
        let (id, order, mailbox) = (order.id, Rc::new(order), Rc::default());
        let (own_order, mut host) = (order.clone(), Task(Rc::clone(&mailbox)));
        let task = Box::pin(async move { torpor_files::serve(&own_order, &mut host).await });
        let call = FileCall { order, ordered: self.now, task, mailbox, has_head: false };
        self.process(node).file_calls.insert(id, call);
        self.poll_file_call(node, id, |_| {});
    }

    pub fn cancel_file_call(&mut self, node: NodeId, id: ActivationId) {
        self.poll_file_call(node, id, |it| it.is_cancelled = true);
    }

    pub fn pass_to_file_call(&mut self, node: NodeId, id: ActivationId, frame: Frame) {
        self.poll_file_call(node, id, |it| it.duplex.receive(frame));
    }

    pub fn report_repair(&mut self, node: NodeId, id: ActivationId, is_whole: bool) {
        self.poll_file_call(node, id, |it| it.repaired = Some(is_whole));
    }

    fn poll_file_call(&mut self, node: NodeId, id: ActivationId, news: impl FnOnce(&mut Mailbox)) {
        let Some(mut call) = self.process(node).file_calls.remove(&id) else { return };
        news(&mut call.mailbox.borrow_mut());
        if call.mailbox.borrow().is_cancelled {
            return self.end_file_call(node, call, Ending::Cancelled);
        }
        let polled = call.task.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        let requests = std::mem::take(&mut call.mailbox.borrow_mut().requests);
        requests.into_iter().for_each(|request| self.do_for_file_call(node, &mut call, request));
        match polled {
            Poll::Ready(ending) => self.end_file_call(node, call, ending),
            Poll::Pending => _ = self.process(node).file_calls.insert(id, call),
        }
    }

    fn do_for_file_call(&mut self, node: NodeId, call: &mut FileCall, request: Request) {
        let FileOrder { id, listing, ref service, request: ref asked, .. } = *call.order;
        match request {
            Request::Read(read) => {
                let longest = self.dice.weighted(&[(30, ms(1)), (1, ms(500))]);
                let delay = self.dice.scale(us(20), longest);
                self.when_awake_after(node, delay, move |world| {
                    let is_whole = world.machines[node].disk.contents().code.is_whole(read.name);
                    let bytes = world.components.sites.read(&read).filter(|_| is_whole);
                    world.poll_file_call(node, id, |it| it.read = Some(bytes));
                });
            }
            Request::Repair(name, until) => {
                self.reach(Rare::FilesLacked);
                self.tell(node, Event::FilesLack(id, name));
                let (number, wait) = (self.next_id(), TIMEOUT_MAX.0.min(until - self.clock(node)));
                call.mailbox.borrow_mut().repair_number = number;
                self.when_awake_after(node, wait, move |world| {
                    world.poll_file_call(node, id, |it| {
                        it.repaired = it.repaired.or((it.repair_number == number).then_some(false));
                    });
                });
            }
            Request::Send(frame) => {
                self.give(node, Input::GuestFrame(HostId::FILES, id.into(), frame));
            }
            Request::SendHead(mut response) => {
                let bytes = self.components.sites.file(listing, &asked.target).len() as u64;
                self.observe_stream_start(call_of(asked), node, service);
                self.observe_declared_length(call_of(asked), bytes);
                response.headers.push(STREAM_HEADER, "");
                let (waited, wake, run) = Default::default();
                let head = Responded { id, response, is_head: true, waited, wake, run };
                self.tell(node, Event::Responded(HostId::FILES, head));
                call.has_head = true;
            }
        }
    }

    fn end_file_call(&mut self, node: NodeId, call: FileCall, mut ending: Ending) {
        let FileOrder { id, listing, ref request, .. } = *call.order;
        let is_page = request.target == PAGE;
        let file = if is_page {
            Bytes::new()
        } else {
            self.components.sites.file(listing, &request.target).clone()
        };
        // The history has no streams, so none is billed.
        let is_download = self.is_stream(RequestId(call_of(request)));
        match &mut ending {
            Ending::Answered(response) if call.has_head => {
                response.headers.push(STREAM_HEADER, "");
                self.observe_stream_success(call_of(request), file.len() as u64);
            }
            Ending::Answered(response) => {
                if (response.status, &response.body) != (200, &file) {
                    self.fail("WrongFile", format_args!("{:?} got {response:?}", call.order));
                }
                let (version, nonce) = self.record_file_call(node, &call);
                sign(response, (&call.order.service, request), version, nonce);
                self.count_ending("file: read".into());
            }
            Ending::Failed(problem) if problem.executed == Executed::No => {}
            Ending::NoFile if !is_page => {
                self.fail("WrongFile", format_args!("{:?} got none", call.order))
            }
            Ending::NoFile => self.count_ending("file: none".into()),
            _ if is_download => {}
            _ => _ = self.record_file_call(node, &call),
        }
        let (waited, run, cpu) = (Duration::ZERO, Duration::ZERO, us(50));
        let memory_bytes = if is_download { 0 } else { 1 << 10 };
        let finished = Finished { id, ending, waited, wake: None, run, cpu, memory_bytes };
        self.tell(node, Event::Finished(HostId::FILES, finished));
    }

    /// Returns the version and the nonce of its run.
    fn record_file_call(&mut self, node: NodeId, call: &FileCall) -> (u64, u64) {
        let FileOrder { listing, generation, ref service, ref request, .. } = *call.order;
        let (version, nonce) = (self.components.sites.version(listing), self.next_id());
        let run = Run {
            service: service.clone(),
            call: call_of(request),
            holder: node_index(node),
            generation,
            version,
            secret: None,
            reads_files: true,
            nonce,
            start: call.ordered,
            end: self.now,
            // No fence keeps a frozen node from reading a file. Only its result has one.
            unwarned: true,
            acted: None,
        };
        self.observe_run(node, call.order.response_bytes_max, nonce, run.into());
        (version, nonce)
    }
}
