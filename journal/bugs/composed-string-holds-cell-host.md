# A string between composed components holds the cell host

**Found by** an independent tester of the fixes for guests' turns.

**How it showed.** One inner component passed 200 MB of UTF-16 to another. Another tenant's call waited 1.1 s. The host was not killed.

**Cause.** Inferred: Wasmtime's adapter converts the string in one native call, which neither our rewriter nor the bound on host functions sees.

**Open.** No fix was tried. The adapter first calls the callee's `realloc`, where the size could be bounded.

**Test.** `known_issue_a_long_string_between_composed_components_takes_one_turn`, which is expected to fail.
