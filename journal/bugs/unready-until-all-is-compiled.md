# After a change of engine on all nodes, none was ready until it had compiled everything

**Found by** an independent audit.

**How it showed.** With 150 services, a balancer had no node for 13 to 17 s, although all answered calls. A switch held every tenant's clients for 10 s, if one had deployed after `prepare`.

**Cause.** Each start waited for all wanted code, native code included, and a switch waited for readiness.

**Fix.** [Only uploads are owed](../readiness.md). A switch waits for no code.

**Test.** `neither_compiles_nor_code_that_all_have_lost_keep_nodes_unready` in the simulator.
