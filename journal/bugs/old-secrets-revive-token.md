# Secrets that were copied during a rotation brought a void token back

**Found by** an independent audit of the commands. The secrets were copied while `rotate token` was unfinished. It was finished, and its
token was later replaced. `rotate token --secrets COPY` then made that void token the operator's again.

**Cause.** A rotation took up any next token that it found, and took its serial from the members, so it counted as the newest. A copy with
the next authority's key had the members trust the void authority again until its last step, even in the middle of a later rotation.

**Fix.** Members tell the digest of their token. An unfinished rotation goes on only if the newest is the copy's present or next token, and
if no member has begun to leave its next authority. A member that has dropped the old authority is not given it again.
Storing a serial with the next token, as first planned, would have changed a file and missed those that exist.

**Cost.** None.

**Tests.** `rotation::secrets_from_the_middle_of_a_rotation_bring_no_void_token_back`, and
`an_unfinished_rotation_brings_no_void_authority_back` in the server.
