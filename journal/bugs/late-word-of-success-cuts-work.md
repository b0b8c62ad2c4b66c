# Work after the response was cut although its success was recorded

**Found by** an independent audit of [the fix for bursts of outcomes](keyed-burst-loses-results.md). Behind outcomes of 900 KB on 30 Mbit/s, 1 to 7% of the successes with keys lost their work after the response.
The service's log said "nobody confirmed the call's success".

**Cause.** Until its holder hears that the success is recorded, a guest goes on under its claim. The ledger's leader closed that claim as soon as it had recorded the success. Its answer
then queued behind entries and other outcomes, while it refused the holder's renewals on the control lane. After 2 s the claim ran out, and the guest was stopped.

**Fix.** The leader does not close the claim of a success. It runs out once the holder has the answer and stops renewing it. No failure can follow a recorded success, so nothing waits for that.

**Cost.** A leader keeps each successful key's token in memory for 2 s longer.

**Test.** `work_after_the_response_goes_on_while_word_of_its_success_is_on_its_way` in the simulator. Its first version passed without the fix, as a leader renews any claim in its first 2 s.
