# A second share of a directory removed the first one's snapshots

**Found by** an independent test of the operator's tools on CephFS: `--daily-snapshots 2` on a backup share removed 8 snapshots of a share that keeps 30.

**Cause.** Snapshots belong to a directory, but each share rotated them by its own count.

**Fix.** A rotation uses the largest count among the shares of that path.

**Cost.** None.

**Test.** `test_shares_of_one_directory_keep_the_largest_count`.
