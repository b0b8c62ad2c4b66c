//! The shortener's data. It answers only the service `front`, and its own schedule.
//!
//! | Request | Answer |
//! |---|---|
//! | `POST /links` with a URL | 201 with the link's code |
//! | `POST /links/CODE/visits` | 200 with the URL, or 404 |
//! | `POST /report`, by the schedule | Sends the totals to `report_url`, with the secret `report_token` |

mod http;

use std::error::Error;

use wasi::keyvalue::store::{self, Bucket};
use wasi::keyvalue::{atomics, batch};

use crate::http::Request;

wit_bindgen::generate!({ path: "../../wit", generate_all });

const URL_BYTES_MAX: usize = 2048;
/// The keys of the two counters. Links are under `link:CODE`.
const LINKS: &str = "links";
const VISITS: &str = "visits";

type Answer = Result<(u16, String), Box<dyn Error>>;

fn answer(request: &Request) -> Answer {
    // Only Torpor sets `Torpor-*` headers, so these can be believed.
    let from_front = request.header("torpor-caller") == Some("front");
    let from_schedule = request.header("torpor-schedule").is_some();
    let data = || store::open("default");
    match request.path.split('/').collect::<Vec<_>>()[1..] {
        ["links"] if from_front => shorten(&data()?, request.body.trim()),
        ["links", code, "visits"] if from_front => visit(&data()?, code),
        ["report"] if from_schedule => report(&data()?),
        _ => Ok((403, "ask the service `front`".into())),
    }
}

fn shorten(data: &Bucket, url: &str) -> Answer {
    let is_web = url.starts_with("https://") || url.starts_with("http://");
    if !is_web || url.len() > URL_BYTES_MAX || !url.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Ok((400, format!("send an http or https URL of up to {URL_BYTES_MAX} bytes")));
    }
    let code = format!("{:x}", atomics::increment(data, LINKS, 1)?);
    data.set(&format!("link:{code}"), url.as_bytes())?;
    println!("made {code}");
    Ok((201, code))
}

fn visit(data: &Bucket, code: &str) -> Answer {
    let Some(url) = data.get(&format!("link:{code}"))? else {
        return Ok((404, "there is no such link".into()));
    };
    // A visitor is worth more than the count of visitors.
    if let Err(error) = atomics::increment(data, VISITS, 1) {
        eprintln!("a visit may not be counted: {error}");
    }
    Ok((200, String::from_utf8(url)?))
}

fn report(data: &Bucket) -> Answer {
    let setting = |name| -> Result<String, Box<dyn Error>> {
        Ok(wasi::config::store::get(name)?.ok_or(format!("{name} is not set"))?)
    };
    let totals = batch::get_many(data, &[LINKS.into(), VISITS.into()])?;
    let field = |(name, count): (String, Option<Vec<u8>>)| {
        format!("\"{name}\":{}", count.as_deref().unwrap_or(b"0").escape_ascii())
    };
    let json = format!("{{{}}}", totals.into_iter().map(field).collect::<Vec<_>>().join(","));
    let status = http::post_json(&setting("report_url")?, &setting("report_token")?, &json)?;
    println!("reported {json}: {status}");
    Ok((status, json))
}
