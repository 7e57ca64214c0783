# A node that had missed the end of a deletion repeated it, and removed a later save

**Found by** an independent tester (a model) of the core, who cut one node off for 1.2 s while a deletion ended, saved under that name, and crashed the deleter's node.

**Cause.** The absent node kept its copy of the deletion, or its record as the location master, and adopted it at the deleter's death. The removal compared only the inode number and birth time. Those are the same for a new stream, for another hard link that has taken the name, and for a new file with a reused inode number on storage without birth times.

**Fix.** An adopted link state is marked. Unless the deleted entry's identity is unique, whoever gets the duty to remove it requires its intent, which no completed deletion has. Its handles then also sync their writes when they close.

Designs that were rejected:

- Awaiting the absent node's withdrawal at the last close. The deleter can die during that wait.
- Discarding copies at a node's return. It can learn of the death first, or never learn of its absence.
- Undeleting such a link at once. That could cancel the deletion of a live only handle, which has no intent either. So this part is open: if the new entry has a handle at the adoption, it appears delete-pending until its last close, and then stays.

**Cost.** One more stat at the close of a written delete-on-close file. For those three kinds, a deletion that was not acknowledged is undone if its node dies before it has stored the intent.

**Test.** `RepeatedDeletionTest`. Its stream, hard link and birth time cases failed without the fix, and `AdmitsAnotherOpenOfANewStreamThatIsStillOpen` is an expected failure. The tester's script passes for all three kinds.
