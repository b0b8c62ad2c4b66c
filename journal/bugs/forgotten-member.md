# A recovery forgot members, and gave their numbers again

**Found by** an independent audit of the operator's tools. A second audit followed it to lost writes.

**How it showed.** A cluster was recovered from a node that had missed a joining. The forgotten member came back, was in no list,
and aborted at each health check. The next new member got its number, both voted as one, and two sides of a cut took writes.
Removals that the survivor had missed were undone.

**Cause.** A recovery skips epochs so that its map wins every merge, and the winner's list of members replaced the other's.

**Fix.**

- A merge keeps each member and each removal that either map has. The root's leader then writes the sum to its rows.
- A recovery of the root skips 256 numbers. It records that as a removed member, so no stored layout or entry changes.
- Peers admit any number that is not removed, and no longer only those above the last.
- An open link ends if the map gives its peer's number another name. That covers clusters which were recovered before this fix.
- The planner and the handover no longer assume that each replica has a seat.

**What we got wrong.** Adding up the lists is not enough. The operator may invite the forgotten name again, so of two members with
one name the earlier is removed.

**Why the simulator missed it.** No scenario changed members and recovered in one run, and its checkers compared no two maps.

**Cost.** Numbers last for about 250 recoveries of the root.

**Tests.** The scenario `forgotten-member`, the checker `NumberReused`, the planted bug `NumbersGoBack`, the tests of `map/roster.rs`,
`a_link_ends_when_the_map_gives_its_peers_number_to_another_member` and `the_member_that_the_map_gives_a_peers_number_is_dialled_in_its_place`.

**Since then.** [A recovery now shuts out whoever is absent](../recovery-notice.md). Two sides no longer merge, so the code and the tests for such a meeting are gone.
