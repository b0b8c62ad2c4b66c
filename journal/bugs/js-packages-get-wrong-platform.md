# Packages spoiled bytes, or failed, for want of what their platform has

**Found by** testers who ran packages and frameworks here, under Node and under wrangler.

| What showed | Cause | Fix |
|---|---|---|
| `form-data` uploaded a `Buffer` as text, and axios and `iconv-lite` gave no `Buffer` | Every bundle took the builds for browsers, even where the service looked like Node | Outside a Worker, a bundle that imports one of Node's modules is made again for Node |
| Express 4 could not be deployed | `iconv-lite` 0.4 empties two files for browsers, and calls them | They stay in the bundle |
| Next.js answered 400 in `pages/api` | `depd` calls methods that QuickJS's call sites lack | They are there |
| Next.js's images answered 500, and `FixedLengthStream`, `DigestStream`, `timingSafeEqual` and `scheduler` were undefined | Only workerd has them | A Worker has them |
| A Worker's headers beyond ASCII were garbled, or threw | The standard's are Latin-1, and workerd's UTF-8 | A Worker's are UTF-8 |
| SvelteKit could not fetch its own static files | That was an outbound request | It gets the file, if every file is public anyway |
| Nodemailer hung | A lacking function of `dns` threw inside a timer. After that, our own answer for `localhost` opened no address. | What `dns` and `fs` lack fails through the callback or the promise, and a call asks the node |
| `assert.deepEqual` threw for typed arrays other than bytes, as a new test showed | Our binding took only bytes | It takes any view |
| A few megabytes through AES-GCM or CTR used up the CPU | Each `update` encrypted all earlier input again | It encrypts only its own |

Of the cases in which the engine silently differed from Node, four now give Node's value and three throw. Two more proved to be Node's faults.

**What we passed over.** Builds for Node in every project, which would make those that need nothing of Node larger and slower. Making `fs.existsSync` throw: no file exists, so `false` is true, and packages probe with it as they load.

**Cost.** Such a project is bundled twice, and may get larger builds, or ones that want files as they load.

**Left.** Two corners of `eval`, and six rare formats of `Intl`, still differ in silence.

**Tests.** `workers::bundles`, and the last cases of `guests/web-cases/cases/node.txt`.

## pino no longer loaded

**Found by** a tester of the fix above. pino's build for Node needs `util.getCallSites`, and writes to a file's descriptor, so a project that imported one of Node's modules failed to deploy.
pino now keeps its build for browsers, as in 0.6.0. Another package that wants files as it loads still fails at the build. The test is in `workers::bundles`.
