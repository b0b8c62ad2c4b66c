# An order that met a full disk was never kept

**Found by** an independent tester of the operator's tools. A disk was full through a switch and its confirmation. With room again, the node logged entries of format 6 in a store of format 5. At its next start the installed 0.4.0 did not give way, and failed on those.

**Cause.** A node tried once to write each order and convert its store, but used the order's format at once.

**Fix.** It tries again each second, until that works or another order comes.

**Left.** A node that ends before then still needs the new program installed. It loses nothing.

**Test.** `an_order_that_could_not_be_kept_is_kept_once_the_disk_allows`.
