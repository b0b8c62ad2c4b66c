# A deploy waited ten minutes for a frozen node

**Found by** an independent audit of the clients. Two other nodes were ready.

**Cause.** An upload may take 600 s, and nothing asked whether its node was alive.

**Fix.** During any long request the command probes that node, and gives the attempt up after three misses in a row in which no more of the
body was taken either. That takes about 21 s. Behind a balancer other nodes answer the probes, so there the balancer has to end the
connection.

**Cost.** A probe every 2 s.

**Test.** `client::an_upload_to_a_node_that_falls_silent_is_sent_again`.
