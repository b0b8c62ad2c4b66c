# `node seed` as root left packs that the node could not open

**Found by** an independent audit of the operator's tools.

**How it showed.** The command succeeded. The node, which runs as its own user, could not read the new pack.

**Cause.** A node's files are readable only by whoever made them, and the command did not look whose store it had opened.

**Fix.** It refuses, before it writes anything, unless it runs as the owner of the store, and says how to. Handing the files over afterwards
would fail whenever the command is interrupted, and would miss the witness in memory.

**Cost.** That user must be able to read the backup.

**Test.** `only_the_user_whose_store_it_is_may_seed_it` in the server.
