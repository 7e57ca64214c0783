# Names in memory

**Not built.** Every open, stat and listing still reads the storage. This entry has the measurements
and the options, for the change that builds it.

## The problem

A name is resolved on the storage from the share's root and verified after its claim, and an absent
name costs a scan of its directory. On tmpfs that is cheap. On storage with 0.5 ms per call, the nodes
serve under a tenth of the office's load ([performance](../docs/performance.md)). Correctness on network
storage and Windows ACLs have since added calls: a small directory is scanned for every absent name, because
its change time [proves nothing](case-insensitive-lookup.md), and each open, stat and listed entry
[lists its extended attributes](access-check.md).

A probe that made only the storage calls of `office-peak`, on four hosts with `ceph-fuse`, reached 4,400
requests/s without a name cache and 10,500 with names cached for 10 s. With libcephfs it reached 15,200.

## Who makes the storage calls

The planned design makes a directory a record at its bucket's master, which maps folded names to
attributes. A change holds a claim on the name. The same probe compared two variants, in saves per second
in one directory on `ceph-fuse`:

| Caller | 4 users | 16 | 64 | 16, while each host reads |
|---|--:|--:|--:|--:|
| Each requester | 22 | 43 | 37 | 33 |
| The directory's master, with a shared directory sync | 22 | 25 | 26 | 9 |

The guess was that one host would win, because hosts would stop revoking each other's capabilities. It
lost, probably because the kernel serializes one mount's changes of a directory. It also fails the
isolation property in a model: a request whose call a silent master may have started must wait until that
master is fenced. So the requester makes the calls.

## Smaller steps that were rejected

| Option | Objection |
|---|---|
| A cache of directory descriptors on each node | It removes only the calls for the path, and listings make most calls. It skips the kernel's traversal check, so it needs the same invalidation of ACLs as the full design |
| Attributes cached by inode and change time | Wrong on CephFS, where a host with a slow clock changes a file without advancing that time. On a local file system it would save at most the 6.6% of the nodes' processor time that `llistxattr` takes in `office-peak` |
| A cache in front of today's resolver, with the resolver as its fallback | It needs every rule of the full design, for claims, takeovers and silent masters, and deletes none of the mechanisms that the full design replaces |

## What the change must account for

- A cached lookup must call `CanTraverse` on each directory. That is stricter than today on Samba's
  trees with mode 0777.
- `FilePermissions` and `StoredAttributes` do not depend on the user and can be cached;
  `Directory::is_write_refused` does.
- All changes of names pass `NameChangeLog::ApplyChange`. Sizes, times and attributes change in `io.cc`,
  `attributes.cc`, `permissions.cc` and a creating or truncating open.
- The checker's `stale_name`, `stale_size` and `stale_time` rules [detect a stale cache](checking-names.md).
