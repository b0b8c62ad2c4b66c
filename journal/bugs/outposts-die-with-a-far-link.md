# Outposts lost their calls while four replicas could have renewed their sublease

**Found by** an independent audit that checked clients' records against the promises, and in a second form by an audit of the core.

**How it showed.** One link was cut, between a shard's leader and a hot service's home replica. Every call in flight on all of that
service's outposts ended as `lease_lost`. The same happened a second after all nodes were asked to stop.

**Cause.** An outpost asked one replica at a time. It stayed with one that answered, even with only the rest of a dying route lease. And it
asked only replicas that advertised that they take calls, which a stopping one does not.

**Fix.** The outpost goes by what is left of its sublease, and not by who answers. Once that is 350 ms old, it asks all replicas on each
tick, whatever they advertise, and looks for a newer map.

**Cost.** Five renewals in place of one while a sublease is overdue. With a round trip above about 200 ms, that is most of the time.

**Test.** The scenarios `far-from-outposts` and `stop-all`.
