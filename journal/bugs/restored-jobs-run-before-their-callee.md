# A tenant's restore ran jobs before their callee was back, and then erased their work

**Found by** a tester of the change that made `tenant restore` bring jobs back. With `--replace`, 15 of 20 jobs were `done` and had no write.

**Cause.** The command began, filled and finished one service before the next, in the order of their hashes. A finish starts the due jobs. They wrote into the callee's old data, which its own restore then erased.

**Fix.** A service that may call others is finished only once all are filled, and after its callees. In a cycle, the callee that is still to come answers 503, which a job tries again.
We did not begin all services first. That would stop the whole tenant for the whole restore, and a failure would leave every service erased.

**Cost.** A caller refuses calls until the end of the command. If that is killed, the next run fills those again.

**Test.** `no_service_serves_again_before_its_callees_do`.
