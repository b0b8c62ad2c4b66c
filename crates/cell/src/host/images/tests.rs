#[path = "../../../../split/tests/properties/generate.rs"]
mod generate;

use std::collections::BTreeMap;
use std::pin::pin;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use torpor_model::Digest;
use torpor_split::Split;
use wasmtime::component::{Component, Linker};
use wasmtime::{Engine, Store};

use super::*;
use crate::engine::{self, Memories};

type Wanted = Option<Arc<dyn Start>>;

/// It grows its memory and writes to it.
async fn state(component: &Component, start: Wanted) -> u32 {
    let mut linker = Linker::<Wanted>::new(component.engine());
    crate::guest::link_globals(&mut linker, |it| it.as_deref()).unwrap();
    let store = &mut Store::new(component.engine(), start.clone());
    let instance = async { linker.instantiate(&mut *store, component) };
    let instance = engine::starting(start, pin!(instance)).await.unwrap();
    let state = instance.get_typed_func::<(), (u32,)>(&mut *store, "state").unwrap();
    state.call(store, ()).unwrap().0
}

fn base_of(stored: &BaseMemory) -> Base {
    Base::new(stored, Arc::new(SpareRoom::new(32 << 20))).unwrap()
}

fn contents(expanded: &Expanded) -> Vec<u8> {
    let file = expanded.file().unwrap();
    let mut contents = vec![1; file.bytes()];
    file.read(0, &mut contents);
    contents
}

fn wasmtime() -> Engine {
    let mut config = engine::native_config();
    config.cranelift_opt_level(wasmtime::OptLevel::None).epoch_interruption(false);
    config.memory_init_cow(false).with_host_memory(Arc::new(Memories::new(3, 64 << 20)));
    Engine::new(&config).unwrap()
}

#[tokio::test]
async fn a_generated_component_has_the_same_state_split_as_whole() {
    let wasmtime = wasmtime();
    for seed in 0..24 {
        compare(&wasmtime, seed).await;
    }
}

