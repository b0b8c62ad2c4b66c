//! HTTP/2's header compression (RFC 7541), for fields of any bytes at all.
//!
//! The table lasts as long as the connection, so every block must be decoded whole and in order.

use httlib_hpack::table::Table;

/// The protocol's default, which the node does not change.
const TABLE_BYTES_MAX: u32 = 4096;
const HUFFMAN: u8 = 0x80;
/// No code has over 30 bits, so a string that takes this many bytes is too large for the table.
const LONG_BYTES: usize = 4 * TABLE_BYTES_MAX as usize;

pub(super) struct Decoder(Table<'static>);

impl Default for Decoder {
    fn default() -> Decoder {
        Decoder(Table::with_dynamic_size(TABLE_BYTES_MAX))
    }
}

impl Decoder {
    /// Shows `field` each name and value. None if the block is not valid, after which no later one is.
    pub fn decode(&mut self, mut block: &[u8], mut field: impl FnMut(&[u8], &[u8])) -> Option<()> {
        let (Decoder(table), block) = (self, &mut block);
        while let Some(0x20..0x40) = block.first() {
            let bytes = integer(block, 5).filter(|bytes| *bytes <= TABLE_BYTES_MAX)?;
            table.update_max_dynamic_size(bytes);
        }
        let (mut name_buffer, mut value_buffer) = (Vec::new(), Vec::new());
        while let Some(first) = block.first() {
            let (index, joins_table) = match first {
                0x80.. => {
                    let (name, value) = table.get(integer(block, 7)?)?;
                    field(name, value);
                    continue;
                }
                0x40..0x80 => (integer(block, 6)?, true),
                0x20..0x40 => return None,
                ..0x20 => (integer(block, 4)?, false),
            };
            let name = match index {
                0 => string(block, &mut name_buffer)?,
                _ => table.get(index)?.0,
            };
            let value = string(block, &mut value_buffer)?;
            field(name, value);
            if joins_table {
                table.insert(name.to_vec(), value.to_vec());
            }
        }
        Some(())
    }

    /// For the start of a block whose fields are not wanted. Returns a short start that does the same to the table.
    pub fn shorten(&mut self, mut block: &[u8]) -> Option<Vec<u8>> {
        loop {
            let (mut rest, mut shortened) = (block, Vec::new());
            if copy_field(&mut rest, &mut shortened).is_none() {
                return Some(shortened);
            }
            self.decode(&shortened, |_, _| {})?;
            block = rest;
        }
    }
}

/// Copies as much of the next field as has come, with its long strings cut. None if that is not all of it.
fn copy_field(block: &mut &[u8], to: &mut Vec<u8>) -> Option<()> {
    let (bits, has_value) = match block.first()? {
        0x80.. => (7, false),
        0x40..0x80 => (6, true),
        0x20..0x40 => (5, false),
        ..0x20 => (4, true),
    };
    let index = copy_integer(block, bits, to)?;
    let strings = if has_value { 1 + usize::from(index == 0) } else { 0 };
    for _ in 0..strings {
        let start = to.len();
        let length = copy_integer(block, 7, to)? as usize;
        let bytes = block.split_off(..length.min(block.len()))?;
        let kept = bytes.len().min(LONG_BYTES);
        if kept < bytes.len() {
            to.truncate(start);
            put_length(length - bytes.len() + kept, to);
        }
        to.extend_from_slice(&bytes[..kept]);
        (bytes.len() == length).then_some(())?;
    }
    Some(())
}

/// Copies all that is left, if no integer can be read.
fn copy_integer(block: &mut &[u8], bits: u32, to: &mut Vec<u8>) -> Option<u32> {
    let before = *block;
    let number = integer(block, bits);
    to.extend_from_slice(&before[..before.len() - number.map_or(0, |_| block.len())]);
    number
}

/// It begins in the low `bits` of the next byte.
fn integer(block: &mut &[u8], bits: u32) -> Option<u32> {
    let mask = (1 << bits) - 1;
    let mut number = u32::from(*block.split_off_first()?) & mask;
    if number < mask {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        number += u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn string<'a, 'b: 'a>(block: &mut &'b [u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let is_coded = block.first()? & HUFFMAN != 0;
    let length = integer(block, 7)? as usize;
    let bytes = block.split_off(..length)?;
    if !is_coded {
        return Some(bytes);
    }
    buffer.clear();
    // The shortest code has five bits.
    buffer.reserve(length * 8 / 5);
    super::huffman::decode(bytes, buffer)?;
    Some(buffer)
}

/// Writes a field that neither uses the table nor changes it.
pub(super) fn encode_plain(name: &[u8], value: &[u8], block: &mut Vec<u8>) {
    block.push(0);
    for string in [name, value] {
        put_length(string.len(), block);
        block.extend_from_slice(string);
    }
}

/// For a string that is not coded.
fn put_length(length: usize, block: &mut Vec<u8>) {
    block.push(length.min(0x7f) as u8);
    if let Some(mut rest) = length.checked_sub(0x7f) {
        while rest >= 0x80 {
            block.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        block.push(rest as u8);
    }
}

/// The fields that [`encode_plain`] wrote.
pub(super) fn plain_fields(mut block: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        block.split_off_first()?;
        let mut string = || integer(&mut block, 7).and_then(|it| block.split_off(..it as usize));
        Some((string()?, string()?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fields(decoder: &mut Decoder, block: &[u8]) -> Option<Vec<(Vec<u8>, Vec<u8>)>> {
        let mut fields = Vec::new();
        decoder.decode(block, |name, value| fields.push((name.to_vec(), value.to_vec())))?;
        Some(fields)
    }

    fn lines(decoder: &mut Decoder, block: &str) -> Option<String> {
        let line = |(name, value): (Vec<u8>, Vec<u8>)| {
            format!("{}={};", name.escape_ascii(), value.escape_ascii())
        };
        Some(fields(decoder, &hex::decode(block).unwrap())?.into_iter().map(line).collect())
    }

    #[test]
    fn later_blocks_use_the_table_until_it_is_emptied() {
        let decoder = &mut Decoder::default();
        assert_eq!(lines(decoder, "82904001610101").unwrap(), {
            r":method=GET;accept-encoding=gzip, deflate;a=\x01;"
        });
        assert_eq!(lines(decoder, "be7e0162bebf").unwrap(), r"a=\x01;a=b;a=b;a=\x01;");
        assert_eq!(lines(decoder, "0f2f01631f2f0164be").unwrap(), "a=c;a=d;a=b;");
        assert_eq!(lines(decoder, "203fe11f").unwrap(), "");
        assert_eq!(lines(decoder, "be"), None);
    }

    #[test]
    fn a_block_that_is_shortened_at_any_byte_leaves_the_same_table() {
        let mut long = Vec::new();
        encode_plain(b"n", &[b'v'; LONG_BYTES + 200], &mut long);
        let joining = [&[0x40], &long[1..]].concat();
        let block =
            [b"\x40\x01a\x01a", &joining[..], b"\x40\x01b\x01b\xbe", &long, b"\x7e\x01c"].concat();
        let cuts =
            (0..300).chain(LONG_BYTES..LONG_BYTES + 300).chain(block.len() - 300..block.len());
        for (start, rest) in cuts.map(|at| block.split_at(at)) {
            let decoder = &mut Decoder::default();
            let start = decoder.shorten(start).unwrap();
            assert!(start.len() < LONG_BYTES + 16);
            fields(decoder, &[&start, rest].concat()).unwrap();
            assert_eq!(lines(decoder, "bebf").unwrap(), "b=c;b=b;");
            assert_eq!(lines(decoder, "c0"), None);
        }
    }

    #[test]
    fn a_block_that_is_not_valid_is_refused() {
        let indexes = ["80", "be", "ffffffffffff01", "ff80"];
        let strings = ["00", "0001", "000161", "0181fe", "0184ffffffff"];
        for block in indexes.into_iter().chain(strings).chain(["3fe21f", "8220"]) {
            assert_eq!(lines(&mut Decoder::default(), block), None, "{block}");
        }
    }

    #[test]
    fn every_pair_of_bytes_survives_huffman_coding_at_every_alignment() {
        for (pair, padding) in (0..=u16::MAX).flat_map(|pair| (0..8).map(move |it| (pair, it))) {
            let (value, mut coded) =
                ([&b"00000000"[..padding], &pair.to_be_bytes()].concat(), vec![]);
            httlib_huffman::encode(&value, &mut coded).unwrap();
            let block = [&[0x01, HUFFMAN | coded.len() as u8], &coded[..]].concat();
            assert_eq!(fields(&mut Decoder::default(), &block).unwrap()[0].1, value);
        }
    }

    #[test]
    fn a_plain_field_of_any_length_is_read_back() {
        for length in [0, 126, 127, 128, 254, 255, 16_510, 16_511, 100_000] {
            let (value, mut block) = (vec![b'v'; length], Vec::new());
            encode_plain(b"n", &value, &mut block);
            assert_eq!(fields(&mut Decoder::default(), &block).unwrap(), [(b"n".to_vec(), value)]);
        }
    }
}
