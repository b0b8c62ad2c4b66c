# `dev --watch` followed no file of `src/**`

**Found by** an independent audit of the clients. It said that it was watching, and never built again.

**Cause.** A final `**` matches only folders, and only files were stamped.

**Fix.** A final `**`, or a folder, stands for all that is in it. Alternatives in braces, which never matched, are an error.

**Cost.** None.

**Test.** `a_folder_stands_for_all_that_is_in_it` in the command.
