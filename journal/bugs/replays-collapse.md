# Many replays of large outcomes starved each other

**Found by** an independent audit of the core. 100 clients asked for recorded outcomes of 1 MB over 50 Mbit/s. A quarter never got theirs, though the link stayed full.
With deadlines of 3 s and clients that repeat, 13 had none after 90 s and 633 MB.

**Causes.** Each made outcomes cross the link for nobody.

- [The bound on the wait for a ledger](key-waits-for-its-ledger.md) gave a call up after 3.5 s, also when it only waited for room or for the bytes.
- A call that is given up withdraws its claim. The ledger answered that with the size of the key's record, and the node then fetched the record, for up to an hour and ahead of newer calls.
- A call whose client had hung up fetched it too.
- The line is oldest first, so each ask was sent just before its deadline. Giving it up freed its room for the next, while its answer was still to come.

**Fix.** That bound ends once the ledger has told the size. Neither a withdrawal nor a call that nobody awaits fetches an outcome. A node measures how fast each leader's outcomes arrive, and passes over
an ask that has less than twice the time that its answer is likely to take. If none has enough, one is sent at a time, so a link that has become faster is noticed. The same 100 clients now have
their outcomes after 6 s and 68 MB, with deadlines of 3 s or 1 s.

**Cost.** Within a tenant the earliest deadline goes first. A replay that might just have come in time can end as `undecided` while others of its tenant are on their way.

**What is left.** A client that hangs up sooner than its `Torpor-Timeout-Ms` says can still waste an answer that is on its way. 100 that hung up after 1.5 s took 27 s and 322 MB.

**Tests.** Those in the simulator's `claims/tests/replays.rs`, and `a_slow_link_holds_back_only_its_own_asks_and_only_until_one_is_fast` in the core.
