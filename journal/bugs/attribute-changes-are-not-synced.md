# A change of attributes is not synced

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A power loss of the storage undoes a recent change of times or attributes.

**Cause.** Only a handle that has created, truncated or written its file syncs it at its close.

**Fix.** A handle notes a change of times, attributes or extended attributes. Its close syncs the file, unless a flush has followed,
the sync of its writes includes that change, or the file is being deleted. A move syncs it first, because the destination's host
cannot sync what the source's has cached. Syncing at each change was rejected: a copy by Windows would have two syncs for each file.
A special file cannot be synced, nor one that an unprivileged daemon may not read. A handle that is restored after a crash has no such note.

**Cost.** One sync for a handle that changes attributes and has no unsynced write, such as that of `touch`, `attrib`, or Linux's
`cp -p`, which flushes first. Without data access it also opens the file again. Other opens and closes are unchanged.

**Tests.** `tests/storage/test_durable_attributes.py`.
