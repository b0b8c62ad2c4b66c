# A guest whose response was shed wrote after its call had failed

**Found by** an independent audit of the fences. A tenant's downloads filled the way from a holder to an entry. A client got `response_too_large`, read no write, and 4 to 6 s later the guest wrote.

**Cause.** The link turned the result into a failure, and gave it a fence that had passed, so that the entry would wait until the guest could act no more. A later change let the entry ask for a new
fence for a late body. It did so here too, and then confirmed a success to the holder and gave the client the failure. The simulator never shed a body, so no sweep could see it.

**Fix.** The link no longer signals by a false fence. The entry itself gives up any result that is no success while its guest still runs, before it looks at fences, and reports `lease_lost` once the call's
lease has ended. A callee's result passes the same entry. Only clearing the lease at the link also passed the audit's script, but would have left the same trap for the next change.

**The other places where a success can be lost.**

| Place | Why it is safe |
|---|---|
| The call listener has no room for the response | If the success was confirmed, it breaks the connection and reports nothing |
| A callee's answer finds no room at its caller's node or in its memory | The caller gets an error that says the callee ran, and no `failure` |
| The same with a key | The success is recorded, and the answer is `undecided` |
| A result is late at the entry or the ledger | Nobody confirms it, and the failure waits for the lease or the claim |
| A firing | Its guest keeps all its fences until it ends |

**Cost.** Such a client waits up to 2 s for its failure.

**Tests.** `a_guest_whose_response_is_shed_acts_no_more_once_its_client_or_caller_is_told`. The scenario `given-up` and the random sweeps shed bodies, and the checker catches the planted `ConfirmShedResult`.
