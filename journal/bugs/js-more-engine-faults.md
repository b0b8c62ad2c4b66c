# More wrong answers of QuickJS

**Found by** the developer who mended the first seven, with generated programs, cases written from reading its source, and a run of the standard's own tests beside Node 24.

**How it showed.** Each with status 200, unless the table says otherwise.

| Code | Gave |
|---|---|
| `RegExp.$1` | `undefined` |
| Several `next()` at once on an asynchronous generator that ends | Promises that never settle |
| `error.stack` | No message. Once it was set, `JSON.stringify(error)` showed it. |
| `{ ...text }` | An empty object |
| A parameter that a default value changes or captures | A stale copy in the body |
| `sort((a, b) => a.x > b.x ? 1 : -1)` | Another order of ties than Node's |
| `set` from a view of the same buffer | Overwritten bytes |
| `new WeakRef({}).deref()` | `undefined` |
| Spread, `Array.from`, `groupBy`, `flatMap`, a rejected item under `for await` | An iterator closed when it must not be, or left open |
| `push` through a proxy with a `defineProperty` trap | A `TypeError` |
| `defineProperty` on a sealed array | A longer array, beside the error |
| `String(2 ** -44)`, `toString(3)`, `String(date)` | Other texts than Node's |
| A language that the engine has no data for | English digits |

**Cause.** Each file in crates/js/engine/patches starts with its own.

**Fix.** Those patches, and `web/arrays.ts`, `web/loop.ts` and `web/intl/languages.ts`.

**Tried, and wrong guesses.** Two differences were Node's: it matches `\B` inside an emoji, and closes a plain iterator whose `next` throws under `for await`. The generators avoid both.
The standard's tests still differ from Node in corners that were left: `caller` and functions in blocks in sloppy code, which no module is; early syntax errors, which the bundler reports;
buffers that shrink in mid-call; and the order of traps in some built-in functions. guests/web-cases/gaps.txt has a case of each.

**Cost.** A successful match stores two references. A parameter of a function with default values is checked as a `let` is. The rare languages now throw.

**Test.** `cases/patches.txt` and the generators of guests/web-cases, in `javascript_answers_as_node_does_or_throws`.

**The last one.** One of 15,000 fresh programs did not compile: it had a `yield` in the pattern of a `for…of`, inside `try` with `finally`. The loop's target is parsed before the `of`, so a generator
that was ended there did not know of the loop's iterator. Without the `finally` it compiled, and by reading left that iterator unclosed. Patch 26 looks ahead for the `of`.

A fresh run after it, of 40,000 cases from each generator (3,000 of `sorts`), had four differences. In each, Node leaves the standard: it compares a `BigInt` with an object whose text is no integer
as with a number (three cases), and leaves the `length` of an empty array writable if `preventExtensions` came before `freeze`.

A tester of the clients then ran the standard's tests through `eval`. An `eval` inside a strict one got copies of its `var`s, as QuickJS shares only a function's variables (patch 27).
`continue` knew only the last of a loop's labels (patch 28). Both cases in `cases/patches.txt` failed first. A class field named `get` before a generator method still needs its semicolon, which the bundler adds.

**Parameters around `eval`, and long decimals.** Patch 21 first sent each use of a parameter's copy to the parameter, and gave up near a direct `eval`, whose code finds variables by name at run time.
Now the copy loses its name, and an `eval` gets the parameters after the body's variables. So `eval("var a")` hides a parameter, as the standard says. A decimal of over 38 digits goes to the C library's `strtod` (patch 29).

The new generators `parameters` and `decimals` gave 182 and 171 differences in 500 cases each before. After the first fix, 10 of 1,500 were left, with an older cause: a second `eval("var a")` made `a` undefined (patch 35).
A native build with all patches fails 127 of the standard's 81,653 runs, where it failed 129, and none of them is new.
