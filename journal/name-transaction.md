# One transaction for every change of a name

## The problem

A creation, a rename and an unlink each took name locks, claimed their entries, looked them up again, locked the directory
against its deletion and compared its path, in three different orders. A rename's compound awaited 11 round trips.

## What was built

`NameTransaction` does those steps once, on [entry locks](entry-locks.md). Serial round trips, from `budget_test`:

| Change | Create | Rename's compound | Deletion's compound | Word's save |
|---|--:|--:|--:|--:|
| Before | 5 | 11 | 8 | 45 |
| One message locks, claims and reads the entries, and admits the addition | 2 | 4 | 7 | 30 |
| A deletion reads its link once, and claims it in the same round trip | 2 | 4 | 5 | 26 |

The plan was to put the transaction over the old locks first. The entry locks were ready as early, so all callers switched in one
commit. The interleaving sweep passed at once; it and 400 simulator seeds missed the first mistake below, which unit tests found.

## Options for the directory's state

An addition must not enter a directory that is delete-pending, nor inherit outdated permissions.

| Option | Verdict |
|---|---|
| Probe the directory's record while the lock is requested | Unsafe alone: the deletion can fall between the probe and the grant |
| The same, and accept it if the node's hold on the directory has lasted throughout | Sound if a deletion recalls holds, which would make it wait for every silent node that has used the directory |
| An exclusive lock on the whole directory | Deadlocks with a rename out of that directory to its own name, because it breaks the key order |
| **Two locks without an entry, requested in the same message; the grant says whether the directory may be delete-pending** (chosen) | The directory's opens have the same location master. Only a directory whose record has migrated needs a probe |

A rename still probes, concurrently, because Windows refuses it while the directory is open without write sharing.

## Wrong guesses

- **The lock needs the spelling that the entry is going to get.** A directory's rename looked its target up first, and so locked the stored
  spelling. After a change of case, listings lacked the directory, and one race gave two names that differed only in case.
- **A renamed file's value can be stale although its entry was locked.** A handle's write takes a claim, not the lock. It can change an
  attribute after the grant and before it learns the new name. The old order, claim after the announcement, excluded that. Now the new
  entry's value counts only if no other claim has overlapped the old entry's, which the master knows. A rename between directories returns no value.
- **Opens that race to create one name took turns**: 67 ms for 90 opens against 10 ms for 3. Only one open per node now expects to create it; the
  others share the lock.

## Two refusals that were wrong

The sweep had two known differences, in which a request was refused for a change that was then undone. Neither needed the new locks.
A failed creation released its name before it removed its file. And a rename judged, before it had any lock, that its source had been replaced,
although a replacement on ceph-fuse unlinks its target first and can restore it.
