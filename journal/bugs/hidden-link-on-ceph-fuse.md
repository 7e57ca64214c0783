# Not reproduced: a reader misses its hidden link on ceph-fuse

**Suspected by** a review (by a model) of [the earlier measurement](../replacing-open-files.md), in which ceph-fuse reported a hidden link as absent
for some milliseconds.

**Tried** on 0.2.0 with three ceph-fuse mounts: 600 saves by rename over a file that another host had written. Handles without a descriptor, on the
saving node and on a third one, found their file again 0, 10 or 30 ms later. All 1,200 requests succeeded, so the repetition for 0.5 s
covers it there. Nothing was changed.
