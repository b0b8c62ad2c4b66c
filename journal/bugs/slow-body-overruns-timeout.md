# A service's timeout was overrun while a large body was on its way

**Found by** an independent audit, with no fault. Under a `timeout` of 1 s, a request or a response of 4 MB on a link of 8 Mbit/s had its answer after 4.3 s.

**Cause.** The entry learned the timeout only by asking, and a few slow calls had used up its budget of questions. The holder's own word comes only for a call that it has,
and it did not have the request yet, or was done with the response.

**Fix.** The holder sends the timeout ahead of a large result. An entry that has sent a large request, and knows no timeout after 150 ms, asks the holder at each tick without a budget.

The result already names the service's timeout, but that one would not do: a call that lay unread is allowed more.

**Cost.** One small message for each forwarded response of over 16 KiB, unless its client named a shorter time. A question and its answer for such a request that takes over 150 ms.
A response that arrives after the timeout is now `deadline_exceeded`, where it could be a late success.

**Tests.** `a_timeout_holds_while_a_request_is_on_its_way`, and the same for a response and for a recorded outcome, in the simulator.
