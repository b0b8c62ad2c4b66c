# After a short freeze, a node started calls that had been given up during it

**Found by** an independent audit that checked clients' histories, and for HTTP/2 by one of the clients.

**How it showed.** Nine in ten of the calls whose clients had closed during a freeze of 1 s got a cell, and one in a hundred wrote. So did calls whose HTTP/2 resets lay behind them.

**Cause.** The edge hands hyper a little at a time, so a call reached the core a turn before the hang-up that lay behind it in the socket.

**Fix.** A late read first asks the kernel whether the client has hung up, and ends the connection if so. An HTTP/2 call that was read late waits until hyper has had
everything that was in the socket then, and is refused if that takes 500 ms.

**Not chosen.** Peeking for resets, which TLS hides.

**Cost.** Two system calls more for a read that is over 40 ms late, and that wait.

**Test.** `edge::tests::hang_ups::calls_that_were_given_up_while_they_lay_unread_never_start`.
