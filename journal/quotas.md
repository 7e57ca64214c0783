# Quotas of directories

## Problem

The storage's quotas applied, but an administrator had to set them with each storage's own tools, and had no report.

## Enforcement

Counting usage in the cluster would add a message to every write that extends a file, and miss direct changes. So the
storage enforces: `ceph.quota.max_bytes` on CephFS, and project quotas on XFS and ext4. No request pays anything.

A project must be assigned to every existing file. Directories come before their entries, so that new files inherit it,
and the limit comes last, so that a repeated command completes an interrupted one. ext4 can count a project without
enforcing it, so the command asks for the enforcement flag, and not whether a limit can be stored.

A directory's attribute records that it owns a project. An ID that merely differs from the parent's can be that of a moved or
half-assigned tree. For the quotas of 0.4.0 and of an administrator's own tools, the ID or the index has to show it.

Both file systems refuse a rename into another project, and keep the project in a rename into none. So a file changes its project
before its rename, and a quota's directory takes the target's for the duration of the call. Any other directory is refused, as on CephFS:
a visit of its files would hold the rename's locks without a bound.

## Listing

No storage lists quotas by path.

| Option | Result |
|---|---|
| Walk the share | Too slow for 400 TB |
| Paths in the share's record | 30,000 home directories exceed a record, and each change authorizes every session again |
| A hidden directory of symbolic links in the share's root | Chosen. An entry is created atomically, and follows a restore of the share |

It has only paths. Limits and usage are read from the storage, so it cannot show a wrong one. A directory's rename [updates it](bugs/quota-list-omits-renamed-directory.md).

## The sweep

`tests/storage/quota_sweep.py` makes 100 random changes of a tree and its quotas through a share and one inside it, and compares the list, the usage and the
enforcement with a model, on XFS and on two CephFS nodes. Its first enforcement check wrote upwards in steps of 1 MiB, which CephFS let pass in 2 of 8 seeds:
its client adds only one write's growth to a usage that is some seconds old. The manual allows that overshoot, so the check now starts beyond the limit.
