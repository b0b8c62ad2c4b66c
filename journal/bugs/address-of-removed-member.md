# The documents said that a removed member's address stays taken

**Found by** an independent audit of the operator's tools.

**How it showed.** An invitation at a removed member's address succeeded, where the table of the API promised 409.

**Cause.** The sentence was wrong. A replaced machine often gets the old address, and the upgrade notes already count on that. A
member is known by its name and number, which are never given again.

**Fix.** The sentence. Nothing else changed, and it cost nothing.

**Test.** `members::a_new_member_takes_over_everything_from_the_founder` now invites at such an address.
