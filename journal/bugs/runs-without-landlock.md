# A node ran guests without Landlock, and only its log said so

**Found by** an independent audit, from a caveat in the documents. With Landlock's system calls failing, the node was ready and served tenants.

**Cause.** A cell host only warned.

**Fix.** The node asks the kernel at its start, and refuses to run unless its file has `unconfined = true`. `torpor up` and `torpor dev` take `--unconfined`.
We did not let `up` set it by itself, since a cluster under `up` may serve real tenants too.

**Cost.** A node on such a kernel needs that one setting after the upgrade.

**Test.** `wall::a_node_runs_without_landlock_only_if_it_is_told_to`.
