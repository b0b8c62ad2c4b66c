# Thirty small reads a second through the control API failed guests' writes of 10 kB

**Found by** a tester of the core, with zones 20 ms apart and no fault.

**How it showed.** A node served 24 reads a second. The tenant's guests' writes waited behind them for 5 s, and then failed with "no leader".

**Cause.** Each read of keys or jobs asked for room for an answer of 1 MiB. That is more than the window to a leader, so each went alone.
A write that ran out of time in that line was taken for one whose shard had no leader.

**Fix.** Such a read first asks for 8 KiB, which takes no turn, and then for the size that the leader names, as a guest's read does.
An operation or a control request that was still waiting for its turn gets `overloaded`.

**Cost.** An answer of over 8 KiB takes one more round trip.

**Test.** `a_read_of_keys_takes_a_turn_only_once_it_is_known_to_be_large`.
