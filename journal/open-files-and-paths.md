# Handles that own no descriptor

## Problem

A node carries a million handles on 20,000 descriptors, so it must reopen files by path, while other
nodes rename and delete them. `open_by_handle_at` would avoid paths, but needs a capability that an
unprivileged daemon lacks.

## Decisions

**One cached descriptor per handle.** Sharing one per file saves descriptors on hot files, but the
kernel reports a writeback error once per descriptor, so the cache would have to track which handles
wrote through it. At office peak a node has 5,000 handles, which fit without sharing.

**The permission check precedes the grant, and the storage's open follows it.** Otherwise a user without
access could cause others' sharing violations. At first the lookup opened the file, to read its permissions;
now those usually come from the [directory's record](directory-records.md). If the lookup did read them, on
FUSE, the open reuses its path descriptor after one message has shown the entry unchanged, which saves one
of five serial calls. Descriptors are closed in batches, so a close takes no job.

**A marker bit protects the creator's open.** The record's key is the inode, which is unknown until
the name exists, so another node could open the new file first. Taking the name lock in every open
would double its record operations, and `O_TMPFILE` is missing on most cluster file systems. A new
entry has the sticky bit until its open is granted, and only an open that sees the bit takes the name
lock.

**Every written handle syncs its parent directory once.** Syncing only in the creator was the first
plan. It loses data: A creates a file and keeps it open, B writes and flushes, and the power fails
before A has synced the name.

**Symbolic links are resolved by the file service.** With the kernel following them, one file would
have several paths, and a directory rename could not find the handles below it by prefix.

**A directory has no marker.** A crash during `mkdir` left the sticky bit, which on a directory keeps
users from replacing each other's files. `mkdir` can set no other spare bit, and a temporary name would
be left by a crash too. The marker had two jobs. An open of a directory that can conflict now takes its
name lock, shared, and so waits for a creator. Whoever adds the first entry to an empty directory
syncs that directory's name first; the proof of absence shows emptiness for free. A cache of directories
known to be complete was rejected, because without birth times a reused inode number defeats it.

## Directory rename

The design called for one round, in which each member blocks new opens below the directory and
reports its handles there. That misses a handle: node Y answers, then node X, not yet blocked, moves
a file that Y has open into the directory, closes its own handle and answers too. So the first round
only blocks and drains, and a second one checks. A barrier lasts until its owner lowers it or is
declared dead, and a joiner opens nothing until every member has sent its barriers.

A check before the barrier refuses most renames that would fail. Without it, a refused rename held
back every open below its directory while any node had one slow operation, such as a scan of a million
names elsewhere.

At first the check visited all of a node's handles, and the first round waited for all of its operations.
Handles are now grouped by the directory in which they were opened, so the check reads one range of that
index, and the links that have been renamed since, which the claims list. An operation states its path, and
a barrier waits only for those below it.

**An unfenced node is awaited only until its lease ends.** With a failing fence agent, no directory could be
renamed at all, not even Explorer's "New folder". After its lease a node answers no client and starts no storage
call, and a call in progress is relative to a directory's descriptor, so it commutes with the rename. What remains
are the paths that others keep for that node: copies of its pending deletions, link states and its own barriers.
The members look for those, and wait as before if they find one. They also pass its barriers on to a node that
joins, which would otherwise open nothing until it had that node's own answer.

Skipping the node at its suspicion would need proof that it has nothing below the directory. Holds on cached
paths could give it, if a node kept them for as long as it has a handle below, and took them before a file that
it has open is moved there. That is not built, and a rename's recall of holds waits for the lease too.

## Syncs that a save does not need

A rename synced its file's data and a close synced its name, whatever had been written. Now a rename syncs
only if the file has a writer or is in a list, kept on every node, of files whose writer left without a sync.
After a node's failure that list is "all files" for two minutes.

A file that is being deleted needs no sync at all, we assumed. The simulator then found a read that returned
old data, because the storage had lost a write and only the skipped sync would have reported that. The data's
sync is therefore skipped only if no handle can have read it.

To avoid a deadlock, an unlink was changed to poll for its name lock. Opens that wait for the unlink hold that
lock shared, and kept it taken for good. The unlink queues again.

## Opens that race with a rename

An open that looked up a name just before a rename holds its share mode on the renamed file until
its verification fails. At first, another request could be refused in that interval;
[fault-test-findings.md](fault-test-findings.md) has the fix.
