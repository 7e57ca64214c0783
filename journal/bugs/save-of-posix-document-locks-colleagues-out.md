# A save of a POSIX document locked its other writers out

**Found by** an independent comparison of the fixes of access with 0.4.0. It saved 10 kinds of document in 20 kinds of directory, in three ways. After a save in two steps, as Office makes, a colleague
lost the document, or could not save it again.

**Cause.** There were three. The first two came from [the fix for overlapping shares](save-publishes-file-through-second-share.md), which made more saves intersect.

- A mode has no `delete`, so its intersection with a directory's entries had none.
- Without extended attributes the intersection's conditional entry was dropped, which left mode 0600.
- Since 0.4.0, two modes were intersected even if the files had different groups or named entries. Samba gives each file its creator's group, so one
  save removed every named entry of a migrated file.

**Fix.** A mode's write access counts as `delete`. Modes are intersected only if that is exact; a file whose group has only the others' rights takes the
document's group for that. Any other result is a descriptor, with 0.4.0's mode as the fallback.

**Cost.** More saved POSIX files get a descriptor. Storage without extended attributes again lets the directory's group reach such a file through a share with
another GID, which is less harmful than a lockout. There two other groups still have no intersection.

**Tests.** `test_posix_saves.py`.
