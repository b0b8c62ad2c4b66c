# A node overwrote whatever file was named as its witness

**Found by** an independent audit of the operator's tools. A wrong path turned `secrets.key` into a witness.

**Cause.** Any file without a label counted as a damaged witness.

**Fix.** Such a file is refused, unless it has a witness's size or is too short to hold a label. The first attempt refused the short ones
too, but a witness that was cut must not keep its node down.

**Cost.** None.

**Test.** `a_file_that_is_no_witness_is_left_alone` in the store.
