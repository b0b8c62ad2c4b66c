# A snapshot flooded a narrow link, and started over for ever

**Found by** an independent audit of the protocols. An emptied node that got 30 Mbit/s received 412 MiB for 100 MB of rows, and installed nothing.

**Cause.** The follower asked for the same chunk every 800 ms, and the leader sent it each time, on a lane that had lost nothing. Once a chunk
took 3 s behind the copies, all staged rows were dropped. One sync of 3 s did the same, as the follower was silent meanwhile.
The simulator's links had delay and no rate, so copies cost nothing there.

**Fix.** Requests are numbered. The leader answers a repeat with a small message behind the piece, and only if that comes first does the follower
ask anew. The repeats go on during syncs and the install, and keep the leader's pin. A pull lasts while its leader's heartbeats come.

**Cost.** A lost piece takes one more round trip. A stuck follower can hold a pin for two minutes, where it was 3 s.

**Test.** The scenario `narrow-snapshot`, on links that now can have a rate.
