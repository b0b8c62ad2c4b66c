# A chain of instances passes the bound on nesting, and crashes a compiler

**Open.** 0.6.0 has it too.

**Found by** a tester of the [bound on nesting](inputs-without-a-bound.md).

**How it shows.** A component has 300 instances, each of which exports the one before. Its upload gets `body_too_large` after five panics of compilers, where it should get `invalid_component`. The node is unharmed.

**Cause.** `split/src/nesting.rs` measures depth in the syntax, and this chain nests by indices. `wasmparser`'s validator asserts a bound on the depth of an instance's type.

**Why it is open.** A whole fix must follow that depth through exports, aliases and instantiations. Counting only this one chain would leave its siblings.

**A sibling,** seen once. The bound counts instantiations, and not their size. A nested component with 200,000 aliases, instantiated 900 times, held a compiler for a minute before it was refused.

**Tests.** None yet.
