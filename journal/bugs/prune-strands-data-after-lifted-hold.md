# A prune put a deleted service's data beyond every rollback

**Found by** a tester, who held a service, deleted it, lifted the hold and ran a plain `torpor prune`.

**Cause.** A prune protected the data only against `--keep 1`, as the generation before a delete always had a release. Since a hold outlasts a delete, its end is a second generation without one.

**Fix.** Such a prune is refused too, with the same advice. No log of 0.6.0 has two such generations over data that is kept.

**Test.** `a_prune_after_a_delete_and_a_lifted_hold_leaves_the_way_back_to_the_data`.
