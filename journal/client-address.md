# The client's address and scheme

Guests saw the scheme `http` over TLS, so their redirects left it. `X-Forwarded-For` was whatever the client sent, and nothing told the real address.

- **The scheme is a field of the request**, so it survives the hop to another node. `wasi:http` has no place for an address, so that is `X-Forwarded-For`, which libraries already read.
- **Guests get the result, and not the chain.** Most code takes the first address of the list, which is the one that a client chooses.
- **Other claims are removed even from a trusted proxy.** HAProxy with `option forwardfor` passes on a client's `X-Real-IP` and `Forwarded` untouched.
- **Trust follows the PROXY header.** A proxy that passes TCP on cannot clean headers, so they are believed only if the address that it names is trusted too.
- **An untrusted PROXY header is skipped, and not refused.** Refusing would turn a forgotten setting into an outage, and skipping gives nobody anything.

Not chosen: ending TLS in the shipped HAProxy, which would move every tenant's certificate there; and trusting private networks by default, where
any neighbour could claim an address.
