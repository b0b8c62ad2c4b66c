# Describing each row and each command once

## The problem

A review of 583 bug files found that features applied each promise by hand. A kind of row had to be added to three lists, and only the one for splits failed to compile without it.
Commands were sorted in about ten matches, and only the one for their homes was exhaustive. A new command that came with `Guard::Fence` compiled, and no leader looked at its fence.

## Options

| Option | Verdict |
|---|---|
| Keep the lists, and forbid wildcard arms in each | Forgetting no longer compiles, but a new command needs ten edits in two crates, and nobody sees one command whole. |
| A trait for each command | The same questions, spread over a dozen files. Nothing shows two commands side by side. |
| **One exhaustive match for rows, and one for commands** | Chosen. `spaces.rs` has a line for each of 39 spaces. A constant's evaluation refuses lines that contradict themselves, such as a charge with no tenant in the key. |

A description of a command only borrows. Hashes and sizes are computed by whoever asks, because a leader describes each write several times.

## Fences

The table alone would not have closed the gap: a sender can give any command any guard. So the leader now drops every command that comes after a fence, in whichever guard that is, even if the table says that no call sends it.
Only a claim and a result have rules of their own. Their variants of `Fence` hold a reference to that very command, so no other can be described as one.

## A trap

An entry of an erasure stops after a budget, and each read counts toward that, also an empty one. So one more space to search would have moved the place where a *stored* entry stops, and replicas of two releases would have parted.
New spaces therefore take bytes from 64 on, and one without rows costs the walk nothing. A test pins the earlier spaces' lines.

## Left out

- **The kinds of row in `Space::Once`.** There are seven. Two of their keys hold a tenant's name, so a key's length does not tell its kind, and no function could. All seven have the same home, payer, erasure and restore, so one line is true for all.
  A new kind gets a space of its own.
- **How much a command adds.** That needs its rows, and must let a repeat pass. A default that refused at a full quota would have rejected the repeat of a command that had taken effect. So `Limit::hold` panics for a growing command that has no rule.
- **Queries.** Their homes were exhaustive already, and one that the barrier does not know waits for all routes, which is safe.

`Payer::IncludedIn` and `Erasure::With` only record who does the work. The compiler checks that such a total is charged, and not that it is kept.
