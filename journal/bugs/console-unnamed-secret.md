# A rollback removed a secret that it had not named

**Found by** an independent audit of the console. Bringing back old secrets also removed a later one.

**Cause.** The dialog listed only the old ones.

**Fix.** The dialog names those that would go, and the command those that went. Both compare with the service's latest release.
A first fix compared with its current generation, which has no secrets after a delete, and left out a canary's own.

**Cost.** None.

**Tests.** "old secrets name those that they would remove" and "a deleted service's later secrets are named too, and a canary's own", in the browser;
`a_rollback_names_the_secrets_that_it_removes_and_how_to_get_them_back`.
