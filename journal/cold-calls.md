# Why a sparse call is slow, and what helps

## The problem

At 750 calls a second, a call takes about nine times the CPU that it takes in a saturated node. [Its profile is flat](call-profile.md). We had put that down to cold caches, with no proof.

## How it was measured

One node on two cores of a 32-core AMD EPYC virtual machine gets the sparse trace of [that comparison](../docs/performance.md#against-release-14d1862), over HTTP/2. All builds in a table ran
at the same time on the same cores, each from a file of its own. Two links to one file share their pages, which made each look 14% better than a private copy.

## Changes to the source

Without LTO, beside builds. Each cell is the ratio of the node's CPU after and before the change, in one round of 4 s.

| Change | Rounds |
|---|---|
| A thread keeps freed blocks of all sizes up to 32 KiB, in 40 sizes instead of 132 | 0.98, 1.01, 0.99, 0.99, 1.00 |
| The core's tables box their values, and headers know whether any is Torpor's | 1.01, 0.99, 0.99, 1.00 |
| Hash tables for a host's code, tenants and memory, and its call's future is not copied | 1.01, 0.99, 1.00, 1.00 |

Each removes 1% to 3% of a profile's samples, and gains less than that, which is within the noise.
