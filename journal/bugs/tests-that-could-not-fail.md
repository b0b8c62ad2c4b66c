# Three tests passed without their fixes

**Found by** switching off about forty fixes, one at a time, whose tests nobody had seen fail. All other tests failed as they should.

**Cause.** The gate's test flooded too briefly to cut the rate far down. The test of a restore's charge wanted a total of zero, which a wrong total also came to. In the test of a slow salvage, a random
fault broke the first attempt off, and the second went on from the survivor that already had the code.

**Fix.** The flood is twice as long, and the gate has less time to recover. A new test compares the charge for a key that different passes found. The salvage also runs with no fault, and must end with the code in place. Each now fails without its fix.

**Tests.** `a_gate_that_was_cut_far_down_refuses_nothing_soon_after_the_queue_is_gone`, `a_restored_tenant_is_charged_the_same_whichever_pass_found_its_key` and `a_recovery_gives_up_no_code_that_is_on_its_way`.
