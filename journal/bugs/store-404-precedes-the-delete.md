# A store's 404 came before the delete was in force

**Found by** a tester who checked a record against the promises. 0.4.0 has it too.

**How it showed.** With one link down, an owner's request for a key got 404 `service_not_found` while the `DELETE` still waited for a lease. A call that began 0.5 s later ran the deleted service.

**Cause.** Such a request reads the service, which waits for changes to be in force, and then makes its access, which does not. A delete could commit between the two.

**Fix.** After that rejection it reads the service again, and answers only then. No other request of the control API has an access.

**Cost.** One more read for a request that races a delete.

**Test.** `no_access_tells_of_a_delete_before_that_is_in_force`.
