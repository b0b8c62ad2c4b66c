# Function types made a host keep four times its cache of code

**Found by** an independent tester of leads that others had left.

**How it showed.** 14 components with 12,000 types each grew a host by 104 MiB, with a cache of 24.

**Cause.** An entry weighed only its native code.

**Fix.** It also weighs what loading left on the heap, as the allocator counts it. That covers whatever else Wasmtime keeps. A new upload with over 8,192 types is refused, as a wake registers them in one step.

**First try.** The compiler had that limit. A new tester showed that it then ended services which 0.4.0 had accepted, and let one tenant block the upgrade.

**Left.** Types that two components share count for the first to be loaded.

**Cost.** A cache holds somewhat fewer services.

**Test.** `function_types_count_against_the_cache`, and the start of `each_refusal_names_its_cause`.
