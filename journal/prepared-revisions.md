# Preparing a revision

**The problem.** Top-level code ran at build time, with no environment. Nine of 31 real apps read a setting there, and two [signed sessions with a public default](bugs/top-level-code-misses-secrets.md).
The warm-up `GET /` failed for all seven apps that render pages, as each reads `env`, sets a timer or takes a random number.

## Where the code runs

| Option | Verdict |
|---|---|
| In each call | Right, but each call pays for a whole start |
| In the command, with the secrets at hand | The command never has the secrets that were set earlier, and the API and the console could not change one |
| In the first call on each host | A broken app would be acknowledged, and each wake on a new host would pay |
| In a cell host, as a call to the engine's stored native code | It needs no second compile. But that code has lost all exports but the handler, the host would have to hand out memories, and a build would need a cell host too. Not built. |
| In a compiler process, through the library that a build uses (chosen) | One piece of code for both, which knows no language. It costs one more compile of each engine, without optimisation. |

That compile is a job of its own, and its result is kept as a record that nothing needs, so collection bounds the cache. It must be a job of its own: the code is shared by all tenants, and a process that has run one tenant's app may not make it.

## When it runs

The design said that only code which reads no setting is prepared at build time. But importing Flask reads `LANG`, and npm's `debug` reads `DEBUG`, so nearly every real app would have been prepared at each deploy.
The build notes the names instead. A run depends only on its inputs, so a revision that sets none of them would leave the very same memory.

So a component holds a finished snapshot and the way back to its start. A second copy of the engine's data would have doubled the upload. The section has only the blocks that the app changed, as an exclusive or.
A build that fails for want of a setting ships the memory of the failed run. The engine's bare memory would have been smaller, and a node prefers the smallest base, so one such upload would have made every later image larger.

## Who decides

Only `apply` knows what a change results in: a deploy inherits secrets, and a rollback searches the history.

| Option | Verdict |
|---|---|
| The node reads the history, works the result out, and sends the images with the change | The rules would be written twice, and a racing change would need a new guard. The receipt would also differ between repeats. |
| Commit first, prepare later, and hold the acknowledgment | A failure would leave a generation that cannot run |
| `apply` names each image by the hash of its recipe, and rejects the change if that has no row (chosen) | A race only means another rejection. The change and its receipt stay as they were, and a rollback finds its old image by itself. |

An image's row is a code row. So quorums, repair, moves, splits, backups, erasure and collection needed no new rule. The row holds the recipe, and the last source of a repair, the node itself, prepares it again.

