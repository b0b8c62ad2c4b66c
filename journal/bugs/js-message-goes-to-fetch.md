# JavaScript ended messages and ticks that no handler had seen

**Found by** testers of jobs and of Workers.

**How it showed.**

- After a rollback to code with no handler `queue`, waiting messages went to `fetch`, got its 200, and were `done`.
- A Worker's cron was edited and deployed without a build. Its ticks went to `fetch`, and counted as successes.
- `send(message, { key: null })` gave all such messages the key "null", so later ones were dropped as repeats. An object did the same. A queue named `..` sent its messages to `/`.
- A message ran again, and died, if its handler met a limit after `ack()`.

**Cause.** Whether a request was a message was decided inside the consumer, which only a service with that handler had. A tick was one only if the build knew its expression.
The consumer noted an `ack()`, and answered when the handler ended. A key went through `String`.

**Fix.** The engine decides first what a request is, by the node's header and its path, and answers 503 if the handler for that is missing.
The first `ack()`, `retry()`, `ackAll()` or `retryAll()` is the answer, as in workerd, and leaves before the handler goes on. For that, a body that is there and fits is now written and finished with no pause.
A key is a number, or a string that a header keeps as it is. `null` is no key. A Worker that consumes a queue and has no handler fails its build.

A Worker's component also holds its bindings and `define`, so a plain deploy after a build for staging gave production that bundle. The build now adds a custom section with a digest of those settings, and a deploy refuses a component without the right one.

**What we passed over.** Keeping the rest of the handler alive by `waitUntil`, with the answer as the handler's result. The answer would then have waited for a promise's job, which a handler that computes never lets run.

**Cost.** A `retry()` after `ackAll()` no longer counts. A Worker must be built again after its crons or bindings change.

**Tests.** `bodies::messages`, and `workers::settings::a_tick_never_goes_to_fetch_and_a_stale_build_is_refused`.
