use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use torpor_split::{IMAGE_BYTES_MAX, PAGE_BYTES};

use super::*;

/// Every third piece is zeros.
struct Striped {
    mark: u8,
    bytes: usize,
    spares: Arc<Spares>,
}

impl Striped {
    fn at(&self, address: usize) -> u8 {
        let piece = address / PIECE_BYTES;
        if address < self.bytes && piece % 3 > 0 { self.mark ^ piece as u8 } else { 0 }
    }

    fn memory(self: &Arc<Self>) -> Memory {
        wasmtime::Engine::default();
        Memory::new(self.clone(), self.spares.clone(), self.bytes).unwrap()
    }
}

impl Pieces for Striped {
    fn write(&self, address: usize, piece: &mut Piece, _: &mut Expander) -> bool {
        piece.fill(self.at(address));
        piece[0] != 0
    }
}

fn replace(memory: &Memory, address: usize, byte: u8) -> u8 {
    assert!(address < memory.byte_size());
    // SAFETY: it lies in the memory, which nothing else uses.
    unsafe { std::hint::black_box(memory.as_ptr().add(address)).replace(byte) }
}

#[test]
fn a_memory_shows_its_image_and_its_own_writes_and_nothing_else() {
    let (random, spares) = (&mut StdRng::seed_from_u64(1), Arc::<Spares>::default());
    let images = [1, 2, 3, 3, 5].map(|pages| {
        let (mark, bytes) = (random.random(), pages * PAGE_BYTES as usize);
        Arc::new(Striped { mark, bytes, spares: spares.clone() })
    });
    let mut live = Vec::new();
    for _ in 0..2000 {
        let image = &images[random.random_range(0..images.len())];
        live.push((image.memory(), image, std::collections::HashMap::new()));
        for (memory, image, written) in &mut live {
            let pages = if random.random_ratio(1, 50) { 1100 } else { random.random_range(0..2) };
            memory.grow_to(memory.byte_size() + pages * PAGE_BYTES as usize).unwrap();
            for _ in 0..6 {
                let piece = random.random_range(0..memory.byte_size() / PIECE_BYTES);
                let address = piece * PIECE_BYTES + [0, PIECE_BYTES - 1][random.random_range(0..2)];
                let byte = random.random();
                let expected = written.insert(address, byte).unwrap_or(image.at(address));
                assert_eq!(replace(memory, address, byte), expected);
            }
        }
        live.retain(|_| random.random_ratio(1, 3));
    }
}

#[test]
fn scattered_touches_take_few_mappings_and_lose_no_write() {
    let (bytes, spares) = (IMAGE_BYTES_MAX as usize, Arc::default());
    let image = Arc::new(Striped { mark: 1, bytes, spares });
    let memories = [(); 5].map(|()| image.memory());
    for round in 0..2 {
        for memory in &memories {
            for address in (0..bytes).step_by(2 * PIECE_BYTES) {
                assert_eq!(replace(memory, address, 7), [image.at(address), 7][round]);
            }
        }
    }
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let starts = maps.lines().map(|it| usize::from_str_radix(it.split('-').next().unwrap(), 16));
    let is_ours = |at: &usize| memories.iter().any(|it| (it.start..it.start + bytes).contains(at));
    assert!(starts.map(Result::unwrap).filter(is_ours).count() < 9000);
}
