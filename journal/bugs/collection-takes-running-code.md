# Collection deleted the code and the files of running calls

**Found by** an independent audit.

**How it showed.** With no fault. After a prune, a download broke off. After a prune, a drain or a deploy of a hot service, a long call hung at a cold function until its deadline.

**Cause.** A collection kept only what rows name. A host's report of a function that it could not read was ignored if the record was absent.

**Fix.** After the driver has read the rows, the core lists what is in use: the component or listing of each admitted call and each sublease, and the listings that other nodes' subleases serve.
A listing keeps its parts. That replaces the fetch by which a sublease kept its code each minute. A function that cannot be read now starts an urgent fetch from the service's present shard.

**Passed over.** Listing what is in use before the rows are read: a call could begin, and its generation be pruned, in between. Keeping pruned records for 15 minutes: a prune must free a full disk at once.

**Cost.** Each renewal of a sublease carries its listings' names.

**Left.** A call that still waits for its key's claim is not listed. If its generation is pruned and collected in that time, it is refused without having run.

**Tests.** `a_download_outlasts_the_prune_and_the_collection_of_its_generation` and `a_running_call_keeps_the_code_of_its_pruned_generation`.
