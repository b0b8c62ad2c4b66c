# Where the console's history lives

## The problem

The console must show the cluster's latency and refusals over time, from any node, to the operator and to each tenant. Nodes
had only `/metrics`: counters since their start, with no tenant, and with buckets four times apart. An idle cluster may do no
more work for it, and a call hardly any.

## Options

| Option | |
|---|---|
| The browser polls every node's `/metrics` | Charts are empty on opening, which is when something has just gone wrong. Every node must be reachable, with a certificate that browsers trust. Nothing for tenants. Not built. |
| Nodes commit their figures to the root | Survives restarts, but 1,000 nodes make 200 commits a second in one group, and the charts go when the root does. Not built. |
| Read tenants' usage from their shards | It has no refusals, latency or time, and finding the busiest would read all tenants. Not built. |
| **Each node keeps an hour in memory, and a reader asks all** | Built. Nothing is sent while nobody looks, and it needs no leader. A restart loses that node's part. |

Calls are tallied at the edge, because most refusals never reach the core. Each call thread has its own table, and the core
gets one event every 5 s, or none when idle. In a profile of a node's front process at 31,000 calls a second, the two
counting functions had 0.15% of the samples. Nodes send buckets and not percentiles, as only buckets add up.

After the load tool's 66,764 calls and its audit of 1,000 services, the points summed to 67,764. The steps' warm medians were
0.29 to 0.42 ms, and the tool's own median of `queue` was 0.35 ms. Summing three nodes' five minutes took 1.6 ms.

The history has since [moved out of the core, and counts by service](call-records.md).

## What went wrong

- The gathering was modelled on that of logs, which skips peers that are not present. In a large cluster most pairs are
  silent by design, so logs were wrong there too. Both now greet all members first, and the `activity` scenario has 25 nodes for that reason.
- The first version let a tenant have an hour summed as often as it liked, in turns of every node's core. Now it has an allowance.
- The first dialog for rollbacks listed what would change, and so hid that secrets get their old values back, which no listing
  shows. It now says so.

## Signing in

A link with a one-time ticket would save a paste. But it is as good as the token until it is used, and opening it puts it in a
process's arguments, which other users can read. A cookie goes to every port of a host, and so could reach a guest on the call
listener. So the token is pasted or read from a file, and stays in one tab.

## What still scans

Tenants lie in the order of their hashes, so a page of them reads all their names: 12 ms for 40,000. An index by name would
need a migration of every shard, which that does not yet pay for.
