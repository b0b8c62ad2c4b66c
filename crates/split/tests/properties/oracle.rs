//! What must hold for any bytes at all. The fuzzer runs this too.

use torpor_model::Digest;
use torpor_split::{Base, BaseMemory, BaseNotes, Image, Recipe, Split, Stored, Whole, engine};
use wasmparser::{Validator, WasmFeatures};

const FEATURES: WasmFeatures = WasmFeatures::all();

pub fn is_valid(component: &[u8]) -> bool {
    Validator::new_with_features(FEATURES).validate_all(component).is_ok()
}

/// Splits `upload` on top of whatever base another tenant's `earlier` upload left, and gives the
/// engine.
pub fn check(upload: &[u8], earlier: &[u8]) -> Result<Vec<u8>, Whole> {
    let split = Split::of(upload)?;
    let (name, tenant, other) = (Digest([0; 32]), "a".parse().unwrap(), "b".parse().unwrap());
    let theirs = Split::of(earlier).ok().map(|earlier| Base::new(None, &earlier, name, &other));
    assert!(!theirs.as_ref().is_some_and(|base| base.serves(&split, &tenant)));
    let ours = Base::new(theirs.as_ref(), &split, name, &tenant);
    assert!(ours.serves(&split, &tenant));
    for base in theirs.iter().filter(|base| base.memory.pages <= split.pages).chain([&ours]) {
        assert!(read_back(&split, base) == upload, "it reads back differently");
    }
    assert_eq!(is_valid(&split.skeleton), is_valid(upload) && !touches_segments(&split.skeleton));
    let engine = engine(&split.skeleton, FEATURES)?;
    let verdict = Validator::new_with_features(FEATURES).validate_all(&engine).map(drop);
    // An upload may have taken a name that the prelude needs. The compiler then refuses the engine.
    assert!(verdict.is_ok() || takes_our_names(&split.skeleton), "{verdict:?}");
    Ok(engine)
}

fn read_back(split: &Split, base: &Base) -> Vec<u8> {
    let memory = BaseMemory::decode(&base.memory.encode()).unwrap();
    let notes = BaseNotes::decode(&base.notes.encode()).unwrap();
    let image = Image::decode(Image::new(split, &base.memory).encode().into()).unwrap();
    let recipe = Recipe::decode(&Recipe::new(split, &base.notes).encode()).unwrap();
    let layers = [&memory.blocks, &image.patch.blocks().unwrap()];
    let mut expanded = vec![0; memory.blocks.end().max(image.patch.end()).next_multiple_of(4096)];
    for stretch in memory.blocks.stretches() {
        memory.blocks.copy_to(stretch.start, &mut expanded[stretch]);
    }
    image.patch.write(&mut expanded).unwrap();
    let mut layered = vec![0; expanded.len()];
    layers.iter().for_each(|blocks| blocks.copy_to(0, &mut layered));
    assert!(layered == expanded, "a host would run other data");
    recipe.follow(&split.skeleton, layers, &notes).unwrap()
}

/// Code that names a data segment is valid only with the data.
fn touches_segments(skeleton: &[u8]) -> bool {
    let verdict = Validator::new_with_features(FEATURES).validate_all(skeleton);
    verdict.is_err_and(|error| error.message().contains("unknown data segment"))
}

fn takes_our_names(skeleton: &[u8]) -> bool {
    skeleton.windows(b"torpor".len()).any(|window| window.eq_ignore_ascii_case(b"torpor"))
}
