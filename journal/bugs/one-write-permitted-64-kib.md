# Hono's adapter trapped above 64 KiB

**Found by** an independent audit, with the adapter that Hono's guide for WASI names.

**Cause.** The adapter miscounts the last piece of a chunk that is larger than one permit of `check-write`. Wasmtime permits 1 MiB, and we permitted 64 KiB.

**Fix.** The permit is an eighth of `limits.memory`, from 1 MiB to 16 MiB. At the default limit that is a whole body.

**Passed over.** 1 MiB, which leaves the trap for larger answers. And 16 MiB for all: a write's copy counts toward the limit until it is collected,
so a guest with a small limit that writes what it is permitted would have failed.

**Cost.** One write can copy 16 MiB without yielding its core. Other functions of the host could already.

**Test.** `memory::one_write_may_hold_a_whole_body_or_an_eighth_of_the_limit`.
