# Python trapped on deep recursion, and on freeing a long chain

**How it showed.** 502 at 450 levels of `lru_cache`, at 1,730 of a client's JSON, and when a function let go of 1,560 linked objects. No `except` could catch it.

**Cause.** WebAssembly has two stacks. CPython 3.14 guards the one in linear memory, which has 1 MiB. The machine's had 512 KiB, and ended first.

**Our wrong guess** was that a larger machine stack would do. The disassembly of `_Py_Dealloc` shows that it takes no linear stack at all, and neither do the deallocators that it calls.
So the guard that puts off a nested deallocation could never trip, and a longer chain would have ended any stack.

**Fix.** Two parts, as neither is enough.

- The engine's linker rewrites the interpreter's module. Each function that asks the guard also takes a toll from the linear stack, which bounds the depth (`crates/python/engine/linker/src/code.rs`).
- The rewritten module has an export that asks for a machine stack of 3 MiB, which only such engines get (`Profile::Deep`).

The deepest level that gives a value, to 2%, on 3 MiB. Beyond it each of these is a `RecursionError`. Seven kinds of chain were freed at a length of 50,000 with each toll.

| Toll, bytes | `functools.cache` | `__call__` | `json.loads` | `re.sub` | `sorted`'s key |
|---|---|---|---|---|---|
| 384 | 841 | 1,183 | 2,538 | 976 | 359 |
| 288 | 1,000 | 1,341 | 3,368 | 1,073 | 383 |
| 160 | 1,341 | 1,610 | 5,761 | 1,219 | 426 |

We chose 224: it is above Python's usual 1,000 levels, and 160 shows that the machine's stack has room to spare.

**Not chosen.** A deep stack for every guest: the budget counts a stack with each cell, so small guests would pay four times as much for theirs. A deep call takes the extra 2.5 MiB from
the budget, gives it back while it is parked, and its pages are dropped when it ends. A toll in the parser's 275 functions: it counts its own depth, and would have refused nesting that CPython takes.

**Left.**

- A component that is compiled whole, as one with over 64 MiB of data is, has the usual stack.
- CPython does not guard every recursion. With the recursion limit raised to ten million, a `yield from` of over 15,000 levels still trapped.

**Test.** `deep_recursion_gives_a_value_or_an_exception_and_any_chain_is_freed`, and `only_an_engine_that_asks_for_it_has_a_deep_stack`.
