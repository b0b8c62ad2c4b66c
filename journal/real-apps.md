# Running the JavaScript that people write

## The problem

Of 28 ordinary apps, 8 ran on 0.5.0, and no framework that renders pages. With shims all gave Node's answers, so the gaps were around the engine:
Node's modules, files and a component on one path, and a Worker's configuration. Every framework already builds for Cloudflare Workers, so that output is the target.

## Where Node's modules come from

| Option | For | Against |
|---|---|---|
| Packages in the app's bundle, such as unenv | No change to the engine | Every bundler needs the aliases. Each service compiles and stores its own `Buffer`. `AsyncLocalStorage` cannot be right. unenv's version 2 has no stable release. |
| `readable-stream`, `buffer` and their like, in the engine | Well known | They are copies of older Nodes, and lack `toWeb`, `base64url` and `isUtf8`, which the apps use. Not built. |
| **Node's own library, on bindings of ours** | The same code as the reference, with its errors' codes and words | It needs a pinned Node to build the engine, and about 700 lines in place of Node's C++ |

The third worked nearly at once. Seeded cases of 8,000 calls to `Buffer` and `StringDecoder` gave Node's digest on their first run. Two other cases failed, each for a missing inner module.
The sources lie in the engine's data (0.8 MB), and a module is compiled when a service imports it. Its functions keep no text, as QuickJS copies the text of each nested function.
`crypto`, `net`, `tls` and the server of `http` are ours, as Node's are thin layers over OpenSSL and libuv. `ServerResponse` and `IncomingMessage` are Node's, which is why middleware that patches them works.

Stubs are made from the names of the real Node's modules, so no import can miss a name, and no list is kept by hand.

**`Buffer` is in the engine's base.** A getter that loads it at first use would compile it and Node's errors in every call that only asks `typeof Buffer`. Loading it for scripts that mention it would put 0.8 MB into most images.
In the base it is shared. Node's 400 error classes are made lazily for that.

**`process` becomes Node's with the first import of a Node module.** Packages choose their paths by `process.versions.node`. No earlier service could import such a module, so none changes its path.

## `AsyncLocalStorage`

QuickJS's promise hooks do not fire around an `await`'s continuation, and patching `then` does not reach `await`. A store that is never restored passed all the apps' checks, and is wrong beside concurrent tasks.
So the runtime has one value that each job and each reaction captures (patch 36, 20 lines), and timers and ticks carry it in JavaScript.

## Files, then the component

| Option | |
|---|---|
| The guest asks for the file | A cell and two calls for each file |
| The route lists its paths | 100,000 paths in a revision |
| **Look the path up, and go on as the same call** | Up to three reads of a block before each page. Chosen. |

In a revision the two are two routes with one prefix, so storage, collection, backups and subleases did not change. The files' task ends with `NoFile`, and the pinned call enters the cells under the same lease.
Random seeds ask for such a path beside every fault, and the existing checkers of generations, keys and usage cover it. It has no planted bug of its own.

`env.ASSETS` is a call to the service itself, with its caller's listing in a header. With only the service's name, a call that outlasts a deploy would mix two generations.
Patterns have one wildcard in a segment, so matching cannot backtrack: they are a tenant's, and run on a call thread. They are compared without escapes, or `/%61dmin` would get past `component_first`.

## Figures

From one run each, on four cores of a machine with a load of 70 to 100, with a development build. They were not taken beside workerd. Times are the guest's, in ms, for the first page of a small app.

| App | First call: wake and run | Median of 21 later runs | Component, with the engine's 16 MiB |
|---|---|---|---|
| React Router | Not cold | 17.2 | 19 MiB |
| SvelteKit | Not cold | 5.3 | 17 MiB |
| Next.js | 29.7 and 63.2 | 42.3 | 38 MiB |
| Astro | 3.0 and 15.4 | 3.1 | 19 MiB |
| Nuxt | 4.1 and 16.7 | 9.5 | 20 MiB |
| TanStack Start | 5.6 and 23.2 | 6.8 | 21 MiB |
| Express | 4.8 and 3.1 | 1.3 | 23 MiB |

