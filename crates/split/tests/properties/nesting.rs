//! Components that nest up to ten times as far as they may.

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use torpor_split::nesting::{DEPTH_MAX, Excess, INSTANCES_MAX, check};
use wasm_encoder::{Component, NestedComponentSection, RawSection};

use super::oracle::is_valid;

const TYPE_SECTION: u8 = 7;

fn nested(innermost: Component, depth: usize) -> Vec<u8> {
    let wrap = |inner, _| {
        let mut outer = Component::new();
        outer.section(&NestedComponentSection(&inner));
        outer
    };
    (0..depth).fold(innermost, wrap).finish()
}

/// Each level is an instance or a component, which declares a boolean before the next level.
fn with_nested_types(depth: usize, random: &mut Random) -> Component {
    const BOOL: [u8; 2] = [0x01, 0x7f];
    let mut data = vec![1];
    for _ in 0..depth {
        data.extend([random.random_range(0x41..=0x42), 2, BOOL[0], BOOL[1], 0x01]);
    }
    data.push(BOOL[1]);
    let mut component = Component::new();
    component.section(&RawSection { id: TYPE_SECTION, data: &data });
    component
}

#[test]
fn real_components_pass() {
    assert_eq!(super::REAL.map(check), [Ok(()); 4]);
}

#[test]
fn components_and_types_nest_to_the_limit_and_no_further() {
    for seed in 0..200 {
        let random = &mut Random::seed_from_u64(seed);
        let [components, types] = [(); 2].map(|()| match random.random() {
            true => random.random_range(DEPTH_MAX - 2..DEPTH_MAX + 2),
            false => random.random_range(0..10 * DEPTH_MAX),
        });
        let upload = nested(with_nested_types(types, random), components);
        let expected = match (components > DEPTH_MAX, types > DEPTH_MAX) {
            (true, _) => Err(Excess::Components),
            (_, true) => Err(Excess::Types),
            _ => Ok(()),
        };
        assert_eq!(check(&upload), expected, "seed {seed}");
        assert!(expected.is_err() || is_valid(&upload), "seed {seed}");
    }
}

#[test]
fn instances_are_counted_through_aliases_and_exports() {
    for seed in 0..200 {
        let random = &mut Random::seed_from_u64(seed);
        let (mut text, mut last, mut instances) =
            ("(component $c0)".to_owned(), "$c0".to_owned(), 1_u64);
        for level in 1..random.random_range(1..20) {
            let times = random.random_range(1..4);
            let made = "(instance (instantiate $inner))".repeat(times);
            text += &format!(
                "(component $c{level} (alias outer $top {last} (component $inner)) {made})"
            );
            (last, instances) = (format!("$c{level}"), 1 + times as u64 * instances);
            if random.random() {
                text += &format!(r#"(export $e{level} "e{level}" (component {last}))"#);
                last = format!("$e{level}");
            }
            if instances > INSTANCES_MAX.into() {
                break;
            }
        }
        let upload =
            wat::parse_str(format!("(component $top {text} (instance (instantiate {last})))"));
        let expected =
            if instances > INSTANCES_MAX.into() { Err(Excess::Instances) } else { Ok(()) };
        assert_eq!(check(&upload.unwrap()), expected, "seed {seed}");
    }
    let passed =
        r#"(component (component (import "c" (component $c)) (instance (instantiate $c))))"#;
    assert_eq!(check(&wat::parse_str(passed).unwrap()), Err(Excess::UnknownComponent));
}
