# `cluster init` could not fill a folder that was there

**Found by** an independent audit of the operator's tools. `--out` failed on an empty mount point and on a link to an empty folder. A
folder of mode 0700 became 0755.

**Cause.** The output was written beside the folder, and renamed over it. `node join` and `cluster restore` did the same.

**Fix.** A folder that exists stays. The output is written in a hidden folder inside it, and its entries are then moved up, the cluster's or
the node's file last. `lost+found` does not count as content. A new folder still appears in one step.

**Cost.** A kill between those few renames leaves a part of the output, which the next try refuses as not empty.

**Test.** `founding::init_fills_a_folder_that_is_there_and_does_not_replace_it`. It mounts nothing, and checks that the folder is not replaced.
