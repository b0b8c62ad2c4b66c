//! Stacks for engines that have no pool. As in Wasmtime's pool, they are reused as they are: a
//! guest cannot read the machine's stack.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::mm::Advice;
use rustix::param::page_size;
use wasmtime::{Result, StackCreator, StackMemory, ensure};

use super::mapping::{Mapping, READ_WRITE};
use super::profile::{FIBER_BYTES, STACK_BYTES};
use super::{Footprint, IDLE_CELLS_MAX, STACKS_PER_CELL};

#[derive(Clone)]
pub(crate) struct Stacks(Arc<Mutex<Shelf>>);

struct Shelf {
    /// The warmest last.
    idle: Vec<Mapping>,
    /// How many more may be made.
    spare: usize,
}

/// Its first page is a guard.
struct Stack {
    mapping: Option<Mapping>,
    stacks: Stacks,
    _count: Option<StackCount>,
}

/// Keeps one call to its cell's stacks. Each of those holds a clone.
#[derive(Clone, Default)]
pub(crate) struct StackCount(Arc<()>);

thread_local! {
    /// Of the call whose turn it is. Wasmtime asks for a stack with no word of the call.
    static COUNT: RefCell<Option<StackCount>> = const { RefCell::new(None) };
}

impl StackCount {
    pub fn during<T>(&self, turn: impl FnOnce() -> T) -> T {
        COUNT.set(Some(self.clone()));
        let result = turn();
        COUNT.set(None);
        result
    }

    /// In a turn, beside the call's own handle and the thread's.
    fn stacks(&self) -> usize {
        Arc::strong_count(&self.0) - 2
    }
}

impl Stacks {
    pub fn new(stacks_max: usize) -> Stacks {
        Stacks(Arc::new(Mutex::new(Shelf { idle: Vec::new(), spare: stacks_max })))
    }

    fn shelf(&self) -> MutexGuard<'_, Shelf> {
        self.0.lock().expect("a panic ends the host")
    }
}

// SAFETY: each stack is lent to one fiber at a time, and is aligned and guarded.
unsafe impl StackCreator for Stacks {
    fn new_stack(&self, bytes: usize, zeroed: bool) -> Result<Box<dyn StackMemory>> {
        let _count = COUNT.with_borrow(Clone::clone);
        ensure!(
            _count.as_ref().is_none_or(|it| it.stacks() <= STACKS_PER_CELL as usize),
            "more than {STACKS_PER_CELL} of the guest's composed components wait at once"
        );
        let (bytes, mut shelf) = (page_size() + bytes, self.shelf());
        let mapping = match shelf.idle.pop() {
            Some(mapping) => mapping,
            None => {
                ensure!(shelf.spare > 0, "the host has no stack left");
                let mut mapping = Mapping::reserve(bytes)?;
                mapping.protect(page_size()..bytes, READ_WRITE)?;
                shelf.spare -= 1;
                mapping
            }
        };
        assert!(mapping.bytes() == bytes && !zeroed);
        Footprint::note_stack(mapping.at(0), bytes);
        Ok(Box::new(Stack { mapping: Some(mapping), stacks: self.clone(), _count }))
    }
}

impl Stack {
    fn mapping(&self) -> &Mapping {
        self.mapping.as_ref().expect("only the drop takes it")
    }
}

// SAFETY: as for `Stacks`.
unsafe impl StackMemory for Stack {
    fn top(&self) -> *mut u8 {
        self.mapping().at(self.mapping().bytes())
    }

    fn range(&self) -> Range<usize> {
        self.guard_range().end.expose_provenance()..self.top().expose_provenance()
    }

    fn guard_range(&self) -> Range<*mut u8> {
        self.mapping().at(0)..self.mapping().at(page_size())
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        // A call's budget covers a deep stack only while it runs.
        if let Some(deep) =
            self.mapping.as_mut().filter(|it| it.bytes() > page_size() + FIBER_BYTES)
        {
            let _ = deep.advise(page_size()..deep.bytes() - STACK_BYTES, Advice::LinuxDontNeed);
        }
        let mut shelf = self.stacks.shelf();
        match shelf.idle.len() < IDLE_CELLS_MAX {
            true => shelf.idle.extend(self.mapping.take()),
            false => shelf.spare += 1,
        }
    }
}
