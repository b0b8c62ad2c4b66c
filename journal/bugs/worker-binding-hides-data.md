# A new binding hid a Worker's data, and a staging file replaced production

**Found by** a tester of Workers, and by reading.

**How it showed.** A second binding for a KV namespace, listed above the first, gave both a new and empty store. So did a renamed binding.
With a `name` in `torpor.toml`, `deploy -f wrangler.staging.jsonc` replaced the service of that name. A Worker with `workers_dev: false` was open to everybody.

**Cause.** A store was named after the first binding with its `id`, anew at each build. The manifest's name went before wrangler's. `workers_dev` was listed as having no effect.

**Fix.** A deploy notes each ID's store in the variable `TORPOR_KV_NAMESPACES`, and takes it from the live generation. Where that has no note, the binding whose store is granted counts. The engine reads the variable in a call, and hides it.
Two names that disagree are an error. So is `CLOUDFLARE_ENV`, if it names an environment of the file, and so is `workers_dev: false`, since no service is private.

**What we passed over.** No rule without a memory can do it, as the same file must mean different stores for two services. A store for each binding would split a namespace, and naming stores by ID would hide all that is stored today.
Refusing two bindings of one ID leaves the rename. A variable needs no new format, and follows rollbacks, canaries and restores.

**Cost.** One more read in a deploy, and one of the 256 variables. A binding that is renamed in the very first deploy with this release is still taken for new.

**Tests.** `workers::settings::a_namespace_keeps_its_data_whatever_its_bindings_are_named`, and the unit tests of `worker`.

## The note forgot, and gave a store to two IDs

**Found by** a tester of the fix above.

**How it showed.** After a rollback to before a namespace, the next deploy gave its renamed binding an empty store. A binding that was pointed at another `id` read and erased the first one's data.

**Cause.** The note was read only from the live generation, and had only that deploy's IDs. A new ID took its binding's name, whoever had that store.

**Fix.** A Worker's deploy reads all kept generations, and notes every ID that any of them knew, even if it lists none itself. A new ID whose bindings' names are taken gets a numbered store, such as `DATA-2`, so it is empty as under wrangler.

**Cost.** A Worker's deploy reads the history, and the note grows with each ID. It is still lost if all generations that have it are pruned, as after a rollback to before the first namespace.

**Tests.** The same two, with further steps.
