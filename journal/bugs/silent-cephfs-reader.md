# A silent CephFS client that is no member delays a release

**Found by** a review (a model) of the manual, and reproduced on Ceph 16.2 by stopping a `ceph-fuse`.

| The silent client | Result |
|---|---|
| Has listed the cluster directory since the last view, as a backup does | A killed node's lock was released after 61.5 s, instead of 4.2 s |
| Is the mount of a stopped node | Released after 4.6 s. A release and the next join together took 69 s |

**Cause.** Each view creates a file, for which the metadata server first recalls that client's capability for the directory. It waits 60 s.

**Open.** P1 forbids a release without a log entry, so only that client's eviction shortens the wait. Godwit knows neither that it is the cause nor what else it
is writing, and a fence would discard those writes. Replacing a node's mount when its daemon stops would cover the second row, but needs a change of the systemd unit that no test here can run.

**Test.** `test_a_silent_reader_of_the_cluster_directory_only_delays_a_release`, and the expected failure `test_release_is_in_time_beside_a_silent_cephfs_client`. It is now stated as [a limit](../limits-of-failover.md#a-silent-cephfs-client-that-is-no-member).
