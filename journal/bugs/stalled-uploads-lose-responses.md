# Stalled uploads stayed while their tenant's responses were lost

**Found by** an independent audit of [the reserve for responses](response-finds-no-room.md). That had undone a part of an earlier fix, and was never released.

**How it showed.** On a node of 512 MiB, two uploads of 15 MB stalled. Of four answers of 5 MB at once, three were lost, round after round.

**Cause.** When responses stopped waiting for room, they also stopped asking stalled transfers for it. Only a refusal still did, and stalled uploads alone cause none.

**Fix.** A response that finds its tenant's share full has that tenant's stalled transfers given up, as before.

**Cost.** As before, a very slow download can look stalled, and be cut for its own tenant's responses.

**Test.** `floods::stalled_uploads_give_way_once_their_tenants_responses_need_the_reserve`.
