# A disconnected directory handle blocked a deletion for a minute, or ended in a drain

**Found by** an independent test (a model) of [the previous fix](disconnected-directory-handle-ends.md), which caused the first symptom.

**Symptoms.** A client reconnected one of two handles of a directory's lease, and the other then refused a deletion until its timeout. A move to
another node ended each such handle that had been disconnected for 14 s: in a drain, which 0.4.0 did without that move, or at the other handle's reconnection.

**Cause.** Both ended the lease's handle caching, without which a handle is kept only for its grace period. The reconnection left the timer
of the full timeout, and the move applied a grace period that had passed.

**Fix.** A move keeps the handle caching. A reconnection starts a new grace period for the lease's other handles.

**Test.** `DisconnectedDirectoryTest`.

**Remains.** A handle still ends if its client has not acknowledged the break of its lease when it is disconnected.
