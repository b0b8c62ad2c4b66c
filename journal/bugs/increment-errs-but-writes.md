# `increment` of the older key-value draft gave an error and still wrote

**Found by** two independent audits, of the replicated state and of guests.

**How it showed.** On a counter that held -5, each `increment` of `wasi:keyvalue@0.2.0-draft` answered with an error that had no code, and counted all the same.

**Cause.** That draft's counters have no sign. The cell host converted the sum only after the shard had committed it.

**Fix.** It sends an operation of its own, `IncrementUnsigned`, which the shard rejects with `conflict` before it writes. The error for an unknown cursor
of that draft now ends in `invalid_request`.

**Cost.** None.

**Test.** `an_unsigned_increment_that_fails_writes_nothing`.
