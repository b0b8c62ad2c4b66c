# A padded first body broke an HTTP/2 connection

**Found by** a tester of streams. `nghttp -b 10` failed each time.

**Cause.** The refund of the padding left before hyper's `SETTINGS`.

**Fix.** No frame of our own leaves before hyper's first.

**Tests.** `streamed::the_nodes_settings_come_first_though_a_client_opens_with_a_padded_body`.
