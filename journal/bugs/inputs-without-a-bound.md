# Nested components, a job's method and a batch's JSON had no bound

**Found by** a tester of the walls between tenants, and the JSON by a developer who read 0.6.0's parsers for the same mistake.

| Input | How it showed | Cause | Bound |
|---|---|---|---|
| Components or types that nest | The compiler crashed | Wasm's tools read both by recursion. The node's own parser kept a stack too. | 32 levels |
| Components that each instantiate the last one twice | A compiler was held until its time or memory ran out | Wasmtime unfolds every instantiation before anything can count them | 1,000 instantiations |
| A job's method | One of 1.9 MB was stored, and sent with each attempt | The measure of a head left the method out | 256 bytes, for every head |
| A batch of 3.5 MB of nested lists | Hundreds of MB in the node or the cell host | Serde keeps a tagged enum's members as a tree until it has seen them all | 16,384 values, counted before parsing |

**Nesting** is checked in one pass, before anything else reads an upload (`split/src/nesting.rs`).
A bound on depth alone would not do: with outer aliases, siblings can double each other at depth two. So the pass follows each component's index space.
It cannot know what an imported component will be, and such components can be applied to each other without end. So instantiating one is refused. The toolchains that the manual names make none.
Stored components are not checked again.

**Tests.** `oversized.rs` among the end-to-end tests, and the seeded tests in `split/tests/properties/nesting.rs`. `any_rules_and_any_path_give_a_bounded_head_after_a_few_reads` takes sites' rules to ten times their size, and found nothing.
