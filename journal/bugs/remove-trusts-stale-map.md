# `node remove` took a map that never knew the member for its removal

**Found by** an independent audit of members. The command waited for a long call on a member that had joined later. The founder that it asked restarted with an empty disk, and its links came up late.
The command printed that the member was removed and exited with 0, while the member still ran its call.

**Cause.** A member that is absent from the status counted as gone, also for a drain. A node that hears no root leader answers from its own map, here the founders'.

**Fix.** The order's answer names the epoch of the map that has it. Earlier maps are passed over, and after 10 s of those the command exits with 5 and asks for another node.

**Test.** `a_map_from_before_the_order_does_not_show_that_a_member_has_left`. In two other tests, the scripted answer to the order has an epoch, as a node's does.
