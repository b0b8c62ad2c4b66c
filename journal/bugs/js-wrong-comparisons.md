# `==` on long strings, and `<` on negative bigints, gave the opposite answer

**Found by** a tester who compared JavaScript with Node.

**How it showed.** `header == "Bearer " + token` was false for a long token, and `-5000n < -99.99` was false.

**Cause.** A joined string has a tag of its own, and `==` compared tags first. The comparison of exponents ignored the sign.

**Fix.** A patch of one line for each.

**Cost.** None.

**Test.** `cases/patches.txt` and the generators of guests/web-cases, in `javascript_answers_as_node_does_or_throws`.
