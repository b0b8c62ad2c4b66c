//! Packing takes the memory that was claimed for it. One test has a process to itself, to measure that.

use torpor_model::Digest;
use torpor_split::{Base, Image, Recipe, Split, Whole, packing_bytes};
use wasm_encoder::{Component, ConstExpr, DataSection, MemorySection, MemoryType, Module};

/// With `sections` data sections, each with `data` at each of `addresses`.
fn upload(sections: usize, addresses: impl Iterator<Item = i32>, data: &[u8]) -> Vec<u8> {
    let (mut module, mut segments) = (Module::new(), DataSection::new());
    let (maximum, page_size_log2) = (None, None);
    let memory =
        MemoryType { minimum: 1024, maximum, memory64: false, shared: false, page_size_log2 };
    module.section(MemorySection::new().memory(memory));
    addresses.for_each(|it| _ = segments.active(0, &ConstExpr::i32_const(it), data.to_vec()));
    (0..sections).for_each(|_| _ = module.section(&segments));
    let mut component = Component::new();
    component.section(&wasm_encoder::ModuleSection(&module));
    component.finish()
}

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[test]
fn no_upload_takes_more_than_its_claim() {
    let base_of = |split: &Split| Base::new(None, split, Digest([0; 32]), &"t".parse().unwrap());
    let sparse = upload(1, (0..16_000).map(|page| page * 4096), b"x");
    let before = peak_bytes();
    let split = Split::of(&sparse).unwrap();
    let base = base_of(&split);
    let changes = Image::new(&split, &base.memory).patch.blocks().unwrap();
    let (recipe, memory) = (Recipe::new(&split, &base.notes), [&base.memory.blocks, &changes]);
    assert!(recipe.follow(&split.skeleton, memory, &base.notes).unwrap() == sparse);
    let (taken, claimed) = (peak_bytes() - before, packing_bytes(&sparse));
    assert!(taken < claimed && claimed < 16 << 20, "{taken} of {claimed}");

    assert_eq!(Split::of(&upload(2, 0..10, b"")).err(), Some(Whole::Invalid));
    let small = upload(1, 0..1, b"x");
    assert!(split.is_like(&base.memory) && !Split::of(&small).unwrap().is_like(&base.memory));
}
