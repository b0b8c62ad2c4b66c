# A body that a 0.3 guest passed on or skipped got the wrong end

**Found by** a tester of clients. A guest ended a passed body with an error, and it arrived as complete. The client's trailers went out in place of the guest's. On the component runtime, a skipped body that was cut ended well.

**Cause.** Our WASI overwrote the guest's end with the source's. Wasmtime resolves the trailers of a dropped body with `Ok(None)`.

**Fix.** Of a source whose trailers the guest has, only an error passes. The relay reads a dropped body on while the guest holds its trailers' future.

A passed source that is cut [breaks the body](wasis-differ-on-broken-bodies.md), whatever the guest says.

**Tests.** `trailers::a_body_that_is_passed_on_ends_as_its_guest_says`, `a_guest_that_skips_a_body_learns_how_it_ended`.
