# A call that had lain unread ran after its deadline, or expired before it

**Found by** an independent audit of the clients, and one that went through the admitted limits.

**How it showed.** A frozen node ran a call 600 ms after its deadline, if its body had come later than its head. The other way round, calls that came 50 ms before the thaw
got `deadline_exceeded` at once if they were large or shared a connection, and a key recorded a guest that was cut off early.

**Cause.** The kernel dates only a socket's last byte. The edge gave that date to the request which owned the byte, even to its body, and gave all others the start
of the freeze. Both were guesses, and were treated as facts.

**Fix.** A call carries its earliest date and its doubt. Only a head that ends with the last byte is dated by it. If the doubt is over 40 ms and over a twentieth of the
call's timeout, the call is refused unrun and nothing is recorded, unless it has expired for certain. The holder checks again, since only it knows the service's timeout. With less doubt,
that timeout counts from the latest date, as it may be overrun by 700 ms.

**What cannot be had.** An exact date: TCP keeps one stamp for merged packets. Refusing at any doubt over 40 ms was rejected, because a pause of a tenth of a second
would then refuse calls that have 30 s. So a client's own `Torpor-Timeout-Ms` can still end a call early, by up to a twentieth: it is either that, or the refusal, or an answer after
the client's deadline.

**Cost.** After a freeze, a fresh call with a body and a short deadline gets `overloaded` where it ran. Each read of a socket reads the clock once more.

**Tests.** `unread::a_body_that_comes_later_does_not_date_its_head`, `unread::fresh_calls_that_cannot_be_dated_do_not_expire_early` and
`unread::a_call_whose_date_is_a_little_in_doubt_has_all_of_its_services_timeout`. `a_clients_deadline_is_early_by_at_most_a_twentieth` holds the tolerance.
`unread::a_fresh_call_with_a_large_body_runs_on_a_node_that_was_behind` is expected to fail.
