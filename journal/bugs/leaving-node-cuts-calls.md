# A removal cut running calls, and a drain did not wait for any

**Found by** three independent audits: of the replicated state, of clients' records, and of the operator's tools.

**How it showed.** `node remove` ended after 0.3 s while guests ran on the node as an outpost, or while it had forwarded calls. Those failed, and work
after a recorded success was lost without a line in any log. `node drain` said "drained" with busy cells.

**Cause.** Three places each had their own idea of what a node must wait for. A stop counted every call. A removal counted only guests under the
lease of a shard that had moved away. A drain counted groups.

**Fix.** `node/leaving.rs` has the one rule, and the node itself advertises which order it has carried out. So a node that has yet to hear of the order
is not taken for done. Waiting for no call at all would never end while clients go on calling. So both orders wait for the calls that came before the node gave
up its last shard. A node that is being removed then refuses new calls, unrun, and waits for the rest.

**Cost.** A drain takes as long as the node's longest call, and a removal up to twice that.

**Test.** The scenario `drain-and-remove`.
