//! Decodes the Huffman code of [HTTP/2's heads](super::hpack). The library's own decoder took a twelfth of a refusal.

use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;

static CODE: LazyLock<Code> = LazyLock::new(Code::new);

struct Code {
    /// Each word's bits, moved to the left, with its length and its symbol. In order.
    words: Vec<(u64, u8, u16)>,
    /// The length and the symbol of the first word that each byte can begin.
    by_first_byte: [(u8, u16); 256],
}

impl Code {
    fn new() -> Code {
        let word = |((length, bits), symbol)| (u64::from(bits) << (64 - length), length, symbol);
        let mut words = Vec::from_iter(ENCODE_TABLE.into_iter().zip(0..).map(word));
        words.sort_unstable();
        Code { by_first_byte: std::array::from_fn(|it| search(&words, (it as u64) << 56)), words }
    }

    fn first_word(&self, bits: u64) -> (u8, u16) {
        match self.by_first_byte[(bits >> 56) as usize] {
            word @ (..=8, _) => word,
            _ => search(&self.words, bits),
        }
    }
}

fn search(words: &[(u64, u8, u16)], bits: u64) -> (u8, u16) {
    let (_, length, symbol) = words[words.partition_point(|it| it.0 <= bits) - 1];
    (length, symbol)
}

/// None for the symbol of the end, or for padding that is not up to seven ones.
pub(super) fn decode(mut coded: &[u8], text: &mut Vec<u8>) -> Option<()> {
    let (code, mut bits, mut count) = (&*CODE, 0_u64, 0_u8);
    loop {
        while count <= 56
            && let Some(byte) = coded.split_off_first()
        {
            (bits, count) = (bits | u64::from(*byte) << (56 - count), count + 8);
        }
        let (length, symbol) = code.first_word(bits);
        if length > count {
            return (count < 8 && bits.leading_ones() == u32::from(count)).then_some(());
        }
        text.push(symbol.try_into().ok()?);
        (bits, count) = (bits << length, count - length);
    }
}
