# A flood of control reads starved other tenants' calls with keys

**Found by** a review of what one tenant can do to another. On three nodes, beside 1,500 clients that read a history of large generations, 15% of another tenant's calls with keys
succeeded. Beside reads of the audit trail none did, a third of its plain calls failed too, and route leases lapsed.

**Cause.** Only seats bounded these requests, at about 900 on each node. Each asks for up to a megabyte, which the shard's leader reads, and sends on the same lane as claims and log entries.

**Fix.** A node has nine such reads under way to each shard, and nine that ask all shards, shared between tenants. The others wait, and get `overloaded` after 5 s.
A read gives up its place after 250 ms.

**What failed.** At first there were nine for the whole node, so [a shard that was down held up the others](down-shard-blocks-reads.md).

**Cost.** While a shard's reads all hang, a tenant starts 32 of them a second. Lists, logs and a tenant's own records share one line, so they can hold each other up in an outage.

**Tests.** Those in `server/src/driver/reads.rs`.
