# Two open files can have one ID in Computer Management

**Found by** a review (a model) of the manual and the journal.

**Symptom.** Computer Management cannot close two files with the same 32-bit ID, as occur among 120,000 handles.

**Cause.** The ID is a hash of the handle, so that any node can resolve it without state.

**Fix.** A listing and a close both read all handles, so both compute one assignment: every handle whose hash is not unique gets
another, with a counter in it. Probing for the next free ID was rejected: after the first handle's close the second would inherit
its ID, and an administrator with an older list would close the wrong file. Now such an ID is not found until the list is refreshed.

**Cost.** A hash table of all handles for each such call.

**Test.** `CollidingHandlesGetIdsThatNeitherInherits`. The former expected failure, with 320,000 handles, passed too, but takes minutes.
