//! Wasmtime's settings, and the shape of a cell.
//!
//! The compiler accepts only components that fit the shape. A host has addresses and mappings for the whole
//! shape in each of its *wide* cells, so it never runs out of slots. Its other cells have one memory and one
//! stack, outside Wasmtime's pool, and cost nothing until they are used.

mod executable;
mod faults;
mod footprint;
mod image_file;
mod mapping;
mod memories;
mod profile;
mod shelf;
mod slot;
mod stacks;
mod start;

use std::ops::RangeInclusive;
use std::sync::Arc;

use torpor_model::limits::MEMORY_MAX;
use wasmtime::{Config, CustomCodeMemory, Enabled, Engine, PoolingAllocationConfig};

pub(crate) use self::executable::Executable;
pub(crate) use self::faults::Faults;
pub(crate) use self::footprint::Footprint;
pub(crate) use self::image_file::ImageFile;
pub(crate) use self::mapping::{Mapping, READ_WRITE};
pub(crate) use self::memories::Memories;
pub(crate) use self::profile::Profile;
pub(crate) use self::stacks::StackCount;
use self::stacks::Stacks;
pub(crate) use self::start::{Start, is_starting, starting};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// With this many wide ones, a host reserves 16 TiB of addresses and, at worst, about 30,000 mappings.
pub const CELLS_MAX: u32 = 1024;
/// So many others take no more of either than a wide one.
pub const NARROW_CELLS_PER_WIDE: u32 = 3;
/// After a crowd of calls has left, a host keeps no more memories or stacks than this.
const IDLE_CELLS_MAX: usize = 256 + SPARE_CELLS_MAX as usize;
const SPARE_CELLS_MAX: u32 = 16;
/// A cell's memories lie in Wasmtime's pool or outside it, and a host keeps addresses for both.
const ADDRESSES_PER_CELL: u64 = 2 * MEMORIES_PER_CELL as u64 * ADDRESSES_PER_MEMORY as u64;
/// With its guards, and its part of the cell's tables and stacks.
const ADDRESSES_PER_MEMORY: usize = memories::RESERVATION_BYTES + 3 * memories::GUARD_BYTES;
/// For a host's heap, code and threads.
const ADDRESSES_OTHERWISE: u64 = 8 << 30;

pub(crate) const MEMORIES_PER_CELL: u32 = 4;
pub(crate) const TABLES_PER_CELL: u32 = 16;
pub(crate) const TABLE_ELEMENTS_MAX: usize = 128 * KIB;
pub(crate) const CORE_INSTANCES_PER_CELL: u32 = 128;
/// Component instances that hold core code. Each can be blocked on a stack of its own.
pub(crate) const COMPONENT_INSTANCES_PER_CELL: u32 = 4;
/// The spares are for Wasmtime's own work, such as instantiating and lowering values.
const STACKS_PER_CELL: u32 = COMPONENT_INSTANCES_PER_CELL + 2;
/// Wasmtime's bookkeeping for all the instances of one call.
const INSTANCE_BYTES_MAX: usize = 8 * MIB;

/// Dirty pages are reset in place, which saves faulting them in again. They lie outside the memory
/// budget, and may take eighths of what it has beyond this, which a guest's default limit needs.
const BUDGET_BYTES_LEAN: u64 = 128 * MIB as u64;
/// The memories outside the pool share one eighth, within these bounds.
const RESIDENT_BYTES_PER_HOST: RangeInclusive<usize> = 4 * MIB..=256 * MIB;
/// A guest with much data dirties megabytes in each call, so the pool keeps few slots warm, and much of each.
/// A burst can leave every cell's slot warm, which at worst takes four eighths.
const RESIDENT_BYTES_PER_MEMORY_MAX: usize = 12 * MIB;
const CELLS_PER_WARM_SLOT: u32 = 4;
const RESIDENT_BYTES_PER_TABLE: usize = 64 * KIB;

/// For instances that have ended, and are still being freed.
pub(crate) fn spare_cells(cells: u32) -> u32 {
    cells.div_ceil(4).min(SPARE_CELLS_MAX)
}

/// The most wide cells that a host can have if it may use so many addresses, or else how many one needs.
pub fn cells_within(addresses: u64) -> Result<u32, u64> {
    let needed =
        |cells| u64::from(cells + spare_cells(cells)) * ADDRESSES_PER_CELL + ADDRESSES_OTHERWISE;
    (1..=CELLS_MAX).rfind(|cells| needed(*cells) <= addresses).ok_or(needed(1))
}

/// The largest memory budget that fits in `bytes`, with the pages that are kept between calls.
pub fn guest_bytes_within(bytes: u64) -> u64 {
    bytes - bytes.saturating_sub(BUDGET_BYTES_LEAN) / 13 * 5
}

