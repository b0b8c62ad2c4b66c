//! Walks with large bodies, streams, connections and calls to services. The variable `flows` asks for these.
//!
//! Each step runs to an end that does not depend on when bytes arrive. Nothing is printed after the response.
//! `differential/peers.rs` of the cell's tests says what each name and port does.

#[cfg(not(feature = "p3"))]
pub mod p2;
#[cfg(feature = "p3")]
pub mod p3;
#[cfg(feature = "sockets")]
mod sockets;

use crate::Dice;
use crate::wasi::config::store as config;

const STEPS_MAX: usize = 7;
const SIZES: [usize; 7] = [0, 1, 100, 2048, 16_385, 70_000, 400_000];

/// Whether the service streams. None if the call asks for another kind of walk.
pub fn is_streaming() -> Option<bool> {
    config::get("flows").unwrap().map(|it| it == "streaming")
}

struct Peer {
    authority: String,
    /// The size of its answer, and how that is framed.
    target: String,
    /// Its head comes before the request's body is written.
    is_early: bool,
    /// It gets no body, as its refusal would race with the writes.
    refuses: bool,
}

impl Dice {
    fn peer(&mut self, is_streaming: bool) -> Peer {
        let name = self.pick(&["whole", "pieces", "pieces", "cut", "early", "refused"]);
        let domain = self.pick(&["test", "torpor.internal"]);
        let framing = self.pick(&["plain", "trailers", "declared"]);
        Peer {
            authority: format!("{name}.{domain}"),
            target: format!("/{}/{framing}", self.pick(&SIZES)),
            is_early: name == "early" && is_streaming,
            refuses: name == "refused",
        }
    }

    fn contents(&mut self) -> Vec<u8> {
        let first = self.below(256);
        (first..).take(self.pick(&SIZES)).map(|it| (it + it / 251) as u8).collect()
    }

    /// Mostly none, or the right one.
    fn length(&mut self, bytes: Option<usize>) -> Vec<(String, Vec<u8>)> {
        let declared = bytes.filter(|_| self.once_in(2)).map(|it| match self.below(8) {
            0 => it + 1,
            1 => it / 2,
            _ => it,
        });
        Vec::from_iter(declared.map(|it| ("content-length".into(), it.to_string().into())))
    }

    fn count(&mut self) -> usize {
        self.pick(&[1, 3000, 100_000, usize::MAX, usize::MAX])
    }
}

/// Short enough to print.
fn summed(bytes: &[u8]) -> (usize, u32) {
    (bytes.len(), bytes.iter().fold(0_u32, |sum, it| sum.wrapping_mul(31) ^ u32::from(*it)))
}
