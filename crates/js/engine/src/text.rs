//! Encodings of text, and URLs.

use data_url::DataUrl;
use encoding_rs::{DecoderResult, Encoding};
use rquickjs::convert::List;
use url::{Url, quirks};

use crate::values::{Bytes, Closure, OrThrow, Result, closure, export};

export!(
    data_url(url),
    decode(bytes),
    decoder(label, is_fatal, keeps_bom),
    encode(text),
    find_all(haystack, needle),
    media_type(text),
    parse_query(query),
    parse_url(text, base),
    set_url_part(url, part, value),
    write_query(pairs),
);

fn encode(text: String) -> Result<Bytes> {
    Ok(Bytes(text.into()))
}

fn decode(bytes: Bytes) -> Result<String> {
    Ok(encoding_rs::UTF_8.decode_with_bom_removal(&bytes).0.into())
}

/// The encoding's name, and a function from the next bytes, and whether they are the last, to text.
fn decoder(
    label: String,
    is_fatal: bool,
    keeps_bom: bool,
) -> Result<Option<List<(String, Closure)>>> {
    let Some(encoding) = Encoding::for_label_no_replacement(label.as_bytes()) else {
        return Ok(None);
    };
    let mut unfinished = None;
    let mut decode = move |bytes: Bytes, is_last: bool| {
        let mut decoder = unfinished.take().unwrap_or_else(|| match keeps_bom {
            true => encoding.new_decoder_without_bom_handling(),
            false => encoding.new_decoder_with_bom_removal(),
        });
        let room = decoder.max_utf8_buffer_length(bytes.len()).ok_or("the text is too long")?;
        let mut text = String::with_capacity(room);
        if !is_fatal {
            _ = decoder.decode_to_string(&bytes, &mut text, is_last);
        } else if let (DecoderResult::Malformed(..), _) =
            decoder.decode_to_string_without_replacement(&bytes, &mut text, is_last)
        {
            Err(format!("the bytes are not valid {}", encoding.name()))?;
        }
        unfinished = (!is_last).then_some(decoder);
        Ok(text)
    };
    let decode = closure!(move |bytes, is_last| OrThrow(decode(bytes, is_last)));
    Ok(Some(List((encoding.name().to_lowercase(), decode))))
}

fn find_all(haystack: Bytes, needle: Bytes) -> Result<Vec<usize>> {
    Ok(memchr::memmem::find_iter(&haystack, &*needle).collect())
}

/// In its normal form.
fn media_type(text: String) -> Result<Option<String>> {
    Ok(text.parse::<data_url::mime::Mime>().ok().map(|it| it.to_string()))
}

fn data_url(url: String) -> Result<List<(String, Bytes)>> {
    let url = DataUrl::process(&url)?;
    Ok(List((url.mime_type().to_string(), Bytes(url.decode_to_vec()?.0))))
}

/// In the order of `PARTS` in `web/urls.ts`.
fn parts(url: &Url) -> Vec<String> {
    use quirks::*;
    let settable =
        [href, protocol, username, password, host, hostname, port, pathname, search, hash];
    settable.iter().map(|part| part(url).into()).chain([origin(url)]).collect()
}

fn parse_url(text: String, base: Option<String>) -> Result<Option<Vec<String>>> {
    let url = base.map_or_else(|| Url::parse(&text), |base| Url::parse(&base)?.join(&text));
    Ok(url.ok().as_ref().map(parts))
}

/// As in browsers, a bad value changes nothing, unless it is for the whole URL.
fn set_url_part(url: String, part: String, value: String) -> Result<Vec<String>> {
    let (url, value) = (&mut Url::parse(&url)?, &value);
    match &*part {
        "protocol" => _ = quirks::set_protocol(url, value),
        "username" => _ = quirks::set_username(url, value),
        "password" => _ = quirks::set_password(url, value),
        "host" => _ = quirks::set_host(url, value),
        "hostname" => _ = quirks::set_hostname(url, value),
        "port" => _ = quirks::set_port(url, value),
        "pathname" => quirks::set_pathname(url, value),
        "search" => quirks::set_search(url, value),
        "hash" => quirks::set_hash(url, value),
        _ => quirks::set_href(url, value)?,
    }
    Ok(parts(url))
}

fn parse_query(query: String) -> Result<Vec<List<(String, String)>>> {
    Ok(url::form_urlencoded::parse(query.as_bytes()).into_owned().map(List).collect())
}

fn write_query(pairs: Vec<List<(String, String)>>) -> Result<String> {
    let mut query = url::form_urlencoded::Serializer::new(String::new());
    Ok(query.extend_pairs(pairs.into_iter().map(|List(pair)| pair)).finish())
}
