# Named streams

## Problem

A name with a colon gave `OBJECT_NAME_INVALID`, so a copy to a share lost `Zone.Identifier`, and the streams
in a tree that Samba had written could not be read. 0 of smbtorture's 14 stream tests passed.

## Where a stream's locks live

| Option | Verdict |
|---|---|
| A second lock table inside the file's record, as first planned | Migration, delegation, recovery reports and handover would all need to know of it, for a feature that is rarely contended |
| **A record of its own**, keyed by the file's inode and the name's hash (chosen) | The record layer needs no change. An open takes one more round trip, and one for the attribute lock |

Two streams of one file whose 30-bit hashes collide share their share modes and locks. That can refuse an open,
and never grants one wrongly.

The handle is an open of the *file* without data access, plus the stream's claim. The opposite, a handle with the
stream's rights and a hidden file handle, needed as many dispatch points, but a missed one would have written
to the file's own data. Now it gives `ACCESS_DENIED`.

An attribute-only open has no share mode, yet a stream must be able to deny its file's deletion. A fourth access
class that everybody shares gives it one without conflicting with anything else.

## Format

Samba's `streams_xattr`, so that a tree can come from Samba and go back. Each write replaces the whole attribute
under the file's attribute lock. Files in a hidden directory would lift the 64 KiB limit, but would not follow a
direct rename, a backup or a snapshot of the file.

## Large streams

| Option | Verdict |
|---|---|
| Files in a hidden directory | Any size on any storage. But each deletion, replacement and restore must then remove or copy them, a snapshot or `cp -a` would point at the live data, and directory quotas would miss them. Not built |
| **Samba's extents: further attributes of 64 KiB** (chosen) | They follow the file everywhere, and reading only the first attribute had silently truncated such a stream of Samba's. ext4 without `ea_inode`, and CephFS by default, still limit the total |

Extents are written last to first, and the first attribute, which counts them, after those. So a write that exceeds the
storage's limit changes nothing, and no crash moves data to another offset.

## Renames

Another handle or a lock would have to change its record, so only a stream's sole handle renames it, without locks. It
copies, syncs and removes. Refusing the rename of a file with an open stream would cost every rename a probe, so that is allowed.
