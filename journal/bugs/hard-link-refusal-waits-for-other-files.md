# A refusal through a hard link waited for unrelated files

**Found by** an independent tester (a model) who checked histories against the promises. One blocked open, on any node, delayed it without limit.

**Cause.** The conflicting open can be one that a rename has outdated, so the request waited for all operations in progress on every node.

**Fix.** It waits only for the opens of that file on the conflicting open's node.

**Test.** `RefusalThroughAHardLinkAwaitsNoOtherFileOrNode`.
