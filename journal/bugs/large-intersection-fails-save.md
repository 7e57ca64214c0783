# A save's second step failed with `DISK_FULL` on ext4

**Found by** an independent tester (a model) of permissions, with 60 entries each on the directory and the document.

**Cause.** The intersection named the principals of both lists, which exceeded the space for extended attributes.

**Fix.** It takes the additional grants only up to 3 KiB, or the size of the larger list.

**Cost.** An account beyond that size can lose a right that both lists gave it.

**Test.** `test_intersection_of_large_descriptors_fits_the_storage`.
