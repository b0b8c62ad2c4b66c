# A guest that works on its way back from a recursion was never preempted

**Found by** an independent tester of the cell hosts.

**How it showed.** A guest called one host function in each of 7,000 frames as they returned. Its host stood still for 5 s and was killed, with another tenant's call.

**Cause.** Wasmtime checks its epoch where a function or a loop begins, and not where a call returns.

**Fix.** The pass that cuts bulk instructions also puts an empty loop after each call to the host, each indirect call, each call of a function with a tail call, and each direct call that closes a cycle (`split/src/returns.rs`). The compiler's trial calls get the same checks.

**Not taken.** Letting the tick suspend checked code needs no new code, but barring its pages would fight with the loading of cold functions. A check after every call is simpler and costs more. Our first rule, calls that close a cycle, missed a cycle that a tail call closes, after which nothing can stand.

**Cost.** Native code has version 3, so all of it is compiled again. Checked code is a little larger and slower: see `journal/cost-of-fixes.md`. Shared engines have no checks, and are unchanged.

**Test.** `a_turn_can_end_after_each_return_that_a_guest_can_repeat`. Its first version forgot to run the pass, and so showed the bug: 100 steps in one turn.
