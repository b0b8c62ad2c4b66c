//! Catches the first touch of each piece, by a guest or by the host on its behalf.
//!
//! The handler takes a lock, which is safe because no code touches a closed piece while it holds that.
//! A system call would fail instead of faulting, so none may be given a guest's memory.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::sync::{LazyLock, Mutex, MutexGuard};

use torpor_split::Expander;

use super::slot::Slot;

/// For all slots in use. It is twice what one can have, and keeps a host under `vm.max_map_count`.
const RUNS_MAX: usize = 4096;

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

static SERVED: LazyLock<Mutex<Served>> = LazyLock::new(Mutex::default);
/// Wasmtime's, which its first engine has installed. It makes traps of all other faults.
static NEXT_HANDLER: LazyLock<Handler> = LazyLock::new(install);

#[derive(Default)]
struct Served {
    /// By where their memories start.
    slots: BTreeMap<usize, Slot>,
    runs: usize,
    expander: Expander,
}

/// Gives the start of its memory.
pub(super) fn serve(slot: Slot) -> usize {
    LazyLock::force(&NEXT_HANDLER);
    let (start, mut served) = (slot.start(), served());
    served.runs += slot.runs;
    served.slots.insert(start, slot);
    served.make_room();
    start
}

/// `work` must not open or close a piece.
pub(super) fn with<T>(start: usize, work: impl FnOnce(&mut Slot) -> T) -> T {
    work(served().slots.get_mut(&start).expect("it is served"))
}

pub(super) fn withdraw(start: usize) -> Slot {
    let mut served = served();
    served.slots.remove(&start).inspect(|it| served.runs -= it.runs).expect("it is served")
}

fn served() -> MutexGuard<'static, Served> {
    SERVED.lock().expect("a panic ends the host")
}

impl Served {
    fn supply(&mut self, address: usize) -> bool {
        self.make_room();
        let Some((start, slot)) = self.slots.range_mut(..=address).next_back() else {
            return false;
        };
        self.runs -= slot.runs;
        let is_supplied = slot.supply(address - start, &mut self.expander);
        self.runs += slot.runs;
        is_supplied
    }

    fn make_room(&mut self) {
        while self.runs >= RUNS_MAX {
            let largest = self.slots.values_mut().max_by_key(|it| it.runs).expect("there are runs");
            self.runs -= largest.runs;
            largest.close_all();
        }
    }
}

fn install() -> Handler {
    // SAFETY: zeros are a valid `sigaction`. The new one differs from the old only in its handler, and
    // `SA_SIGINFO` shows the type of both.
    unsafe {
        let mut old: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGSEGV, std::ptr::null(), &mut old);
        assert!(old.sa_flags & libc::SA_SIGINFO != 0, "Wasmtime handles faults");
        let new = libc::sigaction { sa_sigaction: handle as Handler as usize, ..old };
        assert_eq!(libc::sigaction(libc::SIGSEGV, &new, std::ptr::null_mut()), 0);
        std::mem::transmute::<usize, Handler>(old.sa_sigaction)
    }
}

extern "C" fn handle(signal: c_int, about: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes this, and sets the address for a fault.
    let address = unsafe { (*about).si_addr() }.addr();
    let is_supplied = served().supply(address);
    if !is_supplied {
        NEXT_HANDLER(signal, about, context);
    }
}
