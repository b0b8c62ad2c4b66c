# One tenant's slow downloads made a node accept no connection

**Found by** an independent tester of overload.

**How it showed.** With 400 downloads at 200 KB/s that began together, no new connection got any answer for 40 s.

**Cause.** A connection grows by 96 KiB once its socket is full, which is after its share was checked. One with a running stream was never a candidate for eviction.

**Fix.** A connection whose socket is full is a candidate. The tenant that holds most loses first.

**Not taken.** Charging each stream for a full socket before its head leaves would cut the number of idle event streams to a fifth.

**Cost.** On a full listener, that tenant's excess downloads are cut, and not refused at their start.

**Test.** `streams_whose_clients_all_fall_behind_leave_the_listener_open`.
