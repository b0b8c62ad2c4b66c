# One header from the ACME authority killed node after node

**Found by** an independent tester of the outside interfaces.

**How it showed.** With `Retry-After: 18446744073709551615`, each leader that ordered the certificate panicked.

**Cause.** The ACME library adds those seconds to the time unchecked.

**Fix.** Our HTTP client caps the number. A review had named other places where only a rule in another file prevented a panic, and those are closed too: two subtractions in the HTTP/2 screen, a division by a peer's share of a rate, a response that ends unread, and an engine's code with cold functions. No input is known to reach them, so they have no tests.

**Left.** `Split::of` parses uploads in the node's own process. No panic is known there.

**Cost.** None.

**Test.** `an_authority_that_asks_for_an_endless_wait_fails_only_its_order`.