#[tokio::test]
async fn a_spare_file_grows_for_a_larger_image_and_keeps_nothing_of_it() {
    let uploads = [0, 3 << 20].map(|address| {
        let module = format!(r#"(core module (memory 64) (data (i32.const {address}) "x"))"#);
        (address, wat::parse_str(format!("(component {module})")).unwrap())
    });
    let (name, first) = (Digest([0; 32]), Split::of(&uploads[0].1).unwrap());
    let stored = torpor_split::Base::new(None, &first, name, &"a".parse().unwrap()).memory;
    let base = Arc::new(Base { is_mapped: true, ..base_of(&stored) });
    for (address, upload) in uploads.iter().cycle().take(3) {
        let image = Image::new(&Split::of(upload).unwrap(), &stored);
        let service = Arc::new(Service::new(name, Needs { engine: name, base: name }, &image));
        let expanded = service.expand(&image.patch, &base).await.unwrap();
        assert!(memchr::memchr_iter(b'x', &contents(&expanded)).eq([*address]));
    }
    assert_eq!(base.spares.counts().0, 1);
}

/// With the memory that it must have.
type Scattered = (Arc<Service>, Image, Vec<u8>);

/// A base of 60 MiB with data in each page, and images that change as many `places` of it as given.
fn scattered(places: &[usize]) -> (Arc<Base>, Vec<Scattered>) {
    const BYTES: usize = 60 << 20;
    let (name, random) = (Digest([0; 32]), &mut StdRng::seed_from_u64(1));
    let common: BTreeMap<_, _> = (0..BYTES).step_by(48 << 10).map(|at| (at, 'x')).collect();
    let split = |marks: &BTreeMap<usize, char>| {
        let data = marks.iter().map(|(at, mark)| format!(r#"(data (i32.const {at}) "{mark}")"#));
        let text = format!("(component (core module (memory 1024) {}))", String::from_iter(data));
        let upload = wat::parse_str(text).unwrap().leak();
        Split::of(upload).unwrap()
    };
    let stored = torpor_split::Base::new(None, &split(&common), name, &"a".parse().unwrap()).memory;
    let services = places.iter().zip('a'..).map(|(places, mark)| {
        let mut marks = common.clone();
        marks.extend((0..*places).map(|_| (random.random_range(0..BYTES + (2 << 20)), mark)));
        let (image, mut memory) = (Image::new(&split(&marks), &stored), vec![0; 64 << 20]);
        marks.into_iter().for_each(|(at, mark)| memory[at] = mark as u8);
        let (own, needs) = (Digest([mark as u8; 32]), Needs { engine: name, base: name });
        let service = Service { small_patch: None, ..Service::new(own, needs, &image) };
        (Arc::new(service), image, memory)
    });
    let services = services.collect();
    (Arc::new(base_of(&stored)), services)
}

#[tokio::test]
async fn a_large_base_keeps_a_spare_that_each_image_finds_as_its_own() {
    let (base, services) = scattered(&[1, 3, 2, 40, 0, 7]);
    for (service, image, memory) in &services {
        let spare = service.expand(&image.patch, &base).await.unwrap();
        let own = service.expand_afresh(&image.patch, &base).await.unwrap();
        for seen in [contents(&spare), contents(&own)] {
            let (within, beyond) = memory.split_at(seen.len());
            assert!(seen == within && beyond.iter().all(|it| *it == 0));
        }
        assert!(image.patch.plain_bytes() > 256 || own.weigh() < 3 << 20);
    }
    assert_eq!(base.spares.counts().0, 1);
}

#[tokio::test]
async fn wakes_that_overlap_again_and_again_make_no_more_files() {
    let (base, services) = scattered(&[1; spares::COUNT_MAX]);
    for _ in 0..3 {
        let mut running = Vec::new();
        for (service, image, _) in &services {
            running.push(service.expand(&image.patch, &base).await.unwrap());
        }
    }
    assert_eq!(base.spares.counts(), (spares::COUNT_MAX, spares::COUNT_MAX));
    drop(base.age_spares(u8::MAX));
    assert_eq!(base.spares.counts().1, 3);
}

/// Each call gives the sum of a shared word and of the service's own, and then changes both.
#[tokio::test]
async fn a_services_own_file_shares_what_it_leaves_of_the_base() {
    const CONSTANT_BYTES: usize = 2 << 20;
    let uploads = [1, 2].map(|own| {
        let (constants, end) = ("x".repeat(CONSTANT_BYTES), (64 << 10) + CONSTANT_BYTES);
        let text = format!(
            r#"(component (core module $main (memory 40)
              (data (i32.const 0) "\0{own}") (data (i32.const 65536) "{constants}")
              (data (i32.const {end}) "\0{own}")
              (func (export "state") (result i32)
                (i32.add (i32.load (i32.const 99999)) (i32.load (i32.const {end})))
                (i32.store (i32.const 99999) (i32.const 7))
                (i32.store (i32.const {end}) (i32.const 7))))
            (core instance $main (instantiate $main))
            (func (export "state") (result u32) (canon lift (core func $main "state"))))"#
        );
        wat::parse_str(text).unwrap()
    });
    let (wasmtime, name) = (wasmtime(), Digest([0; 32]));
    let [first, second] = uploads.each_ref().map(|upload| Split::of(upload).unwrap());
    let engine = torpor_split::engine(&first.skeleton, wasmtime.get_wasm_features()).unwrap();
    let engine = Component::from_binary(&wasmtime, &engine).unwrap();
    let stored = torpor_split::Base::new(None, &first, name, &"a".parse().unwrap()).memory;
    let (base, image) = (Arc::new(base_of(&stored)), Image::new(&second, &stored));
    let service = Arc::new(Service::new(name, Needs { engine: name, base: name }, &image));
    let own = service.expand_afresh(&image.patch, &base).await.unwrap();
    assert_eq!(own.weigh(), 2 * PAGE_BYTES);
    for _ in 0..3 {
        assert_eq!(state(&engine, Some(own.clone())).await, u32::from_le_bytes(*b"xxxx") + 2);
    }
    drop(own);
    assert_eq!(base.spares.counts().1, 0);
    assert_eq!(memchr::memchr_iter(b'x', base.file.own()).count(), CONSTANT_BYTES);
}

/// Three uploads take turns in one slot and one file, on each base that one of them could have left.
async fn compare(wasmtime: &Engine, seed: u64) {
    let (uploads, mut whole) = ([1, 2, 3].map(|data| generate::component(seed, data)), Vec::new());
    for upload in &uploads {
        whole.push(state(&Component::from_binary(wasmtime, upload).unwrap(), None).await);
    }
    assert!(whole[0] != whole[1] && whole[1] != whole[2]);
    let splits = uploads.each_ref().map(|upload| Split::of(upload).unwrap());
    let engine = torpor_split::engine(&splits[0].skeleton, wasmtime.get_wasm_features()).unwrap();
    let engine = Component::from_binary(wasmtime, &engine).unwrap();
    let (mut best, name) = (None, Digest([0; 32]));
    for (split, tenant) in splits.iter().zip(["a", "b", "c"]) {
        let stored = torpor_split::Base::new(best.as_ref(), split, name, &tenant.parse().unwrap());
        let stored = &best.insert(stored).memory;
        let base = Arc::new(Base { is_mapped: seed % 3 < 2, ..base_of(stored) });
        let fitting = splits.iter().zip(&whole).filter(|it| it.0.pages >= stored.pages);
        for (split, whole) in fitting.clone().chain(fitting) {
            let image = Image::new(split, stored);
            let (own, needs) =
                (Digest::of(&whole.to_le_bytes()), Needs { engine: name, base: name });
            let service = Arc::new(Service::new(own, needs, &image));
            let large = Arc::new(Service { small_patch: None, ..Service::new(own, needs, &image) });
            drop(large.expand(&image.patch, &base).await.unwrap());
            let expanded = match large.start(&base) {
                Some(left) => left,
                None => {
                    assert!(!base.is_mapped);
                    large.expand_afresh(&image.patch, &base).await.unwrap()
                }
            };
            for start in [expanded.clone(), expanded, Arc::new(Written(service, base.clone()))] {
                assert_eq!(state(&engine, Some(start)).await, *whole, "seed {seed}");
            }
            assert_eq!(base.spares.counts().1, usize::from(base.is_mapped));
            let own = large.expand_afresh(&image.patch, &base).await.unwrap();
            for _ in 0..2 {
                assert_eq!(state(&engine, Some(own.clone())).await, *whole, "seed {seed}");
            }
            drop(own);
        }
    }
}
