# Open: large writes keep a leader with a bad uplink from falling sick

**Found by** a tester of links. Release 0.6.0 does not have it.

**How it shows.** A service writes over 16 KiB at least once a second, and its leader loses 30% of its packets, or has an uplink of 6 Mbit/s. After 30 s that node still leads, and nothing is logged. On the narrow uplink, large writes end as `deadline_exceeded`.

**Cause,** by the tester's reading. So that a rebuild does not make its source sick, `tick_health` ignores the mates' reports for a second after any large envelope on the log's lane.

**To try.** Excuse only as much lateness as the bytes that were sent explain. No fix has been tried, and no test shows this yet.
