# Experiments before Python's engine

**The problem.** Each Python project carries a copy of our runtime, and componentize-py compiles CPython twice in every build. JavaScript has one engine that Torpor builds.
These experiments ask how Python's can be built from package registries alone. [The engine](python-engine.md) came of them. Times are from four cores of a machine with a load average of about 50.

## Where CPython comes from

| Source | What we found |
|---|---|
| Debian's source of 3.14 | Only unstable has it, so a pinned version would vanish. Both listed versions also gave 404. |
| Debian's source of 3.13.5, in trixie | It builds unpatched for `wasm32-wasip2` in 90 s, and runs `json`, `decimal` and `asyncio`'s import in Wasmtime. A second build in the same folder had the same bytes. It has `connect` and `getaddrinfo`, which we did not call, and needs zlib and SQLite added. |
| The wheel of componentize-py 0.25.1 | Its native module holds zstd frames, which a search for their magic number finds: `libpython3.14.so`, `libc.so`, its runtime, the adapter, and a tar of the library. The version is pinned, and it is the interpreter that we test today. |
| conda-forge | It has native Pythons with their headers, and no `wasi-sdk`. |

The source build takes the Clang and the wasi-libc that JavaScript's engine uses, Debian's `libclang-rt-19-dev-wasm32`, conda-forge's `lld` and `python=3.13`, and rustc's `wasm-component-ld`:

```sh
CONFIG_SITE=Tools/wasm/config.site-wasm32-wasi PKG_CONFIG=false SOURCE_DATE_EPOCH=0 ./configure \
  --host=wasm32-unknown-wasip2 --build=x86_64-linux-gnu --with-build-python=python3.13 \
  --disable-test-modules --without-ensurepip && make python.wasm
```

**We would start from the wheel.** The source would take users back from 3.14 to 3.13, and needs bindings of our own for `wasi:http`. It is the better way once a stable Debian has 3.14,
as only then can we patch the interpreter, for example to make a snapshot's objects immortal.

## A deep stack

This needs no source. The [rewrite of the module](bugs/python-recursion-traps.md) can run once, when the engine is built.

## `ssl`, `pbkdf2_hmac` and `scrypt`

They work as one extension module of 3.1 MB beside the wheel's interpreter. componentize-py links any `*.cpython-314-wasm32-wasi.so` that it finds.

1. Debian's OpenSSL 3.5.9 builds unpatched in a minute. Configure it as `linux-generic32`, with `--with-rand-seed=getrandom -Os -fPIC -DNO_SYSLOG -DNO_CHMOD -DOPENSSL_NO_UNIX_SOCK`, the four `_WASI_EMULATED_` macros, and `no-` before each of
   `shared asm threads dso engine module apps tests docs ui-console async secure-memory dgram quic dtls legacy autoload-config afalgeng posix-io cmp cms ct ts srp`.
2. Take the headers of conda-forge's 3.14, and write `pyconfig.h` from the `_sysconfigdata` in the wheel's library.
3. `_ssl.c` and `_hashopenssl.c` of 3.13.5 then need four changes: no check for `OPENSSL_THREADS`, one more argument to `_PyArg_UnpackKeywords`, `Py_HashBuffer` for `_Py_HashBytes`, and the constant `HAS_PHA`.
4. Link with `wasm-ld -shared --experimental-pic`, against the wheel's `libc.so` and `libpython3.14.so`.

| In a call, two runs | ms | CPython 3.11, native |
|---|---|---|
| httpx over TLS to a local server, with a `tcp` grant: the first request; the second | 67, 79; 7, 11 | |
| An unknown certificate | Refused | |
| Loading certifi's 117 roots | 22, 16 | |
| PyJWT with HS256 | 2, 2 | |
| `pbkdf2_hmac`, a million rounds of SHA-256 | 968, 1,174 | 286 |
| `scrypt`, with `n` of 32,768 | 191, 217 | 104 |

Both hashes equal CPython's in the six bytes that we compared. Two things must be solved before this ships:

- **OpenSSL's random state goes into the snapshot.** After one `ssl.create_default_context()` at the top level, `RAND_bytes` gave the same bytes in each of three calls. So would every handshake's key.
  Without that line they differed. Give OpenSSL a generator that asks the host each time, and renew any context's ticket keys.
- OpenSSL does not see [the archives](python-files.md), so `cafile=` fails. Either pass such a file as `cadata`, or put the archives under the C library, which SQLite needs too.

## An app on top of a snapshot

The archives solve this, as a snapshot holds only where their top folders are. We built a base with Flask imported, and replaced its last archive with another project's.
In the warm-up's host, five lines read the new top folder, dropped the importers' caches and imported the app.

| The Flask app of `guests/apps` | Built whole | On a base |
|---|---|---|
| The build after packing, s of CPU | About 25 | 8 |
| Cold call, ms | 12.0, 14.3, 15.1 | 5.7, 6.2, 6.4 |
| Warm CPU, ms | 1.3, 1.3, 1.8 | 1.3, 1.4, 1.5 |
| Disk, MB | 10.5 | 3.5 |
| Deploy's CPU, ms | 300, 322, 290 | 1,307, 1,247, 1,198 |

The two columns ran minutes apart, and the first row's 25 is a whole build less its packing. The step on a base took as long with no app, so nearly all of it is Cranelift: cache the engine's native code, and an edit should take under a second.
We did not trace the deploy's CPU, nor why the disk is above the 1.6 MB of an earlier prototype.

Still to design:

- Packing needs the guest's compiler. It can be a second, throwaway instance of the same engine, whose host has a writable folder or takes the blobs as results.
- A base's modules must be the very files of the project's packages. The stamp of the packages' archive covers all of them, so it needs one for each package.
- Top-level code may read clocks and random numbers, which the warm-up's host refuses. The app that we tried reads neither.
- An import that the world lacks, such as `wasi:keyvalue`, makes another engine. The one engine must import all that a node offers.
