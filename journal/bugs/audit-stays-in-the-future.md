# One audit entry from a wrong future put all later ones out of order

**Found by** an independent audit of clocks, by reading. After the clock had once been ahead, every later change of a tenant's
tokens or quotas was listed as newer than all changes of its services, until that time came.

**Cause.** An entry about a tenant never sorted before the one that came before it. And the reinstating of a token was dated by
the clock of whichever node took the request.

**Fix.** That order is kept only across a minute, and beyond it an entry sorts by its own time. Stored commands apply as they did.
The leader dates a reinstating like the rest.

**Cost.** An entry that is dated by a clock over a minute behind now sorts by that time too.

**Tests.** `an_audit_entry_from_a_wrong_future_takes_no_later_one_with_it`.
