# The upgrade's check passed files that the next program refuses

**Found by** a tester of the operator's tools. With an `outbound.ca_file` that 0.4.0 takes and 0.5.0 refuses, the switch ended all three nodes, and `--back` found none.

**Cause.** The check loaded the node's file, credentials and store, and no other file that a start reads.

**Fix.** It now reads both CA files, the key of secrets and the certificates' folder too.

**Cost.** A file in that folder that no release can use now holds up a switch, with its name.

**A second input,** by the fix's tester: a listen address that was edited to a taken port. So did one that the node's own listener is in the way of, such as `0.0.0.0` for `127.0.0.1`.
The check now tries each address at which the node does not listen yet. It finds the node's listeners in `/proc`, as a node of 0.4.0 does not tell it. Where `/proc` does not show them, it tries none.
The way back to 0.4.0 has that release's check, which tries none either.

**Tests.** `the_check_tries_the_addresses_that_were_edited` and `the_check_reads_the_files_that_the_next_program_would`.
