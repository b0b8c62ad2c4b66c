# A node within its memory

## The problem

The sized parts of a node of 512 MiB added up to 746 MiB. Compiles, queues to peers, code in transfer, logs and caches came on top,
with bounds of their own that reached gigabytes.

## The choice

One table divides the memory (`server/setup/memory.rs`), and each bound comes from it. Then we loaded a node with `memory = "512MiB"` in each way
that we could think of, and summed the anonymous and shared pages of its processes every 10 ms. No cgroup enforced the limit. These are peaks in MiB, of
debug builds on a busy machine:

| Load | Before | With the table | With the changes below |
|---|---|---|---|
| Three uploads that need 1.1 GiB each | 3,445 | 176 | |
| Slow uploads | 624 | 125 | |
| JavaScript | 591 | 239, and refused | |
| 16 uploads of 8 to 120 MiB | 547 | 124 | |
| Guests that take all they can | 220 | 138 | |
| Answers of 16 MiB | 589 | 354 | 216 |
| Echoes of 16 MiB | 471 | 257 | 155 |
| Callees' answers of 16 MiB | 461 | 246 | 145 |
| Keyed answers of 1 MB | 340 | 458 | 258 |
| The same with a frozen peer | 425 | 554 | 175 |
| Echoes through three nodes | 1,028 | 774 | 168 |
| Uploads, guests, bodies and keys at once | 3,910 | 498 | 297 |

The table alone was not enough:

- mimalloc keeps freed memory for a second. With no delay, the front process under keyed answers fell from 445 to 133 MiB, and with 50 ms only to 326.
  It costs up to half of the rate of large bodies, so only nodes with little memory for each core do it.
- A forwarded body was counted only at its entry. It now takes room at its holder too.
- All waiting orders for a cell host were encoded at once, which copied each body.
- Each group kept 32 MiB of log, and more for a follower that was behind.

Those figures are sums of resident memory. On a borrowed machine, a node in a cgroup of 512 MiB found the limit by itself, and went through the same abuses
but the JavaScript and Python compiles and the slow upload, singly and at once. The cgroup's peak was 239 MiB, nothing was killed, and another tenant's call succeeded after each.

## What it cost

Five nodes on 125 GiB held 30,767 sleeping calls before, and now stop at 29,200. We guessed that the seats of a call thread were the limit. More seats (`db9c4a7`) changed
nothing. The limit grows with the machine's memory (6,300 on 32 GiB), so the guests' smaller part is the next suspect.

## What is not exact

Most pools admit one item that is larger than its share, so that the largest body or record can pass on a small node. Callees' answers and entries that
are not yet committed are bounded by the guests that made them, and have no part of their own. Sockets' buffers are the kernel's, and not counted.

## Address space

Native code has no bounds checks, so each memory takes 4 GiB of addresses, and a cell may have four, in Wasmtime's pool or outside it. The 16 spare cells
alone took more than 512 GiB. Bounds checks would need other native code, and a smaller pool would let calls fail for want of a slot. So a node has
as many cells as fit, and one spare for every four.

## What failed

Dropping the body of a forwarded call that found no room left its client without an answer until the deadline. The body's size chooses a message's lane,
so the body now stays until the core has refused the call.

## How the parts are divided further

| Part | Of the memory | Least and most, in MiB |
|---|---|---|
| Clients. In sixteenths: 8 for large heads and bodies of calls, forwarded ones too; 2 as a reserve for responses; 2 for open calls; 3 for the call listener's connections, and 1 for the control listener's. | 1/7 | 96 to 4,096 |
| Groups' Raft logs. One group keeps at most a quarter of this part, or 32 MiB, and more while a follower is behind. | 1/32 | 16 to 256 |
| Guests, divided among the cell hosts. Of what a host has beyond 128 MiB, 5/13 is for pages that it keeps between calls. | The rest | |

With less than 1.5 GiB a core, a node gives freed memory back at once.
