# A second user got the first one's answer by sending the same key

**Found by** an independent audit that went through the admitted limits.

**How it showed.** A service with default settings told its users apart by `X-User`, or by the header of an identity proxy. Another user, or nobody, sent the same
key and request, and got the first user's body and cookie.

**Cause.** The default was a list of names that look like credentials, so every other header failed open.

**Fix.** Every header counts, but for a list of those that differ between honest attempts. A wrong guess now gives `key_reused`, which runs nothing and shows nothing.
A new record names its headers as `*`, so the stored form is the same, and a record that names none is judged by the old list.

**What was not done.** The client's address does not count, because honest clients change theirs. Patterns such as `*trace*` were dropped for exact names and
a few endings, as each pattern is a way to fail open again.

**Cost.** A repeat whose signature, nonce or timestamp header has changed is refused until the service names its `credential_headers`. A record is three bytes longer, and
a keyed call with any such header is hashed.

**Tests.** `fingerprint::tests::by_default_only_what_differs_between_attempts_is_no_credential`, `…a_record_of_the_earlier_default_is_judged_as_it_was`, and
`keys::credentials`. The simulator's users now differ in `X-User`.
