//! A guest book in PostgreSQL, and a counter of its visits in Redis.

use std::env;
use std::io::{self, Write};

use anyhow::{Context, Result};
use redis::TypedCommands;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio_postgres_rustls::MakeRustlsConnect;
use wasip2::http::types::{
    Fields, IncomingRequest, Method, OutgoingBody, OutgoingResponse, ResponseOutparam,
};

fn answer(request: &IncomingRequest) -> Result<String> {
    if request.path_with_query().as_deref() == Some("/visits") {
        let url = env::var("redis_url").context("redis_url")?;
        let mut redis = redis::Client::open(url)?.get_connection()?;
        return Ok(format!("{}\n", redis.incr("visits", 1)?));
    }
    let mut database = connect()?;
    if let Method::Post = request.method() {
        let body = request.consume().expect("it is taken once");
        let text = io::read_to_string(body.stream().expect("it is taken once"))?;
        database.execute("INSERT INTO entries (text) VALUES ($1)", &[&text])?;
    }
    let rows = database.query_typed("SELECT text FROM entries ORDER BY id DESC LIMIT 10", &[])?;
    Ok(rows.iter().map(|row| row.get::<_, String>(0) + "\n").collect())
}

/// With `sslmode=require` in the URL, the server must have a certificate from `database_ca`.
fn connect() -> Result<postgres::Client> {
    let (mut roots, pem) = (rustls::RootCertStore::empty(), env::var("database_ca"));
    for certificate in CertificateDer::pem_slice_iter(pem.unwrap_or_default().as_bytes()) {
        roots.add(certificate?)?;
    }
    #[allow(deprecated, reason = "only for lacking post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider();
    let tls = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let url = env::var("database_url").context("database_url")?;
    Ok(postgres::Client::connect(&url, MakeRustlsConnect::new(tls))?)
}

struct Guestbook;
wasip2::http::proxy::export!(Guestbook);

impl wasip2::exports::http::incoming_handler::Guest for Guestbook {
    fn handle(request: IncomingRequest, out: ResponseOutparam) {
        let (status, text) = answer(&request).map(|text| (200, text)).unwrap_or_else(|error| {
            eprintln!("{error:#}");
            (503, "The guest book cannot be reached just now.\n".into())
        });
        let headers = [("content-type".into(), b"text/plain; charset=utf-8".into())];
        let response = OutgoingResponse::new(Fields::from_list(&headers).expect("valid headers"));
        response.set_status_code(status).expect("it is a status");
        let body = response.body().expect("it is taken once");
        ResponseOutparam::set(out, Ok(response));
        let written = body.write().expect("it is taken once").write_all(text.as_bytes());
        written.expect("the host reads the body");
        OutgoingBody::finish(body, None).expect("no length was declared");
    }
}
