# Secrets that were copied during a rotation bring a void token back (open)

**Found by** an independent tester of the commands. The secrets were copied while `rotate token` was unfinished. It was finished, and its
token was later replaced. `rotate token --secrets COPY` then made that void token the operator's again.

**Cause.** A rotation takes up any next token that it finds, and takes its serial from the members, so it counts as the newest. A copy with
the next authority's key may do the same, which was not tried.

**Not fixed.** The next token could be stored with the members' serial, and drawn anew if they are more than one past that. It changes a
stored file and the way a broken rotation goes on, and was not tried.

**Test.** `rotation::secrets_from_the_middle_of_a_rotation_bring_no_void_token_back`, an expected failure.
