# The command took a node of the last release for no Torpor node

**Found by** an independent audit of the operator's tools. `cluster status`, `recover` and `trust-disks` said that the answer was "not a Torpor node's".

**Cause.** Their answers have gained fields, and every answer that could not be read had the same error.

**Fix.** For JSON with other fields, the error says to use the `torpor` of the node's build. Old answers are still not read.

**Cost.** None.

**Test.** `an_answer_with_other_fields_is_blamed_on_another_build`.
