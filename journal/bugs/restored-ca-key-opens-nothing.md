# The `ca.key` of a restored cluster opened none of its secrets

**Found by** an independent audit that followed up leads. `cluster backup` said to keep `ca.key` or `secrets.key`, and for a restored
cluster the first was of no use.

**Cause.** A restore makes a new authority and keeps the old key of secrets, which is otherwise derived from the authority's.

**Fix.** A restored `ca.key` carries that key in its first line, so either file is enough. Clusters that were restored earlier have no such
line, so the command now names only `secrets.key`. `torpor secret key` reads keys as a restore does.

**Cost.** None.

**Test.** `backup::either_key_file_of_a_restored_cluster_opens_its_secrets_by_itself`.
