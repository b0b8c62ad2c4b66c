# Any service could set cookies for every other tenant's address

**Found by** a reading of the rule that bans `--` in tenants' names, which closed only a special case. Python's cookie jar then sent one tenant's cookie to another's service.

**Cause.** The node passed on `Domain=<the cluster's domain>`, and parents of it.

**Fix.** The entry checks each answer as it leaves (`edge/call/cookies.rs`, `http/cookies.rs`), and drops such a cookie with a line in the service's log.

| Where to check | Why not |
|---|---|
| In the cell host, which can log and mask | It sees neither files nor replays, and old outcomes are recorded with their cookies. A host that is broken into could skip it. |
| At the holder | A replay has no holder, and `domain` is a setting of each node. A callee's cookie is harmless until its caller passes it on. |

**What counts as that domain.** Following RFC 6265bis exactly would be too little. It takes the last `Domain`, and other clients take the first. Chromium's `GetCookieDomainWithString`
lets a name beyond ASCII through unless a feature flag is set, and Python strips quotes. So every `Domain` of a cookie must be a plain ASCII name, and not the cluster's domain or above it.
A browser that follows the RFC refuses the other spellings anyway, except in an attribute that a later one overrides.

**Not taken.** Removing only the attribute. The cookie would then seem to work, until its service's sibling misses it.

**Siblings.** A custom domain beside the cluster's, such as `www.example.com` beside `apps.example.com`, can no longer set `Domain=example.com`. An old tenant with `--` in its name can no longer
set another's short address. `Set-Cookie2` and trailers are checked too.

**What no node can stop.** A page's script can set such a cookie, and `Clear-Site-Data` clears those of the whole registrable domain. Dropping that header would break services' sign-outs.
Only the Public Suffix List ends both, so the guide to production asks for it.

**Tests.** `cookies::*` in the end-to-end tests, and the spellings in `http/cookies.rs`.
