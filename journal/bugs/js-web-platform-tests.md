# JavaScript's web APIs gave other values than the standards'

**Found by** public reports against other runtimes, and by a run of web-platform-tests beside Node 26.

**How it showed.** `URLPattern` took `//orders/17` for `/:user`. A cloned body shared its bytes. `fetch` ignored `cache` and `referrer`. `..` did not remove `b:` from a path.
`crypto.subtle` refused `"1000"` as a count. About 50 pipes in a row never ended. The store dropped options such as `expirationTtl`, and allowed 5,000 reads where the manual gives 10,000 host calls.

| Tests of | Count | Failed where Node passes, before | After | What is left |
|---|---|---|---|---|
| URLs | 4,760 | 853 | 2 | A host with a character from a newer Unicode is taken |
| `URLPattern` | 373 | 22 | 0 | |
| Streams | 1,171 | 2 | 1 | The prototype of a stream's iterator |
| `Request`, `Response`, `Headers` | 1,137 | 61 | 28 | `textStream`; prototypes of iterators; the order of a proxy's traps; options that only browsers act on |
| Encodings | 11,718 | 27 | 3 | They need `MessageChannel` |
| Blobs and files | 388 | 45 | 10 | `textStream`; `MessageChannel`; a getter that is read twice |
| `structuredClone`, `atob` | 517 | 12 | 4 | Transfers of ports and streams |
| Events and signals | 76 | 11 | 0 | |
| Web Crypto | 25,884 | 1,209, of which 5 are whole files that ended the call | 843 | All throw: AES-GCM's short tags and long `iv`, and the class `QuotaExceededError` |

Tests that need the suite's own server were not run. Our cases cover `cache`, `referrer` and redirects against Node.

## Choices

| For | Chosen | Not chosen |
|---|---|---|
| URLs | A parser of ours, 400 lines of Rust. The crate `url` still parses hosts and queries. | All of that crate: it fails 87 tests of parsing, origins and setting. Ada, which Node has: its crate needs the WASI SDK's C++ library, which our build lacks. `whatwg-url` would be interpreted in nearly every call, and was not tried. |
| `URLPattern` | Ours, 460 lines of TypeScript | The polyfill ships only minified. It parses each path again as a URL, and has more faults, such as no default port for `wss`. Deno's crate checks groups with Rust's `regex`, which has no lookahead, and makes paths with the crate `url`. |
| Streams | The library's newest release, with `patches/streams.diff` | That release alone still writes within `enqueue`. |
| Cloning a body | Copy each chunk before `tee` sees it | Copying in the second branch, by when the first one's reader may have changed the chunk |
| The store | A call opens each store once | Not counting an open, which would change every language's limit |

## Wrong guesses, and other finds

- The long pipe had three causes, not one: a write, a pull and a close each went along the whole chain on one stack. The last two showed only with 200 clones of one answer.
- `URLPattern` compiles with the flag `v`, with which QuickJS refused a `-` outside a class (patch 34). The standard's tests of the language do not have that.
- The limit of 255 alternatives had a sibling of 254 groups, which a router that joins its routes meets sooner (patches 30 and 31).
- An RSA key with an even exponent was searched for until the call's limit.
- Of 40,000 random URLs with a setter, one differed from Node's, in a host that mixes broken Punycode with `é`. Of 20,000 random patterns, 65 did.
  Those that we read all have an opaque path, which Node parses as a URL against the standard.

**Cost.** The engine grew by about 30 KB. The guest's median time in a plain Hono call, in three alternating rounds of 1,500 on a busy machine, was 416, 455 and 365 µs before, and 429, 442 and 354 µs after.
A request with a condition such as `If-None-Match` now also says `Cache-Control: no-cache`, as in Node.

**Test.** 43 new cases in guests/web-cases failed on 0.5.0, counting those for QuickJS. `stores_what_it_is_given_or_throws` and `a_read_of_the_store_is_one_host_call` test the store.
