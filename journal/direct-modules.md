# Running a component's core module directly

## The problem

A warm call to `examples/hello` took as much CPU in its cell host as in the whole front, and the profile was flat. Summed by cause, though,
a third of the host's time went to setting up the component: two table look-ups for each import's trampoline, and the two small modules with which
toolchains tie the imports to the guest's memory. All of it is the same for every call, and Wasmtime has no way to keep it.
