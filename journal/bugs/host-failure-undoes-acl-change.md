# A host's failure undid a change of permissions

**Found by** an independent tester (a model) of the Linux clients. On the kernel's CephFS client, a file that `acl set` had made private was
public again after its host lost power.

**Cause.** That client caches a `chmod`, and sends the attribute with the new mode's digest at once. The old mode then superseded the
descriptor. No change of permissions was synced, so on other storage a power loss could undo all of it.

**Fix.** A change of the entries or the owner syncs the file before its answer, a save syncs the permissions that it has copied before its
rename, and a new directory with a descriptor is synced. Such a sync can get the storage's only report of lost writes, so its failure fails the
file's writers. A first version kept a descriptor open between two jobs, outside the node's budget; it now syncs inside the job.

**Cost.** One sync for each of these three requests.

**Tests.** `tests/storage/test_durable_permissions.py` checks the order of the calls. The tester's script for the guest was lost, so the fix has not
been run against a power loss of the kernel's client.
