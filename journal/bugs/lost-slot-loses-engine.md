# A lost slot made a collection delete a service's engine

**Found by** an independent audit of the store, which tried to break [the fix for lost slots](lost-slot-loses-code.md).

**How it showed.** On a single node, one bit was flipped in the slot of the last service that used an engine. The next collection deleted
that engine and its base, and the service was gone for good.

**Cause.** What is needed was learnt only from records that had slots. The first fix looked for lost ones only in the packs that were about
to go, and the service lay in one that stayed. Its tests had many users of one engine, in one pack. A pack that was away during a
collection did the same harm. Also, a node told a peer that it lacked code without searching its packs, which held up its removal.

**Fix.** If a named record has no slot, a collection first looks in all packs. If one is still missing, it keeps every shared record.
A record that is found again notes what it needs and lacks, as at a start. A node searches before it passes over a name that a peer
asks for, and gives no answer if that takes over 2 s.

**Cost.** While named code is missing, each collection reads all headers and frees no engine or base. Each collection walks the index
twice more. A peer that asks for code which is not here may wait up to 2 s for a search.

**Tests.** The two named `an_engine_stays_...` in the packs' `lost_slots.rs`, and `a_peer_is_not_denied_code_whose_slot_is_lost` in the server.

**A sibling,** found by reading. If only the engine's slot was lost, a peer was denied every service on it, and those were marked as damaged. A request now also
looks whether what each record needs has a slot, which reads those headers. The test is `a_peer_is_not_denied_code_whose_engine_has_lost_its_slot`.
