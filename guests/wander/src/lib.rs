//! Makes random calls of its host, and prints what each gave. The request's path is the seed.
//!
//! It prints nothing that depends on time, on the numbers of handles or on how a stream is cut into
//! pieces. So two hosts that are both right print the same. Some seeds also break the rules.

use std::fmt::Debug;

/// Prints a step and what it gave, and gives that.
macro_rules! note {
    ($step:expr) => {
        crate::noted(stringify!($step), $step)
    };
}

/// Does one of the steps.
macro_rules! one_of {
    ($dice:expr; $($step:expr),* $(,)?) => {{
        let mut left = $dice.below([$(stringify!($step)),*].len()) as isize;
        $(left -= 1; if left == -1 { _ = $step; })*
    }};
}

#[macro_use]
mod shared;
mod flows;
#[cfg(not(feature = "p3"))]
mod p2;
#[cfg(feature = "p3")]
mod p3;

wit_bindgen::generate!({ path: "../../examples/wit", generate_all });

const STEPS_MAX: usize = 200;

fn noted<T: Debug>(step: &str, value: T) -> T {
    let (step, shown) = (step.replace('\n', " "), format!("{value:?}"));
    // A resource shows its handle, whose number is each host's own choice.
    let mut parts = shown.split("handle: ");
    let first = parts.next().unwrap_or_default().to_string();
    let shown = parts.fold(first, |all, it| all + it.trim_start_matches(char::is_numeric));
    let hash = shown.bytes().fold(0_u32, |hash, it| hash.wrapping_mul(31).wrapping_add(it.into()));
    println!("{step:.60} = {shown:.160} #{hash:x}");
    value
}

struct Dice(u64);

impl Dice {
    fn new(path: Option<String>) -> Dice {
        Dice(path.unwrap()[1..].parse().unwrap())
    }

    /// SplitMix64.
    fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    fn below(&mut self, end: usize) -> usize {
        (self.roll() % end as u64) as usize
    }

    fn once_in(&mut self, times: usize) -> bool {
        self.below(times) == 0
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())]
    }

    fn maybe<T>(&mut self, make: impl FnOnce(&mut Dice) -> T) -> Option<T> {
        (!self.once_in(6)).then(|| make(self))
    }

    fn several<T>(&mut self, mut make: impl FnMut(&mut Dice) -> T) -> Vec<T> {
        (0..self.below(4)).map(|_| make(self)).collect()
    }

    /// One of the words, now and then with any character put in.
    fn word(&mut self, words: &str) -> String {
        let mut word = self.pick(&Vec::from_iter(words.split(' '))).to_string();
        if self.once_in(8) {
            word.insert(self.below(word.len() + 1), self.below(0x84) as u8 as char);
        }
        word
    }

    fn bytes(&mut self) -> Vec<u8> {
        vec![b'a' + self.below(26) as u8; self.pick(&[0, 1, 2, 2, 4, 4, 100, 4096])]
    }
}
