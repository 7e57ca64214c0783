# Replacing a file that is open

## Problem

A rename over an open file was refused, as on Windows. The Linux client answers `ACCESS_DENIED` by
deleting the target and renaming again. With a reader on another mount the deletion stayed pending, the
second rename failed too, and `sed -i` removed its temporary file. At the reader's close no version was left.

## Options

| Option | Objection |
|---|---|
| Refuse with a status that the Linux client does not act on | Every save fails while anyone reads the file |
| Replace, and let the handles keep their descriptors | Descriptors are evicted and sessions move. On NFS another host's descriptor becomes stale |
| Rename the target to a hidden name first | The name is absent for a moment, or for good after a crash |
| A hidden link beside the target | Leftovers of a crash could be found only by scanning the share |
| A hidden link in one directory below the share's root | Fails across project quotas, where the first option remains. Chosen |

## Decisions

**The holders learn the hidden name before it exists**, as they learn a rename's new name. It is one
more candidate in the link state, marked by a reserved hash, so the peer protocol did not change. If the
saver dies, the storage tells whether the old name still has the file, and the last close removes the
hidden link either way. A test crashes the saver after every event.

**The name is the inode number and the link ID.** It is unique among open links, and repeating the
`link` call finds its own result. A random name would have left one link for each interrupted attempt.

**The record tells whether a link is needed.** The replacing open creates the link state if the link
has other handles, so a save that nobody reads costs no further message or call.

**An open waits for an unlink** instead of getting `DELETE_PENDING`. The unlink can fail, and the refusal
then had no cause. Writing this showed a lost deletion: an open that joined a link while its previous
unlinker still had an entry was never the last to close.

**Waiting is not a lost race.** An open had 24 attempts, about 0.7 s, and used them up on one slow save.
Attempts that find a replacement or unlink in progress no longer count. Every attempt after the first
holds the name lock, shared, so a series of saves cannot starve it either.

## What failed

- A replacing hard link changed the name's case in a second call, as a rename does. The random test
  found an open between the two calls, whose path then no longer existed: only a rename announces its names. Such
  a link now keeps the stored spelling.
- `ESTALE` during the search for an open file was first taken as "this path is outdated". A test that
  fails each call in turn showed a deletion that was acknowledged and not made. The search is now repeated.

## NFS and ceph-fuse

With a reader on the saving node, the kernel's NFS client first renamed the target to a `.nfs` name, which
clients then listed. The node now syncs and closes its descriptors of the file, and holds back their
reopening until the call has returned. A rename that must not replace needs that too, because NFS
lacks `RENAME_NOREPLACE` and it becomes a link and an unlink. The wait for earlier closes ignores a
batch that is older than 250 ms; otherwise one blocked file would stop every deletion on its node.

ceph-fuse 16.2.15 loses sight of a file's other links when a rename replaces it. Measured without Godwit:

| Target | The hidden link, on the renaming host |
|---|---|
| One link, written by another host | Absent 10 ms later in 6 of 100 tries, and present at the next attempt |
| One link, written by this host | Present in 100 of 100 |
| Two links | Absent in 79 of 80 |

An exclusive create, `mkdir` or `link` of that name fails with `EEXIST` and repairs nothing, nor does
`chmod` of its directory. So the search for a hidden name is repeated for 0.5 s, and descriptors stay open on
CephFS.

At first the last row was only documented. The recorder on four machines then found existing names reported
as absent, so it was refused, and a document with a second link could not be saved. The client's debug log
showed the cause: at the reply to a rename, `_try_to_trim_inode` turns every cached entry of the replaced
inode into a negative one, which stays valid while the host has the directory's shared capability. An unlink
does not do that. So such a target is now unlinked first. A lookup that misses a name which the directory's record
has then waits for the name lock, and so no client sees the gap. A crash in the gap leaves the name absent,
but loses neither version, because the old one has another link. That is less harmful than a save that always fails.

**Renames without `RENAME_NOREPLACE`.** A link and an unlink protect a file that a program creates
directly on the storage during the request, but a crash between them leaves both names. They are used only
if the client forbids replacing, and never for a change of case, which would leave two spellings.
