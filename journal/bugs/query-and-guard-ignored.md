# Control requests ignored a query and a guard

**Found by** an independent audit that followed up leads. `prune?keep=50` kept two generations, a prune with a wrong `If-Match` went through, and
`generations?canary=10` gave the new code every call.

**Cause.** Each route parsed what it wanted, and nothing looked at the rest.

**Fix.** `edge/control/terms.rs` says which routes read a query, a guard or a body, and refuses these on all others before anything is done.
That also covers `{"purge": true}` as the body of a delete. Reads may keep their conditions, which browsers add.

**Cost.** A client that sent parameters which were ignored now gets 400.

**Test.** `late_orders::what_a_route_would_not_read_is_refused`.
