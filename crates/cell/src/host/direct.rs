//! An experiment: the host takes HTTP calls itself, with no core, lease or fence in between.
//!
//! An ordinary call with the header `x-direct-port` becomes the pattern for all calls on that port.
//! So this shows the most that moving HTTP into the hosts could gain.

use std::convert::Infallible;
use std::sync::Arc;

use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use tokio::sync::{mpsc, oneshot};
use torpor_model::activation::{Activation, Ending};

pub(super) type Direct = (Box<Activation>, oneshot::Sender<Ending>);

pub(super) fn port(activation: &Activation) -> Option<u16> {
    let (_, port) = activation.request.headers.iter().find(|it| it.0 == "x-direct-port")?;
    str::from_utf8(port).ok()?.parse().ok()
}

pub(super) async fn listen(port: u16, pattern: Activation, calls: mpsc::Sender<Direct>) {
    let (socket, pattern) = (tokio::net::TcpSocket::new_v4().unwrap(), Arc::new(pattern));
    socket.set_reuseport(true).unwrap();
    socket.bind(([127, 0, 0, 1], port).into()).unwrap();
    let listener = socket.listen(1024).unwrap();
    while let Ok((stream, _)) = listener.accept().await {
        stream.set_nodelay(true).unwrap();
        let (pattern, calls) = (pattern.clone(), calls.clone());
        let answer = move |request| answer(request, Box::new((*pattern).clone()), calls.clone());
        let (http, service) =
            (hyper::server::conn::http1::Builder::new(), hyper::service::service_fn(answer));
        tokio::spawn(http.serve_connection(TokioIo::new(stream), service));
    }
}

async fn answer(
    request: http::Request<Incoming>,
    mut activation: Box<Activation>,
    calls: mpsc::Sender<Direct>,
) -> Result<http::Response<Full<bytes::Bytes>>, Infallible> {
    let lease = &mut activation.lease;
    let far = crate::now() + std::time::Duration::from_secs(30);
    (lease.turn_by, lease.start_by, lease.deadline) = (far, far, far);
    activation.request.headers.clear();
    activation.request.target = request.uri().path().into();
    activation.request.body = request.collect().await.unwrap_or_default().to_bytes();
    let (sender, ending) = oneshot::channel();
    calls.send((activation, sender)).await.unwrap();
    let Ok(Ending::Answered(response)) = ending.await else {
        return Ok(http::Response::builder().status(502).body(Full::default()).unwrap());
    };
    let head = http::Response::builder().status(response.status);
    let head = response.headers.iter().fold(head, |head, it| head.header(&it.0, &it.1[..]));
    Ok(head.body(Full::new(response.body)).unwrap())
}
