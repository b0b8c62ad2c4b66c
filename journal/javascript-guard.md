# What the JavaScript template builds gives the right value or throws

The guard has since gone, with [its engine](javascript-engine.md).

**The problem.** Audits found the engine's silent faults one at a time, and each got a patch. Three more were open: a stored string erased its value,
a proxy passed on packed bytes, and locales were ignored. Nothing told us how many were left.

**How we looked.** We wrote about 460 ordinary uses of the language and the web's APIs, and compared a guest's answers with those of Node 24.
Of the first 316, the earlier guard got 115 wrong or threw on them. New silent faults among them:

- `fetch` followed no redirect, ignored `redirect` and `integrity`, and sent a bad method as a `GET`;
- `throwIfAborted` did not throw, which the earlier guard itself relied on;
- timers that were due together ran by age, so a timeout of 400 ms could beat one of 1 ms;
- `toLocaleString` and `localeCompare` were wrong even with no arguments;
- `bodyUsed`, a listener's `this`, `forEach`'s `thisArg`, a form's escaped names, and a cloned file's name.

357 cases are kept in `guests/web-cases`, as data with recorded answers, so that neither Node's version nor the engine matters to them.
Now 307 are right, 47 throw, and 3 differ. We found no cheap hold on those three, and `docs/javascript.md` names them.

## Choices

| Question | Options | Chosen |
|---|---|---|
| The engine | No newer StarlingMonkey is published, and another engine is a larger change | Keep it. So we added no missing feature: a call of one already throws. |
| Locales | Always throw; en-US by hand; a polyfill of `Intl` | en-US by hand, and throw for the rest. Plain `localeCompare` is too common in packages to refuse. The polyfill was not tried. |
| The bindings | A library that wraps them; editing them in the build | The build, since it helps code that calls them directly |
| Stock builds | Refuse; warn | Warn. Many never meet these faults, and they do the same on any host. |
| Knowing a guarded build | The guard's text in the snapshot; an entry among the component's producers | The entry. It also vouches for the bindings, and has a version. |

The collation agreed with Node's on all pairs of its characters and on 6 million random pairs of short words, after one correction: `ς` sorts after `Σ`.

**Wrong guesses.** The timers first took their time from `performance.now()`, which traps in a service that exports its own `incomingHandler`.
Errors were first `DOMException`s, which the engine logs without their message.

## Cost

One node of the release on three cores of a very busy machine. CPU is that of all the node's processes for a warm `POST`: the median and range of nine
alternating runs of 200 calls. Disk is the growth for a further service, on a base from the same build of hello.

| | No guard | Earlier guard | This guard |
|---|---|---|---|
| Hello, CPU in ms | 0.57 (0.51 to 0.85) | 0.86 (0.79 to 1.00) | 1.03 (0.99 to 1.06) |
| Hono with JSON and one `fetch`, CPU in ms | 3.2 (2.8 to 3.8) | 4.1 (3.2 to 4.5) | 4.2 (3.7 to 4.8) |
| Hello, component in MB | 13.16 | 13.21 | 13.29 |
| Hello, disk in MB | | 0.08 | 0.15 |
| Hono, disk in MB | | 0.61 | 0.68 |

`fetch` and `new Request` also copy a body of bytes, so that a redirect can send it again as it was.
