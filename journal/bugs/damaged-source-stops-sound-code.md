# One flipped bit in an engine's source stopped services whose native code was sound

**Found by** an independent audit of members. One bit was flipped in a lone node's engine. All services ran until a second node joined, and then three of four were refused.

**Cause.** A record has two sections: what a cell host runs, and the source to compile that from. A call reads only the first. A peer's request or the scrub checks both,
and marked the whole record as unusable, which hid it from cell hosts too. With the source damaged and no other copy, nothing could make it again.
A sibling: one flipped bit in a record's header lost it, although a walk of the pack already knew how to correct that bit.

**Fix.** A damaged record still counts as absent, but cell hosts may read it, since they check what they run. A node that is denied some code, and has nothing of it,
takes the peer's damaged copy if that can run. It goes on wanting a whole one, so no move counts on it. A header's flipped bit is corrected when a record is salvaged.

**A sibling.** [`recover` gave such code up](recover-drops-runnable-code.md).

**Passed over.** Sealing the record again without its source. It would then look whole, and could take the place of a copy that is.

**Cost.** One more request after each denial. A slot has one more flag, which older programs ignore. The uploaded bytes of such a service are still lost: it cannot be
read back, backed up or compiled for another engine until it is uploaded again.

**Tests.** `an_engine_whose_source_is_damaged_...`, `a_recovery_gives_up_no_damaged_code_that_still_runs` and `a_flipped_bit_in_the_header_of_a_shared_record_loses_nothing`, with real processes.
