# Clients went on trusting a removed member's certificate

**Found by** independent testers of the clients and of the operator's tools. A context that was saved after `node remove` sent its token to
a server with the removed certificate. So did a command with only `--ca`.

**Cause.** Only a cluster file said who the members are, and `--ca` switched that off.

**Fix.** `/healthz` names the removed members, and a context keeps those when it is saved, in its version 2. `--ca` leaves a cluster file's
list in force.

It stays open for a client with only `ca.pem`, and for a context from before the removal: they have nobody to ask but the server in doubt.
Only new certificates shut that out, and `node remove` says so.

**Cost.** One more request when a context is saved.

**Test.** `contexts::a_removed_member_is_not_shown_a_token`, which also shows the open part.
