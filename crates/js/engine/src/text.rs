//! Encodings of text, media types and `data:` URLs.

use data_url::DataUrl;
use encoding_rs::{DecoderResult, Encoding};
use rquickjs::convert::List;

use crate::values::{Bytes, Closure, OrThrow, Result, closure, export};

export!(
    data_url(url),
    decode(bytes),
    decoder(label, is_fatal, keeps_bom),
    encode(text),
    find_all(haystack, needle),
    media_type(text),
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
        let is_valid = if is_fatal {
            let read = decoder.decode_to_string_without_replacement(&bytes, &mut text, is_last);
            !matches!(read.0, DecoderResult::Malformed(..))
        } else {
            _ = decoder.decode_to_string(&bytes, &mut text, is_last);
            true
        };
        unfinished = (!is_last).then_some(decoder);
        if !is_valid {
            Err(format!("the bytes are not valid {}", encoding.name()))?;
        }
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
