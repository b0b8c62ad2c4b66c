//! Uses sockets as the lines of its request say. It answers with a line for each that has a result,
//! and stops at the first error.

mod tour;

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use wasip2::http::types::{
    Fields, IncomingRequest, OutgoingBody, OutgoingResponse, ResponseOutparam,
};

/// A command works on the last connection that is open.
fn run(line: &str, open: &mut Vec<TcpStream>) -> io::Result<Option<String>> {
    let (command, argument) = line.split_once(' ').unwrap_or((line, ""));
    let number = || argument.parse::<u64>().expect("a number");
    let last = || open.last().expect("a connection");
    match command {
        "connect" => open.push(TcpStream::connect(argument)?),
        "lookup" => _ = (argument, 0).to_socket_addrs()?,
        "listen" => _ = TcpListener::bind(argument)?,
        "udp" => _ = UdpSocket::bind(argument)?,
        "write" => last().write_all(argument.as_bytes())?,
        "fill" => (0..number()).try_for_each(|it| last().write_all(&[it as u8; 1 << 16]))?,
        "read" => return io::read_to_string(last().take(number())).map(Some),
        "count" => return Ok(Some(io::copy(&mut last(), &mut io::sink())?.to_string())),
        "ping" => (0..number())
            .try_for_each(|_| last().write_all(b".").and_then(|()| last().read_exact(&mut [0])))?,
        "tick" => loop {
            last().write_all(b".")?;
            std::thread::sleep(Duration::from_millis(number()));
        },
        "timeout" => last().set_read_timeout(Some(Duration::from_millis(number())))?,
        "shutdown" => last().shutdown(Shutdown::Write)?,
        "close" => _ = open.pop(),
        "orphan" => tour::orphan(),
        "tour" => return Ok(Some(tour::run(number() as u16))),
        _ => panic!("{command} is no command"),
    }
    Ok(None)
}

struct Dial;
wasip2::http::proxy::export!(Dial);

impl wasip2::exports::http::incoming_handler::Guest for Dial {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let body = request.consume().unwrap();
        let script = io::read_to_string(body.stream().unwrap()).unwrap();
        let (mut open, mut results) = (Vec::new(), Vec::new());
        let ran =
            script.lines().try_for_each(|line| run(line, &mut open).map(|it| results.extend(it)));
        results.extend(ran.err().map(|error| format!("error: {error}")));
        // What the script has not closed is left to the host.
        std::mem::forget(open);

        let response = OutgoingResponse::new(Fields::new());
        let body = response.body().unwrap();
        ResponseOutparam::set(out, Ok(response));
        body.write().unwrap().write_all(results.join("\n").as_bytes()).unwrap();
        OutgoingBody::finish(body, None).unwrap();
    }
}
