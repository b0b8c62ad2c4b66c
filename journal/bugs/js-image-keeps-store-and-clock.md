# Every JavaScript call began in a warm-up's store, and at the time of top-level code

**Found by** a tester of Workers, and by a review of the same fault in Python's clock.

**How it showed.** A handler called `enterWith` for a signed-in user, and a warm-up signed in. Every call without a user then acted as that one.
`performance.now()`, `hrtime` and `uptime` were about zero in top-level code and in every call, so nothing that was dated by them ever expired.

**Cause.** Jobs and timers restore the async context that they have found, but a warm-up's first steps run outside both. The clocks were WASI's, which starts with the call.

**Fix.** A warm-up restores the context too. The clocks count from 1970, as workerd's do: a call reads the wall clock once, and adds WASI's to that.

**What we passed over.** Counting from the moment of the image, as Node counts from its start. The image would have to hold that moment, so no two builds would be the same, and "once a minute" would still not fire in the first minute.

**Cost.** `performance.timeOrigin` is 0, and `uptime()` is decades. Top-level code that keeps `performance.now()` gets the warning for keeping the time.
One of the web's cases asked that `performance.now()` be below an hour, which is the fault itself. It now asks that the origin and that time add up to `Date.now()` within 100 ms.

**Tests.** `a_warm_up_leaves_no_store_of_async_local_storage_behind` in `torpor-js`, and `bodies::web::time_passes_between_top_level_code_and_calls_on_every_clock`.
