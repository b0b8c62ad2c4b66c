# A node far from a tenant's leader never learned its quotas

**Found by** reading the code, and then shown by an independent audit of the core.

**How it showed.** With nodes 330 ms apart, all but the tenant's leader stored ten times its quota of data, and ran 20 calls under a quota of 2.

**Cause.** Asking takes two round trips, and each ask was given up after 500 ms.

**Fix.** A node keeps an ask open for up to 2 s while it hears from the leader. It still gives up on a silent one after 500 ms.

**Cost.** A write whose quota is unknown can wait 2 s for a leader that is alive and slow.

**Test.** The simulator's scenario `quotas` ends with such distances.
