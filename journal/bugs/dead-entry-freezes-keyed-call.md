# While its entry was down, a call with a key was never looked at again

**Found by** an independent audit, in two ways. An entry was killed while its guest ran, and the outcome took 4 s to reach the ledger: the key got `lease_lost`, though the holder's lease had not ended.
And if the ledger had no quorum for 33 s, the key was `call_in_progress` until the entry came back, and the holder's stop timed out.

**Cause.** The driver reports a broken link for each beat that it drops. Each report abandoned the call again, and that set its timer to a tick later. So it never came due, and only
that timer moves an outcome's fence on or gives the outcome up. The claim was renewed meanwhile.

**Fix.** A call that is abandoned already keeps its timer. The other stages that a broken link reaches either drop the call or keep to a fixed time.

**Cost.** None.

**Test.** `an_outcome_is_still_offered_while_its_entry_is_down`, in the simulator. We could not get the simulator to show the key that stays `call_in_progress`. The audit's script for that passes now.
