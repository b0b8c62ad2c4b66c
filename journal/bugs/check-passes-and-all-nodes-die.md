# The upgrade's check passed files that the next program refuses

**Found by** a tester of the operator's tools. With an `outbound.ca_file` that 0.4.0 takes and 0.5.0 refuses, the switch ended all three nodes, and `--back` found none.

**Cause.** The check loaded the node's file, credentials and store, and no other file that a start reads.

**Fix.** It now reads both CA files, the key of secrets and the certificates' folder too.

**Cost.** A file in that folder that no release can use now holds up a switch, with its name.

**Open,** by the fix's tester: an address that was edited to a taken port passes. The check cannot tell that from the running node's own listener.

**Tests.** `known_issue_the_check_tries_no_new_address`, which is expected to fail, and `the_check_reads_the_files_that_the_next_program_would`.
