# Under overload, a key that never ran ended as `lease_lost`

**Found by** an independent audit of the core.

**How it showed.** With slow syncs and 900 impatient clients, some keys said "the call's holder fell silent" and `executed: maybe`. No node had failed.

**Cause.** A holder whose deadline comes before its claim closes that claim as never started. It left that out while the ledger was behind, to spare it an entry.

**Fix.** The holder closes every claim that it gives up and that may be open.

**Cost.** One more entry for each such call, at a ledger that is behind.

**Test.** The last part of the scenario `slow-claims`.
