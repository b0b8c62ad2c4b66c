# Activity shrank after a removal, and passed for whole

**Found by** an independent audit of the console. After `node remove`, 40 calls with 20 failures became 20 calls with none, with no `partial` and no `silent`.

**Cause.** Each node keeps its own tallies, and only present members are asked or named.

**Fix.** A node that sees a member leave its map marks all steps up to then as partial. One that starts later does so anyway.

**Test.** The end of the scenario `activity`.
