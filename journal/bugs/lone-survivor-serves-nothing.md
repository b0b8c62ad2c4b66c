# A lone survivor served nothing while a lost shard was left down

**Found on** ten real nodes, with 0.5.0 too. Nine were killed, and `recover` ran with neither `--empty` nor `--from-backup`. That left the five shards of one pool down, and recovered the other five on n1.

**How it showed.** The command succeeded, and n1 led its five shards. But every call got `route_unavailable`, and reads and changes of services timed out. With two survivors, the calls went on as the manual says.

**Cause.** A node needs [a peer to check its clock](../second-clock.md), unless it is the only replica of every shard. The lost shards still named their five replicas, which the recovery had shut out. So n1 waited for a check that nobody could give.

**Fix.** Replicas that the recovery's notice lists as absent do not count. They can acknowledge nothing in this history. A lost shard gets a new replica only by another recovery, in which the survivor must store the new map first.

| Option | Verdict |
|---|---|
| Refuse such a recovery without one of the flags | The operator may want the other shards back before a backup has been fetched |
| Alone if every other *member* is shut out | An invitation would stop the node until the new member runs |
| Alone if every other *replica* is shut out | Chosen |

**Wrong guess.** We first suspected that the refresh of standings never gave up on the silent shards. But in one run 0.5.0 answered reads, which wait for that refresh, and still took no calls.

**Tests.** `recover_beside_lost_pool` in `sim/scenarios/recovery/copies.rs`, with one survivor and with two. Random seeds do not reach this, as each of their recoveries refills a lost shard.
