# Many replays of large outcomes starved each other

**Found by** an independent tester of the core. 100 clients asked for recorded outcomes of 1 MB over 50 Mbit/s. A quarter never got theirs, though the link stayed full.
[The bound on the wait for a ledger](key-waits-for-its-ledger.md) caused it.

**Cause.** A call was given up after 3.5 s without an answer, also when the ledger had told it the outcome's size and it only waited for room or for the bytes. The line is oldest
first, so each ask was sent just before it was given up, and its answer crossed the link for nobody.

**Fix.** That bound ends once the ledger has told the size. The call then waits until its deadline, as long as its node hears the ledger's leader.

**What is left.** Clients whose own deadlines are shorter than the line still waste the link in the same way.

**Test.** `large_replays_wait_their_turn_for_a_narrow_link` in the simulator.