The name is that of the recipe and not of the content. At first, two records with one name [could hold different memories](#one-name-had-two-images). A host kept a service's size and globals by its name, and would have joined them with the other record's data. It now compares the records' headers.

## Ten seconds

No step of a change may begin ten seconds after its arrival, and receipts and erasures count on that. A first compile on a busy node takes longer. Putting the expiry off would have weakened that promise,
so the node answers `preparing`, goes on, and a repeat joins the work.

## Sealing

The image is the difference from the upload's own base, compressed and then sealed with AES-GCM. Its key is derived from the cluster's and the image's name, and travels with each call as the secrets do. So a cell host never has the cluster's key.
A key made from the secrets themselves would have needed no new field, but would let whoever has a backup test guesses of a weak password.

A plain search of the files would prove nothing, as images are compressed and the secret is stored sealed anyway. The test looks for something that the app has derived, expands every record, and must find the same of a plain variable.

## Times and random numbers in warm-ups

We had refused random numbers, as two draws often agree on a rare event. But a rare event is no shared value. What must not stay is a byte, and the second run inverts every bit, so even one kept bit shows.
A warm-up that keeps anything is now dropped, where it used to fail the build: a `secret set` should not be refused for an optimisation.

A warm-up runs its timers to the end. Clearing them, as a call's end does, would leave `if (!timer) timer = setTimeout(flush)` waiting for ever in every call.

## What it costs

Three nodes on four cores of a very busy machine, with a development build. Each row is one run.

| | A script of one line | better-auth, 2 MB |
|---|---|---|
| A deploy that sets no name which it reads, with its upload | 7.2 s, with the engine's compile | 0.32 s |
| A secret that it does not read | 23 ms | 32 ms |
| A secret that it reads, the first time for this engine | 6.2 s, and 5 MB of disk | |
| The same afterwards | 375, 349, 309 ms | 1.36, 1.51, 1.25, 1.57 s |
| Disk for each such generation | Under 4 KiB | 3.6 MiB |

Those 0.3 s are overhead: the component is put together, sent to a new process with its native code, and taken apart again. It was not profiled. Nor was the cost of opening a sealed image in a wake measured.

## Repeating warm-ups

Fuel counts each round, in millions, so a build stays reproducible.

| App | First | Later rounds | |
|---|---|---|---|
| Hono with zod | 13.4 | 2.7, 8.1, 2.6, 2.6 | |
| Nuxt, `GET /` | 48.9 | 35.7 each | |
| TanStack Start | 17.1 | 13.0 each | |
| React Router | 111.6 | 108.9 each | |
| Next | 224 | | Dropped: it keeps 2.7 KB of random bytes, which look like a pool for IDs |
| SvelteKit | 34.7 | | Dropped: it keeps 16 random bytes |
| Astro | | | Fails, as the page writes to the store |

**A wrong guess.** We first chose the earliest of the cheapest rounds. For zod that is the state just before it compiles, from which a call that uses a validator twice compiles it each time. Now the rounds go on until four in a row cost the same.

**Metering everything failed.** A build took about 2.5 s more of CPU, though that run also had a slightly larger engine. And a Python test's warm-up was repeated, so its app showed a list twice.
So only JavaScript builds with warm-ups are metered. They write the repeats into the component, and a node just plays those.

**No default warm-up.** `GET /` would save Nuxt and TanStack a quarter. But an app may keep the origin of its first request, and [no check shows every such case](warm-up.md#why-they-are-gone).

## What a second reader found

**A stripped component kept its defaults.** Its only sign of needing preparation was a custom section. Now such a snapshot also has 28 bytes just under the top of its stack, and an upload with more marks than sections is refused.
An empty data segment would be smaller, but optimisers drop those. A section in every build would have refused stripped components that read no setting.

**The 64 MiB beyond a quota were counted in each shard, and from zero.** A shard's leader gives a full tenant the limit zero. So one with 270 MB under a quota of 250 MiB could not replace a secret,
while one that was 100 MB over its quota took 63 MB more, in shards where it had little. The quota grant now says how far the tenant is over, and the leader decides by that. Images that several shards take at the same moment can each pass it once.

**A Python preparation did not fit the compilers' reserve.** On a node of one core, a `secret set` waited 50 s behind another tenant's `while True`. One for JavaScript took 0.4 s.
The job asks for eight times its sources, about 520 MiB, and the reserve has 384 MiB. Its process held 160 MiB once the app ran. It [now starts in the reserve](python-ordinary-apps.md#waiting-behind-endless-code).

**`util.inspect(process.env)` gave `{}`.** Node's code asks for the target of a proxy, and ours is only filled by a read through the proxy. The engine now tells nobody that it is one.

## One name had two images

Naming an image by its component and settings alone was wrong, and a reader for the release's record found that. Each node keeps the first record of a name.
So nodes ran one generation with different top-level times and random numbers: after two of them had prepared one change, after a prune that one had missed, or after a repair. A Flask app with `secret_key = os.urandom(24)` would have lost its sessions from node to node.

| Option | Verdict |
|---|---|
| Derive the seed from the name, and leave the time | It mends only the random numbers, and a name's next owner would get the same ones |
| Use the time of the build or of the upload | A `secret set` a month later would check a fresh token against an old clock |
| Put the time into the last bytes of the name, and scan for the rest | Backups and a leader's promises tell records apart by their first eight bytes |
| The recipe gets a time and a salt, and the name covers both. One more row holds the name that was recorded first for a revision (chosen). | A second image of a revision is never named, and is collected. The seed comes from the name and the cluster's key, so a repair makes the same memory again. |
