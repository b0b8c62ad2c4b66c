# Without privileges, a graceful stop reset connections that had sent their calls

**Found by** an independent audit that ran a node as the shipped unit does.

**How it showed.** Over a link with some delay, clients that connected as the listener closed were reset with no answer. Each stop logged `ListenerClosesAbruptly`.

**Cause.** The listener held off new handshakes with a socket filter, which recent kernels allow on TCP only with `CAP_NET_ADMIN`. The tests ran as root.

**Fix.** It binds itself to an interface that does not exist. Handshakes that have begun are completed, and new ones are refused at once, where they used to wait a second.

**Not chosen.** `IP_MINTTL`, since the connections that are completed meanwhile would inherit it.

**Cost.** None. The option needs Linux 5.7.

**Test.** `edge::closing::tests::with_no_privilege_new_connections_are_refused_and_earlier_ones_are_served`.
