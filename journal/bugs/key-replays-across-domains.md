# One site got the recorded answer of another

**Found by** an independent tester of tenants and domains.

**How it showed.** A service had two domains. The same key and request at the second got the answer that was made for the first.

**Cause.** The fingerprint did not cover the authority, though the guest sees it.

**Fix.** The fingerprint's list of names has the custom domain, or a mark for the service's own addresses. A repeat elsewhere gets `key_reused`.

**Not taken.** In the digest, the domain would have ended the replay of 0.4.0's keys at custom domains, and of new ones on the way back. 0.4.0 takes the new item for a header that nobody sends.

**Left.** Records of 0.4.0 do not say where they ran, and match any domain until they expire.

**Cost.** Two bytes in each record, plus the domain.

**Test.** `a_keys_outcome_is_replayed_only_at_the_site_where_it_ran`. The archive of 0.4.0 has a key that was used at a domain.
