# One tenant could take all of a cell host's stacks

**Found by** an independent tester of the cell hosts.

**How it showed.** A component had 900 inner instances with no code, each blocked in the host. Another tenant's calls failed as `guest_trapped`.

**Cause.** The compiler counted only instances with a core module, and nothing counted a call's stacks as it ran.

**Fix.** A call that asks for a seventh stack traps. Wasmtime's pool has no hook for that, so a component with over four instances that could block does not run in it.

**First try.** We refused all such uploads. That relies on our having found every way to block, and it refuses harmless compositions that 0.4.0 ran.

**Cost.** One small allocation for each call.

**Test.** `a_call_gets_no_more_stacks_than_its_cell_has`.
