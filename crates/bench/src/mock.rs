//! A stand-in for a node, whose every step a test decides. It blocks, so it needs a thread.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use torpor_model::Code;
use torpor_model::call::header::OUTCOME;

pub struct Listener(TcpListener);

pub struct Client(BufReader<TcpStream>);

impl Listener {
    pub fn bind() -> Listener {
        Listener(TcpListener::bind("127.0.0.1:0").unwrap())
    }

    pub fn address(&self) -> SocketAddr {
        self.0.local_addr().unwrap()
    }

    pub fn accept(&self) -> Client {
        Client(BufReader::new(self.0.accept().unwrap().0))
    }
}

impl Client {
    /// Reads one that has no body.
    pub fn read_request(&mut self) {
        assert!((&mut self.0).lines().any(|line| line.unwrap().is_empty()));
    }

    pub fn refuse(&mut self) {
        let body = serde_json::to_string(&Code::Overloaded.because("")).unwrap();
        let (status, length) = (Code::Overloaded.status(), body.len());
        let head = format!("HTTP/1.1 {status} \r\n{OUTCOME}: refusal\r\ncontent-length: {length}");
        self.0.get_mut().write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    }
}
