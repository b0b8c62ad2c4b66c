# One flipped bit emptied a shard, and the store said "intact"

**Found by** an independent audit of the store, after a split. A second audit reached it after a restore and after the
conversion of a store of format 1.

**How it showed.** With one bit flipped in the newer root page, a node started as intact, with empty or stale shards at the
right applied index. Once it led, the data was gone for the whole cluster. After a conversion it panicked at every start.

**Cause.** Roots went to two pages in turn. An unreadable root was taken for a torn one, and the store went on from the root
before. The journal then replayed to the last commit, so both witnesses agreed. But the rows of a split, a restore and a
conversion are never in the journal: only the lost checkpoint had them.

**Fix.** Store format 4 writes each root to both pages before anything relies on it, and a start levels the two. Either page is
then enough, so a single node survives the flip too. A store of format 2 or 3 with one unreadable root is replayed under
suspicion (`fallback.rs`): a step that may need rows from a lost checkpoint counts as damage. Calling every such store damaged
would have been shorter, but a young store has never written its second root, and looks the same.

**Why the simulator missed it.** Its stores hold 8 to 256 KiB in memory, so a further checkpoint followed a split within a few
writes. The flip also had to hit one page of all, in a run with churn. The store's own test flipped every bit of both roots,
but in a store whose rows were all in the journal.

**Cost.** One more synced write of 64 bytes for each checkpoint, which no call waits for. Earlier releases refuse the store.

**Tests.** `flips.rs` in the store's tests damages every page of both files after a split, a restore and a conversion, in formats 3
and 4. The scenario `flip-after-split` catches the planted bug `RootOnOnePage`.
