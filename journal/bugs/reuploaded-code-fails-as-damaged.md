# Calls failed as damaged after a pruned component was deployed again

**Found by** an independent audit.

**How it showed.** With no fault, the first ten calls got `lease_lost`.

**Cause.** A cell host still had the component without its cold functions. The second upload was stored as an image on a shared engine, so those functions could not be had.

**Fix.** Before a collection drops components that are stored in pieces, it tells every host to forget them.

**Passed over.** Telling the hosts when a record is stored: a replica that missed the upload would run the old code first. Having hosts check their cache, which costs warm calls a read.

**Tests.** `a_pruned_component_runs_when_it_is_deployed_again_on_a_shared_engine` with real processes. `code_that_a_host_was_told_to_forget_may_come_back_in_other_pieces` covers the host's side.
