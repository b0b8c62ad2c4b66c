# An exception in `for await` did not wait for the generator's `finally`

**Found by** a tester who compared JavaScript with Node.

**How it showed.** The `catch` ran at once, the call ended, and a lock that the `finally` was to free stayed in the store.

**Cause.** QuickJS closed the iterator as if it were a plain one. It also closed one whose `next` had thrown.

**Fix.** The loop is compiled with a handler that awaits `return`, and throws the first exception again. `Array.fromAsync` had the same fault, and is now written with `for await`.

**Cost.** Four instructions in each round.

**Test.** `cases/patches.txt` and the generators of guests/web-cases, in `javascript_answers_as_node_does_or_throws`.
