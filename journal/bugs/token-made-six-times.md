# One `tenant token` made up to six tokens, and exited 3

**Found by** an independent audit of the clients, with a proxy that lost answers. Each attempt left a good token, and the exit code said that
nothing had happened.

**Cause.** A node drew a new token for each request, and the command held a lost answer to be harmless.

**Fix.** The command draws the token's random part and sends it with a key, so all attempts ask for one token, and a late one does not
revive it after a revocation. In doubt it exits 5. A client that sends only a key gets `key_reused` for a repeat, since no node can show the first token again.

Deriving the token from the key was rejected: a script with a fixed key would have got a revoked token back a day later.

**Cost.** None.

**Test.** `late_orders::one_request_for_a_token_makes_one_token`.
