# On NFS a write to a stream undid another node's write

**Found by** a tester (a model), who read the change that overlaps the calls of attribute requests. That change, which no release has, caused it.

**How it showed.** Two nodes on NFS 4.2 wrote one byte each in turn to a named stream. 49 of 100 acknowledged bytes were zero afterwards.

**Cause.** `ExtendedAttributes::Fetch` read the metadata, the keys and the values at once. Linux's NFS client answers the last two from its cache, which only the
answer to the first invalidates. A change of a stream, of the DOS attributes or of a security descriptor then built on the value before another node's change,
although it held the attribute lock.

**Fix.** On NFS, `Fetch` reads the metadata first. Comparing change times would not suffice, because two changes can have the same one.

**Cost.** None on other storage. On NFS, uncached keys and values follow the metadata again.

**Test.** `test_data_is_coherent_on_nfs`.
