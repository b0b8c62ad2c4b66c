# A repeat was refused for 12 s after its quota was raised

**Found by** a tester of tenants and the command, on real processes.

**How it showed.** A keyed put got 429 eleven more times.

**Cause.** A rejection was kept under the client's key. It must be kept, or the node's own repeat of an RPC could do what its client was told had not been done.

**Fix.** It is kept under that RPC, for every command with a receipt.

**Test.** `a_rejection_holds_for_its_own_attempt_and_for_no_later_one`.
