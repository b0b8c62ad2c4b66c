# What 0.5.0 had deployed kept two leaks that 0.6.0 had closed

**Found by** a reader of the changelog, and a tester of images.

**How it showed.** A site of 0.5.0 went on serving `_worker.js`. A service of 0.5.0 went on running its top-level code with a public default in place of its secret. So did one that 0.6.0 had built and a cluster of 0.5.0 had taken, as only an upload notes that a component must be prepared.

**Cause.** Both fixes were in the command that deploys, and nothing told an operator which services lacked them.

**Fix.**

- A node serves none of the four names from the top of a folder, whatever the listing has. A listing does not say whether `publish_hidden` named a file, so that setting no longer takes them.
- `cluster upgrade --prepare` names each service that has settings which its top-level code has never seen. No row says which engine a component has, so the command downloads those that have settings and no image.
- The answer to an upload says whether the node took the component as one to prepare. The command deploys none to a node that does not say so.

**Cost.** On a large cluster the list takes long. It comes after the members have passed their check, and a plain `cluster upgrade` skips it.

**Tests.** `a_servers_files_are_withheld_even_if_the_listing_has_them`, `preparing_names_the_services_whose_top_level_code_has_missed_their_settings` and `a_component_that_needs_preparing_goes_only_to_a_node_that_prepares_it`.
