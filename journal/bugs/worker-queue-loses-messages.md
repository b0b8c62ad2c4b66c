# A Worker's failed messages were done, and its queues' limits were dropped

**Found by** a tester who ran frameworks' own builds here and under wrangler.

**How it showed.**

- Nitro's handler `queue` only gives its hooks to `waitUntil`. A hook that threw or called `retry()` left its message `done`. A failed scheduled task was a successful tick.
- `max_concurrency: 1` and `max_retries: 0` were lost beside a second queue, or beside any key of `[jobs]` in `torpor.toml`.
- With a `compatibility_date` before 18 March 2024, a `Map` in a message arrived as `{}`.
- By reading, a class whose handlers are fields had none.

**Cause.** The verdict came when the handler returned. The service took the largest of each limit, with defaults counted as asked for, and the manifest's table replaced all. Messages were always JSON.

**Fix.** For a Worker, a message or a tick waits for its work in `waitUntil`, and fails with it. Other services keep the rule that their page states.
The service gets the smallest concurrency that is named, and the largest retries and delay. The consumer applies a queue's smaller ones, by a 400 and by `Retry-After`. The manifest goes first key by key.
Such a Worker's messages are structured clones, in a form of our own, or in plain JSON where that keeps the value.

**What failed.** We first refused those dates at the build. That stopped every such Worker, though most send only what JSON keeps.

**Left.** The consumer cannot end a message whose attempt met a limit, as the count of attempts goes on after `torpor job retry`. So that gets the largest `max_retries` of the Worker's queues.

**Tests.** `workers::queues`, and `each_limit_that_was_written_down_holds`.

## A small `Buffer` took its whole pool along

**Found by** a tester of the fix above. A message with a `Buffer` of two bytes held 8 KiB of the call's other `Buffer`s, a secret among them, and a job's body is not sealed.

**Cause.** A structured clone copies the whole buffer of a view, and Node's small `Buffer`s share one. workerd's do not.

**Fix.** `structuredClone` copies only the view's own bytes out of that pool. A message also keeps an error's `cause`, which it had dropped.

**Test.** `workers::queues`.
