# A path that was not taken: rebuilding the data plane

These entries tell of a rebuild that began at `5cd6a74`: a control thread and one worker for each call thread, one fair queue, bodies in pieces, and no
traffic between nodes beside their calls and a constant. Its code last changed in `762c262`. Neither that commit nor the others that the entries name is in this history.

It was dropped. It missed most of its targets on real machines, made warm calls on 2 cores about 15% slower, and weakened several promises. Then audits
showed over 100 [bugs](../bugs/) in `5cd6a74`, and those came first. The entries are kept for their measurements and dead ends.
