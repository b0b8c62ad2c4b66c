# After a copy of the data folder with hard links, new deploys were not served

**Found by** an independent audit.

**How it showed.** Once the index had doubled, every call to newer code got `route_unavailable`.

**Cause.** Readers opened the index again only when their file had no link left. The writer, and the closing of deleted packs, judged in the same way.

**Fix.** All three look whether the path still leads to their file.

**Cost.** Each lookup makes a `stat` of the index's path, in place of one of its descriptor.

**Test.** `a_reader_finds_new_records_although_a_copy_links_to_the_old_index` in the packs.
