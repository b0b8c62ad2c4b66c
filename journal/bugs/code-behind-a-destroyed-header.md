# Without its index, code behind a destroyed header was lost

**Found by** reading, while fixing [lost slots](lost-slot-loses-code.md).

**How it showed.** On a node with no peer, one header was overwritten and the index deleted. Every later service in that pack was refused for good.

**Cause.** A pack is walked from header to header. It is not searched for headers, because a tenant's bytes can look like a record of native code.

**Fix.** When a search does not find some code, the bytes that no walk reaches are scanned for records. Those are never indexed or run. They serve only to put the uploaded
bytes together, which must have the wanted digest, and are then compiled.

**Cost.** Such a search walks the packs once more, and reads the parts behind damaged headers. A service that is saved so is compiled whole, and shares no engine.

**Test.** `code_behind_a_destroyed_header_outlives_its_index`, with real processes.
