//! The rewriter on generated, mutated and real components. The cell's tests also run the engines.

mod generate;
mod nesting;
mod oracle;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use torpor_model::Digest;
use torpor_split::{Base, Image, Split, Stored, Whole};

use self::oracle::{check, is_valid};

const REAL: [&[u8]; 4] = [
    include_bytes!("../../../../examples/hello/hello.wasm"),
    include_bytes!("../../../../examples/hello-p3/hello.wasm"),
    include_bytes!("../../../../guests/probe.wasm"),
    include_bytes!("../../../../guests/probe_p3.wasm"),
];

#[test]
fn uploads_that_differ_only_in_data_have_one_engine_and_read_back() {
    let mut engines = std::collections::BTreeSet::new();
    for seed in 0..60 {
        let [first, second] = [1, 2].map(|data| generate::component(seed, data));
        assert!(first != second && is_valid(&first), "seed {seed}");
        let engine = check(&first, &second).unwrap();
        assert!(check(&second, &first).unwrap() == engine, "seed {seed}");
        assert!(engines.insert(engine), "seed {seed} has code of its own");
        seed_fuzzer(&Split::of(&first).unwrap().skeleton);
    }
}

#[test]
fn real_components_split() {
    for upload in REAL {
        assert!(check(upload, REAL[0]).unwrap().len() < upload.len());
    }
    assert_eq!(check(include_bytes!("../../../../guests/composed.wasm"), &[]), Err(Whole::Nested));
}

#[test]
fn a_mutated_upload_is_refused_or_keeps_every_property() {
    let originals = [
        around("(memory 1 2) (data (i32.const 5) \"data\") (@custom \"a\" \"b\")", ""),
        REAL[0].to_vec(),
    ];
    let (mut split, mut refused) = (0, 0);
    for seed in 0..6000 {
        let random = &mut Random::seed_from_u64(seed);
        let original = &originals[usize::from(seed % 20 == 0)];
        let mut upload = original.clone();
        let at = random.random_range(0..upload.len());
        match random.random_range(0..8) {
            0 => upload.truncate(at),
            1 => upload.insert(at, random.random()),
            2 => upload[at] = random.random(),
            _ => upload[at] ^= 1 << random.random_range(0..8),
        }
        *if check(&upload, original).is_ok() { &mut split } else { &mut refused } += 1;
    }
    assert!(split > 100 && refused > 100, "{split} split and {refused} were refused");
}

fn around(module: &str, after: &str) -> Vec<u8> {
    let text = format!(
        "(component $c (core module $m {module}) (core instance (instantiate $m)) {after})"
    );
    wat::parse_str(text).inspect(|upload| seed_fuzzer(upload)).unwrap()
}

/// `fuzz/run` starts from the components of these tests.
fn seed_fuzzer(upload: &[u8]) {
    if let Some(corpus) = std::env::var_os("CORPUS") {
        std::fs::write(std::path::Path::new(&corpus).join(Digest::of(upload).hex()), upload)
            .unwrap();
    }
}

#[test]
fn empty_passive_segments_change_no_engine() {
    let plain = around("(memory 1) (data (i32.const 0) \"x\")", "");
    let snapshot = around("(memory 1) (data) (data) (data (i32.const 9) \"y\") (data)", "");
    assert!(check(&snapshot, &plain).unwrap() == check(&plain, &snapshot).unwrap());
}

#[test]
fn what_cannot_be_proved_safe_stays_whole() {
    let adapter = "(core module $a (global (mut i32) (i32.const 1)))";
    let cases = [
        ("", "", Whole::Memories),
        ("(memory 1) (memory 1)", "", Whole::Memories),
        ("(memory 1)", "(core module (memory 1))", Whole::Memories),
        ("(memory i64 1)", "", Whole::UnusualMemory),
        ("(memory 1 1 shared)", "", Whole::UnusualMemory),
        ("(memory 1 (pagesize 1))", "", Whole::UnusualMemory),
        ("", "(component (core module (memory 1)))", Whole::Nested),
        ("(memory 1)", "(core instance (instantiate $m))", Whole::Instances),
        ("(memory 1)", adapter, Whole::Instances),
        ("(memory 1)", "(export \"m\" (core module $m))", Whole::Instances),
        ("(memory 1)", "(component (alias outer $c $m (core module)))", Whole::Instances),
        ("(memory 1)", "(import \"m\" (core module))", Whole::Instances),
        ("(memory 1) (data \"x\")", "", Whole::UnusualSegment),
        (
            "(memory 1) (data (offset (i32.add (i32.const 1) (i32.const 1))))",
            "",
            Whole::UnusualSegment,
        ),
        ("(memory 1) (data (i32.const 0) \"ab\") (data (i32.const 1) \"c\")", "", Whole::Overlap),
        ("(memory 1) (data (i32.const 65536) \"x\")", "", Whole::OutOfBounds),
        ("(memory 2000) (data (i32.const 0x4000000) \"x\")", "", Whole::OutOfBounds),
        ("(memory 1) (data (i32.const 0) \"x\") (func (data.drop 0))", "", Whole::Invalid),
    ];
    for (module, after, why) in cases {
        let upload = around(module, after);
        assert!(is_valid(&upload), "{module} {after}");
        assert_eq!(check(&upload, &[]), Err(why), "{module} {after}");
    }
}

#[test]
fn only_what_two_tenants_uploaded_becomes_public() {
    let upload = |secret: &str| {
        let (common, secret) = ("c".repeat(640), secret.repeat(64));
        around(
            &format!(
                r#"(memory 1) (data (i32.const 0) "{common}{secret}") (@custom "s" "{secret}")"#
            ),
            "",
        )
    };
    let has = |bytes: Vec<u8>, letter| bytes.windows(16).any(|window| window == [letter; 16]);
    let (uploads, engine) = (["x", "y"].map(upload), Digest([0; 32]));
    let [first, second] = uploads.each_ref().map(|upload| Split::of(upload).unwrap());
    let [a, b, c] = ["a", "b", "c"].map(|tenant| tenant.parse().unwrap());

    let private = Base::new(None, &first, engine, &a);
    assert!(private.serves(&second, &a) && !private.serves(&second, &b));
    let public = Base::new(Some(&private), &second, engine, &b);
    assert!(public.replaces(&private) && public.serves(&first, &c));
    let stored = || [public.memory.encode(), public.notes.encode()].concat();
    assert_eq!([b'c', b'x', b'y'].map(|letter| has(stored(), letter)), [true, false, false]);
    assert!(!has(first.skeleton.clone(), b'x') && !has(first.skeleton.clone(), b'c'));
    assert_eq!(Image::new(&first, &public.memory).patch.plain_bytes(), 64);

    let spoiler = around("(memory 1) (data (i32.const 0))", "");
    assert!(
        !Base::new(Some(&private), &Split::of(&spoiler).unwrap(), engine, &b).replaces(&private)
    );
}
