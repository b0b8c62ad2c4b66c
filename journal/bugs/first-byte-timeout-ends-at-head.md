# The first-byte timeout ended at the answer's head

**Found by** an independent audit of guests, with a server that sends its head at once and its body later. The between-bytes timeout bounded that wait, and the first-byte
timeout did not. `wasi:http` says the reverse.

**Cause and fix.** The timer was dropped with the head. It is now a deadline that lasts until the body's first byte. It costs nothing.

**Test.** `outbound::the_first_byte_timeout_lasts_until_the_body_begins`.
