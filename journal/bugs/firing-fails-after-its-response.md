# A firing that had answered was recorded as failed when its cell host died

**Found by** an independent audit of clocks. The record said `lease_lost`, while the log said that the guest had been stopped
after its response.

**Cause.** A firing's response is held back until its guest ends. Only a timeout passed it on.

**Fix.** A timeout, a host's death and a host's misbehaviour all end a running job through `Cells::cut`, which passes it on.

**Cost.** None.

**Tests.** The scenario `troubled-ticks`.
