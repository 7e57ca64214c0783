# Previous versions under any name, and scheduled snapshots

## Problem

Only names such as `@GMT-2027.01.31-12.00.00` below the share's own root were served. ZFS, Snapper and NAS appliances
name snapshots otherwise, and keep them at the volume's root.

## A snapshot's time

Samba takes a format string. One pattern for a date with any separators covers the usual tools without a setting, and
several tools in one directory. A name without a date gets its directory's birth time, unless that is older than the
directory of snapshots and so the original's; then it gets the change time. That can be equal in several snapshots, and
the protocol names a version by its second. So such a snapshot takes [a later one](bugs/snapshots-mislabelled-or-omitted.md) instead of being omitted.

Only generated directories were tested for these layouts, not ZFS, Btrfs or an appliance.

## Above the share's root

The search goes upwards on the same volume. It skips the directories inside another share, where a client could
create a false snapshot, and accepts only a directory of root or of the daemon.

## The schedule

Ceph's manager has a module for schedules, but it needs the manager's keys, which a file server's host should not have.
A snapshot is a `mkdir`, and its name has the hour or day. So the recovery master repeats the job after a failover
without any stored state, and never takes a second one for a period.
