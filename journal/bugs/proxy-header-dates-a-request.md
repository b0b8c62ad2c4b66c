# A request was dated back to its proxy's header

**Found by** the developer who fixed the same fault for connections with no proxy, in reading the code.

**How it showed.** Only in the test below. If a PROXY header was there at the accept and the request came up to 40 ms later, it could seem to have lain unread, and get `overloaded`.

**Cause.** The socket was not empty at the accept, so its bytes were dated from the handshake. Only a wait of over 40 ms for the request corrected that.

**Fix.** The node looks whether the socket is empty once it has taken the header off.

**Cost.** One more system call for a connection with a PROXY header.

**Test.** `edge::arrival::tests::nor_to_when_it_held_only_a_proxys_header`.
