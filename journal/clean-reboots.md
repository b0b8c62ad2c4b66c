# A clean reboot while a zone is down

## The problem

With two of five replicas down, a third reboots in good order. Three are then up, and their shards wait for `trust-disks`. The node cannot prove that its disk was not put back in time.

## Could a clean stop leave a proof with its peers?

This was settled by argument. Nothing was built but the warnings.

Say that R stops, and its last write names its incarnation. Its peers A and B remember that. After the reboot R shows the name, and they agree that they know no later one.

| Attack | What the proof would need |
|---|---|
| R starts from that disk, commits with D and E while A and B are away, and is put back. A and B vouch for it, and the commits are lost. | Peers void the proof before the next incarnation votes. |
| D and E void it for the first start, and A and B accept it for the second. | The proof names its peers, and each use needs all of them. |
| The first start uses no proof. It is in the same boot, so its witness in memory lets it vote at once, or a leader vouches for it. | Every start after a clean stop must void the proof at one of those peers first. |

For A and B, the last history is the same as the honest one. So a proof exists only if each start after a clean stop waits for a named peer, also a restart of the process that now waits for nobody.
After all nodes have stopped in turn, each would wait for those that stopped after it. That trades one wait for another, and the new one comes with every rolling restart beside a fault.
Making a proof only when replicas are already down would confine that, and is the next thing to try.

## What was done

`torpor cluster status` names the members that must not be rebooted just now, and a node that is stopped then logs `RebootWouldWait`.
