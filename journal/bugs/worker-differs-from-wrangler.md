# A Worker's folder deployed, and then acted otherwise than under wrangler

**Found by** a tester who ran the same folders under wrangler 4.

| What showed | Cause | Fix |
|---|---|---|
| A Worker with only a listener for `fetch` answered 404 | esbuild gave it an empty default export | The bundler looks at the exports. Such a Worker gets its bindings as globals. |
| A navigation skipped a Worker with an older date | The date and the flags were not read | The route then has no fallback, and `env.ASSETS` gives that page itself |
| `alias` and `paths` lost against Node's modules | Our plugin came first | It asks for both |
| A rule for `*.raw.json` made text of all JSON | Only a glob's ending was kept | Globs match imports, as in wrangler |
| A `.bin` file was a `Uint8Array` | esbuild's loader | It is an `ArrayBuffer` |
| An object in `vars` was sorted, and could not be changed | `serde_json::Value`, and a getter | It is read in its order, and parsed once |
| `Content-Encoding: gzip` left on plain bytes | workerd takes that header for a wish | The header stays only if the first bytes are what it says |
| `list()` gave 17 of 40 keys | The store ends a page by its bytes | It reads on |

Keys inside lists, such as `props` of a service binding, and all flags but two were dropped in silence. Now one table has each key that is honoured or has no effect, and one list each such flag, both made by going through wrangler 4.180's. Anything else fails the build by its name.
A list has at most 1,000 entries, as some work grows with its square, and the bundler gets its settings in a file, as an argument holds only 128 KiB.

**What we passed over.** `serde_json`'s and `toml`'s features for ordered maps, which would have changed every crate. Compressing unless a response has `encodeBody: "manual"`, as workerd does, which would pack Hono's `compress()` twice.

**Cost.** A file with a flag that we lack no longer builds. A date decides only four behaviours: for the others a Worker gets today's. `list()` still reads every value.

**Tests.** `workers::bundles`, `workers::settings`, and the unit tests of `worker`, of which one puts a value of each type in each place.
