# After a recovery, the next election in a shard that it had spared closed all that shard's sockets

**Found by** a tester of the core.

**Cause.** A relay took the recovery epoch once, as its term began, and the next relay trusted no cursor with an older one.

**Fix.** A recovery replaces each shard that may have lost anything, so a cursor of the relay's own shard holds whatever its recovery epoch. A relay that outlasts a recovery also takes the new one and tells its sessions, for the successors of a later split.

**Test.** `a_cursor_from_before_a_recovery_holds_in_its_own_shard_and_a_later_one_in_any`.