All six frameworks hydrate in Chromium with no error. With the engine compiled, `deploy --build` took 3 to 8 s. A change of better-auth's secret took 1.5 s, and its sign-up and sign-in 0.33 to 0.52 s, where they took 35 s.

**A plain Hono app.** With Node's modules alone, its memory differed from an empty service's in 1,616 KiB of pages, against 1,528 before, and from another Hono app's in 444 against 440. Compressed, both differences were smaller.
Four alternating rounds of 1,000 warm calls took 554, 615, 324 and 486 µs of CPU, against 584, 687, 353 and 433. So noise hides any cost.
Its disk and its cold call were measured fairly only together with the faster engine: 111 KB against 160 KB, and wakes of 0.5 to 0.9 ms against 0.5 to 0.8.
When the engine's base came from Express and other large apps, and not from an empty service, it took 405 KB and woke in 1.1 to 2.3 ms. 0.5.0 has this too. After an empty first upload and after one of 1.7 MB, a node's packs grew by 135 and 228 KiB for a later Hono app there, and by 108 and 264 KiB now.
For the first Hono app after the large one they grew by 1.4 MiB there and 6.9 MiB now, in one run each. That was not traced.

## Beside workerd

One run of `torpor-bench apps` on `guests/apps/workers.sh`, with four copies of each app, a development build of the node, and a load average of 167. Default warm-ups, which are [now gone](warm-up.md#why-they-are-gone), existed at the time. They saved Nuxt and TanStack Start about a third of their warm CPU. Times are in ms, with workerd's after the slash.

| App | Cold call | Second call's CPU | Warm CPU | Disk, MB | Deploy's CPU |
|---|---|---|---|---|---|
| Astro | 14 / 44 | 7.0 / 2.1 | 3.2 / 0.6 | 3.1, as the first app | 172 |
| Express | 15 / 73 | 8.2 / 2.9 | 2.2 / 0.6 | 3.1 | 172 |
| Next.js | 106 / 336 | 72 / 24 | 60 / 7.9 | 6.8 | 395 |
| Nuxt | 20 / 82 | 20 / 8.1 | 11 / 3.4 | 1.9 | 158 |
| React Router | 29 / 82 | 27 / 11 | 19 / 3.5 | 1.5 | 80 |
| SvelteKit | 15 / 51 | 14 / 3.3 | 7.5 / 0.9 | 0.9 | 88 |
| TanStack Start | 21 / 78 | 17 / 4.9 | 5.0 / 1.9 | 2.1 | 122 |

So a cold call is 2.8 to 4.9 times as fast as workerd's, and a warm one takes 2.7 to 8 times its CPU. workerd keeps its heap and its compiled code. The tool gives it no disk.

## A Hono API and a page, against 0.5.0

Three alternating runs of release builds, with 12 copies of the API, at a load average of about 115. Each release built the apps itself, with their warm-ups.

| ms | 0.5.0 | Now |
|---|---|---|
| The API's cold call | 2.6, 4.5, 5.1 | 3.1, 2.9, 2.2 |
| Its warm CPU | 0.88, 1.26, 1.16 | 0.46, 0.50, 0.43 |
| The page's warm CPU | 3.8, 6.6, 5.4 | 1.9, 2.2, 1.9 |
| The API's deploy, CPU | 36, 38, 32 | 69, 68, 69 |
| Its disk in MB, with 12 copies; with 96 | 0.87; 0.79 | 1.35; 0.86 |

So each further copy takes 0.79 MB against 0.78, and a node takes about 6 MB more once. A deploy takes twice the CPU, and the component is twice as large.
The API was at 0.75 of its former CPU in the rig of [the faster engine](faster-javascript.md), where zod still compiled in every call. Repeated warm-ups have ended that.

## `cloudflare.config.ts`

It is a program, which imports its Worker's code. Running it would need Cloudflare's loader, so Torpor reads the JSON that its build writes, and turns that into wrangler's keys. One piece of code then checks both forms.

## Wrong guesses

- Express logs an error in an immediate, and a call dropped those at its end. So a 500 left no line.
- Express hung on every body. Node's `IncomingMessage` starts with `readingMore` set, which its own `_read` clears and ours did not. The client's cases passed, as they read with an iterator.
- Refusing every timer in top-level code stopped Fastify, which sets one as a guard and clears it. Now only a timer that is left fails the build.
- Without Brotli, `compression` would have thrown for every browser, since a stub passes its test for the function.
- `jsonwebtoken` takes for an HMAC secret whatever `createPublicKey` refuses. With a stub there, anyone with the public key could have signed tokens. So keys are real, and a public key that we cannot read is no secret either.
- `ring` takes random bytes through WASI 0.1, which would add an adapter to every component. A crate of three lines stands in.

## What a comparison with Node found

| Difference | Cause |
|---|---|
| A cipher with `null` or `""` for its encoding gave spoiled text for bytes. | A default parameter covers only `undefined`. |
| A refreshed timer ran with the store of whoever refreshed it. | It was set anew, in the present context. |
| A socket's `close` did not say whether an error caused it, and never came if nobody read. | Node's own socket does both, and not its stream. |
| A hash ignored its stream's options, and TLS its `minVersion`. | Neither was passed on. The latter now throws. |
| On a route with files and a component, WebSockets did not upgrade, and a `GET` kept a client's `Meta-` headers. | Whether a call speaks the protocol was decided by its first route, which was the files'. |

Expired KV keys stayed, since a read that deleted one could have deleted another call's new value. They now use [the store's own expiry](expiry.md).

