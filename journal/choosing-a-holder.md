# Avoiding a late holder

## The problem

An entry avoided a holder once a result was 40 ms late, and took it back with the next quick one. So a machine that stalls for 200 ms each second
kept half its calls on real processes, and they made the p99.

## The design

An entry keeps each holder's *lateness*: a mean over about eight results of how much longer their transit was than usual. A holder is slow while that exceeds
twice the median holder's by 4 ms, so a network that is late everywhere moves no call. Lateness halves in 2 s, and also wears down by 1/48 with each call that it keeps away.

## Options

[One sum of all delays](not-taken/choosing-a-holder.md) had failed in a flood, and we had guessed that every result is late there. The cause was the fading: a holder that was late for a moment
got no call for seconds, and the others were swamped. Wear makes that time short when calls are many, and leaves it long when they are few.

`torpor sim run --scenario traffic`, three seeds each, and `--scenario spill --seed 1 --nodes 10`:

| | p99 at a flood's start, ms | p99 in the flood, ms | Calls kept by a holder that is 40 ms late | By one that stalls |
|---|---|---|---|---|
| One late result, seeds 1 to 3 | 178, 171, 194 | 201, 184, 169 | Not run | Not run |
| One sum, fading only. From here on, seeds 0 to 2. | 202, 276, 237 | 202 in seed 0 | 5% | 24% |
| One sum, with wear | 167, 174, 186 | 133, 143, 122 | 12% | 26% |
| The same, with a mean over four and a wear of 1/16 | 173, 193, 172 | 106, 122, 98 | 18% | 50% |
| **Lateness with wear, beside the spared share** | 168, 174, 161 | 93, 95, 89 | 12% | 32% |

In the last three rows the slow machine added nothing to the p99 of 120 services. None of them was measured on real processes.

The sum is simpler, and refused no call as an overload began, where the spared share refuses 89. But with it, sleeping calls used two holders where one is allowed, in one seed of `spill`.
The cause was not found.

## What it costs

- A holder that was very late gets no call from a quiet entry for up to 12 s, against 1 s before. Its services wake on other replicas meanwhile.
- Each entry learns for itself, so with few calls for each pair of nodes a slow one keeps more.
- A call that enters at a stalled node waits for it.

## A burst cannot wait for a tick

At 1,000 simulated nodes, a service that jumped to 112,500 calls a second lost 2,708. Its five replicas had room for twice that. But the home worked out its spared share only
on its next tick, and by then its queue was full. Each envelope now has the share that the waits so far call for.

| `sudden-heat`: calls failed | 40 nodes, seeds 1 to 3 | 100 nodes, seeds 1 to 3 | 400 nodes, seed 1 |
|---|---|---|---|
| The share of the last tick | 124, 0, 98 | 217, 184, 243 | 308 |
| The share of the moment | 0, 0, 0 | 0, 0, 0 | 0 |

## A holder that judges itself

At 400 nodes an entry has two results a second from each holder, which is too few to learn from. But a machine that is behind with its packets sees that in every call that it forwards.
Beyond 40 members, a node announces its median transit, and asks to be spared while that is over twice its peers' (`peers/behind.rs`). An entry now lets an old share fade over 2 s, where it forgot it after 0.5 s.

| `weak-machines`, seed 1, before [the other limits](crowds.md) | Nodes | Calls failed | p99, ms |
|---|---|---|---|
| Neither | 150 | 1,271 | |
| Each entry shuns a holder by its announced transit. Not committed. | 150 | 1,532 | |
| Neither, in two builds | 200 | 1,620; 2,376 | 247; 231 |
| The holder keeps a share that sinks slowly, in the same builds | 200 | 1,105; 1,260 | 151; 172 |
| That, but entries forget it after 0.5 s | 200 | 2,929 | 260 |

These are single runs of a chaotic load, and the gain is modest. A trace showed that questions about timeouts did more harm than the choice of holders.
