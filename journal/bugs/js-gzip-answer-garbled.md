# JavaScript read a compressed answer as text

**Found by** an independent audit of clients and connectors, which tried the fix in [js-ordinary-bodies-fail](js-ordinary-bodies-fail.md).

**How it showed.** A guest passed on a browser's `Accept-Encoding`, read the answer with `text()`, and answered 200 with garbage.

**Cause.** The engine's `fetch` undoes no `Content-Encoding`. Its `text()` threw on such bytes, and that fix had made it replace them.

**First attempts.** Only `text()` and `json()` unpacked, by the header and by whether the bytes were UTF-8. We passed over the other readers, since guests that pass the bytes on with
their headers were right. So a proxy that drops `Content-Encoding` and keeps the bytes, as Hono's `proxy()` does, still answered 200 with garbage.

**Fix.** The guard's `fetch` unpacks `gzip` and `deflate` and removes the two headers that spoke of the packed bytes. A proxy is then right whether it keeps the headers or not.

The engine has no Brotli, and a proxy passes on a browser's `br`. To throw for it would have broken those proxies, so the guard takes it out of `Accept-Encoding`.
An answer that has it anyway can be given to the client whole, and throws if it is read.

**Cost.** A proxy spends CPU on unpacking, and its client gets more bytes. A guest that always unpacks by itself now gets an error.

**Tests.** Four cases of `javascript::torpors_engine_has_none_of_the_faults`, and `guests/web-cases/cases/fetch.txt`.
