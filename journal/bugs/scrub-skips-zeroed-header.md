# The scrub took a zeroed record for padding

**Found by** an independent audit of the store.

**How it showed.** In a cluster of two, the sector in which a small record started was zeroed on one node. `node remove` of the other logged `ReadingBack` and ended, and that service never ran again.

**Cause.** A zero where a header should start means padding up to the next aligned record. If one followed within that page, the scrub went on from there, and the index still counted all records between as whole.

**Fix.** The scrub notes what it takes for padding. At the end of each pack it checks the records that the index has there, and has the pack rewritten if there are any.

**Passed over.** Checking that padding is all zeros, which misses a record that was zeroed whole.

**Cost.** One walk of the index for each pack that has padding. A restart forgets the notes on the pack that the background scrub is in, until its next pass.

**Test.** `the_scrub_takes_no_zeroed_record_for_the_padding_before_an_aligned_one` in the packs.
