# A write through another name kept a directory's lease

**Found by** an independent test of file data and its caches.

**Symptom.** A file was written through a hard link or a symbolic link's target in another directory. On an exclusive share, the cached listing kept
the old size.

**Cause.** A change is reported only to the directories of the handle's own names, and no node knows the others.

**Fix.** A listing that has such an entry ends the lease. A first fix did so after 1 s, during which the listing could be outdated.

**Cost.** Such a directory is not cached under a lease.

**Tests.** `test_lease_does_not_hide_a_write_through_another_name`.
