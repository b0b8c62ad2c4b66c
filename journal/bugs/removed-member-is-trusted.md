# Clients went on trusting a removed member's certificate

**Found by** independent audits of the clients and of the operator's tools. A context that was saved after `node remove` sent its token to
a server with the removed certificate. So did a command with only `--ca`.

**Cause.** Only a cluster file said who the members are, and `--ca` switched that off.

**Fix.** `/healthz` names the removed members, and a context keeps those when it is saved, in its version 2. `--ca` leaves a cluster file's
list in force.

A removed member that keeps running also answered `cluster status` from its last view, with exit 0. It now refuses that. Our first try
waited for it to know of its removal, but it is mostly shut out before. So it is enough that it was leaving, holds no group and hears nobody.

**Left.** A client with only `ca.pem`, or a context from before the removal, still sends its token there. All that it knows is the same
before and after the removal, and whoever has the member's key can keep all other servers from it. So it could tell only by a certificate
that ends by the clock, and then a wrong clock or a long stop would shut out sound members. New certificates do shut it out, and `node remove` says so.

**Cost.** One more request when a context is saved.

**Test.** `contexts::a_removed_member_is_shown_no_token_by_a_client_that_knows_of_its_removal`, which also shows the limit.