fn resident_eighth(budget_bytes: u64) -> usize {
    budget_bytes.saturating_sub(BUDGET_BYTES_LEAN) as usize / 8
}

/// The most that the idle slots of Wasmtime's pool keep.
pub(crate) fn pool_resident_bytes(budget_bytes: u64) -> usize {
    4 * resident_eighth(budget_bytes)
}

/// The WebAssembly that guests may use, however they are metered.
pub(crate) fn language_config() -> Config {
    let mut config = Config::new();
    config.wasm_component_model_async(true);
    // Either of these would let one component instance take any number of stacks.
    config.wasm_component_model_async_stackful(false).wasm_component_model_threading(false);
    config.wasm_memory64(false);
    // Nothing reads backtraces, and their tables are a fifth of the native code.
    config.wasm_backtrace_max_frames(None).generate_address_map(false);
    config.native_unwind_info(false).debug_symbols(false);
    config.parallel_compilation(false);
    config
}

/// Everything that artifacts depend on.
pub(crate) fn native_config() -> Config {
    let mut config = language_config();
    config.epoch_interruption(true);
    config.memory_reservation(memories::RESERVATION_BYTES as u64);
    config.memory_guard_size(memories::GUARD_BYTES as u64);
    // Naming a target turns off the detection of this CPU's features: artifacts travel.
    let target = format!("{}-unknown-linux-gnu", std::env::consts::ARCH);
    config.target(&target).expect("Cranelift supports this architecture");
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Wasmtime refuses to load code that needs a feature which the CPU lacks.
    unsafe {
        config.cranelift_flag_enable(crate::CpuBaseline::chosen().preset());
    }
    config
}

/// A cell host's engines, in the order of [`Profile::ALL`].
pub(crate) fn of_host(
    (cells, wide_cells): (u32, u32),
    budget_bytes: u64,
    code: Arc<dyn CustomCodeMemory>,
) -> wasmtime::Result<Vec<Engine>> {
    let [cells, wide_cells] = [cells, wide_cells].map(|it| it + spare_cells(wide_cells));
    let memories = Arc::new(Memories::new(cells as usize, resident_bytes(budget_bytes)));
    let stacks = Arc::new(Stacks::new((cells * STACKS_PER_CELL) as usize));
    let engine = |profile: Profile| {
        let mut config = profile.config();
        config.with_custom_code_memory(Some(code.clone()));
        match profile {
            Profile::Mapped => pooled(config, wide_cells, budget_bytes),
            Profile::Copied | Profile::Plain | Profile::Unchecked => Engine::new(
                config.with_host_memory(memories.clone()).with_host_stack(stacks.clone()),
            ),
            Profile::Deep => {
                let stacks = Arc::new(Stacks::new(cells as usize));
                Engine::new(config.with_host_memory(memories.clone()).with_host_stack(stacks))
            }
        }
    };
    Profile::ALL.into_iter().map(engine).collect()
}

fn resident_bytes(budget_bytes: u64) -> usize {
    let (least, most) = RESIDENT_BYTES_PER_HOST.into_inner();
    resident_eighth(budget_bytes).clamp(least, most)
}

pub(crate) fn pooled(
    mut config: Config,
    cells: u32,
    budget_bytes: u64,
) -> wasmtime::Result<Engine> {
    assert!((1..=CELLS_MAX + SPARE_CELLS_MAX).contains(&cells));
    let slot_bytes =
        (pool_resident_bytes(budget_bytes) / cells as usize).min(RESIDENT_BYTES_PER_MEMORY_MAX);
    let mut pool = PoolingAllocationConfig::new();
    pool.total_component_instances(cells)
        .max_component_instance_size(INSTANCE_BYTES_MAX)
        .total_core_instances(cells * CORE_INSTANCES_PER_CELL)
        .max_core_instances_per_component(CORE_INSTANCES_PER_CELL)
        .max_core_instance_size(INSTANCE_BYTES_MAX)
        .total_memories(cells * MEMORIES_PER_CELL)
        .max_memories_per_component(MEMORIES_PER_CELL)
        .max_memories_per_module(MEMORIES_PER_CELL)
        .max_memory_size(MEMORY_MAX.0 as usize)
        .total_tables(cells * TABLES_PER_CELL)
        .max_tables_per_component(TABLES_PER_CELL)
        .max_tables_per_module(TABLES_PER_CELL)
        .table_elements(TABLE_ELEMENTS_MAX)
        .total_stacks(cells * STACKS_PER_CELL)
        .max_unused_warm_slots(cells.div_ceil(CELLS_PER_WARM_SLOT))
        .linear_memory_keep_resident(slot_bytes)
        .table_keep_resident(RESIDENT_BYTES_PER_TABLE)
        .pagemap_scan(Enabled::Auto);
    Engine::new(config.allocation_strategy(pool))
}
