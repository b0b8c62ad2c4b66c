# One tenant's slow downloads made a node accept no connection

**Found by** an independent tester of overload.

**How it showed.** With 400 downloads at 200 KB/s that began together, no new connection got any answer for 40 s.

**Cause.** A connection grows by 96 KiB once its socket is full, which is after its share was checked. One with a running stream was never a candidate for eviction.

**Fix.** Where such connections fill the listener by themselves, those of the tenant that holds most are closed.

**First try.** They were candidates like any other. A new tester then had a real tenant's downloads cut by uploads that trickled under invented names.

**Not taken.** Charging each stream for a full socket before its head leaves would cut the number of idle event streams to a fifth.

**Cost.** On a full listener, that tenant's excess downloads are cut, and not refused at their start.

**Test.** `streams_whose_clients_all_fall_behind_leave_the_listener_open`.
