//! Seeded components whose one export, `state`, gives a hash of all that an image decides.
//!
//! One seed settles the code and another the data, so that uploads can share a skeleton.

use std::fmt::Write;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

const PAGE_BYTES: u32 = 1 << 16;

pub fn component(code_seed: u64, data_seed: u64) -> Vec<u8> {
    let code = &mut Random::seed_from_u64(code_seed);
    let data = &mut Random::seed_from_u64(data_seed ^ code_seed.rotate_left(32));
    let pages_min = code.random_range(1..4);
    let pages = pages_min + data.random_range(0..3);
    let pages_max = if code.random() { "7" } else { "" };
    let step = code.random::<u32>() | 1;
    // Both starts read the image and write to it, so they show if it comes late.
    let start = |wanted: bool| match wanted {
        true => {
            "(func $start (i32.store (i32.const 4) (i32.rotl (i32.load (i32.const 4)) (i32.const 3)))) (start $start)"
        }
        false => "",
    };
    let (main_start, adapter_start) = (start(code.random()), start(code.random()));
    let imports = if code.random() { r#"(import "shim" "zero" (func (result i32)))"# } else { "" };
    let globals = code.random_range(1..7);
    let (mut definitions, mut sum) = (String::new(), String::new());
    for index in 0..globals {
        let value: i32 = if globals <= 4 { data.random() } else { code.random() };
        write!(definitions, "(global (mut i32) (i32.const {value}))").unwrap();
        write!(sum, "(i32.mul (i32.const 31)) (i32.add (global.get {index}))").unwrap();
    }
    let late_data = if code.random() { r#"(data (i32.const 9) "late")"# } else { "" };
    let (segments, bystanders) = (segments(code, data, pages), bystanders(code));
    let note = |data: &mut Random| match data.random_range(0..3) {
        0 => String::new(),
        length => format!(r#"(@custom "note" "{}")"#, "n".repeat(length * 100)),
    };
    let notes = [note(data), note(data), note(data)];
    let text = format!(
        r#"(component $outer {} {bystanders}
  (core module $shim (func (export "zero") (result i32) i32.const 0))
  (core instance $shim (instantiate $shim))
  (core module $main {imports} {} (memory (export "memory") {pages} {pages_max}) {main_start}
    (global $grown (mut i32) (i32.const 0))
    (func (export "hash") (result i32) (local $at i32) (local $hash i32)
      (global.set $grown (i32.add (memory.grow (i32.const 1)) (memory.grow (i32.const 2))))
      (loop
        (local.set $hash (i32.rotl (i32.mul (i32.const {step})
          (i32.add (local.get $hash) (i32.load (local.get $at)))) (i32.const 5)))
        (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 4)))
          (i32.shl (memory.size) (i32.const 16)))))
      (i32.add (local.get $hash) (global.get $grown)))
    {segments})
  (core instance $main (instantiate $main (with "shim" (instance $shim))))
  (core module $adapter (import "main" "memory" (memory {pages_min}))
    (import "main" "hash" (func $hash (result i32))) {definitions} {adapter_start} {late_data}
    (func (export "state") (result i32) (call $hash) {sum}))
  (core instance $again (export "memory" (memory $main "memory")) (export "hash" (func $main "hash")))
  (core instance $adapter (instantiate $adapter (with "main" (instance $again))))
  (type $state (func (result u32)))
  (func $state (type $state) (canon lift (core func $adapter "state") (memory (core memory $main "memory"))))
  (component $wrap {} (import "inner" (func $inner (type $state))) (export "state" (func $inner)))
  (instance $wrap (instantiate $wrap (with "inner" (func $state))))
  (export "state" (func $wrap "state")))"#,
        notes[0], notes[1], notes[2]
    );
    wat::parse_str(&text).unwrap_or_else(|error| panic!("{error}"))
}

/// Disjoint and in any order. Most of the bytes follow from the code, as a real snapshot's do.
fn segments(code: &Random, data: &mut Random, pages: u32) -> String {
    let mut common = vec![0; (pages * PAGE_BYTES) as usize];
    code.clone().fill(&mut common[..]);
    let mut cuts = vec![0, 8, 8, pages * PAGE_BYTES];
    cuts.extend((0..data.random_range(0..12)).map(|_| data.random_range(0..=pages * PAGE_BYTES)));
    cuts.sort_unstable();
    let mut segments = Vec::new();
    for cut in cuts.windows(2) {
        let mut bytes = common[cut[0] as usize..cut[1] as usize].to_vec();
        match data.random_range(0..8) {
            0 | 1 if cut[0] > 0 => continue,
            2 => bytes.fill(0),
            3 => data.fill(&mut bytes[..]),
            _ => bytes.iter_mut().step_by(data.random_range(1..999)).for_each(|byte| *byte ^= 1),
        }
        let escaped = bytes.iter().flat_map(|byte| [b'\\', hex(byte >> 4), hex(byte & 15)]);
        let escaped = String::from_utf8(escaped.collect()).unwrap();
        segments.push(format!(r#"(data (i32.const {}) "{escaped}")"#, cut[0]));
    }
    segments.shuffle(data);
    segments.concat()
}

fn hex(digit: u8) -> u8 {
    b"0123456789abcdef"[usize::from(digit)]
}

/// Items that use every index space which the rewrite shifts, from every kind of scope.
fn bystanders(code: &mut Random) -> String {
    const ITEMS: [&str; 7] = [
        "(core type $m# (module)) (component (import \"m\" (core module (type $m#))))",
        "(core type $f# (func)) (core type (module (alias outer $outer $f# (type $f)) (export \"f\" (func (type $f)))))",
        "(type $a# (list u8)) (type (instance (alias outer $outer $a# (type $a)) (export \"a\" (type (eq $a)))))",
        "(core module $d# (func (export \"d\") (param i32))) (core instance $d# (instantiate $d#))
         (type $r# (resource (rep i32) (dtor (core func $d# \"d\")))) (core func (canon resource.new $r#))",
        "(type $s# (stream u8)) (core func (canon stream.cancel-read $s#)) (core func (canon stream.cancel-write $s#))",
        "(type $u# (future u8)) (core func (canon future.cancel-read $u#)) (core func (canon future.cancel-write $u#))",
        "(component (core module $n (global (mut i32) (i32.const 1))) (core instance (instantiate $n)))",
    ];
    let count = code.random_range(0..6);
    let item =
        |index: u32| ITEMS[code.random_range(0..ITEMS.len())].replace('#', &index.to_string());
    (0..count).map(item).collect()
}