## The client of `node:http`

It was built on `fetch`, and so did what `fetch` does: it resolved `..`, unpacked answers, added headers for a condition, and refused a `GET` with a body. It now uses only the step below `fetch`, which sends one request.

| Difference | Options | Chosen |
|---|---|---|
| A `Host` header for another server | Send it; throw | Throw. A grant is for a name, and another `Host` would reach any site behind the same CDN. |
| The words after a status, which WASI cannot carry | A header in every answer with unusual words; one only for a request that asks | The second. The first was built, and an old test showed that it changed what existing guests see. |
| `authorized` under `rejectUnauthorized: false` | | The real check runs, and its verdict is kept in place of ending the handshake. |

## Errors

"Not a function" had no name, as QuickJS knows only the value. Passing a name along would cost every call. So once a call has failed, patch 50 follows the stack through that function's bytecode, and finds what pushed the callee.
Where two branches may have, as in `(a || b)()`, it gives no name.

esbuild follows a framework's source maps by itself, if its build has written any. So a SvelteKit route's own file and line needed nothing of ours.

An unknown import was found by the linker, after the compile. The compiler now first links a copy whose functions have no instructions.

The AI SDK's long stream has [an entry of its own](streams-in-javascript.md).

## What a second reader found

About 80 cases of streams and of `node:http`'s client ran beside Node 24, with axios, got, node-fetch and the AWS SDK's handler among them. So did 599 random pipes with errors, ends and slow stages, and none of those differed.

| Fault | Cause |
|---|---|
| A small `Buffer` in a stream of bytes emptied all others, and later ones threw | The stream transferred the pool that they share. Node marks that pool with a private symbol, which our streams and `structuredClone` did not know. They now throw, as Node does. |
| node-fetch overflowed the stack at each answer | Its headers extend `URLSearchParams` and build `entries` on `keys`. Our `keys` called `entries`. |
| got did not retry, and errors said `ErrorCode::ConnectionRefused` | A failed request had no `code`, and its message was Rust's debug text |
| A request with `Expect: 100-continue` hung, and the AWS SDK's waited for its timeout | `continue` was never emitted |
| A repeated `etag` or `content-type` was joined, where Node keeps the first | The message was filled from `Headers`, which joins them |

Still unlike Node: a locked stream's error has no `code`, `structuredClone` cannot transfer a stream, and `util.inspect` shows a stream's inner state.
