# Not reproduced: a `.nfs` name during a replacement

**Suspected by** a review (by a model) of the manual. If the replacing node still has the target open, because a lookup is in progress or a call has
blocked for over a second, the NFS client first renames it to a `.nfs` name, and the document's name is absent until the second call.

**Not tried on NFS**, which needs a guest kernel here, and nothing was changed. The slow test storage does not rename open files. A fix could treat NFS as
ceph-fuse is treated: lookups that miss a known name wait for its lock, and the replacement has an intent and a hidden link. That would add three syncs to every save.
