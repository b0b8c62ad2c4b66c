# The standard's `get-many` was refused at deploy

**Found by** an independent audit of guests, which built against `wasi:keyvalue@0.2.0-draft2` from the standard's own repository.

**Cause.** Two result types are in use under that one name, and we linked only the one that our examples have.

**Fix.** The linker looks at the type that a component imports, and gives it the matching function.

**Not taken.** One dynamic function for both. It would hold every byte of a value as a separate `Val`, which counts toward the guest's memory.

**Test.** `drafts::get_many_may_have_the_standards_shape`.
